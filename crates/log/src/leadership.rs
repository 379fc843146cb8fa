//! Hands leadership to another replica: at shutdown, and when this leader is slow, is low on space,
//! has a stalled disk or cannot deliver its entries.
//!
//! See `journal/decisions/log/slow-leader.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{Instant, LogIdOptionExt};
use tidegate_core::Timestamp;

use crate::config::{ReplicaId, format_node_id};
use crate::consensus::Consensus;
use crate::context::Context;
use crate::health::{NodeHealth, get_sustained_health, is_only_local_disk_stalled};
use crate::proposer::MAX_BATCHES_IN_FLIGHT;
use crate::raft_types::LogId;
use crate::status::PeerReport;
use crate::view::{AcknowledgementTracker, is_quorum};

const HANDOVER_TIMEOUT: Duration = Duration::from_secs(1);
/// A successor has been heard from this recently.
const MAX_SUCCESSOR_SILENCE: Duration = Duration::from_secs(1);
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A check fails if the quorum's last acknowledgement is older, beyond the two round trips that any
/// successor would need.
const MAX_ACKNOWLEDGEMENT_AGE: Duration = Duration::from_millis(400);
/// The excess of failed over passed checks at which a leader resigns.
const MAX_LAPSE_COUNT: u32 = 6;
/// The consecutive checks without pings from a quorum at which a leader resigns. A follower pings
/// twice a second.
const MAX_UNREACHABLE_CHECK_COUNT: u32 = 12;
/// The consecutive checks without a commit at which a leader whose replication fails resigns.
const MAX_UNCOMMITTED_CHECK_COUNT: u32 = 12;
/// For this many leases, such a leader then leaves the election to the others.
const ELECTION_HOLD_OFF_LEASE_COUNT: u32 = 4;
/// How long a handover waits for the batches in flight.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(300);

const COMPARISON_INTERVAL: Duration = Duration::from_millis(100);
/// A leader resigns after it has been slower than most of its peers for this long.
const SLOW_LEADER_TIMEOUT: Duration = Duration::from_millis(800);
/// A node is slower than another if its round trip or its wait for a core is this many times as long,
/// and exceeds the minimum below.
const SLOWNESS_FACTOR: u32 = 4;
const MIN_SLOW_ROUND_TRIP: Duration = Duration::from_millis(15);
const MIN_SLOW_WAIT_RATIO: f32 = 1.5;
const MIN_SLOW_WAITING_THREADS: f32 = 1.0;
/// For this long after a resignation, a successor that has never been fast does not resign.
const RESIGNATION_HOLD_OFF: Duration = Duration::from_secs(60);
/// A leader has been fast once it has passed this many consecutive comparisons.
const MIN_FAST_COMPARISON_COUNT: u64 = 30;

/// Transfers leadership, if this node leads, to the live voter with the longest log. Voters with
/// no space alarm come first, and then those that have applied more than this node.
pub(crate) async fn hand_over(context: &Context, consensus: &Consensus) {
    hand_over_among(context, consensus, |_| true).await;
}

/// Like [`hand_over`], for a divergent leader. It stays unless a voter outside `divergent_voters`
/// can follow its log, because elections would otherwise delay the writes that repair its rows.
pub(crate) async fn hand_over_to_intact_voter(
    context: &Context,
    divergent_voters: &BTreeSet<ReplicaId>,
) {
    let Some(consensus) = context.consensus.load_full() else {
        return;
    };
    let metrics = consensus.raft.metrics().borrow_watched().clone();
    let matched = metrics.replication.unwrap_or_default();
    let is_eligible = |peer| {
        !divergent_voters.contains(&peer) && matched.get(&peer).copied().flatten() >= metrics.purged
    };
    hand_over_among(context, &consensus, is_eligible).await;
}

async fn hand_over_among(
    context: &Context,
    consensus: &Consensus,
    is_eligible: impl Fn(ReplicaId) -> bool,
) {
    let replica = context.get_replica();
    if !consensus.raft.metrics().borrow_watched().state.is_leader() {
        return;
    }
    // With no batch in flight, a quorum has the whole log, and no write's outcome becomes unknown.
    let all_permits = context
        .batch_permits
        .acquire_many(MAX_BATCHES_IN_FLIGHT as u32);
    let _permits = tokio::time::timeout(DRAIN_TIMEOUT, all_permits).await;
    let Some(matched) = consensus
        .raft
        .metrics()
        .borrow_watched()
        .replication
        .clone()
    else {
        return;
    };
    let applied = context.store.get_applied_timestamp();
    let rank = |peer: &PeerReport| {
        let is_ahead = peer.report.watermark.0 > applied;
        (
            peer.report.space_alarm.is_none(),
            is_ahead,
            matched.get(&peer.member.replica).copied(),
        )
    };
    let candidates = iter_candidates(context).filter(|peer| is_eligible(peer.member.replica));
    let successor = candidates.max_by_key(rank).map(|peer| peer.member.replica);
    if let Some(successor) = successor
        && consensus
            .raft
            .trigger()
            .transfer_leader(successor)
            .await
            .is_ok()
    {
        tracing::info!(
            successor = format_node_id(successor),
            "handing over leadership"
        );
        let handed_over = context.wait_for_view(|view| view.leader.is_some_and(|l| l != replica));
        // After a timeout the followers elect a leader by themselves.
        let timeout = context.health.extend_timeout(successor, HANDOVER_TIMEOUT);
        let _ = tokio::time::timeout(timeout, handed_over).await;
    }
}

/// Resigns when acknowledgements keep arriving late, or when this leader keeps
/// applying entries much later than a follower does. It also resigns when no quorum's pings arrive,
/// or its entries reach no quorum.
///
/// Raft refuses writes without a lease, and answers a write only after the leader has applied it.
/// In all cases the heartbeats keep the followers from electing another leader, so one slow node
/// would otherwise stop the cluster. A command that is slow on every replica causes no resignation.
pub(crate) async fn resign_when_stalled(context: &Context, consensus: &Consensus) {
    let mut lapse_count: u32 = 0;
    let mut unreachable_check_count: u32 = 0;
    let mut ping_senders = BTreeSet::new();
    let mut commit_monitor = CommitMonitor::default();
    let mut acknowledgements = AcknowledgementTracker::default();
    loop {
        let watermarks = iter_candidates(context).map(|peer| peer.report.watermark.0);
        let applied_elsewhere = watermarks.max().unwrap_or(Timestamp::ZERO);
        tokio::time::sleep(CHECK_INTERVAL).await;
        let is_apply_slow = context.store.get_applied_timestamp() < applied_elsewhere;
        let acknowledged_at =
            acknowledgements.observe_metrics(&consensus.raft.metrics().borrow_watched());
        let peers = context.health.list_peer_healths().into_values();
        let best_round_trip = peers.filter_map(|peer| peer.quorum_round_trip).min();
        let max_age = MAX_ACKNOWLEDGEMENT_AGE + 2 * best_round_trip.unwrap_or_default();
        // Only a leader has that time.
        lapse_count = match acknowledged_at {
            Some(_) if crate::space::should_resign(context) => MAX_LAPSE_COUNT,
            Some(_) if is_only_local_disk_stalled(context, consensus) => MAX_LAPSE_COUNT,
            Some(time) if is_apply_slow || time.elapsed() > max_age => lapse_count + 1,
            _ => lapse_count.saturating_sub(1),
        };
        if commit_monitor.detect_failure(context, consensus) {
            hand_over_without_campaigning(context, consensus).await;
        } else if lapse_count >= MAX_LAPSE_COUNT {
            lapse_count = 0;
            hand_over(context, consensus).await;
        }
        unreachable_check_count += 1;
        ping_senders.append(&mut context.health.take_ping_senders());
        ping_senders.insert(context.get_replica());
        if !is_quorum(&context.view.borrow().membership, &ping_senders) {
            if unreachable_check_count < MAX_UNREACHABLE_CHECK_COUNT {
                continue;
            }
            hand_over_to_connected_voter(context, consensus, &ping_senders).await;
        }
        unreachable_check_count = 0;
        ping_senders.clear();
    }
}

/// Like [`hand_over`], for a leader whose successor lacks its last entries. That successor refuses the
/// transfer, and this node's longer log would win the election that follows.
async fn hand_over_without_campaigning(context: &Context, consensus: &Consensus) {
    if iter_candidates(context).next().is_none() {
        return;
    }
    let replica = context.get_replica();
    tracing::warn!("this leader cannot deliver its entries to a quorum");
    consensus.raft.runtime_config().elect(false);
    hand_over(context, consensus).await;
    let handed_over = context.wait_for_view(|view| view.leader.is_some_and(|l| l != replica));
    // After a timeout the others may need this node's log.
    let timeout = ELECTION_HOLD_OFF_LEASE_COUNT * consensus.lease;
    let _ = tokio::time::timeout(timeout, handed_over).await;
    consensus.raft.runtime_config().elect(true);
}

/// Tracks the checks during which the oldest uncommitted entry has stayed the same.
#[derive(Default)]
struct CommitMonitor {
    committed: Option<LogId>,
    check_count: u32,
    failed_followers: BTreeSet<ReplicaId>,
}

impl CommitMonitor {
    /// Returns whether this leader has committed nothing for [`MAX_UNCOMMITTED_CHECK_COUNT`] calls,
    /// in which replication has failed to a member of every quorum. The time alone proves nothing,
    /// because a large entry on a slow link would take as long under any leader.
    fn detect_failure(&mut self, context: &Context, consensus: &Consensus) -> bool {
        let committed = consensus.get_committed();
        let mut failed_followers = context.health.take_failed_followers();
        let is_waiting = consensus.raft.metrics().borrow_watched().state.is_leader()
            && consensus.wal.get_last_log_id().index() > committed.index();
        if !is_waiting || committed != self.committed {
            *self = Self {
                committed,
                ..Self::default()
            };
            return false;
        }
        self.check_count += 1;
        self.failed_followers.append(&mut failed_followers);
        let membership = context.view.borrow().membership.clone();
        let other_voters = &BTreeSet::from_iter(membership.voter_ids()) - &self.failed_followers;
        let has_failed = self.check_count >= MAX_UNCOMMITTED_CHECK_COUNT
            && !is_quorum(&membership, &other_voters);
        if has_failed {
            *self = Self::default();
        }
        has_failed
    }
}

/// Transfers leadership, if this node leads, to a voter whose own connections reach a quorum. It
/// excludes `ping_senders`, which may be behind the same firewall as this node.
/// Followers forward writes only on the connections that they open, which also carry their pings.
async fn hand_over_to_connected_voter(
    context: &Context,
    consensus: &Consensus,
    ping_senders: &BTreeSet<ReplicaId>,
) {
    let mut peers = context.health.list_peer_healths();
    peers.retain(|replica, peer| {
        peer.quorum_round_trip.is_some() && !ping_senders.contains(replica)
    });
    if !peers.is_empty() {
        hand_over_among(context, consensus, |peer| peers.contains_key(&peer)).await;
    }
}

/// Resigns when most of the other voters would commit clearly faster.
///
/// If the successor is slow from its start, the role's own load is the cause, and it stays.
pub(crate) async fn resign_when_slow(context: &Context, consensus: &Consensus) {
    let replica = context.get_replica();
    loop {
        context
            .wait_for_view(|view| view.leader == Some(replica))
            .await;
        let (mut fast_count, mut has_been_fast) = (0, false);
        let mut slow_since = None;
        // A failed handover passes through a state without a leader.
        while context.wait_for_leader().await == replica {
            crate::host::sleep_until_next_period(COMPARISON_INTERVAL).await;
            let own = get_sustained_health(context);
            let mut peers = context.health.list_peer_healths();
            peers.retain(|&peer, _| context.view.borrow().is_voter(peer));
            let peer_count = peers.len();
            let is_held_off = !has_been_fast
                && peers.values().any(|peer| {
                    peer.resignation_age
                        .is_some_and(|age| age < RESIGNATION_HOLD_OFF)
                });
            peers.retain(|_, peer| is_slower(&own, peer) && !is_slower(peer, &own));
            if 2 * peers.len() <= peer_count {
                (fast_count, slow_since) = (fast_count + 1, None);
                has_been_fast |= fast_count >= MIN_FAST_COMPARISON_COUNT;
                continue;
            }
            fast_count = 0;
            let slow_time = slow_since
                .get_or_insert_with(tokio::time::Instant::now)
                .elapsed();
            if slow_time >= SLOW_LEADER_TIMEOUT && !is_held_off {
                tracing::warn!(?own.quorum_round_trip, ?own.cpu_use, "this leader is slower than most of its peers");
                context.health.record_resignation();
                hand_over_among(context, consensus, |peer| peers.contains_key(&peer)).await;
            }
        }
    }
}

/// Returns whether `node` would commit clearly later than `other`, which must reach a quorum.
fn is_slower(node: &NodeHealth, other: &NodeHealth) -> bool {
    let Some(other_round_trip) = other.quorum_round_trip else {
        return false;
    };
    let max_round_trip = MIN_SLOW_ROUND_TRIP.max(SLOWNESS_FACTOR * other_round_trip);
    let max_wait_ratio =
        MIN_SLOW_WAIT_RATIO.max(SLOWNESS_FACTOR as f32 * other.cpu_use.compute_wait_ratio());
    node.quorum_round_trip > Some(max_round_trip)
        || (node.cpu_use.waiting_threads > MIN_SLOW_WAITING_THREADS
            && node.cpu_use.compute_wait_ratio() > max_wait_ratio)
}

fn iter_candidates(context: &Context) -> impl Iterator<Item = PeerReport> {
    context
        .gossip
        .get_peer_reports()
        .into_iter()
        .filter(|peer| {
            let replica = peer.member.replica;
            peer.is_voter
                && peer.age
                    < context
                        .health
                        .extend_timeout(replica, MAX_SUCCESSOR_SILENCE)
        })
}
