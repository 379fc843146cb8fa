//! Writing rows.

use serde::Deserialize;
use tidegate_proto as proto;
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::ApiRouter;
use super::call::{Call, PathParameter};
use super::error::HttpResult;
use super::json::{Integer, NonEmptyString, Object, RawJson, Timestamp, deserialize_present};
use super::openapi::{
    Attributes, CollectionName, CollectionPath, Component, Filter, RowId, Tenant,
};
use super::options::{RowList, WriteResponse, convert_all, define_write_request};
use super::vector::Vector;

pub(super) fn create_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(write))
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

/// Merges top-level attributes into a live row; null removes one. An absent row gives
/// `FAILED_PRECONDITION`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Update {
    #[schema(value_type = RowId)]
    id: String,
    #[schema(value_type = Attributes)]
    attributes: RawJson,
}

impl From<Object<Update>> for proto::Update {
    fn from(Object(update): Object<Update>) -> Self {
        Self {
            id: update.id,
            attributes: RawJson::into_text(Some(update.attributes)),
        }
    }
}

/// Requires a row to have this `commit_timestamp`, or with "0" to be absent. Otherwise the write
/// gives `FAILED_PRECONDITION`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Condition {
    /// The row's collection. The default is that of the write.
    #[schema(value_type = Option<CollectionName>)]
    collection: Option<NonEmptyString>,
    /// The row's tenant. The default is that of the write.
    #[schema(value_type = Tenant, required = false)]
    #[serde(default, deserialize_with = "deserialize_present")]
    tenant: Option<NonEmptyString>,
    #[schema(value_type = RowId)]
    id: String,
    commit_timestamp: Timestamp,
}

impl From<Object<Condition>> for proto::Condition {
    fn from(Object(condition): Object<Condition>) -> Self {
        Self {
            collection: NonEmptyString::into_text(condition.collection),
            tenant: NonEmptyString::into_text(condition.tenant),
            id: condition.id,
            commit_timestamp: condition.commit_timestamp.0,
        }
    }
}

/// Deletes those of the rows with these ids that match the filter.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ConditionalDelete {
    #[schema(value_type = Vec<RowId>, max_items = 10_000)]
    ids: RowList<String>,
    #[schema(value_type = Filter)]
    filter: RawJson,
}

impl From<Object<ConditionalDelete>> for proto::ConditionalDelete {
    fn from(Object(delete): Object<ConditionalDelete>) -> Self {
        Self {
            ids: RowList::into_elements(Some(delete.ids)),
            filter: RawJson::into_text(Some(delete.filter)),
        }
    }
}

define_write_request! {
    #[schema(example = json!({
        "upserts": [{"id": "ticket-17", "vector": [1, 0, 0], "attributes": {"team": "billing"}}],
        "deletes": ["ticket-16"],
        "request_id": "01a31b7e-5c00-7d3a-9b1e-6f0c2a4d8e57",
    }))]
    struct WriteRequest {
        #[schema(value_type = Tenant, required = false)]
        #[serde(default, deserialize_with = "deserialize_present")]
        tenant: Option<NonEmptyString>,
        #[schema(value_type = Option<Vec<Upsert>>, max_items = 10_000)]
        upserts: Option<RowList<Object<Upsert>>>,
        /// Ids of rows to delete. Deleting an absent id succeeds.
        #[schema(value_type = Option<Vec<RowId>>, max_items = 10_000)]
        deletes: Option<RowList<String>>,
        #[schema(value_type = Option<Vec<Update>>, max_items = 10_000)]
        updates: Option<RowList<Object<Update>>>,
        #[schema(value_type = Option<Vec<Condition>>, max_items = 10_000)]
        conditions: Option<RowList<Object<Condition>>>,
        /// Deletes the matching rows before the other parts of the write apply. Null is refused, and
        /// so is a filter that every possible row matches.
        #[schema(value_type = Filter, required = false)]
        #[serde(default, deserialize_with = "deserialize_present")]
        delete_filter: Option<RawJson>,
        #[schema(value_type = Option<ConditionalDelete>)]
        delete_if: Option<Object<ConditionalDelete>>,
        /// If the write would delete more rows, it gives `FAILED_PRECONDITION` and changes nothing. Null
        /// is refused.
        #[schema(value_type = u32, required = false, maximum = 4_294_967_295_u32, example = 5000)]
        #[serde(default, deserialize_with = "deserialize_present")]
        max_deleted_count: Option<Integer>,
    }
}

/// Upsert, update and delete rows atomically.
///
/// A write may name an id only once.
#[utoipa::path(post, path = "/v1/collections/{name}/write", tag = "rows", params(CollectionPath),
    request_body = WriteRequest,
    responses((status = OK, description = "The write is committed", body = WriteResponse)))]
pub(super) async fn write(PathParameter(collection): PathParameter, call: Call) -> HttpResult {
    let convert = |mut body: WriteRequest| proto::WriteRequest {
        read_watermark: None,
        options: body.take_options(),
        collection,
        tenant: NonEmptyString::into_text(body.tenant),
        upserts: convert_all(RowList::into_elements(body.upserts)),
        deletes: RowList::into_elements(body.deletes),
        updates: convert_all(RowList::into_elements(body.updates)),
        conditions: convert_all(RowList::into_elements(body.conditions)),
        delete_filter: RawJson::into_text(body.delete_filter),
        delete_if: body.delete_if.map(Into::into),
        max_deleted_count: body.max_deleted_count.map(|count| count.0),
    };
    call.execute_body::<_, _, WriteResponse>(convert).await
}
