//! Pings every other member, and keeps open the connections that a new leader and the relays need.
//!
//! The round trips tell how fast each node could commit as the leader, how long to wait for the
//! leader before suspecting it, and whether this node is cut off.

mod cpu;
mod memory;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidegate_core::ClusterVersion;
use tokio::time::{Instant, sleep, sleep_until};

pub(crate) use self::cpu::{CpuUse, measure_cpu_use};
pub(crate) use self::memory::find_memory_shortage;
use crate::config::ReplicaId;
use crate::context::Context;
use crate::transport::{Lane, Request, Response};
use crate::view::is_quorum;

const PING_INTERVAL: Duration = Duration::from_millis(500);
/// The interval on the leader, and on a node without one.
const SHORT_PING_INTERVAL: Duration = Duration::from_millis(100);
const MEAN_WINDOW: Duration = Duration::from_millis(1500);
const MAX_WINDOW: Duration = Duration::from_secs(3);
/// The longest ping timeout on a fast link. It lets an election end within 800 ms of silence.
const MAX_STALL_TIMEOUT: Duration = Duration::from_millis(500);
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
struct PeerState {
    /// The time of each recent answer and its round trip, oldest first.
    samples: VecDeque<(Instant, Duration)>,
    health: NodeHealth,
}

impl PeerState {
    fn iter_round_trips(&self, window: Duration) -> impl Iterator<Item = Duration> + Clone {
        let now = Instant::now();
        let samples = self
            .samples
            .iter()
            .filter(move |(time, _)| now - *time < window);
        samples.map(|(_, round_trip)| *round_trip)
    }

    /// The longest round trip counts as zero, so that one stall does not make a node slow.
    fn compute_mean_round_trip(&self) -> Option<Duration> {
        let round_trips = self.iter_round_trips(MEAN_WINDOW);
        let sum = round_trips.clone().sum::<Duration>() - round_trips.clone().max()?;
        Some(sum / round_trips.count() as u32)
    }
}

#[derive(Default)]
pub(crate) struct HealthMonitor {
    peers: Mutex<BTreeMap<ReplicaId, PeerState>>,
    cpu_use: Mutex<CpuUse>,
    free_memory_bytes: Mutex<Option<u64>>,
    resigned_at: Mutex<Option<Instant>>,
    is_cut_off: AtomicBool,
    ping_senders: Mutex<BTreeSet<ReplicaId>>,
}

impl HealthMonitor {
    /// Returns twice the longest recent round trip to `replica`. It exceeds [`MAX_STALL_TIMEOUT`]
    /// only as far as the shortest one requires.
    pub(crate) fn compute_ping_timeout(&self, replica: ReplicaId) -> Duration {
        let compute_timeout = |peer: &PeerState| {
            let timeouts = peer
                .iter_round_trips(MAX_WINDOW)
                .map(|round_trip| 2 * round_trip);
            let max_timeout = timeouts.clone().min()?.max(MAX_STALL_TIMEOUT);
            Some(timeouts.max()?.min(max_timeout))
        };
        (self.peers.lock().get(&replica))
            .and_then(compute_timeout)
            .unwrap_or_default()
    }

    /// Returns the last answer of each reachable peer.
    pub(crate) fn list_peer_healths(&self) -> BTreeMap<ReplicaId, NodeHealth> {
        (self.peers.lock().iter())
            .filter(|(_, peer)| peer.iter_round_trips(REACHABILITY_TIMEOUT).next().is_some())
            .map(|(&replica, peer)| (replica, peer.health))
            .collect()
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

    pub(crate) fn record_resignation(&self) {
        *self.resigned_at.lock() = Some(Instant::now());
    }

    fn record_answer(&self, replica: ReplicaId, round_trip: Duration, health: NodeHealth) {
        let mut peers = self.peers.lock();
        let peer = peers.entry(replica).or_default();
        peer.samples.retain(|(time, _)| time.elapsed() < MAX_WINDOW);
        peer.samples.push_back((Instant::now(), round_trip));
        peer.health = health;
    }
}

/// Returns the health that this node reports. A follower's mean trails the leader's by over a second,
/// so the newest round trip counts too. Otherwise it would look faster whenever all links slow down.
pub(crate) fn get_local_health(context: &Context) -> NodeHealth {
    compute_health(context, |peer| {
        let newest = peer.iter_round_trips(MEAN_WINDOW).last();
        peer.compute_mean_round_trip().max(newest)
    })
}

/// Returns the health by which a leader judges itself, which ignores a single stall.
pub(crate) fn get_sustained_health(context: &Context) -> NodeHealth {
    compute_health(context, PeerState::compute_mean_round_trip)
}

fn compute_health(
    context: &Context,
    get_round_trip: fn(&PeerState) -> Option<Duration>,
) -> NodeHealth {
    let (monitor, view) = (&context.health, context.view.borrow().clone());
    let peers = monitor.peers.lock();
    let voters = view.membership.voter_ids();
    let mut round_trips = vec![Duration::ZERO];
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
    let request = match context.required_version.get() {
        ClusterVersion::V1 => Request::Describe,
        _ => Request::Ping,
    };
    let health = match context
        .get_peer(replica)?
        .call_control(request)
        .await
        .ok()?
    {
        Response::Health(health) => health,
        Response::Description(node) if node.cluster_id == context.identity.get_cluster_id() => {
            NodeHealth {
                leader: node.leader,
                ..NodeHealth::default()
            }
        }
        _ => return None,
    };
    (context.health).record_answer(replica, due_at.elapsed(), health);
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
        (context.health.peers.lock()).retain(|replica, _| peers.contains(replica));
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
            && context.required_version.get() > ClusterVersion::V1
            && let Some(peer) = context.get_peer(replica)
        {
            // A lane that fails to open is tried again after the next ping.
            let lanes = [Lane::Replication, Lane::Forwarding, Lane::Fragments];
            let connections = join_all(lanes.map(|lane| peer.connect(lane))).await;
            for connection in connections.into_iter().flatten() {
                // Firewalls silently drop a connection that stays idle.
                connection.send(Request::Ping);
            }
        }
        let is_follower =
            (context.view.borrow().leader).is_some_and(|l| l != context.get_replica());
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
        (context.health.is_cut_off).store(isolated_time >= REACHABILITY_TIMEOUT, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_slow_link_extends_the_ping_timeout_beyond_the_limit() {
        for (round_trips_ms, expected_ms) in [([1, 40], 80), ([1, 1500], 500), ([500, 500], 1000)] {
            let monitor = HealthMonitor::default();
            for round_trip in round_trips_ms.map(Duration::from_millis) {
                monitor.record_answer(1, round_trip, NodeHealth::default());
            }
            assert_eq!(monitor.compute_ping_timeout(1).as_millis(), expected_ms);
        }
    }
}
