//! Chooses the time between log entries. Times are arguments, on the boot clock.
//!
//! An entry costs each replica an fsync and several thread wake-ups whatever its size, so a cluster
//! should make few entries. But a caller that waits for each result is slowed by any interval.
//!
//! - The base interval is proportional to the command rate, which leaves one such caller unaffected.
//! - At a low rate, where the entries would cost more than their commands, the leader extends it while
//!   its commands arrive independently of its results. Those arrive throughout an interval, whereas
//!   callers that wait for results have all returned well before its end.
//!
//! See `journal/decisions/log/entry-pacing.md` and `write-delays.md`.

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;

use crate::batch::CommandBatch;

/// Shorter waits are below the timer's resolution.
const MIN_INTERVAL: Duration = Duration::from_millis(1);
const MAX_BASE_INTERVAL: Duration = Duration::from_millis(4);
/// The limit of the base interval while entries are small. Larger ones cost more messages each.
const MAX_SMALL_ENTRY_INTERVAL: Duration = Duration::from_millis(3);
pub(crate) const EXTENDED_INTERVAL: Duration = Duration::from_millis(8);
/// The rate, in commands a second, at which the base interval reaches its maximum and extensions end.
const SATURATING_RATE: f64 = 8_000.0;
const SAMPLE_PERIOD: Duration = Duration::from_millis(50);

/// At a lower rate, in commands a second, most extended intervals would collect no second command.
const MIN_EXTENDED_RATE: f64 = 100.0;
/// At a higher rate, the bytes of an entry cost more than its wake-ups.
const MAX_SMALL_ENTRY_BYTES_PER_SECOND: f64 = 12e6;
/// The last quarter of an extended interval.
const LATE_OFFSETS: Range<Duration> = Duration::from_millis(6)..EXTENDED_INTERVAL;
/// Each arrival costs one credit, and a late one earns this many. The credit therefore grows while
/// over a sixth of the arrivals are late.
const LATE_ARRIVAL_CREDIT: f64 = 6.0;
const INITIAL_CREDIT: f64 = 8.0;
const MAX_CREDIT: f64 = 64.0;
/// An interval counts as at most this many arrivals, because one stall shifts all of them.
const MAX_COUNTED_ARRIVALS: f64 = 4.0;
/// How long the base interval applies once the credit is used up.
const EXTENSION_BACKOFF: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Pacer {
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    sample_start: Duration,
    sample_command_count: usize,
    sample_bytes: usize,
    commands_per_second: f64,
    bytes_per_second: f64,
    /// The start of the current interval, if that is extended.
    extension_start: Option<Duration>,
    credit: f64,
    backoff_end: Duration,
}

impl State {
    fn has_small_entries(&self) -> bool {
        self.bytes_per_second <= MAX_SMALL_ENTRY_BYTES_PER_SECOND
    }

    fn get_base_interval(&self) -> Option<Duration> {
        let max_interval = match self.has_small_entries() {
            true => MAX_SMALL_ENTRY_INTERVAL,
            false => MAX_BASE_INTERVAL,
        };
        let interval = MAX_BASE_INTERVAL.mul_f64(self.commands_per_second / SATURATING_RATE);
        (interval >= MIN_INTERVAL).then_some(interval.min(max_interval))
    }

    /// Updates the credit from the `offsets` of the arrivals in an extended interval that ends `now`.
    fn record_arrivals(&mut self, now: Duration, offsets: impl Iterator<Item = Duration>) {
        let (mut arrival_count, mut late_count) = (0.0, 0.0);
        for offset in offsets.filter(|&offset| offset < EXTENDED_INTERVAL) {
            arrival_count += 1.0;
            late_count += f64::from(LATE_OFFSETS.contains(&offset));
        }
        let weight = MAX_COUNTED_ARRIVALS / MAX_COUNTED_ARRIVALS.max(arrival_count);
        let change = weight * (LATE_ARRIVAL_CREDIT * late_count - arrival_count);
        self.credit = (self.credit + change).min(MAX_CREDIT);
        if self.credit <= 0.0 {
            self.backoff_end = now + EXTENSION_BACKOFF;
        }
    }
}

impl Pacer {
    /// Records that `batch` was applied at `now`.
    pub(crate) fn record_applied(&self, now: Duration, batch: &CommandBatch) {
        let state = &mut *self.state.lock();
        state.sample_command_count += batch.get_command_count();
        state.sample_bytes += batch.get_size();
        let elapsed = now.saturating_sub(state.sample_start);
        if elapsed >= SAMPLE_PERIOD {
            let take_rate =
                |count: &mut usize| std::mem::take(count) as f64 / elapsed.as_secs_f64();
            state.commands_per_second = take_rate(&mut state.sample_command_count);
            state.bytes_per_second = take_rate(&mut state.sample_bytes);
            // A node that has started no interval in a whole period may have lost the leadership.
            state
                .extension_start
                .take_if(|start| *start < state.sample_start);
            state.sample_start = now;
        }
    }

    /// Returns how long the leader collects commands after the batch that it sends `now`.
    ///
    /// `arrival_times` are those of the batch's local submissions. `has_concurrent_callers` is
    /// whether several submissions are in the batch or in flight.
    pub(crate) fn start_interval(
        &self,
        now: Duration,
        arrival_times: impl Iterator<Item = Duration>,
        has_concurrent_callers: bool,
    ) -> Option<Duration> {
        let mut state = self.state.lock();
        if let Some(start) = state.extension_start {
            state.record_arrivals(now, arrival_times.map(|time| time.saturating_sub(start)));
        }
        if state.credit <= 0.0 && has_concurrent_callers && now >= state.backoff_end {
            state.credit = INITIAL_CREDIT;
        }
        let is_extended = state.credit > 0.0
            && (MIN_EXTENDED_RATE..SATURATING_RATE).contains(&state.commands_per_second)
            && state.has_small_entries();
        state.extension_start = is_extended.then_some(now);
        is_extended
            .then_some(EXTENDED_INTERVAL)
            .or(state.get_base_interval())
    }

    pub(crate) fn is_extended(&self) -> bool {
        self.state.lock().extension_start.is_some()
    }

    pub(crate) fn get_commands_per_second(&self) -> f64 {
        self.state.lock().commands_per_second
    }

    /// Returns the rate at which the log grew in the last sample period.
    pub(crate) fn get_bytes_per_second(&self) -> f64 {
        self.state.lock().bytes_per_second
    }

    /// Returns the time between entries as far as this node knows it, or `None` unless the cluster
    /// is so busy that every interval has commands.
    pub(crate) fn get_interval(&self) -> Option<Duration> {
        let state = self.state.lock();
        let base_interval = state.get_base_interval()?;
        Some(
            state
                .extension_start
                .map_or(base_interval, |_| EXTENDED_INTERVAL),
        )
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::batch::{BatchPart, join_parts};

    const RUN_SECONDS: f64 = 30.0;

    fn create_batch(command_count: usize, command_bytes: usize) -> CommandBatch {
        let part = BatchPart::Command(vec![0; command_bytes].into());
        join_parts(std::iter::repeat_n(&part, command_count))
    }

    /// Runs a leader on the ascending `arrival_times`. With a `round_trip`, each command is followed
    /// by another that long after its batch. Returns the rates of commands and of entries.
    fn simulate_leader(arrival_times: Vec<Duration>, round_trip: Option<Duration>) -> (f64, f64) {
        let (pacer, mut now) = (Pacer::default(), Duration::ZERO);
        let mut queue = std::collections::VecDeque::from(arrival_times);
        let (mut command_count, mut entry_count, mut committed_at) = (0, 0, Duration::ZERO);
        while now.as_secs_f64() < RUN_SECONDS
            && let Some(&first_time) = queue.front()
        {
            now = now.max(first_time);
            let count = queue.partition_point(|&time| time <= now);
            let is_concurrent = count > 1 || now < committed_at;
            let interval = pacer.start_interval(now, queue.drain(..count), is_concurrent);
            pacer.record_applied(now, &create_batch(count, 1));
            queue.extend(round_trip.iter().flat_map(|&time| vec![now + time; count]));
            (command_count, entry_count) = (command_count + count, entry_count + 1);
            committed_at = now + Duration::from_micros(500);
            now += interval.unwrap_or_default();
        }
        (
            command_count as f64 / RUN_SECONDS,
            f64::from(entry_count) / RUN_SECONDS,
        )
    }

    #[test]
    fn interval_follows_the_command_rate() {
        let pacer = Pacer::default();
        let intervals = [(1, 1_000), (2, 30_000), (3, 1)].map(|(seconds, command_count)| {
            pacer.record_applied(
                Duration::from_secs(seconds),
                &create_batch(command_count, 1),
            );
            pacer.get_interval()
        });
        assert_eq!(intervals, [None, Some(MAX_SMALL_ENTRY_INTERVAL), None]);
    }

    #[test]
    fn a_busy_leader_uses_the_base_interval_for_its_entry_size() {
        for (command_bytes, expected) in
            [(250, MAX_SMALL_ENTRY_INTERVAL), (2_000, MAX_BASE_INTERVAL)]
        {
            let (pacer, now) = (Pacer::default(), Duration::from_millis(100));
            pacer.record_applied(now, &create_batch(3_000, command_bytes));
            let interval = pacer.start_interval(now, std::iter::empty(), true);
            assert_eq!(interval, Some(expected));
        }
    }

    #[test]
    fn independent_arrivals_share_entries() {
        let mut random = StdRng::seed_from_u64(1);
        for rate in [240.0, 1_000.0, 5_000.0] {
            let mut time = Duration::ZERO;
            let arrival_times = (0..(rate * RUN_SECONDS) as usize).map(|_| {
                time += Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() / rate);
                time
            });
            let (_, entry_rate) = simulate_leader(arrival_times.collect(), None);
            assert!(
                entry_rate < 190.0,
                "{entry_rate} entries/s at {rate} commands/s"
            );
        }
    }

    #[test]
    fn callers_that_wait_for_results_keep_their_rate() {
        for (caller_count, min_ratio) in [(1, 0.999), (2, 0.97), (3, 0.97)] {
            for round_trip in [2, 3, 5].map(Duration::from_millis) {
                let (rate, _) =
                    simulate_leader(vec![Duration::ZERO; caller_count], Some(round_trip));
                let ratio = rate * round_trip.as_secs_f64() / caller_count as f64;
                assert!(
                    ratio > min_ratio,
                    "{ratio} for {caller_count} callers, {round_trip:?}"
                );
            }
        }
    }

    #[test]
    fn rare_or_large_commands_get_no_extended_interval() {
        for (command_count, command_bytes, expected) in
            [(5, 100, false), (50, 100, true), (50, 30_000, false)]
        {
            let (pacer, now) = (Pacer::default(), Duration::from_millis(100));
            pacer.record_applied(now, &create_batch(command_count, command_bytes));
            let interval = pacer.start_interval(now, std::iter::empty(), true);
            assert_eq!(interval, expected.then_some(EXTENDED_INTERVAL));
        }
    }
}
