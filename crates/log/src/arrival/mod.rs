//! Keeps a delayed write without a `request_id` from undoing the writes that overtook it.
//!
//! Its caller may have retried it on another node, and then deleted its row. Such a write therefore
//! carries the [`LogTime`] of its arrival, and the leader refuses it if the log changed one of
//! its rows well after that position. Only faults count as a delay: the start or a stall of a node, an outage in
//! which it has no contact with a leader or cannot forward to it, one in which its leader has no quorum, and
//! a transit in which no bytes arrive.
//!
//! All times are on boot clocks, which cannot jump. Where the leader knows only a bound, it takes the
//! earliest position of the write and the latest time of the change.
//! See `journal/decisions/log/delayed-writes.md`.

mod clock;
mod history;
mod receipts;
mod refusal;
mod transfer;
mod unapplied;

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use tidegate_core::ClusterVersion;

pub use self::clock::{ArrivalClock, MIN_STALL_DURATION};
pub(crate) use self::history::{ChangedKeys, WriteHistory, is_renaming};
pub(crate) use self::receipts::ReceiptTimes;
pub(crate) use self::refusal::{Refusals, decode_commands};
pub use self::transfer::TransferTimer;
pub(crate) use self::unapplied::UnappliedBatches;
use crate::config::ReplicaId;
use crate::consensus::{Consensus, HEARTBEAT_INTERVAL};
use crate::context::Context;
use crate::health::get_sustained_health;
use crate::host::{get_simulator, read_boot_time, sleep_until_next_period};
use crate::proposer::{FORWARD_TIMEOUT, MAX_BATCHES_IN_FLIGHT, estimate_transit_time};
use crate::transport::{Lane, PeerError, Request, Response};

/// A change within this time after a write's position is concurrent with it.
const MAX_DELAY_MS: i64 = 200;

/// A point in time, on the boot clock of a present or former leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogTime {
    /// Identifies that clock.
    pub clock_id: u64,
    /// Its reading.
    pub time_ms: i64,
    /// Whether a fault has delayed a write from here, so that no later wait moves its position.
    pub is_fault_start: bool,
}

impl LogTime {
    /// The present, on a node that no leader has answered yet. Its receiver counts `time_ms` from the receipt.
    const UNANCHORED: Self = Self::new(0, 0);

    /// Returns whether `time_ms` is the reading of a leader's clock.
    pub fn is_anchored(&self) -> bool {
        self.clock_id != Self::UNANCHORED.clock_id
    }

    /// Returns the position at which the clock `clock_id` shows `time_ms`.
    pub const fn new(clock_id: u64, time_ms: i64) -> Self {
        Self {
            clock_id,
            time_ms,
            is_fault_start: false,
        }
    }
}

/// The boot clock of a log node.
pub(crate) struct LocalClock {
    /// It outlasts the process, so the other nodes' anchors stay valid through a restart.
    id: u64,
    created_at: Duration,
}

impl LocalClock {
    pub(crate) fn new(replica: ReplicaId) -> Self {
        let mut hasher = DefaultHasher::new();
        replica.hash(&mut hasher);
        // A simulated clock never starts again, and a seed must determine every message.
        if get_simulator().is_none() {
            let boot_id = std::fs::read("/proc/sys/kernel/random/boot_id");
            let boot_id = boot_id.unwrap_or_else(|_| rand::random::<[u8; 16]>().into());
            (boot_id, std::fs::read("/proc/self/timens_offsets").ok()).hash(&mut hasher);
        }
        Self {
            id: hasher.finish().max(1),
            created_at: read_boot_time(),
        }
    }

    /// Returns the position of `time`.
    pub(crate) fn locate_time(&self, time: Duration) -> LogTime {
        LogTime::new(self.id, to_millis(time))
    }

    /// Returns the local time after which a change has overtaken a write at `position`. That is
    /// `i64::MIN` if the position precedes this process, or is on a clock that `arrivals` does not know.
    pub(crate) fn compute_cutoff_ms(&self, arrivals: &ArrivalClock, position: LogTime) -> i64 {
        let time_ms = match position.clock_id == self.id {
            true => Some(position.time_ms),
            false => arrivals.find_local_time_ms(position),
        };
        let start_time = arrivals.get_first_poll_time().unwrap_or(Duration::MAX);
        time_ms
            .map(|time_ms| time_ms.saturating_add(MAX_DELAY_MS))
            .filter(|&cutoff_ms| cutoff_ms >= to_millis(start_time.min(self.created_at)))
            .unwrap_or(i64::MIN)
    }
}

impl Context {
    /// Answers [`Request::FetchPosition`] with the present. `is_fault_start` says that this node is in an outage.
    pub(crate) fn report_position(&self) -> LogTime {
        let now = read_boot_time();
        LogTime {
            is_fault_start: self.arrival_clock.is_in_outage(now),
            ..self.local_clock.locate_time(now)
        }
    }

    /// Returns whether the log has advanced so far beyond `position` that a write there is delayed.
    pub(crate) fn is_delayed(&self, position: LogTime) -> bool {
        let cutoff_ms = self.compute_cutoff_ms(position);
        self.write_history.lock().is_delayed(cutoff_ms)
    }

    fn compute_cutoff_ms(&self, position: LogTime) -> i64 {
        self.local_clock
            .compute_cutoff_ms(&self.arrival_clock, position)
    }
}

/// The positions of some commands of a batch, by ascending index.
pub(crate) type CommandPositions = Vec<(usize, LogTime)>;

/// When a write reached the cluster.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    position: LogTime,
    /// When this node took the write, on the boot clock.
    waiting_since: Duration,
}

impl Arrival {
    /// Continues the arrival of a write at `position`, which its sender determined.
    pub fn from_position(position: LogTime, now: Duration) -> Self {
        Self {
            position,
            waiting_since: now,
        }
    }
}

/// Relates this node's clock to the leader's.
pub(crate) async fn renew_position(context: &Arc<Context>, leader: ReplicaId, timeout: Duration) {
    fetch_position(context, leader, Lane::Control, timeout).await;
}

/// Returns false if a request was sent on `lane` and got no response.
async fn fetch_position(
    context: &Arc<Context>,
    leader: ReplicaId,
    lane: Lane,
    timeout: Duration,
) -> bool {
    let is_supported = leader == context.get_replica()
        || context.required_version.get() >= ClusterVersion::V4
        || context
            .peer_builds
            .lock()
            .get(&leader)
            .is_some_and(|build| build.max_cluster_version >= ClusterVersion::V4.to_number());
    let sent_at = read_boot_time();
    if !is_supported {
        return true;
    }
    let response = context.call_leader(lane, Request::FetchPosition, timeout);
    let response = response.await;
    if let Ok(Response::Position(position)) = response {
        let (clock, now) = (&context.arrival_clock, read_boot_time());
        clock.record_position(position, sent_at, now);
        if position.is_fault_start && leader != context.get_replica() {
            clock.record_leader_outage(sent_at, now);
        }
    }
    matches!(response, Ok(_) | Err(PeerError::Refused(_)))
}

/// Records the outages of this node. It never returns.
pub(crate) async fn monitor_outages(context: &Arc<Context>, consensus: &Consensus) {
    tokio::join!(
        monitor_contacts(context, consensus),
        monitor_forwarding(context)
    );
}

/// Probes the forwarding connection while writes may wait for it. The leader answers a probe at once,
/// and reports the progress of the frames ahead of it. That tells backpressure and a slow link from a
/// blocked connection. Its heartbeats arrive on another one.
async fn monitor_forwarding(context: &Arc<Context>) {
    /// Also ends a probe that a restart of Raft cancels.
    struct ProbeGuard<'a>(&'a ArrivalClock);

    impl Drop for ProbeGuard<'_> {
        fn drop(&mut self) {
            self.0.record_probe_end(read_boot_time());
        }
    }

    loop {
        sleep_until_next_period(ArrivalClock::POLL_INTERVAL).await;
        if let Some(leader) = find_awaited_leader(context) {
            let duration = 2 * estimate_transit_time(context, leader);
            (context.arrival_clock).record_probe_start(read_boot_time(), duration);
            let _guard = ProbeGuard(&context.arrival_clock);
            // A connection that is reset fails each attempt at once, so the attempts form one probe.
            while !fetch_position(context, leader, Lane::Forwarding, FORWARD_TIMEOUT).await
                && find_awaited_leader(context) == Some(leader)
            {
                sleep_until_next_period(ArrivalClock::POLL_INTERVAL).await;
            }
        }
    }
}

/// Records that `peer` is receiving a frame on the forwarding connection, so a probe may wait longer.
pub(crate) fn record_upload_progress(context: &Context, peer: ReplicaId) {
    if context.view.borrow().leader == Some(peer) {
        (context.arrival_clock).record_probe_progress(read_boot_time());
    }
}

/// Returns the leader if it is another node, and writes may wait for the forwarding connection to it.
fn find_awaited_leader(context: &Context) -> Option<ReplicaId> {
    // Outside the queue, a staged write waits for its steps, a costly one for others, and any for a query.
    let has_requests = context.batch_permits.available_permits() < MAX_BATCHES_IN_FLIGHT
        || context.leader_queries.receiver_count() > 0;
    let is_awaited =
        context.queue.get_size() > 0 || context.arrival_clock.has_arrivals() && has_requests;
    let leader = context.view.borrow().leader;
    leader.filter(|&leader| is_awaited && leader != context.get_replica())
}

/// Records this node's contacts with a leader or, as the leader, with a quorum.
async fn monitor_contacts(context: &Context, consensus: &Consensus) {
    let metrics = consensus.raft.metrics();
    loop {
        let silence = {
            let metrics = metrics.borrow_watched();
            if !metrics.state.is_leader() {
                metrics.last_leader_contact.map(|time| time.elapsed())
            } else if metrics.membership_config.voter_ids().eq([metrics.id]) {
                Some(Duration::ZERO)
            } else {
                metrics.last_quorum_acked.map(|time| time.elapsed())
            }
        };
        let contact_time = read_boot_time().saturating_sub(silence.unwrap_or(Duration::MAX));
        let round_trip = get_sustained_health(context).quorum_round_trip;
        let interval = HEARTBEAT_INTERVAL + 2 * round_trip.unwrap_or_default();
        context.arrival_clock.record_contact(contact_time, interval);
        sleep_until_next_period(ArrivalClock::POLL_INTERVAL).await;
    }
}

fn to_millis(duration: Duration) -> i64 {
    duration.as_millis() as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cutoff_is_the_earliest_local_time_that_a_position_can_have() {
        let clock = LocalClock {
            id: 1,
            created_at: Duration::from_secs(20),
        };
        let arrivals = ArrivalClock::default();
        arrivals.record_poll(Duration::from_secs(10));
        let [sent_at, now] = [30_000, 30_040].map(Duration::from_millis);
        arrivals.record_position(LogTime::new(2, 500), sent_at, now);
        arrivals.record_position(clock.locate_time(now), now, now);
        for (clock_id, time_ms, expected_ms) in [
            (1, 50_000, 50_200),
            (2, 1_500, 31_200),
            (3, 50_000, i64::MIN),
            (1, 9_800, 10_000),
            (1, 9_799, i64::MIN),
        ] {
            let position = LogTime::new(clock_id, time_ms);
            let cutoff_ms = clock.compute_cutoff_ms(&arrivals, position);
            assert_eq!(cutoff_ms, expected_ms, "{position:?}");
        }
    }
}
