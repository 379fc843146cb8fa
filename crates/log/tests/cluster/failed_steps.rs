//! Nodes whose disk or connections fail in one step, and that keep running.

use std::fs;
use std::time::Instant;

use tidegate_core::ErrorCode;
use tidegate_log::{LogFaults, ReplicatedLog, RequiredVersion};
use tidegate_store::{Store, StoreOptions};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::harness::*;

#[tokio::test]
async fn a_founding_that_cannot_store_the_cluster_version_is_retried() {
    let cluster = Cluster::create(1, |config| config.seed_urls.clear()).await;
    let Node {
        config, directory, ..
    } = &cluster.nodes[0];
    let (_, writer) = Store::open(&directory.join("rows"), StoreOptions::default()).unwrap();
    // No directory can be created at a dangling link.
    let lock_path = directory.join(tidegate_log::LOCK_NAME);
    std::os::unix::fs::symlink("absent", &lock_path).unwrap();
    let version = RequiredVersion::open(directory).unwrap();
    let log = ReplicatedLog::start_with_version(config.clone(), writer, version).unwrap();
    wait_until("the failure", || {
        let cause = log.get_status().recovery_cause;
        cause.is_some_and(|cause| cause.to_string().contains("cannot store cluster version"))
    })
    .await;
    fs::remove_file(lock_path).unwrap();
    let result = log.propose(encode_create_collection(), Instant::now() + TIMEOUT);
    result.await.unwrap();
}

#[tokio::test]
async fn removed_seeds_stay_unknown_until_the_member_history_is_stored() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let removed_url = cluster.add_node(3).await.get_url();
    let node = &mut cluster.nodes[0];
    node.stop();
    node.config.seed_urls.push(removed_url);
    let node = &cluster.nodes[0];
    let [marker_path, temporary_path] =
        ["unknown-removals", "member-history.tmp"].map(|name| node.config.directory.join(name));
    fs::write(&marker_path, []).unwrap();
    fs::create_dir(&temporary_path).unwrap();
    node.start();
    node.upsert("a").await;
    wait_until("the write", || node.has_row("a")).await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    assert!(marker_path.exists());

    fs::remove_dir(temporary_path).unwrap();
    wait_until("a complete history", || !marker_path.exists()).await;
    cluster.nodes.iter().for_each(Node::stop);
    for node in &cluster.nodes[..3] {
        node.erase_flush_record();
        node.start();
    }
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn a_failed_write_of_the_sole_voter_marker_is_retried() {
    let cluster = Cluster::create(1, |config| config.seed_urls.clear()).await;
    let node = &cluster.nodes[0];
    // No file can be created through a link into an absent directory.
    let marker_path = node.config.directory.join("sole-voter");
    fs::create_dir_all(&node.config.directory).unwrap();
    std::os::unix::fs::symlink("absent/target", &marker_path).unwrap();
    node.start();
    node.commit(encode_create_collection()).await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    fs::remove_file(&marker_path).unwrap();
    wait_until("the marker", || marker_path.exists()).await;
}

#[tokio::test]
async fn a_node_with_a_storage_failure_refuses_writes_at_once() {
    let cluster = Cluster::start(3, |_| {}).await;
    let node = &cluster.nodes[2];
    let log = node.get_log();
    log.set_faults(LogFaults {
        is_disk_full: true,
        ..LogFaults::default()
    });
    node.wait_for_cause_text("storage failure").await;
    cluster.nodes[0].upsert("a").await;
    wait_until("the cutoff", || log.is_cut_off()).await;
    let result = log.propose(encode_write(&["b"], &[]), Instant::now() + TIMEOUT);
    let error = result.await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
    assert!(error.message.contains("reaches neither"), "{error}");
    log.set_faults(LogFaults::default());
    cluster.wait_until_converged().await;
    node.upsert("b").await;
}

/// Forwards `client` to `address`, unless it carries the entries of the replica in `blocked_replica`.
async fn forward_connection(
    mut client: TcpStream,
    address: String,
    mut blocked_replica: watch::Receiver<Option<u8>>,
) -> std::io::Result<()> {
    const REPLICATION_LANE: u8 = 1;
    // The preamble, the length of the greeting, and its version, replica and lane.
    let mut prefix = [0; 8];
    client.read_exact(&mut prefix).await?;
    let [.., replica, lane] = prefix;
    let forward = async {
        let mut server = TcpStream::connect(address).await?;
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        server.write_all(&prefix).await?;
        tokio::io::copy_bidirectional(&mut client, &mut server).await
    };
    let is_blocked = |blocked: &Option<u8>| lane == REPLICATION_LANE && *blocked == Some(replica);
    tokio::select! {
        biased;
        _ = blocked_replica.wait_for(is_blocked) => Ok(()),
        result = forward => result.map(drop),
    }
}

#[tokio::test]
async fn a_leader_whose_entries_reach_no_follower_hands_over() {
    let mut cluster = Cluster::create(3, |_| {}).await;
    let blocked_replica = watch::Sender::new(None);
    for node in &mut cluster.nodes {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = node.get_url().replace("http://", "");
        node.config.member.url = format!("http://{}", listener.local_addr().unwrap());
        let blocked = blocked_replica.subscribe();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(forward_connection(client, address.clone(), blocked.clone()));
            }
        });
    }
    let urls = cluster.list_urls();
    for node in &mut cluster.nodes {
        node.config.seed_urls = urls.clone();
        node.start();
    }
    cluster.nodes[0]
        .get_log()
        .found_cluster(urls)
        .await
        .unwrap();
    cluster.nodes[0].commit(encode_create_collection()).await;
    cluster.wait_until_converged().await;

    let order = cluster.order_by_leadership().await;
    blocked_replica.send_replace(Some(order[0] as u8));
    // The first write may precede the end of the connections.
    for id in ["a", "b"] {
        cluster.nodes[order[1]].upsert(id).await;
    }
}
