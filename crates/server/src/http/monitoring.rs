//! Probes and metrics.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use serde::{Deserialize, Serialize};
use tidegate_core::{Error, ErrorCode, Timestamp, Watermark};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::ApiRouter;
use super::call::Call;
use super::error::HttpResult;
use super::json::Json;
use crate::metrics::encode_metrics;
use crate::service::Service;

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const READINESS_RETRY_AFTER_MS: u32 = 1000;

pub(super) fn create_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(check_health))
        .routes(routes!(check_readiness))
        .routes(routes!(check_write_readiness))
        .routes(routes!(check_quorum_readiness))
        .routes(routes!(get_metrics))
}

/// The response of a request that has no result.
#[derive(Serialize, ToSchema)]
pub(crate) struct Success {
    #[schema(example = "ok")]
    status: &'static str,
}

pub(crate) const SUCCESS: Json<Success> = Json(Success { status: "ok" });

/// Check that the process is running.
#[utoipa::path(get, path = "/healthz", tag = "monitoring", security(()),
    responses((status = OK, description = "The process is running", body = Success)))]
async fn check_health() -> Json<Success> {
    SUCCESS
}

/// Check that the node is caught up and serves reads, searches over shards included.
#[utoipa::path(get, path = "/readyz", tag = "monitoring", security(()),
    responses((status = OK, description = "The node serves reads", body = Success)))]
async fn check_readiness(State(service): State<Arc<Service>>) -> HttpResult<Json<Success>> {
    if service.is_ready() {
        return Ok(SUCCESS);
    }
    let message = "the node is catching up, cut off or shutting down, or a shard has no ready \
                   copy; see /v1/status";
    Err(build_refusal(&service, message).into())
}

/// Check that the node reaches a quorum of the log. It then accepts writes, even if searches fail.
#[utoipa::path(get, path = "/readyz/writes", tag = "monitoring", security(()),
    responses((status = OK, description = "The node accepts writes", body = Success)))]
async fn check_write_readiness(State(service): State<Arc<Service>>) -> HttpResult<Json<Success>> {
    if service.is_ready_for_writes() {
        return Ok(SUCCESS);
    }
    let message = "the node is replaying the log, cut off from its quorum or shutting down; see \
                   /v1/status";
    Err(build_refusal(&service, message).into())
}

/// Check that the node is ready, and that no space alarm excludes it from the quorum for upserts.
///
/// Once upserts have stopped anyway, an alarm does not count, so that reads and deletes still find a node.
#[utoipa::path(get, path = "/readyz/quorum", tag = "monitoring", security(()),
    responses((status = OK, description = "The node counts as available", body = Success)))]
async fn check_quorum_readiness(State(service): State<Arc<Service>>) -> HttpResult<Json<Success>> {
    if service.node.is_excluded_by_space_alarm() {
        let message = "the node has a space alarm, so upserts depend on the other voters; see \
                       /v1/status";
        return Err(build_refusal(&service, message).into());
    }
    check_readiness(State(service)).await
}

fn build_refusal(service: &Service, message: &str) -> Error {
    let watermark = Watermark(Timestamp(service.node.get_state().watermark));
    create_readiness_error(message, watermark)
}

pub(crate) fn create_readiness_error(message: &str, watermark: Watermark) -> Error {
    Error::new(ErrorCode::NotReady, message)
        .with_watermark(watermark)
        .with_retry_after_ms(READINESS_RETRY_AFTER_MS)
}

/// Unknown parameters are ignored, because scrapers can add their own.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct MetricsQuery {
    /// False leaves out the series with the label `collection`.
    collections: Option<bool>,
    /// False leaves out the series with the label `key`.
    keys: Option<bool>,
}

/// Get the node's Prometheus metrics.
#[utoipa::path(get, path = "/metrics", tag = "monitoring", params(MetricsQuery),
    responses((status = OK, description = "The metrics", body = String,
        content_type = "application/openmetrics-text")))]
async fn get_metrics(call: Call) -> HttpResult<impl IntoResponse> {
    call.caller.check_unlimited("/metrics")?;
    let query = call.parse_parameters::<MetricsQuery>()?;
    let [has_collections, has_keys] =
        [query.collections, query.keys].map(|value| value != Some(false));
    let service = Arc::clone(&call.service);
    let report = service
        .run_unpaced(async move { encode_metrics(&call.service, has_collections, has_keys) });
    Ok(([(CONTENT_TYPE, METRICS_CONTENT_TYPE)], report.await))
}
