//! Founding, peer authentication and membership changes.

use tidegate_core::{ErrorCode, Timestamp};
use tidegate_log::{ClusterSecret, RecoveryCause};
use tidegate_store::{Store, StoreOptions};

use crate::harness::*;

pub fn list_replicas(node: &Node) -> Vec<u32> {
    let members = node.get_log().get_status().members;
    members.iter().map(|member| member.replica).collect()
}

fn make_secret(character: &str) -> Option<ClusterSecret> {
    Some(ClusterSecret::new(character.repeat(32)).unwrap())
}

#[tokio::test]
async fn nodes_with_seeds_wait_for_one_founding_request() {
    let cluster = Cluster::create(3, |_| {}).await;
    cluster.nodes.iter().for_each(Node::start);
    let error = cluster.nodes[0].try_upsert("a").await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
    let log = cluster.nodes[0].get_log();
    assert_eq!(
        log.get_status().recovery_cause,
        Some(RecoveryCause::AwaitingFounding)
    );

    let urls = cluster.list_urls();
    let error = log.found_cluster(urls[1..].to_vec()).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidArgument);
    log.found_cluster(urls.clone()).await.unwrap();
    let identity = log.get_cluster_identity();
    cluster.nodes[1]
        .get_log()
        .found_cluster(urls.clone())
        .await
        .unwrap();
    assert_eq!(cluster.nodes[1].get_log().get_cluster_identity(), identity);
    let error = log.found_cluster(urls[..2].to_vec()).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::AlreadyExists);
}

#[tokio::test]
async fn a_node_of_another_cluster_at_a_members_address_is_left_alone() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let stranger = &mut cluster.nodes[2];
    stranger.stop();
    stranger.erase_directory();
    stranger.config.seed_urls.clear();
    stranger.start();
    let (member, stranger) = (&cluster.nodes[0], &cluster.nodes[2]);
    stranger.commit(encode_create_collection()).await;
    let stranger_timestamp = stranger.upsert("stranger").await;
    member.upsert("member").await;

    cluster.nodes[1].stop();
    assert!(member.try_upsert("needs-a-quorum").await.is_err());
    assert!(!stranger.has_row("member") && !member.has_row("stranger"));
    let term = stranger.get_log().get_read_term().unwrap();
    let error = member
        .get_log()
        .check_token(term, stranger_timestamp)
        .unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidToken);
}

#[tokio::test]
async fn only_nodes_with_the_cluster_secret_get_the_log() {
    let mut cluster = Cluster::start(3, |config| config.cluster_secret = make_secret("a")).await;
    cluster.nodes[0].upsert("a").await;
    for secret in [make_secret("b"), None] {
        let node = &mut cluster.nodes[2];
        node.stop();
        node.erase_directory();
        node.config.cluster_secret = secret;
        node.start();
        node.assert_upsert_is_refused("b").await;
        assert_eq!(node.get_log().get_cluster_identity(), None);
    }
    let node = &mut cluster.nodes[2];
    node.stop();
    node.config.cluster_secret = make_secret("a");
    node.start();
    cluster.wait_until_converged().await;
    assert!(cluster.nodes[2].has_row("a"));
}

#[tokio::test]
async fn members_are_added_replaced_moved_and_removed() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    cluster.nodes[0].upsert("a").await;
    for replica in [3, 4, 2] {
        cluster.add_node(replica).await;
    }
    cluster.nodes[1].stop();
    for index in [1, 3] {
        cluster.nodes[index].config.seed_urls = cluster.list_urls();
    }
    cluster.nodes[1].start();
    cluster.wait_until_converged().await;
    let (nodes, urls) = (&cluster.nodes, cluster.list_urls());
    let log = nodes[1].get_log();
    nodes[3].start();
    nodes[1].add_member(&nodes[3]).await;
    cluster.wait_until_converged().await;
    assert_eq!(list_replicas(&nodes[3]), [0, 1, 2, 3]);

    nodes[0].stop();
    nodes[4].start();
    nodes[1].upsert("b").await;
    complete_removal(|| log.replace_member(0, urls[4].clone())).await;
    cluster.wait_until_converged().await;
    assert_eq!(list_replicas(&nodes[4]), [1, 2, 3, 4]);

    nodes[5].start();
    let error = repeat_change(|| log.add_member(urls[5].clone()))
        .await
        .unwrap_err();
    assert_eq!(error.code, ErrorCode::FailedPrecondition);
    assert!(!nodes[5].get_log().get_status().is_voter);
    nodes[2].stop();
    nodes[1].upsert("c").await;
    complete_removal(|| log.remove_member(2)).await;
    nodes[1].add_member(&nodes[5]).await;
    cluster.wait_until_converged().await;
    assert!(nodes[5].has_row("a"));

    let order = cluster.order_by_leadership().await;
    let leader = &nodes[order[0]];
    let survivor = nodes
        .iter()
        .find(|n| n.get_running().is_some() && n.get_url() != leader.get_url());
    let survivor = survivor.unwrap();
    drop(log);
    let removed = leader.config.member.replica;
    let log = survivor.get_log();
    complete_removal(|| log.remove_member(removed)).await;
    leader.stop();
    survivor.upsert("d").await;
    cluster.wait_until_converged().await;
    assert_eq!(list_replicas(survivor).len(), 3);
    let error = repeat_change(|| log.remove_member(removed))
        .await
        .unwrap_err();
    assert_eq!(error.code, ErrorCode::NotFound);
}

#[tokio::test]
async fn removed_replicas_report_that_they_are_not_members_until_added_again() {
    let cluster = Cluster::start(6, |_| {}).await;
    let order = cluster.order_by_leadership().await;
    let [leader, follower, partitioned, survivor] = [0, 1, 2, 3].map(|i| &cluster.nodes[order[i]]);
    partitioned.block_peers(0..6);
    for node in [partitioned, follower, leader] {
        let replica = node.config.member.replica;
        let log = survivor.get_log();
        complete_removal(|| log.remove_member(replica)).await;
        node.block_peers([]);
        let is_reported = || {
            let status = node.get_log().get_status();
            status.recovery_cause == Some(RecoveryCause::NotMember)
        };
        wait_until("the removal to be reported", is_reported).await;
        assert!(!node.get_log().get_status().is_voter);
        assert!(!list_replicas(node).contains(&replica));
    }
    survivor.upsert("a").await;
    for node in [partitioned, follower, leader] {
        survivor.add_member(node).await;
    }
    cluster.wait_until_converged().await;
    assert_eq!(list_replicas(follower), [0, 1, 2, 3, 4, 5]);
}

#[tokio::test]
async fn an_emptied_node_rejoins_although_its_seeds_are_gone() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let departed_url = cluster.add_node(9).await.get_url();
    let node = &mut cluster.nodes[2];
    node.stop();
    node.erase_directory();
    node.config.seed_urls = vec![departed_url];
    node.start();
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn an_emptied_node_whose_seed_has_no_cluster_rejoins_only_a_cluster_with_a_leader() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    let departed_url = cluster.add_node(8).await.get_url();
    let seed_url = cluster.add_node(9).await.get_url();
    cluster.nodes[4].config.seed_urls = vec![departed_url];
    cluster.nodes[4].start();
    cluster.nodes[1].stop();
    cluster.nodes[2].stop();
    cluster.nodes[2].erase_directory();
    cluster.nodes[2].config.seed_urls = vec![seed_url];
    let survivor = cluster.nodes[0].get_log();
    wait_until("no leader", || survivor.get_leader().is_none()).await;

    cluster.nodes[2].start();
    let emptied = cluster.nodes[2].get_log();
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    assert_eq!(emptied.get_cluster_identity(), None);

    cluster.nodes[1].start();
    wait_until("the emptied node to vote", || emptied.get_status().is_voter).await;
}

#[tokio::test]
async fn the_last_voter_cannot_be_removed_and_one_replica_can_grow() {
    let cluster = Cluster::start_first_alone(2).await;
    cluster.nodes[0].stop();
    cluster.nodes.iter().for_each(Node::start);
    cluster.nodes[0].upsert("first").await;
    let log = cluster.nodes[0].get_log();
    assert_eq!(
        log.remove_member(0).await.unwrap_err().code,
        ErrorCode::FailedPrecondition
    );
    cluster.nodes[0].add_member(&cluster.nodes[1]).await;
    cluster.nodes[1].upsert("a").await;
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn restored_rows_found_a_new_cluster() {
    let cluster = Cluster::create(3, |_| {}).await;
    let founder = &cluster.nodes[1];
    let rows_directory = founder.directory.join("rows");
    let (_, mut writer) = Store::open(&rows_directory, StoreOptions::default()).unwrap();
    let commands = [encode_create_collection(), encode_write(&["restored"], &[])];
    writer.apply_batch(Timestamp::from_unix_millis(1000), &commands);
    writer.write_checkpoint(Vec::new()).unwrap();
    drop(writer);

    cluster.nodes.iter().for_each(Node::start);
    let refused = cluster.nodes[0]
        .get_log()
        .found_cluster(cluster.list_urls())
        .await;
    assert_eq!(refused.unwrap_err().code, ErrorCode::FailedPrecondition);
    founder
        .get_log()
        .found_cluster(cluster.list_urls())
        .await
        .unwrap();
    cluster.nodes[2].upsert("new").await;
    cluster.wait_until_converged().await;
    assert!(cluster.nodes[0].has_row("restored"));
}

#[tokio::test]
async fn a_replica_that_is_removed_while_it_catches_up_reports_that_it_is_not_a_member() {
    let cluster = Cluster::start(3, |_| {}).await;
    let order = cluster.order_by_leadership().await;
    let [leader, removed] = [0, 2].map(|rank| &cluster.nodes[order[rank]]);
    removed.stop();
    leader.upsert("a").await;
    removed.start();
    removed.delay_log_delivery(2 * TIMEOUT);
    removed.wait_for_cause_text("catching up").await;
    let (log, replica) = (leader.get_log(), removed.config.member.replica);
    complete_removal(|| log.remove_member(replica)).await;
    removed.wait_for_cause_text("does not list").await;
}
