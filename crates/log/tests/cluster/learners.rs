//! Recoveries in which a learner has entries that the voters lack.

use std::fs;
use std::time::Duration;

use tidegate_core::{ErrorCode, Result};
use tidegate_log::LogFaults;

use crate::harness::*;
use crate::lost_logs::{EMPTIED_MAJORITY_TEXT, start_with_saved_majority, withhold_entries};
use crate::membership::list_replicas;
use crate::outages::{DIVERGED_TEXT, is_log_forked, proceed_without};

/// Abandons `change` once it has made `learner` a learner of `member`, and waits for its catch-up.
async fn interrupt_change<F: Future<Output = Result<()>>>(
    member: &Node,
    learner: &Node,
    change: impl Fn() -> F,
) {
    learner.delay_log_delivery(Duration::from_millis(500));
    let replica = learner.config.member.replica;
    tokio::select! {
        biased;
        () = wait_until("a learner", || list_replicas(member).contains(&replica)) => {}
        result = repeat_change(change) => panic!("{result:?}"),
    }
    learner.delay_log_delivery(Duration::ZERO);
    member.upsert("early").await;
    wait_until("the catch-up", || learner.has_row("early")).await;
}

/// Sends a write that cannot commit through `member`, and waits until `learner` has its entry.
async fn send_uncommitted_write(member: &Node, learner: &Node) {
    const ROW_COUNT: usize = 100;
    let get_log_bytes = || learner.get_log().get_status().log_bytes;
    let expected_bytes = get_log_bytes() + (ROW_COUNT * DIMENSION * size_of::<f32>()) as u64;
    let ids = Vec::from_iter((0..ROW_COUNT).map(|row| row.to_string()));
    tokio::select! {
        timestamp = member.commit(encode_write(&ids, &[])) => panic!("committed at {timestamp}"),
        () = wait_until("the entry", || get_log_bytes() > expected_bytes) => {}
    }
}

/// Returns a cluster whose node 0 is stopped, and in which only that node and the learner, node 3,
/// have the row `a`. It has refused to proceed without node 0.
async fn refuse_recovery_behind_learner() -> Cluster {
    let mut cluster = Cluster::start(3, |_| {}).await;
    cluster.add_node(3).await.start();
    let [missing, emptied, lagging, learner] = [0, 1, 2, 3].map(|index| &cluster.nodes[index]);
    let log = missing.get_log();
    interrupt_change(missing, learner, || {
        log.replace_member(1, learner.get_url())
    })
    .await;
    drop(log);
    // Otherwise no remaining voter may know of the learner.
    wait_until("the learner's entry", || lagging.has_row("early")).await;
    lagging.stop();
    missing.upsert("a").await;
    wait_until("the write", || missing.has_row("a") && learner.has_row("a")).await;
    missing.stop();
    emptied.stop();
    wait_until("no leader", || learner.get_log().get_leader().is_none()).await;
    emptied.erase_directory();
    emptied.start();
    lagging.start();
    emptied.wait_for_cause_text("an answer from r0;").await;
    assert_recovery_is_refused(emptied).await;
    cluster
}

/// Asserts that `coordinator` refuses to proceed without node 0 because of the learner, node 3.
async fn assert_recovery_is_refused(coordinator: &Node) {
    let result = coordinator.get_log().proceed_without([0].into()).await;
    let error = result.unwrap_err();
    assert_eq!(error.code, ErrorCode::FailedPrecondition);
    assert!(error.message.contains("the learner r3"), "{error}");
}

/// Makes node 3 a learner and commits the row `a`, while node 2 receives no entries. Then stops
/// nodes 0 and 1, and empties node 1.
async fn write_to_unknown_learner(cluster: &mut Cluster) {
    cluster.add_node(3).await.start();
    let [missing, emptied, learner] = [0, 1, 3].map(|index| &cluster.nodes[index]);
    let log = missing.get_log();
    interrupt_change(missing, learner, || {
        log.replace_member(2, learner.get_url())
    })
    .await;
    drop(log);
    missing.upsert("a").await;
    wait_until("the write", || learner.has_row("a")).await;
    missing.stop();
    emptied.stop();
    emptied.erase_directory();
    wait_until("no leader", || learner.get_log().get_leader().is_none()).await;
}

#[tokio::test]
async fn a_forced_recovery_asks_a_learner_that_its_coordinator_does_not_list() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    withhold_entries(&cluster).await;
    write_to_unknown_learner(&mut cluster).await;
    let [emptied, lagging, learner] = [1, 2, 3].map(|index| &cluster.nodes[index]);
    emptied.start();
    emptied.wait_for_cause_text("an answer from r0;").await;
    wait_until("a ping from the learner, and no leader", || {
        learner.get_log().get_status().round_trips.contains_key(&2)
            && lagging.get_log().get_leader().is_none()
    })
    .await;
    assert_eq!(list_replicas(lagging), [0, 1, 2]);
    assert_recovery_is_refused(lagging).await;
}

#[tokio::test]
async fn a_forced_recovery_waits_for_an_unknown_learner_to_connect() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    cluster.nodes[2].stop();
    write_to_unknown_learner(&mut cluster).await;
    cluster.nodes[3].stop();
    // The learner connects within this period, however long its start takes.
    cluster.nodes[2].config.peer_discovery_period = TIMEOUT;
    let [emptied, lagging, learner] = [1, 2, 3].map(|index| &cluster.nodes[index]);
    for node in [emptied, lagging] {
        node.start();
    }
    for node in [emptied, lagging] {
        node.wait_for_cause_text("an answer from r0;").await;
    }
    tokio::join!(assert_recovery_is_refused(lagging), async {
        tokio::time::sleep(OBSERVATION_PERIOD).await;
        learner.start();
    });
}

#[tokio::test]
async fn a_forced_recovery_replaces_the_uncommitted_writes_of_a_learner() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    cluster.add_node(3).await.start();
    let (voters, learner) = (&cluster.nodes[..3], &cluster.nodes[3]);
    let log = voters[0].get_log();
    interrupt_change(&voters[0], learner, || {
        log.replace_member(1, learner.get_url())
    })
    .await;
    drop(log);
    wait_until("the learner's entry", || {
        voters.iter().all(|voter| voter.has_row("early"))
    })
    .await;
    for voter in voters {
        voter.delay_log_delivery(10 * TIMEOUT);
    }
    send_uncommitted_write(&voters[0], learner).await;
    learner.stop();
    let missing = &cluster.nodes[cluster.order_by_leadership().await[0]];
    missing.stop();
    // The first entry of this leader supersedes the write, and is not committed either.
    let successor = &cluster.nodes[cluster.order_by_leadership().await[0]];
    cluster.nodes.iter().for_each(Node::stop);
    cluster.nodes.iter().for_each(Node::erase_flush_record);
    let missing_text = format!("an answer from r{};", missing.config.member.replica);
    let others = cluster.nodes.iter();
    let others = Vec::from_iter(others.filter(|node| node.get_url() != missing.get_url()));
    others.iter().for_each(|node| node.start());
    for node in others {
        node.wait_for_cause_text(&missing_text).await;
    }
    proceed_without(successor, missing).await;
    successor.upsert("late").await;
    wait_until("the write", || {
        assert!(!is_log_forked(learner));
        learner.has_row("late")
    })
    .await;
}

#[tokio::test]
async fn a_forced_recovery_keeps_the_writes_of_a_learner_whose_directory_a_voter_gets() {
    let cluster = refuse_recovery_behind_learner().await;
    let [missing, emptied, lagging, learner] = [0, 1, 2, 3].map(|index| &cluster.nodes[index]);
    learner.stop();
    emptied.stop();
    emptied.erase_directory();
    fs::rename(&learner.directory, &emptied.directory).unwrap();
    emptied.start();
    proceed_without(emptied, missing).await;
    cluster.wait_until_converged().await;
    assert!(lagging.has_row("a"));
}

#[tokio::test]
async fn a_returning_member_and_a_learner_keep_the_write_that_a_forced_recovery_gave_up() {
    let cluster = refuse_recovery_behind_learner().await;
    let [missing, emptied, _, learner] = [0, 1, 2, 3].map(|index| &cluster.nodes[index]);
    learner.stop();
    proceed_without(emptied, missing).await;
    emptied.upsert("b").await;
    for node in [missing, learner] {
        node.start();
        node.wait_for_cause_text(DIVERGED_TEXT).await;
    }
}

#[tokio::test]
async fn a_learner_is_not_promoted_while_a_write_is_in_flight() {
    let mut cluster = Cluster::start(2, |_| {}).await;
    cluster.add_node(2).await.start();
    let [member, learner] = [0, 2].map(|index| &cluster.nodes[index]);
    let log = member.get_log();
    interrupt_change(member, learner, || log.add_member(learner.get_url())).await;

    // The write commits only if the learner counts, whichever voter leads.
    let voters = &cluster.nodes[..2];
    voters
        .iter()
        .for_each(|voter| voter.delay_log_delivery(TIMEOUT));
    send_uncommitted_write(member, learner).await;
    let promotion = tokio::time::timeout(OBSERVATION_PERIOD, log.add_member(learner.get_url()));
    assert_ne!(promotion.await, Ok(Ok(())));
    assert_eq!(learner.get_log().get_status().learners, [2]);
}

#[tokio::test]
async fn a_rebooted_sole_voter_does_not_wait_for_an_entry_that_only_its_learner_has() {
    let cluster = Cluster::start_first_alone(2).await;
    let [voter, learner] = [0, 1].map(|index| &cluster.nodes[index]);
    voter.stop();
    cluster.nodes.iter().for_each(Node::start);
    let log = voter.get_log();
    interrupt_change(voter, learner, || log.add_member(learner.get_url())).await;

    // The leader sends the entry, and does not write it.
    log.set_faults(LogFaults {
        is_disk_stalled: true,
        ..LogFaults::default()
    });
    send_uncommitted_write(voter, learner).await;
    voter.wait_for_cause_text("the disk has stalled").await;
    voter.save_directory();
    learner.stop();
    log.set_faults(LogFaults::default());
    drop(log);
    voter.stop();

    voter.roll_back_directory();
    voter.erase_flush_record();
    learner.start();
    voter.start();
    voter.upsert("late").await;
    wait_until("the write", || learner.has_row("late")).await;
}

#[tokio::test]
async fn a_majority_waits_for_lost_entries_that_only_a_learner_has() {
    let mut cluster = start_with_saved_majority().await;
    cluster.add_node(3).await.start();
    let nodes = &cluster.nodes;
    let [writer, lagging, learner] = [0, 2, 3].map(|index| &nodes[index]);
    let log = writer.get_log();
    interrupt_change(writer, learner, || log.replace_member(1, learner.get_url())).await;
    drop(log);
    wait_until("the learner's entry", || lagging.has_row("early")).await;
    lagging.stop();
    writer.upsert("a").await;
    wait_until("the write", || learner.has_row("a")).await;
    nodes.iter().for_each(Node::stop);
    nodes[..2].iter().for_each(Node::roll_back_directory);
    nodes.iter().rev().for_each(Node::start);
    for voter in &nodes[..3] {
        voter.wait_for_cause_text(EMPTIED_MAJORITY_TEXT).await;
    }
    writer.stop();
    assert_recovery_is_refused(lagging).await;
}

#[tokio::test]
async fn rebooted_voters_name_the_remedy_for_a_lost_learner_among_their_seeds() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let voter_urls = cluster.list_urls();
    cluster.add_node(3).await.start();
    let [voter, learner] = [0, 3].map(|index| &cluster.nodes[index]);
    let log = voter.get_log();
    interrupt_change(voter, learner, || log.replace_member(1, learner.get_url())).await;
    drop(log);
    let all_urls = cluster.list_urls();
    let reboot_voters = |cluster: &mut Cluster, seed_urls: &[String]| {
        cluster.nodes.iter().for_each(Node::stop);
        for node in &mut cluster.nodes[..3] {
            node.erase_flush_record();
            node.config.seed_urls = seed_urls.to_vec();
            node.start();
        }
    };
    reboot_voters(&mut cluster, &all_urls);
    let voter = &cluster.nodes[0];
    voter.wait_for_cause_text("from the seeds").await;
    let result = voter.get_log().proceed_without([3].into()).await;
    let error = result.unwrap_err();
    assert!(error.message.contains("r3 is a learner"), "{error}");
    voter.wait_for_cause_text("never been voters").await;

    reboot_voters(&mut cluster, &voter_urls);
    cluster.nodes[0].upsert("late").await;
    wait_until("the earlier row", || cluster.nodes[0].has_row("early")).await;
}
