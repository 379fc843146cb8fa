//! Decides when a connection may send its next frame.
//!
//! A frame costs a server from 30 µs to, on a virtual machine, 400 µs, and a request within it about
//! 2 µs. So a busy connection lingers between frames. Callers that wait for each response would only
//! be slowed by that: one such caller is never delayed, and several are recognized by their falling
//! rate. A write waits again in the leader's batch, so a connection with writes lingers for less.
//! See `journal/decisions/clients/frame-batching.md`.

use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_millis(50);
/// A window lasts until it has this many requests, within [`MAX_WINDOW`]. With fewer, the random
/// variation of open-loop arrivals would often look like a falling rate.
const MIN_WINDOW_REQUEST_COUNT: usize = 128;
const MAX_WINDOW: Duration = Duration::from_millis(500);
/// A failed trial suspends lingering for this multiple of its duration.
const SUSPENSION_FACTOR: u32 = 40;
/// Lingering needs this many requests per linger interval.
const MIN_REQUESTS_PER_INTERVAL: f64 = 1.5;
/// Lingering is suspended if it reduces the rate below this fraction.
const MIN_RATE_RATIO: f64 = 0.7;
/// After a frame with a write, the linger is divided by this.
const WRITE_LINGER_DIVISOR: u32 = 4;

#[derive(Clone, Copy, Debug)]
enum Mode {
    Immediate { until: Instant },
    Lingering { previous_rate: f64, is_trial: bool },
}

#[derive(Debug)]
pub(crate) struct Pacer {
    linger: Duration,
    mode: Mode,
    window_start: Instant,
    window_request_count: usize,
}

impl Pacer {
    pub fn new(linger: Duration, now: Instant) -> Self {
        Self {
            linger,
            mode: Mode::Immediate { until: now },
            window_start: now,
            window_request_count: 0,
        }
    }

    /// Records a frame sent at `now`, whose requests are among the `in_flight_count` unanswered ones.
    /// Returns the earliest time of the next frame, if limited.
    pub fn record_frame(
        &mut self,
        request_count: usize,
        in_flight_count: usize,
        has_write: bool,
        now: Instant,
    ) -> Option<Instant> {
        self.window_request_count += request_count;
        let elapsed = now - self.window_start;
        let is_full = elapsed >= WINDOW && self.window_request_count >= MIN_WINDOW_REQUEST_COUNT;
        if is_full || elapsed >= MAX_WINDOW {
            let rate = self.window_request_count as f64 / elapsed.as_secs_f64();
            self.mode = self.select_mode(rate, now);
            self.window_start = now;
            self.window_request_count = 0;
        }
        let linger = match has_write {
            true => self.linger / WRITE_LINGER_DIVISOR,
            false => self.linger,
        };
        (matches!(self.mode, Mode::Lingering { .. }) && in_flight_count > 1).then(|| now + linger)
    }

    fn select_mode(&self, rate: f64, now: Instant) -> Mode {
        let load = rate * self.linger.as_secs_f64() / MIN_REQUESTS_PER_INTERVAL;
        let lingering = Mode::Lingering {
            previous_rate: rate,
            is_trial: matches!(self.mode, Mode::Immediate { .. }),
        };
        match self.mode {
            Mode::Immediate { until } if load >= 1.0 && now >= until => lingering,
            Mode::Immediate { .. } => self.mode,
            Mode::Lingering {
                previous_rate,
                is_trial,
            } if rate < MIN_RATE_RATIO * previous_rate => Mode::Immediate {
                until: now + (now - self.window_start) * SUSPENSION_FACTOR * is_trial.into(),
            },
            // A rate near the threshold would otherwise start one trial after another.
            Mode::Lingering { .. } if load >= 0.5 => lingering,
            Mode::Lingering { .. } => Mode::Immediate { until: now },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINGER: Duration = Duration::from_millis(1);

    /// Simulates 10 s. `count_requests` maps the time since the last frame to the next frame's
    /// size. One earlier request is always in flight. Returns the numbers of frames and requests.
    fn simulate(gap: Duration, count_requests: impl Fn(Duration) -> usize) -> (usize, usize) {
        let start = Instant::now();
        let mut pacer = Pacer::new(LINGER, start);
        let (mut now, mut earliest) = (start, None);
        let (mut frame_count, mut request_count) = (0, 0);
        while now - start < Duration::from_secs(10) {
            let send_time = earliest.unwrap_or(now).max(now + gap);
            let frame_size = count_requests(send_time - now);
            now = send_time;
            earliest = pacer.record_frame(frame_size, frame_size + 1, false, now);
            frame_count += 1;
            request_count += frame_size;
        }
        (frame_count, request_count)
    }

    #[test]
    fn open_loop_load_is_coalesced() {
        let (frame_count, request_count) = simulate(Duration::from_micros(100), |elapsed| {
            elapsed.as_micros() as usize / 100
        });
        assert!(request_count > 9 * frame_count, "{frame_count} frames");
    }

    #[test]
    fn poisson_arrivals_near_the_threshold_keep_lingering() {
        use rand::{Rng, SeedableRng};
        let mut rng = rand::rngs::SmallRng::seed_from_u64(1);
        let mut now = Instant::now();
        let mut pacer = Pacer::new(4 * LINGER, now);
        let lingering = (0..50_000).filter(|_| {
            now += (2 * LINGER).mul_f64(-rng.random::<f64>().ln());
            pacer.record_frame(1, 2, false, now).is_some()
        });
        assert!(lingering.count() > 48_000);
    }

    #[test]
    fn closed_loop_callers_keep_their_throughput() {
        for caller_count in [1, 8, 64] {
            let (_, request_count) = simulate(Duration::from_micros(200), |_| caller_count);
            assert!(request_count > 48_000 * caller_count, "{request_count}");
        }
    }

    #[test]
    fn a_sequential_caller_is_never_delayed() {
        let start = Instant::now();
        let mut pacer = Pacer::new(LINGER, start);
        for index in 0..100_000 {
            assert_eq!(
                pacer.record_frame(1, 1, false, start + LINGER * index / 10),
                None
            );
        }
    }

    #[test]
    fn lingering_ends_when_closed_loop_callers_follow_an_open_loop() {
        let start = Instant::now();
        let mut pacer = Pacer::new(LINGER, start);
        let mut is_lingering = |count, index| {
            pacer
                .record_frame(count, count, false, start + LINGER * index)
                .is_some()
        };
        assert!((0..1000).filter(|&index| is_lingering(20, index)).count() > 900);
        assert!(!(1000..1200).all(|index| is_lingering(4, index)));
    }

    #[test]
    fn a_frame_with_a_write_is_followed_sooner() {
        let start = Instant::now();
        let mut pacer = Pacer::new(LINGER, start);
        let now = start + WINDOW;
        let next_times =
            [false, true].map(|has_write| pacer.record_frame(500, 500, has_write, now));
        assert_eq!(next_times, [Some(now + LINGER), Some(now + LINGER / 4)]);
    }

    #[test]
    fn light_load_never_lingers() {
        let start = Instant::now();
        let mut pacer = Pacer::new(LINGER, start);
        for index in 0..1000 {
            assert_eq!(
                pacer.record_frame(1, 2, false, start + LINGER * index),
                None
            );
        }
    }
}
