//! Creating, describing and deleting collections and their aliases.

use serde::Serialize;
use tidegate_core::limits::MAX_TEXT_ATTRIBUTES;
use tidegate_proto as proto;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::ApiRouter;
use super::call::{Call, FromQuery, PathParameter};
use super::error::HttpResult;
use super::json::{BoundedList, Integer, NonEmptyString, parse_query};
use super::openapi::{
    CollectionName, CollectionPath, IndexKind, Metric, TenantAttribute, TextAttribute, VectorType,
};
use super::options::{
    ReadReceipt, WriteResponse, convert_all, define_read_request, define_write_request,
};
use super::tokens::Token;

pub(super) fn create_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_collections))
        .routes(routes!(rebuild_index))
        .routes(routes!(set_alias, delete_alias))
        .routes(routes!(
            create_collection,
            get_collection,
            update_collection,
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
        #[schema(value_type = Option<VectorType>)]
        vector_type: Option<NonEmptyString>,
        /// The attributes that the text index covers.
        #[schema(value_type = Option<BTreeSet<TextAttribute>>, max_items = 32)]
        text_attributes: Option<BoundedList<String, MAX_TEXT_ATTRIBUTES>>,
        #[schema(value_type = Option<TenantAttribute>)]
        tenant_attribute: Option<NonEmptyString>,
    }
}

define_write_request! {
    struct UpdateCollectionRequest {
        /// The attributes that the text index covers. An empty list drops the index.
        #[schema(value_type = BTreeSet<TextAttribute>, max_items = 32)]
        text_attributes: BoundedList<String, MAX_TEXT_ATTRIBUTES>,
    }
}

define_write_request! {
    struct SetAliasRequest {
        #[schema(value_type = CollectionName)]
        collection: String,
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
    pub(super) struct WriteQuery {}
}

define_read_request! {
    #[derive(IntoParams)]
    #[into_params(parameter_in = Query)]
    pub(super) struct ReadQuery {}
}

/// In a query string, a list of tokens is a repeated `token` parameter.
macro_rules! implement_from_query {
    ($name:ident) => {
        impl FromQuery for $name {
            fn from_query(query: &str) -> tidegate_core::Result<Self> {
                let (token, other_parameters) = Token::split_query(query);
                Ok(Self {
                    token: Some(token),
                    ..parse_query(&other_parameters)?
                })
            }
        }
    };
}

implement_from_query!(ReadQuery);
implement_from_query!(WriteQuery);

#[derive(Serialize, ToSchema)]
struct Collection {
    /// Never an alias.
    name: String,
    dimension: u32,
    #[schema(value_type = Metric)]
    metric: String,
    #[schema(value_type = VectorType)]
    vector_type: String,
    #[schema(value_type = IndexKind)]
    index: String,
    /// The attributes that the text index covers.
    text_attributes: Vec<String>,
    /// The attribute that has each row's tenant, or null.
    tenant_attribute: Option<String>,
    /// The other names.
    aliases: Vec<String>,
}

impl From<proto::Collection> for Collection {
    fn from(collection: proto::Collection) -> Self {
        Self {
            name: collection.name,
            dimension: collection.dimension,
            metric: collection.metric,
            vector_type: collection.vector_type,
            index: collection.index,
            text_attributes: collection.text_attributes,
            tenant_attribute: Some(collection.tenant_attribute).filter(|name| !name.is_empty()),
            aliases: collection.aliases,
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
        vector_type: NonEmptyString::into_text(body.vector_type),
        text_attributes: body.text_attributes.map_or_else(Vec::new, |list| list.0),
        tenant_attribute: NonEmptyString::into_text(body.tenant_attribute),
    };
    call.execute_body::<_, _, WriteResponse>(convert).await
}

/// Change the text attributes of a collection.
///
/// Each replica builds a new text index. Text searches wait for it, and other requests do not.
#[utoipa::path(patch, path = "/v1/collections/{name}", tag = "collections", params(CollectionPath),
    request_body = UpdateCollectionRequest,
    responses((status = OK, description = "The change is committed", body = WriteResponse)))]
async fn update_collection(PathParameter(collection): PathParameter, call: Call) -> HttpResult {
    let convert = |mut body: UpdateCollectionRequest| proto::UpdateCollectionRequest {
        options: body.take_options(),
        collection,
        text_attributes: Some(proto::TextAttributes {
            names: body.text_attributes.0,
        }),
        expected_text_attributes: None,
    };
    call.execute_body::<_, _, WriteResponse>(convert).await
}

/// Delete a collection, its rows and its aliases.
///
/// An alias in place of its name gives `FAILED_PRECONDITION`.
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

/// Make a name an alias of a collection.
///
/// An existing alias moves atomically. The name of a collection gives `ALREADY_EXISTS`.
#[utoipa::path(put, path = "/v1/aliases/{name}", tag = "collections", params(CollectionPath),
    request_body = SetAliasRequest,
    responses((status = OK, description = "The alias is set", body = WriteResponse)))]
async fn set_alias(PathParameter(name): PathParameter, call: Call) -> HttpResult {
    let convert = |mut body: SetAliasRequest| proto::SetAliasRequest {
        options: body.take_options(),
        name,
        collection: body.collection,
    };
    call.execute_body::<_, _, WriteResponse>(convert).await
}

/// Delete an alias. Its collection stays.
#[utoipa::path(delete, path = "/v1/aliases/{name}", tag = "collections",
    params(CollectionPath, WriteQuery),
    responses((status = OK, description = "The deletion is committed", body = WriteResponse)))]
async fn delete_alias(PathParameter(name): PathParameter, call: Call) -> HttpResult {
    let convert = |mut query: WriteQuery| proto::DeleteAliasRequest {
        options: query.take_options(),
        name,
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
