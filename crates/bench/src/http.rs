//! A plain HTTP/JSON client behind a round-robin balancer.
//!
//! It knows nothing of watermarks or the leader and retries nothing. Like a common balancer, it
//! moves on to the next node only if a connection is refused.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::Context;
use reqwest::header::{CONTENT_TYPE, HeaderMap, HeaderValue};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;
use tidegate_client::ConnectionOptions;
use tidegate_core::limits::{DEFAULT_READ_TIMEOUT_MS, DEFAULT_WRITE_TIMEOUT_MS};
use tidegate_core::{Error, ErrorCode, Result};
use tidegate_proto::{
    Hit, ReadReceipt, SearchRequest, SearchResponse, WriteRequest, WriteResponse,
};
use tokio::sync::Semaphore;
use uuid::Uuid;

const MAX_CONNECTIONS_PER_NODE: usize = 512;
const RESPONSE_GRACE_MS: u32 = 100;

#[derive(Serialize)]
struct UpsertBody<'a> {
    id: &'a str,
    vector: &'a [f32],
    attributes: &'a RawValue,
}

#[derive(Serialize)]
struct WriteBody<'a> {
    #[serde(skip_serializing_if = "str::is_empty")]
    tenant: &'a str,
    upserts: Vec<UpsertBody<'a>>,
    deletes: &'a [String],
    request_id: String,
    #[serde(skip_serializing_if = "str::is_empty")]
    token: &'a str,
}

#[derive(Serialize)]
struct SearchBody<'a> {
    #[serde(skip_serializing_if = "str::is_empty")]
    tenant: &'a str,
    vector: &'a [f32],
    k: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    filter: Option<&'a RawValue>,
    #[serde(skip_serializing_if = "str::is_empty")]
    token: &'a str,
}

#[derive(Deserialize)]
struct WriteAnswer {
    #[serde(deserialize_with = "parse_timestamp")]
    commit_timestamp: u64,
    token: String,
}

#[derive(Deserialize)]
struct HitAnswer {
    id: String,
    score: f32,
    #[serde(deserialize_with = "parse_timestamp")]
    commit_timestamp: u64,
    attributes: Box<RawValue>,
}

#[derive(Deserialize)]
struct SearchAnswer {
    hits: Vec<HitAnswer>,
    #[serde(deserialize_with = "parse_timestamp")]
    watermark: u64,
    token: String,
    served_by: String,
}

#[derive(Deserialize)]
struct ErrorAnswer {
    error: ErrorFields,
}

#[derive(Deserialize)]
struct ErrorFields {
    code: String,
    message: String,
}

fn parse_timestamp<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    (<&str>::deserialize(deserializer)?.parse()).map_err(serde::de::Error::custom)
}

fn convert_to_unknown(error: impl std::fmt::Display) -> Error {
    Error::outcome_unknown(error.to_string())
}

struct Node {
    collection_url: String,
    connections: Semaphore,
}

pub(crate) struct HttpBalancer {
    client: reqwest::Client,
    nodes: Vec<Node>,
    next_index: AtomicUsize,
}

impl HttpBalancer {
    pub fn new(
        urls: &[&str],
        collection: &str,
        options: &ConnectionOptions,
    ) -> anyhow::Result<Self> {
        let mut headers = HeaderMap::new();
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        let first_url = urls.first().context("the cluster lists no node")?;
        let builder = options.create_http_builder(first_url)?;
        let nodes = urls.iter().map(|url| Node {
            collection_url: format!("{url}/v1/collections/{collection}"),
            connections: Semaphore::new(MAX_CONNECTIONS_PER_NODE),
        });
        Ok(Self {
            client: builder.default_headers(headers).build()?,
            nodes: nodes.collect(),
            next_index: AtomicUsize::new(0),
        })
    }

    fn select_node(&self, avoided: Option<usize>) -> usize {
        loop {
            let index = self.next_index.fetch_add(1, Ordering::Relaxed) % self.nodes.len();
            if Some(index) != avoided || self.nodes.len() == 1 {
                return index;
            }
        }
    }

    /// Returns the answer and the index of the node that gave it.
    async fn post_json<T: DeserializeOwned>(
        &self,
        operation: &str,
        body: &impl Serialize,
        avoided: Option<usize>,
    ) -> Result<(T, usize)> {
        let first_index = self.select_node(avoided);
        for index in (first_index..self.nodes.len()).chain(0..first_index) {
            let node = &self.nodes[index];
            let _permit = node.connections.acquire().await;
            let request = self
                .client
                .post(format!("{}/{operation}", node.collection_url));
            let body = serde_json::to_vec(body).map_err(convert_to_unknown)?;
            let response = match request.body(body).send().await {
                Err(error) if error.is_connect() => continue,
                result => result.map_err(convert_to_unknown)?,
            };
            let is_success = response.status().is_success();
            let bytes = response.bytes().await.map_err(convert_to_unknown)?;
            if is_success {
                return Ok((
                    serde_json::from_slice(&bytes).map_err(convert_to_unknown)?,
                    index,
                ));
            }
            let ErrorAnswer { error } =
                serde_json::from_slice(&bytes).map_err(convert_to_unknown)?;
            let code = ErrorCode::from_name(&error.code).unwrap_or(ErrorCode::OutcomeUnknown);
            return Err(Error::new(code, error.message));
        }
        Err(Error::unavailable("every node refused the connection"))
    }

    pub async fn write(&self, request: &WriteRequest) -> Result<(WriteResponse, usize)> {
        let upserts = request.upserts.iter().map(|upsert| {
            Ok(UpsertBody {
                id: &upsert.id,
                vector: &upsert.vector,
                attributes: serde_json::from_str(&upsert.attributes).map_err(convert_to_unknown)?,
            })
        });
        let body = WriteBody {
            tenant: &request.tenant,
            upserts: upserts.collect::<Result<_>>()?,
            deletes: &request.deletes,
            request_id: Uuid::now_v7().to_string(),
            token: request
                .options
                .as_ref()
                .map_or("", |options| &options.token),
        };
        let post = self.post_json::<WriteAnswer>("write", &body, None);
        let (answer, index) = apply_timeout(DEFAULT_WRITE_TIMEOUT_MS, post).await?;
        let response = WriteResponse {
            key: String::new(),
            deleted_count: None,
            commit_timestamp: answer.commit_timestamp,
            token: answer.token,
        };
        Ok((response, index))
    }

    pub async fn search(
        &self,
        request: &SearchRequest,
        avoided: Option<usize>,
    ) -> Result<SearchResponse> {
        let filter = (!request.filter.is_empty()).then(|| serde_json::from_str(&request.filter));
        let body = SearchBody {
            tenant: &request.tenant,
            vector: &request.vector,
            k: request.k,
            filter: filter.transpose().map_err(convert_to_unknown)?,
            token: request
                .options
                .as_ref()
                .map_or("", |options| &options.token),
        };
        let post = self.post_json::<SearchAnswer>("search", &body, avoided);
        let (answer, _) = apply_timeout(DEFAULT_READ_TIMEOUT_MS, post).await?;
        let hits = answer.hits.into_iter().map(|hit| Hit {
            id: hit.id,
            score: hit.score,
            commit_timestamp: hit.commit_timestamp,
            attributes: Box::<str>::from(hit.attributes).into(),
            ..Hit::default()
        });
        Ok(SearchResponse {
            hits: hits.collect(),
            receipt: Some(ReadReceipt {
                watermark: answer.watermark,
                token: answer.token,
                served_by: answer.served_by,
            }),
        })
    }
}

async fn apply_timeout<T>(timeout_ms: u32, future: impl Future<Output = Result<T>>) -> Result<T> {
    let timeout = Duration::from_millis((timeout_ms + RESPONSE_GRACE_MS).into());
    tokio::time::timeout(timeout, future)
        .await
        .map_err(convert_to_unknown)?
}
