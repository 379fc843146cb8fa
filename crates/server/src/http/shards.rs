//! The shard map and the index nodes. Changes need the admin role.

use serde::{Deserialize, Deserializer, Serialize};
use tidegate_shard::{CopyState, IndexNode, LayoutSummary, Overview, PlacementPolicy, Topology};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::ApiRouter;
use super::call::{Call, PathParameter};
use super::error::HttpResult;
use super::json::{Json, Timestamp};
use super::monitoring::{SUCCESS, Success};

pub(super) fn create_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(get_shards, change_shard_settings))
        .routes(routes!(rebalance_shards))
        .routes(routes!(remove_index_node))
}

/// An absent field keeps its value.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ShardSettingsRequest {
    /// The number of shards. Null follows the number of index nodes.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(value_type = Option<u32>, minimum = 1, maximum = 1024)]
    shards: Option<Option<u32>>,
    /// The least copies of each shard in each replica; further nodes are spares. Null uses every
    /// node.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(value_type = Option<u32>, minimum = 1, maximum = 1024)]
    copies: Option<Option<u32>>,
    /// How rows are assigned to shards.
    #[schema(value_type = Option<String>, pattern = "^(auto|hash|neighborhood)$")]
    placement: Option<PlacementPolicy>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Path)]
#[expect(dead_code, reason = "only the schema is used")]
struct IndexNodePath {
    /// The id of an index node.
    #[param(pattern = "^i[0-9]{1,9}$", example = "i4")]
    node_id: String,
}

#[derive(Serialize, ToSchema)]
struct ShardsStatus {
    /// Whether no change is in progress or due.
    is_settled: bool,
    /// Whether the settings, rebalances and removals so far have been carried out. The cluster may
    /// have begun further changes by itself.
    is_change_complete: bool,
    /// What the cluster is doing or waiting for.
    activity: Option<String>,
    settings: ShardSettings,
    /// The layout that searches use. Null while log nodes answer them.
    active: Option<LayoutStatus>,
    /// The layout that is being built.
    next: Option<LayoutStatus>,
    nodes: Vec<IndexNodeDetails>,
}

#[derive(Serialize, ToSchema)]
struct ShardSettings {
    shards: Option<u32>,
    copies: Option<u32>,
    /// `auto`, `hash` or `neighborhood`.
    #[schema(value_type = String)]
    placement: PlacementPolicy,
}

#[derive(Serialize, ToSchema)]
struct LayoutStatus {
    layout: Timestamp,
    shard_count: u32,
    /// The collections that are placed by neighborhood. Those in neither list are placed by hash.
    neighborhood_collections: Vec<String>,
    /// The collections that are placed by tenant.
    tenant_collections: Vec<String>,
    shards: Vec<ShardUsage>,
}

/// One shard, with its copies on the live nodes of all replicas.
#[derive(Serialize, ToSchema)]
struct ShardUsage {
    shard: usize,
    row_count: u64,
    searches_per_second: f64,
    serving_copies: usize,
    building_copies: usize,
}

#[derive(Serialize, ToSchema)]
struct IndexNodeDetails {
    node_id: String,
    url: String,
    zone: String,
    replica: u32,
    /// Whether the node coordinates searches.
    is_ready: bool,
    /// Whether its heartbeats have stopped.
    is_down: bool,
    /// Whether it was removed. It can be stopped once it has no copies.
    is_leaving: bool,
    /// Memory that the kernel cannot reclaim. Null while the node is down.
    memory_used_bytes: Option<u64>,
    copies: Vec<CopyDetails>,
}

#[derive(Serialize, ToSchema)]
struct CopyDetails {
    layout: Timestamp,
    shard: u32,
    /// `building`, `serving` or `draining`.
    #[schema(value_type = String)]
    state: CopyState,
}

/// Tells a null field from an absent one.
fn deserialize_present<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Option<u32>>, D::Error> {
    Option::deserialize(deserializer).map(Some)
}

fn describe_layout(
    topology: &Topology,
    overview: &Overview,
    layout: &LayoutSummary,
) -> LayoutStatus {
    let map = &overview.state.map;
    let shards = overview.summarize_shards(layout).into_iter();
    let shards = shards.zip(map.group_copies(layout)).enumerate();
    let shards = shards.map(|(shard, (usage, copies))| {
        let count_copies = |expected| {
            let copies = copies.iter();
            copies
                .filter(|&&(node, state)| state == expected && !map.nodes[node].is_down)
                .count()
        };
        ShardUsage {
            shard,
            row_count: usage.row_count,
            searches_per_second: usage.searches_per_second,
            serving_copies: count_copies(CopyState::Serving),
            building_copies: count_copies(CopyState::Building),
        }
    });
    LayoutStatus {
        layout: Timestamp(layout.id),
        shard_count: layout.shard_count,
        neighborhood_collections: topology.list_trained_collections(layout, false),
        tenant_collections: topology.list_trained_collections(layout, true),
        shards: shards.collect(),
    }
}

fn describe_node(overview: &Overview, node: &IndexNode) -> IndexNodeDetails {
    let report = overview.find_live_node(&node.id).map(|node| &node.report);
    let copies = node.copies.iter().map(|copy| CopyDetails {
        layout: Timestamp(copy.key.layout),
        shard: copy.key.shard,
        state: copy.state,
    });
    IndexNodeDetails {
        node_id: node.id.clone(),
        url: node.url.clone(),
        zone: node.zone.clone(),
        replica: node.replica,
        is_ready: report.is_some_and(|report| report.is_ready),
        is_down: node.is_down,
        is_leaving: node.is_leaving,
        memory_used_bytes: report.map(|report| report.memory_used_bytes),
        copies: copies.collect(),
    }
}

fn get_topology(call: &Call) -> tidegate_core::Result<&Topology> {
    Ok(call.service.node.get_log_node()?.get_topology())
}

/// Get the shards, their copies and the index nodes.
#[utoipa::path(get, path = "/v1/cluster/shards", tag = "monitoring",
    responses((status = OK, description = "The answering node's view", body = ShardsStatus)))]
async fn get_shards(call: Call) -> HttpResult<Json<ShardsStatus>> {
    call.caller.check_unlimited("the shard map")?;
    let topology = get_topology(&call)?;
    let overview = topology.get_overview();
    let map = &overview.state.map;
    let describe = |layout| describe_layout(topology, &overview, layout);
    Ok(Json(ShardsStatus {
        is_settled: overview.activity.is_none(),
        is_change_complete: overview.is_change_complete,
        activity: overview.activity.clone(),
        settings: ShardSettings {
            shards: map.settings.shard_count,
            copies: map.settings.copy_count,
            placement: map.settings.placement,
        },
        active: map.active.as_ref().map(describe),
        next: map.next.as_ref().map(describe),
        nodes: map
            .nodes
            .iter()
            .map(|node| describe_node(&overview, node))
            .collect(),
    }))
}

/// Set the number of shards, the copies or the placement.
///
/// The change is carried out in the background, while searches continue.
#[utoipa::path(put, path = "/v1/cluster/shards", tag = "admin", request_body = ShardSettingsRequest,
    responses((status = OK, description = "The settings are committed", body = Success)))]
async fn change_shard_settings(mut call: Call) -> HttpResult<Json<Success>> {
    let request: ShardSettingsRequest = call.parse_admin_body().await?;
    tracing::info!(?request.shards, ?request.copies, ?request.placement, "changing the shard settings");
    get_topology(&call)?
        .change_settings(|settings| {
            settings.shard_count = request.shards.unwrap_or(settings.shard_count);
            settings.copy_count = request.copies.unwrap_or(settings.copy_count);
            settings.placement = request.placement.unwrap_or(settings.placement);
        })
        .await?;
    Ok(SUCCESS)
}

/// Divide the rows among the shards again.
#[utoipa::path(post, path = "/v1/cluster/shards/rebalance", tag = "admin",
    responses((status = OK, description = "A new layout will be built", body = Success)))]
async fn rebalance_shards(mut call: Call) -> HttpResult<Json<Success>> {
    call.check_admin_request().await?;
    get_topology(&call)?.request_rebalance().await?;
    Ok(SUCCESS)
}

/// Remove an index node.
///
/// It keeps each copy until another node serves it, and leaves the map once it has stopped.
#[utoipa::path(delete, path = "/v1/cluster/index-nodes/{node_id}", tag = "admin", params(IndexNodePath),
    responses((status = OK, description = "The node's copies are being moved", body = Success)))]
async fn remove_index_node(
    PathParameter(node_id): PathParameter,
    mut call: Call,
) -> HttpResult<Json<Success>> {
    call.check_admin_request().await?;
    get_topology(&call)?.remove_index_node(&node_id).await?;
    tracing::info!(node_id, "removing an index node");
    Ok(SUCCESS)
}
