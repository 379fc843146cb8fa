//! A pool of worker threads behind one bounded queue.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;
use std::{io, thread};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tidegate_core::priority::ThreadPriority;

use super::long_reads::{LongRead, LongReads};
use super::queue::JobQueue;
use super::{Arrival, BatchContext, Job};

struct State {
    jobs: JobQueue,
    /// Workers that have been notified and have not yet taken a job.
    waking_worker_count: usize,
    is_closed: bool,
}

struct Shared {
    /// Present in the pool of expensive reads.
    long_reads: Option<LongReads>,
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
    /// Starts `thread_count` workers. Jobs are shed while `capacity` reads are queued.
    pub(super) fn start(
        long_reads: Option<LongReads>,
        thread_count: usize,
        capacity: usize,
    ) -> io::Result<Self> {
        let pool = Self(PoolHandle(Arc::new(Shared {
            long_reads,
            state: Mutex::new(State {
                jobs: JobQueue::default(),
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

    /// Returns the number of queued reads.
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
        let name = match self.0.long_reads {
            None => "read",
            Some(_) => "read-expensive",
        };
        // A replacement inherits the priority of the worker that starts it.
        let has_priority = thread::current().name() == Some(name);
        let pool = self.clone();
        let run = move || {
            if !has_priority {
                ThreadPriority::Deferrable.apply_to_current_thread();
            }
            while let Some((mut job, mut context)) = pool.0.wait_for_job() {
                while job.get_remaining_count() > 0 {
                    context.execute_next(&mut *job);
                }
                if context.has_left_pool {
                    return;
                }
            }
        };
        thread::Builder::new()
            .name(name.to_owned())
            .spawn(run)
            .map(drop)
    }

    /// Replaces the calling worker, whose job becomes a long read of `collection_hash`.
    pub(super) fn leave(&self, collection_hash: u64) -> Option<LongRead> {
        (self.0.long_reads.as_ref()?).enter(collection_hash, || self.start_worker())
    }

    /// Queues as many of `jobs` as fit. The others are dropped, after the lock is released.
    pub(super) fn push_jobs(&self, mut jobs: impl Iterator<Item = Box<dyn Job>>) {
        let (mut state, now) = (self.0.state.lock(), Instant::now());
        while state.jobs.get_length() < self.0.capacity
            && let Some(job) = jobs.next()
        {
            state.jobs.push_job(job, now);
        }
        self.0.wake_worker(&mut state);
    }
}

impl Shared {
    /// Takes the next job, which is a batch of its own. Returns `None` if the pool is closed.
    fn wait_for_job(&self) -> Option<(Box<dyn Job>, BatchContext)> {
        let mut state = self.state.lock();
        while !state.is_closed {
            let mut context = BatchContext::new(Instant::now());
            if let Some((_, job)) = state.jobs.pop_job(&mut context) {
                (self.was_shedding).store(state.jobs.is_shedding(context.now), Ordering::Relaxed);
                self.wake_worker(&mut state);
                return Some((job, context));
            }
            self.job_available.wait(&mut state);
            state.waking_worker_count = state.waking_worker_count.saturating_sub(1);
        }
        None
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
}
