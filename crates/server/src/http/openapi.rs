//! The parts of the OpenAPI document that no single handler owns.

#![expect(dead_code, reason = "the types here only carry schemas")]

use std::collections::BTreeMap;

use axum::http::StatusCode;
use serde_json::{Value, json};
use tidegate_core::ErrorCode;
use utoipa::{IntoParams, OpenApi, ToSchema};

use super::error::{ErrorResponse, get_status_code};
use super::options::{AtLeastOnce, Consistency, MaxStalenessMs, OnLag, RequestId, TimeoutMs};
use super::tokens::Token;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Tidegate",
        description = "A replicated vector database. Pass the `token` of each response to the \
                       next request, and any node's answer covers the session's earlier writes."
    ),
    components(schemas(
        ErrorResponse,
        Token,
        RequestId,
        AtLeastOnce,
        TimeoutMs,
        OnLag,
        Consistency,
        MaxStalenessMs
    ))
)]
struct Document;

#[derive(IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct CollectionPath {
    /// The name or alias of a collection: up to 255 bytes, without slashes or control characters.
    #[param(
        min_length = 1,
        max_length = 255,
        pattern = r"^[^/\x00-\x1f\x7f-\x9f]+$",
        example = "notes"
    )]
    name: String,
}

/// The name or alias of a collection.
#[derive(ToSchema)]
#[schema(
    min_length = 1,
    max_length = 255,
    pattern = r"^[^/\x00-\x1f\x7f-\x9f]+$",
    example = "notes"
)]
pub(super) struct CollectionName(String);

/// The id of a row: up to 512 bytes.
#[derive(ToSchema)]
#[schema(min_length = 1, max_length = 512, example = "ticket-17")]
pub(super) struct RowId(String);

/// A tenant of a collection with a `tenant_attribute`: up to 255 bytes, without U+0000, and no date-time.
/// A key whose scope names the tenant implies it. Without either, a request covers all tenants and can name
/// no id, except in an upsert that has the attribute. Null is refused.
#[derive(ToSchema)]
#[schema(min_length = 1, max_length = 255, example = "acme")]
pub(super) struct Tenant(String);

/// The top-level attribute that has each row's tenant: up to 255 bytes. It is fixed at creation.
#[derive(ToSchema)]
#[schema(
    min_length = 1,
    max_length = 255,
    pattern = "^[^$.][^.]*$",
    example = "tenant"
)]
pub(super) struct TenantAttribute(String);

/// The name or nested path of an attribute with text: up to 255 bytes.
#[derive(ToSchema)]
#[schema(min_length = 1, max_length = 255, example = "body")]
pub(super) struct TextAttribute(String);

/// A component of a vector, stored as float32. Its magnitude is at most 1e17.
#[derive(ToSchema)]
#[schema(example = 0.5)]
pub(super) struct Component(f32);

/// A JSON object of up to 64 KiB.
#[derive(ToSchema)]
#[schema(example = json!({"team": "billing"}))]
pub(super) struct Attributes(BTreeMap<String, Value>);

/// A MongoDB-style condition on attributes or paths like `a.b`, at most 16 deep. The operators are
/// `$eq $ne $in $nin $gt $gte $lt $lte $exists $match $and $or $not`.
#[derive(ToSchema)]
#[schema(example = json!({"team": "billing", "created": {"$gte": 17}}))]
pub(super) struct Filter(BTreeMap<String, Value>);

/// How hits are scored: cosine similarity, dot product or Euclidean distance.
#[derive(ToSchema)]
#[schema(rename_all = "lowercase")]
pub(super) enum Metric {
    Cosine,
    Dot,
    L2,
}

/// The type to which a collection rounds the vectors of its rows.
#[derive(ToSchema)]
#[schema(rename_all = "lowercase")]
pub(super) enum VectorType {
    Float32,
    Float16,
}

/// The kind of a collection's vector index.
#[derive(ToSchema)]
#[schema(rename_all = "lowercase")]
pub(super) enum IndexKind {
    Graph,
    Partitioned,
}

pub(super) fn create_document() -> utoipa::openapi::OpenApi {
    let mut document = Document::openapi();
    document.info.license = None;
    document
}

/// Adds the security scheme and every operation's error responses, and returns the JSON text.
pub(super) fn finish_document(document: utoipa::openapi::OpenApi) -> String {
    let mut codes_by_status = BTreeMap::from([(
        StatusCode::PAYLOAD_TOO_LARGE,
        vec![ErrorCode::InvalidArgument.as_str()],
    )]);
    for code in ErrorCode::ALL {
        let codes = codes_by_status.entry(get_status_code(code)).or_default();
        codes.push(code.as_str());
    }

    let mut document = json!(document);
    document["components"]["securitySchemes"] = json!({"api_key": {
        "type": "http",
        "scheme": "bearer",
        "description": "Required if the node has API keys.",
    }});
    document["security"] = json!([{"api_key": []}, {}]);
    for (status, codes) in codes_by_status {
        let status = status.as_str();
        document["components"]["responses"][status] = json!({
            "description": codes.join(", "),
            "content": {
                "application/json": {"schema": {"$ref": "#/components/schemas/ErrorResponse"}},
            },
        });
        for operation in get_members(&mut document["paths"]).flat_map(get_members) {
            operation["responses"][status] =
                json!({"$ref": format!("#/components/responses/{status}")});
        }
    }
    document.to_string()
}

fn get_members(object: &mut Value) -> impl Iterator<Item = &mut Value> {
    object
        .as_object_mut()
        .into_iter()
        .flat_map(|map| map.values_mut())
}
