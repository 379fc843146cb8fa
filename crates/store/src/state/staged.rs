//! The transition function for [staged writes](tidegate_core::command::staged).
//!
//! Their parts are replicated state, and are kept in the metadata so that checkpoints include them.
//! Their preparations are local, and lost at a restart. One may be discarded at any time, so their
//! memory has a limit however many writes the log has in progress.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidegate_core::command::staged::{StagedAction, StagedCommand};
use tidegate_core::command::{CommandOutcome, Operation, RowChanges, StagingProgress};
use tidegate_core::{ClusterVersion, CollectionId, Command, Error, Result, Timestamp};

use super::State;
use crate::cluster_version::decode_part;
use crate::disk::{run_disk_read, try_background_read};
use crate::pins::PinRegistry;
use crate::write::Preparation;
use crate::{Metadata, TableChanges};

/// The key of a write's lease is this prefix and its id. The keys of its parts follow that one.
const KEY_PREFIX: &str = "staged_write/";

/// A staged write is removed after this long without a command, as when its node has failed.
const LEASE_DURATION: Duration = Duration::from_secs(30);

/// A preparation that blocks this many steps of one other write without a step of its own is discarded.
const MAX_BLOCKED_STEPS: usize = 100;

/// The memory of the filters and scans of all preparations but the largest, which can always complete.
const MAX_FILTER_MEMORY_BYTES: usize = 64 << 20;
/// A preparation with a filter counts as at least this, which bounds the scans that each batch extends.
const MIN_FILTER_MEMORY_BYTES: usize = 64 << 10;

struct PreparedWrite {
    collection: CollectionId,
    /// Decides the meaning of the filters.
    version: ClusterVersion,
    preparation: Preparation,
    /// For each other write, its steps that were blocked since the last step of this one.
    blocked_step_counts: BTreeMap<u128, usize>,
    /// The sum of the budgets of its steps, which a discard would waste.
    total_budget: Duration,
}

impl PreparedWrite {
    /// Returns `None` if the write has no filter.
    fn find_charged_bytes(&self) -> Option<usize> {
        let memory_bytes = self.preparation.get_filter_memory_bytes();
        (memory_bytes > 0).then(|| memory_bytes.max(MIN_FILTER_MEMORY_BYTES))
    }
}

/// The preparations of this replica, by lease key.
#[derive(Default)]
pub(super) struct PreparedWrites(BTreeMap<String, PreparedWrite>);

impl PreparedWrites {
    /// Returns the write that has prepared updates of `collection`. There is only one: each would
    /// hold a copy of the rows, and the first commit would outdate the others' work.
    fn find_updater(&mut self, collection: CollectionId) -> Option<(&String, &mut PreparedWrite)> {
        self.0
            .iter_mut()
            .find(|(_, write)| write.collection == collection && write.preparation.has_updates())
    }

    /// Returns the keys of the preparations with the least work that exceed [`MAX_FILTER_MEMORY_BYTES`].
    fn list_excess_keys(&self) -> Vec<String> {
        let mut charges = Vec::from_iter(self.0.iter().filter_map(|(key, write)| {
            Some((write.find_charged_bytes()?, write.total_budget, key))
        }));
        let largest = charges.iter().copied().max();
        charges.retain(|&charge| Some(charge) != largest);
        let mut total_bytes: usize = charges.iter().map(|(size_bytes, ..)| size_bytes).sum();
        let mut keys = Vec::new();
        while total_bytes > MAX_FILTER_MEMORY_BYTES {
            let index = (0..charges.len()).min_by_key(|&index| charges[index].1);
            let (size_bytes, _, key) = charges.swap_remove(index.expect("the total is not zero"));
            total_bytes -= size_bytes;
            keys.push(key.clone());
        }
        keys
    }

    pub fn record_changes(&mut self, changes: &TableChanges) {
        for write in self.0.values_mut() {
            if write.collection == changes.collection {
                write.preparation.record_insertions(&changes.inserted);
            }
        }
    }
}

/// Returns whether the metadata `key` is that of a part.
pub(crate) fn is_staged_part(key: &str) -> bool {
    key.strip_prefix(KEY_PREFIX)
        .is_some_and(|suffix| suffix.contains('/'))
}

fn create_missing_parts_error() -> Error {
    Error::unavailable("the staged parts of the write expired before its commit")
}

impl State {
    pub(super) fn apply_staged(
        &mut self,
        command: &Command<'_>,
        staged: StagedCommand<'_>,
        registry: &PinRegistry,
    ) -> Result<CommandOutcome> {
        let key = format!("{KEY_PREFIX}{:032x}", staged.write_id);
        let mut outcome = CommandOutcome::new(self.timestamp, None);
        match staged.action {
            StagedAction::AddPart { index, part } => {
                self.discard_prepared_write(&key);
                self.store_staged_value(format!("{key}/{index:08x}"), part);
                self.store_staged_value(key, &[]);
                self.record_staged_values();
            }
            StagedAction::Prepare { budget } => {
                let parts = self.list_parts(&key);
                if parts.is_empty() {
                    return Err(create_missing_parts_error());
                }
                self.store_staged_value(key.clone(), &[]);
                self.record_staged_values();
                if let Some(mut write) = self.take_prepared_write(&key, command.collection) {
                    let may_update = self
                        .prepared_writes
                        .find_updater(write.collection)
                        .is_none();
                    let table_key = self.find_table_key(write.collection);
                    let table = &mut self.tables[table_key.expect("the collection exists")];
                    let run_step = || {
                        let (preparation, version) = (&mut write.preparation, write.version);
                        preparation.run_step(table, &parts, version, budget, may_update, registry)
                    };
                    let progress = match self.is_sole_member {
                        true => run_disk_read(run_step).map(|(progress, _)| progress),
                        // It waits for a repair. A wait for a row that no peer has would block the log.
                        false => try_background_read(run_step),
                    };
                    let progress = match progress {
                        Ok(progress) => progress,
                        Err(damage) => {
                            self.release_slots(write);
                            return Err(match self.is_sole_member {
                                true => damage.to_sole_member_error(),
                                false => damage.to_replica_error(),
                            });
                        }
                    };
                    if progress == Ok(StagingProgress::Blocked) {
                        self.record_blocked_step(write.collection, staged.write_id);
                    }
                    write.blocked_step_counts.clear();
                    write.total_budget = write.total_budget.saturating_add(budget);
                    let row_bytes = write.preparation.updated_row_bytes;
                    self.prepared_writes.0.insert(key, write);
                    self.discard_excess_preparations();
                    outcome.progress = progress?;
                    if staged
                        .max_row_bytes
                        .is_some_and(|max_bytes| row_bytes > max_bytes)
                    {
                        outcome.progress = StagingProgress::RowsTooLarge;
                    }
                }
            }
            StagedAction::Commit { part_count, .. } => {
                let result =
                    self.commit_staged(command, &key, part_count, staged.max_row_bytes, registry);
                self.remove_staged_write(&key);
                return result;
            }
            StagedAction::Abort => self.remove_staged_write(&key),
        }
        Ok(outcome)
    }

    /// Missing parts are not recorded under the `request_id`, so that a retry can apply.
    fn commit_staged(
        &mut self,
        command: &Command<'_>,
        key: &str,
        part_count: u32,
        max_row_bytes: Option<usize>,
        registry: &PinRegistry,
    ) -> Result<CommandOutcome> {
        let parts = self.list_parts(key);
        if parts.len() != part_count as usize {
            return Err(create_missing_parts_error());
        }
        let changes = RowChanges {
            max_row_bytes,
            ..RowChanges::join_parts(parts.iter().map(|part| decode_part(part)))
        };
        let command = Command {
            request_id: command.request_id,
            collection: command.collection,
            operation: Operation::ChangeRows(changes),
        };
        let Some(mut write) = self.take_prepared_write(key, command.collection) else {
            return self.apply_at_most_once(&command, registry);
        };
        std::mem::swap(&mut self.preparation, &mut write.preparation);
        let result = self.apply_at_most_once(&command, registry);
        std::mem::swap(&mut self.preparation, &mut write.preparation);
        self.release_slots(write);
        result
    }

    /// Removes the staged writes whose lease has ended.
    pub(super) fn expire_staged_writes(&mut self) {
        let expired_keys: Vec<String> = self
            .iterate_metadata(KEY_PREFIX)
            .filter(|(key, lease)| {
                self.timestamp.saturating_duration_since(lease.timestamp) > LEASE_DURATION
                    && !is_staged_part(key)
            })
            .map(|(key, _)| key.clone())
            .collect();
        expired_keys
            .iter()
            .for_each(|key| self.remove_staged_write(key));
    }

    /// Returns the write's preparation for the collection that has `name` now, if there is one.
    fn take_prepared_write(&mut self, key: &str, name: &str) -> Option<PreparedWrite> {
        let collection = self.catalog.find_by_name(name)?.collection.id;
        let version = self.catalog.get_cluster_version();
        if self
            .prepared_writes
            .0
            .get(key)
            .is_some_and(|write| (write.collection, write.version) != (collection, version))
        {
            self.discard_prepared_write(key);
        }
        Some(
            self.prepared_writes
                .0
                .remove(key)
                .unwrap_or_else(|| PreparedWrite {
                    collection,
                    version,
                    preparation: Preparation::default(),
                    blocked_step_counts: BTreeMap::new(),
                    total_budget: Duration::ZERO,
                }),
        )
    }

    fn record_blocked_step(&mut self, collection: CollectionId, write_id: u128) {
        let Some((key, updater)) = self.prepared_writes.find_updater(collection) else {
            return;
        };
        let step_count = updater.blocked_step_counts.entry(write_id).or_default();
        *step_count += 1;
        if *step_count > MAX_BLOCKED_STEPS {
            let key = key.clone();
            self.discard_prepared_write(&key);
        }
    }

    pub(super) fn iterate_metadata<'a>(
        &'a self,
        prefix: &'a str,
    ) -> impl Iterator<Item = (&'a String, &'a Metadata)> {
        use std::ops::Bound::{Included, Unbounded};
        self.catalog
            .metadata
            .range::<str, _>((Included(prefix), Unbounded))
            .take_while(move |(key, _)| key.starts_with(prefix))
    }

    fn list_parts(&self, key: &str) -> Vec<Arc<[u8]>> {
        let parts = self.iterate_metadata(key).skip(1);
        parts.map(|(_, part)| Arc::clone(&part.value)).collect()
    }

    /// Replaces the newest catalog instead of adding one. Only the latest snapshot needs the staged
    /// values, and past catalogs would keep them for as long as a subscriber is idle.
    fn record_staged_values(&mut self) {
        self.effects
            .catalogs
            .push((Timestamp::ZERO, Arc::new(self.catalog.clone())));
    }

    fn store_staged_value(&mut self, key: String, value: &[u8]) {
        let metadata = Metadata {
            timestamp: self.timestamp,
            value: value.into(),
        };
        self.catalog.metadata.insert_mut(key, metadata);
    }

    fn remove_staged_write(&mut self, key: &str) {
        self.discard_prepared_write(key);
        let keys = Vec::from_iter(self.iterate_metadata(key).map(|(key, _)| key.clone()));
        for key in keys {
            self.catalog.metadata.remove_mut(&key);
        }
        self.record_staged_values();
    }

    /// Must follow whatever extends a preparation. The next step of a discarded one starts again.
    pub(super) fn discard_excess_preparations(&mut self) {
        for key in self.prepared_writes.list_excess_keys() {
            self.discard_prepared_write(&key);
        }
    }

    pub(super) fn discard_prepared_writes(&mut self) {
        while let Some((_, write)) = self.prepared_writes.0.pop_first() {
            self.release_slots(write);
        }
    }

    fn discard_prepared_write(&mut self, key: &str) {
        if let Some(write) = self.prepared_writes.0.remove(key) {
            self.release_slots(write);
        }
    }

    fn release_slots(&mut self, write: PreparedWrite) {
        if let Some(table_key) = self.find_table_key(write.collection) {
            self.tables[table_key].discard_rows(write.preparation.into_slots());
            self.reclamations.schedule(table_key, Timestamp::ZERO);
        }
    }
}
