//! Continues a cluster with a minority of its members, and stops every other member that returns.
//!
//! The survivor with the newest log appends a membership entry that has only the survivors, in the
//! first term of a new epoch. Raft elects it under that membership, and the epoch invalidates the
//! tokens of lost writes. `command.rs` has the steps.
//!
//! The excluded members may still be a quorum of the old membership. So before that entry exists, every
//! survivor stores a [`MinorityRecovery`]. A node that has stored one follows three rules:
//!
//! 1. It refuses every request from a node that has not reached the recovery's epoch, and returns the
//!    recovery instead. It also sends the recovery to every node that it knows, once a second.
//! 2. It votes only for a log that has reached that epoch, and raises no other node's term until its
//!    own log has. With rule 1, no excluded node learns a term of the epoch.
//! 3. It stops as a fork if it is no survivor, has entries, and has no term of the epoch. It keeps its
//!    files. A node that joins later has an empty log until a leader of the epoch contacts it.
//!
//! Of two groups that have recovered apart, the one with the lower epoch therefore stops at their first
//! contact. Until that contact no protocol can stop it, but neither group accepts the other's tokens.

mod command;

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::Duration;

use arc_swap::ArcSwapOption;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidegate_store::file::FileFormat;

pub use self::command::MinorityPlan;
pub(crate) use self::command::{MinorityRequest, handle_request, prepare_log};
use crate::branch::list_log_epochs;
use crate::config::Member;
use crate::context::Context;
use crate::fork_marker::stop_forked_node;
use crate::history::check_log_not_forked;
use crate::markers::Marker;
use crate::raft_types::{LogId, get_term};
use crate::rejoin::get_epoch;
use crate::transport::{Peer, Request, RequestError};
use crate::wal::Wal;

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);
const FILE_FORMAT: FileFormat = FileFormat {
    magic: *b"TGMINRTY",
    version: 1,
};

/// An operator's decision to continue with only `survivors`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MinorityRecovery {
    pub(crate) epoch: u32,
    /// Distinguishes concurrent commands that have chosen the same `epoch`.
    command_id: u64,
    survivors: Vec<Member>,
    /// The other members, and those that earlier recoveries have excluded.
    excluded: Vec<Member>,
}

fn contains_member(members: &[Member], member: &Member) -> bool {
    (members.iter()).any(|listed| listed.replica == member.replica && listed.url == member.url)
}

/// The [`MinorityRecovery`] with the highest epoch that this node has heard of.
#[derive(Default)]
pub(crate) struct MinorityState {
    /// It is set only after the file has it.
    recovery: ArcSwapOption<MinorityRecovery>,
    file_lock: tokio::sync::Mutex<()>,
    /// The epoch whose membership entry the next start of Raft appends, or 0.
    requested_epoch: AtomicU32,
}

impl MinorityState {
    /// A damaged file counts as absent, because the peers announce its content.
    pub(crate) fn read_file(directory: &Path) -> io::Result<Self> {
        let recovery = match Marker::MinorityRecovery.read_value(directory, FILE_FORMAT) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => None,
            result => result?,
        };
        Ok(Self {
            recovery: ArcSwapOption::new(recovery.map(Arc::new)),
            ..Self::default()
        })
    }

    /// Returns 0 if the node knows no recovery.
    pub(crate) fn get_epoch(&self) -> u32 {
        (self.recovery.load().as_ref()).map_or(0, |recovery| recovery.epoch)
    }

    /// Applies rule 1 to a request from a node in `sender_epoch`.
    pub(crate) fn check_sender(&self, sender_epoch: u32) -> Result<(), RequestError> {
        match &*self.recovery.load() {
            Some(recovery) if sender_epoch < recovery.epoch => {
                Err(RequestError::Superseded(Box::new((**recovery).clone())))
            }
            _ => Ok(()),
        }
    }

    /// Returns whether a log that ends at `last_log_id` satisfies rule 2.
    pub(crate) fn is_log_current(&self, last_log_id: Option<LogId>) -> bool {
        get_epoch(last_log_id.as_ref().map_or(0, get_term)) >= self.get_epoch()
    }
}

/// Stores `recovery` unless the node has one of the same or a higher epoch. Returns the stored one.
async fn store_recovery(
    context: &Context,
    recovery: MinorityRecovery,
) -> io::Result<Arc<MinorityRecovery>> {
    let state = &context.minority;
    let _file_guard = state.file_lock.lock().await;
    if let Some(stored) = (state.recovery.load_full()).filter(|old| old.epoch >= recovery.epoch) {
        return Ok(stored);
    }
    let recovery = Arc::new(recovery);
    let value = recovery.clone();
    let written = context.change_marker(move |directory| {
        Marker::MinorityRecovery.write_value(directory, FILE_FORMAT, &*value)
    });
    written.await?;
    state.recovery.store(Some(recovery.clone()));
    Ok(recovery)
}

/// Applies rule 3 to this node, whose log is `wal`.
fn stop_if_excluded(context: &Arc<Context>, wal: &Wal, recovery: &MinorityRecovery) {
    let term = wal.get_vote_term().max(wal.get_fence_term());
    if !contains_member(&recovery.survivors, &context.config.member)
        && wal.get_last_log_id().is_some()
        && get_epoch(term) < recovery.epoch
        && check_log_not_forked(context).is_ok()
    {
        let survivors = Vec::from_iter(recovery.survivors.iter().map(|member| &member.url));
        let epoch = recovery.epoch;
        tracing::error!(epoch, ?survivors, "the cluster continues without this node");
        stop_forked_node(context);
    }
}

/// Acts on a `recovery` that a peer has sent. An excluded node stops before this returns.
pub(crate) fn record_recovery(context: &Arc<Context>, recovery: MinorityRecovery) {
    if recovery.epoch <= context.minority.get_epoch() {
        return;
    }
    if let Some(consensus) = &*context.consensus.load() {
        stop_if_excluded(context, &consensus.wal, &recovery);
    }
    let context = context.clone();
    tokio::spawn(async move {
        // After a failure, the next announcement repeats this.
        if let Err(error) = store_recovery(&context, recovery).await {
            tracing::warn!(%error, "cannot store the recovery of a minority");
        }
    });
}

/// Handles the announcement of `recovery`. If this node's cluster has since begun a higher epoch on
/// another branch, as the excluded members can without becoming a minority, the sender stops instead.
fn handle_announcement(
    context: &Arc<Context>,
    recovery: MinorityRecovery,
) -> Result<(), RequestError> {
    let epoch = context.identity.get_applied_epoch();
    if epoch > recovery.epoch
        && !list_log_epochs(context).contains(&recovery.epoch)
        && check_log_not_forked(context).is_ok()
    {
        let mut survivors = context.view.borrow().list_members();
        survivors.retain(|member| !contains_member(&recovery.survivors, member));
        return Err(RequestError::Superseded(Box::new(MinorityRecovery {
            epoch,
            command_id: 0,
            survivors,
            excluded: recovery.survivors,
        })));
    }
    record_recovery(context, recovery);
    Ok(())
}

/// Keeps sending this node's recovery to all nodes that it knows. A stopped node does so too, which
/// reaches the excluded members that no survivor can.
pub(crate) async fn announce_recovery(context: &Arc<Context>, wal: &Wal) {
    loop {
        if let Some(recovery) = context.minority.recovery.load_full() {
            // The node may have stored it while Raft was starting.
            stop_if_excluded(context, wal, &recovery);
            let members = context.view.borrow().list_members();
            let mut urls = BTreeSet::from_iter(context.list_peer_seeds());
            let nodes = members.iter().chain(&recovery.excluded);
            urls.extend(nodes.map(|member| member.url.clone()));
            urls.remove(&context.config.member.url);
            let request = Request::Minority(MinorityRequest::Announce((*recovery).clone()));
            let send = async |url: &String| {
                let peer = Peer::at_url(context, url);
                // The transport passes a superseding recovery to `record_recovery`.
                let _ = peer.call_control(request.clone()).await;
            };
            join_all(urls.iter().map(send)).await;
        }
        tokio::time::sleep(ANNOUNCEMENT_INTERVAL).await;
    }
}
