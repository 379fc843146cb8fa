//! Imports into and exports from a collection with tenants.
//!
//! An import tracks rows by id, so each gets its [stored id](tidegate_core::tenant) when it is read.
//! Requests then have the caller's ids again, and one of them can cover many tenants.

use tidegate_core::limits::MAX_ATTRIBUTES_BYTES;
use tidegate_core::tenant::{decode_id, encode_id};
use tidegate_core::validation::{quote, validate_range};
use tidegate_core::{Error, Result};
use tidegate_filter::json::JsonText;
use tidegate_filter::{insert_tenant, normalize_tenant, read_tenant};
use tidegate_proto::{Row, Upsert, WriteRequest};

/// The collection that a command transfers rows to or from.
#[derive(Clone, Debug)]
pub(crate) struct Target {
    pub collection: String,
    /// Whether requests need the stored ids decoded. Those of a restore do not.
    pub has_tenants: bool,
}

impl Target {
    /// Returns the tenant, which is empty without tenants, and the caller's id.
    pub fn split_id<'a>(&self, stored_id: &'a str) -> (&'a str, &'a str) {
        (decode_id(stored_id).filter(|_| self.has_tenants)).unwrap_or(("", stored_id))
    }

    /// Replaces the stored ids in the upserts and conditions of `request`.
    pub fn decode_ids(&self, mut request: WriteRequest) -> WriteRequest {
        if self.has_tenants {
            for row in &mut request.upserts {
                row.id = self.split_id(&row.id).1.to_owned();
            }
            for condition in &mut request.conditions {
                let (tenant, id) = self.split_id(&condition.id);
                (condition.tenant, condition.id) = (tenant.to_owned(), id.to_owned());
            }
        }
        request
    }
}

/// Gives a `row` of a response its stored id.
pub(crate) fn encode_row_id(mut row: Row) -> Row {
    if !row.tenant.is_empty() {
        row.id = encode_id(&row.tenant, &row.id);
    }
    row
}

/// Gives `row` its stored id in a collection with `attribute`. `tenant` is the value of `--tenant`.
pub(crate) fn assign_tenant(
    mut row: Upsert,
    attribute: &str,
    tenant: Option<&str>,
) -> Result<Upsert> {
    if let Some(tenant) = tenant
        && JsonText::new(&row.attributes)
            .find_member(attribute)
            .is_none()
    {
        row.attributes = insert_tenant(&row.attributes, attribute, tenant);
        let field = "attributes size in bytes with the tenant";
        validate_range(field, row.attributes.len(), 0, MAX_ATTRIBUTES_BYTES)?;
    }
    let name = read_tenant("attributes", &row.attributes, attribute)?;
    if let Some(tenant) = tenant.filter(|tenant| normalize_tenant(tenant) != name) {
        return Err(Error::invalid_argument(format!(
            "--tenant is {}, but the row has {} as tenant_attribute {}",
            quote(tenant),
            quote(&name),
            quote(attribute)
        )));
    }
    row.id = encode_id(&name, &row.id);
    Ok(row)
}
