//! Founders that return to the disks and the seeds that they had before their cluster grew.

use std::time::Duration;

use tidegate_log::{LogConfig, LogFaults};

use crate::growth::{grow_cluster, grow_from_two_to_five};
use crate::harness::*;

/// Stops all nodes, and starts the founders with their disks and seeds from before the growth.
fn restore_founders(cluster: &mut Cluster, founder_count: usize, discovery_period: Duration) {
    cluster.nodes.iter().for_each(Node::stop);
    for founder in &mut cluster.nodes[..founder_count] {
        let seed_count = if founder_count == 1 { 0 } else { founder_count };
        founder.config.seed_urls.truncate(seed_count);
        founder.config.peer_discovery_period = discovery_period;
        founder.roll_back_directory();
        founder.erase_flush_record();
        founder.start();
    }
}

async fn grow_from_one_to_three() -> Cluster {
    let cluster = Cluster::start_first_alone(3).await;
    grow_cluster(&cluster, 1).await;
    cluster
}

async fn assert_founders_wait_for_late_peers(mut cluster: Cluster, founder_count: usize) {
    assert!(LogConfig::DEFAULT_PEER_DISCOVERY_PERIOD > OBSERVATION_PERIOD);
    // The peers connect within this period, however long their start takes.
    restore_founders(&mut cluster, founder_count, TIMEOUT);
    let (founders, added) = cluster.nodes.split_at(founder_count);
    founders[0].assert_upsert_is_refused("alone").await;
    added.iter().for_each(Node::start);
    cluster.wait_until_converged().await;
    assert!(founders[0].has_row("late"));
}

#[tokio::test]
async fn a_restored_sole_voter_waits_for_peers_that_connect_late() {
    assert_founders_wait_for_late_peers(grow_from_one_to_three().await, 1).await;
}

#[tokio::test]
async fn two_restored_founders_wait_for_peers_that_connect_late() {
    assert_founders_wait_for_late_peers(grow_from_two_to_five().await, 2).await;
}

#[tokio::test]
async fn a_restored_sole_voter_waits_for_a_peer_that_has_connected_but_does_not_answer() {
    let mut cluster = grow_from_one_to_three().await;
    restore_founders(&mut cluster, 1, LogConfig::DEFAULT_PEER_DISCOVERY_PERIOD);
    let (founder, added) = (&cluster.nodes[0], &cluster.nodes[1..]);
    // This drops every message after the greetings.
    founder.block_peers(1..3);
    added.iter().for_each(Node::start);
    tokio::time::sleep(founder.config.peer_discovery_period).await;
    founder.assert_upsert_is_refused("alone").await;
    founder.wait_for_cause_text(&added[0].get_url()).await;
    founder.get_log().set_faults(LogFaults::default());
    cluster.wait_until_converged().await;
    assert!(founder.has_row("late"));
}
