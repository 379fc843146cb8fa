//! Firewalls silently drop a connection that stays idle.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::*;

/// More reads than a handshake takes.
const MIN_ACTIVE_READ_COUNT: usize = 6;

/// Relays `client` to `address`, and adds it to `active_count` while it is open and has sent repeatedly.
async fn relay_connection(mut client: TcpStream, address: String, active_count: Arc<AtomicUsize>) {
    let Ok(mut server) = TcpStream::connect(address).await else {
        return;
    };
    let ((mut client_reader, mut client_writer), (mut server_reader, mut server_writer)) =
        (client.split(), server.split());
    let (mut buffer, mut read_count) = ([0; 4096], 0);
    let relay_requests = async {
        while let Ok(length @ 1..) = client_reader.read(&mut buffer).await
            && server_writer.write_all(&buffer[..length]).await.is_ok()
        {
            read_count += 1;
            active_count.fetch_add(
                (read_count == MIN_ACTIVE_READ_COUNT).into(),
                Ordering::Relaxed,
            );
        }
    };
    tokio::select! {
        () = relay_requests => {}
        _ = io::copy(&mut server_reader, &mut client_writer) => {}
    }
    active_count.fetch_sub(
        (read_count >= MIN_ACTIVE_READ_COUNT).into(),
        Ordering::Relaxed,
    );
}

#[tokio::test]
async fn every_lane_that_a_failover_needs_carries_traffic() {
    // The control, replication, forwarding and fragment lanes, from each of three nodes to the others.
    const LANE_COUNT: usize = 4 * 3 * 2;
    let mut cluster = Cluster::create(3, |_| {}).await;
    let active_count = Arc::new(AtomicUsize::new(0));
    for node in &mut cluster.nodes {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = node.get_url().replace("http://", "");
        node.config.member.url = format!("http://{}", listener.local_addr().unwrap());
        let active_count = active_count.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(relay_connection(
                    client,
                    address.clone(),
                    active_count.clone(),
                ));
            }
        });
    }
    let urls = cluster.list_urls();
    for node in &mut cluster.nodes {
        node.config.seed_urls = urls.clone();
        node.start();
    }
    let founder = cluster.nodes[0].get_log();
    founder.found_cluster(urls).await.unwrap();
    cluster.nodes[0].commit(encode_create_collection()).await;
    let wait = async {
        while founder.raise_cluster_version(u32::MAX).await.is_err()
            || active_count.load(Ordering::Relaxed) < LANE_COUNT
        {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let result = tokio::time::timeout(TIMEOUT, wait).await;
    assert!(result.is_ok(), "only {active_count:?} lanes are active");
}
