//! Validates a `WriteRequest`, and encodes it as a log command.
//!
//! Checks that need the collection's settings are made when the command is applied.

use std::borrow::Cow;
use std::collections::HashSet;
use std::fmt;

use smallvec::SmallVec;
use tidegate_core::command::restore::is_staging_name;
use tidegate_core::command::{AttributeUpdate, Condition, Operation, RowChanges, Upsert, Write};
use tidegate_core::limits::{MAX_IDS_PER_REQUEST, MAX_OWN_ROWS};
use tidegate_core::tenant::quote_stored_id;
use tidegate_core::validation::{
    normalize_attributes, normalize_attributes_to_depth, quote, validate_collection_name,
    validate_id, validate_name, validate_range, validate_vector,
};
use tidegate_core::{Command, Error, Result, RowKey, Timestamp, Watermark};
use tidegate_filter::{Scope, parse_tenant};
use tidegate_proto::WriteRequest;
use tidegate_store::Snapshot;

use super::tenants::Translation;
use crate::filter_memory::{FilterCharge, parse_charged_filter};
use crate::tenant::validate_tenant_field;

/// A command, and what the node needs to know about its rows.
#[derive(Default)]
pub(super) struct EncodedRows {
    pub command: Vec<u8>,
    /// The keys of the last rows that it upserts, for the session's token.
    pub own_rows: SmallVec<[RowKey; 2]>,
    /// Whether the cost of applying it has no small bound.
    pub may_be_bulk: bool,
}

impl From<Vec<u8>> for EncodedRows {
    fn from(command: Vec<u8>) -> Self {
        Self {
            command,
            ..Self::default()
        }
    }
}

/// Encodes `request` for the catalog of `snapshot`. An error that another catalog may not give has
/// the watermark of `snapshot`.
pub(super) fn encode_rows(
    request: &WriteRequest,
    request_id: Option<[u8; 16]>,
    snapshot: &Snapshot,
) -> Result<EncodedRows> {
    validate_collection_name(&request.collection)?;
    validate_tenant_field(&request.tenant)?;
    let scope = Scope::parse_field(request.get_scope())?;
    let mut delete_filter = (!request.delete_filter.is_empty())
        .then(|| validate_delete_filter("delete_filter", &request.delete_filter))
        .transpose()?;
    let scoped_filter;
    if let (Some(scope), Some(json)) = (&scope, &mut delete_filter) {
        scoped_filter = scope.restrict_filter(json)?;
        // The scope's conditions count toward the limits of a filter.
        *json = validate_delete_filter("delete_filter", &scoped_filter)?;
    }
    let delete_if = (request.delete_if.as_ref())
        .map(|delete| validate_delete_filter("delete_if.filter", &delete.filter))
        .transpose()?;
    validate_counts(request)?;
    let attributes = normalize_rows(request)?;
    let translation;
    let mut changes = RowChanges {
        delete_filter,
        delete_if,
        scope: scope.as_ref().map(Scope::as_str),
        max_deleted_count: request.max_deleted_count,
        // The node sets the cost and the bound once it has looked at the rows.
        ..borrow_rows(request, &attributes)
    };
    let table = snapshot.find_table(&request.collection);
    let may_have_tenants = table.is_none_or(|table| table.get_collection().has_tenants());
    // A restore of a collection with tenants has stored ids, which the translation checks.
    if !(may_have_tenants && is_staging_name(&request.collection)) {
        iterate_ids(&changes).try_for_each(|(field, id)| validate_id(field, id))?;
    }
    validate_conditions(request)?;

    let add_watermark = |error: Error| error.with_watermark(Watermark(snapshot.get_timestamp()));
    translation =
        Translation::new(request, &changes, scope.as_ref(), snapshot).map_err(add_watermark)?;
    translation.apply_to(&mut changes);
    let scope = scope.as_ref().filter(|_| changes.scope.is_some());
    validate_distinct_ids(&changes)
        .and_then(|()| scope.map_or(Ok(()), |scope| check_scope(&changes, scope)))
        .map_err(|error| match may_have_tenants {
            true => add_watermark(error),
            false => error,
        })?;

    let last_upserts = changes.write.upserts.iter().rev().take(MAX_OWN_ROWS);
    Ok(EncodedRows {
        own_rows: last_upserts
            .map(|upsert| RowKey::from_id(upsert.id))
            .collect(),
        may_be_bulk: changes.count_ids() > 1 || !changes.is_plain(),
        command: Command {
            request_id,
            collection: &request.collection,
            operation: Operation::ChangeRows(changes),
        }
        .encode(),
    })
}

/// Checks the vectors, and returns the canonical attributes of the upserts and then of the updates.
fn normalize_rows(request: &WriteRequest) -> Result<SmallVec<[Cow<'_, str>; 1]>> {
    let mut attributes = SmallVec::with_capacity(request.upserts.len());
    for (index, upsert) in request.upserts.iter().enumerate() {
        validate_vector(format_args!("upserts[{index}].vector"), &upsert.vector)?;
        attributes.push(normalize_attributes_to_depth(
            format_args!("upserts[{index}].attributes"),
            &upsert.attributes,
            crate::restore::get_max_attributes_depth(request),
        )?);
    }
    for (index, update) in request.updates.iter().enumerate() {
        attributes.push(normalize_attributes(
            format_args!("updates[{index}].attributes"),
            &update.attributes,
        )?);
    }
    Ok(attributes)
}

/// Returns the changes that have only the lists of `request`. [`normalize_rows`] gives `attributes`.
#[inline]
fn borrow_rows<'a>(request: &'a WriteRequest, attributes: &'a [Cow<'_, str>]) -> RowChanges<'a> {
    let (upsert_attributes, update_attributes) = attributes.split_at(request.upserts.len());
    let upserts = request.upserts.iter().zip(upsert_attributes);
    let updates = request.updates.iter().zip(update_attributes);
    let conditions = request.conditions.iter().map(|condition| Condition {
        collection: Some(&*condition.collection).filter(|name| !name.is_empty()),
        ..Condition::new(&condition.id, Timestamp(condition.commit_timestamp))
    });
    RowChanges {
        write: Write {
            upserts: upserts
                .map(|(upsert, attributes)| Upsert::new(&upsert.id, &upsert.vector, attributes))
                .collect(),
            deletes: request.deletes.iter().map(String::as_str).collect(),
        },
        updates: updates
            .map(|(update, attributes)| AttributeUpdate {
                id: &update.id,
                attributes,
            })
            .collect(),
        conditions: conditions.collect(),
        conditional_deletes: get_conditional_deletes(request)
            .iter()
            .map(String::as_str)
            .collect(),
        ..RowChanges::default()
    }
}

fn get_conditional_deletes(request: &WriteRequest) -> &[String] {
    request.delete_if.as_ref().map_or(&[], |delete| &delete.ids)
}

fn check_scope(changes: &RowChanges<'_>, scope: &Scope) -> Result<()> {
    for (index, upsert) in changes.write.upserts.iter().enumerate() {
        let field = format_args!("upserts[{index}].attributes");
        scope.check_upsert(field, upsert.attributes)?;
        scope.check_large_floats(field, upsert.attributes)?;
    }
    for (index, update) in changes.updates.iter().enumerate() {
        let field = format_args!("updates[{index}].attributes");
        scope.check_update(field, update.attributes)?;
        scope.check_large_floats(field, update.attributes)?;
    }
    Ok(())
}

/// Returns `json` if it is a filter that some row could fail. Any other is usually built from an
/// unset variable or an empty list.
pub(super) fn validate_delete_filter<'a>(field: &str, json: &'a str) -> Result<&'a str> {
    let add_field = |error: Error| Error::invalid_argument(format!("{field}: {}", error.message));
    let _charge = FilterCharge::admit([json])?;
    let parse = || parse_charged_filter(json).map_err(add_field);
    if json.is_empty() || parse()?.is_tautology().map_err(add_field)? {
        return Err(Error::invalid_argument(format!(
            "{field} must have a condition, got {}, which matches every row",
            quote(json)
        )));
    }
    Ok(json)
}

fn validate_counts(request: &WriteRequest) -> Result<()> {
    let id_count = request.upserts.len()
        + request.deletes.len()
        + get_conditional_deletes(request).len()
        + request.updates.len();
    let field = "number of ids (upserts plus deletes plus updates)";
    validate_range(field, id_count, 0, MAX_IDS_PER_REQUEST)?;
    let condition_count = request.conditions.len();
    validate_range(
        "number of conditions",
        condition_count,
        0,
        MAX_IDS_PER_REQUEST,
    )
}

/// The position of an id in a write: its list, its index, and the name within the element.
struct IdField(&'static str, usize, &'static str);

impl fmt::Display for IdField {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}[{}]{}", self.0, self.1, self.2)
    }
}

/// Returns the ids of the rows that `changes` changes.
#[inline]
fn iterate_ids<'a>(changes: &'a RowChanges<'_>) -> impl Iterator<Item = (IdField, &'a str)> {
    let add_field = |list, suffix| move |(index, id)| (IdField(list, index, suffix), id);
    let upserts = changes.write.upserts.iter().map(|upsert| upsert.id);
    let deletes = changes.write.deletes.iter().copied();
    let updates = changes.updates.iter().map(|update| update.id);
    let conditional_deletes = changes.conditional_deletes.iter().copied();
    (upserts.enumerate().map(add_field("upserts", ".id")))
        .chain(deletes.enumerate().map(add_field("deletes", "")))
        .chain(updates.enumerate().map(add_field("updates", ".id")))
        .chain((conditional_deletes.enumerate()).map(add_field("delete_if.ids", "")))
}

fn validate_distinct_ids(changes: &RowChanges<'_>) -> Result<()> {
    if changes.count_ids() < 2 {
        return Ok(());
    }
    let mut seen_ids = HashSet::with_capacity(changes.count_ids());
    let repeat = iterate_ids(changes).find(|&(_, id)| !seen_ids.insert(id));
    repeat.map_or(Ok(()), |(field, id)| {
        Err(Error::invalid_argument(format!(
            "{field} names the id {} a second time in one write",
            quote_stored_id(id, changes.tenant_attribute.is_some())
        )))
    })
}

fn validate_conditions(request: &WriteRequest) -> Result<()> {
    for (index, condition) in request.conditions.iter().enumerate() {
        if !condition.collection.is_empty() {
            validate_name(
                format_args!("conditions[{index}].collection"),
                &condition.collection,
            )?;
        }
        if !condition.tenant.is_empty() {
            parse_tenant(
                format_args!("conditions[{index}].tenant"),
                &condition.tenant,
            )?;
        }
        validate_id(format_args!("conditions[{index}].id"), &condition.id)?;
    }
    Ok(())
}
