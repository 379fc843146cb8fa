//! Decides and applies the row changes of one command.
//!
//! [`WritePlan::prepare`] makes every check, and [`WritePlan::apply`] cannot fail, so a write is
//! atomic. The accepting node has already made the checks that need no state. They are repeated
//! here, because the tables and indexes rely on them.

use std::collections::BTreeMap;

use hashbrown::HashTable;
use serde_json::value::RawValue;
use tidegate_core::command::{AttributeUpdate, Condition, ConditionalWrite, Upsert, Write};
use tidegate_core::limits::{MAX_ATTRIBUTES_BYTES, MAX_COMPONENT_MAGNITUDE};
use tidegate_core::validation::{
    quote, validate_id, validate_range, validate_vector, validate_vector_for_collection,
};
use tidegate_core::{CollectionSettings, Error, ErrorCode, Result, RowKey, Timestamp};
use tidegate_filter::Filter;

use crate::filter_matcher::FilterMatcher;
use crate::pins::PinRegistry;
use crate::table::{PREFETCH_GROUP_SIZE, TableWriter, prefetch_rows};

/// Replaying a filter on one slot takes about as long as replaying this many bytes of upserts.
const FILTER_SCAN_BYTES_PER_SLOT: usize = 16;

/// Testing more candidates than one for this many slots is no faster than testing every slot.
const MIN_SLOTS_PER_CANDIDATE: usize = 2;

/// The new version of a row whose attributes are updated.
struct UpdatedRow<'a> {
    id: &'a str,
    vector: Vec<f32>,
    attributes: String,
}

/// A write that passed all checks against the current state of its table.
pub(crate) struct WritePlan<'a> {
    upserts: &'a [Upsert<'a>],
    deletes: &'a [&'a str],
    updated_rows: Vec<UpdatedRow<'a>>,
    delete_filter: Option<Box<FilterMatcher>>,
}

impl<'a> WritePlan<'a> {
    #[inline]
    pub fn prepare(table: &TableWriter, write: &'a Write<'_>) -> Result<Self> {
        for (index, upsert) in write.upserts.iter().enumerate() {
            validate_upsert(index, upsert, table.collection.settings)?;
        }
        validate_distinct_ids(iterate_ids(write))?;
        Ok(Self {
            upserts: &write.upserts,
            deletes: &write.deletes,
            updated_rows: Vec::new(),
            delete_filter: None,
        })
    }

    pub fn prepare_conditional(
        table: &TableWriter,
        write: &'a ConditionalWrite<'_>,
    ) -> Result<Self> {
        let mut plan = Self::prepare(table, &write.write)?;
        if !write.updates.is_empty() {
            validate_distinct_ids(
                iterate_ids(&write.write).chain(write.updates.iter().map(|update| update.id)),
            )?;
        }
        plan.delete_filter = write
            .delete_filter
            .map(|json| Filter::parse_at_version(json, tidegate_core::ClusterVersion::V1))
            .transpose()?
            .map(|filter| Box::new(FilterMatcher::new(filter)));
        for (index, condition) in write.conditions.iter().enumerate() {
            prefetch_group(table, &write.conditions, index, |condition| condition.id);
            check_condition(index, condition, table)?;
        }
        for (index, update) in write.updates.iter().enumerate() {
            prefetch_group(table, &write.updates, index, |update| update.id);
            plan.updated_rows
                .push(prepare_update(index, update, table)?);
        }
        Ok(plan)
    }

    /// Returns the work beyond that which the command's size suggests, as a number of bytes.
    #[inline]
    pub fn apply(
        self,
        table: &mut TableWriter,
        timestamp: Timestamp,
        registry: &PinRegistry,
    ) -> usize {
        let mut derived_bytes = 0;
        if let Some(filter) = &self.delete_filter {
            let slot_count = table.get_shared().slots.get_slot_count() as usize;
            let max_count = slot_count / MIN_SLOTS_PER_CANDIDATE;
            let candidates = registry.list_listeners().iter().find_map(|listener| {
                listener.select_slots(table.collection.id, filter.get_filter(), max_count)
            });
            table.delete_matching(
                candidates,
                |attributes| filter.matches(attributes),
                timestamp,
            );
            // A replay can precede the indexes, and then scans every slot.
            derived_bytes += slot_count * FILTER_SCAN_BYTES_PER_SLOT;
        }
        for upserts in self.upserts.chunks(PREFETCH_GROUP_SIZE) {
            if upserts.len() > 1 {
                prefetch_rows(upserts.iter().map(|upsert| (&*table, upsert.id)));
            }
            upserts
                .iter()
                .for_each(|&upsert| table.upsert(upsert, timestamp));
        }
        for ids in self.deletes.chunks(PREFETCH_GROUP_SIZE) {
            if ids.len() > 1 {
                prefetch_rows(ids.iter().map(|&id| (&*table, id)));
            }
            ids.iter().for_each(|id| table.delete(id, timestamp));
        }
        for (index, row) in self.updated_rows.iter().enumerate() {
            prefetch_group(table, &self.updated_rows, index, |row| row.id);
            let upsert = Upsert::new(row.id, &row.vector, &row.attributes);
            table.upsert(upsert, timestamp);
            derived_bytes += upsert.vector.len() + upsert.attributes.len();
        }
        derived_bytes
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
    settings: CollectionSettings,
) -> Result<()> {
    validate_id(format_args!("upserts[{index}].id"), upsert.id)?;
    let attribute_bytes = upsert.attributes.len();
    validate_range(
        format_args!("upserts[{index}].attributes size in bytes"),
        attribute_bytes,
        0,
        MAX_ATTRIBUTES_BYTES,
    )?;
    let field = format_args!("upserts[{index}].vector");
    if !upsert.vector.len().is_multiple_of(size_of::<f32>()) {
        let size_bytes = upsert.vector.len();
        return Err(Error::invalid_argument(format!(
            "{field} size must be a multiple of 4 bytes, got {size_bytes}"
        )));
    }
    validate_vector_for_collection(field, upsert.iter_components(), settings)?;
    // A fold without an early exit is vectorized.
    let is_in_range =
        |all: bool, component: f32| all & (component.abs() <= MAX_COMPONENT_MAGNITUDE);
    if upsert.iter_components().fold(true, is_in_range) {
        return Ok(());
    }
    validate_vector(field, &upsert.iter_components().collect::<Vec<_>>())
}

#[inline]
fn validate_distinct_ids<'a>(ids: impl Iterator<Item = &'a str>) -> Result<()> {
    let id_count = ids.size_hint().1.unwrap_or(2);
    if id_count < 2 {
        return Ok(());
    }
    let hash_id = |id: &&str| RowKey::from_id(id).0;
    let mut seen_ids = HashTable::with_capacity(id_count);
    for id in ids {
        match seen_ids.entry(hash_id(&id), |&other| other == id, hash_id) {
            hashbrown::hash_table::Entry::Vacant(entry) => entry.insert(id),
            hashbrown::hash_table::Entry::Occupied(_) => {
                return Err(Error::invalid_argument(format!(
                    "id {} is named twice in one write",
                    quote(id)
                )));
            }
        };
    }
    Ok(())
}

fn check_condition(index: usize, condition: &Condition<'_>, table: &TableWriter) -> Result<()> {
    let actual = table
        .find_live_row(condition.id)
        .map_or(Timestamp::ZERO, |row| row.commit_timestamp);
    if actual == condition.commit_timestamp {
        return Ok(());
    }
    let describe = |timestamp| match timestamp {
        Timestamp::ZERO => "absent".to_owned(),
        _ => format!("at commit_timestamp {timestamp}"),
    };
    let message = format!(
        "conditions[{index}] requires row {} to be {}, but it is {}",
        quote(condition.id),
        describe(condition.commit_timestamp),
        describe(actual),
    );
    Err(Error::new(ErrorCode::FailedPrecondition, message))
}

fn prepare_update<'a>(
    index: usize,
    update: &AttributeUpdate<'a>,
    table: &TableWriter,
) -> Result<UpdatedRow<'a>> {
    let row = table.find_live_row(update.id).ok_or_else(|| {
        let message = format!(
            "updates[{index}].id names row {}, which does not exist",
            quote(update.id)
        );
        Error::new(ErrorCode::FailedPrecondition, message)
    })?;
    let attributes = merge_attributes(row.attributes, update.attributes).map_err(|_| {
        let text = quote(update.attributes);
        Error::invalid_argument(format!(
            "updates[{index}].attributes must be a JSON object, got {text}"
        ))
    })?;
    validate_range(
        format_args!("updates[{index}].attributes size in bytes after the update"),
        attributes.len(),
        0,
        MAX_ATTRIBUTES_BYTES,
    )?;
    Ok(UpdatedRow {
        id: update.id,
        vector: row.vector.read().to_vec(),
        attributes,
    })
}

/// Values keep their text, so numbers are not rounded.
fn merge_attributes(attributes: &str, changes: &str) -> serde_json::Result<String> {
    let mut object: BTreeMap<String, &RawValue> = serde_json::from_str(attributes)?;
    for (key, value) in serde_json::from_str::<BTreeMap<String, &RawValue>>(changes)? {
        match value.get() {
            "null" => object.remove(&key),
            _ => object.insert(key, value),
        };
    }
    serde_json::to_string(&object)
}
