//! What a node remembers of earlier memberships, which its log may no longer contain.

use std::cmp;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use serde::{Deserialize, Serialize};
use tidegate_core::ClusterVersion;
use tidegate_store::file::FileFormat;

use crate::context::Context;
use crate::markers::{MARKER_RETRY_INTERVAL, Marker};
use crate::raft_types::{LogId, StoredMembership, to_position};
use crate::rejoin::{LogPosition, MembershipRecord, MembershipRecords};
use crate::seeds::describe_nodes;
use crate::transport::{NodeDescription, NodeDetails};
use crate::view::is_listed;
use crate::wal::Wal;

/// The memberships that this node and its peers have seen.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct MemberHistory {
    pub(crate) memberships: MembershipRecords<String>,
    /// The newest membership, and the size of its smaller set of voters.
    pub(crate) newest_voter_count: Option<(LogId, usize)>,
    /// What the node at each advertised URL has last reported.
    node_reports: BTreeMap<String, NodeReport>,
}

/// What a membership change needs to know of a node, which may have stopped by then.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct NodeReport {
    /// The end of the node's log, which orders its reports.
    last_log: LogPosition,
    pub(crate) committed_membership: Option<LogPosition>,
    /// Its seeds, except those that an upgrade has marked, or may still mark, as removed.
    pub(crate) seed_urls: Vec<String>,
}

impl NodeReport {
    /// Returns `None` if the log of `node` is empty.
    pub(crate) fn from_description(node: &NodeDescription, details: &NodeDetails) -> Option<Self> {
        let records = details.member_history.memberships.get_records();
        let may_count_as_removed = |url: &String| {
            (details.has_unknown_removals && node.membership.nodes().all(|(_, m)| m.url != *url))
                || records
                    .values()
                    .any(|record| record.other_urls.contains(url) && !record.has_member_at(url))
        };
        let mut seed_urls = details.seed_urls.clone();
        seed_urls.retain(|url| !may_count_as_removed(url));
        Some(Self {
            last_log: node.report.last_log?,
            committed_membership: details.committed_membership.log_id().map(to_position),
            seed_urls,
        })
    }
}

/// The start of a file of format version 1.
#[derive(Deserialize)]
struct MemberHistoryV1 {
    log_ids_by_url: BTreeMap<String, LogId>,
    newest_voter_count: Option<(LogId, usize)>,
}

impl From<MemberHistoryV1> for MemberHistory {
    fn from(file: MemberHistoryV1) -> Self {
        let mut history = Self {
            newest_voter_count: file.newest_voter_count,
            ..Self::default()
        };
        for (url, log_id) in file.log_ids_by_url {
            history.insert_other_url(log_id, url);
        }
        history
    }
}

fn build_record(membership: &StoredMembership) -> MembershipRecord<String> {
    let members = membership.nodes();
    MembershipRecord {
        member_urls: members
            .map(|(&replica, member)| (replica, member.url.clone()))
            .collect(),
        voter_sets: membership.membership().get_joint_config().clone(),
        ..MembershipRecord::default()
    }
}

/// See [`MembershipRecords::remove_dispensable_standbys`]. Below cluster version 5, changes are checked
/// as if a recovery awaited every seed.
pub(crate) fn remove_dispensable_standbys(
    context: &Context,
    membership: &StoredMembership,
    silent_seeds: &mut BTreeSet<String>,
) {
    if context.required_version.get() >= ClusterVersion::V5
        && let Some(position) = membership.log_id().map(to_position)
    {
        let records = &context.member_history.borrow().memberships;
        records.remove_dispensable_standbys(silent_seeds, position, &build_record(membership));
    }
}

impl MemberHistory {
    const FORMAT: FileFormat = FileFormat {
        magic: *b"TGMEMBRS",
        version: 2,
    };
    const FORMAT_V1: FileFormat = FileFormat {
        version: 1,
        ..Self::FORMAT
    };

    /// Returns `None` if the file in `directory` is absent or damaged.
    pub(crate) fn read_file(directory: &Path) -> io::Result<Option<Self>> {
        let history = match Marker::MemberHistory.read_value(directory, Self::FORMAT) {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => Marker::MemberHistory
                .read_value::<MemberHistoryV1>(directory, Self::FORMAT_V1)
                .map(|file| file.map(Self::from)),
            result => result,
        };
        match history {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
            result => result,
        }
    }

    /// Returns the history of only `membership`.
    pub(crate) fn from_membership(membership: &StoredMembership) -> Self {
        Self::from_record(*membership.log_id(), &build_record(membership))
    }

    /// Returns the history of only the committed `membership`, which directly follows `previous`.
    pub(crate) fn from_change(previous: &StoredMembership, membership: &StoredMembership) -> Self {
        let mut record = build_record(membership);
        record.previous_index = previous.log_id().map(|log_id| log_id.index);
        Self::from_record(*membership.log_id(), &record)
    }

    fn from_record(log_id: Option<LogId>, record: &MembershipRecord<String>) -> Self {
        let mut memberships = MembershipRecords::default();
        if let Some(log_id) = log_id {
            memberships.insert_record(to_position(log_id), record);
        }
        let min_voter_count = record.voter_sets.iter().map(|voters| voters.len()).min();
        Self {
            memberships,
            newest_voter_count: log_id.zip(min_voter_count),
            ..Self::default()
        }
    }

    fn insert_other_url(&mut self, log_id: LogId, url: String) {
        let record = MembershipRecord {
            other_urls: [url].into(),
            ..MembershipRecord::default()
        };
        self.memberships.insert_record(to_position(log_id), &record);
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        for (&position, record) in other.memberships.get_records() {
            self.memberships.insert_record(position, record);
        }
        self.newest_voter_count = self.newest_voter_count.max(other.newest_voter_count);
        self.merge_reports(other);
    }

    pub(crate) fn merge_reports(&mut self, other: &Self) {
        for (url, report) in &other.node_reports {
            self.insert_report(url, report);
        }
    }

    /// Merges the history of `node`, and stores its report unless its log is empty.
    pub(crate) fn merge_description(&mut self, node: &NodeDescription, details: &NodeDetails) {
        self.merge(&details.member_history);
        if let Some(report) = NodeReport::from_description(node, details) {
            self.insert_report(&node.member.url, &report);
        }
    }

    /// Keeps the later report. Of two with the same `last_log`, it keeps only the common seeds.
    pub(crate) fn insert_report(&mut self, url: &str, report: &NodeReport) {
        let known = self
            .node_reports
            .entry(url.into())
            .or_insert_with(|| report.clone());
        match report.last_log.cmp(&known.last_log) {
            cmp::Ordering::Greater => *known = report.clone(),
            cmp::Ordering::Equal => known.seed_urls.retain(|url| report.seed_urls.contains(url)),
            cmp::Ordering::Less => {}
        }
    }

    pub(crate) fn get_report(&self, url: &str) -> Option<&NodeReport> {
        self.node_reports.get(url)
    }

    /// See [`MembershipRecords::is_redundant_seed`].
    pub(crate) fn is_redundant_seed(&self, url: &String, membership: &StoredMembership) -> bool {
        membership.log_id().is_some_and(|log_id| {
            self.memberships
                .is_redundant_seed(url, to_position(log_id), &build_record(membership))
        })
    }

    /// Returns whether every member of `membership` is known from `min_log_id` or a later entry.
    pub(crate) fn contains_members(
        &self,
        membership: &StoredMembership,
        min_log_id: Option<LogId>,
    ) -> bool {
        membership.nodes().all(|(_, member)| {
            let newest = self.memberships.find_newest_position(&member.url);
            newest.is_some() && newest >= min_log_id.map(to_position)
        })
    }

    /// Returns whether `membership` is known, or is that of an empty log.
    pub(crate) fn contains_membership(&self, membership: &StoredMembership) -> bool {
        let expected = build_record(membership);
        membership.log_id().is_none_or(|log_id| {
            let record = self.memberships.get_records().get(&to_position(log_id));
            record.is_some_and(|record| {
                record.member_urls == expected.member_urls
                    && record.voter_sets == expected.voter_sets
            })
        })
    }

    /// Returns whether the history would have any membership that its log has committed at the index
    /// of `membership`.
    pub(crate) fn covers_index_of(&self, membership: &StoredMembership) -> bool {
        let index = membership.log_id().map(|log_id| log_id.index);
        self.memberships
            .get_records()
            .iter()
            .any(|(position, record)| {
                record
                    .previous_index
                    .zip(index)
                    .is_some_and(|(previous, index)| previous < index && index <= position.index)
            })
    }
}

/// Fills an empty history, such as at the first start after an upgrade, from the entries in `wal`.
pub(crate) fn rebuild_missing_history(context: &Context, wal: &Wal) {
    let history = context.member_history.borrow().clone();
    if history
        .memberships
        .get_records()
        .values()
        .any(|record| !record.member_urls.is_empty())
    {
        return;
    }
    let memberships = wal.list_memberships(0).unwrap_or_else(|error| {
        // Entries before the checkpoint are unverified, and the node does not need them.
        tracing::warn!(%error, "cannot read the earlier memberships");
        Vec::new()
    });
    for membership in &memberships {
        context.merge_member_history(&MemberHistory::from_membership(membership));
    }
    let first_log_id = memberships.first().and_then(|first| *first.log_id());
    if history.newest_voter_count.is_none()
        && wal.get_last_log_id().is_some()
        && first_log_id.is_none_or(|log_id| log_id.index > 0)
    {
        match Marker::UnknownRemovals.create_file(&context.config.directory) {
            Ok(()) => context.has_unknown_removals.store(true, Ordering::Release),
            Err(error) => {
                tracing::warn!(%error, "cannot store that the member history is incomplete")
            }
        }
    }
}

/// Completes a history that was rebuilt from a purged log, by taking the seeds at which neither a member
/// nor an empty node answers to have been removed. Run it only once this node is admitted.
pub(crate) async fn record_unknown_removals(context: &Arc<Context>) {
    let record_removals = async || {
        if !context.has_unknown_removals.load(Ordering::Acquire) {
            return Ok(());
        }
        let membership = context
            .wait_for_view(|view| view.leader.is_some())
            .await
            .membership;
        // The seeds of a sole voter may be its future peers, which a copy of its disk must await.
        if let Some(log_id) = *membership.log_id()
            && membership.voter_ids().count() > 1
        {
            let mut urls = BTreeSet::from_iter(context.list_peer_seeds());
            for (url, (node, _)) in describe_nodes(context, &urls).await {
                if node.cluster_id.is_none() || is_listed(&membership, &node.member) {
                    urls.remove(&url);
                }
            }
            context.member_history.send_modify(|history| {
                for url in urls {
                    history.insert_other_url(log_id, url);
                }
            });
        }
        store_member_history(context).await?;
        context
            .change_marker(|directory| Marker::UnknownRemovals.remove_file(directory))
            .await?;
        context.has_unknown_removals.store(false, Ordering::Release);
        io::Result::Ok(())
    };
    while let Err(error) = record_removals().await {
        tracing::warn!(%error, "cannot complete the member history");
        tokio::time::sleep(MARKER_RETRY_INTERVAL).await;
    }
}

/// Returns once the file has the present `context.member_history`, or a later one.
async fn store_member_history(context: &Arc<Context>) -> io::Result<()> {
    let writer_context = context.clone();
    let written = context.change_marker(move |directory| {
        let _history_guard = writer_context.member_history_lock.lock();
        let history = writer_context.member_history.borrow().clone();
        Marker::MemberHistory.write_value(directory, MemberHistory::FORMAT, &history)
    });
    written.await
}

/// Adds each membership of the view to `context.member_history`, and stores every change.
pub(crate) async fn maintain_member_history(context: &Arc<Context>) {
    let mut view = context.view.subscribe();
    let mut history = context.member_history.subscribe();
    let mut stored = MemberHistory::default();
    loop {
        let membership = view.borrow_and_update().membership.clone();
        context.merge_member_history(&MemberHistory::from_membership(&membership));
        let current = history.borrow_and_update().clone();
        if current != stored {
            if let Err(error) = store_member_history(context).await {
                tracing::warn!(%error, "cannot store the member history");
                tokio::time::sleep(MARKER_RETRY_INTERVAL).await;
                continue;
            }
            stored = current;
        }
        tokio::select! {
            biased;
            _ = view.changed() => {}
            _ = history.changed() => {}
        }
    }
}
