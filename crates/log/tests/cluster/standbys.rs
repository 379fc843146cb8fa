//! Standbys, and their promotion in place of absent voters.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tidegate_core::ErrorCode;
use tidegate_log::{LogConfig, NodeReport, RecoveryCause};

use crate::harness::*;
use crate::membership::list_replicas;

fn shorten_member_timeout(config: &mut LogConfig) {
    config.member_timeout = Duration::from_secs(1);
}

/// Starts `node`, which reports that it serves reads.
fn start_ready(node: &Node) {
    node.start();
    set_is_ready(node, true);
}

fn set_is_ready(node: &Node, is_ready: bool) {
    node.get_log().set_local_report(NodeReport {
        is_ready,
        ..NodeReport::default()
    });
}

/// Returns a cluster whose nodes all have each other as seeds. Node N is in zone N modulo 3.
async fn start_with_standbys(
    voter_count: usize,
    standby_count: usize,
    configure: fn(&mut LogConfig),
) -> Cluster {
    let cluster = Cluster::create((voter_count + standby_count) as u32, |config| {
        config.is_standby = config.member.replica as usize >= voter_count;
        configure(config);
    })
    .await;
    cluster.nodes.iter().for_each(start_ready);
    let (founder, voter_urls) = (&cluster.nodes[0], cluster.list_urls()[..voter_count].into());
    founder.get_log().found_cluster(voter_urls).await.unwrap();
    founder.commit(encode_create_collection()).await;
    founder.upsert("first").await;
    for node in &cluster.nodes {
        wait_for_row(node, "first").await;
    }
    // This row follows the entries that have added the standbys.
    founder.upsert("second").await;
    for node in &cluster.nodes {
        wait_for_row(node, "second").await;
    }
    cluster
}

async fn wait_for_row(node: &Node, id: &str) {
    wait_until("an admitted node with the row", || {
        node.get_log().get_status().recovery_cause.is_none() && node.has_row(id)
    })
    .await;
}

fn list_voters(node: &Node) -> BTreeSet<u32> {
    let voters = node.get_log().list_voters().into_iter();
    voters.map(|member| member.replica).collect()
}

async fn wait_for_voters<const N: usize>(node: &Node, expected: [u32; N]) {
    wait_until("the voters", || list_voters(node) == expected.into()).await;
}

#[tokio::test]
async fn a_standby_accepts_requests_and_completes_no_quorum() {
    let cluster = start_with_standbys(3, 2, |_| {}).await;
    let (voters, standbys) = cluster.nodes.split_at(3);
    let status = standbys[0].get_log().get_status();
    assert_eq!((status.is_voter, status.learners), (false, vec![3, 4]));
    standbys[0].upsert("through a standby").await;
    let timestamp = voters[0].upsert("through a voter").await;
    let (log, deadline) = (standbys[1].get_log(), Instant::now() + TIMEOUT);
    assert!(log.confirm_commit_timestamp(deadline).await.unwrap() >= timestamp);

    let order = cluster.order_by_leadership().await;
    let leader = &cluster.nodes[order[0]];
    cluster.nodes[order[1]].stop();
    cluster.nodes[order[2]].stop();
    assert!(leader.try_upsert("without a quorum").await.is_err());
    let deadline = Instant::now() + OBSERVATION_PERIOD;
    let error = log.confirm_commit_timestamp(deadline).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::NotReady);
}

#[tokio::test]
async fn a_removed_standby_joins_again_only_after_a_restart() {
    let cluster = start_with_standbys(3, 1, |_| {}).await;
    let [voter, standby] = [0, 3].map(|index| &cluster.nodes[index]);
    let log = voter.get_log();
    complete_removal(|| log.remove_member(3)).await;
    standby.wait_for_cause_text("does not list").await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    assert_eq!(list_replicas(voter), [0, 1, 2]);
    voter.upsert("a").await;
    standby.stop();
    standby.start();
    wait_for_row(standby, "a").await;
}

#[tokio::test]
async fn a_replaced_voter_returns_as_a_standby_with_any_disk() {
    let cluster = start_with_standbys(3, 3, shorten_member_timeout).await;
    let [first, second, third] = [0, 1, 2].map(|index| &cluster.nodes[index]);
    let observer = &cluster.nodes[5];
    for node in [first, second] {
        node.stop();
        node.save_directory();
        node.start();
        wait_for_row(node, "first").await;
    }
    // A replacement may have begun during those restarts. Nodes 0 to 2 are never ready again.
    for (replaced, replica) in [(first, 0), (second, 1), (third, 2)] {
        replaced.stop();
        wait_until("the replacement", || {
            let voters = list_voters(observer);
            !voters.contains(&replica) && voters.contains(&(replica + 3))
        })
        .await;
        let id = format!("after {replica}");
        observer.upsert(&id).await;
        replaced.erase_flush_record();
        match replica {
            0 => replaced.roll_back_directory(),
            1 => replaced.erase_directory(),
            _ => {}
        }
        replaced.start();
        wait_for_row(replaced, &id).await;
    }
    wait_for_voters(observer, [3, 4, 5]).await;
    assert_eq!(observer.get_log().get_status().learners, [0, 1, 2]);
}

#[tokio::test]
async fn a_replaced_voter_takes_the_vote_back_from_its_successor() {
    let cluster = start_with_standbys(3, 1, shorten_member_timeout).await;
    let [voter, observer, standby] = [0, 1, 3].map(|index| &cluster.nodes[index]);
    for (absent, expected) in [(voter, [1, 2, 3]), (standby, [0, 1, 2]), (voter, [1, 2, 3])] {
        absent.stop();
        wait_for_voters(observer, expected).await;
        start_ready(absent);
    }
    // The promoted standby completes the quorum.
    wait_for_row(voter, "first").await;
    cluster.nodes[2].stop();
    observer.upsert("a").await;
}

#[tokio::test]
async fn only_a_ready_standby_of_the_same_zone_is_promoted() {
    let cluster = start_with_standbys(3, 2, shorten_member_timeout).await;
    let [absent, observer, same_zone] = [0, 2, 3].map(|index| &cluster.nodes[index]);
    set_is_ready(same_zone, false);
    absent.stop();
    wait_until("the timeout", || observer.get_log().is_member_lost(0)).await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    assert_eq!(list_voters(observer), [0, 1, 2].into());
    set_is_ready(same_zone, true);
    wait_for_voters(observer, [1, 2, 3]).await;
}

#[tokio::test]
async fn a_replacement_is_refused_if_old_disks_could_revive_the_founders() {
    let mut cluster = Cluster::start(3, shorten_member_timeout).await;
    for replica in [3, 4] {
        cluster.add_node(replica).await;
        let standby = &mut cluster.nodes[replica as usize];
        standby.config.is_standby = true;
        shorten_member_timeout(&mut standby.config);
        standby.start();
    }
    let observer = &cluster.nodes[2];
    observer.upsert("a").await;
    wait_for_row(&cluster.nodes[4], "a").await;
    // A standby that was ready earlier could replace a voter that has only stalled.
    cluster.nodes[0].stop();
    set_is_ready(&cluster.nodes[3], true);
    wait_for_voters(observer, [1, 2, 3]).await;
    cluster.nodes[1].stop();
    set_is_ready(&cluster.nodes[4], true);
    wait_until("the timeout", || observer.get_log().is_member_lost(1)).await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    assert_eq!(list_voters(observer), [1, 2, 3].into());
    observer.get_log().set_seeds(cluster.list_urls()).unwrap();
    wait_for_voters(observer, [2, 3, 4]).await;
}

#[tokio::test]
async fn a_reboot_waits_only_for_more_standbys_than_a_minority_of_the_voters() {
    let cluster = start_with_standbys(3, 2, |_| {}).await;
    let (voters, standbys) = cluster.nodes.split_at(3);
    for node in &cluster.nodes {
        node.stop();
        node.erase_flush_record();
    }
    voters.iter().for_each(Node::start);
    wait_until("the wait for the standbys", || {
        let cause = voters[0].get_log().get_status().recovery_cause;
        matches!(cause, Some(RecoveryCause::AwaitingSeeds(urls)) if urls.len() == 2)
    })
    .await;
    voters[0].assert_upsert_is_refused("a").await;
    standbys[0].start();
    voters[0].upsert("b").await;
    assert!(voters[0].has_row("first"));
}

#[tokio::test]
async fn lost_members_block_no_reboot_and_may_return() {
    let cluster = start_with_standbys(3, 2, shorten_member_timeout).await;
    let (replaced, remaining) = cluster.nodes.split_at(2);
    replaced[0].stop();
    wait_for_voters(&remaining[0], [1, 2, 3]).await;
    replaced[1].stop();
    wait_until("the removal of the first", || {
        (remaining.iter()).all(|node| list_replicas(node) == [1, 2, 3, 4])
    })
    .await;
    remaining[0].upsert("a").await;
    for node in remaining {
        wait_for_row(node, "a").await;
    }
    for node in remaining {
        node.stop();
        node.erase_flush_record();
    }
    remaining.iter().for_each(Node::start);
    remaining[0].upsert("b").await;
    replaced[0].erase_directory();
    for node in replaced {
        node.start();
        wait_for_row(node, "b").await;
        assert!(node.has_row("a") && !node.get_log().get_status().is_voter);
    }
}
