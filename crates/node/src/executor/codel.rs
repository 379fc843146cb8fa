//! Controlled-delay load shedding: a queue may absorb a burst, but may not stay long.
//!
//! While the process has CPU to spare, a standing queue is the backlog of a stall or of one busy
//! thread, and other threads will work it off. It is then shed only if it lasts much longer.

use std::time::{Duration, Instant};

/// Queueing delay that is tolerated under sustained overload.
const TARGET_DELAY: Duration = Duration::from_millis(10);
/// The queue is overloaded once every job of this period has exceeded [`TARGET_DELAY`].
const DETECTION_INTERVAL: Duration = Duration::from_millis(100);
/// The same while the CPU is not saturated. The limit is then a disk or a single thread.
const SUSTAINED_INTERVAL: Duration = Duration::from_secs(1);
/// An overload continues while an interval has at most this many jobs for each refused arrival.
/// Otherwise it would end as soon as refusals keep the queue short, and the queue would grow again.
const MAX_JOBS_PER_REFUSAL: u32 = 16;

/// How a search reached the node.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Arrival {
    /// In a frame of a `Multiplex` stream.
    Framed,
    /// As an HTTP request or a unary gRPC call.
    Single,
}

impl Arrival {
    /// Under overload, such arrivals are refused while the oldest job has waited this long.
    fn get_admission_delay(self) -> Duration {
        match self {
            // Frames are milliseconds apart, so a shorter queue would run empty between them.
            Self::Framed => Duration::from_millis(5),
            // Each waiting request occupies a connection. With more of them in use, their state
            // leaves the CPU's caches and every request costs more. See `journal/decisions/serving/overload.md`.
            Self::Single => Duration::from_micros(500),
        }
    }
}

/// Decides which jobs to shed as they leave a first-in, first-out queue.
#[derive(Debug)]
pub(super) struct Codel {
    /// Returns whether the CPU that serves the queue is saturated.
    is_saturated: fn() -> bool,
    /// Whether the current overload has had a delay of [`SUSTAINED_INTERVAL`].
    is_sustained: bool,
    /// Start of the current run of jobs that exceeded the target.
    delayed_since: Option<Instant>,
    /// When the last job left the queue.
    dequeued_at: Option<Instant>,
    /// Shedding continues until this time, which a shed job and frequent refusals extend.
    shedding_until: Option<Instant>,
    /// The jobs that left the queue and the refused arrivals, since the last extension.
    job_count: u32,
    refusal_count: u32,
}

/// For a queue whose limit is not this process's CPU, but a disk or other nodes.
impl Default for Codel {
    fn default() -> Self {
        Self::new(|| true)
    }
}

impl Codel {
    pub(super) fn new(is_saturated: fn() -> bool) -> Self {
        Self {
            is_saturated,
            is_sustained: false,
            delayed_since: None,
            dequeued_at: None,
            shedding_until: None,
            job_count: 0,
            refusal_count: 0,
        }
    }

    /// Returns whether to shed a job that leaves the queue at `now` after `delay`.
    pub(super) fn should_shed(&mut self, now: Instant, delay: Duration) -> bool {
        self.job_count = self.job_count.saturating_add(1);
        // Two delays with an empty queue between them are separate bursts.
        let previous_dequeued_at = self.dequeued_at.replace(now);
        if previous_dequeued_at.is_some_and(|time| now - time > delay + DETECTION_INTERVAL) {
            self.delayed_since = None;
        }
        if delay <= TARGET_DELAY {
            self.delayed_since = None;
            return false;
        }
        let delayed_since = *self.delayed_since.get_or_insert(now);
        let (is_shedding, duration) = (self.is_shedding(now), now - delayed_since);
        self.is_sustained = (self.is_sustained && is_shedding) || duration >= SUSTAINED_INTERVAL;
        let is_overloaded = self.is_at_limit() && (is_shedding || duration >= DETECTION_INTERVAL);
        if is_overloaded {
            self.extend_overload(now);
        }
        is_overloaded
    }

    /// Returns whether to refuse a job that arrives at `now`, when the oldest queued one has waited
    /// for `oldest_delay`. Rare refusals do not extend the overload, or a queue that stays just
    /// below the target would never leave it.
    pub(super) fn should_refuse(
        &mut self,
        now: Instant,
        oldest_delay: Duration,
        arrival: Arrival,
    ) -> bool {
        if oldest_delay <= arrival.get_admission_delay() || !self.is_shedding(now) {
            return false;
        }
        self.refusal_count += 1;
        if !self.is_shedding(now + DETECTION_INTERVAL / 2)
            && self.job_count / MAX_JOBS_PER_REFUSAL < self.refusal_count
        {
            self.extend_overload(now);
        }
        true
    }

    fn extend_overload(&mut self, now: Instant) {
        self.shedding_until = Some(now + DETECTION_INTERVAL);
        (self.job_count, self.refusal_count) = (0, 0);
    }

    /// Returns whether the queue is overloaded.
    pub(super) fn is_shedding(&self, now: Instant) -> bool {
        self.shedding_until.is_some_and(|until| now < until) && self.is_at_limit()
    }

    fn is_at_limit(&self) -> bool {
        self.is_sustained || (self.is_saturated)()
    }
}

#[cfg(test)]
mod tests {
    use super::Arrival::{Framed, Single};
    use super::*;

    const LONG_DELAY: Duration = Duration::from_millis(30);

    #[test]
    fn a_burst_is_not_shed() {
        let (mut codel, start) = (Codel::default(), Instant::now());
        for millis in 0..1000 {
            let delay = if millis % 90 == 0 {
                Duration::ZERO
            } else {
                LONG_DELAY
            };
            assert!(!codel.should_shed(start + Duration::from_millis(millis), delay));
        }
    }

    #[test]
    fn bursts_with_an_empty_queue_between_them_are_not_shed() {
        let (mut codel, start) = (Codel::default(), Instant::now());
        for millis in [0, 1, 200, 201, 60_000, 60_001] {
            let now = start + Duration::from_millis(millis);
            assert!(!codel.should_shed(now, LONG_DELAY), "{millis}");
        }
    }

    #[test]
    fn sustained_delay_is_shed_until_it_ends() {
        let (mut codel, start) = (Codel::default(), Instant::now());
        let at = |millis| start + Duration::from_millis(millis);
        assert!(!codel.should_shed(at(0), LONG_DELAY));
        assert!(codel.should_shed(at(100), LONG_DELAY));
        assert!(!codel.should_shed(at(101), TARGET_DELAY));
        assert!(codel.should_shed(at(102), LONG_DELAY));
        assert!(!codel.should_shed(at(300), Duration::ZERO));
        assert!(!codel.should_shed(at(301), LONG_DELAY));
    }

    #[test]
    fn with_idle_cores_only_a_delay_of_a_second_is_shed() {
        let (mut codel, start) = (Codel::new(|| false), Instant::now());
        let at = |millis| start + Duration::from_millis(millis);
        for millis in 0..1000 {
            assert!(!codel.should_shed(at(millis), LONG_DELAY));
            assert!(!codel.should_refuse(at(millis), LONG_DELAY, Framed));
        }
        assert!(codel.should_shed(at(1000), LONG_DELAY));
        assert!(!codel.should_shed(at(1001), TARGET_DELAY));
        assert!(codel.should_shed(at(1002), LONG_DELAY));
        assert!(codel.should_refuse(at(1003), LONG_DELAY, Framed));
        assert!(!codel.should_shed(at(1200), LONG_DELAY));
    }

    #[test]
    fn an_overload_ends_when_cores_become_idle() {
        let start = Instant::now();
        let (mut codel, now) = (create_overloaded_codel(start), start + DETECTION_INTERVAL);
        codel.is_saturated = || false;
        assert!(
            !codel.should_refuse(now, LONG_DELAY, Framed) && !codel.should_shed(now, LONG_DELAY)
        );
    }

    /// Returns a queue whose overload began 100 ms after `start`.
    fn create_overloaded_codel(start: Instant) -> Codel {
        let mut codel = Codel::default();
        codel.should_shed(start, LONG_DELAY);
        assert!(!codel.should_refuse(start + DETECTION_INTERVAL / 2, LONG_DELAY, Framed));
        assert!(codel.should_shed(start + DETECTION_INTERVAL, LONG_DELAY));
        codel
    }

    #[test]
    fn arrivals_are_refused_only_under_overload_and_behind_a_queue() {
        let start = Instant::now();
        let mut codel = create_overloaded_codel(start);
        let at = |millis| start + Duration::from_millis(millis);
        let short_delay = Framed.get_admission_delay();
        assert!(!codel.should_refuse(at(101), short_delay, Framed));
        assert!(codel.should_refuse(at(101), short_delay, Single));
        assert!(codel.should_refuse(at(102), TARGET_DELAY, Framed));
        assert!(!codel.should_refuse(at(200), TARGET_DELAY, Framed));
    }

    #[test]
    fn only_frequent_refusals_extend_an_overload() {
        let is_extended = |jobs_per_refusal| {
            let start = Instant::now();
            let mut codel = create_overloaded_codel(start);
            (101..1000).all(|millis| {
                let now = start + Duration::from_millis(millis);
                for _ in 0..jobs_per_refusal {
                    codel.should_shed(now, TARGET_DELAY);
                }
                codel.should_refuse(now, TARGET_DELAY, Framed)
            })
        };
        assert_eq!([0, 15, 17, 50].map(is_extended), [true, true, false, false]);
    }
}
