//! Decides and applies the row changes of one command.
//!
//! [`WritePlan::prepare`] makes every check but that of `max_deleted_count`, which [`WritePlan::apply`]
//! makes before its first change, so a write is atomic.
//! The accepting node has already made the checks that need no state. They are repeated
//! here, because the tables and indexes rely on them.

mod cost;
mod parse_job;
mod prefetch;
mod preparation;
mod scope;
mod update;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use tidegate_core::command::{Condition, RowChanges, Upsert, Write};
use tidegate_core::limits::MAX_ATTRIBUTES_BYTES;
use tidegate_core::validation::{quote, validate_range, validate_row_vector, validate_stored_id};
use tidegate_core::{ClusterVersion, Error, ErrorCode, Result, Timestamp};
use tidegate_filter::{Filter, Scope};

pub(crate) use self::cost::measure_updated_rows;
pub(crate) use self::preparation::Preparation;
use self::preparation::find_current;
use self::update::{compute_attributes, stage_update};
use crate::filter_matcher::FilterMatcher;
use crate::pins::PinRegistry;
use crate::table::{FilterMatches, FilterScan, PREFETCH_GROUP_SIZE, TableWriter, prefetch_rows};
use crate::{Collection, exit_on_uninterpretable_entry};

/// Replaying a filter on one slot takes about as long as replaying this many bytes of upserts.
const FILTER_SCAN_BYTES_PER_SLOT: usize = 16;

/// The result of [`FilterMatcher::take_long_matches`] for each filter of a write.
pub(crate) type LongMatches = [Vec<u64>; 4];

/// The parsed filters of a write.
pub(crate) struct WriteFilters {
    version: ClusterVersion,
    delete_filter: Option<FilterMatcher>,
    delete_if: Option<FilterMatcher>,
    /// Passes the rows that the write may name in its conditions.
    scope: Option<FilterMatcher>,
    /// Passes those that it may change.
    write_scope: Option<FilterMatcher>,
}

impl WriteFilters {
    /// `version` is the one that the log has recorded before the command. The accepting node has
    /// parsed the filters at that version, so a failure means that it runs a later release.
    fn parse(changes: &RowChanges<'_>, version: ClusterVersion) -> Result<Self> {
        if changes.has_version_1_semantics {
            return Self::parse_at_version(changes, ClusterVersion::V1);
        }
        // Version 3 accepts every filter of version 2, with the same meaning.
        Self::parse_at_version(changes, version.max(ClusterVersion::V3))
            .inspect_err(|error| exit_on_uninterpretable_entry(&error.message))
    }

    fn parse_at_version(changes: &RowChanges<'_>, version: ClusterVersion) -> Result<Self> {
        let RowChanges {
            delete_filter,
            delete_if,
            scope,
            ..
        } = *changes;
        let create_matcher = |json| Filter::parse_at_version(json, version).map(FilterMatcher::new);
        let parsed_scope = scope.map(Scope::parse).transpose()?;
        let create_write_matcher = |json| {
            create_matcher(json).map(|matcher| matcher.exclude_shared_rows(parsed_scope.as_ref()))
        };
        Ok(Self {
            version,
            delete_filter: delete_filter.map(create_write_matcher).transpose()?,
            write_scope: scope.map(create_write_matcher).transpose()?,
            delete_if: delete_if.map(create_matcher).transpose()?,
            scope: scope.map(create_matcher).transpose()?,
        })
    }

    /// Returns the filter that no updated row may match.
    fn get_update_filter(&self) -> Option<&FilterMatcher> {
        (self.delete_filter.as_ref()).filter(|_| self.version > ClusterVersion::V1)
    }

    /// The order is part of the format of [`LongMatches`].
    fn list_matchers(&self) -> [Option<&FilterMatcher>; 4] {
        [
            &self.delete_filter,
            &self.delete_if,
            &self.scope,
            &self.write_scope,
        ]
        .map(Option::as_ref)
    }

    pub fn take_long_matches(&self) -> LongMatches {
        (self.list_matchers())
            .map(|matcher| matcher.map_or(Vec::new(), FilterMatcher::take_long_matches))
    }

    pub fn set_first_matches(&self, matches: LongMatches) {
        for (matcher, keys) in self.list_matchers().into_iter().zip(matches) {
            matcher.inspect(|matcher| matcher.set_first_matches(keys));
        }
    }
}

/// The new version of a row whose attributes are updated.
struct UpdatedRow<'a> {
    id: &'a str,
    /// Absent if the preparation has staged the version.
    attributes: Option<String>,
}

/// A write that passed all checks against the current state of its table.
pub(crate) struct WritePlan<'a> {
    upserts: &'a [Upsert<'a>],
    deletes: &'a [&'a str],
    /// The conditional deletes whose row matches.
    matched_deletes: Vec<&'a str>,
    updated_rows: Vec<UpdatedRow<'a>>,
    max_deleted_count: Option<u32>,
    filters: Option<Arc<WriteFilters>>,
}

/// What applying a write did.
pub(crate) struct WriteEffects {
    pub deleted_count: u32,
    /// The size of the row versions that updates derived from stored rows.
    pub derived_bytes: usize,
    /// The size of upserts that take as long to replay as the filter scans.
    pub scan_cost_bytes: usize,
}

impl<'a> WritePlan<'a> {
    /// `preparation` is empty unless the write was staged. [`apply`](Self::apply) needs the same one.
    /// The filters get the meaning of the cluster version that `get_version` returns.
    #[inline]
    pub fn prepare(
        table: &TableWriter,
        changes: &'a RowChanges<'_>,
        get_version: impl FnOnce() -> ClusterVersion,
        preparation: &Preparation,
    ) -> Result<Self> {
        // An outcome query has version 1 semantics, and its refusal must be recorded.
        if changes.tenant_attribute != table.collection.tenant_attribute.as_deref()
            && !changes.has_version_1_semantics
        {
            return Err(Error::tenant_attribute_changed());
        }
        if changes.is_plain() {
            return Self::prepare_write(table, &changes.write, preparation);
        }
        let filters = match &preparation.filters {
            Some(filters) => Arc::clone(filters),
            None => Arc::new(WriteFilters::parse(changes, get_version())?),
        };
        Self::prepare_with_filters(table, changes, filters, preparation)
    }

    #[inline]
    fn prepare_write(
        table: &TableWriter,
        write: &'a Write<'_>,
        preparation: &Preparation,
    ) -> Result<Self> {
        for (index, upsert) in write.upserts.iter().enumerate() {
            if preparation.upserts.get(index).is_none_or(Option::is_none) {
                validate_upsert(index, upsert, &table.collection)?;
            }
        }
        validate_distinct_ids(iterate_ids(write))?;
        Ok(Self {
            upserts: &write.upserts,
            deletes: &write.deletes,
            matched_deletes: Vec::new(),
            updated_rows: Vec::new(),
            max_deleted_count: None,
            filters: None,
        })
    }

    fn prepare_with_filters(
        table: &TableWriter,
        changes: &'a RowChanges<'_>,
        filters: Arc<WriteFilters>,
        preparation: &Preparation,
    ) -> Result<Self> {
        let conditional_deletes = &changes.conditional_deletes[..];
        let mut plan = Self::prepare_write(table, &changes.write, preparation)?;
        if !changes.updates.is_empty() || !conditional_deletes.is_empty() {
            validate_distinct_ids(
                iterate_ids(&changes.write)
                    .chain(changes.updates.iter().map(|update| update.id))
                    .chain(conditional_deletes.iter().copied()),
            )?;
        }
        if let Some(scope) = &filters.write_scope {
            let ids = scope::iterate_changed_ids(changes);
            scope::check_changed_rows(table, ids, scope, preparation)?;
        }
        for (index, condition) in changes.conditions.iter().enumerate() {
            prefetch_group(table, &changes.conditions, index, |condition| condition.id);
            // The caller checks the others.
            if condition.collection.is_none() {
                check_condition(index, condition, table, filters.scope.as_ref())?;
            }
        }
        for (index, update) in changes.updates.iter().enumerate() {
            prefetch_group(table, &changes.updates, index, |update| update.id);
            let row = table.find_live_row(update.id);
            let attributes = match find_current(&preparation.updates, index, row) {
                Some(_) => None,
                None => Some(compute_attributes(
                    &table.collection,
                    index,
                    update,
                    row,
                    &filters,
                )?),
            };
            plan.updated_rows.push(UpdatedRow {
                id: update.id,
                attributes,
            });
        }
        for (index, &id) in conditional_deletes.iter().enumerate() {
            prefetch_group(table, conditional_deletes, index, |id| id);
            let row = table.find_live_row(id);
            let test_row = || {
                row.zip(filters.delete_if.as_ref())
                    .is_some_and(|(row, matcher)| matcher.matches(row, &mut Duration::default()))
            };
            if find_current(&preparation.deletes, index, row)
                .copied()
                .unwrap_or_else(test_row)
            {
                plan.matched_deletes.push(id);
            }
        }
        plan.max_deleted_count = changes.max_deleted_count;
        plan.filters = Some(filters);
        Ok(plan)
    }

    pub fn get_scope(&self) -> Option<&FilterMatcher> {
        self.filters.as_ref()?.scope.as_ref()
    }

    /// Returns the rows that match `delete_filter`, if the write has one.
    #[inline]
    fn find_filter_matches(
        &self,
        table: &TableWriter,
        preparation: &mut Preparation,
        registry: &PinRegistry,
    ) -> Option<FilterMatches> {
        let matcher = self.filters.as_ref()?.delete_filter.as_ref()?;
        let start_scan = || FilterScan::start(table, matcher, Duration::MAX, registry);
        let scan = preparation.scan.take().unwrap_or_else(start_scan);
        Some(scan.finish(table, matcher))
    }

    /// Returns `FAILED_PRECONDITION` if `filter_matches` and the deletes by id are over `max_count` rows.
    fn check_deleted_count(
        &self,
        table: &TableWriter,
        filter_matches: Option<&FilterMatches>,
        max_count: u32,
    ) -> Result<()> {
        let ids = self.deletes.iter().chain(&self.matched_deletes);
        let mut slots = Vec::from_iter(ids.filter_map(|id| table.find_live_slot(id)));
        if let Some(matches) = filter_matches {
            slots.extend(matches.iter_live_slots(table));
        }
        // It merges the few ascending runs of a scan in linear time.
        slots.sort();
        slots.dedup();
        if slots.len() <= max_count as usize {
            return Ok(());
        }
        let message = format!(
            "max_deleted_count is {max_count}, but the write's deleted_count would be {}",
            slots.len()
        );
        Err(Error::new(ErrorCode::FailedPrecondition, message))
    }

    #[inline]
    pub fn apply(
        self,
        table: &mut TableWriter,
        preparation: &mut Preparation,
        timestamp: Timestamp,
        registry: &PinRegistry,
    ) -> Result<WriteEffects> {
        let filter_matches = self.find_filter_matches(table, preparation, registry);
        if let Some(max_count) = self.max_deleted_count {
            self.check_deleted_count(table, filter_matches.as_ref(), max_count)?;
        }
        let (mut derived_bytes, mut scan_cost_bytes, row_count) = (0, 0, table.get_row_count());
        // At cluster version 1, the filter can delete the row whose vector an update keeps.
        let mut updated_slots = Vec::with_capacity(self.updated_rows.len());
        for (index, row) in self.updated_rows.iter().enumerate() {
            prefetch_group(table, &self.updated_rows, index, |row| row.id);
            let slot = match &row.attributes {
                Some(attributes) => stage_update(table, row.id, attributes),
                None => {
                    preparation.updates[index]
                        .take()
                        .expect("the plan found it")
                        .value
                }
            };
            derived_bytes += slot.size_bytes;
            updated_slots.push(slot);
        }
        if let Some(matches) = filter_matches {
            matches.delete_rows(table, timestamp);
            // A replay can precede the indexes, and then scans every slot.
            scan_cost_bytes =
                table.get_shared().slots.get_slot_count() as usize * FILTER_SCAN_BYTES_PER_SLOT;
        }
        for ids in self
            .deletes
            .chunks(PREFETCH_GROUP_SIZE)
            .chain(self.matched_deletes.chunks(PREFETCH_GROUP_SIZE))
        {
            if ids.len() > 1 {
                prefetch_rows(ids.iter().map(|&id| (&*table, id)));
            }
            ids.iter().for_each(|id| table.delete(id, timestamp));
        }
        let deleted_count = (row_count - table.get_row_count()) as u32;
        let mut staged_upserts = preparation.upserts.iter_mut();
        for upserts in self.upserts.chunks(PREFETCH_GROUP_SIZE) {
            if upserts.len() > 1 {
                prefetch_rows(upserts.iter().map(|upsert| (&*table, upsert.id)));
            }
            for &upsert in upserts {
                match staged_upserts.next().and_then(Option::take) {
                    Some(slot) => table.commit_row(upsert.id, slot, timestamp),
                    None => table.upsert(upsert, timestamp),
                }
            }
        }
        for (index, slot) in updated_slots.into_iter().enumerate() {
            prefetch_group(table, &self.updated_rows, index, |row| row.id);
            table.commit_row(self.updated_rows[index].id, slot, timestamp);
        }
        Ok(WriteEffects {
            deleted_count,
            derived_bytes,
            scan_cost_bytes,
        })
    }
}

/// Prefetches the rows of the group of `items` that starts at `index`, if one starts there.
fn prefetch_group<'a, T>(
    table: &'a TableWriter,
    items: &[T],
    index: usize,
    get_id: impl Fn(&T) -> &'a str,
) {
    if index.is_multiple_of(PREFETCH_GROUP_SIZE) {
        let group = items[index..].iter().take(PREFETCH_GROUP_SIZE);
        prefetch_rows(group.map(|item| (table, get_id(item))));
    }
}

/// Returns the ids of the upserts, then those of the deletes.
#[inline]
pub(crate) fn iterate_ids<'a>(write: &'a Write<'_>) -> impl Iterator<Item = &'a str> {
    write
        .upserts
        .iter()
        .map(|upsert| upsert.id)
        .chain(write.deletes.iter().copied())
}

#[inline]
pub(crate) fn validate_upsert(
    index: usize,
    upsert: &Upsert<'_>,
    collection: &Collection,
) -> Result<()> {
    let id_field = format_args!("upserts[{index}].id");
    validate_stored_id(id_field, upsert.id, collection.has_tenants())?;
    let attribute_bytes = upsert.attributes.len();
    validate_range(
        format_args!("upserts[{index}].attributes size in bytes"),
        attribute_bytes,
        0,
        MAX_ATTRIBUTES_BYTES,
    )?;
    validate_row_vector(
        format_args!("upserts[{index}].vector"),
        upsert,
        collection.settings,
    )
}

#[inline]
fn validate_distinct_ids<'a>(ids: impl Iterator<Item = &'a str>) -> Result<()> {
    let id_count = ids.size_hint().1.unwrap_or(2);
    if id_count < 2 {
        return Ok(());
    }
    // The hash is keyed, because the caller chooses the ids.
    let mut seen_ids = HashSet::with_capacity(id_count);
    for id in ids {
        if !seen_ids.insert(id) {
            return Err(Error::invalid_argument(format!(
                "id {} is named twice in one write",
                quote(id)
            )));
        }
    }
    Ok(())
}

pub(crate) fn check_condition(
    index: usize,
    condition: &Condition<'_>,
    table: &TableWriter,
    scope: Option<&FilterMatcher>,
) -> Result<()> {
    let row = table.find_live_row(condition.id);
    scope::check_row(table, row, scope)?;
    let actual = row.map_or(Timestamp::ZERO, |row| row.commit_timestamp);
    if actual == condition.commit_timestamp {
        return Ok(());
    }
    let describe = |timestamp| match timestamp {
        Timestamp::ZERO => "absent".to_owned(),
        _ => format!("at commit_timestamp {timestamp}"),
    };
    let collection = condition
        .collection
        .map(|name| format!(" of collection {}", quote(name)));
    let message = format!(
        "conditions[{index}] requires row {}{} to be {}, but it is {}",
        table.collection.quote_id(condition.id),
        collection.unwrap_or_default(),
        describe(condition.commit_timestamp),
        describe(actual),
    );
    Err(Error::new(ErrorCode::FailedPrecondition, message))
}
