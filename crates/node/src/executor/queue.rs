//! The queue of admitted reads. I/O threads and pools shed and refuse reads by its one policy.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tokio::sync::oneshot;

use super::codel::{Arrival, Codel};

trait Task: Send {
    fn execute(&mut self);

    fn send_output(self: Box<Self>);
}

struct ReadTask<F, T> {
    read: Option<F>,
    output: Option<T>,
    sender: oneshot::Sender<T>,
}

impl<F: FnOnce() -> T + Send, T: Send> Task for ReadTask<F, T> {
    fn execute(&mut self) {
        if !self.sender.is_closed() {
            self.output = self.read.take().map(|read| read());
        }
    }

    fn send_output(self: Box<Self>) {
        if let Some(output) = self.output {
            // The submitter may have been cancelled since the job started.
            let _ = self.sender.send(output);
        }
    }
}

/// A read that waits for a thread. Dropping it closes its receiver, which means that it was shed.
pub(super) struct Job {
    enqueued_at: Instant,
    deadline: Instant,
    task: Box<dyn Task>,
}

impl Job {
    /// Returns a job that runs `read` unless it would start after `deadline`, and its receiver.
    pub(super) fn new<T: Send + 'static>(
        now: Instant,
        deadline: Instant,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> (Self, oneshot::Receiver<T>) {
        let (sender, receiver) = oneshot::channel();
        let task = Box::new(ReadTask {
            read: Some(read),
            output: None,
            sender,
        });
        let job = Self {
            enqueued_at: now,
            deadline,
            task,
        };
        (job, receiver)
    }
}

/// A job that has left its queue.
pub(super) enum Dequeued {
    Admitted(Job),
    Shed(Job),
}

/// Jobs in arrival order.
#[derive(Default)]
pub(super) struct JobQueue {
    jobs: VecDeque<Job>,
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
        self.jobs.push_back(Job {
            enqueued_at: now,
            ..job
        });
    }

    pub(super) fn pop_job(&mut self, now: Instant) -> Option<Dequeued> {
        let job = self.jobs.pop_front()?;
        let delay = now - job.enqueued_at;
        let is_overloaded =
            (self.codel.as_mut()).is_some_and(|codel| codel.should_shed(now, delay));
        Some(if is_overloaded || now > job.deadline {
            Dequeued::Shed(job)
        } else {
            Dequeued::Admitted(job)
        })
    }

    pub(super) fn drain_jobs(&mut self) -> impl Iterator<Item = Job> {
        self.jobs.drain(..)
    }

    /// Returns how long the oldest job has waited, or zero if there is none.
    pub(super) fn measure_delay(&self, now: Instant) -> Duration {
        (self.jobs.front()).map_or(Duration::ZERO, |oldest| now - oldest.enqueued_at)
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
pub(super) fn run_batch(
    time_slice: Duration,
    mut pop_job: impl FnMut(Instant) -> Option<Dequeued>,
) {
    let started_at = Instant::now();
    let mut now = started_at;
    let mut tasks = Vec::with_capacity(32);
    while let Some(dequeued) = pop_job(now) {
        tasks.push(match dequeued {
            Dequeued::Admitted(mut job) => {
                job.task.execute();
                job.task
            }
            Dequeued::Shed(job) => job.task,
        });
        now = Instant::now();
        if now - started_at >= time_slice {
            break;
        }
    }
    tasks.into_iter().for_each(Task::send_output);
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    const LONG_TIMEOUT: Duration = Duration::from_secs(600);

    fn push_job(queue: &mut JobQueue, now: Instant) -> oneshot::Receiver<()> {
        let (job, receiver) = Job::new(now, now + LONG_TIMEOUT, || ());
        queue.push_job(job, now);
        receiver
    }

    #[test]
    fn outputs_are_sent_after_the_last_job_of_a_batch() {
        let mut queue = JobQueue::default();
        let mut receivers = [(); 3].map(|()| push_job(&mut queue, Instant::now()));
        run_batch(LONG_TIMEOUT, |now| {
            assert_eq!(receivers[0].try_recv(), Err(TryRecvError::Empty));
            queue.pop_job(now)
        });
        assert!(receivers.iter_mut().all(|output| output.try_recv().is_ok()));
    }

    #[test]
    fn a_batch_ends_with_its_time_slice() {
        let mut queue = JobQueue::default();
        let _receivers = [(); 3].map(|()| push_job(&mut queue, Instant::now()));
        run_batch(Duration::ZERO, |now| queue.pop_job(now));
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
