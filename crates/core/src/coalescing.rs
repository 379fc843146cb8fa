//! A process-wide tick at which busy streams send their frames.
//!
//! On a virtual machine a packet can cost as much CPU as a search. An index node therefore
//! lengthens the tick as its CPUs fill up. All streams share it, so one wake-up serves them all.
//! In any other process the interval stays zero. See `journal/shard-search.md`.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

static INTERVAL_MS: AtomicU32 = AtomicU32::new(0);
static FIRST_TICK: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Sets the time between ticks. Zero turns coalescing off.
pub fn set_interval_ms(interval_ms: u32) {
    INTERVAL_MS.store(interval_ms, Ordering::Relaxed);
}

/// Returns the time between ticks.
pub fn get_interval() -> Duration {
    Duration::from_millis(INTERVAL_MS.load(Ordering::Relaxed).into())
}

/// Returns the earliest time of a stream's next frame after one sent now, if that is limited.
///
/// `peer_interval` is the interval that the receiver has requested. Unlike a fixed time after each
/// frame, ticks do not delay requests that already arrive in batches of the same period.
pub fn get_next_tick(peer_interval: Duration) -> Option<Instant> {
    let interval =
        Some(get_interval().max(peer_interval)).filter(|interval| !interval.is_zero())?;
    Some(*FIRST_TICK + find_next_multiple(FIRST_TICK.elapsed(), interval))
}

/// Returns the lowest multiple of `interval` above `elapsed`.
fn find_next_multiple(elapsed: Duration, interval: Duration) -> Duration {
    let remainder = elapsed.as_nanos() % interval.as_nanos();
    elapsed + interval - Duration::from_nanos(remainder as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_sent_within_one_interval_wait_for_the_same_tick() {
        let find = |micros| {
            find_next_multiple(Duration::from_micros(micros), Duration::from_millis(6)).as_micros()
        };
        assert_eq!(
            [6000, 7500, 11_999, 12_000].map(find),
            [12_000, 12_000, 12_000, 18_000]
        );
    }
}
