//! Reboots while some voters do not answer.

use tidegate_core::ClusterVersion;

use crate::harness::*;
use crate::membership::list_replicas;

fn reboot_nodes(nodes: &[&Node]) {
    for node in nodes {
        node.stop();
        node.erase_flush_record();
    }
}

fn start_nodes(nodes: &[&Node]) {
    nodes.iter().for_each(|node| node.start());
}

/// Returns the leader, followed by the other nodes.
async fn list_nodes_by_leadership(cluster: &Cluster) -> Vec<&Node> {
    let order = cluster.order_by_leadership().await;
    Vec::from_iter(order.into_iter().map(|index| &cluster.nodes[index]))
}

/// Commits the row `kept` on the first seven of twelve nodes, and stops all of them without their flush
/// records. Only the first two keep that row, because the next five return to older disks.
async fn lose_write_on_five_of_seven(cluster: &Cluster) -> Vec<&Node> {
    let nodes = list_nodes_by_leadership(cluster).await;
    for node in &nodes[2..7] {
        node.stop();
        node.save_directory();
        node.start();
    }
    cluster.wait_until_converged().await;
    reboot_nodes(&nodes[7..]);
    nodes[0].upsert("kept").await;
    reboot_nodes(&nodes[..7]);
    nodes[2..6]
        .iter()
        .for_each(|node| node.roll_back_directory());
    nodes[6].erase_directory();
    nodes
}

#[tokio::test]
async fn two_of_twelve_reboot_while_a_zone_is_down() {
    let cluster = Cluster::start(12, |_| {}).await;
    let (zone, others): (Vec<_>, Vec<_>) =
        (cluster.nodes.iter()).partition(|node| node.config.member.zone == "zone-2");
    reboot_nodes(&zone);
    others[0].upsert("kept").await;
    reboot_nodes(&others[..2]);
    others[1].erase_directory();
    start_nodes(&others[..2]);
    others[2].upsert("later").await;
    cluster.wait_until_converged().await;
    assert!(others[1].has_row("kept"));

    start_nodes(&zone);
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn eleven_of_twelve_recover_a_write_that_only_one_of_them_has() {
    let cluster = Cluster::start(12, |_| {}).await;
    let nodes = lose_write_on_five_of_seven(&cluster).await;
    start_nodes(&nodes[2..]);
    nodes[11].wait_for_cause_text("an answer from").await;
    nodes[11].assert_upsert_is_refused("refused").await;

    nodes[1].start();
    nodes[11].upsert("later").await;
    cluster.wait_until_converged().await;
    assert!(nodes[11].has_row("kept"));

    nodes[0].start();
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn five_admitted_voters_of_twelve_do_not_admit_old_disks() {
    let cluster = Cluster::start(12, |_| {}).await;
    let nodes = list_nodes_by_leadership(&cluster).await;
    let (quorum, lagging) = nodes.split_at(7);
    lagging.iter().for_each(|node| node.block_peers(0..12));
    quorum[0].upsert("kept").await;
    reboot_nodes(quorum);
    quorum[2..].iter().for_each(|node| node.erase_directory());
    start_nodes(&quorum[2..]);
    lagging.iter().for_each(|node| node.block_peers([]));
    quorum[2].wait_for_cause_text("an answer from").await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    lagging[0].assert_upsert_is_refused("refused").await;

    quorum[1].start();
    lagging[0].upsert("later").await;
    cluster.wait_until_converged().await;
    assert!(lagging[0].has_row("kept"));
}

#[tokio::test]
async fn a_cluster_at_version_4_waits_for_every_voter() {
    let cluster =
        Cluster::start(6, |config| config.max_founding_version = ClusterVersion::V4).await;
    let nodes = Vec::from_iter(&cluster.nodes);
    reboot_nodes(&nodes);
    start_nodes(&nodes[..5]);
    nodes[0].wait_for_cause_text("an answer from r5;").await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    nodes[0].assert_upsert_is_refused("refused").await;
    nodes[5].start();
    nodes[0].upsert("later").await;
}

/// The three voters that lack the removal would otherwise admit an emptied one without it.
#[tokio::test]
async fn half_of_six_voters_do_not_commit_a_removal() {
    let cluster = Cluster::start(6, |_| {}).await;
    let nodes = list_nodes_by_leadership(&cluster).await;
    let removed = nodes[5].config.member.replica;
    nodes[3..]
        .iter()
        .for_each(|node| node.delay_log_delivery(TIMEOUT));
    let log = nodes[0].get_log();
    let removal = tokio::time::timeout(OBSERVATION_PERIOD, log.remove_member(removed)).await;
    assert!(!matches!(removal, Ok(Ok(()))));
    assert!(list_replicas(nodes[1]).contains(&removed));
}
