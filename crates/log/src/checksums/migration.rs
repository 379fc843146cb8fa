//! Holds back state transfers after an upgrade from cluster version 1 or 2.
//!
//! Release 0.1 compares no checksums, and release 0.2 stores no dispute. So their rows may be known
//! to be wrong, and are sent to no peer until they have been compared again.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use futures::future::join_all;
use tidegate_core::ClusterVersion;

use super::call_peer;
use crate::config::ReplicaId;
use crate::context::Context;
use crate::transport::{Request, Response};

/// Marks the rows of a directory below cluster version 3 as uncompared. It must return before the
/// version can rise, and it blocks.
pub(crate) fn mark_uncompared_rows(context: &Context) -> io::Result<()> {
    let version = &context.required_version;
    if !(version.is_stored() && version.get() < ClusterVersion::V3 && context.is_migrating()) {
        return Ok(());
    }
    let checksums = &context.checksums;
    checksums.update_markers(|markers| markers.is_uncompared = true);
    checksums.save_markers(&context.store)
}

/// If this node's rows are uncompared, returns the `voters` whose logs end before its own begins.
/// Those can be compared only after a state transfer.
pub(super) async fn list_voters_behind_log(
    context: &Arc<Context>,
    voters: &BTreeSet<ReplicaId>,
) -> BTreeSet<ReplicaId> {
    let consensus = context.consensus.load_full();
    let Some(consensus) = consensus.filter(|_| context.checksums.is_uncompared()) else {
        return BTreeSet::new();
    };
    let purged_index = consensus.wal.get_purged().map(|log_id| log_id.index);
    let requests = voters.iter().map(async |&replica| {
        let Ok(Response::Description(node)) =
            call_peer(context, replica, Request::Describe).await?
        else {
            return None;
        };
        let last_index = node.report.last_log.map(|position| position.index);
        (last_index < purged_index).then_some(replica)
    });
    join_all(requests).await.into_iter().flatten().collect()
}
