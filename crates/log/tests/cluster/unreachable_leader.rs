//! A firewall can block the connections to a leader, and pass those that it opens.

use std::sync::Arc;

use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::harness::*;

/// Relays connections to `address`. Dropping the future closes them.
async fn run_proxy(listener: Arc<TcpListener>, address: String) {
    let mut relays = JoinSet::new();
    while let Ok((mut client, _)) = listener.accept().await {
        let mut server = TcpStream::connect(&address).await.unwrap();
        relays.spawn(async move {
            client.set_nodelay(true)?;
            server.set_nodelay(true)?;
            copy_bidirectional(&mut client, &mut server).await
        });
    }
}

#[tokio::test]
async fn followers_commit_after_the_leader_stops_accepting_connections() {
    let mut cluster = Cluster::create(3, |_| {}).await;
    let mut proxies = Vec::new();
    for node in &mut cluster.nodes {
        let listener = Arc::new(TcpListener::bind("127.0.0.1:0").await.unwrap());
        let proxy = run_proxy(listener.clone(), node.get_url().replace("http://", ""));
        node.config.member.url = format!("http://{}", listener.local_addr().unwrap());
        // The listener outlives its proxy, so that no other test gets the port.
        proxies.push((tokio::spawn(proxy), listener));
    }
    let urls = cluster.list_urls();
    (cluster.nodes.iter_mut()).for_each(|node| node.config.seed_urls = urls.clone());
    cluster.nodes.iter().for_each(Node::start);
    cluster.nodes[0]
        .get_log()
        .found_cluster(urls)
        .await
        .unwrap();
    cluster.nodes[0].commit(encode_create_collection()).await;
    cluster.wait_until_converged().await;

    let order = cluster.order_by_leadership().await;
    proxies[order[0]].0.abort();
    (&mut proxies[order[0]].0).await.unwrap_err();
    for index in order {
        cluster.nodes[index].upsert("row").await;
    }
}
