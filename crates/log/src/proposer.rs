//! Turns queued commands into batches, and gives each to Raft or forwards it to the leader.
//!
//! A batch is sent again only if it certainly was not appended. Otherwise its commands fail with
//! `OUTCOME_UNKNOWN`, so the log itself never duplicates a command.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ClientWriteError, RaftError};
use tidegate_core::command::Operation;
use tidegate_core::{Command, Error};
use tokio::time::{sleep, sleep_until, timeout, timeout_at};

use crate::TIMING_TARGET;
use crate::batch::{BatchPart, CommandBatch, join_parts};
use crate::config::ReplicaId;
use crate::context::Context;
use crate::host::read_boot_time;
use crate::pacer::EXTENDED_INTERVAL;
use crate::preconditions::{CheckedBatch, is_trailer};
use crate::queue::{Pending, RETRY_AFTER_MS, Waiter};
use crate::raft_types::{CommandResults, Proposal, get_term};
use crate::repeats::{Repeats, confirm_results, remove_repeated_rows};
use crate::transport::{Connection, Lane, PeerError, Request, RequestError, Response};
use crate::version::build_version_batch;
use crate::view::ClusterView;

/// An idle leader appends a tick this often, so that watermarks follow the clock.
const TICK_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const MAX_BATCHES_IN_FLIGHT: usize = 16;
/// The pause before a refused batch is retried, and between deadline checks in a stalled queue.
const RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// How long a forwarded batch may wait in the leader's queue, and then for its result.
pub(crate) const FORWARD_TIMEOUT: Duration = Duration::from_secs(30);

const DRAIN_TIMEOUT: Duration = Duration::from_millis(500);

enum Outcome {
    Applied(CommandResults),
    /// The batch was not appended and can be sent again.
    Refused,
    Failed(Error),
}

/// Sends batches for as long as the log runs.
pub(crate) async fn run_proposer(context: Arc<Context>) {
    let queue = &context.queue;
    let replica = context.get_replica();
    let mut is_leader = false;
    loop {
        // A new leader ticks at once: clients follow the node with the highest watermark.
        let is_role_changed = |view: &ClusterView| (view.leader == Some(replica)) != is_leader;
        let is_tick = tokio::select! {
            biased;
            () = queue.wait_for_command() => false,
            _ = context.wait_for_view(is_role_changed) => true,
            () = sleep(TICK_INTERVAL) => true,
        };
        let route = async {
            queue.wait_for_capacity().await;
            let permit = context.batch_permits.clone().acquire_owned().await;
            (permit, context.wait_for_leader().await)
        };
        let Ok((permit, leader)) = timeout(RETRY_INTERVAL, route).await else {
            is_leader = false;
            queue.expire(Instant::now());
            if crate::health::is_cut_off(&context) {
                queue.fail_all(&make_cut_off_error());
            }
            continue;
        };
        is_leader = leader == replica;
        let (items, cost_guard) = queue.take_batch(Instant::now(), is_leader);
        if items.is_empty() && !(is_tick && is_leader) {
            continue;
        }
        let interval = start_interval(&context, &items, is_leader);
        let sender_context = context.clone();
        tokio::spawn(async move {
            send_batch(&sender_context, leader, items).await;
            drop((cost_guard, permit));
        });
        if let Some(interval) = interval {
            collect_commands(&context, interval, is_leader).await;
        }
    }
}

/// Waits until the node knows a leader. Fails at `deadline`, or as soon as the node is cut off.
pub(crate) async fn wait_for_leader_until(
    context: &Context,
    deadline: Instant,
) -> Result<(), Error> {
    while timeout(RETRY_INTERVAL, context.wait_for_leader())
        .await
        .is_err()
    {
        if crate::health::is_cut_off(context) {
            return Err(make_cut_off_error());
        }
        if Instant::now() >= deadline {
            return Err(Error::unavailable("the node knows no leader"));
        }
    }
    Ok(())
}

fn make_cut_off_error() -> Error {
    Error::unavailable("the node reaches neither a leader nor a quorum")
        .with_retry_after_ms(RETRY_AFTER_MS)
}

/// Refuses queued and future commands, and waits briefly for the results of those already sent.
pub(crate) async fn drain_commands(context: &Context) {
    context.queue.close();
    let all_permits = context
        .batch_permits
        .acquire_many(MAX_BATCHES_IN_FLIGHT as u32);
    // Commands that are still in flight afterwards fail with `OUTCOME_UNKNOWN`.
    let _ = timeout(DRAIN_TIMEOUT, all_permits).await;
    // Commands that a leader refused have been queued again.
    context.queue.close();
    // Results for other nodes are still on their way to the sockets.
    sleep(RETRY_INTERVAL).await;
}

/// Returns the longest time for which to collect commands after the batch of `items`.
fn start_interval(context: &Context, items: &[Pending], is_leader: bool) -> Option<Duration> {
    let pacer = &context.pacer;
    if !is_leader {
        return pacer.get_interval().map(|_| EXTENDED_INTERVAL * 3 / 2);
    }
    // The batches of busy followers arrive with their acknowledgements, whatever their callers do.
    let arrival_times = items
        .iter()
        .filter(|item| !matches!(item.waiter, Some(Waiter::Remote(_))))
        .map(|item| item.queued_at);
    let batch_count = MAX_BATCHES_IN_FLIGHT - context.batch_permits.available_permits();
    pacer.start_interval(
        read_boot_time(),
        arrival_times,
        items.len() > 1 || batch_count > 1,
    )
}

/// Lets commands arrive for up to `interval`, without waking this thread for each.
///
/// A follower keeps the leader's rhythm: it sends its batch together with its acknowledgement of
/// the next entry, which saves a wake-up on both nodes.
async fn collect_commands(context: &Context, interval: Duration, is_leader: bool) {
    tokio::select! {
        biased;
        () = context.queue.wait_for_full_batch() => {}
        () = context.entries_flushed.notified(), if !is_leader => {}
        () = sleep(interval) => {}
    }
}

async fn send_batch(context: &Arc<Context>, leader: ReplicaId, mut items: Vec<Pending>) {
    let sent_at = read_boot_time();
    let is_leader = leader == context.get_replica();
    let was_divergent = context.checksums.is_divergent();
    let is_divergent_sole_voter =
        is_leader && was_divergent && context.view.borrow().membership.voter_ids().count() == 1;
    if is_divergent_sole_voter {
        items.retain_mut(refuse_unless_drop);
    }
    let batch = join_parts(items.iter().map(|item| &item.part));
    let mut repeats = Repeats::new();
    let outcome = if is_leader {
        match await_outcome(&mut items, append_batch(context, batch, &mut repeats)).await {
            Outcome::Applied(_) if crate::history::check_log_not_forked(context).is_err() => {
                Outcome::Failed(Error::outcome_unknown(
                    "the leader has stopped because its log differs from its cluster's",
                ))
            }
            // The intact replicas can have other results. The batch is still appended, because an
            // overwrite is the only repair once every voter is divergent.
            Outcome::Applied(_)
                if !is_divergent_sole_voter
                    && (was_divergent || context.checksums.is_divergent()) =>
            {
                Outcome::Failed(Error::outcome_unknown(
                    "the leader's checksum state is divergent, so its rows cannot decide the \
                     write's result; the write may have been applied",
                ))
            }
            outcome => outcome,
        }
    } else if let Some(connection) = connect_to_leader(context, leader, &items).await {
        await_outcome(
            &mut items,
            forward_batch(context, leader, connection, batch),
        )
        .await
    } else {
        Outcome::Refused
    };
    match outcome {
        Outcome::Applied(results) => {
            tracing::trace!(
                target: TIMING_TARGET,
                commands = results.len(),
                queue_us = items.first().map(|item| sent_at.saturating_sub(item.queued_at).as_micros()),
                commit_us = (read_boot_time() - sent_at).as_micros(),
            );
            complete_items(context, items, results, repeats);
        }
        Outcome::Refused => {
            sleep(RETRY_INTERVAL).await;
            context.queue.requeue(items);
        }
        Outcome::Failed(error) => items.iter_mut().for_each(|item| item.fail(error.clone())),
    }
}

/// Answers `items` with their `results`. Those with one of `repeats` wait in a task of their own.
fn complete_items(
    context: &Arc<Context>,
    mut items: Vec<Pending>,
    results: CommandResults,
    mut repeats: Repeats,
) {
    // Results are assigned by index, so one too few or too many would answer the wrong commands.
    let command_count: usize = items.iter().map(|item| item.part.get_command_count()).sum();
    if results.len() != command_count {
        let message = format!(
            "the log returned {} results for {command_count} commands",
            results.len()
        );
        debug_assert!(false, "{message}");
        let error = Error::outcome_unknown(message);
        return items.iter_mut().for_each(|item| item.fail(error.clone()));
    }
    let (mut results, mut end_index) = (results.into_iter(), 0);
    let (mut held_items, mut held_results, mut held_repeats) =
        (Vec::new(), Vec::new(), Repeats::new());
    for item in items {
        let (start_index, command_count) = (end_index, item.part.get_command_count());
        end_index += command_count;
        let mut own_repeats = repeats.extract_if(..end_index, |_, _| true).peekable();
        if own_repeats.peek().is_none() {
            item.complete(&mut results);
            continue;
        }
        for (index, repeat) in own_repeats {
            held_repeats.insert(held_results.len() + index - start_index, repeat);
        }
        held_results.extend(results.by_ref().take(command_count));
        held_items.push(item);
    }
    if held_items.is_empty() {
        return;
    }
    let context = context.clone();
    tokio::spawn(async move {
        let confirmation = confirm_results(&context, held_repeats, held_results);
        match await_outcome(&mut held_items, confirmation).await {
            Ok(results) => complete_items(&context, held_items, results, Repeats::new()),
            Err(error) => held_items
                .iter_mut()
                .for_each(|item| item.fail(error.clone())),
        }
    });
}

/// Fails `item` unless it only drops collections, which is how a sole voter discards wrong rows.
/// Returns whether it is still pending.
fn refuse_unless_drop(item: &mut Pending) -> bool {
    let is_drop = |command: &[u8]| {
        Command::decode(command).is_ok_and(|command| command.operation == Operation::DropCollection)
    };
    let has_only_drops = match &item.part {
        BatchPart::Command(command) => is_drop(command),
        BatchPart::Batch(batch) => {
            (batch.iter()).all(|command| is_drop(command) || is_trailer(command))
        }
    };
    if !has_only_drops {
        // A final error code would deny that an earlier copy of the write was applied.
        item.fail(Error::unavailable(
            "the only voter's checksum state is divergent, so it applies no write; restore a \
             backup into an empty data directory, or accept the rows as docs/internals/checksums.md describes",
        ));
    }
    has_only_drops
}

/// Waits for `outcome`, failing each of `items` whose deadline passes meanwhile.
async fn await_outcome<T>(items: &mut [Pending], outcome: impl Future<Output = T>) -> T {
    let mut outcome = pin!(outcome);
    while let Some(deadline) = find_earliest_deadline(items) {
        if let Ok(outcome) = timeout_at(deadline.into(), &mut outcome).await {
            return outcome;
        }
        let now = Instant::now();
        for item in items.iter_mut().filter(|item| item.deadline <= now) {
            item.fail(Error::outcome_unknown(
                "the write was not committed within the timeout; it may still be",
            ));
        }
    }
    outcome.await
}

fn find_earliest_deadline(items: &[Pending]) -> Option<Instant> {
    let waiting = items.iter().filter(|item| item.waiter.is_some());
    waiting.map(|item| item.deadline).min()
}

/// Appends `batch` after the log has recorded the cluster version for which it may be encoded.
/// Sets `repeats` to those of the batch.
async fn append_batch(
    context: &Context,
    mut batch: CommandBatch,
    repeats: &mut Repeats,
) -> Outcome {
    // Nothing follows an uncommitted version entry. `EpochStart::recovered_term` relies on that.
    let guard = context.term_start_lock.lock().await;
    if !start_term(context).await {
        return Outcome::Refused;
    }
    while let Some(version_batch) = build_version_batch(context) {
        if !matches!(
            append_entry(context, version_batch).await,
            Outcome::Applied(_)
        ) {
            return Outcome::Refused;
        }
    }
    drop(guard);
    // No wait may follow the lookup, or a first copy could be applied and purged meanwhile.
    *repeats = remove_repeated_rows(&context.store, &mut batch);
    let checked = CheckedBatch::check_preconditions(context, &mut batch, repeats);
    match append_entry(context, batch).await {
        Outcome::Applied(results) => Outcome::Applied(checked.merge_results(results)),
        outcome => outcome,
    }
}

/// Waits until the blank entry that begins the term is applied, and with it the whole earlier log.
/// Returns false if the leadership ends first.
///
/// A log with a timestamp of some term then has every entry of the earlier terms that will ever
/// commit. [`crate::EpochStart::has_recovered`] relies on that, and [`remove_repeated_rows`] on the stored results.
async fn start_term(context: &Context) -> bool {
    let Some(consensus) = context.consensus.load_full() else {
        return false;
    };
    let mut metrics = consensus.raft.metrics();
    loop {
        let (term, applied_term) = {
            let metrics = metrics.borrow_watched();
            (
                metrics.current_term,
                metrics.last_applied.as_ref().map(get_term),
            )
        };
        if applied_term == Some(term) {
            return true;
        }
        tokio::select! {
            biased;
            _ = context.wait_for_view(|view| view.leader != Some(context.get_replica())) => return false,
            Ok(()) = metrics.changed() => {}
        }
    }
}

/// Appends `batch` at the cluster's clock.
async fn append_entry(context: &Context, batch: CommandBatch) -> Outcome {
    let Some(consensus) = context.consensus.load_full() else {
        return Outcome::Refused;
    };
    let membership = context.view.borrow().membership.clone();
    let timestamp = context
        .clock
        .propose_timestamp(membership.voter_ids(), &batch, &context.store);
    let guard = context.unapplied_batches.insert_batch(batch.clone());
    let mut write = Box::pin(async move {
        let _guard = guard;
        let proposal = Proposal::Commands { timestamp, batch };
        consensus.raft.client_write(proposal).await
    });
    tokio::select! {
        biased;
        result = &mut write => match result {
            Ok(response) => Outcome::Applied(response.data),
            Err(RaftError::APIError(ClientWriteError::ForwardToLeader(_))) => Outcome::Refused,
            Err(_) => make_leader_lost_outcome(),
        },
        () = context.wait_for_leader_loss(context.get_replica()) => {
            // The leadership can resume in the same term, with the entry still unapplied.
            tokio::spawn(write);
            make_leader_lost_outcome()
        }
    }
}

/// Gives up at the first deadline of `items`, which can then fail as certainly not applied.
async fn connect_to_leader(
    context: &Arc<Context>,
    leader: ReplicaId,
    items: &[Pending],
) -> Option<Connection> {
    let peer = context.get_peer(leader)?;
    tokio::select! {
        biased;
        connection = peer.connect(Lane::Forwarding) => connection.ok(),
        () = sleep_until(find_earliest_deadline(items)?.into()) => None,
        () = context.wait_for_leader_loss(leader) => None,
    }
}

async fn forward_batch(
    context: &Context,
    leader: ReplicaId,
    connection: Connection,
    batch: CommandBatch,
) -> Outcome {
    let response = tokio::select! {
        biased;
        response = connection.call(Request::Forward(batch), FORWARD_TIMEOUT) => response,
        () = context.wait_for_leader_loss(leader) => Err(PeerError::NoResponse),
    };
    match response {
        Ok(Response::Committed { epoch, results }) => {
            context.identity.record_result_term(epoch, 0);
            Outcome::Applied(results)
        }
        Ok(Response::CommittedInTerm {
            epoch,
            term,
            results,
        }) => {
            context.identity.record_result_term(epoch, term);
            Outcome::Applied(results)
        }
        Err(PeerError::Refused(RequestError::Failed(error))) => Outcome::Failed(error),
        Err(PeerError::Refused(_) | PeerError::NotSent(_)) => Outcome::Refused,
        Ok(_) | Err(PeerError::NoResponse) => make_leader_lost_outcome(),
    }
}

fn make_leader_lost_outcome() -> Outcome {
    Outcome::Failed(Error::outcome_unknown(
        "the leader was lost before the write's result was known; the write may still commit",
    ))
}
