//! Limits the outstanding writes of a client, so that overload sheds writes instead of delaying all.
//!
//! There is no limit until even the fastest write of several consecutive windows is late, which a
//! stall or an election does not cause. The limit is then what the highest recent commit rate
//! completes within the target latency. It counts commands, so a bulk load of a few large ones is not limited.

use std::time::Duration;

const WINDOW: Duration = Duration::from_millis(100);
/// A longer window contains a stall or an idle period, and says nothing about the commit rate.
const MAX_WINDOW: Duration = Duration::from_millis(500);
/// Limiting starts after this many windows with at least `OVERLOAD_DELAY` of queueing.
const SLOW_WINDOW_COUNT: u32 = 3;
const OVERLOAD_DELAY: Duration = Duration::from_millis(100);
/// The queueing that the limit aims for.
const TARGET_DELAY: Duration = Duration::from_millis(25);
/// The commit rate is the highest of this many windows. A stall lowers the rate of one, and a limit that
/// followed it would lower the next.
const RATE_WINDOW_COUNT: usize = 10;
const MIN_LIMIT: usize = 32;
/// Limiting ends after this long without a refusal.
const RELEASE_DELAY: Duration = Duration::from_secs(1);

/// The adaptive limit. Times count from any fixed origin.
#[derive(Default)]
pub(crate) struct WriteLimit {
    limit: Option<usize>,
    limited_at: Duration,
    /// The latency with no queueing.
    base_latency: Option<Duration>,
    window_start: Duration,
    window_command_count: usize,
    window_least_latency: Option<Duration>,
    /// In commands a second, the newest first.
    recent_rates: [f64; RATE_WINDOW_COUNT],
    slow_window_count: u32,
    /// Consecutive windows that raised the limit.
    fast_window_count: u32,
    /// Consecutive slow windows with almost nothing outstanding.
    unqueued_window_count: u32,
}

impl WriteLimit {
    /// Returns whether a write may join `outstanding_count` others.
    pub fn admit(&mut self, now: Duration, outstanding_count: usize) -> bool {
        if now.saturating_sub(self.limited_at) > RELEASE_DELAY {
            self.limit = None;
        }
        let is_admitted = self.limit.is_none_or(|limit| outstanding_count < limit);
        if !is_admitted {
            self.limited_at = now;
        }
        is_admitted
    }

    /// Records the results of `command_count` writes, of which the fastest took `latency`.
    pub fn record_results(
        &mut self,
        now: Duration,
        command_count: usize,
        latency: Duration,
        outstanding_count: usize,
    ) {
        let least_latency = self
            .window_least_latency
            .map_or(latency, |l| l.min(latency));
        self.window_least_latency = Some(least_latency);
        self.window_command_count += command_count;
        let elapsed = now.saturating_sub(self.window_start);
        if elapsed < WINDOW {
            return;
        }
        self.recent_rates.rotate_right(1);
        self.recent_rates[0] = self.window_command_count as f64 / elapsed.as_secs_f64();
        (self.window_start, self.window_command_count) = (now, 0);
        self.window_least_latency = None;
        let base_latency = self
            .base_latency
            .map_or(least_latency, |l| l.min(least_latency));
        self.base_latency = Some(base_latency);

        let allowed_delay = if self.limit.is_some() {
            TARGET_DELAY
        } else {
            OVERLOAD_DELAY
        };
        if elapsed > MAX_WINDOW || least_latency <= base_latency + allowed_delay {
            (self.slow_window_count, self.unqueued_window_count) = (0, 0);
            // A limit from a short slowdown can be far below the capacity, so its growth accelerates.
            // A steady overload also has up to three fast windows in a row.
            let growth = 0.1 * f64::from(1 << self.fast_window_count.saturating_sub(2).min(3));
            self.limit = (self.limit).map(|limit| (limit as f64 * (1.0 + growth)) as usize);
            self.fast_window_count = self.fast_window_count.saturating_add(1);
            return;
        }
        self.fast_window_count = 0;
        self.slow_window_count += 1;
        self.unqueued_window_count = match outstanding_count <= MIN_LIMIT {
            true => self.unqueued_window_count + 1,
            false => 0,
        };
        if self.unqueued_window_count >= SLOW_WINDOW_COUNT {
            // Shedding has not helped, so the disk or the network has become slower.
            (self.base_latency, self.limit) = (Some(least_latency), None);
            (self.slow_window_count, self.unqueued_window_count) = (0, 0);
        } else if self.limit.is_some() || self.slow_window_count >= SLOW_WINDOW_COUNT {
            let rate = self.recent_rates.into_iter().fold(0.0, f64::max);
            let limit = rate * (base_latency + TARGET_DELAY).as_secs_f64();
            (self.limit, self.limited_at) = (Some((limit as usize).max(MIN_LIMIT)), now);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[derive(Default)]
    struct Outcome {
        on_time_count: usize,
        refused_count: usize,
    }

    /// Simulates 10 s in steps of 1 ms, and returns the outcome from `first_counted_ms` on.
    /// `get_log` gives the writes that the log can commit in a step, and its least latency in ms.
    fn simulate(
        offered_per_ms: usize,
        first_counted_ms: u64,
        get_log: impl Fn(u64) -> (usize, u64),
    ) -> Outcome {
        let mut limit = WriteLimit::default();
        let mut outstanding = VecDeque::new();
        let mut outcome = Outcome::default();
        for now_ms in 0..10_000 {
            if now_ms == first_counted_ms {
                outcome = Outcome::default();
            }
            let now = Duration::from_millis(now_ms);
            for _ in 0..offered_per_ms {
                match limit.admit(now, outstanding.len()) {
                    true => outstanding.push_back(now_ms),
                    false => outcome.refused_count += 1,
                }
            }
            let (capacity, latency_ms) = get_log(now_ms);
            for _ in 0..capacity {
                if let Some(sent_ms) = outstanding.pop_front_if(|ms| now_ms - *ms >= latency_ms) {
                    outcome.on_time_count += usize::from(now_ms - sent_ms <= 50);
                    let latency = Duration::from_millis(now_ms - sent_ms);
                    limit.record_results(now, 1, latency, outstanding.len());
                }
            }
        }
        outcome
    }

    #[test]
    fn overload_keeps_nearly_the_whole_capacity_on_time() {
        for offered_per_ms in [90, 150] {
            let outcome = simulate(offered_per_ms, 3_000, |_| (75, 10));
            assert!(
                outcome.on_time_count > 7_000 * 70,
                "{}",
                outcome.on_time_count
            );
        }
    }

    #[test]
    fn overload_of_a_log_with_batches_keeps_the_limit_steady() {
        let outcome = simulate(150, 3_000, |now_ms| {
            (if now_ms % 5 == 0 { 375 } else { 0 }, 8)
        });
        assert!(
            outcome.on_time_count > 7_000 * 70,
            "{}",
            outcome.on_time_count
        );
    }

    #[test]
    fn a_stall_refuses_nothing() {
        let is_stalled = |now_ms| (2_000..2_900).contains(&now_ms);
        let outcome = simulate(30, 0, |now_ms| {
            (if is_stalled(now_ms) { 0 } else { 300 }, 10)
        });
        assert_eq!(outcome.refused_count, 0);
    }

    #[test]
    fn refusals_end_soon_after_a_short_overload() {
        let is_slow = |now_ms| (2_000..2_700).contains(&now_ms);
        let outcome = simulate(30, 3_500, |now_ms| {
            (if is_slow(now_ms) { 3 } else { 300 }, 20)
        });
        assert_eq!(outcome.refused_count, 0);
    }

    /// The capacity is three times the load, but the latency varies as it does with a zone down.
    #[test]
    fn recurring_high_latency_does_not_lower_the_limit_repeatedly() {
        let outcome = simulate(30, 5_000, |now_ms| match now_ms {
            ..2_000 => (90, 8),
            2_000..2_700 => (6, 25),
            _ => (90, if now_ms % 700 < 300 { 60 } else { 25 }),
        });
        assert!(
            outcome.refused_count < 5_000 * 30 / 5,
            "{}",
            outcome.refused_count
        );
    }

    #[test]
    fn a_slower_disk_refuses_writes_only_until_its_latency_is_learned() {
        let outcome = simulate(30, 5_000, |now_ms| {
            (75, if now_ms < 2_000 { 10 } else { 100 })
        });
        assert_eq!(outcome.refused_count, 0);
    }
}
