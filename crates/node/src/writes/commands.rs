//! Validates write requests and encodes them as log commands.
//!
//! Checks that need the collection's settings are made when the command is applied.

use std::borrow::Cow;
use std::collections::HashSet;

use smallvec::SmallVec;
use tidegate_core::command::restore::is_staging_name;
use tidegate_core::command::{
    AttributeUpdate, CollectionDefinition, Condition, Operation, RowChanges, Upsert, Write,
};
use tidegate_core::limits::{MAX_DIMENSION, MAX_IDS_PER_REQUEST, MAX_OWN_ROWS};
use tidegate_core::validation::{
    normalize_attributes, normalize_attributes_to_depth, quote, validate_collection_name,
    validate_id, validate_name, validate_range, validate_text_attributes, validate_vector,
};
use tidegate_core::{CollectionSettings, Command, Error, Result, RowKey, Timestamp, VectorType};
use tidegate_filter::Scope;
use tidegate_log::Preconditions;
use tidegate_proto::{
    CreateCollectionRequest, DeleteAliasRequest, DeleteCollectionRequest, RebuildIndexRequest,
    SetAliasRequest, UpdateCollectionRequest, WriteRequest,
};

use super::LogWrite;
use crate::filter_memory::{FilterCharge, parse_charged_filter};
use crate::restore::is_restore_limited;

fn encode<'a>(
    request_id: Option<[u8; 16]>,
    collection: &'a str,
    operation: Operation<'a>,
) -> Result<Vec<u8>> {
    validate_collection_name(collection)?;
    Ok(Command {
        request_id,
        collection,
        operation,
    }
    .encode())
}

impl LogWrite for CreateCollectionRequest {
    fn encode_command(&self, request_id: Option<[u8; 16]>) -> Result<Vec<u8>> {
        let dimension = self.dimension as usize;
        validate_range("dimension", dimension, 1, MAX_DIMENSION)?;
        let settings = CollectionSettings {
            dimension,
            metric: self.metric.parse()?,
            vector_type: VectorType::parse_field(&self.vector_type)?,
        };
        validate_text_attributes(&self.text_attributes)?;
        let operation = Operation::DefineCollection(CollectionDefinition {
            settings: Some(settings),
            text_attributes: Some(self.text_attributes.clone()).filter(|names| !names.is_empty()),
            tenant_attribute: None,
        });
        encode(request_id, &self.collection, operation)
    }

    fn get_preconditions(&self) -> Option<Preconditions> {
        Some(Preconditions {
            is_count_limited: !is_staging_name(&self.collection)
                || is_restore_limited(&self.options),
            ..Preconditions::default()
        })
    }
}

impl LogWrite for UpdateCollectionRequest {
    fn encode_command(&self, request_id: Option<[u8; 16]>) -> Result<Vec<u8>> {
        let Some(text_attributes) = &self.text_attributes else {
            return Err(Error::invalid_argument("text_attributes is missing"));
        };
        validate_text_attributes(&text_attributes.names)?;
        if let Some(expected) = &self.expected_text_attributes {
            validate_text_attributes(&expected.names)?;
        }
        let operation = Operation::from_text_attributes(text_attributes.names.clone());
        encode(request_id, &self.collection, operation)
    }

    fn get_preconditions(&self) -> Option<Preconditions> {
        let expected = self.expected_text_attributes.as_ref();
        Some(Preconditions {
            text_attributes: expected.map(|expected| expected.names.clone()),
            ..Preconditions::default()
        })
    }
}

impl LogWrite for DeleteCollectionRequest {
    fn encode_command(&self, request_id: Option<[u8; 16]>) -> Result<Vec<u8>> {
        encode(request_id, &self.collection, Operation::DropCollection)
    }
}

impl LogWrite for SetAliasRequest {
    fn encode_command(&self, request_id: Option<[u8; 16]>) -> Result<Vec<u8>> {
        validate_name("alias", &self.name)?;
        encode(
            request_id,
            &self.collection,
            Operation::SetAlias(&self.name),
        )
    }
}

impl LogWrite for DeleteAliasRequest {
    fn encode_command(&self, request_id: Option<[u8; 16]>) -> Result<Vec<u8>> {
        validate_name("alias", &self.name)?;
        encode(request_id, &self.name, Operation::DeleteAlias)
    }
}

impl LogWrite for RebuildIndexRequest {
    fn encode_command(&self, request_id: Option<[u8; 16]>) -> Result<Vec<u8>> {
        let kind = (!self.index.is_empty())
            .then(|| self.index.parse())
            .transpose()?;
        encode(request_id, &self.collection, Operation::SetIndexKind(kind))
    }
}

impl LogWrite for WriteRequest {
    fn encode_command(&self, request_id: Option<[u8; 16]>) -> Result<Vec<u8>> {
        validate_ids(self)?;
        let scope = Scope::parse_field(self.get_scope())?;
        let mut delete_filter = (!self.delete_filter.is_empty())
            .then(|| validate_delete_filter("delete_filter", &self.delete_filter))
            .transpose()?;
        let scoped_filter;
        if let (Some(scope), Some(json)) = (&scope, &mut delete_filter) {
            scoped_filter = scope.restrict_filter(json)?;
            // The scope's conditions count toward the limits of a filter.
            *json = validate_delete_filter("delete_filter", &scoped_filter)?;
        }
        let delete_if = self
            .delete_if
            .as_ref()
            .map(|delete| validate_delete_filter("delete_if.filter", &delete.filter))
            .transpose()?;
        let mut attributes: SmallVec<[Cow<'_, str>; 1]> =
            SmallVec::with_capacity(self.upserts.len());
        for (index, upsert) in self.upserts.iter().enumerate() {
            validate_vector(format_args!("upserts[{index}].vector"), &upsert.vector)?;
            attributes.push(normalize_attributes_to_depth(
                format_args!("upserts[{index}].attributes"),
                &upsert.attributes,
                crate::restore::get_max_attributes_depth(self),
            )?);
        }
        for (index, update) in self.updates.iter().enumerate() {
            attributes.push(normalize_attributes(
                format_args!("updates[{index}].attributes"),
                &update.attributes,
            )?);
        }
        let (upsert_attributes, update_attributes) = attributes.split_at(self.upserts.len());

        let upserts = self.upserts.iter().zip(upsert_attributes);
        let write = Write {
            upserts: upserts
                .map(|(upsert, attributes)| Upsert::new(&upsert.id, &upsert.vector, attributes))
                .collect(),
            deletes: self.deletes.iter().map(String::as_str).collect(),
        };
        if !self.is_conditional() {
            return encode(request_id, &self.collection, Operation::from_write(write));
        }
        if let Some(scope) = &scope {
            for (index, attributes) in upsert_attributes.iter().enumerate() {
                let field = format_args!("upserts[{index}].attributes");
                scope.check_upsert(field, attributes)?;
                scope.check_large_floats(field, attributes)?;
            }
            for (index, attributes) in update_attributes.iter().enumerate() {
                let field = format_args!("updates[{index}].attributes");
                scope.check_update(field, attributes)?;
                scope.check_large_floats(field, attributes)?;
            }
        }
        let updates = self.updates.iter().zip(update_attributes);
        let conditions = self.conditions.iter().map(|condition| Condition {
            collection: Some(&*condition.collection).filter(|name| !name.is_empty()),
            id: &condition.id,
            commit_timestamp: Timestamp(condition.commit_timestamp),
        });
        let changes = RowChanges {
            write,
            updates: updates
                .map(|(update, attributes)| AttributeUpdate {
                    id: &update.id,
                    attributes,
                })
                .collect(),
            conditions: conditions.collect(),
            delete_filter,
            conditional_deletes: get_conditional_deletes(self)
                .iter()
                .map(String::as_str)
                .collect(),
            delete_if,
            scope: scope.as_ref().map(Scope::as_str),
            max_deleted_count: self.max_deleted_count,
            // The node sets the cost and the bound once it has looked at the rows.
            ..RowChanges::default()
        };
        encode(request_id, &self.collection, Operation::ChangeRows(changes))
    }

    fn get_preconditions(&self) -> Option<Preconditions> {
        Some(Preconditions {
            read_watermark: Some(Timestamp(self.read_watermark?)),
            ..Preconditions::default()
        })
    }

    fn may_be_bulk(&self) -> bool {
        WriteRequest::may_be_bulk(self)
    }

    fn get_own_rows(&self) -> SmallVec<[RowKey; 2]> {
        self.upserts
            .iter()
            .rev()
            .take(MAX_OWN_ROWS)
            .map(|upsert| RowKey::from_id(&upsert.id))
            .collect()
    }
}

fn get_conditional_deletes(request: &WriteRequest) -> &[String] {
    request.delete_if.as_ref().map_or(&[], |delete| &delete.ids)
}

/// Returns `json` if it is a filter that some row could fail. Any other is usually built from an
/// unset variable or an empty list.
fn validate_delete_filter<'a>(field: &str, json: &'a str) -> Result<&'a str> {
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

/// Checks the number of ids, their lengths, and that no row is changed twice.
fn validate_ids(request: &WriteRequest) -> Result<()> {
    let conditional_deletes = get_conditional_deletes(request);
    let id_count = request.upserts.len()
        + request.deletes.len()
        + conditional_deletes.len()
        + request.updates.len();
    validate_range(
        "number of ids (upserts plus deletes plus updates)",
        id_count,
        0,
        MAX_IDS_PER_REQUEST,
    )?;
    let mut seen = (id_count > 1).then(|| HashSet::with_capacity(id_count));
    let upserts = request
        .upserts
        .iter()
        .enumerate()
        .map(|(index, upsert)| ("upserts", index, ".id", &upsert.id));
    let deletes = request
        .deletes
        .iter()
        .enumerate()
        .map(|(index, id)| ("deletes", index, "", id));
    let updates = request
        .updates
        .iter()
        .enumerate()
        .map(|(index, update)| ("updates", index, ".id", &update.id));
    let conditional_deletes = conditional_deletes
        .iter()
        .enumerate()
        .map(|(index, id)| ("delete_if.ids", index, "", id));
    let ids = upserts.chain(deletes).chain(updates);
    for (list, index, suffix, id) in ids.chain(conditional_deletes) {
        validate_id(format_args!("{list}[{index}]{suffix}"), id)?;
        if seen.as_mut().is_some_and(|seen| !seen.insert(id)) {
            return Err(Error::invalid_argument(format!(
                "{list}[{index}]{suffix} names the id {} a second time in one write",
                quote(id)
            )));
        }
    }
    validate_range(
        "number of conditions",
        request.conditions.len(),
        0,
        MAX_IDS_PER_REQUEST,
    )?;
    let mut conditions = request.conditions.iter().enumerate();
    conditions.try_for_each(|(index, condition)| {
        if !condition.collection.is_empty() {
            validate_name(
                format_args!("conditions[{index}].collection"),
                &condition.collection,
            )?;
        }
        validate_id(format_args!("conditions[{index}].id"), &condition.id)
    })
}
