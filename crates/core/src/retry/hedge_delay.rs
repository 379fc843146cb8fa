//! Decides how long a read may stay unanswered before it is also sent to another node.
//!
//! The delay follows the median latency, so expensive queries and overload do not cause hedges. A
//! mean would rise whenever one node stalls, which is when hedges are needed.

use std::time::Duration;

const MIN_DELAY: Duration = Duration::from_millis(15);
/// A read is hedged when it has taken this multiple of the median latency.
const LATENCY_FACTOR: u32 = 3;
/// Each sample moves the estimated median by the inverse of this number. The samples of one frame
/// are alike, so a larger step would follow single nodes.
const STEP_DIVISOR: u32 = 128;

/// The delay after which a read is hedged.
#[derive(Debug)]
pub struct HedgeDelay {
    /// Tracks `LATENCY_FACTOR` times the median, and is at least `MIN_DELAY`.
    delay: Duration,
}

impl Default for HedgeDelay {
    fn default() -> Self {
        Self { delay: MIN_DELAY }
    }
}

impl HedgeDelay {
    /// Records the latency of an answered read.
    pub fn record_latency(&mut self, latency: Duration) {
        let step = self.delay / STEP_DIVISOR;
        self.delay = if latency * LATENCY_FACTOR > self.delay {
            self.delay + step
        } else {
            MIN_DELAY.max(self.delay - step)
        };
    }

    /// Returns the current delay.
    pub fn get_delay(&self) -> Duration {
        self.delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_delay_ms(latencies_ms: &[u64]) -> u128 {
        let mut hedge_delay = HedgeDelay::default();
        for &latency_ms in latencies_ms.iter().cycle().take(3000) {
            hedge_delay.record_latency(Duration::from_millis(latency_ms));
        }
        hedge_delay.get_delay().as_millis()
    }

    #[test]
    fn delay_follows_expensive_reads() {
        assert!((280..320).contains(&get_delay_ms(&[90, 100, 110])));
    }

    #[test]
    fn slow_third_of_the_reads_does_not_raise_the_delay() {
        assert_eq!(get_delay_ms(&[900, 2, 2]), MIN_DELAY.as_millis());
    }
}
