//! A pool of worker threads behind one bounded queue.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tidegate_core::priority::ThreadPriority;

use super::job::Job;
use super::long_reads::{LongRead, LongReads};
use super::queue::{Dequeued, JobQueue, run_batch};
use super::{Arrival, TIME_SLICE};

struct State {
    jobs: JobQueue,
    /// Workers that have been notified and have not yet taken a job.
    waking_worker_count: usize,
    is_closed: bool,
}

/// The reads that a pool runs.
pub(super) enum PoolClass {
    /// Those that take longer than a time slice start again in `expensive_pool`.
    Cheap { expensive_pool: PoolHandle },
    /// Those that take longer than a time slice take turns.
    Expensive(Box<LongReads>),
}

struct Shared {
    class: PoolClass,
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
    /// Starts `thread_count` workers. Jobs beyond `capacity` are shed.
    pub(super) fn start(
        class: PoolClass,
        thread_count: usize,
        capacity: usize,
    ) -> io::Result<Self> {
        let jobs = match class {
            PoolClass::Cheap { .. } => JobQueue::with_codel(),
            PoolClass::Expensive(_) => JobQueue::default(),
        };
        let pool = Self(PoolHandle(Arc::new(Shared {
            class,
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
            pool.get_handle().start_worker()?;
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
    fn start_worker(&self) -> io::Result<()> {
        let (name, time_slice) = match self.0.class {
            PoolClass::Cheap { .. } => ("read", TIME_SLICE),
            PoolClass::Expensive(_) => ("read-expensive", Duration::ZERO),
        };
        // A replacement inherits the priority of the worker that starts it.
        let has_priority = thread::current().name() == Some(name);
        let pool = self.clone();
        let run = move || {
            if !has_priority {
                ThreadPriority::Deferrable.apply_to_current_thread();
            }
            while pool.0.wait_for_job()
                && !run_batch(time_slice, pool.get_expensive_pool(), |now| {
                    pool.0.pop_job(now)
                })
            {}
        };
        thread::Builder::new()
            .name(name.to_owned())
            .spawn(run)
            .map(drop)
    }

    pub(super) fn get_expensive_pool(&self) -> &Self {
        match &self.0.class {
            PoolClass::Cheap { expensive_pool } => expensive_pool,
            PoolClass::Expensive(_) => self,
        }
    }

    /// Replaces the calling worker, whose job becomes a long read of `collection_hash`.
    pub(super) fn leave(&self, collection_hash: u64) -> Option<LongRead> {
        let PoolClass::Expensive(long_reads) = &self.0.class else {
            return None;
        };
        long_reads.enter(collection_hash, || self.start_worker())
    }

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
    /// Waits until a job is queued. Returns false if the pool is closed.
    fn wait_for_job(&self) -> bool {
        let mut state = self.state.lock();
        while !state.is_closed && state.jobs.get_length() == 0 {
            self.job_available.wait(&mut state);
            state.waking_worker_count = state.waking_worker_count.saturating_sub(1);
        }
        !state.is_closed
    }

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
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use futures::future::try_join_all;
    use tokio::sync::oneshot::Receiver;

    use super::*;
    use crate::executor::Shed;
    use crate::executor::tests::create_schedule;

    const LONG_TIMEOUT: Duration = Duration::from_secs(600);

    fn start_pool(thread_count: usize, capacity: usize) -> Pool {
        let class = PoolClass::Expensive(Box::new(LongReads::new(thread_count)));
        Pool::start(class, thread_count, capacity).unwrap()
    }

    fn submit_job<T: Send + 'static>(
        pool: &Pool,
        timeout: Duration,
        read: impl Fn() -> T + Send + Sync + 'static,
    ) -> Receiver<Result<T, Shed>> {
        let now = Instant::now();
        let (job, receiver) = Job::new(create_schedule(true, timeout), read);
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
        assert_eq!(try_join_all(jobs).await.unwrap(), [0, 1, 2, 3].map(Ok));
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
        assert_eq!(blocking.await, Ok(Ok(())));
        assert_eq!(expired.await, Ok(Err(Shed::Overloaded)));
    }
}
