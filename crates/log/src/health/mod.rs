//! Pings every other member, and keeps open the connections that a new leader and the relays need.
//!
//! The round trips tell how fast each node could commit as the leader, how long to wait for the
//! leader before suspecting it, whether this node is cut off, and how long Raft's [`lease`] must be.

mod cpu;
mod disk;
mod lease;
mod memory;
mod peer;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

pub(crate) use self::cpu::{CpuUse, measure_cpu_use};
pub(crate) use self::disk::{
    DISK_STALL_TIMEOUT, is_only_local_disk_stalled, monitor_disk, set_is_disk_stalled,
};
pub(crate) use self::lease::{MIN_LEASE, wait_for_new_lease};
pub(crate) use self::memory::find_memory_shortage;
use self::peer::PeerHealth;
use crate::config::ReplicaId;
use crate::context::Context;
use crate::status::RecoveryCause;
use crate::transport::{Lane, Request, Response};
use crate::view::is_quorum;

const PING_INTERVAL: Duration = Duration::from_millis(500);
/// The interval on the leader, and on a node without one.
const SHORT_PING_INTERVAL: Duration = Duration::from_millis(100);
/// A peer is unreachable after this long without an answer, and a node is cut off after as long again
/// without a way to a leader.
const REACHABILITY_TIMEOUT: Duration = Duration::from_secs(1);

/// A node's answer to a ping.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct NodeHealth {
    pub(crate) leader: Option<ReplicaId>,
    /// The mean round trip to the slowest member of the node's nearest quorum.
    pub(crate) quorum_round_trip: Option<Duration>,
    pub(crate) cpu_use: CpuUse,
    /// The time since the node last resigned as the leader because its peers were faster.
    pub(crate) resignation_age: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct HealthMonitor {
    peers: Mutex<BTreeMap<ReplicaId, PeerHealth>>,
    cpu_use: Mutex<CpuUse>,
    free_memory_bytes: Mutex<Option<u64>>,
    resigned_at: Mutex<Option<Instant>>,
    is_cut_off: AtomicBool,
    is_disk_stalled: AtomicBool,
    ping_senders: Mutex<BTreeSet<ReplicaId>>,
    failed_followers: Mutex<BTreeSet<ReplicaId>>,
}

impl HealthMonitor {
    /// See [`PeerHealth::compute_ping_timeout`].
    pub(crate) fn compute_ping_timeout(
        &self,
        replica: ReplicaId,
        min_timeout: Duration,
        is_busy: bool,
    ) -> Duration {
        let peers = self.peers.lock();
        let timeout = peers
            .get(&replica)
            .and_then(|peer| peer.compute_ping_timeout(min_timeout, is_busy));
        timeout.unwrap_or(min_timeout)
    }

    /// See [`PeerHealth::extend_timeout`].
    pub(crate) fn extend_timeout(&self, replica: ReplicaId, timeout: Duration) -> Duration {
        let peers = self.peers.lock();
        peers
            .get(&replica)
            .map_or(timeout, |peer| peer.extend_timeout(timeout))
    }

    /// Returns the shortest recent round trip to each peer that has one.
    pub(crate) fn list_round_trips(&self) -> BTreeMap<ReplicaId, Duration> {
        let peers = self.peers.lock();
        peers
            .iter()
            .filter_map(|(&replica, peer)| Some((replica, peer.find_min_round_trip()?)))
            .collect()
    }

    /// Returns the last answer of each reachable peer.
    pub(crate) fn list_peer_healths(&self) -> BTreeMap<ReplicaId, NodeHealth> {
        self.peers
            .lock()
            .iter()
            .filter(|(_, peer)| peer.is_reachable())
            .map(|(&replica, peer)| (replica, peer.last_answer))
            .collect()
    }

    pub(crate) fn is_disk_stalled(&self) -> bool {
        self.is_disk_stalled.load(Ordering::Relaxed)
    }

    pub(crate) fn get_free_memory_bytes(&self) -> Option<u64> {
        *self.free_memory_bytes.lock()
    }

    pub(crate) fn record_ping(&self, sender: ReplicaId) {
        self.ping_senders.lock().insert(sender);
    }

    /// Returns the peers whose pings have arrived since the last call.
    pub(crate) fn take_ping_senders(&self) -> BTreeSet<ReplicaId> {
        std::mem::take(&mut self.ping_senders.lock())
    }

    /// Records that the connection that carries entries to `follower` has failed.
    pub(crate) fn record_replication_failure(&self, follower: ReplicaId) {
        self.failed_followers.lock().insert(follower);
    }

    /// Returns the followers whose replication has failed since the last call.
    pub(crate) fn take_failed_followers(&self) -> BTreeSet<ReplicaId> {
        std::mem::take(&mut self.failed_followers.lock())
    }

    pub(crate) fn record_resignation(&self) {
        *self.resigned_at.lock() = Some(Instant::now());
    }

    fn record_answer(&self, replica: ReplicaId, round_trip: Duration, health: NodeHealth) {
        let mut peers = self.peers.lock();
        peers
            .entry(replica)
            .or_default()
            .record_answer(round_trip, health);
    }
}

/// Returns the health that this node reports. A follower's mean trails the leader's by over a second,
/// so the newest round trip counts too. Otherwise it would look faster whenever all links slow down.
pub(crate) fn get_local_health(context: &Context) -> NodeHealth {
    compute_health(context, |peer| {
        peer.compute_mean_round_trip()
            .max(peer.find_newest_round_trip())
    })
}

/// Returns the health by which a leader judges itself, which ignores a single stall.
pub(crate) fn get_sustained_health(context: &Context) -> NodeHealth {
    compute_health(context, PeerHealth::compute_mean_round_trip)
}

fn compute_health(
    context: &Context,
    get_round_trip: fn(&PeerHealth) -> Option<Duration>,
) -> NodeHealth {
    let (monitor, view) = (&context.health, context.view.borrow().clone());
    let peers = monitor.peers.lock();
    let voters = view.membership.voter_ids();
    let own_round_trip = (!view.is_standby(context.get_replica())).then_some(Duration::ZERO);
    let mut round_trips = Vec::from_iter(own_round_trip);
    round_trips.extend(voters.filter_map(|voter| get_round_trip(peers.get(&voter)?)));
    round_trips.sort();
    NodeHealth {
        leader: view.leader,
        quorum_round_trip: round_trips.get(view.get_quorum_size() - 1).copied(),
        cpu_use: *monitor.cpu_use.lock(),
        resignation_age: monitor.resigned_at.lock().map(|time| time.elapsed()),
    }
}

/// See [`crate::ReplicatedLog::is_cut_off`].
pub(crate) fn is_cut_off(context: &Context) -> bool {
    context.health.is_cut_off.load(Ordering::Relaxed) && !may_reach_leader(context)
}

/// Returns whether this node or a reachable peer has a leader, or they are enough to elect one.
fn may_reach_leader(context: &Context) -> bool {
    // Following another leader takes a flush, and a log that can accept its entries.
    let is_log_stopped = matches!(
        context.get_recovery_cause(),
        Some(RecoveryCause::StorageFailure(_) | RecoveryCause::LogForked)
    );
    if is_log_stopped || context.health.is_disk_stalled() {
        return context.view.borrow().leader.is_some();
    }
    let peers = context.health.list_peer_healths();
    let view = context.view.borrow();
    let list_reachable = || {
        peers
            .keys()
            .copied()
            .chain([context.get_replica()])
            .collect()
    };
    view.leader.is_some()
        || peers.values().any(|health| health.leader.is_some())
        || is_quorum(&view.membership, &list_reachable())
}

/// Pings `replica`. The round trip counts from `due_at`, and so includes this node's own delay.
pub(crate) async fn ping_peer(
    context: Arc<Context>,
    replica: ReplicaId,
    due_at: Instant,
) -> Option<NodeHealth> {
    let peer = context.get_peer(replica)?;
    let Ok(Response::Health(health)) = peer.call_control(Request::Ping).await else {
        return None;
    };
    context
        .health
        .record_answer(replica, due_at.elapsed(), health);
    if health.leader == Some(replica) {
        context.detector.record_contact(replica);
    }
    Some(health)
}

/// Monitors the current members for as long as the log runs.
pub(crate) async fn monitor_peers(context: Arc<Context>) {
    loop {
        let membership = context.view.borrow().membership.clone();
        let replicas = membership.nodes().map(|(&replica, _)| replica);
        let peers = Vec::from_iter(replicas.filter(|&replica| replica != context.get_replica()));
        context
            .health
            .peers
            .lock()
            .retain(|replica, _| peers.contains(replica));
        let monitors = join_all(peers.iter().map(|&replica| monitor_peer(&context, replica)));
        tokio::select! {
            biased;
            _ = context.wait_for_view(|view| view.membership.log_id() != membership.log_id()) => {}
            _ = async { tokio::join!(monitors, detect_cut_off(&context)) }, if !peers.is_empty() => {}
        }
    }
}

async fn monitor_peer(context: &Arc<Context>, replica: ReplicaId) {
    let mut due_at = Instant::now();
    loop {
        let health = ping_peer(context.clone(), replica, due_at).await;
        let answered_at = Instant::now();
        if health.is_some()
            && let Some(peer) = context.get_peer(replica)
        {
            // A lane that fails to open is tried again after the next ping.
            let lanes = [Lane::Replication, Lane::Forwarding, Lane::Fragments];
            let connections = join_all(lanes.map(|lane| peer.connect(lane))).await;
            for connection in connections.into_iter().flatten() {
                connection.send_keepalive();
            }
        }
        let is_follower = context
            .view
            .borrow()
            .leader
            .is_some_and(|l| l != context.get_replica());
        due_at = answered_at
            + if is_follower {
                PING_INTERVAL
            } else {
                SHORT_PING_INTERVAL
            };
        due_at = due_at.max(Instant::now());
        sleep_until(due_at).await;
    }
}

/// Counts checks instead of time, so that a node that was paused pings its peers before it decides.
async fn detect_cut_off(context: &Context) {
    let mut isolated_time = Duration::ZERO;
    loop {
        sleep(SHORT_PING_INTERVAL).await;
        isolated_time = match may_reach_leader(context) {
            true => Duration::ZERO,
            false => isolated_time + SHORT_PING_INTERVAL,
        };
        context
            .health
            .is_cut_off
            .store(isolated_time >= REACHABILITY_TIMEOUT, Ordering::Relaxed);
    }
}
