//! Turns queued commands into batches, and gives each to Raft or forwards it to the leader.
//!
//! A batch is sent again only if it certainly was not appended. Otherwise its commands fail with
//! `OUTCOME_UNKNOWN`, so the log itself never duplicates a command.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ClientWriteError, RaftError};
use tidegate_core::command::Operation;
use tidegate_core::{ClusterVersion, Command, Error, Timestamp};
use tokio::time::{sleep, sleep_until, timeout, timeout_at};

use crate::TIMING_TARGET;
use crate::batch::{BatchPart, CommandBatch, join_parts};
use crate::config::ReplicaId;
use crate::context::Context;
use crate::host::read_boot_time;
use crate::queue::{Pending, RETRY_AFTER_MS};
use crate::raft_types::{CommandResults, Proposal};
use crate::transport::{Connection, Lane, PeerError, Request, RequestError, Response};
use crate::version::build_version_batch;
use crate::view::{ClusterView, is_quorum};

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
        let sender_context = context.clone();
        tokio::spawn(async move {
            send_batch(&sender_context, leader, items).await;
            drop((cost_guard, permit));
        });
        if let Some(interval) = context.pacer.get_interval() {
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

/// Lets commands arrive for about `interval`, without waking this thread for each.
///
/// A follower keeps the leader's rhythm: it sends its batch together with its acknowledgement of
/// the next entry, which saves a wake-up on both nodes.
async fn collect_commands(context: &Context, interval: Duration, is_leader: bool) {
    let longest_wait = if is_leader {
        interval
    } else {
        interval * 3 / 2
    };
    tokio::select! {
        biased;
        () = context.queue.wait_for_full_batch() => {}
        () = context.entries_flushed.notified(), if !is_leader => {}
        () = sleep(longest_wait) => {}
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
    let outcome = if is_leader {
        match await_outcome(&mut items, append_batch(context, batch)).await {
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
                queue_us = (items.first()).map(|item| sent_at.saturating_sub(item.queued_at).as_micros()),
                commit_us = (read_boot_time() - sent_at).as_micros(),
            );
            let mut results = results.into_iter();
            items
                .into_iter()
                .for_each(|item| item.complete(&mut results));
        }
        Outcome::Refused => {
            sleep(RETRY_INTERVAL).await;
            context.queue.requeue(items);
        }
        Outcome::Failed(error) => items.iter_mut().for_each(|item| item.fail(error.clone())),
    }
}

/// Fails `item` unless it only drops collections, which is how a sole voter discards wrong rows.
/// Returns whether it is still pending.
fn refuse_unless_drop(item: &mut Pending) -> bool {
    let is_drop = |command: &[u8]| {
        Command::decode(command).is_ok_and(|command| command.operation == Operation::DropCollection)
    };
    let has_only_drops = match &item.part {
        BatchPart::Command(command) => is_drop(command),
        BatchPart::Batch(batch) => batch.iter().all(is_drop),
    };
    if !has_only_drops {
        // A final error code would deny that an earlier copy of the write was applied.
        item.fail(Error::unavailable(
            "the only voter's checksum state is divergent, so it applies no write; restore a \
             backup into an empty data directory, or accept the rows as docs/checksums.md describes",
        ));
    }
    has_only_drops
}

/// Waits for `outcome`, failing each of `items` whose deadline passes meanwhile.
async fn await_outcome(items: &mut [Pending], outcome: impl Future<Output = Outcome>) -> Outcome {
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
async fn append_batch(context: &Context, batch: CommandBatch) -> Outcome {
    // This can wait for the store's writer, and the term can change meanwhile.
    let batch = crate::purge::remove_duplicate_rows(context, batch).await;
    if !start_term(context).await {
        return Outcome::Refused;
    }
    while let Some(version_batch) = build_version_batch(context) {
        if !matches!(
            append_entry(context, version_batch, None).await,
            Outcome::Applied(_)
        ) {
            return Outcome::Refused;
        }
    }
    append_entry(context, batch, None).await
}

/// Once per term, and before its first command, moves the timestamps past the entries that a
/// predecessor may hold beyond this leader's clock. Returns false if an append fails.
async fn start_term(context: &Context) -> bool {
    let mut started_term = context.clock.started_term.lock().await;
    let Some(consensus) = context.consensus.load_full() else {
        return false;
    };
    let term = consensus.raft.metrics().borrow_watched().current_term;
    if *started_term == Some(term) {
        return true;
    }
    let append_tick = async |timestamp| {
        let outcome = append_entry(context, CommandBatch::default(), timestamp).await;
        matches!(outcome, Outcome::Applied(_))
    };
    let voters = Vec::from_iter(context.view.borrow().membership.voter_ids());
    if context.clock.find_later_median(&voters).is_some() {
        // The applied timestamp covers the whole log only after an entry of this term.
        if !append_tick(None).await {
            return false;
        }
        let applied = context.store.get_applied_timestamp();
        if let Some(start) = context.clock.propose_term_start(&voters, applied)
            && !append_tick(Some(start)).await
        {
            return false;
        }
    }
    // Releases before 0.3.0 append at their present clock until their lease ends.
    let has_earlier_release = context.peer_builds.lock().iter().any(|(peer, build)| {
        voters.contains(peer) && build.max_cluster_version < ClusterVersion::V3.to_number()
    });
    if has_earlier_release && !append_tick(Some(context.clock.propose_lease_end(&voters))).await {
        return false;
    }
    *started_term = Some(term);
    true
}

/// Appends `batch` at `timestamp`, or by default at the cluster's clock.
async fn append_entry(
    context: &Context,
    batch: CommandBatch,
    timestamp: Option<Timestamp>,
) -> Outcome {
    let Some(consensus) = context.consensus.load_full() else {
        return Outcome::Refused;
    };
    let membership = context.view.borrow().membership.clone();
    let (term, confirmed_at) = {
        let metrics = consensus.raft.metrics();
        let metrics = metrics.borrow_watched();
        (metrics.current_term, metrics.last_quorum_acked)
    };
    // Raft does not renew that time for a sole voter.
    let confirmed_at =
        confirmed_at.filter(|_| !is_quorum(&membership, &[context.get_replica()].into()));
    let timestamp = timestamp.unwrap_or_else(|| {
        context.clock.propose_timestamp(
            term,
            confirmed_at.map_or(Duration::ZERO, |time| time.elapsed()),
            membership.voter_ids(),
            &batch,
            &context.store,
        )
    });
    let write = (consensus.raft).client_write(Proposal::Commands { timestamp, batch });
    tokio::select! {
        biased;
        result = write => match result {
            Ok(response) => Outcome::Applied(response.data),
            Err(RaftError::APIError(ClientWriteError::ForwardToLeader(_))) => Outcome::Refused,
            Err(_) => make_leader_lost_outcome(),
        },
        () = context.wait_for_leader_loss(context.get_replica()) => make_leader_lost_outcome(),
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
    match response.map(Response::upgrade) {
        Ok(Response::Committed { epoch, results }) => {
            context.identity.record_result_epoch(epoch);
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
