//! Stops a node whose log holds writes that its cluster lacks, before they are overwritten.
//!
//! That happens when an epoch began without the node, or when old disks revived an old membership.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};
use tidegate_core::{Error, Timestamp};
use tidegate_store::file::FileFormat;

use crate::branch::list_log_epochs;
use crate::consensus::Consensus;
use crate::context::Context;
use crate::identity::EpochStart;
use crate::markers::Marker;
use crate::raft_types::{LogId, Proposal, Vote, get_term, to_position};
use crate::rejoin::{LogPosition, get_epoch, split_term};
use crate::transport::{CONTROL_TIMEOUT, Lane, NodeDescription, Request, RequestError, Response};
use crate::wal::MAX_READ_BYTES;

const RECOVERY_EPOCH_FORMAT: FileFormat = FileFormat {
    magic: *b"TGRCVEPC",
    version: 1,
};

const RECOVERED_LOGS_FORMAT: FileFormat = FileFormat {
    magic: *b"TGRCVLOG",
    version: 1,
};

/// The log that a forced recovery found. Each participant stores it for the missing members.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RecoveredLog {
    /// The epoch that the recovery starts.
    pub(crate) epoch: u32,
    pub(crate) last_log: LogPosition,
    /// The last entry that a participant knew to be committed before the recovery.
    pub(crate) committed: Option<LogPosition>,
}

impl RecoveredLog {
    /// Returns whether it has every committed entry of a log of its epoch that ends at `last`.
    fn covers_log(&self, last: LogId) -> bool {
        self.committed >= Some(to_position(last))
    }
}

/// An unreadable file counts as empty, which can only make a returning member keep its files.
fn read_recovered_logs(context: &Context) -> Vec<RecoveredLog> {
    let logs = Marker::RecoveredLogs.read_value(&context.config.directory, RECOVERED_LOGS_FORMAT);
    logs.ok().flatten().unwrap_or_default()
}

pub(crate) async fn store_recovered_log(context: &Context, log: RecoveredLog) -> Result<(), Error> {
    let mut logs = read_recovered_logs(context);
    logs.push(log);
    let written = context.change_marker(move |directory| {
        Marker::RecoveredLogs.write_value(directory, RECOVERED_LOGS_FORMAT, &logs)
    });
    written
        .await
        .map_err(|error| Error::unavailable(format!("cannot store epoch {}: {error}", log.epoch)))
}

/// Returns what the epoch that follows `epoch` in this node's log has recovered.
pub(crate) fn find_recovered_log(context: &Context, epoch: u32) -> Option<RecoveredLog> {
    let next_epoch = list_log_epochs(context)
        .into_iter()
        .find(|&next| next > epoch)?;
    read_recovered_logs(context)
        .into_iter()
        .rfind(|log| log.epoch == next_epoch && get_epoch(log.last_log.term) == epoch)
}

/// Asks the leader `vote` what was recovered of the epoch of `last`. Fails if it does not answer.
async fn fetch_recovered_log(
    context: &Arc<Context>,
    vote: Vote,
    last: LogId,
) -> Result<Option<RecoveredLog>, RequestError> {
    let Some(leader) = context.get_peer(vote.leader_id.voted_for) else {
        return Ok(None);
    };
    let connection = leader
        .connect(Lane::Control)
        .await
        .map_err(|_| RequestError::Recovering)?;
    let epoch = get_epoch(get_term(&last));
    match connection
        .call(Request::FetchRecoveredLog { epoch }, CONTROL_TIMEOUT)
        .await
    {
        Ok(Response::RecoveredLog(log)) => Ok(log),
        _ => Err(RequestError::Recovering),
    }
}

/// Returns whether `epoch` began without this node's log, which ends at `last`.
fn has_missed_epoch(context: &Context, epoch: u32, last: LogId) -> bool {
    epoch > get_epoch(get_term(&last)) && !is_recovery_participant(context, epoch)
}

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

pub(crate) fn get_log_epoch(node: &NodeDescription) -> Option<u32> {
    node.report.last_log.map(|last| get_epoch(last.term))
}

impl Consensus {
    /// Fails, now and forever, if `log_ids` from the leader `vote` contradict entries that this
    /// node has committed, or if a later epoch replaces a write that may have been acknowledged.
    pub(crate) async fn check_history(
        &self,
        context: &Arc<Context>,
        vote: Vote,
        log_ids: impl Iterator<Item = LogId>,
    ) -> Result<(), RequestError> {
        check_log_not_forked(context)?;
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
            if is_committed && is_current_leader {
                return self.record_divergence(context).await;
            }
            // The leader of a later epoch also sends the entries that it recovered from earlier ones.
            if has_missed_epoch(context, get_epoch(term), last)
                && self.find_newest_write(log_id.index).await?.is_some()
            {
                return match Box::pin(fetch_recovered_log(context, vote, last)).await? {
                    Some(recovered) if recovered.covers_log(last) => Ok(()),
                    _ => self.record_divergence(context).await,
                };
            }
        }
        Ok(())
    }

    /// Like [`Self::check_history`], for a checkpoint that ends at `log_id` and has `epoch_starts`.
    pub(crate) async fn check_checkpoint(
        &self,
        context: &Arc<Context>,
        vote: Vote,
        log_id: Option<LogId>,
        epoch_starts: &[EpochStart],
    ) -> Result<(), RequestError> {
        self.check_history(context, vote, log_id.into_iter())
            .await?;
        let Some(last) = self.wal.get_last_log_id() else {
            return Ok(());
        };
        let last_term = get_term(&last);
        let start = epoch_starts
            .iter()
            .find(|start| start.epoch > get_epoch(last_term));
        let is_lost =
            |term, timestamp| start.is_some_and(|start| !start.has_recovered(term, timestamp));
        // Below cluster version 4 the applied term is 0, and `start` may lack its term.
        let (applied_term, logged_term) = match context.identity.get_applied_term() {
            (epoch, term @ 1..) if epoch == get_epoch(last_term) => (term, split_term(last_term).1),
            _ => (0, 0),
        };
        let applied = self
            .applier
            .run_blocking(|applier| Ok(applier.get_last_applied()))
            .await;
        let applied = applied.map_err(|_| RequestError::Recovering)?;
        if is_lost(applied_term, context.store.get_applied_timestamp()) {
            return self.record_divergence(context).await;
        }
        let epoch = start.map_or(get_epoch(vote.leader_id.term), |start| start.epoch);
        if !has_missed_epoch(context, epoch, last) || self.wal.contains(log_id) {
            return Ok(());
        }
        let Some(logged) = self.find_newest_write(applied.next_index()).await? else {
            return Ok(());
        };
        // A timestamp shows what was recovered only if both logs end in entries of one leader.
        let may_lose_write = match fetch_recovered_log(context, vote, last).await? {
            Some(recovered) if recovered.covers_log(last) => false,
            Some(recovered) => is_lost(logged_term, logged) || recovered.last_log.term != last_term,
            None => is_lost(logged_term, logged) || log_id < Some(last),
        };
        if may_lose_write {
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

    /// Stops this node as a fork. Always fails.
    pub(crate) async fn record_divergence(
        &self,
        context: &Arc<Context>,
    ) -> Result<(), RequestError> {
        crate::fork_marker::stop_forked_node(context);
        check_log_not_forked(context)
    }
}

pub(crate) fn check_log_not_forked(context: &Context) -> Result<(), RequestError> {
    match context.is_log_forked.load(Ordering::Acquire) {
        true => Err(RequestError::Recovering),
        false => Ok(()),
    }
}
