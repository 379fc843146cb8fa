//! The queue of admitted reads. I/O threads and pools shed and refuse reads by its one policy.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::codel::{Arrival, Codel};
use super::job::{FinishedJob, Job, enable_preemption};
use super::pool::PoolHandle;

/// A job that has left its queue.
pub(super) enum Dequeued {
    Admitted(Job),
    Shed(Job),
}

/// Jobs in arrival order.
#[derive(Default)]
pub(super) struct JobQueue {
    /// Each job with the time at which it entered this queue.
    jobs: VecDeque<(Instant, Job)>,
    /// Without it, jobs are shed only at their deadlines.
    codel: Option<Codel>,
}

impl JobQueue {
    /// Returns a queue that also sheds jobs under sustained delay.
    pub(super) fn with_codel() -> Self {
        Self {
            jobs: VecDeque::new(),
            codel: Some(Codel::default()),
        }
    }

    pub(super) fn get_length(&self) -> usize {
        self.jobs.len()
    }

    /// Adds `job`, whose delay in this queue counts from `now`.
    pub(super) fn push_job(&mut self, job: Job, now: Instant) {
        self.jobs.push_back((now, job));
    }

    pub(super) fn pop_job(&mut self, now: Instant) -> Option<Dequeued> {
        let (enqueued_at, job) = self.jobs.pop_front()?;
        let delay = now - enqueued_at;
        let is_overloaded =
            (self.codel.as_mut()).is_some_and(|codel| codel.should_shed(now, delay));
        Some(if is_overloaded || now > job.schedule.deadline {
            Dequeued::Shed(job)
        } else {
            Dequeued::Admitted(job)
        })
    }

    pub(super) fn drain_jobs(&mut self) -> impl Iterator<Item = Job> {
        self.jobs.drain(..).map(|(_, job)| job)
    }

    /// Returns how long the oldest job has waited, or zero if there is none.
    pub(super) fn measure_delay(&self, now: Instant) -> Duration {
        (self.jobs.front()).map_or(Duration::ZERO, |(enqueued_at, _)| now - *enqueued_at)
    }

    /// Returns whether jobs are being shed because of sustained delay.
    pub(super) fn is_shedding(&self, now: Instant) -> bool {
        (self.codel.as_ref()).is_some_and(|codel| codel.is_shedding(now))
    }

    /// Returns whether a job that arrives at `now` would most likely be shed.
    pub(super) fn should_refuse(&mut self, now: Instant, arrival: Arrival) -> bool {
        let delay = self.measure_delay(now);
        (self.codel.as_mut()).is_some_and(|codel| codel.should_refuse(now, delay, arrival))
    }
}

/// Runs the jobs of `pop_job` until it has none or `time_slice` has elapsed, and only then wakes
/// their submitters. A search evicts much of the L2 cache, so any code between two searches would
/// run from cold caches.
///
/// Returns whether a long job has taken the thread out of `expensive_pool`.
pub(super) fn run_batch(
    time_slice: Duration,
    expensive_pool: &PoolHandle,
    mut pop_job: impl FnMut(Instant) -> Option<Dequeued>,
) -> bool {
    let started_at = Instant::now();
    let mut now = started_at;
    let mut finished_jobs = Vec::with_capacity(32);
    enable_preemption(expensive_pool, || {
        while let Some(dequeued) = pop_job(now) {
            finished_jobs.extend(match dequeued {
                Dequeued::Admitted(job) => job.execute(now),
                Dequeued::Shed(job) => Some(job.shed()),
            });
            now = Instant::now();
            if now - started_at >= time_slice {
                break;
            }
        }
    });
    let has_left_pool = finished_jobs.last().is_some_and(|job| job.has_left_pool);
    finished_jobs.into_iter().for_each(FinishedJob::send_output);
    has_left_pool
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::Receiver;
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;
    use crate::executor::tests::create_schedule;
    use crate::executor::{Executor, Shed};

    const LONG_TIMEOUT: Duration = Duration::from_secs(600);

    fn push_job(queue: &mut JobQueue, now: Instant) -> Receiver<Result<(), Shed>> {
        let (job, receiver) = Job::new(create_schedule(false, LONG_TIMEOUT), || ());
        queue.push_job(job, now);
        receiver
    }

    #[test]
    fn outputs_are_sent_after_the_last_job_of_a_batch() {
        let mut queue = JobQueue::default();
        let mut receivers = [(); 3].map(|()| push_job(&mut queue, Instant::now()));
        let executor = Executor::start(1).unwrap();
        run_batch(LONG_TIMEOUT, executor.expensive_pool.get_handle(), |now| {
            assert_eq!(receivers[0].try_recv(), Err(TryRecvError::Empty));
            queue.pop_job(now)
        });
        assert!(receivers.iter_mut().all(|output| output.try_recv().is_ok()));
    }

    #[test]
    fn a_batch_ends_with_its_time_slice() {
        let mut queue = JobQueue::default();
        let _receivers = [(); 3].map(|()| push_job(&mut queue, Instant::now()));
        let executor = Executor::start(1).unwrap();
        run_batch(
            Duration::ZERO,
            executor.expensive_pool.get_handle(),
            |now| queue.pop_job(now),
        );
        assert_eq!(queue.get_length(), 2);
    }

    #[test]
    fn a_standing_queue_sheds_jobs_and_refuses_arrivals() {
        let (mut queue, start) = (JobQueue::with_codel(), Instant::now());
        let at = |millis| start + Duration::from_millis(millis);
        let _receivers = [(); 3].map(|()| push_job(&mut queue, start));
        assert!(matches!(queue.pop_job(at(20)), Some(Dequeued::Admitted(_))));
        assert!(!queue.should_refuse(at(20), Arrival::Framed));
        assert!(matches!(queue.pop_job(at(120)), Some(Dequeued::Shed(_))));
        assert!(queue.should_refuse(at(120), Arrival::Framed));
        queue.pop_job(at(120));
        assert!(queue.is_shedding(at(121)) && !queue.should_refuse(at(121), Arrival::Framed));
    }
}
