//! Creating, listing and revoking API keys. All need the admin role.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidegate_core::limits::MAX_KEY_COLLECTIONS;
use tidegate_proto as proto;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::ApiRouter;
use super::call::{Call, PathParameter};
use super::collections::{ReadQuery, WriteQuery};
use super::error::HttpResult;
use super::json::{BoundedList, Integer, RawJson, StoredJson, deserialize_present};
use super::openapi::CollectionName;
use super::options::{ReadReceipt, WriteResponse, convert_all, define_write_request};

pub(super) fn create_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_keys))
        .routes(routes!(create_key, delete_key))
}

#[derive(IntoParams)]
#[into_params(parameter_in = Path)]
#[expect(dead_code, reason = "only the schema is used")]
struct KeyPath {
    /// The key's name, which is not secret.
    #[param(pattern = "^[A-Za-z0-9_@-][A-Za-z0-9_@.-]{0,63}$", example = "acme")]
    name: String,
}

/// What a key may do. Each role includes the ones before it.
#[derive(ToSchema)]
#[schema(rename_all = "lowercase")]
#[expect(dead_code, reason = "only the schema is used")]
enum Role {
    Read,
    Write,
    Admin,
}

/// The strings, numbers or booleans that every row read, replaced or written must have, by attribute.
#[derive(ToSchema)]
#[schema(example = json!({"tenant": "acme"}))]
#[expect(dead_code, reason = "only the schema is used")]
struct Scope(BTreeMap<String, Value>);

/// What each node accepts from the key. Past a limit, it answers `OVERLOADED`.
#[derive(Deserialize, Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct RequestLimits {
    /// Each search of a batch counts.
    #[serde(
        default,
        deserialize_with = "deserialize_present",
        skip_serializing_if = "Option::is_none"
    )]
    #[schema(value_type = u32, required = false, minimum = 1, maximum = 1_000_000)]
    concurrent_reads: Option<Integer>,
    /// Each upsert, update and deleted id counts.
    #[serde(
        default,
        deserialize_with = "deserialize_present",
        skip_serializing_if = "Option::is_none"
    )]
    #[schema(value_type = u32, required = false, minimum = 1, maximum = 1_000_000)]
    writes_per_second: Option<Integer>,
}

define_write_request! {
    struct CreateKeyRequest {
        #[schema(value_type = Role)]
        role: String,
        /// The names of the collections and aliases that the key may use. The default is all.
        #[serde(default, deserialize_with = "deserialize_present")]
        #[schema(value_type = Vec<CollectionName>, required = false, min_items = 1, max_items = 64)]
        collections: Option<BoundedList<String, MAX_KEY_COLLECTIONS>>,
        #[serde(default, deserialize_with = "deserialize_present")]
        #[schema(value_type = Scope, required = false)]
        scope: Option<RawJson>,
        #[serde(default, deserialize_with = "deserialize_present")]
        #[schema(value_type = RequestLimits, required = false)]
        limits: Option<RequestLimits>,
    }
}

#[derive(Serialize, ToSchema)]
struct CreateKeyResponse {
    /// The value for the header `Authorization: Bearer KEY`. The cluster stores only its hash.
    key: String,
    #[serde(flatten)]
    commit: WriteResponse,
}

impl From<proto::WriteResponse> for CreateKeyResponse {
    fn from(mut response: proto::WriteResponse) -> Self {
        Self {
            key: std::mem::take(&mut response.key),
            commit: response.into(),
        }
    }
}

#[derive(Serialize, ToSchema)]
struct KeyDefinition {
    name: String,
    #[schema(value_type = Role)]
    role: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    collections: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Scope>)]
    scope: Option<StoredJson>,
    #[serde(skip_serializing_if = "Option::is_none")]
    limits: Option<RequestLimits>,
}

impl From<proto::KeyDefinition> for KeyDefinition {
    fn from(definition: proto::KeyDefinition) -> Self {
        Self {
            name: definition.name,
            role: definition.role,
            collections: definition.collections.map(|list| list.names),
            scope: definition.scope.and_then(StoredJson::from_text),
            limits: definition.limits.map(|limits| RequestLimits {
                concurrent_reads: limits.concurrent_reads.map(Integer),
                writes_per_second: limits.writes_per_second.map(Integer),
            }),
        }
    }
}

#[derive(Serialize, ToSchema)]
struct ListKeysResponse {
    keys: Vec<KeyDefinition>,
    #[serde(flatten)]
    receipt: ReadReceipt,
}

impl From<proto::ListKeysResponse> for ListKeysResponse {
    fn from(response: proto::ListKeysResponse) -> Self {
        Self {
            keys: convert_all(response.keys),
            receipt: response.receipt.into(),
        }
    }
}

/// Create an API key.
///
/// It revokes an earlier key with this name. Only a repeat with the same `request_id` returns the key again.
#[utoipa::path(put, path = "/v1/keys/{name}", tag = "admin", params(KeyPath),
    request_body = CreateKeyRequest,
    responses((status = OK, description = "The key works on every node", body = CreateKeyResponse)))]
async fn create_key(PathParameter(name): PathParameter, call: Call) -> HttpResult {
    let convert = |mut body: CreateKeyRequest| proto::CreateKeyRequest {
        options: body.take_options(),
        definition: Some(proto::KeyDefinition {
            name,
            role: body.role,
            collections: body
                .collections
                .map(|list| proto::CollectionNames { names: list.0 }),
            scope: body.scope.map(|scope| RawJson::into_text(Some(scope))),
            limits: body.limits.map(|limits| proto::RequestLimits {
                concurrent_reads: limits.concurrent_reads.map(|limit| limit.0),
                writes_per_second: limits.writes_per_second.map(|limit| limit.0),
            }),
        }),
        digest: Vec::new(),
    };
    call.execute_body::<_, _, CreateKeyResponse>(convert).await
}

/// Revoke an API key.
#[utoipa::path(delete, path = "/v1/keys/{name}", tag = "admin", params(KeyPath, WriteQuery),
    responses((status = OK, description = "The key fails on every node within 5 s", body = WriteResponse)))]
async fn delete_key(PathParameter(name): PathParameter, call: Call) -> HttpResult {
    let convert = |mut query: WriteQuery| proto::DeleteKeyRequest {
        options: query.take_options(),
        name,
    };
    call.execute_query::<_, _, WriteResponse>(convert).await
}

/// List the API keys in the log, without their secrets.
#[utoipa::path(get, path = "/v1/keys", tag = "admin", params(ReadQuery),
    responses((status = OK, description = "The keys, by name", body = ListKeysResponse)))]
async fn list_keys(call: Call) -> HttpResult {
    let convert = |mut query: ReadQuery| proto::ListKeysRequest {
        options: query.take_options(),
    };
    call.execute_query::<_, _, ListKeysResponse>(convert).await
}
