//! A firewall can block the connections to a leader, and pass those that it opens.

use std::collections::BTreeSet;

use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::harness::*;

/// Each item has the replica that opens a connection, and the one that accepts it.
type BlockedLinks = watch::Sender<BTreeSet<(usize, usize)>>;

/// The preamble, the greeting's length and its version precede the sender's replica number.
const SENDER_OFFSET: usize = 6;

/// Relays each connection to the replica `target` at `address`, until its link is blocked.
/// It then stays open and silent, as behind a firewall that drops packets.
async fn run_proxy(
    listener: TcpListener,
    address: String,
    target: usize,
    blocked_links: BlockedLinks,
) {
    while let Ok((mut client, _)) = listener.accept().await {
        let mut server = TcpStream::connect(&address).await.unwrap();
        let mut blocked_links = blocked_links.subscribe();
        tokio::spawn(async move {
            client.set_nodelay(true)?;
            server.set_nodelay(true)?;
            let mut prefix = [0; SENDER_OFFSET + 1];
            client.read_exact(&mut prefix).await?;
            let link = (prefix[SENDER_OFFSET].into(), target);
            let relay = async {
                server.write_all(&prefix).await?;
                copy_bidirectional(&mut client, &mut server).await
            };
            tokio::select! {
                biased;
                _ = blocked_links.wait_for(|links| links.contains(&link)) => {}
                result = relay => return result,
            }
            std::future::pending().await
        });
    }
}

/// Blocks the connections from all other nodes to `zone_size` nodes that include the leader.
async fn assert_all_nodes_commit(node_count: u32, zone_size: usize) {
    let mut cluster = Cluster::create(node_count, |_| {}).await;
    let blocked_links = BlockedLinks::default();
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = node.get_url().replace("http://", "");
        node.config.member.url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(run_proxy(listener, address, index, blocked_links.clone()));
    }
    let urls = cluster.list_urls();
    cluster
        .nodes
        .iter_mut()
        .for_each(|node| node.config.seed_urls = urls.clone());
    cluster.nodes.iter().for_each(Node::start);
    cluster.nodes[0]
        .get_log()
        .found_cluster(urls)
        .await
        .unwrap();
    cluster.nodes[0].commit(encode_create_collection()).await;
    cluster.wait_until_converged().await;

    let order = cluster.order_by_leadership().await;
    let (zone, others) = order.split_at(zone_size);
    for &target in zone {
        blocked_links
            .send_modify(|links| links.extend(others.iter().map(|&source| (source, target))));
    }
    for index in order {
        cluster.nodes[index].upsert("row").await;
    }
}

#[tokio::test]
async fn followers_commit_after_the_leader_stops_accepting_connections() {
    assert_all_nodes_commit(3, 1).await;
}

#[tokio::test]
async fn followers_commit_if_only_a_minority_can_connect_to_the_leader() {
    assert_all_nodes_commit(5, 2).await;
}
