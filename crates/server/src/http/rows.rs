//! Reading rows by id, counting them and listing them in pages.

use serde::Serialize;
use tidegate_proto as proto;
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::ApiRouter;
use super::call::{Call, PathParameter};
use super::error::HttpResult;
use super::json::{Integer, NonEmptyString, RawJson, StoredJson, Timestamp, deserialize_present};
use super::openapi::{Attributes, CollectionPath, Filter, RowId, Tenant};
use super::options::{ReadReceipt, RowList, convert_all, define_read_request};
use super::projection::IncludeAttributes;

pub(super) fn create_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(get))
        .routes(routes!(count))
        .routes(routes!(scan))
}

define_read_request! {
    struct GetRequest {
        #[schema(value_type = Tenant, required = false)]
        #[serde(default, deserialize_with = "deserialize_present")]
        tenant: Option<NonEmptyString>,
        #[schema(value_type = Vec<RowId>, max_items = 10_000)]
        ids: RowList<String>,
        include_attributes: Option<IncludeAttributes>,
    }
}

#[derive(Serialize, ToSchema)]
struct Row {
    id: String,
    /// Absent unless the collection has a `tenant_attribute`.
    #[serde(skip_serializing_if = "String::is_empty")]
    #[schema(required = false)]
    tenant: String,
    /// Absent in a scan whose `include_vectors` is false.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    vector: Vec<f32>,
    /// Absent if `include_attributes` is false.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Attributes>)]
    attributes: Option<StoredJson>,
    commit_timestamp: Timestamp,
}

impl From<proto::Row> for Row {
    fn from(row: proto::Row) -> Self {
        Self {
            id: row.id,
            tenant: row.tenant,
            vector: row.vector,
            attributes: StoredJson::from_text(row.attributes),
            commit_timestamp: Timestamp(row.commit_timestamp),
        }
    }
}

#[derive(Serialize, ToSchema)]
struct GetResponse {
    /// Absent ids are left out.
    rows: Vec<Row>,
    #[serde(flatten)]
    receipt: ReadReceipt,
}

impl From<proto::GetResponse> for GetResponse {
    fn from(response: proto::GetResponse) -> Self {
        Self {
            rows: convert_all(response.rows),
            receipt: response.receipt.into(),
        }
    }
}

/// Get rows by id.
#[utoipa::path(post, path = "/v1/collections/{name}/get", tag = "rows", params(CollectionPath),
    request_body = GetRequest,
    responses((status = OK, description = "The rows", body = GetResponse)))]
async fn get(PathParameter(collection): PathParameter, call: Call) -> HttpResult {
    let convert = |mut body: GetRequest| proto::GetRequest {
        options: body.take_options(),
        collection,
        tenant: NonEmptyString::into_text(body.tenant),
        ids: body.ids.0,
        id_tenants: Vec::new(),
        include_vectors: None,
        include_attributes: body
            .include_attributes
            .as_ref()
            .and_then(|field| field.flag),
        attribute_names: body.include_attributes.and_then(|field| field.names),
    };
    call.execute_body::<_, _, GetResponse>(convert).await
}

define_read_request! {
    struct CountRequest {
        #[schema(value_type = Tenant, required = false)]
        #[serde(default, deserialize_with = "deserialize_present")]
        tenant: Option<NonEmptyString>,
        #[schema(value_type = Option<Filter>)]
        filter: Option<RawJson>,
    }
}

#[derive(Serialize, ToSchema)]
struct CountResponse {
    count: u64,
    #[serde(flatten)]
    receipt: ReadReceipt,
}

impl From<proto::CountResponse> for CountResponse {
    fn from(response: proto::CountResponse) -> Self {
        Self {
            count: response.count,
            receipt: response.receipt.into(),
        }
    }
}

/// Count all rows, or those that match a filter.
#[utoipa::path(post, path = "/v1/collections/{name}/count", tag = "rows", params(CollectionPath),
    request_body = CountRequest,
    responses((status = OK, description = "The exact count", body = CountResponse)))]
async fn count(PathParameter(collection): PathParameter, call: Call) -> HttpResult {
    let convert = |mut body: CountRequest| proto::CountRequest {
        options: body.take_options(),
        collection,
        tenant: NonEmptyString::into_text(body.tenant),
        filter: RawJson::into_text(body.filter),
    };
    call.execute_body::<_, _, CountResponse>(convert).await
}

define_read_request! {
    struct ScanRequest {
        #[schema(value_type = Tenant, required = false)]
        #[serde(default, deserialize_with = "deserialize_present")]
        tenant: Option<NonEmptyString>,
        #[schema(value_type = Option<Filter>)]
        filter: Option<RawJson>,
        /// The most rows in the page. The default is 100.
        #[schema(value_type = Option<u32>, minimum = 1, maximum = 10_000)]
        limit: Option<Integer>,
        /// The `next_cursor` of the previous page. It is valid on every node.
        cursor: Option<String>,
        /// The default is true.
        include_vectors: Option<bool>,
        include_attributes: Option<IncludeAttributes>,
    }
}

#[derive(Serialize, ToSchema)]
struct ScanResponse {
    rows: Vec<Row>,
    /// Null after the last page.
    next_cursor: Option<String>,
    #[serde(flatten)]
    receipt: ReadReceipt,
}

impl From<proto::ScanResponse> for ScanResponse {
    fn from(response: proto::ScanResponse) -> Self {
        Self {
            rows: convert_all(response.rows),
            next_cursor: Some(response.next_cursor).filter(|cursor| !cursor.is_empty()),
            receipt: response.receipt.into(),
        }
    }
}

/// List rows in pages.
///
/// Each page is a snapshot at its own watermark. A row that exists throughout the scan is returned
/// exactly once.
#[utoipa::path(post, path = "/v1/collections/{name}/scan", tag = "rows", params(CollectionPath),
    request_body = ScanRequest,
    responses((status = OK, description = "One page", body = ScanResponse)))]
async fn scan(PathParameter(collection): PathParameter, call: Call) -> HttpResult {
    let convert = |mut body: ScanRequest| proto::ScanRequest {
        options: body.take_options(),
        collection,
        tenant: NonEmptyString::into_text(body.tenant),
        filter: RawJson::into_text(body.filter),
        limit: body.limit.map(|limit| limit.0),
        cursor: body.cursor.unwrap_or_default(),
        include_vectors: body.include_vectors,
        include_attributes: body
            .include_attributes
            .as_ref()
            .and_then(|field| field.flag),
        attribute_names: body.include_attributes.and_then(|field| field.names),
    };
    call.execute_body::<_, _, ScanResponse>(convert).await
}
