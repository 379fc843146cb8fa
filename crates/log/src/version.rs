//! Raises the cluster version, and keeps builds that do not support it away from the log.
//!
//! Each node has a [`RequiredVersion`](crate::RequiredVersion). It sends that with every message,
//! stores a higher one before it processes the message, and talks to no peer that does not support
//! it. The leader records its required version in the log before it appends any other command. So
//! whoever holds an entry of a version requires that version, and a command that was encoded for a
//! node's required version is applied at that version or a later one.
//!
//! Below [`ClusterVersion::OLDEST_ACTIVE`] a cluster is *migrating*: its nodes talk only to this
//! release, replay their logs, and accept no write until every member has answered.
//!
//! See `journal/decisions/system/cluster-versions.md`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use tidegate_core::{BuildVersion, ClusterVersion, Command, Error, Result};

use crate::batch::{BatchPart, CommandBatch, join_parts};
use crate::config::{Member, format_node_id};
use crate::context::Context;
use crate::metadata::encode_metadata_update;
use crate::proposer::wait_for_leader_until;
use crate::transport::Peer;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Context {
    /// Returns whether this node has data of a cluster below [`ClusterVersion::OLDEST_ACTIVE`]. An
    /// empty directory and a restored checkpoint are at version 1 too, but belong to no cluster.
    pub(crate) fn is_migrating(&self) -> bool {
        self.required_version.get() < ClusterVersion::OLDEST_ACTIVE
            && self.checksums.get_empty_start_id() == 0
            && (self.identity.get_cluster_id().is_some() || self.store.get_checkpoint().is_none())
    }
}

/// Waits until the node knows a leader, and the cluster is not migrating.
pub(crate) async fn wait_for_active_version(context: &Context, deadline: Instant) -> Result<()> {
    let create_error = || Error::unavailable(ClusterVersion::MIGRATION_INSTRUCTION);
    if let Err(error) = wait_for_leader_until(context, deadline).await {
        return Err(if context.is_migrating() {
            create_error()
        } else {
            error
        });
    }
    while context.required_version.get() < ClusterVersion::OLDEST_ACTIVE {
        if Instant::now() >= deadline {
            return Err(create_error());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Raises the required version to the highest that this node and all of `members` support, and at
/// most to the number `limit`. Each member must answer.
pub(crate) async fn raise_version(
    context: &Arc<Context>,
    members: &[Member],
    limit: u32,
) -> Result<()> {
    let peers = members
        .iter()
        .filter(|member| member.replica != context.get_replica());
    let builds = try_join_all(peers.map(|member| fetch_build(context, member))).await?;
    let number = builds
        .iter()
        .map(|build| build.max_cluster_version)
        .fold(limit.min(ClusterVersion::CURRENT.to_number()), u32::min);
    let version = ClusterVersion::from_number(number).expect("it is at most the current version");
    context
        .required_version
        .raise(version)
        .map_err(|error| Error::unavailable(error.to_string()))
}

async fn fetch_build(context: &Arc<Context>, member: &Member) -> Result<Arc<BuildVersion>> {
    let build = Peer::from_member(context, member).fetch_build().await;
    build.map_err(|error| {
        let node_id = format_node_id(member.replica);
        Error::unavailable(format!("{node_id} does not report its version: {error}"))
    })
}

/// Refuses `command` if it is malformed or needs a cluster version above the required one. In the
/// log, it would stop the replicas.
pub(crate) fn check_command_version(context: &Context, command: &[u8]) -> Result<()> {
    let version = context.required_version.get();
    let required = Command::decode_required_version(command)?;
    version.check_feature(required, "the request")
}

/// Returns the batch that records the required version, unless the store has applied that.
pub(crate) fn build_version_batch(context: &Context) -> Option<CommandBatch> {
    let (required, snapshot) = (context.required_version.get(), context.store.pin_latest());
    if snapshot.get_cluster_version() >= required {
        return None;
    }
    let value = required.to_number().to_le_bytes();
    let command = encode_metadata_update(context, ClusterVersion::METADATA_KEY, Some(&value));
    Some(join_parts([BatchPart::Command(command)].iter()))
}
