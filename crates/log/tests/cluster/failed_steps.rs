//! Nodes whose disk or connections fail in one step, and that keep running.

use std::fs;
use std::time::{Duration, Instant};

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

/// What happens to the connections that carry a replica's entries.
#[derive(Clone, Copy)]
enum ReplicationFault {
    Closed,
    /// They stay open and deliver nothing, as with a wrong MTU.
    Silent,
    /// They deliver at most 10 KB a second.
    Slow,
}

/// The affected replica, or `None` for all, and the fault.
type ActiveFault = Option<(Option<u8>, ReplicationFault)>;

async fn forward_connection(
    mut client: TcpStream,
    address: String,
    active_fault: watch::Receiver<ActiveFault>,
) -> std::io::Result<()> {
    const REPLICATION_LANE: u8 = 1;
    // The preamble, the length of the greeting, and its version, replica and lane.
    let mut prefix = [0; 8];
    client.read_exact(&mut prefix).await?;
    let [.., replica, lane] = prefix;
    let find_fault = |fault: &ActiveFault| {
        let (faulty_replica, fault) = (*fault)?;
        (lane == REPLICATION_LANE && faulty_replica.is_none_or(|faulty| faulty == replica))
            .then_some(fault)
    };
    let mut server = TcpStream::connect(address).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    server.write_all(&prefix).await?;
    let ((mut client_reader, mut client_writer), (mut server_reader, mut server_writer)) =
        (client.split(), server.split());
    let forward_requests = async {
        let mut buffer = [0; 1000];
        while let length @ 1.. = client_reader.read(&mut buffer).await? {
            let fault = find_fault(&active_fault.borrow());
            match fault {
                None => {}
                Some(ReplicationFault::Closed) => break,
                Some(ReplicationFault::Silent) => continue,
                Some(ReplicationFault::Slow) => {
                    tokio::time::sleep(Duration::from_micros(100 * length as u64)).await;
                }
            }
            server_writer.write_all(&buffer[..length]).await?;
        }
        Ok(())
    };
    tokio::select! {
        result = forward_requests => result,
        result = tokio::io::copy(&mut server_reader, &mut client_writer) => result.map(drop),
    }
}

/// Starts three nodes that connect through [`forward_connection`].
async fn start_proxied_cluster(active_fault: &watch::Sender<ActiveFault>) -> Cluster {
    let mut cluster = Cluster::create(3, |_| {}).await;
    for node in &mut cluster.nodes {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = node.get_url().replace("http://", "");
        node.config.member.url = format!("http://{}", listener.local_addr().unwrap());
        let fault = active_fault.subscribe();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(forward_connection(client, address.clone(), fault.clone()));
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
    cluster
}

async fn assert_follower_commits(fault: ReplicationFault) {
    let active_fault = watch::Sender::new(None);
    let cluster = start_proxied_cluster(&active_fault).await;
    let order = cluster.order_by_leadership().await;
    active_fault.send_replace(Some((Some(order[0] as u8), fault)));
    // The first write may precede the end of the connections.
    for id in ["a", "b"] {
        cluster.nodes[order[1]].upsert(id).await;
    }
}

#[tokio::test]
async fn a_leader_whose_entries_reach_no_follower_hands_over() {
    assert_follower_commits(ReplicationFault::Closed).await;
}

#[tokio::test]
async fn a_leader_whose_replication_connections_are_silent_hands_over() {
    assert_follower_commits(ReplicationFault::Silent).await;
}

#[tokio::test]
async fn an_entry_whose_transfer_outlasts_a_ping_commits() {
    let active_fault = watch::Sender::new(None);
    let cluster = start_proxied_cluster(&active_fault).await;
    active_fault.send_replace(Some((None, ReplicationFault::Slow)));
    // About 50 KB, which is too small for striping and takes 5 s.
    let ids = Vec::from_iter((0..190).map(|row| row.to_string()));
    cluster.nodes[0].commit(encode_write(&ids, &[])).await;
}
