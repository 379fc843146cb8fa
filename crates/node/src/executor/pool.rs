//! A pool of worker threads behind one [`FairQueue`].
//!
//! A worker sleeps only while the queue is empty or the pool has its most *active* workers: those that
//! neither sleep nor wait for the disk. The one that wakes is the one that ran last, because its memory
//! is still in the CPU's caches.

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tidegate_scheduler::WorkClass;

use super::fair_queue::{Demand, FairQueue};
use super::{Arrival, Flow};

/// Work for a pool, which is told whether it has waited too long in a standing queue. It returns
/// `Break` if another worker has replaced its own. Dropping it sheds its reads.
pub(super) type Task = Box<dyn FnOnce(bool) -> ControlFlow<()> + Send>;

struct State {
    tasks: FairQueue<Task>,
    idle_workers: Vec<Thread>,
    /// The workers that have not been started, because no task has needed them.
    spare_worker_count: usize,
    active_count: usize,
    is_closed: bool,
}

struct Shared {
    thread_name: &'static str,
    class: WorkClass,
    max_active_count: usize,
    state: Mutex<State>,
}

/// Runs tasks. The workers exit when it is dropped.
pub(super) struct Pool(pub(super) PoolHandle);

/// Submits tasks to a [`Pool`].
#[derive(Clone)]
pub(super) struct PoolHandle(Arc<Shared>);

impl Pool {
    /// Starts `worker_count` workers for `tasks`. Up to `spare_worker_count` more take the place of
    /// those that [wait for the disk](PoolHandle::run_disk_wait).
    pub(super) fn start(
        thread_name: &'static str,
        class: WorkClass,
        worker_count: usize,
        spare_worker_count: usize,
        tasks: FairQueue<Task>,
    ) -> io::Result<Self> {
        let pool = Self(PoolHandle(Arc::new(Shared {
            thread_name,
            class,
            // Otherwise the number of threads is the limit, and a long read does not count.
            max_active_count: match spare_worker_count {
                0 => usize::MAX,
                _ => worker_count,
            },
            state: Mutex::new(State {
                tasks,
                idle_workers: Vec::new(),
                spare_worker_count,
                active_count: 0,
                is_closed: false,
            }),
        })));
        (0..worker_count).try_for_each(|_| pool.0.start_worker())?;
        Ok(pool)
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        let PoolHandle(shared) = &self.0;
        let mut state = shared.state.lock();
        state.is_closed = true;
        state.idle_workers.iter().for_each(Thread::unpark);
        while let Some(task) = state.tasks.pop(Instant::now()) {
            MutexGuard::unlocked(&mut state, || drop(task));
        }
    }
}

impl PoolHandle {
    pub(super) fn start_worker(&self) -> io::Result<()> {
        let pool = self.clone();
        let run = move || {
            pool.0.state.lock().active_count += 1;
            while let Some((task, should_shed)) = pool.wait_for_task()
                && task(should_shed).is_continue()
            {}
            pool.0.state.lock().active_count -= 1;
        };
        self.0.class.spawn_thread(self.0.thread_name, run).map(drop)
    }

    pub(super) fn push_task(&self, task: Task, demand: Demand) {
        let mut state = self.0.state.lock();
        if state.is_closed {
            return;
        }
        let _shed_task = state.tasks.push(task, demand);
        self.wake_worker(state);
    }

    /// Runs `wait`, during which the calling worker uses no core, so that another may run tasks.
    pub(super) fn run_disk_wait(&self, wait: impl FnOnce()) {
        let mut state = self.0.state.lock();
        state.active_count -= 1;
        self.wake_worker(state);
        wait();
        self.0.state.lock().active_count += 1;
    }

    /// Makes another worker active, if there is a task and a core for it.
    fn wake_worker(&self, mut state: MutexGuard<'_, State>) {
        if state.tasks.is_empty() || state.active_count >= self.0.max_active_count {
            return;
        }
        let idle_worker = state.idle_workers.pop();
        state.active_count += usize::from(idle_worker.is_some());
        let needs_worker = idle_worker.is_none() && state.spare_worker_count > 0;
        state.spare_worker_count -= usize::from(needs_worker);
        // A worker that wakes under the lock can be handed the lock before it has a core. The I/O
        // threads would then wait for a thread of a lower priority.
        drop(state);
        idle_worker.inspect(Thread::unpark);
        if needs_worker && self.start_worker().is_err() {
            self.0.state.lock().spare_worker_count += 1;
        }
    }

    /// See [`FairQueue::count_delayed_reads`].
    pub(super) fn count_delayed_reads(&self, now: Instant, min_delay: Duration) -> usize {
        let state = self.0.state.lock();
        state.tasks.count_delayed_reads(now, min_delay)
    }

    /// See [`FairQueue::should_refuse`].
    pub(super) fn should_refuse(&self, flow: Flow, arrival: Arrival) -> bool {
        let mut state = self.0.state.lock();
        state.tasks.should_refuse(flow, Instant::now(), arrival)
    }

    /// See [`FairQueue::is_shedding`].
    pub(super) fn is_shedding(&self, now: Instant) -> bool {
        self.0.state.lock().tasks.is_shedding(now)
    }

    /// Returns `None` if the pool is closed.
    fn wait_for_task(&self) -> Option<(Task, bool)> {
        let mut state = self.0.state.lock();
        while !state.is_closed {
            if state.active_count <= self.0.max_active_count
                && let Some(task) = state.tasks.pop(Instant::now())
            {
                return Some(task);
            }
            let worker = thread::current();
            let worker_id = worker.id();
            state.idle_workers.push(worker);
            state.active_count -= 1;
            MutexGuard::unlocked(&mut state, thread::park);
            // A thread can wake without a call of `wake_worker`.
            let idle_count = state.idle_workers.len();
            state.idle_workers.retain(|other| other.id() != worker_id);
            state.active_count += idle_count - state.idle_workers.len();
        }
        None
    }
}
