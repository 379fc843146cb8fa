//! Passes the calls that are not single operations from an index node to a log node: the dump
//! stream and the administration of the cluster.
//!
//! The request keeps the caller's API key, so the log node authorizes it. Only a node of the index
//! node's cluster gets it, but before that cluster is known the seeds can be administered.

use axum::body::Body;
use axum::extract::Request;
use axum::http::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE, TE};
use axum::http::request::Parts;
use axum::http::{Method, Version};
use axum::response::Response;
use tidegate_client::{ClusterBinding, connect_channel};
use tidegate_core::{Error, ErrorCode, Result};
use tidegate_node::IndexNode;
use tower::ServiceExt;

use crate::grpc::merge_dump_tokens;
use crate::http::CLUSTER_ID_HEADER;
use crate::service::Service;

const DUMP_PATH: &str = "/tidegate.v1.Tidegate/Dump";

/// Returns whether only a log node serves `path`.
pub(crate) fn needs_log_node(path: &str) -> bool {
    path.starts_with("/v1/cluster/") || path == DUMP_PATH
}

/// Returns a log node's response to `request`. The error is `OUTCOME_UNKNOWN` only if a change may
/// have reached the log node.
pub(crate) async fn proxy_request(
    service: &Service,
    node: &IndexNode,
    request: Request,
) -> Result<Response> {
    let (url, options) = node.find_log_node();
    let mut options = options.clone();
    let (mut parts, mut body) = request.into_parts();
    if parts.uri.path() == DUMP_PATH {
        body = merge_dump_tokens(service, body).await?;
        parts.headers.remove(CONTENT_LENGTH);
        options.cluster = options.cluster.map(ClusterBinding::require_cluster);
    }
    let channel = connect_channel(&url, &options).await?;
    let error_code = if parts.method == Method::GET || parts.uri.path() == DUMP_PATH {
        ErrorCode::Unavailable
    } else {
        ErrorCode::OutcomeUnknown
    };
    let passed = build_passed_request(parts, body);
    // A connection without a channel counts as idle, and no ping would detect a silent log node.
    let response = channel.clone().oneshot(passed).await;
    let response = response.map_err(|error| {
        Error::new(
            error_code,
            format!("log node {url} did not answer: {error}"),
        )
    })?;
    Ok(response.map(Body::new))
}

/// Returns a client's request as another node receives it.
pub(crate) fn build_passed_request(parts: Parts, body: Body) -> Request<tonic::body::Body> {
    let mut passed = Request::new(tonic::body::Body::new(body));
    (*passed.method_mut(), *passed.uri_mut()) = (parts.method, parts.uri);
    *passed.version_mut() = Version::HTTP_2;
    for name in [
        AUTHORIZATION,
        CONTENT_LENGTH,
        CONTENT_TYPE,
        TE,
        CLUSTER_ID_HEADER.clone(),
    ] {
        if let Some(value) = parts.headers.get(&name) {
            passed.headers_mut().insert(name, value.clone());
        }
    }
    passed
}
