//! Moves a coordinator from a saturated copy of a shard to a less busy one.
//!
//! Machines differ in speed, so equal shares of the coordinators do not give equal load. The
//! signal is the CPU load that each node reports. Unlike latency it rises before a queue forms,
//! and it causes no moves when all copies are saturated.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::peer::Peer;

/// A copy below this load keeps its coordinators.
const MIN_BUSY_PERCENT: u32 = 80;
/// A smaller difference could be reversed by the move itself.
const MIN_GAIN_PERCENT: u32 = 20;
/// The time between comparisons. It is random, so a copy's coordinators do not leave together.
const CHECK_INTERVAL_MS: std::ops::Range<u64> = 500..1500;
/// Time for an alternative to accept a connection and answer a ping.
const PING_TIME: Duration = Duration::from_millis(100);

/// The copy of one shard that a coordinator asks first.
#[derive(Default)]
pub(super) struct CopyChoice {
    /// Absent until the coordinator has left the first copy of its routes.
    chosen: Option<Arc<Peer>>,
    /// A copy that was pinged for its load, and when.
    alternative: Option<(Arc<Peer>, Instant)>,
    next_check_at: Option<Instant>,
}

impl CopyChoice {
    /// Returns the index of the copy to ask first, among the interchangeable `copies`.
    pub fn select_copy(&mut self, copies: &[Arc<Peer>], now: Instant) -> usize {
        if copies.len() < 2 {
            return 0;
        }
        let find_index = |peer: &Arc<Peer>| copies.iter().position(|copy| Arc::ptr_eq(copy, peer));
        let index = self.chosen.as_ref().and_then(find_index).unwrap_or(0);
        if self.next_check_at.is_some_and(|time| now < time) {
            return index;
        }
        let report = copies[index].link.get_report();
        let load = report.map_or(0, |report| report.busy_percent);
        let alternative = self.alternative.take();
        if alternative.is_none() && load >= MIN_BUSY_PERCENT {
            let other = &copies[(index + rand::random_range(1..copies.len())) % copies.len()];
            other.link.send_ping();
            self.alternative = Some((Arc::clone(other), now));
            self.next_check_at = Some(now + PING_TIME);
            return index;
        }
        let interval = Duration::from_millis(rand::random_range(CHECK_INTERVAL_MS));
        self.next_check_at = Some(now + interval);
        let is_better = |(other, pinged_at): &(Arc<Peer>, Instant)| {
            other.link.get_report().is_some_and(|report| {
                report.received_at >= *pinged_at && report.busy_percent + MIN_GAIN_PERCENT <= load
            })
        };
        match alternative.filter(is_better) {
            Some((other, _)) => find_index(self.chosen.insert(other)).unwrap_or(0),
            None => index,
        }
    }
}
