//! The queue of jobs. I/O threads and pools shed and refuse reads by its one policy.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::codel::{Arrival, Codel};
use super::{BatchContext, Job};

/// Jobs in arrival order.
#[derive(Default)]
pub(super) struct JobQueue {
    /// Each job with the time at which it entered this queue.
    jobs: VecDeque<(Instant, Box<dyn Job>)>,
    read_count: usize,
    codel: Codel,
}

impl JobQueue {
    /// Returns the number of reads in all jobs.
    pub(super) fn get_length(&self) -> usize {
        self.read_count
    }

    /// Adds `job`, whose delay in this queue counts from `now`.
    pub(super) fn push_job(&mut self, job: Box<dyn Job>, now: Instant) {
        self.read_count += job.get_remaining_count();
        self.jobs.push_back((now, job));
    }

    /// Returns an unfinished `job` to the front of the queue.
    pub(super) fn requeue_job(&mut self, job: Box<dyn Job>, enqueued_at: Instant) {
        self.read_count += job.get_remaining_count();
        self.jobs.push_front((enqueued_at, job));
    }

    /// Takes the oldest job and the time of its arrival, and sets `context.should_shed` for it.
    pub(super) fn pop_job(
        &mut self,
        context: &mut BatchContext,
    ) -> Option<(Instant, Box<dyn Job>)> {
        let (enqueued_at, job) = self.jobs.pop_front()?;
        self.read_count -= job.get_remaining_count();
        context.should_shed = (self.codel).should_shed(context.now, context.now - enqueued_at);
        Some((enqueued_at, job))
    }

    pub(super) fn take_jobs(&mut self) -> impl Iterator<Item = Box<dyn Job>> + use<> {
        self.read_count = 0;
        std::mem::take(&mut self.jobs)
            .into_iter()
            .map(|(_, job)| job)
    }

    /// Returns how long the oldest job has waited, or zero if there is none.
    pub(super) fn measure_delay(&self, now: Instant) -> Duration {
        (self.jobs.front()).map_or(Duration::ZERO, |(enqueued_at, _)| now - *enqueued_at)
    }

    /// Returns whether jobs are being shed because of sustained delay.
    pub(super) fn is_shedding(&self, now: Instant) -> bool {
        self.codel.is_shedding(now)
    }

    /// Returns whether a job that arrives at `now` would most likely be shed.
    pub(super) fn should_refuse(&mut self, now: Instant, arrival: Arrival) -> bool {
        self.codel
            .should_refuse(now, self.measure_delay(now), arrival)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::executor::job::SingleRead;

    #[test]
    fn a_standing_queue_sheds_jobs_and_refuses_arrivals() {
        let (mut queue, start) = (JobQueue::default(), Instant::now());
        let at = |millis| start + Duration::from_millis(millis);
        let is_next_job_shed = |queue: &mut JobQueue, now| {
            let mut context = BatchContext::new(now);
            queue.pop_job(&mut context).unwrap();
            context.should_shed
        };
        for _ in 0..3 {
            queue.push_job(Box::new(SingleRead(Some(|_: &mut _| ()))), start);
        }
        assert!(!is_next_job_shed(&mut queue, at(20)));
        assert!(!queue.should_refuse(at(20), Arrival::Framed));
        assert!(is_next_job_shed(&mut queue, at(120)));
        assert!(queue.should_refuse(at(120), Arrival::Framed));
        assert!(is_next_job_shed(&mut queue, at(120)));
        assert!(queue.is_shedding(at(121)) && !queue.should_refuse(at(121), Arrival::Framed));
    }
}
