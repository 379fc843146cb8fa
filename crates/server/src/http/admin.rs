//! Founding a cluster, changing its membership, and injecting faults. All need the admin role.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidegate_core::Result;
use tidegate_log::{LogFaults, Member, MinorityPlan, ReplicaId, format_node_id, parse_node_id};
use tidegate_node::{NodeFaults, SpaceFaults};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::ApiRouter;
use super::call::{Call, PathParameter};
use super::error::HttpResult;
use super::json::{BoundedList, Json};
use super::monitoring::{SUCCESS, Success};

const MAX_MEMBER_COUNT: usize = 1000;

type MemberList = BoundedList<String, MAX_MEMBER_COUNT>;

pub(super) fn create_routes(is_fault_injection_enabled: bool) -> ApiRouter {
    let router = ApiRouter::new()
        .routes(routes!(found_cluster))
        .routes(routes!(add_member))
        .routes(routes!(replace_member, remove_member))
        .routes(routes!(proceed_without_members));
    if is_fault_injection_enabled {
        return router.routes(routes!(set_faults));
    }
    router
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct FoundClusterRequest {
    /// The advertised URLs of all founding nodes, this one included.
    #[schema(value_type = Vec<String>, min_items = 1, max_items = 1000)]
    urls: MemberList,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct MemberRequest {
    /// The advertised URL of a running node that was started with seeds.
    url: String,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Path)]
#[expect(dead_code, reason = "only the schema is used")]
struct MemberPath {
    /// The id of a member.
    #[param(pattern = "^r[0-9]{1,9}$", example = "r2")]
    node_id: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ProceedRequest {
    /// Exactly the members that do not answer, or if all do, members of a majority that has lost its logs.
    #[schema(value_type = Vec<String>, min_items = 1, max_items = 1000)]
    node_ids: MemberList,
    /// Lets the members that answer continue even if they are no quorum. That removes all others, which
    /// must not be running: they serve a separate database until a survivor reaches them.
    #[serde(default)]
    accept_data_loss: bool,
    /// Changes nothing, and returns only `minority`.
    #[serde(default)]
    dry_run: bool,
}

#[derive(Serialize, ToSchema)]
struct ProceedResponse {
    /// The new epoch, which refuses tokens beyond the recovered log. Absent with `dry_run`.
    #[serde(skip_serializing_if = "Option::is_none")]
    epoch: Option<u32>,
    /// Present if the members that answer are no quorum.
    #[serde(skip_serializing_if = "Option::is_none")]
    minority: Option<MinorityReport>,
}

/// What the recovery of a minority keeps and removes.
#[derive(Serialize, ToSchema)]
struct MinorityReport {
    /// The ids of the members that become the only voters.
    survivor_ids: Vec<String>,
    /// The URLs of the removed members that do not answer, by id.
    silent_member_urls: BTreeMap<String, String>,
    /// The ids of the removed members that have already stopped as diverged.
    diverged_ids: Vec<String>,
    /// Every acknowledged write through this timestamp is kept. Later ones may be lost.
    kept_timestamp: String,
}

impl From<&MinorityPlan> for MinorityReport {
    fn from(plan: &MinorityPlan) -> Self {
        let get_id = |member: &Member| format_node_id(member.replica);
        Self {
            survivor_ids: plan.survivors.iter().map(get_id).collect(),
            silent_member_urls: (plan.silent_members.iter())
                .map(|member| (get_id(member), member.url.clone()))
                .collect(),
            diverged_ids: plan.forked_members.iter().map(get_id).collect(),
            kept_timestamp: plan.kept_timestamp.0.to_string(),
        }
    }
}

/// The faults of one node. An absent field turns its fault off. If either node of a blocked pair
/// is an index node, only the requests that this node sends are stopped.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Faults {
    /// Ids of the peers from which the node receives nothing.
    #[schema(value_type = Option<Vec<String>>)]
    blocked_inbound: Option<MemberList>,
    /// Ids of the peers to which the node sends nothing.
    #[schema(value_type = Option<Vec<String>>)]
    blocked_outbound: Option<MemberList>,
    /// Delays every message from a peer.
    #[serde(default)]
    peer_delay_ms: u32,
    /// Delays log entries, but not heartbeats.
    #[serde(default)]
    log_delay_ms: u32,
    /// Delays indexing.
    #[serde(default)]
    index_delay_ms: u32,
    /// Shifts the wall clock.
    #[serde(default)]
    clock_offset_ms: i64,
    /// Makes writes to the disk fail.
    #[serde(default)]
    is_disk_full: bool,
    /// Blocks every flush of the log.
    #[serde(default)]
    is_disk_stalled: bool,
    /// A limit on a log node's memory, which only the node itself observes.
    memory_limit_bytes: Option<u64>,
    /// Replaces the free disk space that a log node measures.
    available_disk_bytes: Option<u64>,
}

fn parse_node_ids(node_ids: Vec<String>) -> Result<BTreeSet<ReplicaId>> {
    node_ids.iter().map(|id| parse_node_id(id)).collect()
}

/// Found a cluster of running nodes.
///
/// Returns once the cluster accepts writes. Repeating the request with the same nodes succeeds.
#[utoipa::path(post, path = "/v1/cluster/init", tag = "admin", request_body = FoundClusterRequest,
    responses((status = OK, description = "The cluster accepts writes", body = Success)))]
async fn found_cluster(mut call: Call) -> HttpResult<Json<Success>> {
    let FoundClusterRequest { urls } = call.parse_admin_body().await?;
    call.service.node.get_log()?.found_cluster(urls.0).await?;
    Ok(SUCCESS)
}

/// Add a replica.
#[utoipa::path(post, path = "/v1/cluster/members", tag = "admin", request_body = MemberRequest,
    responses((status = OK, description = "The replica has caught up and votes", body = Success)))]
async fn add_member(mut call: Call) -> HttpResult<Json<Success>> {
    let MemberRequest { url } = call.parse_admin_body().await?;
    tracing::info!(?url, "adding a member");
    call.service.node.get_log()?.add_member(url).await?;
    Ok(SUCCESS)
}

/// Exchange a replica for a new one in one step.
#[utoipa::path(put, path = "/v1/cluster/members/{node_id}", tag = "admin", params(MemberPath),
    request_body = MemberRequest,
    responses((status = OK, description = "The new replica votes", body = Success)))]
async fn replace_member(
    PathParameter(node_id): PathParameter,
    mut call: Call,
) -> HttpResult<Json<Success>> {
    let MemberRequest { url } = call.parse_admin_body().await?;
    let replica = parse_node_id(&node_id)?;
    tracing::info!(node_id, ?url, "replacing a member");
    call.service
        .node
        .get_log()?
        .replace_member(replica, url)
        .await?;
    Ok(SUCCESS)
}

/// Remove a replica.
#[utoipa::path(delete, path = "/v1/cluster/members/{node_id}", tag = "admin", params(MemberPath),
    responses((status = OK, description = "The replica is removed", body = Success)))]
async fn remove_member(
    PathParameter(node_id): PathParameter,
    mut call: Call,
) -> HttpResult<Json<Success>> {
    call.check_admin_request().await?;
    let replica = parse_node_id(&node_id)?;
    tracing::info!(node_id, "removing a member");
    call.service.node.get_log()?.remove_member(replica).await?;
    Ok(SUCCESS)
}

/// Recover from a majority outage without the members that are still missing.
///
/// Writes that only those members hold are lost.
#[utoipa::path(post, path = "/v1/cluster/proceed-without", tag = "admin",
    request_body = ProceedRequest,
    responses((status = OK, description = "A new epoch has begun, unless `dry_run` is set", body = ProceedResponse)))]
async fn proceed_without_members(mut call: Call) -> HttpResult<Json<ProceedResponse>> {
    let request: ProceedRequest = call.parse_admin_body().await?;
    let replicas = parse_node_ids(request.node_ids.0)?;
    let log = call.service.node.get_log()?;
    let plan = match request.accept_data_loss || request.dry_run {
        true => log.plan_minority_recovery(replicas.clone()).await?,
        false => None,
    };
    let minority = plan.as_ref().map(MinorityReport::from);
    let mut epoch = None;
    if !request.dry_run {
        tracing::warn!(?replicas, "proceeding without members");
        epoch = Some(match plan {
            Some(plan) => log.recover_minority(plan).await?,
            None => log.proceed_without(replicas).await?,
        });
    }
    Ok(Json(ProceedResponse { epoch, minority }))
}

/// Replace the node's injected faults.
///
/// Exists only on a node that was started with `--enable-fault-injection`.
#[utoipa::path(put, path = "/v1/faults", tag = "admin", request_body = Faults,
    responses((status = OK, description = "The faults are active", body = Success)))]
async fn set_faults(mut call: Call) -> HttpResult<Json<Success>> {
    let faults: Faults = call.parse_admin_body().await?;
    let convert_delay = |milliseconds: u32| Duration::from_millis(milliseconds.into());
    let mut blocked_index_nodes = Vec::new();
    let mut parse_replicas = |node_ids: Option<MemberList>| {
        let mut node_ids = MemberList::into_elements(node_ids);
        blocked_index_nodes.extend(node_ids.extract_if(.., |id| id.starts_with('i')));
        parse_node_ids(node_ids)
    };
    let log = LogFaults {
        blocked_inbound: parse_replicas(faults.blocked_inbound)?,
        blocked_outbound: parse_replicas(faults.blocked_outbound)?,
        peer_delay: convert_delay(faults.peer_delay_ms),
        log_delivery_delay: convert_delay(faults.log_delay_ms),
        clock_offset_ms: faults.clock_offset_ms,
        is_disk_full: faults.is_disk_full,
        is_disk_stalled: faults.is_disk_stalled,
    };
    call.service.node.set_faults(NodeFaults {
        log,
        blocked_index_nodes,
        space: SpaceFaults {
            memory_limit_bytes: faults.memory_limit_bytes,
            available_disk_bytes: faults.available_disk_bytes,
        },
        indexing_delay: convert_delay(faults.index_delay_ms),
    });
    Ok(SUCCESS)
}
