//! The replicated state and its transition function. Nothing here reads a clock or performs I/O.

mod aliases;
mod keys;
mod placeholders;
mod replay;
mod resolved;
mod restore;
mod staged;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use slab::Slab;
use tidegate_core::command::restore::{RestoreCommit, RestoredAlias};
use tidegate_core::command::{
    CollectionDefinition, CommandOutcome, Condition, Operation, StagingProgress,
};
use tidegate_core::limits::MAX_DIMENSION;
use tidegate_core::validation::{quote, validate_collection_name, validate_range};
use tidegate_core::{
    CollectionId, CollectionSettings, Command, Error, ErrorCode, IndexKind, Result, Timestamp,
};

pub(crate) use self::staged::is_staged_part;
use crate::catalog::{Catalog, CatalogEntry};
use crate::deduplication::{DeduplicationWindow, RequestId, StoredOutcome};
use crate::first_results::FirstResults;
use crate::metadata::check_update;
use crate::pins::PinRegistry;
use crate::schedule::TableSchedule;
use crate::table::{
    COLLECTION_OVERHEAD_BYTES, PREFETCH_GROUP_SIZE, SlotWords, TableWriter, prefetch_rows,
};
use crate::write::{Preparation, WritePlan, check_condition, iterate_ids, measure_updated_rows};
use crate::{CatalogChange, CatalogEvent, ChangeBatch, Collection, Metadata};

/// [`Timestamp::MAX`] is reserved as the expiry of live versions. This limit leaves room for 2^62
/// commands after the largest proposal.
const MAX_PROPOSED_TIMESTAMP: Timestamp = Timestamp(3 << 62);

/// The effect of a command that passed all checks. Tables are named by their key in the slab.
enum Plan<'a> {
    NoChange,
    Create(&'a str, CollectionSettings, &'a CollectionDefinition),
    SetTextAttributes(usize, &'a [String]),
    Drop(usize),
    SetIndexKind(usize, Option<IndexKind>),
    Write(usize, WritePlan<'a>),
    /// `None` removes the key.
    SetMetadata(String, Option<&'a [u8]>),
    CommitRestore(&'a RestoreCommit<'a>, &'a [RestoredAlias<'a>]),
    MoveAlias(&'a str, Option<usize>),
}

/// What a batch hands to readers.
#[derive(Default)]
pub(crate) struct BatchEffects {
    pub changes: ChangeBatch,
    /// Each new catalog with the timestamp from which it holds.
    pub catalogs: Vec<(Timestamp, Arc<Catalog>)>,
    /// The size of the row versions that updates derived from stored rows.
    pub derived_bytes: usize,
    /// The size of upserts that take as long to replay as the filter scans.
    pub scan_cost_bytes: usize,
    /// The size of the new vectors and attributes that stay on the heap until a checkpoint has written them.
    pub external_bytes: usize,
    /// The size of the new row versions, plus the overhead of new collections.
    pub inserted_bytes: usize,
    pub has_metadata_update: bool,
}

#[derive(Default)]
pub(crate) struct State {
    pub timestamp: Timestamp,
    pub catalog: Catalog,
    /// Shared with the [`Store`](crate::Store). It is never locked while a command is planned or applied.
    pub requests: Arc<Mutex<DeduplicationWindow>>,
    /// See [`crate::StoreWriter::set_divergent`].
    pub is_divergent: bool,
    /// See [`crate::StoreWriter::set_sole_member`].
    pub is_sole_member: bool,
    pub first_results: FirstResults,
    tables: Slab<TableWriter>,
    table_keys: BTreeMap<String, usize>,
    /// The keys of the tables that the current batch wrote, with repetitions.
    changed_tables: Vec<usize>,
    reclamations: TableSchedule,
    effects: BatchEffects,
    placeholders: placeholders::Placeholders,
    prepared_writes: staged::PreparedWrites,
    /// Empty, except while a staged write commits.
    preparation: Preparation,
}

impl State {
    pub fn find_table_writer(&self, id: CollectionId) -> Option<&TableWriter> {
        let name = &self.catalog.find_by_id(id)?.collection.name;
        Some(&self.tables[*self.table_keys.get(name)?])
    }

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
        mut on_success: impl FnMut(&Command<'_>, &str),
    ) -> (Vec<Result<CommandOutcome>>, BatchEffects) {
        let previous = self.timestamp;
        let proposed = self.requests.lock().start_batch(
            proposed.min(MAX_PROPOSED_TIMESTAMP),
            previous,
            self.catalog.get_cluster_version(),
        );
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
                        Operation::Staged(staged) => self.apply_staged(command, staged, registry),
                        _ => self.apply_at_most_once(command, registry),
                    }
                    .inspect(|_| {
                        on_success(command, self.catalog.resolve_alias(command.collection))
                    }),
                    Err(error) => Err(error.clone()),
                });
            }
        }
        self.timestamp = proposed.max(self.timestamp);
        if !self.requests.lock().has_wall_clock()
            && self.catalog.get_cluster_version() >= tidegate_core::ClusterVersion::V2
        {
            self.requests.lock().enable_wall_clock(previous);
        }
        self.requests.lock().advance(self.timestamp);
        self.expire_staged_writes();
        (results, self.take_effects())
    }

    /// Overlaps the cache misses of different commands. A large write prefetches its own rows.
    fn prefetch_single_rows(&self, commands: &[Result<Command<'_>>]) {
        prefetch_rows(commands.iter().flatten().filter_map(|command| {
            let Operation::ChangeRows(changes) = &command.operation else {
                return None;
            };
            Some((
                &self.tables[self.find_key(command.collection)?],
                iterate_ids(&changes.write).next()?,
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
        let requests = self.requests.lock();
        let is_remembered = requests.is_remembered(id, timestamp);
        if is_remembered && let Some(outcome) = requests.find(id) {
            drop(requests);
            return self.repeat_outcome(command, id, outcome);
        }
        let window_check = requests.check_window(id, timestamp);
        drop(requests);
        let result = window_check.and_then(|()| self.apply(command, registry));
        let is_undecided = match &result {
            Ok(outcome) => outcome.progress == StagingProgress::RowsTooLarge,
            Err(error) => error.code == ErrorCode::Unavailable,
        };
        if is_remembered && !is_undecided {
            let (error_code, deleted_count) = match &result {
                _ if self.is_divergent => (Some(ErrorCode::OutcomeUnknown), None),
                Ok(outcome) => (None, outcome.deleted_count),
                Err(error) => (Some(error.code), None),
            };
            self.requests.lock().insert(
                id,
                StoredOutcome {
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
    pub fn repeat_outcome(
        &self,
        command: &Command<'_>,
        id: RequestId,
        outcome: StoredOutcome,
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
        let window_check = self.requests.lock().check_window(id, outcome.timestamp);
        let current_error = match command.operation {
            Operation::Staged(_) => window_check.err(),
            _ => window_check.and_then(|()| self.plan(command)).err(),
        };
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
        let existing_key = self.find_key(name);
        let get_key = || existing_key.ok_or_else(|| Error::collection_not_found(name));
        let get_existing = || existing_key.map(|key| &*self.tables[key].collection);
        match &command.operation {
            Operation::ChangeRows(changes) => {
                let key = get_key()?;
                let get_version = || self.catalog.get_cluster_version();
                let plan =
                    WritePlan::prepare(&self.tables[key], changes, get_version, &self.preparation)?;
                self.check_other_collections(&changes.conditions, &plan)?;
                Ok(Plan::Write(key, plan))
            }
            Operation::Staged(_) => unreachable!("a staged write commits as ChangeRows"),
            Operation::DefineCollection(definition) => {
                match (definition.settings, &definition.text_attributes) {
                    (Some(settings), _) => {
                        plan_creation(name, settings, definition, get_existing())
                    }
                    (None, Some(names)) => get_key().map(|key| Plan::SetTextAttributes(key, names)),
                    (None, None) => get_key().map(|_| Plan::NoChange),
                }
            }
            Operation::DropCollection => {
                let consequence = "delete the alias, or the collection by its own name";
                self.refuse_alias(name, ErrorCode::FailedPrecondition, consequence)?;
                get_key().map(Plan::Drop)
            }
            Operation::SetAlias(alias) => {
                let key = get_key()?;
                self.check_alias(key, alias)?;
                // An API key that lists only an alias must not keep its collection after it has moved.
                let consequence = "collection must be the collection's own name";
                self.refuse_alias(name, ErrorCode::FailedPrecondition, consequence)?;
                Ok(Plan::MoveAlias(alias, Some(key)))
            }
            Operation::DeleteAlias => match self.catalog.find_by_alias(name) {
                Some(_) => Ok(Plan::MoveAlias(name, None)),
                None => {
                    let message = format!("alias {} does not exist", quote(name));
                    Err(Error::new(ErrorCode::NotFound, message))
                }
            },
            Operation::SetIndexKind(kind) => get_key().map(|key| Plan::SetIndexKind(key, *kind)),
            Operation::CommitRestore(commit, aliases) => {
                self.check_restore(commit, aliases)?;
                Ok(Plan::CommitRestore(commit, aliases))
            }
            Operation::SetMetadata(update) => {
                check_update(update, self.catalog.metadata.get(update.key))?;
                Ok(Plan::SetMetadata(update.key.to_owned(), update.value))
            }
            Operation::SetKey(value) => self.plan_key_change(name, *value),
        }
    }

    #[inline]
    fn apply(&mut self, command: &Command<'_>, registry: &PinRegistry) -> Result<CommandOutcome> {
        match &command.operation {
            Operation::ChangeRows(changes)
                if !(changes.is_plain() || changes.has_version_1_semantics)
                    && self.is_recording_results() =>
            {
                self.apply_with_first_result(command, changes, registry)
            }
            _ => self.apply_command(command, registry),
        }
    }

    fn create_too_large_outcome(&self) -> CommandOutcome {
        CommandOutcome {
            progress: StagingProgress::RowsTooLarge,
            ..CommandOutcome::new(self.timestamp, None)
        }
    }

    #[inline]
    fn apply_command(
        &mut self,
        command: &Command<'_>,
        registry: &PinRegistry,
    ) -> Result<CommandOutcome> {
        if let Operation::ChangeRows(changes) = &command.operation
            && let Some(max_row_bytes) = changes.max_row_bytes
            && let Some(key) = self.find_key(command.collection)
            && measure_updated_rows(&self.tables[key], changes) > max_row_bytes
        {
            return Ok(self.create_too_large_outcome());
        }
        if self.may_have_lost_strings() {
            self.report_uncertain_write(command);
        }
        let mut deleted_count = None;
        match self.plan(command)? {
            Plan::NoChange => {}
            Plan::Write(key, plan) => {
                let table = &mut self.tables[key];
                let effects = plan.apply(table, &mut self.preparation, self.timestamp, registry)?;
                self.effects.derived_bytes += effects.derived_bytes;
                self.effects.scan_cost_bytes += effects.scan_cost_bytes;
                deleted_count = Some(effects.deleted_count);
                self.changed_tables.push(key);
            }
            Plan::Create(name, settings, definition) => self.create_collection(Collection {
                id: CollectionId(self.timestamp),
                name: name.to_owned(),
                settings,
                index_kind: None,
                text_attributes: definition.text_attributes.clone().unwrap_or_default(),
                aliases: Vec::new(),
                tenant_attribute: definition.tenant_attribute.clone(),
            }),
            Plan::SetTextAttributes(key, names) => self.set_text_attributes(key, names),
            Plan::Drop(key) => self.drop_collection(key),
            Plan::SetIndexKind(key, kind) => self.set_index_kind(key, kind),
            Plan::CommitRestore(commit, aliases) => self.commit_restore(commit, aliases),
            Plan::MoveAlias(alias, target) => self.move_alias(alias, target),
            Plan::SetMetadata(key, value) => self.set_metadata(key, value),
        }
        Ok(CommandOutcome::new(self.timestamp, deleted_count))
    }

    /// Checks those of `conditions` that name a collection.
    fn check_other_collections(
        &self,
        conditions: &[Condition<'_>],
        plan: &WritePlan<'_>,
    ) -> Result<()> {
        for (index, condition) in conditions.iter().enumerate() {
            let Some(name) = condition.collection else {
                continue;
            };
            let key = self.find_key(name).ok_or_else(|| {
                let cause = Error::collection_not_found(name);
                Error::new(
                    cause.code,
                    format!("conditions[{index}]: {}", cause.message),
                )
            })?;
            if condition.has_foreign_tenant != self.tables[key].collection.has_tenants() {
                return Err(Error::tenant_attribute_changed());
            }
            check_condition(index, condition, &self.tables[key], plan.get_scope())?;
        }
        Ok(())
    }

    /// Returns the key of the table that has `name` as its name or as an alias.
    #[inline]
    fn find_key(&self, name: &str) -> Option<usize> {
        self.table_keys
            .get(self.catalog.resolve_alias(name))
            .copied()
    }

    fn find_table_key(&self, id: CollectionId) -> Option<usize> {
        let entry = self.catalog.find_by_id(id)?;
        Some(self.table_keys[&entry.collection.name])
    }

    fn set_metadata(&mut self, key: String, value: Option<&[u8]>) {
        let entries = &mut self.catalog.metadata;
        match value {
            Some(value) => {
                let metadata = Metadata {
                    timestamp: self.timestamp,
                    value: value.into(),
                };
                entries.insert_mut(key, metadata);
            }
            None => drop(entries.remove_mut(&key)),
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
        self.catalog
            .rebuild_timestamps
            .insert_mut(table.collection.id, self.timestamp);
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

    fn set_text_attributes(&mut self, key: usize, names: &[String]) {
        let table = &mut self.tables[key];
        if table.collection.text_attributes == names {
            return;
        }
        Arc::make_mut(&mut table.collection).text_attributes = names.to_vec();
        self.catalog.insert(create_catalog_entry(table));
        let collection = Arc::clone(&table.collection);
        self.record_event(collection, CatalogChange::TextAttributesSet);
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
            effects.external_bytes += table.take_external_bytes();
            if !changes.expired.is_empty() {
                self.reclamations.schedule(key, self.timestamp);
            }
            self.prepared_writes.record_changes(&changes);
            effects.changes.tables.push(changes);
        }
        self.discard_excess_preparations();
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

    /// Lets [`reclaim`](Self::reclaim) free what a checkpoint has replaced in the table `id`.
    pub fn schedule_reclamation(&mut self, id: CollectionId) {
        if let Some(key) = self.find_table_key(id) {
            self.reclamations.schedule(key, Timestamp::ZERO);
        }
    }

    /// Returns the slots of each table that were filled or expired since the last call.
    pub fn take_unsaved_slots(&mut self) -> Vec<(CollectionId, SlotWords)> {
        let tables = self.tables.iter_mut();
        tables
            .filter_map(|(_, table)| Some((table.collection.id, table.take_unsaved_slots()?)))
            .collect()
    }
}

fn create_catalog_entry(table: &TableWriter) -> CatalogEntry {
    CatalogEntry {
        collection: Arc::clone(&table.collection),
        table: Arc::clone(table.get_shared()),
    }
}

/// Empty `text_attributes` agree with those of any `existing` collection, so that a program which
/// creates its collection at every start keeps working after the list was changed.
fn plan_creation<'a>(
    name: &'a str,
    settings: CollectionSettings,
    definition: &'a CollectionDefinition,
    existing: Option<&Collection>,
) -> Result<Plan<'a>> {
    validate_collection_name(name)?;
    validate_range("dimension", settings.dimension, 1, MAX_DIMENSION)?;
    if let Some(existing) = existing
        && existing.tenant_attribute != definition.tenant_attribute
    {
        let describe = |name: &Option<String>| name.as_deref().map_or("none".to_owned(), quote);
        let message = format!(
            "collection {} exists with tenant_attribute {}, not {}",
            quote(name),
            describe(&existing.tenant_attribute),
            describe(&definition.tenant_attribute)
        );
        return Err(Error::new(ErrorCode::AlreadyExists, message));
    }
    let text_attributes = definition.text_attributes.as_deref().unwrap_or_default();
    if let Some(existing) = existing.filter(|_| !text_attributes.is_empty())
        && BTreeSet::from_iter(&existing.text_attributes) != BTreeSet::from_iter(text_attributes)
    {
        let message = format!(
            "collection {} exists with text_attributes {}, not {}; PATCH changes them",
            quote(name),
            quote(&existing.text_attributes.join(", ")),
            quote(&text_attributes.join(", "))
        );
        return Err(Error::new(ErrorCode::AlreadyExists, message));
    }
    match existing.map(|collection| collection.settings) {
        None => Ok(Plan::Create(name, settings, definition)),
        Some(existing) if existing == settings => Ok(Plan::NoChange),
        Some(existing) => {
            let message = format!(
                "collection {} exists with {existing}, not {settings}",
                quote(name)
            );
            Err(Error::new(ErrorCode::AlreadyExists, message))
        }
    }
}
