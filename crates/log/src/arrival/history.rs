//! What the recent entries changed, and when. Times are arguments.
//!
//! A change is dated by the latest time at which it can have been sent. An entry of this process's
//! leadership has the time of its application, and one of another leader that of its receipt.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use tidegate_core::command::staged::StagedAction;
use tidegate_core::command::{ConditionalWrite, Operation, Write};
use tidegate_core::{Command, RowKey};

use super::to_millis;

/// The time of the changes that an earlier process stored. Only the lowest cutoff precedes it.
const BEFORE_START_MS: i64 = i64::MIN + 1;
/// About 2 minutes of a busy log, in 1 MiB.
const MAX_ENTRY_COUNT: usize = 1 << 15;
/// About 17 s at 30,000 writes a second, in 4 MiB.
const MAX_KEY_COUNT: usize = 1 << 19;

/// The low bits of a key identify a row or one of the next constants, and the others its collection.
const ROW_MASK: u64 = (1 << 44) - 1;
/// The rows of a command that does not list them.
const ALL_ROWS: u64 = 0;
/// The existence and the settings of a collection.
const DEFINITION: u64 = 1;

/// Returns whether `operation` changes which collection a name denotes.
pub(crate) fn is_renaming(operation: &Operation<'_>) -> bool {
    matches!(
        operation,
        Operation::CommitRestore(_)
            | Operation::CommitRestoreWithAliases(..)
            | Operation::SetAlias(_)
            | Operation::DeleteAlias
    )
}

/// Passes the keys of what `command` changes in `collection` to `visit`.
fn visit_keys(command: &Command<'_>, collection: &str, mut visit: impl FnMut(u64)) {
    let collection_hash = RowKey::from_id(collection).0;
    let mut visit_target = |target: u64| visit(collection_hash & !ROW_MASK | target & ROW_MASK);
    let mut visit_rows = |write: &Write, base: Option<&ConditionalWrite>, other_ids: &[&str]| {
        let updates = base.iter().flat_map(|base| &base.updates);
        let upserted_ids = write.upserts.iter().map(|upsert| upsert.id);
        let deleted_ids = write.deletes.iter().chain(other_ids).copied();
        for id in upserted_ids
            .chain(deleted_ids)
            .chain(updates.map(|update| update.id))
        {
            visit_target(RowKey::from_id(id).0 ^ collection_hash.rotate_left(1));
        }
        if base.is_some_and(|base| base.delete_filter.is_some()) {
            visit_target(ALL_ROWS);
        }
    };
    match &command.operation {
        Operation::Write(write) => visit_rows(write, None, &[]),
        Operation::ConditionalWrite(base) => visit_rows(&base.write, Some(base), &[]),
        Operation::ChangeRows { changes, .. } | Operation::BoundedChangeRows { changes, .. } => {
            visit_rows(
                &changes.base.write,
                Some(&changes.base),
                &changes.conditional_deletes,
            );
        }
        Operation::Staged(staged) | Operation::BoundedStaged { staged, .. } => {
            if matches!(
                staged.action,
                StagedAction::AddPart { .. } | StagedAction::Commit { .. }
            ) {
                visit_target(ALL_ROWS);
            }
        }
        Operation::SetMetadata(_) => {}
        Operation::DropCollection => [ALL_ROWS, DEFINITION].into_iter().for_each(visit_target),
        Operation::CreateCollection(_)
        | Operation::CreateTextCollection(..)
        | Operation::SetTextAttributes(_)
        | Operation::SetIndexKind(_)
        | Operation::SetAlias(_)
        | Operation::DeleteAlias
        | Operation::CommitRestoreWithAliases(..)
        | Operation::SetKey(_)
        | Operation::CommitRestore(_) => visit_target(DEFINITION),
    }
}

/// What the successful commands of one entry have changed.
#[derive(Default)]
pub(crate) struct ChangedKeys {
    keys: Vec<u64>,
    has_renaming: bool,
}

impl ChangedKeys {
    pub(crate) fn with_capacity(key_count: usize) -> Self {
        Self {
            keys: Vec::with_capacity(key_count),
            has_renaming: false,
        }
    }

    /// `collection` is the name that the command's alias has denoted, or else the one in the command.
    pub(crate) fn add_command(&mut self, command: &Command<'_>, collection: &str) {
        // A part is refused like its commit, but changes nothing yet.
        if !command.is_staged_part() {
            self.has_renaming |= is_renaming(&command.operation);
            visit_keys(command, collection, |key| self.keys.push(key));
        }
    }
}

struct Entry {
    /// On the boot clock, and at least that of the previous entry.
    time_ms: i64,
    /// Earlier than `time_ms` if a stall of this replica may have delayed the entry.
    due_at_ms: i64,
    key_count: usize,
}

/// Both lists are oldest first.
#[derive(Default)]
pub(crate) struct WriteHistory {
    entries: VecDeque<Entry>,
    keys: VecDeque<u64>,
    /// The `due_at_ms` of the last entry whose keys are not known.
    unknown_until_ms: Option<i64>,
}

impl WriteHistory {
    /// Records an entry with `changes` that was proposed by `time`, or by `stall_start` if that is present.
    pub(crate) fn record_entry(
        &mut self,
        changes: &ChangedKeys,
        time: Duration,
        stall_start: Option<Duration>,
    ) {
        let due_at_ms = to_millis(stall_start.unwrap_or(time));
        if changes.has_renaming {
            self.record_unknown_changes(Some(stall_start.unwrap_or(time)));
        }
        let key_count = changes.keys.len();
        while (self.entries.len() == MAX_ENTRY_COUNT
            || key_count > 0 && self.keys.len() + key_count > MAX_KEY_COUNT)
            && let Some(oldest) = self.entries.pop_front()
        {
            if oldest.key_count > 0 {
                self.keys.drain(..oldest.key_count);
                self.unknown_until_ms = self.unknown_until_ms.max(Some(oldest.due_at_ms));
            }
        }
        self.keys.extend(&changes.keys);
        let last_time_ms = self.entries.back().map_or(0, |entry| entry.time_ms);
        self.entries.push_back(Entry {
            time_ms: to_millis(time).max(last_time_ms),
            due_at_ms,
            key_count,
        });
    }

    /// Records that any row may have changed until `time`. `None` stands for the start of the process.
    pub(crate) fn record_unknown_changes(&mut self, time: Option<Duration>) {
        let time_ms = time.map_or(BEFORE_START_MS, to_millis);
        self.unknown_until_ms = self.unknown_until_ms.max(Some(time_ms));
    }

    /// Returns whether the log has advanced beyond `cutoff_ms`.
    pub(super) fn is_delayed(&self, cutoff_ms: i64) -> bool {
        let last_time_ms = self.entries.back().map(|entry| entry.time_ms);
        last_time_ms.max(self.unknown_until_ms) > Some(cutoff_ms)
    }

    /// Returns the changes that can conflict with `writes`, each of which has a cutoff and a resolved alias.
    pub(super) fn find_last_changes<'a, 'b: 'a>(
        &self,
        writes: impl Iterator<Item = (&'a Command<'b>, i64)>,
    ) -> LastChanges {
        let mut changes = LastChanges {
            unknown_until_ms: self.unknown_until_ms,
            ..LastChanges::default()
        };
        let mut earliest_ms = i64::MAX;
        for (command, cutoff_ms) in writes {
            earliest_ms = earliest_ms.min(cutoff_ms);
            visit_keys(command, command.collection, |key| {
                let keys = [key, key & !ROW_MASK | ALL_ROWS];
                changes.tested_keys.extend(keys);
            });
        }
        changes.tested_keys.sort_unstable();

        let (mut keys, entries) = (self.keys.iter().rev(), self.entries.iter().rev());
        for entry in entries.take_while(|entry| entry.time_ms > earliest_ms) {
            let keys = keys.by_ref().take(entry.key_count);
            changes.record_keys(keys.copied(), entry.due_at_ms);
        }
        changes
    }
}

/// The time of the last change of each tested key, and of any row of each collection.
#[derive(Default)]
pub(super) struct LastChanges {
    /// In ascending order.
    tested_keys: Vec<u64>,
    key_changes: HashMap<u64, i64>,
    row_changes: HashMap<u64, i64>,
    unknown_until_ms: Option<i64>,
}

impl LastChanges {
    fn record_keys(&mut self, keys: impl Iterator<Item = u64>, time_ms: i64) {
        let record_time = |times: &mut HashMap<u64, i64>, key| {
            let last_ms = times.entry(key).or_insert(time_ms);
            *last_ms = time_ms.max(*last_ms);
        };
        let mut last_collection = None;
        for key in keys {
            if self.tested_keys.binary_search(&key).is_ok() {
                record_time(&mut self.key_changes, key);
            }
            let collection = key & !ROW_MASK;
            if key & ROW_MASK != DEFINITION
                && last_collection.replace(collection) != Some(collection)
            {
                record_time(&mut self.row_changes, collection);
            }
        }
    }

    /// Records what the unapplied `command`, whose alias is resolved, may change at `time_ms`.
    pub(super) fn record_command(&mut self, command: &Command<'_>, time_ms: i64) {
        let mut changes = ChangedKeys::default();
        changes.add_command(command, command.collection);
        if changes.has_renaming {
            self.unknown_until_ms = self.unknown_until_ms.max(Some(time_ms));
        }
        self.record_keys(changes.keys.into_iter(), time_ms);
    }

    /// Returns whether a change that conflicts with the tested `command` may have followed `cutoff_ms`.
    pub(super) fn has_conflict(&self, command: &Command<'_>, cutoff_ms: i64) -> bool {
        let mut last_change = self.unknown_until_ms.as_ref();
        if matches!(
            command.operation,
            Operation::CommitRestore(_) | Operation::CommitRestoreWithAliases(..)
        ) {
            last_change = last_change.max(self.row_changes.values().max());
        }
        visit_keys(command, command.collection, |key| {
            let collection = key & !ROW_MASK;
            last_change = last_change
                .max(self.key_changes.get(&key))
                .max(match key & ROW_MASK {
                    ALL_ROWS => self.row_changes.get(&collection),
                    DEFINITION => None,
                    _ => self.key_changes.get(&(collection | ALL_ROWS)),
                });
        });
        last_change > Some(&cutoff_ms)
    }
}

#[cfg(test)]
mod tests {
    use tidegate_core::command::staged::StagedCommand;

    use super::*;

    /// That of a write which arrived at 1 s.
    const CUTOFF_MS: i64 = 1_200;

    fn create_command<'a>(collection: &'a str, operation: Operation<'a>) -> Command<'a> {
        Command {
            request_id: None,
            collection,
            operation,
        }
    }

    fn collect_keys<'a>(commands: impl IntoIterator<Item = Command<'a>>) -> ChangedKeys {
        let mut changes = ChangedKeys::default();
        for command in commands {
            changes.add_command(&command, command.collection);
        }
        changes
    }

    fn create_delete<'a>(collection: &'a str, id: &'a str) -> Command<'a> {
        let write = Write {
            deletes: [id].into_iter().collect(),
            ..Write::default()
        };
        create_command(collection, Operation::Write(write))
    }

    fn create_staged(action: StagedAction<'_>) -> Command<'_> {
        create_command(
            "a",
            Operation::Staged(StagedCommand {
                write_id: 1,
                action,
            }),
        )
    }

    fn create_history(
        change: &Command<'_>,
        changed_at_ms: u64,
        stall_start: Option<Duration>,
    ) -> WriteHistory {
        let mut history = WriteHistory::default();
        let now = Duration::from_millis(changed_at_ms);
        history.record_entry(&collect_keys([change.clone()]), now, stall_start);
        history
    }

    fn find_conflicts(history: &WriteHistory, writes: &[(Command<'_>, i64)]) -> Vec<bool> {
        let writes = writes
            .iter()
            .map(|(command, cutoff_ms)| (command, *cutoff_ms));
        let changes = history.find_last_changes(writes.clone());
        Vec::from_iter(writes.map(|(command, cutoff_ms)| changes.has_conflict(command, cutoff_ms)))
    }

    fn is_refused(history: &WriteHistory, write: &Command<'_>, cutoff_ms: i64) -> bool {
        history.is_delayed(cutoff_ms) && find_conflicts(history, &[(write.clone(), cutoff_ms)])[0]
    }

    #[test]
    fn a_delayed_write_conflicts_only_with_changes_of_its_rows_or_its_definition() {
        let commands = [
            create_delete("a", "1"),
            create_delete("a", "2"),
            create_delete("b", "1"),
            create_staged(StagedAction::Commit {
                part_count: 1,
                id_count: 0,
            }),
            create_command("a", Operation::DropCollection),
            create_command("a", Operation::SetIndexKind(None)),
            create_staged(StagedAction::AddPart {
                index: 0,
                part: &[],
            }),
        ];
        let expected_conflicts: [&[usize]; 7] = [
            &[0, 3, 4, 6],
            &[1, 3, 4, 6],
            &[2],
            &[0, 1, 3, 4, 6],
            &[0, 1, 3, 4, 5, 6],
            &[4, 5],
            &[],
        ];
        let writes = commands.clone().map(|command| (command, CUTOFF_MS));
        for (change, expected) in commands.iter().zip(expected_conflicts) {
            let conflicts = find_conflicts(&create_history(change, 2_000, None), &writes);
            let indexes = Vec::from_iter((0..writes.len()).filter(|&index| conflicts[index]));
            assert_eq!(indexes, expected, "{change:?}");
        }
    }

    #[test]
    fn a_delayed_write_conflicts_with_a_change_of_an_alias() {
        for operation in [Operation::SetAlias("current"), Operation::DeleteAlias] {
            let history = create_history(&create_command("b", operation), 2_000, None);
            assert!(is_refused(&history, &create_delete("a", "1"), CUTOFF_MS));
        }
    }

    #[test]
    fn earlier_and_concurrent_changes_do_not_conflict() {
        let write = create_delete("a", "1");
        for (changed_at_ms, stall_start, expected) in [
            (900, None, false),
            (1_200, None, false),
            (1_201, None, true),
            (5_000, Some(Duration::from_secs(1)), false),
        ] {
            let history = create_history(&write, changed_at_ms, stall_start);
            assert_eq!(
                is_refused(&history, &write, CUTOFF_MS),
                expected,
                "{changed_at_ms} ms"
            );
        }
    }

    #[test]
    fn a_checkpoint_counts_as_a_change_of_every_row() {
        let write = create_delete("a", "1");
        for (time_ms, cutoff_ms, expected) in [
            (None, i64::MIN, true),
            (None, 0, false),
            (Some(7_000), 6_999, true),
            (Some(7_000), 7_000, false),
        ] {
            let mut history = WriteHistory::default();
            history.record_unknown_changes(time_ms.map(Duration::from_millis));
            assert_eq!(
                is_refused(&history, &write, cutoff_ms),
                expected,
                "time_ms {time_ms:?}, cutoff_ms {cutoff_ms}"
            );
        }
    }

    #[test]
    fn removed_ticks_refuse_no_write() {
        let write = create_delete("a", "1");
        let mut history = WriteHistory::default();
        for index in 0..MAX_ENTRY_COUNT as u64 + 100 {
            history.record_entry(&ChangedKeys::default(), Duration::from_secs(index), None);
        }
        assert_eq!(history.entries.len(), MAX_ENTRY_COUNT);
        assert!(history.is_delayed(CUTOFF_MS) && !is_refused(&history, &write, CUTOFF_MS));
    }

    #[test]
    fn a_write_from_before_the_history_is_refused() {
        let (write, other) = (create_delete("a", "1"), create_delete("b", "2"));
        let mut history = create_history(&write, 2_000, None);
        for _ in 0..MAX_KEY_COUNT / 1024 + 1 {
            let commands = std::iter::repeat_n(other.clone(), 1024);
            history.record_entry(&collect_keys(commands), Duration::from_secs(3), None);
        }
        assert_eq!(history.keys.len(), MAX_KEY_COUNT);
        assert!(is_refused(&history, &write, CUTOFF_MS));
        assert!(!is_refused(&history, &other, 3_200));
    }
}
