//! A pool of worker threads behind one bounded queue.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tidegate_core::priority::ThreadPriority;
use tokio::sync::oneshot;

use super::codel::Codel;

/// The job was not run because the pool is overloaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Shed;

struct Job {
    enqueued_at: Instant,
    timeout: Duration,
    /// Dropping it unrun tells the submitter that the job was shed.
    run: Box<dyn FnOnce() + Send>,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    codel: Option<Codel>,
    /// Workers that have been notified and have not yet taken a job.
    waking_worker_count: usize,
    is_closed: bool,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    job_available: Condvar,
}

/// Runs jobs in arrival order. The workers exit when the pool is dropped.
pub(super) struct Pool {
    shared: Arc<Shared>,
    capacity: usize,
}

impl Pool {
    /// Starts `thread_count` workers. With `codel`, jobs are shed under sustained delay; without,
    /// only at their timeout or when `capacity` jobs are queued.
    pub(super) fn start(
        name: &str,
        thread_count: usize,
        capacity: usize,
        codel: Option<Codel>,
    ) -> io::Result<Self> {
        let pool = Self {
            shared: Arc::default(),
            capacity,
        };
        pool.shared.queue.lock().codel = codel;
        for _ in 0..thread_count {
            let shared = Arc::clone(&pool.shared);
            thread::Builder::new()
                .name(name.to_owned())
                .spawn(move || run_worker(&shared))?;
        }
        Ok(pool)
    }

    /// Runs `job` on a worker, unless it would start later than `timeout` from now.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        timeout: Duration,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Shed> {
        let (sender, receiver) = oneshot::channel();
        let run = Box::new(move || {
            if !sender.is_closed() {
                // The submitter may still go away while the job runs.
                let _ = sender.send(job());
            }
        });
        self.enqueue(Job {
            enqueued_at: Instant::now(),
            timeout,
            run,
        })?;
        receiver.await.map_err(|_| Shed)
    }

    /// Returns the number of queued jobs.
    pub(super) fn get_queue_length(&self) -> usize {
        self.shared.queue.lock().jobs.len()
    }

    /// Returns whether the pool is shedding jobs because of sustained delay.
    pub(super) fn is_shedding(&self, now: Instant) -> bool {
        self.shared
            .queue
            .lock()
            .codel
            .as_ref()
            .is_some_and(|codel| codel.is_shedding(now))
    }

    /// Returns whether a job that arrives at `now` would most likely be shed.
    pub(super) fn should_refuse(&self, now: Instant) -> bool {
        let Queue { jobs, codel, .. } = &*self.shared.queue.lock();
        (codel.as_ref().zip(jobs.front()))
            .is_some_and(|(codel, oldest)| codel.should_refuse(now, now - oldest.enqueued_at))
    }

    fn enqueue(&self, job: Job) -> Result<(), Shed> {
        let mut queue = self.shared.queue.lock();
        if queue.jobs.len() >= self.capacity {
            return Err(Shed);
        }
        queue.jobs.push_back(job);
        wake_worker(&self.shared, &mut queue);
        Ok(())
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.shared.queue.lock().is_closed = true;
        self.shared.job_available.notify_all();
    }
}

/// Wakes one worker at a time: a wake-up costs about as much as a search, and the woken worker
/// wakes the next one if jobs remain.
fn wake_worker(shared: &Shared, queue: &mut Queue) {
    if queue.waking_worker_count == 0 && !queue.jobs.is_empty() && shared.job_available.notify_one()
    {
        queue.waking_worker_count += 1;
    }
}

fn run_worker(shared: &Shared) {
    ThreadPriority::Deferrable.apply_to_current_thread();
    let mut queue = shared.queue.lock();
    while !queue.is_closed {
        let Some(job) = queue.jobs.pop_front() else {
            shared.job_available.wait(&mut queue);
            queue.waking_worker_count = queue.waking_worker_count.saturating_sub(1);
            continue;
        };
        let now = Instant::now();
        let delay = now - job.enqueued_at;
        let should_shed = queue
            .codel
            .as_mut()
            .is_some_and(|codel| codel.should_shed(now, delay))
            || delay > job.timeout;
        wake_worker(shared, &mut queue);
        MutexGuard::unlocked(&mut queue, move || {
            if !should_shed {
                (job.run)();
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use futures::future::join_all;
    use futures::poll;

    use super::*;

    const LONG_TIMEOUT: Duration = Duration::from_secs(600);

    #[tokio::test]
    async fn queued_jobs_run_on_all_workers() {
        let pool = Pool::start("test", 4, 16, None).unwrap();
        let barrier = Arc::new(Barrier::new(4));
        let jobs = (0..4).map(|index| {
            let barrier = Arc::clone(&barrier);
            pool.run(LONG_TIMEOUT, move || {
                barrier.wait();
                index
            })
        });
        assert_eq!(join_all(jobs).await, [Ok(0), Ok(1), Ok(2), Ok(3)]);
    }

    #[tokio::test]
    async fn a_full_queue_and_an_expired_timeout_shed_the_job() {
        let pool = Pool::start("test", 1, 1, None).unwrap();
        let barrier = Arc::new(Barrier::new(2));
        let worker_barrier = Arc::clone(&barrier);
        let mut blocking = Box::pin(pool.run(LONG_TIMEOUT, move || {
            worker_barrier.wait();
            worker_barrier.wait();
        }));
        assert!(poll!(&mut blocking).is_pending());
        barrier.wait();
        let mut expired = Box::pin(pool.run(Duration::ZERO, || ()));
        assert!(poll!(&mut expired).is_pending());
        assert_eq!(pool.run(LONG_TIMEOUT, || ()).await, Err(Shed));
        barrier.wait();
        assert_eq!((blocking.await, expired.await), (Ok(()), Err(Shed)));
    }
}
