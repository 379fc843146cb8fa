//! Controlled-delay load shedding: a queue may absorb a burst, but may not stay long.

use std::time::{Duration, Instant};

/// Queueing delay that is tolerated under sustained overload.
const TARGET_DELAY: Duration = Duration::from_millis(10);
/// Under overload, arrivals are refused while the oldest job has waited this long. At twice the
/// capacity, an accepted job then waits about [`TARGET_DELAY`].
const ADMISSION_DELAY: Duration = Duration::from_millis(5);
/// The queue is overloaded once every job of this period has exceeded [`TARGET_DELAY`].
const DETECTION_INTERVAL: Duration = Duration::from_millis(100);

/// Decides which jobs to shed as they leave a first-in, first-out queue.
#[derive(Debug, Default)]
pub(super) struct Codel {
    /// Start of the current run of jobs that exceeded the target.
    delayed_since: Option<Instant>,
    /// Shedding continues until this time, which each shed job extends.
    shedding_until: Option<Instant>,
}

impl Codel {
    /// Returns whether to shed a job that leaves the queue at `now` after `delay`.
    pub(super) fn should_shed(&mut self, now: Instant, delay: Duration) -> bool {
        if delay <= TARGET_DELAY {
            self.delayed_since = None;
            return false;
        }
        let delayed_since = *self.delayed_since.get_or_insert(now);
        let is_overloaded = self.is_shedding(now) || now - delayed_since >= DETECTION_INTERVAL;
        if is_overloaded {
            self.shedding_until = Some(now + DETECTION_INTERVAL);
        }
        is_overloaded
    }

    /// Returns whether to refuse a job that arrives at `now`, when the oldest queued one has waited
    /// for `oldest_delay`. A refusal does not extend the overload, or a queue that stays just below
    /// the target would never leave it.
    pub(super) fn should_refuse(&self, now: Instant, oldest_delay: Duration) -> bool {
        oldest_delay > ADMISSION_DELAY && self.is_shedding(now)
    }

    /// Returns whether a job was shed recently.
    pub(super) fn is_shedding(&self, now: Instant) -> bool {
        self.shedding_until.is_some_and(|until| now < until)
    }
}

#[cfg(test)]
mod tests {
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
    fn arrivals_are_refused_only_under_overload_and_behind_a_queue() {
        let (mut codel, start) = (Codel::default(), Instant::now());
        let at = |millis| start + Duration::from_millis(millis);
        codel.should_shed(at(0), LONG_DELAY);
        assert!(!codel.should_refuse(at(50), LONG_DELAY));
        assert!(codel.should_shed(at(100), LONG_DELAY));
        assert!(!codel.should_refuse(at(101), ADMISSION_DELAY));
        assert!(codel.should_refuse(at(199), TARGET_DELAY));
        assert!(!codel.should_refuse(at(200), TARGET_DELAY));
    }
}
