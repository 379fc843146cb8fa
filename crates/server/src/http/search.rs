//! Similarity search.

use serde::Serialize;
use tidegate_proto as proto;
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::ApiRouter;
use super::call::{Call, PathParameter};
use super::error::HttpResult;
use super::json::{RawJson, Timestamp};
use super::openapi::{Attributes, CollectionPath, Component, Filter};
use super::options::{ReadReceipt, Vector, convert_all, define_read_request};

pub(super) fn create_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(search))
}

define_read_request! {
    struct SearchRequest {
        #[schema(value_type = Vec<Component>, min_items = 1, max_items = 4096)]
        vector: Vector,
        /// The number of hits.
        #[schema(minimum = 1, maximum = 1000, example = 10)]
        k: u32,
        #[schema(value_type = Option<Filter>)]
        filter: Option<RawJson>,
        /// Returns the true top `k` by scanning every matching row. The default is false.
        exact: Option<bool>,
        /// The default is true.
        include_attributes: Option<bool>,
    }
}

#[derive(Serialize, ToSchema)]
struct Hit {
    id: String,
    /// Cosine similarity, dot product or Euclidean distance.
    score: f32,
    commit_timestamp: Timestamp,
    /// Absent if `include_attributes` is false.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Attributes>)]
    attributes: Option<RawJson>,
}

impl From<proto::Hit> for Hit {
    fn from(hit: proto::Hit) -> Self {
        Self {
            id: hit.id,
            score: hit.score,
            commit_timestamp: Timestamp(hit.commit_timestamp),
            attributes: RawJson::from_text(hit.attributes),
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

/// Find the rows nearest to a vector.
#[utoipa::path(post, path = "/v1/collections/{name}/search", tag = "search",
    params(CollectionPath), request_body = SearchRequest,
    responses((status = OK, description = "The hits", body = SearchResponse)))]
async fn search(PathParameter(collection): PathParameter, call: Call) -> HttpResult {
    let convert = |mut body: SearchRequest| proto::SearchRequest {
        options: body.take_options(),
        collection,
        vector: body.vector.0,
        k: body.k,
        filter: RawJson::into_text(body.filter),
        exact: body.exact.unwrap_or_default(),
        include_attributes: body.include_attributes,
    };
    call.execute_body::<_, _, SearchResponse>(convert).await
}
