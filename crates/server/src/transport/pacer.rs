//! Coalesces an I/O thread's wake-ups under load.
//!
//! A thread that wakes for every message spends more CPU on waking than on the message. A paced
//! thread wakes at most once per [`WAKE_INTERVAL`] and serves everything that has arrived.
//!
//! That suits independent callers, whose rate does not depend on latency. Callers that wait for
//! each response would lose throughput. So pacing is an experiment: it continues only while the
//! message rate stays near the rate measured without it. See journal/request-cost.md.

use std::cell::RefCell;
use std::time::{Duration, Instant};

const WAKE_INTERVAL: Duration = Duration::from_micros(500);
/// The period over which the message rate is measured.
const WINDOW: Duration = Duration::from_millis(50);
/// Below this many messages a second, too few would share a wake-up.
const MIN_MESSAGE_RATE: f64 = 4000.0;
/// Pacing stops if the rate falls below this share of the unpaced rate.
const MIN_RATE_RATIO: f64 = 0.8;
/// After this many paced windows, the unpaced rate is measured again.
const PACED_WINDOW_COUNT: u32 = 40;
/// The most unpaced windows after an experiment that lowered the rate.
const MAX_BACKOFF_WINDOW_COUNT: u32 = 128;

thread_local! {
    static PACER: RefCell<Pacer> = RefCell::new(Pacer::new(Instant::now()));
}

/// Counts a socket read that returned data.
pub(super) fn record_message() {
    PACER.with_borrow_mut(|pacer| pacer.message_count += 1);
}

/// Runs when the thread has no work, before it waits for I/O.
pub(super) fn delay_next_wake() {
    let delay = PACER.with_borrow_mut(|pacer| pacer.get_delay(Instant::now()));
    if !delay.is_zero() {
        std::thread::sleep(delay);
    }
}

enum Mode {
    Unpaced,
    Paced { unpaced_rate: f64 },
}

struct Pacer {
    mode: Mode,
    /// Windows until the mode may change, unless pacing lowers the rate.
    remaining_window_count: u32,
    backoff_window_count: u32,
    window_start: Instant,
    message_count: u32,
    last_wake: Instant,
}

impl Pacer {
    fn new(now: Instant) -> Self {
        Self {
            mode: Mode::Unpaced,
            remaining_window_count: 1,
            backoff_window_count: 1,
            window_start: now,
            message_count: 0,
            last_wake: now,
        }
    }

    fn get_delay(&mut self, now: Instant) -> Duration {
        let elapsed = now - self.window_start;
        if elapsed >= WINDOW {
            self.update_mode(f64::from(self.message_count) / elapsed.as_secs_f64());
            (self.window_start, self.message_count) = (now, 0);
        }
        if let Mode::Unpaced = self.mode {
            return Duration::ZERO;
        }
        self.last_wake = now.max(self.last_wake + WAKE_INTERVAL);
        self.last_wake - now
    }

    fn update_mode(&mut self, rate: f64) {
        self.remaining_window_count = self.remaining_window_count.saturating_sub(1);
        let is_due = self.remaining_window_count == 0;
        (self.mode, self.remaining_window_count) = match self.mode {
            Mode::Unpaced if is_due && rate >= MIN_MESSAGE_RATE => {
                (Mode::Paced { unpaced_rate: rate }, PACED_WINDOW_COUNT)
            }
            Mode::Paced { unpaced_rate } if rate < MIN_RATE_RATIO * unpaced_rate => {
                let is_immediate = self.remaining_window_count + 1 == PACED_WINDOW_COUNT;
                self.backoff_window_count = match is_immediate {
                    true => (self.backoff_window_count * 4).min(MAX_BACKOFF_WINDOW_COUNT),
                    false => 1,
                };
                (Mode::Unpaced, self.backoff_window_count)
            }
            Mode::Paced { .. } if is_due => {
                self.backoff_window_count = 1;
                (Mode::Unpaced, 1)
            }
            _ => return,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECONDS: u32 = 60;

    /// Returns the wake-ups and messages per second when messages are `gap` apart. A closed-loop
    /// caller sends only after its response.
    fn simulate(gap: Duration, is_closed_loop: bool) -> (u32, u32) {
        let start = Instant::now();
        let (mut pacer, mut now, mut arrival) = (Pacer::new(start), start, start);
        let (mut wake_count, mut message_count) = (0, 0);
        while now - start < Duration::from_secs(SECONDS.into()) {
            now = arrival.max(now + pacer.get_delay(now));
            wake_count += 1;
            while arrival <= now {
                pacer.message_count += 1;
                message_count += 1;
                arrival = if is_closed_loop { now } else { arrival } + gap;
            }
        }
        (wake_count / SECONDS, message_count / SECONDS)
    }

    #[test]
    fn independent_callers_share_wake_ups() {
        let (wake_rate, message_rate) = simulate(Duration::from_micros(80), false);
        assert_eq!(message_rate, 12_500);
        assert!(wake_rate < 2400, "{wake_rate}");
    }

    #[test]
    fn light_load_is_never_delayed() {
        assert_eq!(simulate(Duration::from_micros(400), false), (2500, 2500));
    }

    #[test]
    fn sequential_caller_keeps_its_throughput() {
        let (_, message_rate) = simulate(Duration::from_micros(80), true);
        assert!(message_rate > 12_300, "{message_rate}");
    }
}
