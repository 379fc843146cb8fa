//! What the recent deletes cover, whether or not they found a row. It is kept only in memory.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidegate_core::command::staged::StagedAction;
use tidegate_core::command::{Operation, RowChanges};
use tidegate_core::limits::MAX_IDS_PER_REQUEST;
use tidegate_core::{Command, RowKey, Timestamp};
use tidegate_filter::Filter;
use tidegate_store::StoreWriter;

/// About a million ids of large deletes, or 70,000 deletes of one row.
const MAX_HISTORY_BYTES: usize = 8 << 20;
/// Longer than a `request_id` is valid.
const MAX_AGE: Duration = Duration::from_secs(180);
/// A longer filter counts as covering every row, because the log's thread would have to parse it.
const MAX_FILTER_BYTES: usize = 64 << 10;
const PARSE_BYTE_COST: Duration = Duration::from_nanos(20);
/// Collections share the timestamps before which their deletes are unknown, by the hash of their name.
const BUCKET_COUNT: usize = 256;

/// The rows that one command, or one part of a staged write, deletes if they exist.
#[derive(Clone, Default)]
pub(super) struct Deletion {
    collection_hash: u64,
    keys: Vec<RowKey>,
    pub filter: Option<Box<str>>,
    covers_all_rows: bool,
    /// Whether the command or the part also upserts or updates rows.
    pub has_new_versions: bool,
    /// The staged write of a part.
    write_id: Option<u128>,
}

impl Deletion {
    fn create_total(collection_hash: u64) -> Arc<Self> {
        Arc::new(Self {
            collection_hash,
            covers_all_rows: true,
            ..Self::default()
        })
    }

    fn add_ids(&mut self, ids: &[&str]) {
        self.keys.extend(ids.iter().map(|id| RowKey::from_id(id)));
    }

    fn add_changes(&mut self, changes: &RowChanges<'_>) {
        self.add_ids(&changes.write.deletes);
        self.add_ids(&changes.conditional_deletes);
        self.has_new_versions = changes.has_new_versions();
        match changes.delete_filter {
            Some(json) if json.len() > MAX_FILTER_BYTES => self.covers_all_rows = true,
            json => self.filter = json.map(Into::into),
        }
    }

    fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.filter.is_none() && !self.covers_all_rows
    }

    fn get_size_bytes(&self) -> usize {
        let filter_bytes = self.filter.as_ref().map_or(0, |json| json.len());
        size_of::<(Timestamp, Arc<Self>, Self)>() + size_of_val(&self.keys[..]) + filter_bytes
    }
}

fn hash_collection(name: &str) -> u64 {
    RowKey::from_id(name).0
}

/// Returns the id and the attributes of each upsert in `command`.
pub(super) fn list_upserts<'a>(command: &Command<'a>) -> Vec<(&'a str, &'a str)> {
    let Operation::ChangeRows(RowChanges { write, .. }) = &command.operation else {
        return Vec::new();
    };
    Vec::from_iter(write.upserts.iter().map(|row| (row.id, row.attributes)))
}

/// Bounds the time of tests with filters. Beyond it, every row counts as matching.
pub(super) struct MatchBudget(Option<Duration>);

impl MatchBudget {
    pub fn new(duration: Duration) -> Self {
        Self(Some(duration))
    }

    /// Returns whether the budget has covered `cost` and all earlier costs.
    pub fn try_spend(&mut self, cost: Duration) -> bool {
        self.0 = self.0.and_then(|remaining| remaining.checked_sub(cost));
        self.0.is_some()
    }

    /// Returns `None` if the filter must count as matching every row.
    pub fn parse_filter(&mut self, json: &str) -> Option<Filter> {
        let is_covered = self.try_spend(PARSE_BYTE_COST * json.len() as u32);
        is_covered.then(|| Filter::parse(json).ok())?
    }

    pub fn may_match(&mut self, filter: &Filter, attributes: &str) -> bool {
        let (is_match, nanoseconds) = filter.match_with_cost(attributes);
        is_match || !self.try_spend(Duration::from_nanos(nanoseconds as u64))
    }
}

/// Returns whether `deletions` cover one of `upserts`, or their filters cost more than `budget`.
pub(super) fn may_delete_rows(
    deletions: &[Arc<Deletion>],
    upserts: &[(&str, &str)],
    budget: Duration,
) -> bool {
    if deletions.is_empty() || upserts.is_empty() {
        return false;
    }
    let keys = HashSet::<_>::from_iter(upserts.iter().map(|(id, _)| RowKey::from_id(id)));
    let (mut tested_filters, mut budget) = (HashSet::new(), MatchBudget::new(budget));
    let mut may_match = |json: &str| {
        budget.parse_filter(json).is_none_or(|filter| {
            (upserts.iter()).any(|(_, attributes)| budget.may_match(&filter, attributes))
        })
    };
    deletions.iter().any(|deletion| {
        deletion.covers_all_rows
            || deletion.keys.iter().any(|key| keys.contains(key))
            || (deletion.filter.as_deref())
                .is_some_and(|json| tested_filters.insert(json) && may_match(json))
    })
}

/// The commit of a staged write, whose deletes are in its parts.
struct StagedCommit {
    collection_hash: u64,
    write_id: u128,
    part_count: u32,
}

/// The deletes of some commands.
#[derive(Default)]
pub(crate) struct EntryDeletions {
    deletions: Vec<Arc<Deletion>>,
    commits: Vec<StagedCommit>,
}

impl EntryDeletions {
    fn add_total(&mut self, name: &str) {
        let deletion = Deletion::create_total(hash_collection(name));
        self.deletions.push(deletion);
    }

    /// Adds the rows that the filters of the entry, which `writer` has just applied, have removed.
    /// A filter may match a stored row, but not the version in a late write.
    pub(crate) fn add_removed_rows(&mut self, writer: &StoreWriter) {
        let has_filter = self.deletions.iter().any(|other| other.filter.is_some());
        if !has_filter && self.commits.is_empty() {
            return;
        }
        for (collection, keys) in writer.iter_removed_keys() {
            let keys = Vec::from_iter(keys.take(MAX_IDS_PER_REQUEST + 1));
            if keys.len() > MAX_IDS_PER_REQUEST {
                self.add_total(collection);
            } else if !keys.is_empty() {
                self.deletions.push(Arc::new(Deletion {
                    collection_hash: hash_collection(collection),
                    keys,
                    ..Deletion::default()
                }));
            }
        }
    }

    /// `collection` is the name that the command's alias has denoted, or else the one in the command.
    pub(crate) fn add_command(&mut self, command: &Command<'_>, collection: &str) {
        let mut deletion = Deletion::default();
        match &command.operation {
            Operation::ChangeRows(changes) => deletion.add_changes(changes),
            Operation::DropCollection => deletion.covers_all_rows = true,
            Operation::Staged(staged) => match staged.action {
                StagedAction::AddPart { part, .. } => {
                    deletion.write_id = Some(staged.write_id);
                    match RowChanges::decode_part(part) {
                        Ok(changes) => deletion.add_changes(&changes),
                        Err(_) => deletion.covers_all_rows = true,
                    }
                }
                StagedAction::Commit { part_count, .. } => self.commits.push(StagedCommit {
                    collection_hash: hash_collection(collection),
                    write_id: staged.write_id,
                    part_count,
                }),
                StagedAction::Prepare { .. } | StagedAction::Abort => {}
            },
            // A name that denotes another collection has lost all of its rows.
            Operation::SetAlias(name) => self.add_total(name),
            Operation::DeleteAlias => self.add_total(command.collection),
            Operation::CommitRestore(commit, aliases) => {
                (commit.collections.iter()).for_each(|restored| self.add_total(restored.name));
                aliases.iter().for_each(|alias| self.add_total(alias.name));
            }
            _ => {}
        }
        // A commit counts its parts, so one without deletes is kept too.
        if !deletion.is_empty() || deletion.write_id.is_some() {
            deletion.collection_hash = hash_collection(collection);
            self.deletions.push(Arc::new(deletion));
        }
    }
}

/// The deletes of the applied entries.
pub(crate) struct DeletionHistory {
    /// Oldest first, each with the last timestamp of its entry.
    deletions: VecDeque<(Timestamp, Arc<Deletion>)>,
    size_bytes: usize,
    /// Any row of a bucket's collections may have been deleted through its timestamp.
    unknown_through: [Timestamp; BUCKET_COUNT],
    timestamp: Timestamp,
}

impl Default for DeletionHistory {
    fn default() -> Self {
        Self {
            deletions: VecDeque::new(),
            size_bytes: 0,
            unknown_through: [Timestamp::ZERO; BUCKET_COUNT],
            timestamp: Timestamp::ZERO,
        }
    }
}

impl DeletionHistory {
    /// Returns the timestamp of the last recorded entry.
    pub(super) fn get_timestamp(&self) -> Timestamp {
        self.timestamp
    }

    /// Records that any row may have been deleted through `timestamp`.
    pub(crate) fn record_unknown_deletions(&mut self, timestamp: Timestamp) {
        *self = Self {
            unknown_through: [timestamp; BUCKET_COUNT],
            timestamp,
            ..Self::default()
        };
    }

    /// Records the successful commands of the entry that ends at `timestamp`.
    pub(crate) fn record_entry(&mut self, entry: EntryDeletions, timestamp: Timestamp) {
        self.timestamp = timestamp;
        for deletion in self.resolve_commits(entry) {
            self.size_bytes += deletion.get_size_bytes();
            self.deletions.push_back((timestamp, deletion));
        }
        let min_timestamp = timestamp.saturating_sub(MAX_AGE);
        while let Some((oldest_timestamp, oldest)) = self
            .deletions
            .pop_front_if(|oldest| self.size_bytes > MAX_HISTORY_BYTES || oldest.0 < min_timestamp)
        {
            self.size_bytes -= oldest.get_size_bytes();
            if !oldest.is_empty() {
                let bucket = oldest.collection_hash as usize % BUCKET_COUNT;
                self.unknown_through[bucket] = self.unknown_through[bucket].max(oldest_timestamp);
            }
        }
    }

    /// Returns the parts of the staged write `write_id`. Fewer than `part_count` may be known.
    pub(super) fn list_parts(&self, write_id: u128, part_count: u32) -> Vec<&Arc<Deletion>> {
        let recorded = self.deletions.iter().rev().map(|(_, deletion)| deletion);
        let parts = recorded.filter(|deletion| deletion.write_id == Some(write_id));
        parts.take(part_count as usize).collect()
    }

    /// Returns the deletions of `entry`, with those of the parts that it commits.
    fn resolve_commits(&self, entry: EntryDeletions) -> Vec<Arc<Deletion>> {
        let mut deletions = entry.deletions;
        for commit in entry.commits {
            let parts = self.list_parts(commit.write_id, commit.part_count);
            // The write's alias may have moved since a part was added.
            let resolve_part = |part: &Arc<Deletion>| {
                let mut part = Arc::clone(part);
                if part.collection_hash != commit.collection_hash {
                    Arc::make_mut(&mut part).collection_hash = commit.collection_hash;
                }
                part
            };
            match parts.len() == commit.part_count as usize {
                true => deletions.extend(parts.into_iter().map(resolve_part)),
                false => deletions.push(Deletion::create_total(commit.collection_hash)),
            }
        }
        deletions
    }

    /// Returns the deletions after `watermark`, and then those of `unapplied`, for a write's
    /// `names`: the one that it has, which may be an alias, and that of its collection.
    pub(super) fn list_deletions(
        &self,
        names: [&str; 2],
        watermark: Timestamp,
        unapplied: EntryDeletions,
    ) -> Vec<Arc<Deletion>> {
        let hashes = names.map(hash_collection);
        let is_unknown =
            |&hash: &u64| self.unknown_through[hash as usize % BUCKET_COUNT] > watermark;
        if hashes.iter().any(is_unknown) {
            return vec![Deletion::create_total(hashes[0])];
        }
        let first_index =
            (self.deletions).partition_point(|&(timestamp, _)| timestamp <= watermark);
        let applied = self.deletions.range(first_index..).map(|entry| &entry.1);
        let unapplied = self.resolve_commits(unapplied);
        let deletions = applied.chain(&unapplied);
        deletions
            .filter(|deletion| hashes.contains(&deletion.collection_hash) && !deletion.is_empty())
            .cloned()
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use tidegate_core::command::Write;
    use tidegate_core::command::staged::StagedCommand;

    use super::*;

    fn collect_deletions(operation: Operation<'_>) -> EntryDeletions {
        let command = Command {
            request_id: None,
            collection: "a",
            operation,
        };
        let mut entry = EntryDeletions::default();
        entry.add_command(&command, command.collection);
        entry
    }

    fn is_refused(history: &DeletionHistory, collection: &str, watermark: u64, id: &str) -> bool {
        let unapplied = EntryDeletions::default();
        let deletions = history.list_deletions([collection; 2], Timestamp(watermark), unapplied);
        may_delete_rows(&deletions, &[(id, "{}")], Duration::MAX)
    }

    #[test]
    fn forgotten_deletes_cover_every_row_of_their_collection() {
        let mut history = DeletionHistory::default();
        for timestamp in 1..=120 {
            let write = Write {
                deletes: vec!["deleted"; 10_000].into(),
                ..Write::default()
            };
            let entry = collect_deletions(Operation::from_write(write));
            history.record_entry(entry, Timestamp(timestamp));
        }
        assert!(history.size_bytes <= MAX_HISTORY_BYTES);
        assert!(is_refused(&history, "a", 1, "other"));
        assert!(!is_refused(&history, "a", 60, "other") && !is_refused(&history, "b", 1, "other"));

        let later = Timestamp::from_unix_millis(2 * MAX_AGE.as_millis() as u64);
        history.record_entry(EntryDeletions::default(), later);
        assert_eq!(history.size_bytes, 0);
        assert!(is_refused(&history, "a", 119, "deleted"));
        assert!(!is_refused(&history, "a", 120, "deleted"));
    }

    #[test]
    fn a_staged_delete_has_the_timestamp_of_its_commit() {
        let mut changes = RowChanges::default();
        changes.write.deletes.push("deleted");
        let part = &changes.encode_part(tidegate_core::ClusterVersion::CURRENT);
        // A history that has missed a part cannot tell what the write deletes.
        for (part_count, covers_other) in [(1, false), (2, true)] {
            let mut history = DeletionHistory::default();
            let id_count = 1;
            let commit = StagedAction::Commit {
                part_count,
                id_count,
            };
            for (timestamp, action) in [(1, StagedAction::AddPart { index: 0, part }), (3, commit)]
            {
                let staged = StagedCommand {
                    write_id: 9,
                    action,
                    max_row_bytes: None,
                };
                let entry = collect_deletions(Operation::Staged(staged));
                history.record_entry(entry, Timestamp(timestamp));
            }
            assert!(is_refused(&history, "a", 2, "deleted"));
            assert_eq!(is_refused(&history, "a", 2, "other"), covers_other);
        }
    }

    #[test]
    fn a_staged_delete_has_the_collection_of_its_commit() {
        let mut changes = RowChanges::default();
        changes.write.deletes.push("deleted");
        let part = &changes.encode_part(tidegate_core::ClusterVersion::CURRENT);
        let commit = StagedAction::Commit {
            part_count: 1,
            id_count: 1,
        };
        // The write's alias moves between its steps.
        let steps = [
            ("old", StagedAction::AddPart { index: 0, part }),
            ("new", commit),
        ];
        let mut history = DeletionHistory::default();
        for (timestamp, (collection, action)) in (1..).zip(steps) {
            let command = Command {
                request_id: None,
                collection: "alias",
                operation: Operation::Staged(StagedCommand {
                    write_id: 9,
                    action,
                    max_row_bytes: None,
                }),
            };
            let mut entry = EntryDeletions::default();
            entry.add_command(&command, collection);
            history.record_entry(entry, Timestamp(timestamp));
        }
        assert!(is_refused(&history, "new", 1, "deleted"));
        assert!(!is_refused(&history, "new", 1, "other"));
    }

    #[test]
    fn filters_beyond_the_budget_count_as_matching() {
        let deletions = [Arc::new(Deletion {
            filter: Some(r#"{"a":1}"#.into()),
            ..Deletion::default()
        })];
        let results = [Duration::MAX, Duration::ZERO]
            .map(|budget| may_delete_rows(&deletions, &[("id", "{}")], budget));
        assert_eq!(results, [false, true]);
    }
}
