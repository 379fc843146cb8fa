//! Creating, describing and deleting collections.

use serde::Serialize;
use tidegate_proto as proto;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::ApiRouter;
use super::call::{Call, PathParameter};
use super::error::HttpResult;
use super::json::{Integer, NonEmptyString};
use super::openapi::{CollectionPath, IndexKind, Metric};
use super::options::{
    ReadReceipt, WriteResponse, convert_all, define_read_request, define_write_request,
};

pub(super) fn create_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_collections))
        .routes(routes!(rebuild_index))
        .routes(routes!(
            create_collection,
            get_collection,
            delete_collection
        ))
}

define_write_request! {
    struct CreateCollectionRequest {
        /// The length of every vector.
        #[schema(value_type = u32, minimum = 1, maximum = 4096, example = 3)]
        dimension: Integer,
        #[schema(value_type = Metric)]
        metric: String,
    }
}

define_write_request! {
    struct RebuildIndexRequest {
        #[schema(value_type = Option<IndexKind>)]
        index: Option<NonEmptyString>,
    }
}

define_write_request! {
    #[derive(IntoParams)]
    #[into_params(parameter_in = Query)]
    struct WriteQuery {}
}

define_read_request! {
    #[derive(IntoParams)]
    #[into_params(parameter_in = Query)]
    struct ReadQuery {}
}

#[derive(Serialize, ToSchema)]
struct Collection {
    name: String,
    dimension: u32,
    #[schema(value_type = Metric)]
    metric: String,
    #[schema(value_type = IndexKind)]
    index: String,
}

impl From<proto::Collection> for Collection {
    fn from(collection: proto::Collection) -> Self {
        Self {
            name: collection.name,
            dimension: collection.dimension,
            metric: collection.metric,
            index: collection.index,
        }
    }
}

#[derive(Serialize, ToSchema)]
struct GetCollectionResponse {
    #[serde(flatten)]
    collection: Collection,
    #[serde(flatten)]
    receipt: ReadReceipt,
}

impl From<proto::GetCollectionResponse> for GetCollectionResponse {
    fn from(response: proto::GetCollectionResponse) -> Self {
        Self {
            collection: response.collection.unwrap_or_default().into(),
            receipt: response.receipt.into(),
        }
    }
}

#[derive(Serialize, ToSchema)]
struct ListCollectionsResponse {
    collections: Vec<Collection>,
    #[serde(flatten)]
    receipt: ReadReceipt,
}

impl From<proto::ListCollectionsResponse> for ListCollectionsResponse {
    fn from(response: proto::ListCollectionsResponse) -> Self {
        Self {
            collections: convert_all(response.collections),
            receipt: response.receipt.into(),
        }
    }
}

/// Create a collection.
///
/// Repeating the request with the same settings succeeds. Other settings give `ALREADY_EXISTS`.
#[utoipa::path(put, path = "/v1/collections/{name}", tag = "collections", params(CollectionPath),
    request_body = CreateCollectionRequest,
    responses((status = OK, description = "The collection exists", body = WriteResponse)))]
async fn create_collection(PathParameter(collection): PathParameter, call: Call) -> HttpResult {
    let convert = |mut body: CreateCollectionRequest| proto::CreateCollectionRequest {
        options: body.take_options(),
        collection,
        dimension: body.dimension.0,
        metric: body.metric,
    };
    call.execute_body::<_, _, WriteResponse>(convert).await
}

/// Delete a collection and its rows.
#[utoipa::path(delete, path = "/v1/collections/{name}", tag = "collections",
    params(CollectionPath, WriteQuery),
    responses((status = OK, description = "The deletion is committed", body = WriteResponse)))]
async fn delete_collection(PathParameter(collection): PathParameter, call: Call) -> HttpResult {
    let convert = |mut query: WriteQuery| proto::DeleteCollectionRequest {
        options: query.take_options(),
        collection,
    };
    call.execute_query::<_, _, WriteResponse>(convert).await
}

/// Get the settings of a collection.
#[utoipa::path(get, path = "/v1/collections/{name}", tag = "collections",
    params(CollectionPath, ReadQuery),
    responses((status = OK, description = "The settings", body = GetCollectionResponse)))]
async fn get_collection(PathParameter(collection): PathParameter, call: Call) -> HttpResult {
    let convert = |mut query: ReadQuery| proto::GetCollectionRequest {
        options: query.take_options(),
        collection,
    };
    call.execute_query::<_, _, GetCollectionResponse>(convert)
        .await
}

/// List the collections.
#[utoipa::path(get, path = "/v1/collections", tag = "collections", params(ReadQuery),
    responses((status = OK, description = "The collections", body = ListCollectionsResponse)))]
async fn list_collections(call: Call) -> HttpResult {
    let convert = |mut query: ReadQuery| proto::ListCollectionsRequest {
        options: query.take_options(),
    };
    call.execute_query::<_, _, ListCollectionsResponse>(convert)
        .await
}

/// Rebuild a collection's vector index online.
///
/// Without `index`, the new index is of the default kind. It takes over on each replica when its
/// watermark has caught up.
#[utoipa::path(post, path = "/v1/collections/{name}/rebuild", tag = "admin",
    params(CollectionPath), request_body = RebuildIndexRequest,
    responses((status = OK, description = "The rebuild has begun", body = WriteResponse)))]
async fn rebuild_index(PathParameter(collection): PathParameter, call: Call) -> HttpResult {
    let convert = |mut body: RebuildIndexRequest| proto::RebuildIndexRequest {
        options: body.take_options(),
        collection,
        index: NonEmptyString::into_text(body.index),
    };
    call.execute_body::<_, _, WriteResponse>(convert).await
}
