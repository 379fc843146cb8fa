//! The cheap reads that one thread has received.
//!
//! A task runs them after every other runnable task of the thread has had its turn. So the reads of
//! all connections form one batch, and their delay includes the thread's backlog of requests. When
//! the thread falls behind, workers take jobs from the same queue.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::codel::{Arrival, Codel};
use super::pool::PoolHandle;
use super::{BatchContext, Job, TIME_SLICE};

/// Workers start once the oldest job has waited this long after a batch.
pub(super) const MAX_LOCAL_DELAY: Duration = Duration::from_millis(5);
/// A job is shed while this many reads are queued.
const CAPACITY: usize = 8192;

#[derive(Default)]
struct State {
    /// In arrival order, each with its time of arrival.
    jobs: VecDeque<(Instant, Box<dyn Job>)>,
    read_count: usize,
    codel: Codel,
    has_task: bool,
}

impl State {
    /// Returns how long the oldest job has waited, or zero if there is none.
    fn measure_delay(&self, now: Instant) -> Duration {
        (self.jobs.front()).map_or(Duration::ZERO, |(arrived_at, _)| now - *arrived_at)
    }
}

/// The jobs of one thread.
pub(super) struct JobQueue {
    state: Mutex<State>,
    workers: PoolHandle,
    /// Whether a worker has been requested and has not started.
    is_worker_requested: AtomicBool,
}

/// Leaves the jobs to the workers if their task is dropped with its runtime.
struct TaskGuard(Option<Arc<JobQueue>>);

impl Drop for TaskGuard {
    fn drop(&mut self) {
        if let Some(queue) = &self.0 {
            queue.state.lock().has_task = false;
            queue.request_worker();
        }
    }
}

impl JobQueue {
    pub(super) fn new(workers: PoolHandle) -> Arc<Self> {
        Arc::new(Self {
            state: Mutex::default(),
            workers,
            is_worker_requested: AtomicBool::new(false),
        })
    }

    /// Queues `job` for a task on the current runtime.
    pub(super) fn push_job(self: &Arc<Self>, job: Box<dyn Job>) {
        let mut state = self.state.lock();
        if state.read_count >= CAPACITY {
            return;
        }
        state.read_count += job.get_remaining_count();
        state.jobs.push_back((Instant::now(), job));
        if !std::mem::replace(&mut state.has_task, true) {
            drop(state);
            tokio::spawn(run_task(TaskGuard(Some(Arc::clone(self)))));
        }
    }

    /// Returns the number of queued reads if the thread is behind, and otherwise zero.
    pub(super) fn count_delayed_reads(&self, now: Instant) -> usize {
        let state = self.state.lock();
        usize::from(state.measure_delay(now) > MAX_LOCAL_DELAY) * state.read_count
    }

    /// Returns whether jobs are being shed because of sustained delay.
    pub(super) fn is_shedding(&self, now: Instant) -> bool {
        self.state.lock().codel.is_shedding(now)
    }

    /// Returns whether a job that arrives at `now` would most likely be shed.
    pub(super) fn should_refuse(&self, now: Instant, arrival: Arrival) -> bool {
        let state = &mut *self.state.lock();
        state
            .codel
            .should_refuse(now, state.measure_delay(now), arrival)
    }

    /// Returns whether the queue is overloaded although the workers, which all threads share, help.
    pub(super) fn are_workers_overloaded(&self, now: Instant) -> bool {
        self.is_worker_requested.load(Ordering::Relaxed)
            && self.is_shedding(now)
            && self.count_delayed_reads(now) > 0
    }

    /// Runs reads until the queue is empty or one time slice has elapsed, and returns that time.
    fn run_batch(&self) -> Instant {
        let mut started_at = Instant::now();
        let (mut context, slice_end) = (BatchContext::new(started_at), started_at + TIME_SLICE);
        while context.now < slice_end
            && let Some((arrived_at, mut job)) = self.pop_job(&mut context)
        {
            if arrived_at >= started_at {
                (context.views, started_at) = (Default::default(), context.now);
            }
            while job.get_remaining_count() > 0 && context.now < slice_end {
                job.execute_next(&mut context);
                context.now = Instant::now();
            }
            if job.get_remaining_count() > 0 {
                let mut state = self.state.lock();
                state.read_count += job.get_remaining_count();
                state.jobs.push_front((arrived_at, job));
            }
        }
        context.now
    }

    fn pop_job(&self, context: &mut BatchContext) -> Option<(Instant, Box<dyn Job>)> {
        let mut state = self.state.lock();
        let (arrived_at, job) = state.jobs.pop_front()?;
        state.read_count -= job.get_remaining_count();
        context.should_shed = (state.codel).should_shed(context.now, context.now - arrived_at);
        Some((arrived_at, job))
    }

    /// Requests one worker at a time, since a wake-up costs about as much as a search. Each requests
    /// the next while jobs remain.
    fn request_worker(self: &Arc<Self>) {
        if self.state.lock().jobs.is_empty()
            || self.is_worker_requested.swap(true, Ordering::SeqCst)
        {
            return;
        }
        let queue = Arc::clone(self);
        self.workers.push_task(Box::new(move || {
            queue.is_worker_requested.store(false, Ordering::SeqCst);
            queue.request_worker_if_behind(Instant::now());
            queue.run_batch();
            queue.request_worker();
            ControlFlow::Continue(())
        }));
    }

    fn request_worker_if_behind(self: &Arc<Self>, now: Instant) {
        if self.count_delayed_reads(now) > 0 {
            self.request_worker();
        }
    }
}

async fn run_task(mut guard: TaskGuard) {
    while let Some(queue) = &guard.0 {
        queue.request_worker_if_behind(queue.run_batch());
        let is_finished = |queue: &mut Arc<JobQueue>| {
            let mut state = queue.state.lock();
            state.has_task = !state.jobs.is_empty();
            !state.has_task
        };
        if guard.0.take_if(is_finished).is_none() {
            tokio::task::yield_now().await;
        }
    }
}
