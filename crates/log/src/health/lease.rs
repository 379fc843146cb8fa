//! Fits Raft's lease and election timeouts to the round trips between the voters.
//!
//! A leader accepts writes only while a quorum has acknowledged a message that it sent within the
//! lease. openraft cannot change that time while it runs, so the node replaces its instance of Raft.
//! No guarantee depends on the lease. See `journal/decisions/log/peer-health.md`.

use std::time::Duration;

use super::{PeerHealth, compute_health};
use crate::context::Context;
use crate::host::sleep_until_next_period;

/// The lease on all but very slow links. It also delays an election without a suspicion.
pub(crate) const MIN_LEASE: Duration = Duration::from_secs(1);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A lease that is too long does little harm, and the links may slow down again.
const SHORTENING_DELAY: Duration = Duration::from_secs(60);

/// Returns the lease that suits `round_trip`. An acknowledgement gets two round trips old.
fn compute_lease(round_trip: Duration) -> Duration {
    match round_trip > MIN_LEASE.mul_f32(0.6) {
        true => MIN_LEASE * (3.0 * round_trip.div_duration_f32(MIN_LEASE)).ceil() as u32,
        false => MIN_LEASE,
    }
}

/// Returns the round trip with which the best placed voter would commit. One slow node needs no
/// other lease, because it does not stay the leader.
fn find_best_round_trip(context: &Context) -> Option<Duration> {
    let own = compute_health(context, PeerHealth::find_base_round_trip).quorum_round_trip?;
    let peers = context.health.list_peer_healths().into_values();
    Some(
        peers
            .filter_map(|peer| peer.quorum_round_trip)
            .fold(own, Duration::min),
    )
}

/// Returns a lease once that should replace `current`.
pub(crate) async fn wait_for_new_lease(context: &Context, current: Duration) -> Duration {
    let mut fast_time = Duration::ZERO;
    loop {
        sleep_until_next_period(CHECK_INTERVAL).await;
        let Some(round_trip) = find_best_round_trip(context) else {
            continue;
        };
        let lease = compute_lease(round_trip);
        fast_time = match 2 * lease <= current {
            true => fast_time + CHECK_INTERVAL,
            false => Duration::ZERO,
        };
        let leader = context.view.borrow().leader;
        let is_follower = leader.is_some_and(|leader| leader != context.get_replica());
        if (lease > current && 2 * round_trip > current)
            || (is_follower && fast_time >= SHORTENING_DELAY)
        {
            tracing::warn!(?round_trip, ?lease, "changing the election timeout");
            return lease;
        }
    }
}
