//! Seeds that name removed members, and disks from before a membership change.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidegate_core::ErrorCode;
use tidegate_log::LogFaults;
use tokio::net::{TcpListener, TcpStream};

use crate::growth::{assert_seeds_prevent_addition, grow_cluster};
use crate::harness::*;
use crate::membership::list_replicas;
use crate::outages::DIVERGED_TEXT;
use crate::sole_copy::move_single_node;

fn reboot_nodes(nodes: &[Node]) {
    nodes.iter().for_each(Node::stop);
    nodes.iter().for_each(Node::erase_flush_record);
    nodes.iter().for_each(Node::start);
}

/// Removes `removed` through `member`, and stops it.
async fn remove_node(member: &Node, removed: &Node) {
    let (log, replica) = (member.get_log(), removed.config.member.replica);
    complete_removal(|| log.remove_member(replica)).await;
    wait_until("the removal", || !list_replicas(member).contains(&replica)).await;
    member.upsert("after-removal").await;
    removed.stop();
}

#[tokio::test]
async fn rebooted_members_do_not_wait_for_a_removed_seed() {
    for member_count in [1, 3] {
        let cluster = Cluster::start(member_count + 1, |_| {}).await;
        let (removed, members) = cluster.nodes.split_last().unwrap();
        remove_node(&members[0], removed).await;
        reboot_nodes(members);
        cluster.wait_until_converged().await;
    }
}

#[tokio::test]
async fn a_later_member_learns_which_seeds_were_removed() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    for (removed, added) in [(0, 3), (1, 4)] {
        cluster.add_node(added).await.start();
        let nodes = &cluster.nodes;
        remove_node(&nodes[2], &nodes[removed]).await;
        nodes[2].add_member(&nodes[added as usize]).await;
        nodes[2].stop();
        cluster.nodes[2].config.seed_urls = cluster.list_urls();
        cluster.nodes[2].start();
        cluster.wait_until_converged().await;
    }
    reboot_nodes(&cluster.nodes[2..]);
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn a_removed_seed_does_not_let_a_single_node_grow() {
    let mut cluster = move_single_node().await;
    cluster.add_node(2).await.start();
    let nodes = &cluster.nodes;
    assert_seeds_prevent_addition(&nodes[1], &nodes[2]).await;
    nodes[0].stop();
    assert_seeds_prevent_addition(&nodes[1], &nodes[2]).await;
}

/// Returns stopped nodes, of which only r3 knows that it has replaced r1, and has the row `late`.
async fn roll_back_replacement() -> Cluster {
    roll_back_elections_and_replacement(0).await
}

/// Also gives r3 the entries of `election_count` more terms.
async fn roll_back_elections_and_replacement(election_count: usize) -> Cluster {
    let mut cluster = Cluster::start(3, |_| {}).await;
    cluster.add_node(3).await.start();
    let nodes = &cluster.nodes;
    for node in [&nodes[0], &nodes[2]] {
        node.stop();
        node.save_directory();
        node.start();
        wait_until("a voter", || node.get_log().get_status().is_voter).await;
    }
    for _ in 0..election_count {
        reboot_nodes(&nodes[..3]);
        for _ in 0..10 {
            nodes[0].upsert("early").await;
        }
    }
    let log = nodes[0].get_log();
    // A repetition fails if the first attempt has completed the change.
    let _ = repeat_change(|| log.replace_member(1, nodes[3].get_url())).await;
    drop(log);
    for id in ["late", "last"] {
        nodes[3].upsert(id).await;
    }
    nodes.iter().for_each(Node::stop);
    nodes.iter().for_each(Node::erase_flush_record);
    nodes[0].roll_back_directory();
    nodes[2].roll_back_directory();
    nodes[1].erase_directory();
    cluster
}

#[tokio::test]
async fn an_old_disk_waits_for_the_seeds_of_its_peers() {
    let mut cluster = roll_back_replacement().await;
    cluster.nodes[2].config.seed_urls = cluster.list_urls();
    let nodes = &cluster.nodes;
    nodes[..3].iter().for_each(Node::start);
    nodes[0].assert_upsert_is_refused("forked").await;
    nodes[0].wait_for_cause_text(&nodes[3].get_url()).await;
    nodes[1].stop();
    nodes[3].start();
    cluster.wait_until_converged().await;
    assert!(nodes[0].has_row("late"));
}

#[tokio::test]
async fn a_new_member_stops_the_revived_membership_that_it_replaced() {
    let cluster = roll_back_replacement().await;
    let nodes = &cluster.nodes;
    nodes[..3].iter().for_each(Node::start);
    nodes[0].upsert("forked").await;
    cluster.wait_until_converged().await;
    nodes[3].start();
    for node in [&nodes[0], &nodes[2]] {
        node.wait_for_cause_text(DIVERGED_TEXT).await;
    }
    assert!(!nodes[3].has_row("forked"));
}

#[tokio::test]
async fn a_forced_recovery_is_refused_while_an_unknown_seed_is_silent() {
    let mut cluster = roll_back_replacement().await;
    cluster.nodes[2].config.seed_urls = cluster.list_urls();
    let nodes = &cluster.nodes;
    nodes[0].start();
    nodes[2].start();
    nodes[0].wait_for_cause_text("an answer from r1;").await;
    let log = nodes[0].get_log();
    let error = log.proceed_without(BTreeSet::from([1])).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::FailedPrecondition);
    assert!(error.message.contains(&nodes[3].get_url()), "{error}");
}

#[tokio::test]
async fn a_restored_sole_voter_does_not_reuse_a_term() {
    let cluster = Cluster::start_first_alone(1).await;
    let node = &cluster.nodes[0];
    node.stop();
    node.save_directory();
    let mut terms = BTreeSet::new();
    for _ in 0..4 {
        node.start();
        node.upsert("a").await;
        terms.insert(node.get_log().get_status().term);
        node.stop();
        node.roll_back_directory();
        node.erase_flush_record();
    }
    // Two of the random terms may be equal.
    assert!(terms.len() >= 3, "{terms:?}");
}

#[tokio::test]
async fn a_member_needs_a_peer_seed_before_its_first_checkpoint() {
    let mut cluster = Cluster::start_first_alone(3).await;
    grow_cluster(&cluster, 1).await;
    let node = &mut cluster.nodes[0];
    node.stop();
    for seed_urls in [Vec::new(), vec![node.get_url()]] {
        node.config.seed_urls = seed_urls;
        let error = node.try_start().unwrap_err();
        assert!(error.to_string().contains("--seeds"), "{error}");
    }
}

#[tokio::test]
async fn a_node_without_a_member_history_finds_removed_seeds_in_its_log() {
    let cluster = Cluster::start(2, |_| {}).await;
    let node = &cluster.nodes[0];
    remove_node(node, &cluster.nodes[1]).await;
    node.get_log().shutdown().await;
    node.stop();
    std::fs::remove_file(node.config.directory.join("member-history")).unwrap();
    reboot_nodes(&cluster.nodes[..1]);
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn a_copy_from_before_a_regrowth_asks_its_removed_seeds() {
    let cluster = Cluster::start(2, |_| {}).await;
    let (restored, peers) = cluster.nodes.split_first().unwrap();
    for peer in peers {
        remove_node(restored, peer).await;
    }
    restored.stop();
    restored.save_directory();
    cluster.nodes.iter().for_each(Node::start);
    for peer in peers {
        restored.add_member(peer).await;
    }
    restored.upsert("late").await;
    cluster.wait_until_converged().await;
    restored.stop();
    restored.roll_back_directory();
    restored.erase_flush_record();
    for peer in peers {
        peer.get_log().set_faults(LogFaults {
            peer_delay: Duration::from_millis(30),
            ..LogFaults::default()
        });
    }
    restored.start();
    restored.upsert("last").await;
    cluster.wait_until_converged().await;
    assert!(restored.has_row("late") && peers[0].has_row("last"));
}

/// A founder may append its first entry as the leader before its admission begins.
#[tokio::test]
async fn a_single_founder_votes_in_the_first_term() {
    for _ in 0..30 {
        let cluster = Cluster::start_first_alone(1).await;
        cluster.wait_until_converged().await;
        assert_eq!(cluster.nodes[0].get_log().get_status().term, 1);
    }
}

async fn assert_change_is_refused<F: Future<Output = tidegate_core::Result<()>>>(
    change: impl Fn() -> F,
    expected_text: &str,
) {
    let error = repeat_change(change).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::FailedPrecondition);
    assert!(error.message.contains(expected_text), "{error}");
}

#[tokio::test]
async fn only_the_stopped_one_of_three_voters_can_be_replaced_by_an_unnamed_node() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    cluster.add_node(3).await.start();
    let nodes = &cluster.nodes;
    nodes[2].stop();
    let log = nodes[0].get_log();
    let advice = "start, replace or remove r2";
    assert_change_is_refused(|| log.replace_member(1, nodes[3].get_url()), advice).await;
    assert_eq!(list_replicas(&nodes[0]), [0, 1, 2]);
    complete_removal(|| log.replace_member(2, nodes[3].get_url())).await;
    cluster.wait_until_converged().await;
    assert_eq!(list_replicas(&nodes[0]), [0, 1, 3]);
}

#[tokio::test]
async fn an_addition_and_a_removal_do_not_bypass_the_refusal_of_a_replacement() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    cluster.add_node(3).await.start();
    let nodes = &cluster.nodes;
    nodes[2].stop();
    nodes[0].add_member(&nodes[3]).await;
    let log = nodes[0].get_log();
    assert_change_is_refused(|| log.remove_member(1), "start, replace or remove r2").await;
}

/// Returns `voter_count` voters followed by a learner, and the voters' indexes. The first leads, and
/// the last receives no further entry.
async fn start_with_learner_and_delayed_witness(voter_count: u32) -> (Cluster, Vec<usize>) {
    let mut cluster = Cluster::start(voter_count, |_| {}).await;
    let order = cluster.order_by_leadership().await;
    cluster.add_node(voter_count).await.start();
    let [leader, witness, added] =
        [order[0], order[order.len() - 1], order.len()].map(|index| &cluster.nodes[index]);
    let log = leader.get_log();
    // A caller that leaves after the first step adds only a learner.
    added.delay_log_delivery(OBSERVATION_PERIOD);
    tokio::select! {
        biased;
        () = wait_until("a learner", || list_replicas(leader).contains(&voter_count)) => {}
        result = repeat_change(|| log.add_member(added.get_url())) => panic!("{result:?}"),
    }
    added.delay_log_delivery(Duration::ZERO);
    leader.upsert("a").await;
    wait_until("the row", || witness.has_row("a") && added.has_row("a")).await;
    witness.delay_log_delivery(TIMEOUT);
    (cluster, order)
}

#[tokio::test]
async fn a_leaving_leader_commits_writes_while_it_awaits_a_witness() {
    // If any entry commits between the delay and the command, the change is refused before it begins.
    for _ in 0..20 {
        let (cluster, order) = start_with_learner_and_delayed_witness(3).await;
        let [leader, added] = [order[0], 3].map(|index| &cluster.nodes[index]);
        let log = leader.get_log();
        let has_joint_entry = || added.get_log().get_status().is_voter;
        let write = async {
            wait_until("the joint entry", has_joint_entry).await;
            leader.upsert("joint").await;
        };
        tokio::select! {
            biased;
            result = log.replace_member(order[0] as u32, added.get_url()) => {
                assert!(!has_joint_entry(), "{result:?}");
            }
            () = write => return,
        }
    }
    panic!("the change never began");
}

#[tokio::test]
async fn an_addition_to_two_voters_needs_both_and_is_finished_by_the_next_leader() {
    let (cluster, witness_index) = interrupt_addition_to_two_voters().await;
    cluster.nodes.iter().for_each(Node::start);
    cluster.wait_until_converged().await;
    wait_for_final_entry(&cluster.nodes).await;
    cluster.nodes[witness_index].stop();
    cluster.nodes[2].upsert("without-witness").await;
}

#[tokio::test]
async fn an_interrupted_addition_is_finished_without_asking_the_new_node() {
    let (cluster, _) = interrupt_addition_to_two_voters().await;
    let founders = &cluster.nodes[..2];
    founders.iter().for_each(Node::start);
    founders[0].upsert("after-restart").await;
    wait_for_final_entry(founders).await;
}

#[tokio::test]
async fn an_empty_node_replaces_a_founder_that_was_lost_during_an_addition() {
    let (cluster, witness_index) = interrupt_addition_to_two_voters().await;
    let [witness, lost, added] = [witness_index, 1 - witness_index, 2].map(|i| &cluster.nodes[i]);
    cluster.nodes.iter().for_each(Node::erase_flush_record);
    [witness, added].into_iter().for_each(Node::start);
    let replica = lost.config.member.replica;
    for node in [witness, added] {
        node.wait_for_cause_text(&format!("an answer from r{replica};"))
            .await;
    }
    let error = added
        .get_log()
        .proceed_without([replica].into())
        .await
        .unwrap_err();
    assert!(error.message.contains("an empty node"), "{error}");
    lost.erase_directory();
    lost.start();
    cluster.wait_until_converged().await;
    assert!(lost.has_row("a"));
}

async fn wait_for_final_entry(nodes: &[Node]) {
    let is_final = |node: &Node| !node.get_log().has_joint_membership();
    wait_until("the final entry", || nodes.iter().all(is_final)).await;
}

/// Returns three stopped nodes, and the index of the voter that lacks the joint entry which adds r2.
async fn interrupt_addition_to_two_voters() -> (Cluster, usize) {
    // If any entry is appended between the delay and the command, the change does not begin.
    for _ in 0..20 {
        let (cluster, order) = start_with_learner_and_delayed_witness(2).await;
        let [leader, added] = [order[0], 2].map(|index| &cluster.nodes[index]);
        let log = leader.get_log();
        let result = tokio::time::timeout(OBSERVATION_PERIOD, log.add_member(added.get_url()));
        assert!(!matches!(result.await, Ok(Ok(()))));
        assert!(leader.try_upsert("unwitnessed").await.is_err());
        if added.get_log().has_joint_membership() && log.has_joint_membership() {
            cluster.nodes.iter().for_each(Node::stop);
            return (cluster, order[1]);
        }
    }
    panic!("the change never began");
}

#[tokio::test]
async fn a_learner_that_reaches_one_of_three_voters_is_cut_off() {
    let (cluster, order) = start_with_learner_and_delayed_witness(3).await;
    order[..2]
        .iter()
        .for_each(|&index| cluster.nodes[index].stop());
    let log = cluster.nodes[3].get_log();
    wait_until("the learner to be cut off", || log.is_cut_off()).await;
}

#[tokio::test]
async fn a_replacement_keeps_the_old_voter_until_a_witness_has_stored_it() {
    let (cluster, order) = start_with_learner_and_delayed_witness(3).await;
    let [leader, retired, witness, added] =
        [order[0], order[1], order[2], 3].map(|index| &cluster.nodes[index]);
    let (log, replica) = (leader.get_log(), retired.config.member.replica);
    assert!(log.replace_member(replica, added.get_url()).await.is_err());
    assert!(list_replicas(leader).contains(&replica));
    witness.stop();
    witness.start();
    wait_until("a voter", || witness.get_log().get_status().is_voter).await;
    complete_removal(|| log.replace_member(replica, added.get_url())).await;
}

#[tokio::test]
async fn a_second_replacement_needs_updated_seeds_on_the_last_founder() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    cluster.add_node(3).await.start();
    let seed_urls = cluster.list_urls();
    cluster.add_node(4).await.start();
    let (urls, log) = (cluster.list_urls(), cluster.nodes[3].get_log());
    let founder_log = cluster.nodes[0].get_log();
    cluster.nodes[1].stop();
    complete_removal(|| founder_log.replace_member(1, urls[3].clone())).await;
    drop(founder_log);
    assert_change_is_refused(|| log.replace_member(2, urls[4].clone()), "restart r0 ").await;
    cluster.nodes[0].stop();
    cluster.nodes[0].config.seed_urls = seed_urls;
    cluster.nodes[0].start();
    wait_until("a voter", || {
        cluster.nodes[0].get_log().get_status().is_voter
    })
    .await;
    cluster.nodes[2].stop();
    complete_removal(|| log.replace_member(2, urls[4].clone())).await;
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn a_shrunken_cluster_regrows_only_with_a_new_url() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    for peer in &cluster.nodes[1..] {
        remove_node(&cluster.nodes[0], peer).await;
    }
    cluster.add_node(3).await;
    cluster.nodes[0].stop();
    cluster.nodes[0].config.seed_urls = cluster.list_urls();
    let nodes = &cluster.nodes;
    nodes.iter().for_each(Node::start);
    nodes[0].add_member(&nodes[1]).await;
    let log = nodes[0].get_log();
    assert_change_is_refused(|| log.add_member(nodes[2].get_url()), "r1 or r2 a URL").await;
    assert_eq!(list_replicas(&nodes[0]), [0, 1]);
    nodes[0].add_member(&nodes[3]).await;
    nodes[0].add_member(&nodes[2]).await;
    cluster.wait_until_converged().await;
}

/// Starts r0, r1 and r2 of [`roll_back_replacement`], which then write the row `forked`.
async fn revive_founders(cluster: &Cluster) {
    cluster.nodes[..3].iter().for_each(Node::start);
    cluster.nodes[0].upsert("forked").await;
    cluster.wait_until_converged().await;
}

async fn assert_new_member_stops_fork(nodes: &[Node]) {
    nodes[3].start();
    for node in [&nodes[0], &nodes[2]] {
        node.wait_for_cause_text(DIVERGED_TEXT).await;
    }
    assert_eq!(list_replicas(&nodes[3]), [0, 2, 3]);
    assert!(nodes[3].has_row("late") && !nodes[3].has_row("forked"));
}

#[tokio::test]
async fn a_new_member_stops_a_revived_membership_with_a_shorter_log() {
    let cluster = roll_back_elections_and_replacement(8).await;
    revive_founders(&cluster).await;
    assert_new_member_stops_fork(&cluster.nodes).await;
}

#[tokio::test]
async fn a_new_member_stops_a_revived_membership_that_has_changed() {
    for is_replacement in [false, true] {
        let mut cluster = roll_back_replacement().await;
        revive_founders(&cluster).await;
        cluster.add_node(4).await.start();
        let nodes = &cluster.nodes;
        for _ in 0..50 {
            nodes[0].upsert("forked").await;
        }
        if is_replacement {
            nodes[0].add_member(&nodes[4]).await;
        }
        remove_node(&nodes[0], &nodes[1]).await;
        assert_new_member_stops_fork(nodes).await;
    }
}

#[tokio::test]
async fn members_that_reboot_just_after_a_removal_do_not_wait_for_the_removed_node() {
    for removed_rank in [0, 1] {
        let mut cluster = Cluster::start(3, |_| {}).await;
        let order = cluster.order_by_leadership().await;
        let log = cluster.nodes[order[0]].get_log();
        complete_removal(|| log.remove_member(order[removed_rank] as u32)).await;
        drop(log);
        cluster.nodes.iter().for_each(|node| node.block_peers(0..3));
        cluster.nodes.remove(order[removed_rank]);
        reboot_nodes(&cluster.nodes);
        cluster.wait_until_converged().await;
    }
}

#[tokio::test]
async fn an_admitted_node_learns_of_removals_that_its_purged_log_lacks() {
    let cluster = Cluster::start(3, |config| config.retention_bytes = 64 << 10).await;
    let (removed, members) = cluster.nodes.split_last().unwrap();
    remove_node(&members[0], removed).await;
    for batch in 0..8 {
        let ids = Vec::from_iter((0..1000).map(|row| format!("{batch}-{row}")));
        members[0].commit(encode_write(&ids, &[])).await;
    }
    cluster.wait_until_converged().await;
    for node in members {
        wait_until("a purged log", || {
            node.get_log().get_status().log_bytes < 1 << 20
        })
        .await;
    }
    members[0].upsert("a").await;
    for node in members {
        node.stop();
        std::fs::remove_file(node.config.directory.join("member-history")).unwrap();
    }
    members.iter().for_each(Node::start);
    members[0].upsert("b").await;
    cluster.wait_until_converged().await;
    for node in members {
        let path = node.config.directory.join("unknown-removals");
        wait_until("a complete history", || !path.exists()).await;
    }
    reboot_nodes(members);
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn a_revived_node_cannot_add_the_successor_that_it_has_forgotten() {
    let mut cluster = Cluster::start_first_alone(2).await;
    cluster.nodes[0].config.seed_urls.clear();
    let [retired, successor] = [0, 1].map(|index| &cluster.nodes[index]);
    retired.stop();
    retired.save_directory();
    cluster.nodes.iter().for_each(Node::start);
    retired.upsert("early").await;
    // The result is unknown if the leader steps down first.
    let _ = retired
        .get_log()
        .replace_member(0, successor.get_url())
        .await;
    wait_until("a new leader", || {
        successor.get_log().get_leader() == Some(1)
    })
    .await;
    successor.upsert("late").await;
    retired.stop();
    retired.roll_back_directory();
    retired.erase_flush_record();
    retired.start();
    retired.upsert("forked").await;
    let log = retired.get_log();
    assert_change_is_refused(
        || log.replace_member(0, successor.get_url()),
        "the only copy",
    )
    .await;
    successor.upsert("last").await;
}

/// Restarts the nodes one at a time with `seed_urls`.
async fn update_seeds(nodes: &mut [Node], seed_urls: &[String]) {
    for node in nodes {
        node.stop();
        node.config.seed_urls = seed_urls.to_vec();
        node.start();
        wait_until("a voter", || node.get_log().get_status().is_voter).await;
    }
}

#[tokio::test]
async fn the_only_voter_whose_seeds_name_the_witnesses_cannot_be_removed() {
    let mut cluster = Cluster::start(2, |_| {}).await;
    for replica in 2..5 {
        cluster.add_node(replica).await.start();
    }
    let urls = cluster.list_urls();
    update_seeds(&mut cluster.nodes[..1], &urls).await;
    for node in &cluster.nodes[2..] {
        cluster.nodes[0].add_member(node).await;
    }
    let log = cluster.nodes[2].get_log();
    assert_change_is_refused(|| log.remove_member(0), "restart r1 ").await;
    update_seeds(&mut cluster.nodes[1..2], &urls).await;
    complete_removal(|| log.remove_member(0)).await;
}

#[tokio::test]
async fn a_stopped_voter_counts_with_the_seeds_of_its_last_run() {
    for (earlier_seed_count, last_seed_count) in [(4, 3), (3, 4)] {
        let mut cluster = Cluster::start(3, |_| {}).await;
        cluster.add_node(3).await;
        let urls = cluster.list_urls();
        update_seeds(&mut cluster.nodes[..1], &urls[..earlier_seed_count]).await;
        update_seeds(&mut cluster.nodes[1..3], &urls[..3]).await;
        if last_seed_count > earlier_seed_count {
            // An added seed counts only in a report with a later end of the log.
            cluster.nodes[0].stop();
            cluster.nodes[1].upsert("a").await;
            update_seeds(&mut cluster.nodes[..1], &urls).await;
            wait_until("the row", || cluster.nodes[0].has_row("a")).await;
        }
        update_seeds(&mut cluster.nodes[..1], &urls[..last_seed_count]).await;
        cluster.nodes[0].stop();
        cluster.nodes[3].start();
        let log = cluster.nodes[2].get_log();
        let replace = || log.replace_member(1, urls[3].clone());
        match last_seed_count {
            3 => assert_change_is_refused(replace, "start, replace or remove r0").await,
            _ => complete_removal(replace).await,
        }
    }
}

#[tokio::test]
async fn a_seed_that_a_stopped_voter_takes_to_be_removed_is_no_witness() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    cluster.add_node(3).await;
    cluster.nodes[0].stop();
    cluster.nodes[0].config.seed_urls = cluster.list_urls();
    let nodes = &cluster.nodes;
    let marker_path = nodes[0].config.directory.join("unknown-removals");
    std::fs::write(&marker_path, []).unwrap();
    nodes[1].upsert("a").await;
    nodes[0].start();
    wait_until("a complete history", || !marker_path.exists()).await;
    nodes[0].upsert("b").await;
    nodes[0].stop();
    nodes[3].start();
    let log = nodes[2].get_log();
    let advice = "start, replace or remove r0";
    assert_change_is_refused(|| log.replace_member(1, nodes[3].get_url()), advice).await;
}

#[tokio::test]
async fn stopped_founders_can_be_removed_from_an_even_number_of_voters() {
    let mut cluster = Cluster::start(2, |_| {}).await;
    for replica in 2..6 {
        cluster.add_node(replica).await.start();
    }
    let urls = cluster.list_urls();
    update_seeds(&mut cluster.nodes[..2], &urls).await;
    for node in &cluster.nodes[2..] {
        cluster.nodes[0].add_member(node).await;
    }
    update_seeds(&mut cluster.nodes[2..], &urls).await;
    cluster.nodes[..2].iter().for_each(Node::stop);
    for founder in &cluster.nodes[..2] {
        remove_node(&cluster.nodes[2], founder).await;
    }
}

#[tokio::test]
async fn the_advice_for_a_stopped_voter_beside_a_reused_url_keeps_the_quorum() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    cluster.add_node(3).await;
    let (nodes, urls) = (&cluster.nodes, cluster.list_urls());
    remove_node(&nodes[0], &nodes[2]).await;
    nodes[2].start();
    nodes[0].add_member(&nodes[2]).await;
    cluster.wait_until_converged().await;
    nodes[1].stop();
    nodes[3].start();
    let log = nodes[2].get_log();
    assert_change_is_refused(|| log.replace_member(1, urls[3].clone()), "first remove r1").await;
    complete_removal(|| log.remove_member(1)).await;
    assert_change_is_refused(|| log.add_member(urls[3].clone()), "first replace r0").await;
    complete_removal(|| log.replace_member(0, urls[3].clone())).await;
    nodes[0].stop();
    cluster.nodes[0].config.seed_urls = urls;
    cluster.nodes[0].start();
    cluster.nodes[2].add_member(&cluster.nodes[0]).await;
    cluster.wait_until_converged().await;
    assert_eq!(list_replicas(&cluster.nodes[2]), [0, 2, 3]);
}

/// Forwards each connection of `listener` to the node at `url`.
async fn serve_alias(listener: Arc<TcpListener>, url: String) {
    while let Ok((mut client, _)) = listener.accept().await {
        let address = url.trim_start_matches("http://").to_owned();
        tokio::spawn(async move {
            let mut server = TcpStream::connect(address).await?;
            tokio::io::copy_bidirectional(&mut client, &mut server).await
        });
    }
}

/// The alias may name a later member by then.
#[tokio::test]
async fn a_rebooted_node_waits_for_a_seed_that_was_an_alias_of_a_voter() {
    let mut cluster = Cluster::start(2, |_| {}).await;
    let listener = Arc::new(TcpListener::bind("127.0.0.1:0").await.unwrap());
    let alias_url = format!("http://{}", listener.local_addr().unwrap());
    let alias = tokio::spawn(serve_alias(listener.clone(), cluster.nodes[1].get_url()));
    cluster.nodes[0].config.seed_urls = vec![alias_url.clone()];
    reboot_nodes(&cluster.nodes);
    cluster.nodes[0].upsert("a").await;
    cluster.wait_until_converged().await;
    alias.abort();
    alias.await.unwrap_err();
    // The port stays bound, or a node of another test could take it and answer for the seed.
    tokio::spawn(async move { while listener.accept().await.is_ok() {} });
    reboot_nodes(&cluster.nodes);
    cluster.nodes[0].assert_upsert_is_refused("b").await;
    cluster.nodes[0].wait_for_cause_text(&alias_url).await;
}
