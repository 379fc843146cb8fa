//! Writing rows, and reading them by id.

use serde::{Deserialize, Serialize};
use tidegate_proto as proto;
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::ApiRouter;
use super::call::{Call, PathParameter};
use super::error::HttpResult;
use super::json::{Object, RawJson, Timestamp};
use super::openapi::{Attributes, CollectionPath, Component, RowId};
use super::options::{
    ReadReceipt, RowList, Vector, WriteResponse, convert_all, define_read_request,
    define_write_request,
};

pub(super) fn create_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(write)).routes(routes!(get))
}

/// Inserts a row, or replaces the whole row with this id.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Upsert {
    #[schema(value_type = RowId)]
    id: String,
    #[schema(value_type = Vec<Component>, min_items = 1, max_items = 4096)]
    vector: Vector,
    #[schema(value_type = Option<Attributes>)]
    attributes: Option<RawJson>,
}

impl From<Object<Upsert>> for proto::Upsert {
    fn from(Object(upsert): Object<Upsert>) -> Self {
        Self {
            id: upsert.id,
            vector: upsert.vector.0,
            attributes: RawJson::into_text(upsert.attributes),
        }
    }
}

define_write_request! {
    struct WriteRequest {
        #[schema(value_type = Option<Vec<Upsert>>, max_items = 10_000)]
        upserts: Option<RowList<Object<Upsert>>>,
        /// Ids of rows to delete. Deleting an absent id succeeds.
        #[schema(value_type = Option<Vec<RowId>>, max_items = 10_000)]
        deletes: Option<RowList<String>>,
    }
}

define_read_request! {
    struct GetRequest {
        #[schema(value_type = Vec<RowId>, max_items = 10_000)]
        ids: RowList<String>,
    }
}

#[derive(Serialize, ToSchema)]
struct Row {
    id: String,
    vector: Vec<f32>,
    #[schema(value_type = Attributes)]
    attributes: Option<RawJson>,
    commit_timestamp: Timestamp,
}

impl From<proto::Row> for Row {
    fn from(row: proto::Row) -> Self {
        Self {
            id: row.id,
            vector: row.vector,
            attributes: RawJson::from_text(row.attributes),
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

/// Upsert and delete rows atomically.
///
/// A write may name an id only once.
#[utoipa::path(post, path = "/v1/collections/{name}/write", tag = "rows", params(CollectionPath),
    request_body = WriteRequest,
    responses((status = OK, description = "The write is committed", body = WriteResponse)))]
async fn write(PathParameter(collection): PathParameter, call: Call) -> HttpResult {
    let convert = |mut body: WriteRequest| proto::WriteRequest {
        options: body.take_options(),
        collection,
        upserts: convert_all(RowList::into_elements(body.upserts)),
        deletes: RowList::into_elements(body.deletes),
    };
    call.execute_body::<_, _, WriteResponse>(convert).await
}

/// Get rows by id.
#[utoipa::path(post, path = "/v1/collections/{name}/get", tag = "rows", params(CollectionPath),
    request_body = GetRequest,
    responses((status = OK, description = "The rows", body = GetResponse)))]
async fn get(PathParameter(collection): PathParameter, call: Call) -> HttpResult {
    let convert = |mut body: GetRequest| proto::GetRequest {
        options: body.take_options(),
        collection,
        ids: body.ids.0,
    };
    call.execute_body::<_, _, GetResponse>(convert).await
}
