//! Translates a write to a collection with tenants: it encodes the ids, and sets the attribute.
//!
//! This node's catalog can be outdated. The store refuses a translation for another `tenant_attribute`,
//! and a refusal by the translation has a watermark. After either, the node catches up and translates again.

use std::fmt::Display;
use std::time::Instant;

use smallvec::SmallVec;
use tidegate_core::command::RowChanges;
use tidegate_core::command::restore::is_staging_name;
use tidegate_core::limits::MAX_ATTRIBUTES_BYTES;
use tidegate_core::tenant::{decode_id, encode_id};
use tidegate_core::validation::{quote, validate_id, validate_range, validate_stored_id};
use tidegate_core::{Command, Error, ErrorCode, Result};
use tidegate_filter::json::JsonText;
use tidegate_filter::{Scope, insert_tenant, normalize_tenant, read_tenant};
use tidegate_proto::{WriteRequest, WriteResponse};
use tidegate_store::Snapshot;

use super::rows::{EncodedRows, validate_delete_filter};
use super::{LARGE_COMMAND_BYTES, PreparedWrite};
use crate::LogNode;
use crate::tenant::{Tenant, refuse_tenant, require_tenant};

/// What the command of a write has in place of the caller's fields.
#[derive(Default)]
pub(super) struct Translation<'a> {
    tenant_attribute: Option<&'a str>,
    /// Those of the upserts, deletes, updates and conditional deletes.
    stored_ids: SmallVec<[String; 1]>,
    /// For each upsert, present if it lacks the tenant attribute.
    attributes: SmallVec<[Option<String>; 1]>,
    /// For each condition, present if its collection has tenants.
    condition_ids: Vec<Option<String>>,
    delete_filter: Option<String>,
    /// Whether the stored ids alone keep the write within its scope.
    is_scope_redundant: bool,
}

fn find_tenant_attribute<'a>(snapshot: &'a Snapshot, collection: &str) -> Option<&'a str> {
    let table = snapshot.find_table(collection)?;
    table.get_collection().tenant_attribute.as_deref()
}

fn refuse_tenant_in(snapshot: &Snapshot, tenant: &str, collection: &str) -> Error {
    match snapshot.find_table(collection) {
        Some(_) => refuse_tenant(tenant, collection),
        None => Error::collection_not_found(collection),
    }
}

impl<'a> Translation<'a> {
    /// Translates `changes`, which have the ids of `request`, for the catalog of `snapshot`.
    #[inline]
    pub fn new(
        request: &WriteRequest,
        changes: &RowChanges<'_>,
        scope: Option<&Scope>,
        snapshot: &'a Snapshot,
    ) -> Result<Self> {
        let mut translation = Self {
            tenant_attribute: find_tenant_attribute(snapshot, &request.collection),
            ..Self::default()
        };
        let mut has_tenants = translation.tenant_attribute.is_some();
        if let Some(attribute) = translation.tenant_attribute {
            let tenant = Tenant::select(attribute, &request.tenant, scope)?;
            match &tenant {
                None if is_staging_name(&request.collection) => {
                    translation.keep_stored_ids(attribute, changes)?;
                }
                _ => translation.translate_rows(attribute, tenant.as_ref(), changes)?,
            }
            translation.is_scope_redundant = tenant.is_some_and(|tenant| tenant.is_in_scope)
                && scope.is_some_and(|scope| scope.count_equalities() == 1)
                && (changes.conditions.iter()).all(|condition| condition.collection.is_none());
        }
        for (index, condition) in changes.conditions.iter().enumerate() {
            let attribute = match condition.collection {
                Some(name) => find_tenant_attribute(snapshot, name),
                None => translation.tenant_attribute,
            };
            let encode_condition_id = |attribute| {
                let tenant = match &*request.conditions[index].tenant {
                    "" => Tenant::select(attribute, &request.tenant, scope)?,
                    tenant => Tenant::select(attribute, tenant, scope)?,
                };
                let field = format_args!("conditions[{index}].id");
                let tenant = tenant.ok_or_else(|| require_tenant(field, attribute))?;
                Result::<_>::Ok(tenant.encode_id(condition.id))
            };
            let tenant = &request.conditions[index].tenant;
            if attribute.is_none() && !tenant.is_empty() {
                let name = condition.collection.unwrap_or(&request.collection);
                return Err(refuse_tenant_in(snapshot, tenant, name));
            }
            has_tenants |= attribute.is_some();
            let stored_id = attribute.map(encode_condition_id).transpose()?;
            translation.condition_ids.push(stored_id);
        }
        if has_tenants || request.tenant.is_empty() {
            return Ok(translation);
        }
        Err(refuse_tenant_in(
            snapshot,
            &request.tenant,
            &request.collection,
        ))
    }

    fn translate_rows(
        &mut self,
        attribute: &str,
        tenant: Option<&Tenant<'_>>,
        changes: &RowChanges<'_>,
    ) -> Result<()> {
        for (index, upsert) in changes.write.upserts.iter().enumerate() {
            validate_id(format_args!("upserts[{index}].id"), upsert.id)?;
            let field = format_args!("upserts[{index}].attributes");
            let value = JsonText::new(upsert.attributes).find_member(attribute);
            let (stored_id, attributes) = match (tenant, value) {
                (Some(tenant), Some(value)) => {
                    check_tenant_value(field, value, tenant)?;
                    (tenant.encode_id(upsert.id), None)
                }
                (Some(tenant), None) => {
                    let attributes = insert_tenant(upsert.attributes, attribute, &tenant.spelling);
                    let field = format_args!("{field} size in bytes with the tenant");
                    validate_range(field, attributes.len(), 0, MAX_ATTRIBUTES_BYTES)?;
                    (tenant.encode_id(upsert.id), Some(attributes))
                }
                (None, _) => {
                    let name = read_tenant(field, upsert.attributes, attribute)?;
                    (encode_id(&name, upsert.id), None)
                }
            };
            self.stored_ids.push(stored_id);
            self.attributes.push(attributes);
        }
        let Some(tenant) = tenant else {
            let lists = [
                ("deletes", changes.write.deletes.len()),
                ("updates", changes.updates.len()),
                ("delete_if", changes.conditional_deletes.len()),
            ];
            let used_list = lists.into_iter().find(|&(_, id_count)| id_count > 0);
            return used_list.map_or(Ok(()), |(field, _)| Err(require_tenant(field, attribute)));
        };
        for (index, update) in changes.updates.iter().enumerate() {
            if let Some(value) = JsonText::new(update.attributes).find_member(attribute) {
                check_tenant_value(format_args!("updates[{index}].attributes"), value, tenant)?;
            }
        }
        let other_ids = (changes.write.deletes.iter().copied())
            .chain(changes.updates.iter().map(|update| update.id))
            .chain(changes.conditional_deletes.iter().copied());
        for id in other_ids {
            validate_id("id", id)?;
            self.stored_ids.push(tenant.encode_id(id));
        }
        if let Some(json) = changes.delete_filter.filter(|_| !tenant.is_in_scope) {
            let json = tenant.to_scope().restrict_filter(json)?;
            // The tenant's equality counts toward the limits of a filter.
            validate_delete_filter("delete_filter", &json)?;
            self.delete_filter = Some(json);
        }
        Ok(())
    }

    /// A restore sends the stored ids of a dump, so that one write can delete rows of many tenants.
    fn keep_stored_ids(&mut self, attribute: &str, changes: &RowChanges<'_>) -> Result<()> {
        if !changes.updates.is_empty() {
            return Err(require_tenant("updates", attribute));
        }
        for (index, upsert) in changes.write.upserts.iter().enumerate() {
            validate_stored_id(format_args!("upserts[{index}].id"), upsert.id, true)?;
            let field = format_args!("upserts[{index}].attributes");
            let name = read_tenant(field, upsert.attributes, attribute)?;
            if decode_id(upsert.id).is_none_or(|(tenant, _)| tenant != name) {
                return Err(Error::invalid_argument(format!(
                    "upserts[{index}].id of a restore must start with its tenant {}",
                    quote(&name)
                )));
            }
        }
        Ok(())
    }

    #[inline]
    pub fn apply_to(&'a self, changes: &mut RowChanges<'a>) {
        changes.tenant_attribute = self.tenant_attribute;
        for (upsert, attributes) in changes.write.upserts.iter_mut().zip(&self.attributes) {
            upsert.attributes = attributes.as_deref().unwrap_or(upsert.attributes);
        }
        let ids = (changes
            .write
            .upserts
            .iter_mut()
            .map(|upsert| &mut upsert.id))
        .chain(&mut changes.write.deletes)
        .chain(changes.updates.iter_mut().map(|update| &mut update.id))
        .chain(&mut changes.conditional_deletes);
        for (id, stored_id) in ids.zip(&self.stored_ids) {
            *id = stored_id;
        }
        for (condition, stored_id) in changes.conditions.iter_mut().zip(&self.condition_ids) {
            if let Some(stored_id) = stored_id {
                condition.id = stored_id;
                condition.has_foreign_tenant = condition.collection.is_some();
            }
        }
        changes.delete_filter = self.delete_filter.as_deref().or(changes.delete_filter);
        changes.scope.take_if(|_| self.is_scope_redundant);
    }
}

/// Checks that the `value` which `field` gives to the tenant attribute is `tenant`.
fn check_tenant_value(field: impl Display, value: JsonText<'_>, tenant: &Tenant<'_>) -> Result<()> {
    if (value.to_string()).is_some_and(|spelling| normalize_tenant(&spelling) == tenant.name) {
        return Ok(());
    }
    let code = match tenant.is_in_scope {
        true => ErrorCode::PermissionDenied,
        false => ErrorCode::InvalidArgument,
    };
    let message = format!(
        "{field} must omit tenant_attribute {} or have the write's tenant {} there, because a row's \
         tenant never changes; got {}",
        quote(tenant.attribute),
        quote(&tenant.spelling),
        quote(value.as_str())
    );
    Err(Error::new(code, message))
}

/// Returns whether `error`, of [`PreparedWrite::from_rows`], may be due to an outdated catalog.
pub(super) fn depends_on_catalog(error: &Error) -> bool {
    error.watermark.is_some()
}

/// Returns whether the store has refused a translation with `error`.
pub(super) fn is_translation_outdated(error: &Error) -> bool {
    error.message == Error::tenant_attribute_changed().message
}

impl LogNode {
    /// Commits a write of rows.
    pub(crate) async fn commit_write(&self, mut request: WriteRequest) -> Result<WriteResponse> {
        let start = Instant::now();
        let write = PreparedWrite::from_rows(&mut request, start, &self.replica.store.pin_latest());
        let write = match write {
            Err(error) if depends_on_catalog(&error) => {
                return Box::pin(self.commit_with_current_catalog(request, start)).await;
            }
            write => write?,
        };
        // The caller of a large write repeats it instead, which saves this node its memory.
        let request = (write.command.len() <= LARGE_COMMAND_BYTES).then_some(request);
        match (self.commit_encoded(write).await, request) {
            (Err(error), Some(request)) if is_translation_outdated(&error) => {
                Box::pin(self.commit_with_current_catalog(request, start)).await
            }
            (result, _) => result,
        }
    }

    /// Commits `request`, which arrived at `start`, once the catalog has every acknowledged change.
    pub(super) async fn commit_with_current_catalog(
        &self,
        mut request: WriteRequest,
        start: Instant,
    ) -> Result<WriteResponse> {
        let query = PreparedWrite::build(&mut request, start, None, |request, request_id| {
            let query = Command::create_outcome_query(request_id, &request.collection);
            Ok(EncodedRows::from(query.encode()))
        })?;
        self.wait_for_acknowledged_writes(query.deadline).await?;
        let write = PreparedWrite::from_rows(&mut request, start, &self.replica.store.pin_latest());
        drop(request);
        match write {
            Ok(write) => self.commit_encoded(write).await,
            // An earlier copy was translated for the collection that had the name then.
            Err(_) if self.is_repeat(&query) => {
                let outcome = self.fetch_first_result(&query).await;
                self.build_write_response(query, outcome)
            }
            Err(refusal) => self.build_write_response(query, Err(refusal)),
        }
    }
}
