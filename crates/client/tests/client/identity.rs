//! Nodes of other clusters and releases, and members that move.

use std::time::Duration;

use tidegate_client::proto::MemberStatus;
use tidegate_client::{Client, ClientOptions, ErrorCode, Route};

use crate::mock::{Behavior, MockCluster};
use crate::{create_search, create_write, search_for_node_id};

#[tokio::test]
async fn node_of_another_cluster_gets_no_request() {
    for other_cluster_id in [Some(8), None] {
        let cluster = MockCluster::start(3).await;
        let client = cluster.connect().await;
        // The seed's address is reused.
        cluster.nodes[2].lock().state.cluster_id = other_cluster_id;
        cluster.nodes[2]
            .lock()
            .next_behaviors
            .push(Behavior::Disconnect);
        let seed_route = Route::Only("r2".into());
        while cluster.count_received()[2] == 0 {
            client
                .write(create_write(300), &seed_route)
                .await
                .unwrap_err();
        }
        for _ in 0..50 {
            assert_ne!(search_for_node_id(&client, &Route::Any).await, "r2");
        }
        // Silence of the other members is no reason to change the cluster.
        for node in &cluster.nodes[..2] {
            node.lock().behavior = Behavior::Disconnect;
        }
        client
            .write(create_write(500), &Route::Any)
            .await
            .unwrap_err();
        assert_eq!(cluster.count_received()[2], 1);
    }
}

#[tokio::test]
async fn disconnected_seed_does_not_hide_its_members_new_url() {
    let cluster = MockCluster::start(1).await;
    // The socket reserves a port on which nothing listens.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let old_url = format!("http://{}", socket.local_addr().unwrap());
    let client = Client::new([&old_url], ClientOptions::default()).unwrap();
    for url in [&old_url, &cluster.urls[0]] {
        client.set_members(&[MemberStatus {
            node_id: "r0".into(),
            url: url.clone(),
            ..MemberStatus::default()
        }]);
        let members = client.list_members();
        let urls = Vec::from_iter(members.iter().map(|(_, connection)| connection.get_url()));
        assert_eq!(urls, [url]);
    }
}

#[tokio::test]
async fn log_nodes_get_the_searches_while_no_index_node_is_ready() {
    let cluster = MockCluster::start_sharded(1, 1).await;
    let client = cluster.connect().await;
    for (is_ready, expected) in [(true, "r1"), (false, "r0"), (true, "r1")] {
        cluster.nodes[1].lock().state.is_ready = is_ready;
        let wait = async { while search_for_node_id(&client, &Route::Any).await != expected {} };
        tokio::time::timeout(Duration::from_secs(30), wait)
            .await
            .unwrap();
    }
}

#[tokio::test]
async fn key_is_reported_as_refused_only_if_no_other_seed_accepts_it() {
    for (refusal_count, expected) in [(1, None), (3, Some(ErrorCode::Unauthenticated))] {
        let cluster = MockCluster::start(3).await;
        for node in &cluster.nodes[3 - refusal_count..] {
            node.lock().is_key_refused = true;
        }
        // A new client sends its first request to a random seed.
        for _ in 0..30 {
            let client = Client::new(&cluster.urls, ClientOptions::default()).unwrap();
            let result = client.read(create_search(), &Route::Any).await;
            assert_eq!(result.err().map(|error| error.code), expected);
        }
    }
}

#[tokio::test]
async fn revoked_key_is_reported_while_half_of_the_seeds_are_down() {
    let cluster = MockCluster::start(1).await;
    // A socket that is bound but does not listen refuses connections.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let urls = [
        cluster.urls[0].clone(),
        format!("http://{}", socket.local_addr().unwrap()),
    ];
    let client = Client::new(&urls, ClientOptions::default()).unwrap();
    search_for_node_id(&client, &Route::Any).await;
    cluster.nodes[0].lock().is_key_refused = true;
    cluster.set_behavior(&Behavior::Disconnect);
    let error = client.read(create_search(), &Route::Any).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unauthenticated);
}

#[tokio::test]
async fn pinned_read_skips_a_url_that_leads_to_another_node_after_a_reconnect() {
    let cluster = MockCluster::start(3).await;
    let client = cluster.connect().await;
    {
        let mut node = cluster.nodes[1].lock();
        node.next_behaviors.push(Behavior::Disconnect);
        node.state.node_id = "r0".to_owned();
    }
    let result = client
        .read(create_search(), &Route::Only("r1".into()))
        .await;
    assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);
}

#[tokio::test]
async fn client_of_https_urls_uses_no_advertised_http_url() {
    let cluster = MockCluster::start(1).await;
    let proxy_url = cluster.urls[0].replace("http:", "https:");
    let client = Client::new([proxy_url], ClientOptions::default()).unwrap();
    client.set_members(&[MemberStatus {
        node_id: "r0".into(),
        url: cluster.urls[0].clone(),
        ..MemberStatus::default()
    }]);
    assert_eq!(client.list_members().len(), 0);
}

#[tokio::test]
async fn committed_write_whose_token_cannot_be_merged_is_not_reported_as_refused() {
    let cluster = MockCluster::start(1).await;
    let session = cluster.connect().await.create_session();
    let mut write = std::pin::pin!(session.write(create_write(crate::LONG_TIMEOUT_MS)));
    assert!(futures::poll!(&mut write).is_pending());
    let identity = tidegate_core::ClusterIdentity {
        cluster_id: 8,
        ..Default::default()
    };
    let foreign_token = tidegate_core::SessionToken::new(identity, tidegate_core::Timestamp(1));
    session.merge_token(&foreign_token.encode()).unwrap();
    assert_eq!(write.await.unwrap_err().code, ErrorCode::OutcomeUnknown);
}
