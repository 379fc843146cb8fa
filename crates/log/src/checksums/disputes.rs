//! Which rows a dispute concerns. Neither side serves those, because either can be the wrong one.
//!
//! A node in a dispute adds the checksum of each collection to its reports. Without those of the
//! other side, every collection counts as different. Nothing here is stored, so after a restart a
//! dispute concerns everything until the next comparison with that side.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tidegate_core::command::{Operation, StagingProgress};
use tidegate_core::{CollectionId, Command, Error, ErrorCode, Result, Timestamp, Watermark};
use tidegate_store::{ChecksumSample, Store, StoreWriter};

use super::markers::Markers;
use super::votes::Votes;
use super::{Checksums, REPORTED_SAMPLE_COUNT};
use crate::config::ReplicaId;
use crate::raft_types::CommandResults;
use crate::repeats::is_staged_commit;

/// Limits a report to 38 KB, since it shares a connection with the heartbeats.
const MAX_REPORTED_COLLECTIONS: usize = 2000;
const RETRY_AFTER_MS: std::ops::Range<u32> = 125..375;

/// What may be wrong on a disputed node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DisputeScope {
    /// The rows of these collections. The set is empty without a dispute.
    Collections(BTreeSet<CollectionId>),
    /// The rows of every collection.
    AllRows,
    /// Also the definitions of the collections, and the metadata.
    Catalog,
}

impl Default for DisputeScope {
    fn default() -> Self {
        Self::Collections(BTreeSet::new())
    }
}

impl DisputeScope {
    /// Returns whether it concerns nothing.
    #[inline]
    pub fn is_empty(&self) -> bool {
        matches!(self, Self::Collections(ids) if ids.is_empty())
    }

    /// Returns whether it concerns the rows of `collection`, or for `None` the catalog.
    pub fn contains(&self, collection: Option<CollectionId>) -> bool {
        match self {
            Self::Collections(ids) => collection.is_some_and(|id| ids.contains(&id)),
            Self::AllRows => collection.is_some(),
            Self::Catalog => true,
        }
    }

    fn merge_scope(self, other: &Self) -> Self {
        match (self, other) {
            (Self::Collections(ids), Self::Collections(other)) => Self::Collections(&ids | other),
            (Self::Catalog, _) | (_, Self::Catalog) => Self::Catalog,
            _ => Self::AllRows,
        }
    }
}

/// The reads that a node refuses because of disputes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DisputedRows {
    /// What the current disputes concern.
    pub scope: DisputeScope,
    /// An older view can have wrong rows that were overwritten since.
    pub min_watermark: Timestamp,
}

impl DisputedRows {
    /// Returns `NOT_READY` if a read at `watermark` could be wrong. `find_collection` returns the
    /// collection whose rows it reads, if any.
    #[inline]
    pub fn check_read(
        &self,
        watermark: Watermark,
        find_collection: impl FnOnce() -> Option<CollectionId>,
    ) -> Result<()> {
        let message = if !self.scope.is_empty() && self.scope.contains(find_collection()) {
            "the node's checksum state is disputed, and the requested data may be wrong; see \
             docs/internals/checksums.md"
        } else if !watermark.covers(self.min_watermark) {
            "the node's indexes are behind the end of a checksum dispute"
        } else {
            return Ok(());
        };
        Err(Error::new(ErrorCode::NotReady, message)
            .with_watermark(watermark)
            .with_retry_after_ms(rand::random_range(RETRY_AFTER_MS)))
    }
}

impl Checksums {
    /// Replaces each of `results` that depends on disputed rows by `OUTCOME_UNKNOWN`. The stored
    /// results stay, so a repeat gets the one that a quorum confirms.
    pub(crate) fn hide_disputed_results(
        &self,
        store: &Store,
        commands: &[&[u8]],
        results: &mut CommandResults,
    ) {
        let scope = &self.disputed_rows.load().scope;
        if scope.is_empty() {
            return;
        }
        let snapshot = store.pin_latest();
        let is_disputed = |name: &str| {
            scope.contains(
                snapshot
                    .find_table(name)
                    .map(|table| table.get_collection().id),
            )
        };
        for (command, result) in commands.iter().zip(results) {
            let is_final = match result {
                Ok(outcome) => outcome.progress == StagingProgress::Complete,
                Err(error) => !error.code.is_retryable() && error.code != ErrorCode::RequestExpired,
            };
            let command = Command::decode(command);
            if is_final && command.is_ok_and(|command| depends_on_rows(&command, is_disputed)) {
                *result = Err(Error::outcome_unknown(
                    "the leader's checksum state is disputed, so its rows cannot decide the \
                     write's result; the write may have been applied",
                ));
            }
        }
    }
}

/// Returns whether the result of `command` can depend on the rows of a collection that `is_disputed`.
fn depends_on_rows(command: &Command<'_>, is_disputed: impl Fn(&str) -> bool) -> bool {
    match &command.operation {
        Operation::ChangeRows(changes) if changes.is_plain() => {
            !changes.write.deletes.is_empty() && is_disputed(command.collection)
        }
        Operation::ChangeRows(changes) => {
            let others = changes.conditions.iter().filter_map(|row| row.collection);
            others.chain([command.collection]).any(is_disputed)
        }
        // The conditions are in the parts, and can name any collection.
        _ => is_staged_commit(command),
    }
}

/// The row checksum of each collection at the timestamp of a [`ChecksumSample`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CollectionChecksums {
    timestamp: Timestamp,
    sums: BTreeMap<CollectionId, u64>,
}

#[derive(Default)]
pub(super) struct DisputeScopes {
    /// Newest first.
    history: VecDeque<CollectionChecksums>,
    /// That of the newest own sample that differed from a peer's, which therefore has it too.
    pub(super) reported_timestamp: Option<Timestamp>,
    scopes: BTreeMap<ReplicaId, DisputeScope>,
}

impl DisputeScopes {
    /// Records the content of `writer`, which must not change again at or before `timestamp`.
    pub(super) fn record_sample(&mut self, timestamp: Timestamp, writer: &StoreWriter) {
        if let Some(sums) = writer.list_collection_checksums(MAX_REPORTED_COLLECTIONS) {
            self.push_checksums(CollectionChecksums { timestamp, sums });
        }
    }

    fn push_checksums(&mut self, checksums: CollectionChecksums) {
        self.history.truncate(REPORTED_SAMPLE_COUNT - 1);
        self.history.push_front(checksums);
    }

    pub(super) fn clear_history(&mut self) {
        self.history.clear();
    }

    fn find_checksums(&self, timestamp: Timestamp) -> Option<&CollectionChecksums> {
        self.history.iter().find(|own| own.timestamp == timestamp)
    }

    /// Returns what the next report includes.
    pub(super) fn find_reported_checksums(&self) -> Option<CollectionChecksums> {
        self.find_checksums(self.reported_timestamp?).cloned()
    }

    /// Updates the scope of the dispute with `replica`, if its newest comparable sample differs.
    pub(super) fn update_scope(
        &mut self,
        replica: ReplicaId,
        own_samples: &[ChecksumSample],
        votes: &Votes<'_>,
        reported: Option<&CollectionChecksums>,
    ) {
        let find_pair = |own: &ChecksumSample| {
            let samples = votes.samples.get(&replica)?;
            let other = samples
                .iter()
                .find(|other| other.timestamp == own.timestamp)?;
            Some((own.checksum, other.checksum))
        };
        let pair = own_samples.iter().find_map(find_pair);
        let Some((own, other)) = pair.filter(|(own, other)| own != other) else {
            return;
        };
        let scope = if (own.collections, own.metadata) != (other.collections, other.metadata) {
            DisputeScope::Catalog
        } else {
            let ids = reported.and_then(|reported| self.find_different_collections(reported));
            ids.map_or(DisputeScope::AllRows, DisputeScope::Collections)
        };
        self.scopes.insert(replica, scope);
    }

    fn find_different_collections(
        &self,
        other: &CollectionChecksums,
    ) -> Option<BTreeSet<CollectionId>> {
        let own = self.find_checksums(other.timestamp)?.sums.iter();
        let different = own.filter(|&(id, sum)| other.sums.get(id) != Some(sum));
        Some(BTreeSet::from_iter(different.map(|(&id, _)| id))).filter(|ids| !ids.is_empty())
    }

    /// Forgets the disputes that have ended, and returns what the others concern.
    pub(super) fn merge_scopes(&mut self, markers: &Markers) -> DisputeScope {
        let disputes = &markers.disputes;
        self.scopes
            .retain(|replica, _| disputes.contains_key(replica));
        self.reported_timestamp.take_if(|_| disputes.is_empty());
        let get_scope = |replica| self.scopes.get(replica).unwrap_or(&DisputeScope::Catalog);
        let scopes = disputes.keys().map(get_scope);
        scopes.fold(DisputeScope::default(), DisputeScope::merge_scope)
    }
}

#[cfg(test)]
mod tests {
    use tidegate_store::Checksum;

    use super::super::markers::Dispute;
    use super::DisputeScope::*;
    use super::*;

    const IDS: [CollectionId; 2] = [CollectionId(Timestamp(1)), CollectionId(Timestamp(2))];

    fn create_checksums(timestamp: u64, sums: [u64; 2]) -> CollectionChecksums {
        CollectionChecksums {
            timestamp: Timestamp(timestamp),
            sums: IDS.into_iter().zip(sums).collect(),
        }
    }

    #[test]
    fn only_comparable_collection_checksums_narrow_a_dispute() {
        let create_sample = |rows, metadata| ChecksumSample {
            timestamp: Timestamp(9),
            checksum: Checksum {
                rows,
                collections: 0,
                metadata,
            },
        };
        let (mut scopes, mut markers) = (DisputeScopes::default(), Markers::default());
        let dispute = Dispute {
            since: Timestamp(9),
            empty_start_id: None,
        };
        markers.disputes.insert(1, dispute);
        scopes.push_checksums(create_checksums(9, [3, 4]));
        let (different, second) = (Some(create_sample(8, 0)), Collections([IDS[1]].into()));
        for (sample, reported, expected) in [
            (None, None, Catalog),
            (different, None, AllRows),
            (different, Some((9, [3, 5])), second.clone()),
            (None, None, second),
            (different, Some((8, [3, 5])), AllRows),
            (different, Some((9, [3, 4])), AllRows),
            (Some(create_sample(8, 1)), Some((9, [3, 5])), Catalog),
        ] {
            let votes = Votes {
                voter_sets: &[],
                samples: [(1, Vec::from_iter(sample))].into(),
                unverified: BTreeSet::new(),
                empty_start_ids: BTreeMap::new(),
            };
            let reported = reported.map(|(timestamp, sums)| create_checksums(timestamp, sums));
            scopes.update_scope(1, &[create_sample(7, 0)], &votes, reported.as_ref());
            assert_eq!(scopes.merge_scopes(&markers), expected, "{reported:?}");
        }
        assert!(scopes.merge_scopes(&Markers::default()).is_empty());
    }

    #[test]
    fn a_view_from_before_the_end_of_a_dispute_is_refused() {
        let rows = DisputedRows {
            scope: DisputeScope::default(),
            min_watermark: Timestamp(5),
        };
        let check_read = |timestamp| rows.check_read(Watermark(Timestamp(timestamp)), || None);
        assert_eq!([4, 5].map(|value| check_read(value).is_ok()), [false, true]);
    }
}
