//! Finds out whether the peers have every committed entry of a log that this node cannot read.
//!
//! Until they do, the node changes nothing and answers no peer. It cuts its log and fetches the
//! entries again only once half of the voters answer with logs that lack nothing, and the newest of
//! those is in its epoch and reaches the last entry that its own files name.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;

use crate::admission::rank_description;
use crate::context::Context;
use crate::history::check_log_not_forked;
use crate::rejoin::{LogPosition, get_epoch};
use crate::transport::{NodeDescription, Peer};

/// The newest of a set of intact logs that intersects every quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PeerLog {
    pub(super) cluster_id: u64,
    pub(super) last_log: LogPosition,
}

impl PeerLog {
    /// Returns whether it supersedes a log of `cluster_id` whose newest known entry is `last_log`.
    /// A later epoch does not, because it may have begun without committed entries.
    pub(super) fn covers_log(self, cluster_id: Option<u64>, last_log: Option<LogPosition>) -> bool {
        cluster_id.is_none_or(|id| id == self.cluster_id)
            && Some(self.last_log) >= last_log
            && get_epoch(self.last_log.term) == last_log.map_or(0, |last| get_epoch(last.term))
    }
}

/// Asks the members for their logs. Call it only while this node's log is closed, so that no two
/// nodes count on each other's copy of an entry.
pub(crate) async fn fetch_peer_log(context: &Arc<Context>) -> Option<PeerLog> {
    check_log_not_forked(context).ok()?;
    let mut urls = BTreeSet::from_iter(context.list_caller_urls());
    urls.extend(context.list_peer_seeds());
    for node in describe_intact_nodes(context, &urls).await {
        urls.extend(
            node.membership
                .nodes()
                .map(|(_, member)| member.url.clone()),
        );
    }
    find_peer_log(&describe_intact_nodes(context, &urls).await)
}

/// Returns the descriptions of the nodes at `urls` whose logs are open and lack no entries.
async fn describe_intact_nodes(
    context: &Arc<Context>,
    urls: &BTreeSet<String>,
) -> Vec<NodeDescription> {
    let describe = async |url: &String| {
        let peer = Peer::at_url(context, url);
        let (node, details) = peer.describe_with_details().await.ok()?;
        (!details.has_missing_entries).then_some(node)
    };
    let nodes = join_all(urls.iter().map(describe)).await;
    nodes.into_iter().flatten().collect()
}

fn find_peer_log(nodes: &[NodeDescription]) -> Option<PeerLog> {
    let newest = nodes.iter().max_by_key(|node| rank_description(node))?;
    let has_log = |node: &&NodeDescription| {
        let listed = newest.membership.get_node(&node.member.replica);
        node.cluster_id == newest.cluster_id
            && node.report.last_log.is_some()
            && listed.is_some_and(|listed| listed.url == node.member.url)
    };
    let replicas = BTreeSet::from_iter(nodes.iter().filter(has_log).map(|n| n.member.replica));
    let intersects_quorums = newest
        .membership
        .membership()
        .get_joint_config()
        .iter()
        .all(|voters| 2 * voters.intersection(&replicas).count() >= voters.len());
    intersects_quorums.then_some(PeerLog {
        cluster_id: newest.cluster_id?,
        last_log: newest.report.last_log?,
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::config::Member;
    use crate::raft_types::StoredMembership;
    use crate::rejoin::MemberReport;

    fn make_member(replica: u32) -> Member {
        Member {
            replica,
            url: replica.to_string(),
            ..Member::default()
        }
    }

    #[test]
    fn the_logs_must_intersect_every_quorum() {
        for (voter_count, last_indexes, expected) in [
            (2, &[Some(4)][..], Some(4)),
            (3, &[Some(4)], None),
            (3, &[Some(4), None], None),
            (3, &[Some(4), Some(9)], Some(9)),
            (5, &[Some(4), Some(9)], None),
            (5, &[Some(4), Some(9), Some(1)], Some(9)),
        ] {
            let members = BTreeMap::from_iter((0..voter_count).map(|id| (id, make_member(id))));
            let describe = |(replica, index): (u32, &Option<u64>)| NodeDescription {
                member: make_member(replica),
                cluster_id: Some(7),
                report: MemberReport {
                    last_log: index.map(|index| LogPosition { term: 1, index }),
                    ..MemberReport::default()
                },
                membership: StoredMembership::new(None, members.clone().into()),
                leader: None,
                has_data: true,
            };
            let nodes = Vec::from_iter((0..).zip(last_indexes).map(describe));
            let last_index = find_peer_log(&nodes).map(|log| log.last_log.index);
            assert_eq!(last_index, expected, "{last_indexes:?} of {voter_count}");
        }
    }
}
