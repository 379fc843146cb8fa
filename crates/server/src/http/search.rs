//! Similarity search.

use serde::{Deserialize, Serialize};
use tidegate_core::limits::MAX_BATCH_SEARCHES;
use tidegate_proto as proto;
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::ApiRouter;
use super::call::{Call, PathParameter};
use super::error::HttpResult;
use super::json::{
    BoundedList, Integer, NonEmptyString, Object, RawJson, StoredJson, Timestamp,
    deserialize_present,
};
use super::openapi::{Attributes, CollectionPath, Component, Filter, RowId, Tenant};
use super::options::{ReadReceipt, convert_all, define_read_request};
use super::projection::IncludeAttributes;
use super::vector::Vector;

pub(super) fn create_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(search))
        .routes(routes!(search_batch))
}

/// Returns the collection and the operation that `path` names.
pub(super) fn split_collection_path(path: &str) -> Option<(&str, &str)> {
    path.strip_prefix("/v1/collections/")?.split_once('/')
}

/// Returns whether `path` is that of [`search`].
pub(crate) fn is_search_path(path: &str) -> bool {
    split_collection_path(path).is_some_and(|(_, operation)| operation == "search")
}

/// Defines the two types that have the fields of one search.
macro_rules! define_search_types {
    ($($fields:tt)*) => {
        define_read_request! {
            /// Has `text`, one of `vector` and `id`, or both.
            #[schema(example = json!({"vector": [1, 0, 0], "k": 10, "filter": {"team": "billing"}}))]
            struct SearchRequest {
                #[schema(value_type = Tenant, required = false)]
                #[serde(default, deserialize_with = "deserialize_present")]
                tenant: Option<NonEmptyString>,
                $($fields)*
            }
        }

        /// One search of a batch. Has `text`, one of `vector` and `id`, or both.
        #[derive(Deserialize, ToSchema)]
        #[serde(deny_unknown_fields)]
        struct Query { $($fields)* }
    };
}

define_search_types! {
    #[schema(value_type = Option<Vec<Component>>, min_items = 1, max_items = 4096)]
    vector: Option<Vector>,
    /// Searches near the stored row with this id, and leaves that row out.
    #[schema(value_type = Option<RowId>)]
    id: Option<NonEmptyString>,
    /// The number of hits, or with `group_by` of groups.
    #[schema(value_type = u32, minimum = 1, maximum = 1000, example = 10)]
    k: Integer,
    #[schema(value_type = Option<Filter>)]
    filter: Option<RawJson>,
    /// Returns the true top `k` by scanning every matching row. The default is false.
    exact: Option<bool>,
    include_attributes: Option<IncludeAttributes>,
    /// An attribute or nested path, whose value the rows of a group share. A row without it is its own group.
    #[schema(value_type = Option<String>, min_length = 1, max_length = 1024, pattern = "^[^$]")]
    group_by: Option<NonEmptyString>,
    /// The most hits of a group. The default is 1. It needs `group_by`, and its product with `k` is at most 10,000.
    #[schema(value_type = Option<u32>, minimum = 1, maximum = 1000)]
    group_size: Option<Integer>,
    /// Leaves out hits that score below it, or above it under `l2`.
    score_threshold: Option<f32>,
    /// For `text` with `vector` or `id`: leaves out rows whose `vector_score` is below it, or above it
    /// under `l2`, before the best `k` are taken.
    min_vector_score: Option<f32>,
    #[schema(value_type = Option<TextQuery>)]
    text: Option<Object<TextQuery>>,
}

/// Ranks by BM25, or with `vector` or `id` by both. It excludes `score_threshold`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct TextQuery {
    /// Words to look for in the collection's `text_attributes`: up to 16 KiB.
    #[schema(min_length = 1, max_length = 16384, example = "refund ORD-88213")]
    query: String,
    /// The text's share of a fused score. The default is at most 0.5, or 0.7 if `query` has a rare code.
    #[schema(minimum = 0, maximum = 1)]
    weight: Option<f32>,
}

impl From<Object<TextQuery>> for proto::TextQuery {
    fn from(Object(TextQuery { query, weight }): Object<TextQuery>) -> Self {
        Self { query, weight }
    }
}

/// Builds the message `$target` from the search fields of `$source`, and any other fields.
macro_rules! convert_search {
    ($source:ident => $target:ident { $($other_fields:tt)* }) => {
        proto::$target {
            $($other_fields)*
            vector: Vector::into_elements($source.vector),
            id: NonEmptyString::into_text($source.id),
            k: $source.k.0,
            filter: RawJson::into_text($source.filter),
            exact: $source.exact.unwrap_or_default(),
            include_attributes: $source.include_attributes.as_ref().and_then(|field| field.flag),
            attribute_names: $source.include_attributes.and_then(|field| field.names),
            group_by: NonEmptyString::into_text($source.group_by),
            group_size: $source.group_size.map(|size| size.0),
            score_threshold: $source.score_threshold,
            min_vector_score: $source.min_vector_score,
            text: $source.text.map(Into::into),
        }
    };
}

#[derive(Serialize, ToSchema)]
struct Hit {
    id: String,
    /// Absent unless the collection has a `tenant_attribute`.
    #[serde(skip_serializing_if = "String::is_empty")]
    #[schema(required = false)]
    tenant: String,
    /// Cosine similarity, dot product or Euclidean distance. With `text`, the BM25 or fused score.
    score: f32,
    /// For `text` with `vector` or `id`: the `score` that the row has in a search without the text.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    vector_score: Option<f32>,
    /// For `text` with `vector` or `id`: the row's BM25 score, which is 0 without a query term.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    text_score: Option<f32>,
    commit_timestamp: Timestamp,
    /// Absent if `include_attributes` is false.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Attributes>)]
    attributes: Option<StoredJson>,
}

impl From<proto::Hit> for Hit {
    fn from(hit: proto::Hit) -> Self {
        Self {
            id: hit.id,
            tenant: hit.tenant,
            score: hit.score,
            vector_score: hit.vector_score,
            text_score: hit.text_score,
            commit_timestamp: Timestamp(hit.commit_timestamp),
            attributes: StoredJson::from_text(hit.attributes),
        }
    }
}

#[derive(Serialize, ToSchema)]
struct SearchResponse {
    /// Best first.
    hits: Vec<Hit>,
    #[serde(flatten)]
    receipt: ReadReceipt,
}

impl From<proto::SearchResponse> for SearchResponse {
    fn from(response: proto::SearchResponse) -> Self {
        Self {
            hits: convert_all(response.hits),
            receipt: response.receipt.into(),
        }
    }
}

/// Find the rows nearest to a vector or to a stored row, or most relevant to a text.
#[utoipa::path(post, path = "/v1/collections/{name}/search", tag = "search",
    params(CollectionPath), request_body = SearchRequest,
    responses((status = OK, description = "The hits", body = SearchResponse)))]
pub(super) async fn search(PathParameter(collection): PathParameter, call: Call) -> HttpResult {
    let convert = |mut body: SearchRequest| {
        convert_search!(body => SearchRequest {
            collection,
            options: body.take_options(),
            tenant: NonEmptyString::into_text(body.tenant),
        })
    };
    call.execute_body::<_, _, SearchResponse>(convert).await
}

define_read_request! {
    #[schema(example = json!({"searches": [{"vector": [1, 0, 0], "k": 3}, {"vector": [0, 1, 0], "k": 3}]}))]
    struct BatchSearchRequest {
        #[schema(value_type = Tenant, required = false)]
        #[serde(default, deserialize_with = "deserialize_present")]
        tenant: Option<NonEmptyString>,
        #[schema(value_type = Vec<Query>, max_items = 256)]
        searches: BoundedList<Object<Query>, MAX_BATCH_SEARCHES>,
    }
}

impl From<Object<Query>> for proto::Query {
    fn from(Object(query): Object<Query>) -> Self {
        convert_search!(query => Query {})
    }
}

#[derive(Serialize, ToSchema)]
struct SearchResult {
    /// Best first.
    hits: Vec<Hit>,
}

#[derive(Serialize, ToSchema)]
struct BatchSearchResponse {
    /// In the order of the searches.
    results: Vec<SearchResult>,
    #[serde(flatten)]
    receipt: ReadReceipt,
}

impl From<proto::BatchSearchResponse> for BatchSearchResponse {
    fn from(response: proto::BatchSearchResponse) -> Self {
        let convert_result = |result: proto::SearchResult| SearchResult {
            hits: convert_all(result.hits),
        };
        Self {
            results: response.results.into_iter().map(convert_result).collect(),
            receipt: response.receipt.into(),
        }
    }
}

/// Run several searches at one watermark.
#[utoipa::path(post, path = "/v1/collections/{name}/search/batch", tag = "search",
    params(CollectionPath), request_body = BatchSearchRequest,
    responses((status = OK, description = "The hits of each search", body = BatchSearchResponse)))]
async fn search_batch(PathParameter(collection): PathParameter, call: Call) -> HttpResult {
    let convert = |mut body: BatchSearchRequest| proto::BatchSearchRequest {
        options: body.take_options(),
        collection,
        tenant: NonEmptyString::into_text(body.tenant),
        searches: convert_all(body.searches.0),
    };
    call.execute_body::<_, _, BatchSearchResponse>(convert)
        .await
}
