//! Removing deleted data from the disks. It needs the admin role.

use serde::Serialize;
use tidegate_node::PurgeOutcome;
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::ApiRouter;
use super::call::Call;
use super::error::HttpResult;
use super::json::Json;
use crate::security::convert_lag_error;

pub(super) fn create_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(purge_deleted_data))
}

#[derive(Serialize, ToSchema)]
struct PurgeResponse {
    /// Whether every node has purged its disk, or is lost and will purge it if it returns.
    is_complete: bool,
    /// The log nodes, and then the index nodes.
    nodes: Vec<NodePurgeResult>,
}

#[derive(Serialize, ToSchema)]
struct NodePurgeResult {
    node_id: String,
    /// Why deleted data may remain on the node. Absent if it has purged its disk, or if `is_deferred`.
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
    /// Whether the replica has been silent for the member timeout. Its disk is purged if it returns.
    is_deferred: bool,
}

/// Remove from every node's disk all data that was deleted or overwritten before this request.
#[utoipa::path(post, path = "/v1/cluster/purge", tag = "admin",
    responses((status = OK, description = "Each node's result", body = PurgeResponse)))]
async fn purge_deleted_data(mut call: Call) -> HttpResult<Json<PurgeResponse>> {
    call.check_admin_request().await?;
    let results = call.service.node.get_log_node()?.purge_cluster().await;
    let results = results.map_err(|error| convert_lag_error(error, false))?;
    let nodes = Vec::from_iter(
        results
            .into_iter()
            .map(|(node_id, outcome)| NodePurgeResult {
                node_id,
                is_deferred: matches!(outcome, PurgeOutcome::Deferred),
                error: match outcome {
                    PurgeOutcome::Failed(error) => Some(error.message),
                    PurgeOutcome::Purged | PurgeOutcome::Deferred => None,
                },
            }),
    );
    Ok(Json(PurgeResponse {
        is_complete: nodes.iter().all(|node| node.error.is_none()),
        nodes,
    }))
}
