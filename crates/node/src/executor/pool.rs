//! A pool of worker threads behind one bounded queue.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tidegate_core::priority::ThreadPriority;

use super::Arrival;
use super::queue::{Dequeued, Job, JobQueue, run_batch};

struct State {
    jobs: JobQueue,
    /// Workers that have been notified and have not yet taken a job.
    waking_worker_count: usize,
    is_closed: bool,
}

struct Shared {
    state: Mutex<State>,
    job_available: Condvar,
    capacity: usize,
    /// Whether the queue was shedding when its last job left. It spares each arrival the lock.
    was_shedding: AtomicBool,
}

/// Runs jobs in arrival order. The workers exit when the pool is dropped.
pub(super) struct Pool(PoolHandle);

/// Submits jobs to a [`Pool`].
#[derive(Clone)]
pub(super) struct PoolHandle(Arc<Shared>);

impl Pool {
    /// Starts `thread_count` workers that run `jobs` in batches of `time_slice`. Jobs beyond
    /// `capacity` are shed.
    pub(super) fn start(
        name: &str,
        thread_count: usize,
        jobs: JobQueue,
        capacity: usize,
        time_slice: Duration,
    ) -> io::Result<Self> {
        let pool = Self(PoolHandle(Arc::new(Shared {
            state: Mutex::new(State {
                jobs,
                waking_worker_count: 0,
                is_closed: false,
            }),
            job_available: Condvar::new(),
            capacity,
            was_shedding: AtomicBool::new(false),
        })));
        for _ in 0..thread_count {
            let shared = Arc::clone(&pool.get_handle().0);
            thread::Builder::new()
                .name(name.to_owned())
                .spawn(move || shared.run_worker(time_slice))?;
        }
        Ok(pool)
    }

    pub(super) fn get_handle(&self) -> &PoolHandle {
        &self.0
    }

    /// Returns the number of queued jobs.
    pub(super) fn get_queue_length(&self) -> usize {
        self.get_handle().0.state.lock().jobs.get_length()
    }

    /// Returns whether the pool is shedding jobs because of sustained delay.
    pub(super) fn is_shedding(&self, now: Instant) -> bool {
        self.lock_if_shedding()
            .is_some_and(|state| state.jobs.is_shedding(now))
    }

    /// Returns whether a job that arrives at `now` would most likely be shed.
    pub(super) fn should_refuse(&self, now: Instant, arrival: Arrival) -> bool {
        self.lock_if_shedding()
            .is_some_and(|mut state| state.jobs.should_refuse(now, arrival))
    }

    fn lock_if_shedding(&self) -> Option<MutexGuard<'_, State>> {
        let shared = &self.get_handle().0;
        (shared.was_shedding.load(Ordering::Relaxed)).then(|| shared.state.lock())
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        let shared = &self.get_handle().0;
        shared.state.lock().is_closed = true;
        shared.job_available.notify_all();
    }
}

impl PoolHandle {
    /// Queues as many of `jobs` as fit, and sheds the others.
    pub(super) fn push_jobs(&self, jobs: impl IntoIterator<Item = Job>, now: Instant) {
        let mut state = self.0.state.lock();
        let free_count = self.0.capacity - state.jobs.get_length();
        for job in jobs.into_iter().take(free_count) {
            state.jobs.push_job(job, now);
        }
        self.0.wake_worker(&mut state);
    }
}

impl Shared {
    /// Wakes one worker at a time: a wake-up costs about as much as a search, and the woken worker
    /// wakes the next one if jobs remain.
    fn wake_worker(&self, state: &mut State) {
        if state.waking_worker_count == 0
            && state.jobs.get_length() > 0
            && self.job_available.notify_one()
        {
            state.waking_worker_count += 1;
        }
    }

    fn pop_job(&self, now: Instant) -> Option<Dequeued> {
        let mut state = self.state.lock();
        let job = state.jobs.pop_job(now);
        (self.was_shedding).store(state.jobs.is_shedding(now), Ordering::Relaxed);
        self.wake_worker(&mut state);
        job
    }

    fn run_worker(&self, time_slice: Duration) {
        ThreadPriority::Deferrable.apply_to_current_thread();
        let mut state = self.state.lock();
        while !state.is_closed {
            if state.jobs.get_length() == 0 {
                self.job_available.wait(&mut state);
                state.waking_worker_count = state.waking_worker_count.saturating_sub(1);
            } else {
                MutexGuard::unlocked(&mut state, || {
                    run_batch(time_slice, |now| self.pop_job(now));
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use futures::future::try_join_all;
    use tokio::sync::oneshot::Receiver;

    use super::*;

    const LONG_TIMEOUT: Duration = Duration::from_secs(600);

    fn start_pool(thread_count: usize, capacity: usize) -> Pool {
        let jobs = JobQueue::default();
        Pool::start("test", thread_count, jobs, capacity, Duration::ZERO).unwrap()
    }

    fn submit_job<T: Send + 'static>(
        pool: &Pool,
        timeout: Duration,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Receiver<T> {
        let now = Instant::now();
        let (job, receiver) = Job::new(now, now + timeout, read);
        pool.get_handle().push_jobs([job], now);
        receiver
    }

    #[tokio::test]
    async fn queued_jobs_run_on_all_workers() {
        let pool = start_pool(4, 16);
        let barrier = Arc::new(Barrier::new(4));
        let jobs = (0..4).map(|index| {
            let barrier = Arc::clone(&barrier);
            submit_job(&pool, LONG_TIMEOUT, move || {
                barrier.wait();
                index
            })
        });
        assert_eq!(try_join_all(jobs).await.unwrap(), [0, 1, 2, 3]);
    }

    #[tokio::test]
    async fn a_full_queue_and_an_expired_timeout_shed_the_job() {
        let pool = start_pool(1, 1);
        let barrier = Arc::new(Barrier::new(2));
        let worker_barrier = Arc::clone(&barrier);
        let blocking = submit_job(&pool, LONG_TIMEOUT, move || {
            worker_barrier.wait();
            worker_barrier.wait();
        });
        barrier.wait();
        let expired = submit_job(&pool, Duration::ZERO, || ());
        assert!(submit_job(&pool, LONG_TIMEOUT, || ()).await.is_err());
        barrier.wait();
        assert!(blocking.await.is_ok() && expired.await.is_err());
    }
}
