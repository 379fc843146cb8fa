//! Stops a node whose log holds writes that its cluster lacks, before they are overwritten.
//!
//! That happens when an epoch began without the node, or when old disks revived an old membership.

use openraft::LogIdOptionExt;
use tidegate_core::{ClusterVersion, Error, Timestamp};
use tidegate_store::file::FileFormat;

use crate::consensus::Consensus;
use crate::context::Context;
use crate::identity::EpochStart;
use crate::markers::Marker;
use crate::raft_types::{LogId, Proposal, Vote, get_term, to_position};
use crate::rejoin::get_epoch;
use crate::status::RecoveryCause;
use crate::transport::{
    CONTROL_TIMEOUT, Lane, NodeDescription, NodeDetails, Peer, PeerError, Request, RequestError,
};
use crate::wal::MAX_READ_BYTES;

const RECOVERY_EPOCH_FORMAT: FileFormat = FileFormat {
    magic: *b"TGRCVEPC",
    version: 1,
};

/// Stores that `epoch` recovers every committed entry of this node, so that it may replace the others.
pub(crate) async fn store_recovery_epoch(context: &Context, epoch: u32) -> Result<(), Error> {
    let written = context.change_marker(move |directory| {
        Marker::RecoveryEpoch.write_value(directory, RECOVERY_EPOCH_FORMAT, &epoch)
    });
    written
        .await
        .map_err(|error| Error::unavailable(format!("cannot store epoch {epoch}: {error}")))
}

/// Returns whether [`store_recovery_epoch`] was last called with `epoch`.
fn is_recovery_participant(context: &Context, epoch: u32) -> bool {
    Marker::RecoveryEpoch
        .read_value(&context.config.directory, RECOVERY_EPOCH_FORMAT)
        .is_ok_and(|stored| stored == Some(epoch))
}

/// Sends `request` to `peer`, unless its build lacks cluster version 3 and so this module's checks.
pub(crate) async fn send_history_request(peer: &Peer, request: Request) -> Result<(), PeerError> {
    let connection = peer.connect(Lane::Control).await?;
    if connection.supports_version(ClusterVersion::V3) {
        connection.call(request, CONTROL_TIMEOUT).await?;
    }
    Ok(())
}

pub(crate) async fn report_fork(peer: Peer, own: (NodeDescription, NodeDetails)) {
    // Each description of the peer repeats the report.
    let _ = send_history_request(&peer, Request::ReportFork(own.into())).await;
}

pub(crate) fn get_log_epoch(node: &NodeDescription) -> Option<u32> {
    node.report.last_log.map(|last| get_epoch(last.term))
}

/// Returns whether `node` has continued its log from before the membership that `reference` has
/// committed. Raft never allows that, so only a later epoch may.
pub(crate) fn has_forked(
    node: &NodeDescription,
    details: Option<&NodeDetails>,
    (reference, reference_details): &(NodeDescription, NodeDetails),
) -> bool {
    let index = reference_details.committed_membership.log_id().index();
    let committed_index = details.and_then(|details| Some(details.committed?.index));
    node.membership.log_id().index() < index
        && (node.report.last_log > reference.report.last_log || committed_index >= index)
        && get_log_epoch(node) <= get_log_epoch(reference)
}

impl Consensus {
    /// Fails, now and forever, if `log_ids` from the leader `vote` contradict entries that this
    /// node has committed, or if a later epoch replaces a write that may have been acknowledged.
    pub(crate) async fn check_history(
        &self,
        context: &Context,
        vote: Vote,
        log_ids: impl Iterator<Item = LogId>,
    ) -> Result<(), RequestError> {
        check_not_diverged(context)?;
        let Some(last) = self.wal.get_last_log_id() else {
            return Ok(());
        };
        let term = vote.leader_id.term;
        let committed = self.get_committed();
        for log_id in log_ids.take_while(|log_id| log_id.index <= last.index) {
            let is_committed = Some(log_id.index) <= committed.index();
            let is_conflict = match self.wal.get_log_id(log_id.index) {
                Some(own_log_id) => own_log_id != log_id,
                None => is_committed && Some(log_id) > committed,
            };
            if !is_conflict {
                continue;
            }
            // A deposed leader's entries may conflict with committed ones, and are refused anyway.
            let is_current_leader = get_epoch(term) > get_epoch(get_term(&last))
                || (self.rejoin.lock().check_append(term).is_ok()
                    && self
                        .wal
                        .get_vote()
                        .is_none_or(|own| term >= own.leader_id.term));
            // The leader of a later epoch also sends the entries that it recovered from earlier ones.
            let epoch = get_epoch(term);
            let has_missed_epoch =
                epoch > get_epoch(get_term(&last)) && !is_recovery_participant(context, epoch);
            // A later leader of this node's epoch had every committed entry, and lacked this one.
            let is_superseded = get_epoch(get_term(&log_id)) == get_epoch(get_term(&last))
                && get_term(&log_id) > get_term(&last);
            if is_superseded && !is_committed {
                return Ok(());
            }
            if (is_committed && is_current_leader)
                || (has_missed_epoch && self.find_newest_write(log_id.index).await?.is_some())
            {
                return self.record_divergence(context).await;
            }
        }
        Ok(())
    }

    /// Fails, now and forever, if this node has a write that is newer than the log which the first
    /// later epoch of `epoch_starts` recovered.
    pub(crate) async fn check_epoch_starts(
        &self,
        context: &Context,
        epoch_starts: &[EpochStart],
    ) -> Result<(), RequestError> {
        let own_epoch = get_epoch(self.wal.get_last_log_id().as_ref().map_or(0, get_term));
        let Some(start) = epoch_starts.iter().find(|start| start.epoch > own_epoch) else {
            return Ok(());
        };
        let applied = self
            .applier
            .run_blocking(|applier| Ok(applier.get_last_applied()))
            .await;
        let applied = applied.map_err(|_| RequestError::Recovering)?;
        let logged = match is_recovery_participant(context, start.epoch) {
            true => None,
            false => self.find_newest_write(applied.next_index()).await?,
        };
        let newest = context
            .store
            .get_applied_timestamp()
            .max(logged.unwrap_or(Timestamp::ZERO));
        if newest > start.recovered_timestamp {
            return self.record_divergence(context).await;
        }
        Ok(())
    }

    /// Stops this node if it has forked from `sender`, and its voters are a minority of those there or
    /// were their predecessors. A sender that is itself a revived membership meets neither condition.
    pub(crate) async fn handle_fork_report(
        &self,
        context: &Context,
        sender: &(NodeDescription, NodeDetails),
    ) -> Result<(), RequestError> {
        check_not_diverged(context)?;
        let (own, details) = self.describe(context).await?;
        let is_minority =
            2 * own.report.voters.len() < sender.1.committed_membership.voter_ids().count();
        let change = sender.1.committed_membership.log_id().map(to_position);
        let has_committed_conflict =
            (details.committed.zip(change)).is_some_and(|(committed, change)| {
                committed > change || committed.index >= change.index
            });
        let is_predecessor =
            has_committed_conflict && sender.1.member_history.contains_members(&own.membership);
        if (is_minority || is_predecessor) && has_forked(&own, Some(&details), sender) {
            return self.record_divergence(context).await;
        }
        Ok(())
    }

    /// Returns the highest proposed timestamp of the entries with commands from `first_index` on.
    async fn find_newest_write(
        &self,
        mut first_index: u64,
    ) -> Result<Option<Timestamp>, RequestError> {
        let mut newest = None;
        loop {
            let entries = self.wal.read(first_index..u64::MAX, MAX_READ_BYTES).await;
            let entries = entries.map_err(|_| RequestError::Recovering)?;
            if entries.is_empty() {
                return Ok(newest);
            }
            for entry in entries {
                first_index = entry.log_id.index + 1;
                if let openraft::EntryPayload::Normal(Proposal::Commands { timestamp, batch }) =
                    entry.payload
                    && batch.get_command_count() > 0
                {
                    newest = newest.max(Some(timestamp));
                }
            }
        }
    }

    /// Always fails. The restart ends any leadership of this node.
    pub(crate) async fn record_divergence(&self, context: &Context) -> Result<(), RequestError> {
        if let Err(error) = context
            .change_marker(|directory| Marker::Diverged.create_file(directory))
            .await
        {
            tracing::error!(%error, "cannot store the divergence");
        }
        context.set_recovery_cause(Some(RecoveryCause::Diverged));
        self.restart_requested.notify_one();
        check_not_diverged(context)
    }
}

pub(crate) fn check_not_diverged(context: &Context) -> Result<(), RequestError> {
    match context.get_recovery_cause() {
        Some(RecoveryCause::Diverged) => Err(RequestError::Recovering),
        _ => Ok(()),
    }
}
