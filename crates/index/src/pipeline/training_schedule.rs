//! Gives the training of a vector index an even share of a core.

use std::time::{Duration, Instant};

/// A step is followed by the next one after this many times its duration.
const PERIOD_RATIO: u32 = 10;
/// Unused time counts for this long, which covers the interval between the indexer's polls.
const MAX_SAVED_DURATION: Duration = Duration::from_millis(150);

#[derive(Default)]
pub(crate) struct TrainingSchedule {
    /// The time of the next step plus [`MAX_SAVED_DURATION`], or `None` if no training is in progress.
    deadline: Option<Instant>,
}

impl TrainingSchedule {
    pub fn is_training(&self) -> bool {
        self.deadline.is_some()
    }

    /// Calls `train` if a step is due, and returns whether another one is. `train` returns whether
    /// training continues.
    pub fn run_step(
        &mut self,
        get_time: impl Fn() -> Instant,
        train: impl FnOnce() -> bool,
    ) -> bool {
        let start_time = get_time();
        let deadline = self.deadline.unwrap_or(start_time).max(start_time);
        if deadline > start_time + MAX_SAVED_DURATION {
            return false;
        }
        self.deadline = train().then(|| deadline + (get_time() - start_time) * PERIOD_RATIO);
        self.is_training()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn training_takes_a_tenth_of_the_time_at_any_poll_interval() {
        for poll_interval in [1, 8, 100].map(Duration::from_millis) {
            let (start_time, mut schedule, mut step_count) =
                (Instant::now(), TrainingSchedule::default(), 0);
            let time = Cell::new(start_time);
            while time.get() < start_time + Duration::from_secs(30) {
                let train = || {
                    time.set(time.get() + Duration::from_millis(3));
                    step_count += 1;
                    true
                };
                if !schedule.run_step(|| time.get(), train) {
                    time.set(time.get() + poll_interval);
                }
            }
            assert!((990..1_010).contains(&step_count), "{step_count} steps");
        }
    }
}
