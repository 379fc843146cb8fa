//! The state of a node and of its cluster.

use std::sync::Arc;

use axum::response::IntoResponse;
use serde::{Deserialize, Serialize};
use tidegate_proto::{self as proto, Operation};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::ApiRouter;
use super::call::Call;
use super::error::HttpResult;
use super::json::{Integer, Json, Timestamp};
use super::options::convert_all;

pub(super) fn create_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_status))
}

/// The response of `GET /v1/status`.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    /// The answering node.
    pub node_id: String,
    /// `combined`, or in a sharded cluster `log` or `index`.
    #[serde(default)]
    pub role: String,
    /// The node's failure domain.
    pub zone: String,
    /// Null until the node has loaded its rows and belongs to a cluster.
    pub cluster_id: Option<String>,
    /// Null if the node has not heard from a leader recently.
    pub leader_id: Option<String>,
    /// Whether the node counts toward elections and commits.
    pub is_voter: bool,
    /// Whether the node is a member that follows the log without a vote.
    #[serde(default)]
    pub is_standby: bool,
    /// Whether the node is caught up and serves reads.
    pub is_ready: bool,
    /// Why the node does not vote or, as a standby, could not be promoted.
    pub recovery_cause: Option<String>,
    /// Describes the lack of memory or disk space while a log node has a space alarm.
    pub space_alarm: Option<String>,
    /// Null unless the node is catching up.
    pub catch_up: Option<Progress>,
    /// The newest commit in the node's row store.
    pub applied_timestamp: Timestamp,
    /// The lowest watermark of the node's indexes.
    pub watermark: Timestamp,
    /// The node's indexes, or the requested page of them.
    pub indexes: Vec<IndexStatus>,
    /// The number of indexes on all pages.
    #[serde(default)]
    pub index_count: usize,
    /// The nodes that hold the log. An index node knows only their ids, URLs and zones.
    pub members: Vec<MemberStatus>,
    /// The index nodes of a sharded cluster.
    #[serde(default)]
    pub index_nodes: Vec<IndexNodeStatus>,
    /// The copies of shards on the answering node.
    #[serde(default)]
    pub shards: Vec<ShardStatus>,
    /// The shards that have no ready copy. While there are any, searches fail and no node is ready.
    #[serde(default)]
    pub unavailable_shards: Vec<u32>,
    /// Whether the node's rows equal those of the other nodes.
    pub checksum: Option<ChecksumStatus>,
    /// The answering node's binary.
    pub build: Option<BuildVersion>,
    /// Selects the features and formats in use. It rises once every node supports a higher one.
    #[serde(default = "get_first_cluster_version")]
    pub cluster_version: u32,
}

fn get_first_cluster_version() -> u32 {
    tidegate_core::ClusterVersion::V1.to_number()
}

/// The version of a node's binary.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct BuildVersion {
    /// The release, such as `0.2.0`.
    pub release: String,
    /// The highest cluster version that the binary supports.
    pub max_cluster_version: u32,
}

impl From<proto::BuildVersion> for BuildVersion {
    fn from(build: proto::BuildVersion) -> Self {
        Self {
            release: build.release,
            max_cluster_version: build.max_cluster_version,
        }
    }
}

/// The result of comparing the node's rows with those of other nodes.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ChecksumStatus {
    /// `consistent`; `disputed` if rows differ and it is unknown which are right; or `divergent` if
    /// the node's own rows are wrong.
    pub state: String,
    /// Describes any state but `consistent`.
    pub problem: Option<String>,
    /// The newest timestamp at which the node's rows were proven right, or 0.
    pub verified_timestamp: Timestamp,
    /// The time since the node last discarded divergent rows. Null if it has not.
    pub rebuild_age_ms: Option<u64>,
}

/// An index node, as the answering node last heard of it.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct IndexNodeStatus {
    /// The node's id.
    pub node_id: String,
    /// The node's advertised URL.
    pub url: String,
    /// The node's failure domain.
    pub zone: String,
    /// The replica that the node belongs to.
    pub replica: u32,
    /// Whether the node reports regularly and serves searches.
    pub is_ready: bool,
    /// The lowest watermark of the node's shards. Another index node reports 0.
    pub watermark: Timestamp,
    /// The node's binary. Null without a recent report.
    pub build: Option<BuildVersion>,
}

/// A copy of a shard on the answering node.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ShardStatus {
    /// The layout that defines the shard.
    pub layout: Timestamp,
    /// The shard's number in its layout.
    pub shard: u32,
    /// Whether the copy has caught up.
    pub is_ready: bool,
    /// The timestamp through which the copy reflects every commit.
    pub watermark: Timestamp,
    /// The rows of all collections in the copy.
    pub row_count: u64,
}

/// One index of the answering node.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct IndexStatus {
    /// The indexed collection.
    pub collection: String,
    /// The index's name within the collection.
    pub name: String,
    /// The timestamp through which the index reflects every commit.
    pub watermark: Timestamp,
    /// Applied rows that the index has yet to take.
    pub backlog_rows: u64,
    /// The memory that the index uses.
    pub memory_bytes: u64,
    /// The lowest sampled recall of top-10, large-k and filtered searches. Null until the index has been sampled.
    pub sampled_recall: Option<f32>,
}

/// A long task that precedes readiness.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    /// `loading` or `transfer` (counted in bytes), `replay` (in log entries) or `indexing` (in rows).
    pub phase: String,
    /// The units that are done.
    pub completed: u64,
    /// The units of the whole phase.
    pub total: u64,
    /// The time left at the rate so far.
    pub remaining_ms: Option<u64>,
}

/// A member of the cluster, as the answering node last heard of it.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct MemberStatus {
    /// The member's id.
    pub node_id: String,
    /// The member's advertised URL.
    pub url: String,
    /// The member's failure domain.
    pub zone: String,
    /// Whether the member counts toward elections and commits.
    pub is_voter: bool,
    /// Whether the member is a standby, which no quorum includes. A new voter is one until it has caught up.
    #[serde(default)]
    pub is_learner: bool,
    /// Whether the member serves reads.
    pub is_ready: bool,
    /// The lowest watermark of the member's indexes.
    pub watermark: Timestamp,
    /// How far the member's watermark is behind a recently confirmed commit position.
    pub lag_ms: u32,
    /// The rate at which the member admits reads.
    pub reads_per_second: u32,
    /// The shortest recent round trip to the member. Null for the answering node, and without an answer.
    pub round_trip_ms: Option<f32>,
    /// The age of this information. Null if the member has sent no report.
    pub report_age_ms: Option<u32>,
    /// The member's binary. Null if the answering node has had no connection to it.
    pub build: Option<BuildVersion>,
}

pub(crate) fn is_standby(status: &proto::StatusResponse) -> bool {
    (status.members.iter()).any(|member| member.is_learner && member.node_id == status.node_id)
}

impl From<proto::StatusResponse> for NodeStatus {
    fn from(status: proto::StatusResponse) -> Self {
        let role = match status.role() {
            proto::NodeRole::Combined => "combined",
            proto::NodeRole::Log => "log",
            proto::NodeRole::Index => "index",
        };
        Self {
            role: role.to_owned(),
            is_standby: is_standby(&status),
            index_nodes: convert_all(status.index_nodes),
            shards: convert_all(status.shards),
            unavailable_shards: status.unavailable_shards,
            checksum: status.checksum.map(ChecksumStatus::from),
            node_id: status.node_id,
            zone: status.zone,
            cluster_id: status.cluster_id,
            leader_id: status.leader_id,
            is_voter: status.is_voter,
            is_ready: status.is_ready,
            recovery_cause: status.recovery_cause,
            space_alarm: status.space_alarm,
            catch_up: status.catch_up.map(Progress::from),
            applied_timestamp: Timestamp(status.applied_timestamp),
            watermark: Timestamp(status.watermark),
            index_count: status.indexes.len(),
            indexes: convert_all(status.indexes),
            members: convert_all(status.members),
            build: status.build.map(Into::into),
            cluster_version: status.cluster_version,
        }
    }
}

impl From<proto::ChecksumStatus> for ChecksumStatus {
    fn from(checksum: proto::ChecksumStatus) -> Self {
        Self {
            state: checksum.state,
            problem: checksum.problem,
            verified_timestamp: Timestamp(checksum.verified_timestamp),
            rebuild_age_ms: checksum.rebuild_age_ms,
        }
    }
}

impl From<proto::IndexNodeStatus> for IndexNodeStatus {
    fn from(node: proto::IndexNodeStatus) -> Self {
        Self {
            node_id: node.node_id,
            url: node.url,
            zone: node.zone,
            replica: node.replica,
            is_ready: node.is_ready,
            watermark: Timestamp(node.watermark),
            build: node.build.map(Into::into),
        }
    }
}

impl From<proto::ShardStatus> for ShardStatus {
    fn from(copy: proto::ShardStatus) -> Self {
        Self {
            layout: Timestamp(copy.layout),
            shard: copy.shard,
            is_ready: copy.is_ready,
            watermark: Timestamp(copy.watermark),
            row_count: copy.row_count,
        }
    }
}

impl From<proto::IndexStatus> for IndexStatus {
    fn from(index: proto::IndexStatus) -> Self {
        Self {
            collection: index.collection,
            name: index.name,
            watermark: Timestamp(index.watermark),
            backlog_rows: index.backlog_rows,
            memory_bytes: index.memory_bytes,
            sampled_recall: index.sampled_recall,
        }
    }
}

impl From<proto::Progress> for Progress {
    fn from(progress: proto::Progress) -> Self {
        Self {
            phase: progress.phase,
            completed: progress.completed,
            total: progress.total,
            remaining_ms: progress.remaining_ms,
        }
    }
}

impl From<proto::MemberStatus> for MemberStatus {
    fn from(member: proto::MemberStatus) -> Self {
        Self {
            node_id: member.node_id,
            url: member.url,
            zone: member.zone,
            is_voter: member.is_voter,
            is_learner: member.is_learner,
            is_ready: member.is_ready,
            watermark: Timestamp(member.watermark),
            lag_ms: member.lag_ms,
            reads_per_second: member.reads_per_second,
            round_trip_ms: member.round_trip_ms,
            report_age_ms: member.report_age_ms,
            build: member.build.map(Into::into),
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct StatusQuery {
    /// The number of `indexes` to skip.
    #[param(value_type = Option<u64>, maximum = 4_294_967_295_u32)]
    index_offset: Option<Integer>,
    /// The most `indexes` to return. The default is all.
    #[param(value_type = Option<u64>, maximum = 4_294_967_295_u32)]
    index_limit: Option<Integer>,
}

/// Get the state of this node and of its cluster.
///
/// A node that is cut off from its peers still answers.
#[utoipa::path(get, path = "/v1/status", tag = "monitoring", params(StatusQuery),
    responses((status = OK, description = "The status", body = NodeStatus)))]
async fn get_status(mut call: Call) -> HttpResult {
    let query: StatusQuery = call.parse_parameters()?;
    call.check_empty_body().await?;
    let service = Arc::clone(&call.service);
    let respond = async move {
        let request = proto::StatusRequest {}.into_body();
        let response = call.service.execute(&call.caller, Some(request)).await;
        let mut status = NodeStatus::from(proto::StatusRequest::unwrap_response(response)?);
        let page = status
            .indexes
            .into_iter()
            .skip(query.index_offset.map_or(0, |offset| offset.0 as usize));
        status.indexes = page
            .take(
                query
                    .index_limit
                    .map_or(usize::MAX, |limit| limit.0 as usize),
            )
            .collect();
        Ok(Json(status).into_response())
    };
    service.run_unpaced(respond).await
}
