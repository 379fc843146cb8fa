//! Commits a write of several rows or with conditions: as one command if its cost allows, and
//! otherwise as a [staged write](tidegate_core::command::staged). See `journal/decisions/serving/staged-writes.md`.

use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use tidegate_core::command::cost::MAX_COMMAND_COST;
use tidegate_core::command::staged::{StagedAction, StagedCommand};
use tidegate_core::command::{CommandOutcome, Operation, RowChanges, StagingProgress};
use tidegate_core::limits::MAX_ATTRIBUTES_BYTES;
use tidegate_core::{ClusterVersion, Command, Error, ErrorCode, Result};
use tidegate_filter::Filter;
use tidegate_store::disk::{DamagedRow, get_mapped_bytes};
use tokio::time::timeout_at;

use super::admission::{MAX_UNCOUNTED_COST, wait_for_admission};
use super::{
    Backpressure, LARGE_COMMAND_BYTES, MIN_PROPOSAL_TIMEOUT, PreparedWrite, RETRY_INTERVAL,
};
use crate::LogNode;
use crate::space::ShardMemoryReservation;

/// The pause after a step that was blocked.
const BLOCKED_STEP_INTERVAL: Duration = Duration::from_millis(10);

/// A longer filter takes its turn before the first step, in which every replica starts to parse it.
const MAX_SHORT_FILTER_BYTES: usize = 64 << 10;

/// If an abort does not reach the log within this time, the parts stay until their lease ends.
const ABORT_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the size up to which `changes` may apply, if the rows that it updates were measured at
/// `row_bytes`. The margin keeps ordinary concurrent writes from causing a second attempt.
fn compute_row_limit(changes: &RowChanges<'_>, row_bytes: usize) -> Option<usize> {
    (!changes.updates.is_empty()).then_some(row_bytes + row_bytes / 8 + MAX_ATTRIBUTES_BYTES)
}

fn list_updated_ids<'a>(changes: &RowChanges<'a>) -> Vec<&'a str> {
    Vec::from_iter(changes.updates.iter().map(|update| update.id))
}

impl LogNode {
    /// Commits the command of a `WriteRequest`.
    pub(super) async fn commit_rows(&self, write: &PreparedWrite) -> Result<CommandOutcome> {
        let version = self
            .replica
            .log
            .resolve_cluster_version(write.deadline)
            .await?;
        let mut command = Command::decode(&write.command)?;
        self.pace_bulk_write(&command, write).await?;
        let mut updated_bytes = 0;
        command.operation = match command.operation {
            Operation::ChangeRows(changes) if changes.is_plain() => {
                if changes.write.estimate_cost() > MAX_COMMAND_COST {
                    return self
                        .commit_staged(write, command.collection, &changes)
                        .await;
                }
                Operation::ChangeRows(changes)
            }
            Operation::ChangeRows(changes) => {
                if version < ClusterVersion::CURRENT {
                    let feature = match changes.max_deleted_count {
                        Some(_) => "max_deleted_count",
                        None => "the write",
                    };
                    // This refusal precedes any part of a staged write.
                    version.check_feature(changes.get_required_version(), feature)?;
                    // A replica of an earlier release exits on a filter that it cannot parse.
                    for json in changes.delete_filter.into_iter().chain(changes.delete_if) {
                        Filter::parse_at_version(json, version)?;
                    }
                }
                let snapshot = self.replica.store.pin_latest();
                let Some(cost) = snapshot.estimate_write_cost(command.collection, &changes) else {
                    drop(snapshot);
                    return self
                        .commit_staged(write, command.collection, &changes)
                        .await;
                };
                updated_bytes =
                    snapshot.measure_rows(command.collection, &list_updated_ids(&changes));
                drop(snapshot);
                if !(changes.updates.is_empty() && changes.conditional_deletes.is_empty())
                    && let Err(error) = self
                        .verify_changed_rows(write, command.collection, &changes)
                        .await
                {
                    return self.commit_refusal(write, error).await;
                }
                let max_row_bytes = compute_row_limit(&changes, updated_bytes);
                Operation::ChangeRows(RowChanges {
                    cost,
                    max_row_bytes,
                    ..changes
                })
            }
            operation => operation,
        };
        if command.operation.estimate_cost() > MAX_UNCOUNTED_COST {
            self.wait_for_background_work(command.collection, write.deadline)
                .await?;
        }
        let reservation = self.reserve_shard_memory(write, updated_bytes).await?;
        let outcome = self
            .propose_by_cost(&command, write, Backpressure::Indexes)
            .await?;
        drop(reservation);
        match &command.operation {
            Operation::ChangeRows(changes) if outcome.progress == StagingProgress::RowsTooLarge => {
                self.commit_staged(write, command.collection, changes).await
            }
            _ => Ok(outcome),
        }
    }

    /// Refuses `write`, which has `changes`, if it needs a row that is damaged on this node. If no peer
    /// had that row either, the write would block every later one in the log.
    async fn verify_changed_rows(
        &self,
        write: &PreparedWrite,
        collection: &str,
        changes: &RowChanges<'_>,
    ) -> Result<()> {
        if get_mapped_bytes() == 0 || self.is_repeat(write) {
            return Ok(());
        }
        let create_error =
            |cause| Error::unavailable(format!("the write was not applied: {cause}"));
        // This also waits for the replay of a start, which can replace a damaged version.
        let has_other_voter = timeout_at(write.deadline.into(), self.replica.log.has_other_voter())
            .await
            .map_err(|_| create_error("the node was starting for its whole timeout_ms"))?;
        let snapshot = self.replica.store.pin_latest();
        if snapshot.has_cached_intact_rows(collection, changes) {
            return Ok(());
        }
        let encoded = write.command.clone();
        let verify_rows = move || match Command::decode(&encoded) {
            Ok(Command {
                collection,
                operation: Operation::ChangeRows(changes),
                ..
            }) => snapshot.verify_changed_rows(collection, &changes),
            _ => Ok(()),
        };
        let verification = async {
            match tokio::task::spawn_blocking(verify_rows).await {
                Ok(Ok(())) => Ok(()),
                Ok(Err(damage)) if has_other_voter => Err(damage.to_replica_error()),
                Ok(Err(damage)) => Err(damage.to_sole_member_error()),
                Err(_) => Err(create_error("the node is stopping")),
            }
        };
        (timeout_at(write.deadline.into(), verification).await)
            .map_err(|_| create_error("the node could not verify its rows within timeout_ms"))?
    }

    /// Fails `write`, which has not been proposed, with `cause`. A `FAILED_PRECONDITION` goes through
    /// the log, so that it has a token and holds for every copy of the write.
    async fn commit_refusal(&self, write: &PreparedWrite, cause: Error) -> Result<CommandOutcome> {
        if cause.code != ErrorCode::FailedPrecondition {
            return Err(cause);
        }
        self.fetch_first_result(write).await.map_err(|mut error| {
            if error.code == cause.code {
                error.message = cause.message;
            }
            error
        })
    }

    /// Committed rows are stored and indexed ahead of reads. So a bulk write waits until half the rate
    /// of ingest work covers the estimated cost of the earlier ones.
    async fn pace_bulk_write(&self, command: &Command<'_>, write: &PreparedWrite) -> Result<()> {
        const UPSERT_CPU_TIME: Duration = Duration::from_micros(6);
        const BYTE_CPU_TIME: Duration = Duration::from_nanos(4);
        let upsert_count = match &command.operation {
            Operation::ChangeRows(changes) => changes.write.upserts.len(),
            _ => 0,
        };
        if write.command.len() <= LARGE_COMMAND_BYTES {
            return Ok(());
        }
        let Some(cores) = self.write_admission.find_ingest_cores() else {
            return Ok(());
        };
        let cpu_time =
            UPSERT_CPU_TIME * upsert_count as u32 + BYTE_CPU_TIME * write.command.len() as u32;
        let duration = cpu_time.div_f64(cores / 2.0);
        let turn = self
            .write_admission
            .pace_write(command.collection, duration);
        wait_for_admission(write.deadline, turn).await
    }

    /// Repeats the admission whenever the updated rows have outgrown the size that it was based on.
    async fn commit_staged(
        &self,
        write: &PreparedWrite,
        collection: &str,
        changes: &RowChanges<'_>,
    ) -> Result<CommandOutcome> {
        // This spares a duplicate the waits below. The leader repeats the lookup for each part.
        if self.is_repeat(write) {
            return self.fetch_first_result(write).await;
        }
        let updated_ids = list_updated_ids(changes);
        let mut update_guard = None;
        loop {
            // Taken before the measurement, which the updates ahead in the queue would outdate.
            if update_guard.is_none() && !updated_ids.is_empty() {
                let lock = self.write_admission.staged_updates.lock(collection);
                update_guard = Some(wait_for_admission(write.deadline, lock).await?);
            }
            let updated_bytes = self
                .replica
                .log
                .measure_rows(collection, &updated_ids, write.deadline)
                .await?;
            let reservation = match self.try_reserve_shard_memory(&write.command, updated_bytes) {
                Ok(reservation) => reservation,
                // Smaller updates may fit, so this one waits without the lock.
                Err(_) if update_guard.take().is_some() => {
                    self.reserve_shard_memory(write, updated_bytes).await?;
                    continue;
                }
                Err(_) => self.reserve_shard_memory(write, updated_bytes).await?,
            };
            let attempt =
                self.try_commit_staged(write, collection, changes, updated_bytes, reservation);
            if let Some(outcome) = attempt.await? {
                return Ok(outcome);
            }
            if Instant::now() + MIN_PROPOSAL_TIMEOUT > write.deadline {
                let message = "the write was not applied: the rows in updates kept growing for its whole timeout_ms";
                return Err(Error::overloaded(
                    message,
                    RETRY_INTERVAL.as_millis() as u32,
                ));
            }
        }
    }

    /// Returns `None`, with no row changed, if the updated rows have outgrown `updated_bytes`.
    async fn try_commit_staged(
        &self,
        write: &PreparedWrite,
        collection: &str,
        changes: &RowChanges<'_>,
        updated_bytes: usize,
        reservation: Option<ShardMemoryReservation<'_>>,
    ) -> Result<Option<CommandOutcome>> {
        let admission = self
            .write_admission
            .admit_staged_write(collection, write.command.len() + updated_bytes);
        let _permit = wait_for_admission(write.deadline, admission).await?;
        self.wait_for_background_work(collection, write.deadline)
            .await?;
        self.check_update_memory(updated_bytes, write.deadline)
            .await?;
        let mut staged = StagedWrite {
            node: self,
            write,
            collection,
            write_id: rand::random(),
            max_row_bytes: compute_row_limit(changes, updated_bytes),
            is_committed: false,
        };
        let preparation = staged.prepare_commit(changes).await;
        if preparation.is_err() && self.is_repeat(write) {
            return self.fetch_first_result(write).await.map(Some);
        }
        let preparation = preparation.map_err(|error| match error.code {
            _ if error.message == DamagedRow.to_replica_error().message => error,
            // Only the commit changes rows, and it has not been sent.
            ErrorCode::OutcomeUnknown | ErrorCode::Unavailable => Error::unavailable(
                "the write was not applied: its preparation exceeded timeout_ms or lost the leader",
            ),
            _ => error,
        });
        let part_count = match preparation {
            Ok(part_count) => part_count,
            Err(error) => return self.commit_refusal(write, error).await.map(Some),
        };
        let Some(part_count) = part_count else {
            return Ok(None);
        };
        // Writes through other log nodes can have taken the memory during the preparation.
        drop(reservation);
        let _reservation = self.reserve_shard_memory(write, updated_bytes).await?;
        let id_count = changes.count_ids() as u32;
        let commit = staged.create_command(StagedAction::Commit {
            part_count,
            id_count,
        });
        let result = self
            .propose_by_cost(&commit, write, Backpressure::Log)
            .await;
        staged.is_committed = result.is_ok();
        Ok(Some(result?).filter(|outcome| outcome.progress != StagingProgress::RowsTooLarge))
    }

    /// Waits while the indexes or the checkpoints are behind, which would otherwise slow all writes.
    /// The writes of one collection leave in the order of their arrival.
    async fn wait_for_background_work(&self, collection: &str, deadline: Instant) -> Result<()> {
        let check_backlogs = || {
            self.replica.store.check_checkpoint_backlog()?;
            self.check_index_backlog(|| Ok(collection))
        };
        let Err(error) = check_backlogs() else {
            return Ok(());
        };
        let lock = self.write_admission.backlog_waiters.lock(collection);
        let _guard = (wait_for_admission(deadline, lock).await).map_err(|_| error)?;
        while let Err(error) = check_backlogs() {
            if Instant::now() + MIN_PROPOSAL_TIMEOUT > deadline {
                return Err(error);
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        Ok(())
    }

    async fn propose_by_cost(
        &self,
        command: &Command<'_>,
        write: &PreparedWrite,
        backpressure: Backpressure,
    ) -> Result<CommandOutcome> {
        let admission = self
            .write_admission
            .admit_command(command.collection, command.operation.estimate_cost());
        self.propose_after_admission(admission, command, write, backpressure)
            .await
    }

    async fn propose_after_admission(
        &self,
        admission: impl Future,
        command: &Command<'_>,
        write: &PreparedWrite,
        backpressure: Backpressure,
    ) -> Result<CommandOutcome> {
        let _permit = wait_for_admission(write.deadline, admission).await?;
        // The commands that were admitted meanwhile can have raised the alarm.
        self.check_space(&write.command)?;
        self.propose_with_backpressure(&self.encode_for_cluster(command), write, backpressure)
            .await
    }
}

/// A write whose parts may be in the log. Dropping it, as when its caller leaves, aborts it.
struct StagedWrite<'a> {
    node: &'a LogNode,
    write: &'a PreparedWrite,
    collection: &'a str,
    write_id: u128,
    max_row_bytes: Option<usize>,
    is_committed: bool,
}

impl<'a> StagedWrite<'a> {
    fn create_command<'b>(&self, action: StagedAction<'b>) -> Command<'b>
    where
        'a: 'b,
    {
        let staged = StagedCommand {
            write_id: self.write_id,
            action,
            max_row_bytes: self.max_row_bytes,
        };
        Command {
            request_id: self
                .write
                .request_id
                .filter(|_| action != StagedAction::Abort),
            collection: self.collection,
            operation: Operation::Staged(staged),
        }
    }

    async fn propose_action(&self, action: StagedAction<'_>) -> Result<StagingProgress> {
        let command = self.create_command(action);
        let outcome = self
            .node
            .propose_by_cost(&command, self.write, Backpressure::Log);
        Ok(outcome.await?.progress)
    }

    /// The caller holds the lock for long scans of the collection.
    async fn propose_scan_step(&self, budget: Duration) -> Result<StagingProgress> {
        let (node, command) = (
            self.node,
            self.create_command(StagedAction::Prepare { budget }),
        );
        let admission = node.write_admission.admit_scan_step(budget);
        let outcome =
            node.propose_after_admission(admission, &command, self.write, Backpressure::Log);
        Ok(outcome.await?.progress)
    }

    /// Adds the parts of `changes`, and sends steps until the leader has no work left. Returns the
    /// number of parts, or `None` if the updated rows exceed `max_row_bytes`.
    async fn prepare_commit(&self, changes: &RowChanges<'_>) -> Result<Option<u32>> {
        /// Parts that wait for admission or for their result.
        const MAX_PENDING_PARTS: usize = 8;
        let parts = &changes.split_into_parts();
        let version = self.node.replica.log.get_cluster_version();
        let add_part = |index: usize| async move {
            let (index, part) = (index as u32, &parts[index].encode_part(version));
            self.propose_action(StagedAction::AddPart { index, part })
                .await
                .map(drop)
        };
        stream::iter(0..parts.len())
            .map(Ok)
            .try_for_each_concurrent(MAX_PENDING_PARTS, add_part)
            .await?;
        // Most filters select a few rows through an index, so the first step needs no permit.
        let mut budget = MAX_UNCOUNTED_COST;
        let mut scan_guard = None;
        loop {
            let is_long_scan = changes.get_filter_bytes() > MAX_SHORT_FILTER_BYTES
                || (budget == MAX_COMMAND_COST && changes.delete_filter.is_some());
            if is_long_scan && scan_guard.is_none() {
                let lock = self.node.write_admission.long_scans.lock(self.collection);
                scan_guard = Some(wait_for_admission(self.write.deadline, lock).await?);
            }
            let progress = match is_long_scan && budget > MAX_UNCOUNTED_COST {
                true => self.propose_scan_step(budget).await?,
                false => {
                    self.propose_action(StagedAction::Prepare { budget })
                        .await?
                }
            };
            match progress {
                StagingProgress::Complete => return Ok(Some(parts.len() as u32)),
                StagingProgress::RowsTooLarge => return Ok(None),
                StagingProgress::Incomplete => budget = MAX_COMMAND_COST.min(8 * budget),
                StagingProgress::Blocked => tokio::time::sleep(BLOCKED_STEP_INTERVAL).await,
            }
        }
    }
}

impl Drop for StagedWrite<'_> {
    fn drop(&mut self) {
        if !self.is_committed {
            let abort = self.create_command(StagedAction::Abort).encode();
            drop(
                self.node
                    .replica
                    .log
                    .submit(abort.into(), Instant::now() + ABORT_TIMEOUT),
            );
        }
    }
}
