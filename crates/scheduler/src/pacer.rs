//! A token bucket of CPU time for the threads of one class. The caller supplies the time.
//!
//! A thread pays for its CPU time afterwards, in parts that the bucket serves in order. So the
//! threads wake at different times, about as many run at once as the rate has cores, and a thread
//! that ran for long without a yield delays another by only one part.

use std::time::{Duration, Instant};

/// The largest part of a debt that is charged at once.
const MAX_CHARGE: Duration = Duration::from_millis(2);
/// A class saves its unused rate for this long, which covers a late wake-up.
const BURST_DURATION: Duration = Duration::from_millis(5);
/// A sleeping thread notices a new rate within this time.
const MAX_SLEEP: Duration = Duration::from_millis(20);
/// Work without a yield point is charged at most this much, which bounds the sleep after it.
const MAX_DEBT: Duration = Duration::from_millis(250);
/// The time without a limit counts as unused time of this many cores.
const UNLIMITED_CORE_COUNT: u32 = 1024;

/// The CPU time that a class has used and may use.
pub(crate) struct Pacer {
    /// In cores, and positive. `None` is no limit.
    rate: Option<f64>,
    used: Duration,
    charged: Duration,
    granted: Duration,
    /// The time that exceeded the burst. Only threads that ran meanwhile can claim it.
    unused: Duration,
    granted_at: Instant,
}

impl Pacer {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            rate: None,
            used: Duration::ZERO,
            charged: Duration::ZERO,
            granted: Duration::ZERO,
            unused: Duration::ZERO,
            granted_at: now,
        }
    }

    pub(crate) fn get_rate(&self) -> Option<f64> {
        self.rate
    }

    pub(crate) fn set_rate(&mut self, rate: Option<f64>, now: Instant) {
        self.grant_time(now);
        self.rate = rate;
    }

    /// Returns the CPU time of all work so far.
    pub(crate) fn get_used_time(&self) -> Duration {
        self.used
    }

    /// Returns the value that [`Self::create_debt`] needs for work that starts at `now`.
    pub(crate) fn measure_unused_time(&mut self, now: Instant) -> Duration {
        self.grant_time(now);
        self.unused
    }

    /// Returns the part of `cpu_time` that the rate has not covered since the work started.
    pub(crate) fn create_debt(
        &mut self,
        cpu_time: Duration,
        initial_unused_time: Duration,
        now: Instant,
    ) -> Debt {
        let covered = cpu_time.min(
            self.measure_unused_time(now)
                .saturating_sub(initial_unused_time),
        );
        self.unused -= covered;
        self.used += cpu_time;
        Debt {
            uncharged: MAX_DEBT.min(cpu_time - covered),
            position: Duration::ZERO,
        }
    }

    /// Returns how long to wait before checking again that the first `charged` of the charges have
    /// been granted, or `None` if they have.
    pub(crate) fn find_delay(&mut self, charged: Duration, now: Instant) -> Option<Duration> {
        self.grant_time(now);
        let missing = charged.checked_sub(self.granted)?;
        let delay = missing.div_f64(self.rate?).min(MAX_SLEEP);
        (delay >= Duration::from_micros(1)).then_some(delay)
    }

    fn grant_time(&mut self, now: Instant) {
        let elapsed = now.saturating_duration_since(self.granted_at);
        self.granted_at += elapsed;
        let (earned, burst) = match self.rate {
            Some(rate) => (
                self.granted + elapsed.mul_f64(rate),
                BURST_DURATION.mul_f64(rate),
            ),
            None => (
                self.charged + elapsed * UNLIMITED_CORE_COUNT,
                Duration::ZERO,
            ),
        };
        self.granted = earned.min(self.charged + burst);
        self.unused += earned - self.granted;
    }
}

/// The CPU time that one thread has used and not waited for.
pub(crate) struct Debt {
    uncharged: Duration,
    /// The pacer's charged time after the last part.
    position: Duration,
}

impl Debt {
    /// Charges all of it, for a thread that does not sleep. Returns the argument of
    /// [`Pacer::find_delay`].
    pub(crate) fn charge_all(self, pacer: &mut Pacer) -> Duration {
        pacer.charged += self.uncharged;
        pacer.charged
    }

    /// Pays what `pacer` grants at `now`. Returns how long to sleep, or `None` if nothing remains.
    pub(crate) fn pay_part(&mut self, pacer: &mut Pacer, now: Instant) -> Option<Duration> {
        loop {
            let delay = pacer.find_delay(self.position, now);
            if delay.is_some() || self.uncharged.is_zero() {
                return delay;
            }
            let part = self.uncharged.min(MAX_CHARGE);
            pacer.charged += part;
            (self.uncharged, self.position) = (self.uncharged - part, pacer.charged);
        }
    }
}
