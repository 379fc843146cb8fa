//! Seeds that name removed members, and disks from before a membership change.

use std::collections::BTreeSet;
use std::time::Duration;

use tidegate_core::ErrorCode;
use tidegate_log::LogFaults;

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
    let mut cluster = Cluster::start(3, |_| {}).await;
    cluster.add_node(3).await.start();
    let nodes = &cluster.nodes;
    nodes[0].stop();
    nodes[0].save_directory();
    nodes[0].start();
    wait_until("a voter", || nodes[0].get_log().get_status().is_voter).await;
    nodes[2].stop();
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
    nodes[1].erase_directory();
    cluster
}

#[tokio::test]
async fn an_old_disk_waits_for_the_seeds_of_its_peers() {
    let mut cluster = roll_back_replacement().await;
    cluster.nodes[2].config.seed_urls = cluster.list_urls();
    let nodes = &cluster.nodes;
    nodes[..3].iter().for_each(Node::start);
    assert!(nodes[0].try_upsert("forked").await.is_err());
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
    let cluster = Cluster::start(3, |_| {}).await;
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
