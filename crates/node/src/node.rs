//! A node in either role.

use std::sync::Arc;
use std::time::Duration;

use futures::future::ready;
use futures::{FutureExt, TryFutureExt};
use tidegate_core::{ClusterVersion, Error, Result};
use tidegate_log::{LogFaults, ReplicatedLog, format_node_id};
use tidegate_proto::{
    NodeState, Operation, ScoreRowsRequest, ShardSearchRequest, StatusResponse, request, response,
};

use crate::counters::Limiter;
use crate::executor::{Arrival, Executor, Flow};
use crate::reads::{FramedSearch, Read, answer_search, execute_read};
use crate::{IndexNode, KeyCounters, LogNode, NodeMetrics, ResponseAccount};

/// A running node. Its methods may be called from any tokio runtime.
#[derive(Clone)]
pub enum Node {
    /// Holds the log and the rows, and the indexes too unless the cluster is sharded.
    Log(Arc<LogNode>),
    /// Hosts shards.
    Index(Arc<IndexNode>),
}

/// The injected faults of a node.
#[derive(Clone, Debug, Default)]
pub struct NodeFaults {
    /// An index node sends nothing to blocked replicas, and adds the delays to `indexing_delay`.
    pub log: LogFaults,
    /// Ids of the index nodes to which this node sends no request.
    pub blocked_index_nodes: Vec<String>,
    /// Holds every index's watermark back.
    pub indexing_delay: Duration,
    /// An index node ignores them.
    pub space: crate::SpaceFaults,
}

impl NodeFaults {
    pub(crate) fn list_blocked_nodes(&self) -> Vec<String> {
        let replicas = self.log.blocked_inbound.union(&self.log.blocked_outbound);
        replicas
            .copied()
            .map(format_node_id)
            .chain(self.blocked_index_nodes.iter().cloned())
            .collect()
    }
}

macro_rules! dispatch {
    ($node:expr, $name:ident => $call:expr) => {
        match $node {
            Node::Log($name) => $call,
            Node::Index($name) => $call,
        }
    };
}
pub(crate) use dispatch;

impl Node {
    /// Executes any request.
    pub async fn execute(&self, request: request::Body) -> response::Body {
        match request {
            request::Body::Search(request) => answer_search(self, request).await,
            // An index node passes an empty batch to a log node.
            request::Body::BatchSearch(request)
                if !request.searches.is_empty() || matches!(self, Self::Log(_)) =>
            {
                answer_search(self, request).await
            }
            request::Body::ShardSearch(mut request) => {
                answer_read::<ShardSearchRequest>(request.take_read(self)).await
            }
            request::Body::ScoreRows(mut request) => {
                answer_read::<ScoreRowsRequest>(request.take_read(self)).await
            }
            request => dispatch!(self, node => node.execute(request).await),
        }
    }

    /// Returns `OVERLOADED`, and counts a shed read, if the node has no time for a single search.
    /// If its `collection` is known, that includes a search beyond the share of the caller's key in it.
    pub fn check_read_capacity(&self, collection: Option<&str>) -> Result<()> {
        let executor = self.get_executor();
        let flow = collection.map(|name| Flow::new(ResponseAccount::get_current().key_hash, name));
        if executor.should_refuse_read(flow, Arrival::Single) {
            return Err(executor.shed_read());
        }
        Ok(())
    }

    pub(crate) fn get_executor(&self) -> &Arc<Executor> {
        dispatch!(self, node => &node.reader.executor)
    }

    pub(crate) fn get_waiting_subqueries(&self) -> &Limiter {
        dispatch!(self, node => &node.reader.waiting_subqueries)
    }

    /// Returns whether the node is caught up and within the default staleness bound, and every
    /// shard has a ready copy.
    pub fn is_ready(&self) -> bool {
        dispatch!(self, node => node.is_ready() && node.list_unavailable_shards().is_empty())
    }

    /// Returns whether the node has recently reached a quorum of the log, whatever the state of the
    /// indexes and the shards.
    pub fn is_ready_for_writes(&self) -> bool {
        dispatch!(self, node => node.is_ready_for_writes())
    }

    /// Returns whether the node is a voter with a space alarm, and the others are a quorum without one.
    pub fn is_excluded_by_space_alarm(&self) -> bool {
        matches!(self, Self::Log(node) if node.replica.log.is_excluded_by_space_alarm())
    }

    /// Returns the version whose commands, messages and formats the node may use.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        match self {
            Self::Log(node) => node.replica.log.get_cluster_version(),
            Self::Index(node) => node.get_cluster_version(),
        }
    }

    /// Returns the state that accompanies every response frame.
    pub fn get_state(&self) -> NodeState {
        dispatch!(self, node => node.get_state())
    }

    /// Returns the node's role, watermarks and view of the cluster.
    pub fn get_status(&self) -> StatusResponse {
        dispatch!(self, node => node.get_status())
    }

    /// Returns how far the watermark is behind a recently confirmed commit timestamp.
    pub fn get_lag_ms(&self) -> u32 {
        match self {
            Self::Log(node) => node.replica.get_lag_ms(),
            Self::Index(node) => node.get_lag_ms(),
        }
    }

    /// Returns the time since a quorum last confirmed the commit timestamp, if one has.
    pub fn get_confirmation_age(&self) -> Option<std::time::Duration> {
        let newest = match self {
            Self::Log(node) => node.replica.log.get_newest_confirmation(),
            Self::Index(node) => node.get_newest_confirmation(),
        };
        newest.map(|(_, age)| age)
    }

    /// Returns the read counts and queue lengths.
    pub fn get_metrics(&self) -> NodeMetrics {
        dispatch!(self, node => node.reader.get_metrics())
    }

    /// Returns the CPU time of each key's reads, without their helper threads in parallel scans.
    pub fn get_read_cpu_nanos(&self) -> &KeyCounters {
        self.get_executor().get_read_cpu_nanos()
    }

    /// Replaces the injected faults.
    pub fn set_faults(&self, faults: NodeFaults) {
        dispatch!(self, node => {
            node.reader.set_blocked_nodes(faults.list_blocked_nodes());
            node.set_faults(faults);
        });
    }

    /// Hands over leadership if the node leads, and stops the node.
    pub async fn shutdown(&self) {
        dispatch!(self, node => node.shutdown().await);
    }

    /// Returns the node as a log node, or `UNAVAILABLE` if it is an index node.
    pub fn get_log_node(&self) -> Result<&Arc<LogNode>> {
        match self {
            Self::Log(node) => Ok(node),
            Self::Index(node) => Err(refuse_role(&node.reader.node_id, "a log node")),
        }
    }

    /// Returns the log, for peer connections, founding and membership changes.
    pub fn get_log(&self) -> Result<&ReplicatedLog> {
        Ok(&self.get_log_node()?.replica.log)
    }
}

/// Returns the error for a request that only a node of `expected_role` answers.
pub(crate) fn refuse_role(node_id: &str, expected_role: &str) -> Error {
    Error::unavailable(format!("node {node_id} is not {expected_role}"))
}

/// Returns the response that carries `result` of the operation `O`.
pub fn wrap_result<O: Operation>(result: Result<O::Response>) -> response::Body {
    result.map_or_else(
        |error| response::Body::Error(error.into()),
        O::wrap_response,
    )
}

/// Returns the future response to `read`, which is a request `O` or the error of its validation.
pub(crate) fn answer_read<O: Operation>(
    read: Result<impl Read<Response = O::Response>>,
) -> impl Future<Output = response::Body> {
    ready(read.map(execute_read))
        .try_flatten()
        .map(wrap_result::<O>)
}
