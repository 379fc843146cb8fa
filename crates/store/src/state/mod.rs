//! The replicated state and its transition function. Nothing here reads a clock or performs I/O.

mod resolved;
mod restore;
mod staged;

use std::collections::BTreeMap;
use std::sync::Arc;

use slab::Slab;
use tidegate_core::command::restore::RestoreCommit;
use tidegate_core::command::{CommandOutcome, MetadataUpdate, Operation, Progress};
use tidegate_core::limits::MAX_DIMENSION;
use tidegate_core::validation::{quote, validate_collection_name, validate_range};
use tidegate_core::{
    CollectionId, CollectionSettings, Command, Error, ErrorCode, IndexKind, Result, Timestamp,
};

pub(crate) use self::staged::is_staged_part;
use crate::catalog::{Catalog, CatalogEntry};
use crate::checkpoint::VectorMoves;
use crate::deduplication::{DeduplicationWindow, Outcome, RequestId};
use crate::metadata::check_update;
use crate::pins::PinRegistry;
use crate::schedule::TableSchedule;
use crate::table::{
    COLLECTION_OVERHEAD_BYTES, PREFETCH_GROUP_SIZE, TableWriter, has_external_vectors,
    prefetch_rows,
};
use crate::write::{Preparation, WritePlan, iterate_ids, measure_updated_rows};
use crate::{CatalogChange, CatalogEvent, ChangeBatch, Collection, Metadata};

/// [`Timestamp::MAX`] is reserved as the expiry of live versions. This limit leaves room for 2^62
/// commands after the largest proposal.
const MAX_PROPOSED_TIMESTAMP: Timestamp = Timestamp(3 << 62);

/// The effect of a command that passed all checks. Tables are named by their key in the slab.
enum Plan<'a> {
    NoChange,
    Create(&'a str, CollectionSettings),
    Drop(usize),
    SetIndexKind(usize, Option<IndexKind>),
    Write(usize, WritePlan<'a>),
    SetMetadata(MetadataUpdate<'a>),
    CommitRestore(&'a RestoreCommit<'a>),
}

/// What a batch hands to readers.
#[derive(Default)]
pub(crate) struct BatchEffects {
    pub changes: ChangeBatch,
    /// Each new catalog with the timestamp from which it holds.
    pub catalogs: Vec<(Timestamp, Arc<Catalog>)>,
    /// The work beyond that which the commands' size suggests, as a number of bytes.
    pub derived_bytes: usize,
    /// The size of the new vectors that stay on the heap until a checkpoint has written them.
    pub external_vector_bytes: usize,
    /// The size of the new row versions, plus the overhead of new collections.
    pub inserted_bytes: usize,
    pub has_metadata_update: bool,
}

#[derive(Default)]
pub(crate) struct State {
    pub timestamp: Timestamp,
    pub catalog: Catalog,
    pub requests: DeduplicationWindow,
    /// See [`crate::StoreWriter::set_divergent`].
    pub is_divergent: bool,
    tables: Slab<TableWriter>,
    table_keys: BTreeMap<String, usize>,
    /// The keys of the tables that the current batch wrote, with repetitions.
    changed_tables: Vec<usize>,
    reclamations: TableSchedule,
    effects: BatchEffects,
    prepared_writes: staged::PreparedWrites,
    /// Empty, except while a staged write commits.
    preparation: Preparation,
}

impl State {
    /// Adds a table without reporting it as a change.
    pub fn insert_table(&mut self, table: TableWriter) {
        self.catalog.insert(create_catalog_entry(&table));
        self.table_keys
            .insert(table.collection.name.clone(), self.tables.insert(table));
    }

    pub fn count_slots(&self) -> u64 {
        self.tables
            .iter()
            .map(|(_, table)| u64::from(table.get_shared().slots.get_slot_count()))
            .sum()
    }

    pub fn apply_batch(
        &mut self,
        proposed: Timestamp,
        commands: &[impl AsRef<[u8]>],
        registry: &PinRegistry,
    ) -> (Vec<Result<CommandOutcome>>, BatchEffects) {
        let previous = self.timestamp;
        let proposed = (self.requests).start_batch(proposed.min(MAX_PROPOSED_TIMESTAMP), previous);
        let mut results = Vec::with_capacity(commands.len());
        let mut group = Vec::with_capacity(commands.len().min(PREFETCH_GROUP_SIZE));
        for encoded_group in commands.chunks(PREFETCH_GROUP_SIZE) {
            group.clear();
            group.extend(
                encoded_group
                    .iter()
                    .map(|bytes| self.catalog.decode_command(bytes.as_ref())),
            );
            self.prefetch_single_rows(&group);
            for command in &group {
                self.timestamp = proposed.max(self.timestamp.next());
                results.push(match command {
                    Ok(command) => match command.operation {
                        Operation::Staged(staged) => {
                            self.apply_staged(command, staged, None, registry)
                        }
                        Operation::BoundedStaged {
                            staged,
                            max_row_bytes,
                        } => self.apply_staged(command, staged, Some(max_row_bytes), registry),
                        _ => self.apply_at_most_once(command, registry),
                    },
                    Err(error) => Err(error.clone()),
                });
            }
        }
        self.timestamp = proposed.max(self.timestamp);
        if !self.requests.has_wall_clock()
            && self.catalog.get_cluster_version() >= tidegate_core::ClusterVersion::V2
        {
            self.requests.enable_wall_clock(previous);
        }
        self.requests.advance(self.timestamp);
        self.expire_staged_writes();
        (results, self.take_effects())
    }

    /// Overlaps the cache misses of different commands. A large write prefetches its own rows.
    fn prefetch_single_rows(&self, commands: &[Result<Command<'_>>]) {
        prefetch_rows(commands.iter().flatten().filter_map(|command| {
            let Operation::Write(write) = &command.operation else {
                return None;
            };
            Some((
                &self.tables[*self.table_keys.get(command.collection)?],
                iterate_ids(write).next()?,
            ))
        }));
    }

    #[inline]
    fn apply_at_most_once(
        &mut self,
        command: &Command<'_>,
        registry: &PinRegistry,
    ) -> Result<CommandOutcome> {
        let timestamp = self.timestamp;
        let Some(id_bytes) = command.request_id else {
            return self.apply(command, registry);
        };
        let id = RequestId::parse(id_bytes)?;
        let is_remembered = self.requests.is_remembered(id, timestamp);
        if is_remembered && let Some(outcome) = self.requests.find(id) {
            return self.repeat_outcome(command, id, outcome);
        }
        let result = (self.requests.check_window(id, timestamp))
            .and_then(|()| self.apply(command, registry));
        let is_undecided =
            matches!(&result, Ok(outcome) if outcome.progress == Progress::RowsTooLarge);
        if is_remembered && !is_undecided {
            let (error_code, deleted_count) = match &result {
                _ if self.is_divergent => (Some(ErrorCode::OutcomeUnknown), None),
                Ok(outcome) => (None, outcome.deleted_count),
                Err(error) => (Some(error.code), None),
            };
            self.requests.insert(
                id,
                Outcome {
                    timestamp,
                    error_code,
                    deleted_count,
                },
            );
        }
        result
    }

    /// Only the code of a refusal is stored. Its message is derived again if the cause persists.
    #[cold]
    fn repeat_outcome(
        &self,
        command: &Command<'_>,
        id: RequestId,
        outcome: Outcome,
    ) -> Result<CommandOutcome> {
        let Some(code) = outcome.error_code else {
            return Ok(CommandOutcome::new(
                outcome.timestamp,
                outcome.deleted_count,
            ));
        };
        if code == ErrorCode::OutcomeUnknown {
            return Err(Error::outcome_unknown(format!(
                "the result of request_id {} at timestamp {} was computed from divergent rows; \
                 the write may have been applied",
                id.uuid, outcome.timestamp
            )));
        }
        let current_error = (self.requests.check_window(id, outcome.timestamp))
            .and_then(|()| self.plan(command))
            .err();
        Err(current_error.filter(|error| error.code == code).unwrap_or_else(|| {
            let message = format!(
                "request_id {} was refused at timestamp {}, and a repeat returns the first result",
                id.uuid, outcome.timestamp
            );
            Error::new(code, message)
        }))
    }

    #[inline]
    fn plan<'a>(&self, command: &'a Command<'_>) -> Result<Plan<'a>> {
        let name = command.collection;
        let existing_key = self.table_keys.get(name).copied();
        let get_key = || existing_key.ok_or_else(|| Error::collection_not_found(name));
        match &command.operation {
            Operation::Write(write) => {
                let key = get_key()?;
                Ok(Plan::Write(
                    key,
                    WritePlan::prepare(&self.tables[key], write, &self.preparation)?,
                ))
            }
            Operation::ConditionalWrite(write) => {
                let key = get_key()?;
                Ok(Plan::Write(
                    key,
                    WritePlan::prepare_conditional(&self.tables[key], write)?,
                ))
            }
            Operation::ChangeRows { changes, .. }
            | Operation::BoundedChangeRows { changes, .. } => {
                let key = get_key()?;
                let plan =
                    WritePlan::prepare_changes(&self.tables[key], changes, &self.preparation);
                Ok(Plan::Write(key, plan?))
            }
            Operation::Staged(_) | Operation::BoundedStaged { .. } => {
                unreachable!("a staged write commits as ChangeRows")
            }
            Operation::CreateCollection(settings) => plan_creation(
                name,
                *settings,
                existing_key.map(|key| self.tables[key].collection.settings),
            ),
            Operation::DropCollection => get_key().map(Plan::Drop),
            Operation::SetIndexKind(kind) => get_key().map(|key| Plan::SetIndexKind(key, *kind)),
            Operation::CommitRestore(commit) => {
                self.check_restore(commit)?;
                Ok(Plan::CommitRestore(commit))
            }
            Operation::SetMetadata(update) => {
                check_update(update, self.catalog.metadata.get(update.key))?;
                Ok(Plan::SetMetadata(*update))
            }
        }
    }

    #[inline]
    fn apply(&mut self, command: &Command<'_>, registry: &PinRegistry) -> Result<CommandOutcome> {
        if let Operation::BoundedChangeRows {
            changes,
            max_row_bytes,
            ..
        } = &command.operation
            && let Some(&key) = self.table_keys.get(command.collection)
            && measure_updated_rows(&self.tables[key], changes) > *max_row_bytes
        {
            return Ok(CommandOutcome {
                progress: Progress::RowsTooLarge,
                ..CommandOutcome::new(self.timestamp, None)
            });
        }
        let mut deleted_count = None;
        match self.plan(command)? {
            Plan::NoChange => {}
            Plan::Write(key, plan) => {
                let table = &mut self.tables[key];
                let effects = plan.apply(table, &mut self.preparation, self.timestamp, registry);
                self.effects.derived_bytes += effects.derived_bytes;
                deleted_count = Some(effects.deleted_count);
                self.changed_tables.push(key);
            }
            Plan::Create(name, settings) => self.create_collection(Collection {
                id: CollectionId(self.timestamp),
                name: name.to_owned(),
                settings,
                index_kind: None,
            }),
            Plan::Drop(key) => self.drop_collection(key),
            Plan::SetIndexKind(key, kind) => self.set_index_kind(key, kind),
            Plan::CommitRestore(commit) => self.commit_restore(commit),
            Plan::SetMetadata(update) => self.set_metadata(update),
        }
        Ok(CommandOutcome::new(self.timestamp, deleted_count))
    }

    fn find_table_key(&self, id: CollectionId) -> Option<usize> {
        let entry = self.catalog.find_by_id(id)?;
        Some(self.table_keys[&entry.collection.name])
    }

    fn set_metadata(&mut self, update: MetadataUpdate<'_>) {
        let entries = &mut self.catalog.metadata;
        match update.value {
            Some(value) => {
                let metadata = Metadata {
                    timestamp: self.timestamp,
                    value: value.into(),
                };
                entries.insert_mut(update.key.to_owned(), metadata);
            }
            None => drop(entries.remove_mut(update.key)),
        }
        // An unsupported version stops the node before any reader sees it.
        self.catalog.get_cluster_version();
        self.effects.has_metadata_update = true;
        self.record_catalog();
    }

    fn create_collection(&mut self, collection: Collection) {
        let table = TableWriter::new(collection);
        let collection = Arc::clone(&table.collection);
        self.effects.changes.created.push(Arc::clone(&collection));
        self.effects.inserted_bytes += COLLECTION_OVERHEAD_BYTES;
        self.insert_table(table);
        self.record_event(collection, CatalogChange::Defined);
    }

    fn drop_collection(&mut self, key: usize) {
        let mut table = self.tables.remove(key);
        let collection = Arc::clone(&table.collection);
        self.table_keys.remove(&collection.name);
        self.catalog.remove(&collection);
        self.catalog.rebuild_timestamps.remove_mut(&collection.id);
        self.record_event(
            Arc::clone(&collection),
            CatalogChange::Dropped(table.take_changes()),
        );
        let changes = &mut self.effects.changes;
        changes.updated.retain(|other| other.id != collection.id);
        match changes
            .created
            .iter()
            .position(|other| other.id == collection.id)
        {
            Some(index) => drop(changes.created.remove(index)),
            None => changes.dropped.push(collection.id),
        }
    }

    fn set_index_kind(&mut self, key: usize, index_kind: Option<IndexKind>) {
        let table = &mut self.tables[key];
        Arc::make_mut(&mut table.collection).index_kind = index_kind;
        (self.catalog.rebuild_timestamps).insert_mut(table.collection.id, self.timestamp);
        self.catalog.insert(create_catalog_entry(table));
        let ChangeBatch {
            created, updated, ..
        } = &mut self.effects.changes;
        let collection = Arc::clone(&table.collection);
        match created
            .iter_mut()
            .chain(updated.iter_mut())
            .find(|other| other.id == collection.id)
        {
            Some(reported) => *reported = Arc::clone(&collection),
            None => updated.push(Arc::clone(&collection)),
        }
        self.record_event(collection, CatalogChange::Defined);
    }

    fn record_event(&mut self, collection: Arc<Collection>, change: CatalogChange) {
        self.effects.changes.catalog_events.push(CatalogEvent {
            timestamp: self.timestamp,
            collection,
            change,
        });
        self.record_catalog();
    }

    fn record_catalog(&mut self) {
        self.effects
            .catalogs
            .push((self.timestamp, Arc::new(self.catalog.clone())));
    }

    fn take_effects(&mut self) -> BatchEffects {
        let mut effects = std::mem::take(&mut self.effects);
        effects.changes.timestamp = self.timestamp;
        self.changed_tables.dedup();
        for key in self.changed_tables.drain(..) {
            let Some(table) = self.tables.get_mut(key) else {
                continue;
            };
            let Some(changes) = table.take_changes() else {
                continue;
            };
            effects.inserted_bytes += table.take_inserted_bytes();
            let dimension = table.collection.settings.dimension;
            if has_external_vectors(dimension) {
                effects.external_vector_bytes +=
                    changes.inserted.len() * dimension * size_of::<f32>();
            }
            if !changes.expired.is_empty() {
                self.reclamations.schedule(key, self.timestamp);
            }
            self.prepared_writes.record_changes(&changes);
            effects.changes.tables.push(changes);
        }
        effects
    }

    /// Makes up to `budget` expired slots reusable. This changes nothing that a reader can observe.
    pub fn reclaim(&mut self, registry: &PinRegistry, mut budget: usize) {
        if self.reclamations.is_empty() {
            return;
        }
        let protection = registry.get_protection();
        for key in self
            .reclamations
            .take_due(|timestamp| protection.is_released(timestamp))
        {
            let table = self.tables.get_mut(key);
            if let Some(timestamp) = table.and_then(|table| table.reclaim(&protection, &mut budget))
            {
                self.reclamations.schedule(key, timestamp);
            }
        }
    }

    /// Serves vectors from a checkpoint file. This changes nothing that a reader can observe.
    pub fn move_vectors(&mut self, moves: &VectorMoves, registry: &PinRegistry) {
        if let Some(key) = self.find_table_key(moves.collection) {
            self.tables[key].move_vectors(moves.iter(), moves.timestamp, registry);
            self.reclamations.schedule(key, Timestamp::ZERO);
        }
    }
}

fn create_catalog_entry(table: &TableWriter) -> CatalogEntry {
    CatalogEntry {
        collection: Arc::clone(&table.collection),
        table: Arc::clone(table.get_shared()),
    }
}

fn plan_creation(
    name: &str,
    settings: CollectionSettings,
    existing: Option<CollectionSettings>,
) -> Result<Plan<'_>> {
    validate_collection_name(name)?;
    validate_range("dimension", settings.dimension, 1, MAX_DIMENSION)?;
    match existing {
        None => Ok(Plan::Create(name, settings)),
        Some(existing) if existing == settings => Ok(Plan::NoChange),
        Some(existing) => {
            let message = format!(
                "collection {} exists with dimension {} and metric {}, not dimension {} and metric {}",
                quote(name),
                existing.dimension,
                existing.metric,
                settings.dimension,
                settings.metric
            );
            Err(Error::new(ErrorCode::AlreadyExists, message))
        }
    }
}
