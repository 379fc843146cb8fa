//! Restarts with intact, old, empty, damaged and full disks, and state transfer.

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, Instant};

use tidegate_core::ErrorCode;
use tidegate_log::{LogConfig, LogFaults, RecoveryCause};

use crate::harness::*;

const RETENTION_BYTES: u64 = 64 << 10;

pub fn limit_retention(config: &mut LogConfig) {
    config.retention_bytes = RETENTION_BYTES;
    config.outage_retention_bytes = 0;
}

/// Writes about 1 MiB through `node`, then waits until the running nodes have purged most of it.
pub async fn write_past_retention(cluster: &Cluster, node: &Node) {
    for batch in 0..40 {
        let ids: Vec<_> = (0..100).map(|row| format!("{batch}-{row}")).collect();
        node.commit(encode_write(&ids, &[])).await;
    }
    cluster.wait_until_converged().await;
    for running in cluster.nodes.iter().filter_map(Node::get_running) {
        let is_purged = || running.log.get_status().log_bytes < 4 * RETENTION_BYTES;
        wait_until("a purged log", is_purged).await;
    }
}

async fn wait_for_cause(node: &Node, expected: RecoveryCause) {
    let description = expected.to_string();
    let expected = Some(expected);
    wait_until(&description, || {
        node.get_log().get_status().recovery_cause == expected
    })
    .await;
}

/// Returns the leader, a follower and a second follower of a cluster in which only the first two
/// have the row `a`, and all have stopped. The follower has a saved directory without the row.
pub async fn commit_on_two_of_three_and_stop(cluster: &Cluster) -> [&Node; 3] {
    let follower = &cluster.nodes[cluster.order_by_leadership().await[1]];
    follower.stop();
    follower.save_directory();
    follower.start();
    cluster.wait_until_converged().await;
    let mut others = cluster
        .nodes
        .iter()
        .filter(|n| n.get_url() != follower.get_url());
    let (holder, outsider) = (others.next().unwrap(), others.next().unwrap());
    outsider.stop();
    holder.upsert("a").await;
    // A later entry stores the commit position of the row.
    holder.upsert("b").await;
    holder.stop();
    follower.stop();
    [holder, follower, outsider]
}

#[tokio::test]
async fn a_full_restart_recovers_unaided_even_with_a_minority_of_bad_disks() {
    let cluster = Cluster::start(5, |_| {}).await;
    let nodes = &cluster.nodes;
    nodes[1].stop();
    nodes[1].save_directory();
    nodes[1].start();
    let timestamp = nodes[0].upsert("a").await;
    nodes.iter().for_each(Node::stop);
    nodes[0].erase_directory();
    nodes[1].roll_back_directory();
    nodes.iter().for_each(Node::start);
    assert!(nodes[0].upsert("b").await > timestamp);
    cluster.wait_until_converged().await;
    assert!(nodes[1].has_row("a"));
}

#[tokio::test]
async fn intact_disks_recover_unaided_while_a_zone_is_down() {
    for node_count in [3, 6] {
        let cluster = Cluster::start(node_count, |_| {}).await;
        let (stopped, others): (Vec<_>, Vec<_>) = cluster
            .nodes
            .iter()
            .partition(|node| node.config.member.zone == "zone-2");
        stopped.into_iter().for_each(Node::stop);
        let mut timestamp = others[0].upsert("a").await;
        for restarted in [&others[..1], &others[1..], &others[..]] {
            restarted.iter().for_each(|node| node.stop());
            // A process that stops before its admission must pass the fence on.
            restarted[0].start();
            restarted[0].stop();
            restarted.iter().for_each(|node| node.start());
            let previous = std::mem::replace(&mut timestamp, others[0].upsert("b").await);
            assert!(timestamp > previous);
            cluster.wait_until_converged().await;
            assert!(others[0].has_row("a"));
        }
    }
}

#[tokio::test]
async fn a_rebooted_node_waits_for_a_missing_member() {
    let cluster = Cluster::start(3, |_| {}).await;
    let [holder, follower, outsider] = commit_on_two_of_three_and_stop(&cluster).await;
    follower.erase_flush_record();
    follower.start();
    holder.start();
    assert!(holder.try_upsert("c").await.is_err());
    assert!(holder.try_upsert("c").await.is_err());
    let missing = vec![outsider.config.member.replica];
    wait_for_cause(follower, RecoveryCause::AwaitingMembers(missing)).await;
}

/// Plain Raft would elect one of the two nodes that lack the acknowledged row.
#[tokio::test]
async fn an_old_disk_forms_no_quorum_that_lacks_an_acknowledged_write() {
    let cluster = Cluster::start(3, |_| {}).await;
    let [holder, follower, outsider] = commit_on_two_of_three_and_stop(&cluster).await;
    follower.roll_back_directory();
    follower.start();
    outsider.start();
    // The second start finds a flush record that matches the old disk.
    follower.stop();
    follower.start();
    for _ in 0..2 {
        let error = follower.try_upsert("c").await.unwrap_err();
        assert_eq!(error.code, ErrorCode::Unavailable);
    }
    let missing = vec![holder.config.member.replica];
    wait_for_cause(follower, RecoveryCause::AwaitingMembers(missing)).await;

    holder.start();
    cluster.wait_until_converged().await;
    assert!(outsider.has_row("a"));
}

/// The directory and the flush record on the first machine match, but both lack the row.
#[tokio::test]
async fn a_replica_that_returns_to_an_earlier_machine_forms_no_quorum_that_lacks_a_write() {
    for (has_second_record, is_admitted_by_reports) in [(true, false), (false, false), (true, true)]
    {
        let mut cluster = Cluster::start(3, |_| {}).await;
        // The peers have confirmed the first record once it has served for a restart.
        cluster.nodes[0].stop();
        cluster.nodes[1].upsert("first").await;
        cluster.nodes[1].stop();
        cluster.nodes[1].start();
        cluster.nodes[1].upsert("second").await;
        cluster.nodes[0].start();
        cluster.wait_until_converged().await;

        let mover = &mut cluster.nodes[1];
        mover.stop();
        mover.save_directory();
        let second_record = has_second_record.then(|| mover.directory.with_extension("second"));
        let first_record =
            std::mem::replace(&mut mover.config.flush_record_directory, second_record);
        if is_admitted_by_reports {
            cluster.nodes.iter().for_each(Node::stop);
            cluster.nodes.iter().for_each(Node::start);
        } else {
            cluster.nodes[1].start();
        }
        cluster.wait_until_converged().await;
        cluster.nodes[2].stop();
        cluster.nodes[0].upsert("a").await;
        cluster.nodes.iter().for_each(Node::stop);

        cluster.nodes[1].config.flush_record_directory = first_record;
        let [holder, mover, outsider] = [0, 1, 2].map(|index| &cluster.nodes[index]);
        mover.roll_back_directory();
        mover.start();
        outsider.start();
        for _ in 0..2 {
            let error = mover.try_upsert("c").await.unwrap_err();
            assert_eq!(error.code, ErrorCode::Unavailable);
        }
        wait_for_cause(mover, RecoveryCause::AwaitingMembers(vec![0])).await;
        holder.start();
        cluster.wait_until_converged().await;
        assert!(outsider.has_row("a"));
    }
}

#[tokio::test]
async fn proceeding_without_a_member_starts_an_epoch_that_refuses_lost_tokens() {
    let cluster = Cluster::start(3, |_| {}).await;
    let log = cluster.nodes[0].get_log();
    let old_term = log.get_read_term().unwrap();
    let kept_timestamp = cluster.nodes[0].upsert("kept").await;
    let error = log.proceed_without(BTreeSet::from([1])).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::FailedPrecondition);
    drop(log);
    cluster.wait_until_converged().await;

    let [holder, follower, outsider] = commit_on_two_of_three_and_stop(&cluster).await;
    holder.start();
    wait_until("the replay", || holder.has_row("a")).await;
    let lost_timestamp = holder.get_running().unwrap().store.get_applied_timestamp();
    holder.stop();
    follower.roll_back_directory();
    follower.start();
    outsider.start();
    let missing = holder.config.member.replica;
    wait_for_cause(follower, RecoveryCause::AwaitingMembers(vec![missing])).await;
    let log = follower.get_log();
    let wrong_replicas = BTreeSet::from([outsider.config.member.replica]);
    assert!(log.proceed_without(wrong_replicas).await.is_err());
    let epoch = log
        .proceed_without(BTreeSet::from([missing]))
        .await
        .unwrap();
    assert!(epoch > old_term.identity.epoch);

    follower.upsert("c").await;
    assert_eq!(log.get_cluster_identity().unwrap().epoch, epoch);
    assert_eq!(log.check_token(old_term, kept_timestamp), Ok(()));
    let error = log.check_token(old_term, lost_timestamp).unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidToken);

    holder.start();
    wait_for_cause(holder, RecoveryCause::LogForked).await;
    assert_eq!(holder.get_log().get_freshness_floor(TIMEOUT), None);
    holder.stop();
    holder.erase_directory();
    holder.start();
    cluster.wait_until_converged().await;
    assert!(holder.has_row("c") && !holder.has_row("a"));
}

#[tokio::test]
async fn an_empty_disk_rejoins_through_the_leader_while_another_member_is_down() {
    let cluster = Cluster::start(5, |_| {}).await;
    let nodes = &cluster.nodes;
    nodes[0].upsert("a").await;
    nodes[3].stop();
    nodes[4].stop();
    nodes[4].erase_directory();
    nodes[4].start();
    cluster.wait_until_converged().await;
    // The rejoined node is now needed for a quorum.
    nodes[0].stop();
    nodes[4].upsert("b").await;
    cluster.wait_until_converged().await;
    assert!(nodes[4].has_row("a"));
}

#[tokio::test]
async fn state_transfer_comes_from_a_follower_resumes_and_keeps_deletes() {
    let mut cluster = Cluster::start(3, limit_retention).await;
    let order = cluster.order_by_leadership().await;
    cluster.nodes[order[2]].config.transfer_bytes_per_second = 100 << 10;
    let (leader, laggard) = (&cluster.nodes[order[0]], &cluster.nodes[order[2]]);
    leader.upsert("deleted").await;
    cluster.wait_until_converged().await;
    laggard.stop();
    leader.commit(encode_write(&["kept"], &["deleted"])).await;
    write_past_retention(&cluster, leader).await;

    // The leader's request to catch up must not overtake the first report of the other follower.
    leader.block_peers([order[2]]);
    laggard.start();
    let has_report = || {
        let mut reports = laggard.get_log().get_peer_reports().into_iter();
        reports.any(|report| report.is_voter && report.member.replica as usize == order[1])
    };
    wait_until("a report of the follower", has_report).await;
    leader.block_peers([]);
    let get_progress = || laggard.get_log().get_status().transfer;
    wait_until("a download", || get_progress().is_some()).await;
    let status = laggard.get_log().get_status();
    assert_ne!(Some(status.transfer.unwrap().source), status.leader);
    assert!(!status.is_voter);
    laggard.stop();
    assert!(
        fs::read_dir(laggard.config.directory.join("download"))
            .unwrap()
            .count()
            > 0
    );

    let laggard = &mut cluster.nodes[order[2]];
    laggard.config.transfer_bytes_per_second = LogConfig::DEFAULT_TRANSFER_BYTES_PER_SECOND;
    let laggard = &cluster.nodes[order[2]];
    for _ in 0..2 {
        laggard.start();
        cluster.wait_until_converged().await;
        assert!(laggard.has_row("kept") && !laggard.has_row("deleted"));
        laggard.stop();
    }
}

#[tokio::test]
async fn state_transfer_finishes_although_more_than_the_retention_is_written_meanwhile() {
    let cluster = Cluster::start(3, |config| {
        limit_retention(config);
        config.transfer_bytes_per_second = 512 << 10;
    })
    .await;
    let order = cluster.order_by_leadership().await;
    let (leader, laggard) = (&cluster.nodes[order[0]], &cluster.nodes[order[2]]);
    laggard.stop();
    write_past_retention(&cluster, leader).await;
    laggard.start();
    let store = laggard.get_running().unwrap().store;
    let deadline = Instant::now() + TIMEOUT;
    for batch in (0..40).cycle() {
        let ids: Vec<_> = (0..100).map(|row| format!("{batch}-{row}")).collect();
        let timestamp = leader.commit(encode_write(&ids, &[])).await;
        tokio::time::sleep(Duration::from_millis(30)).await;
        if store.get_applied_timestamp() >= timestamp {
            break;
        }
        assert!(Instant::now() < deadline, "the node does not catch up");
    }
}

#[tokio::test]
async fn a_node_recovers_from_damage_to_its_log_or_the_loss_of_either_directory() {
    let cluster = Cluster::start(3, limit_retention).await;
    let (writer, victim) = (&cluster.nodes[0], &cluster.nodes[1]);
    write_past_retention(&cluster, writer).await;
    let damage_log_files = || {
        for entry in fs::read_dir(&victim.config.directory).unwrap() {
            let path = entry.unwrap().path();
            let mut bytes = fs::read(&path).unwrap();
            bytes.iter_mut().step_by(9001).for_each(|byte| *byte ^= 1);
            fs::write(path, bytes).unwrap();
        }
    };
    let remove_log = || fs::remove_dir_all(&victim.config.directory).unwrap();
    let remove_rows = || fs::remove_dir_all(victim.directory.join("rows")).unwrap();
    let faults: [&dyn Fn(); 3] = [&damage_log_files, &remove_log, &remove_rows];
    for (number, inject_fault) in faults.into_iter().enumerate() {
        victim.upsert(&format!("before-{number}")).await;
        victim.stop();
        inject_fault();
        victim.start();
        cluster.wait_until_converged().await;
    }
}

#[tokio::test]
async fn a_leader_with_a_full_disk_steps_down_and_returns_when_there_is_space() {
    let cluster = Cluster::start(3, |_| {}).await;
    let order = cluster.order_by_leadership().await;
    let (leader, follower) = (&cluster.nodes[order[0]], &cluster.nodes[order[1]]);
    let log = leader.get_log();
    log.set_faults(LogFaults {
        is_disk_full: true,
        ..LogFaults::default()
    });
    follower.upsert("a").await;
    let get_cause = || log.get_status().recovery_cause;
    wait_until("a failure", || {
        matches!(get_cause(), Some(RecoveryCause::StorageFailure(_)))
    })
    .await;
    follower.upsert("b").await;

    log.set_faults(LogFaults::default());
    log.confirm_commit_timestamp(Instant::now() + TIMEOUT)
        .await
        .unwrap();
    cluster.wait_until_converged().await;
    assert!(leader.has_row("b"));
}
