//! Interrupted state transfers, and the log that is kept for members that are silent.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidegate_log::{LogConfig, RecoveryCause, TransferProgress};
use tidegate_store::file::simulate_full_disk;
use tidegate_store::{ChangeBatch, ChangeListener, Store};
use tokio::io::{AsyncReadExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::checksums::{block_link, list_nodes, truncate_logs};
use crate::harness::*;
use crate::recovery::limit_retention;

/// Downloads the first batch at once, and no other within a test.
const STALLED_BYTES_PER_SECOND: u64 = 1 << 10;

/// Writes about `size_mib` MiB through `node`, always to the same rows.
async fn write_rows(node: &Node, size_mib: usize) {
    for batch in 0..4 * size_mib {
        let ids = Vec::from_iter((0..1000).map(|row| format!("{batch}-{row}")));
        node.commit(encode_write(&ids, &[])).await;
    }
}

/// Returns the indexes of the leader, a follower, and a stopped node that needs a transfer of 6 MiB.
async fn prepare_transfer(cluster: &Cluster) -> [usize; 3] {
    let order: [usize; 3] = cluster.order_by_leadership().await.try_into().unwrap();
    let [leader, follower, receiver] = order.map(|index| &cluster.nodes[index]);
    receiver.stop();
    write_rows(leader, 6).await;
    truncate_logs([leader, follower]).await;
    order
}

/// Starts `receiver`, and returns its progress once it has over `min_bytes`.
async fn start_download(
    receiver: &mut Node,
    bytes_per_second: u64,
    min_bytes: u64,
) -> TransferProgress {
    receiver.config.transfer_bytes_per_second = bytes_per_second;
    receiver.start();
    receiver.config.transfer_bytes_per_second = LogConfig::DEFAULT_TRANSFER_BYTES_PER_SECOND;
    let mut progress = None;
    wait_until("a batch", || {
        progress = receiver.get_log().get_status().transfer;
        progress
            .as_ref()
            .is_some_and(|progress| progress.received_bytes > min_bytes)
    })
    .await;
    progress.unwrap()
}

#[tokio::test]
async fn a_follower_in_a_state_transfer_does_not_report_itself_as_a_voter() {
    let cluster = Cluster::start(3, limit_retention).await;
    let [writer, other, receiver] = [0, 1, 2].map(|index| &cluster.nodes[index]);
    // The receiver keeps running, so no admission sets its recovery cause.
    for sender in [writer, other] {
        sender.block_peers([2]);
    }
    write_rows(writer, 1).await;
    truncate_logs([writer, other]).await;
    // The blocked connections time out, which discards the entries that they hold.
    sleep(3 * OBSERVATION_PERIOD).await;
    receiver.delay_log_delivery(Duration::from_secs(1));
    for sender in [writer, other] {
        sender.block_peers([]);
    }
    wait_until("the status of a catch-up", || {
        let status = receiver.get_log().get_status();
        status.recovery_cause == Some(RecoveryCause::CatchingUp) && !status.is_voter
    })
    .await;
    receiver.delay_log_delivery(Duration::ZERO);
    cluster.wait_until_converged().await;
}

/// Forwards to `address`, and closes each connection after `max_response_bytes`.
async fn run_resetting_proxy(listener: TcpListener, address: String, max_response_bytes: u64) {
    while let Ok((mut client, _)) = listener.accept().await {
        let mut server = TcpStream::connect(&address).await.unwrap();
        tokio::spawn(async move {
            client.set_nodelay(true).and(server.set_nodelay(true))?;
            let (mut client_reader, mut client_writer) = client.split();
            let (server_reader, mut server_writer) = server.split();
            let mut responses = server_reader.take(max_response_bytes);
            tokio::select! {
                result = copy(&mut client_reader, &mut server_writer) => result,
                result = copy(&mut responses, &mut client_writer) => result,
            }
        });
    }
}

#[tokio::test]
async fn a_transfer_finishes_although_every_connection_is_reset_before_its_end() {
    transfer_through_resetting_proxies(|_| {}).await;
}

#[tokio::test]
async fn a_transfer_at_version_3_finishes_although_every_connection_is_reset_before_its_end() {
    transfer_through_resetting_proxies(select_version_3).await;
}

async fn transfer_through_resetting_proxies(configure: fn(&mut LogConfig)) {
    let mut cluster = Cluster::create(3, configure).await;
    for node in &mut cluster.nodes {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = node.get_url().replace("http://", "");
        node.config.member.url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(run_resetting_proxy(listener, address, 5 << 20));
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
    let [.., receiver] = prepare_transfer(&cluster).await;
    cluster.nodes[receiver].start();
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn a_restarted_receiver_keeps_its_fetched_rows_with_the_same_source_and_with_another() {
    for is_source_stopped in [false, true] {
        let mut cluster = Cluster::start(5, |_| {}).await;
        let receiver = cluster.order_by_leadership().await[4];
        cluster.nodes[receiver].stop();
        let peers = [1, 2, 3, 4].map(|offset| &cluster.nodes[(receiver + offset) % 5]);
        write_rows(peers[0], 2).await;
        truncate_logs([peers[0], peers[1]]).await;
        truncate_logs([peers[2], peers[3]]).await;
        let first = start_download(&mut cluster.nodes[receiver], STALLED_BYTES_PER_SECOND, 0).await;
        cluster.nodes[receiver].stop();
        if is_source_stopped {
            cluster.nodes[first.source as usize].stop();
        }
        // Each start fetches one batch, and all batches have about the same size.
        let min_bytes = first.received_bytes * 3 / 2;
        let second = start_download(
            &mut cluster.nodes[receiver],
            STALLED_BYTES_PER_SECOND,
            min_bytes,
        )
        .await;
        assert!(second.received_bytes < second.total_bytes);
        cluster.nodes[receiver].stop();
        cluster.nodes[receiver].start();
        cluster.wait_until_converged().await;
    }
}

#[tokio::test]
async fn several_followers_send_only_the_rows_that_differ() {
    let mut cluster = Cluster::start(5, |_| {}).await;
    let receiver = cluster.order_by_leadership().await[4];
    // The rate limit gives each worker one batch, whatever the speed of its peer.
    cluster.nodes[receiver].config.transfer_bytes_per_second = 4 << 20;
    let peers = [1, 2, 3, 4].map(|offset| &cluster.nodes[(receiver + offset) % 5]);
    write_rows(peers[0], 6).await;
    cluster.wait_until_converged().await;
    let receiver = &cluster.nodes[receiver];
    receiver
        .get_log()
        .purge_files(Duration::ZERO)
        .await
        .unwrap();
    receiver.stop();
    write_rows(peers[0], 2).await;
    truncate_logs([peers[0], peers[1]]).await;
    truncate_logs([peers[2], peers[3]]).await;
    let get_sent_bytes = |index: usize| peers[index].get_log().get_status().sent_bytes;
    let initial_bytes = [0, 1, 2, 3].map(get_sent_bytes);
    receiver.start();
    cluster.wait_until_converged().await;
    let sent_bytes = [0, 1, 2, 3].map(|index| get_sent_bytes(index) - initial_bytes[index]);
    let sender_count = sent_bytes.iter().filter(|&&bytes| bytes > 250_000).count();
    assert!(
        sender_count >= 2 && sent_bytes.iter().sum::<u64>() < 4 << 20,
        "{sent_bytes:?}"
    );
}

/// Fills the disk of a store once a transfer changes its rows.
struct DiskFiller(Arc<Store>);

impl ChangeListener for DiskFiller {
    fn on_changes(&self, _: &ChangeBatch) {
        simulate_full_disk(self.0.get_directory().unwrap(), !self.0.is_complete());
    }

    fn on_reset(&self) {}
}

#[tokio::test]
async fn incomplete_rows_keep_their_download_and_are_completed_without_a_peer() {
    let cluster = Cluster::start(3, |_| {}).await;
    // Without a checkpoint the receiver can start at timestamp 0. The transfer then resets its
    // store, which ends the subscription of `DiskFiller`.
    for node in &cluster.nodes {
        node.get_log().purge_files(Duration::ZERO).await.unwrap();
    }
    let order = prepare_transfer(&cluster).await;
    let [leader, follower, receiver] = order.map(|index| &cluster.nodes[index]);
    let expected = follower
        .get_running()
        .unwrap()
        .store
        .pin_latest()
        .compute_digest();
    [leader, follower]
        .iter()
        .for_each(|peer| block_link(peer, receiver));
    receiver.start();
    let Running { log, store } = receiver.get_running().unwrap();
    assert!(store.get_checkpoint().is_some());
    let (subscription, _) = store.subscribe(Arc::new(DiskFiller(store.clone())));
    [leader, follower]
        .iter()
        .for_each(|peer| peer.block_peers([]));
    wait_until("a storage failure", || {
        matches!(
            log.get_status().recovery_cause,
            Some(RecoveryCause::StorageFailure(_))
        )
    })
    .await;
    [leader, follower].into_iter().for_each(Node::stop);
    assert!(!store.is_complete());
    log.purge_files(Duration::ZERO).await.unwrap_err();

    drop(subscription);
    simulate_full_disk(store.get_directory().unwrap(), false);
    wait_until("complete rows", || store.is_complete()).await;
    assert_eq!(store.pin_latest().compute_digest(), expected);
}

#[tokio::test]
async fn a_transfer_moves_on_from_a_source_that_stays_down() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let [.., receiver] = prepare_transfer(&cluster).await;
    let progress = start_download(&mut cluster.nodes[receiver], 2 << 20, 0).await;
    cluster.nodes[progress.source as usize].stop();
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn the_log_is_kept_for_a_silent_receiver_until_a_purge_requires_it() {
    let mut cluster = Cluster::start(3, limit_retention).await;
    let [leader, _, receiver] = prepare_transfer(&cluster).await;
    start_download(&mut cluster.nodes[receiver], STALLED_BYTES_PER_SECOND, 0).await;
    let (leader, min_age) = (&cluster.nodes[leader], 4 * OBSERVATION_PERIOD);
    write_rows(leader, 1).await;
    sleep(min_age).await;
    let stopped_at = Instant::now();
    cluster.nodes[receiver].stop();
    sleep(2 * OBSERVATION_PERIOD).await;
    let log = leader.get_log();
    let log_bytes = log.get_status().log_bytes;
    assert!(log_bytes > 1 << 20, "{log_bytes} bytes of log");

    log.purge_files(min_age).await.unwrap();
    // The receiver's last report precedes its stop.
    assert!(stopped_at.elapsed() > min_age - OBSERVATION_PERIOD);
    assert!(log.get_status().log_bytes < log_bytes - (512 << 10));
}

#[tokio::test]
async fn a_requested_purge_does_not_wait_for_a_silent_receiver() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let [leader, _, receiver] = prepare_transfer(&cluster).await;
    start_download(&mut cluster.nodes[receiver], STALLED_BYTES_PER_SECOND, 0).await;
    sleep(OBSERVATION_PERIOD).await;
    cluster.nodes[receiver].stop();
    let log = cluster.nodes[leader].get_log();
    log.purge_files(Duration::ZERO).await.unwrap();
}

#[tokio::test]
async fn the_log_covers_an_outage_until_it_is_larger_than_the_checkpoint() {
    let cluster = Cluster::start(3, |config| {
        config.retention_bytes = 64 << 10;
        config.transfer_bytes_per_second = STALLED_BYTES_PER_SECOND;
    })
    .await;
    let [leader, _, stopped] = list_nodes(&cluster).await;
    write_rows(leader, 4).await;
    cluster.wait_until_converged().await;
    stopped.stop();
    write_rows(leader, 2).await;
    sleep(2 * OBSERVATION_PERIOD).await;
    stopped.start();
    cluster.wait_until_converged().await;

    stopped.stop();
    for _ in 0..3 {
        write_rows(leader, 4).await;
    }
    let is_released = || leader.get_log().get_status().log_bytes < 1 << 20;
    wait_until("the release of the log", is_released).await;
}
