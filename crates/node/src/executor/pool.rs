//! A pool of worker threads behind one bounded queue.

use std::collections::VecDeque;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use tidegate_scheduler::WorkClass;

/// Work for a pool. It returns `Break` if another worker has replaced its own.
pub(super) type Task = Box<dyn FnOnce() -> ControlFlow<()> + Send>;

struct Shared {
    thread_name: &'static str,
    class: WorkClass,
    capacity: usize,
    /// `None` once the pool is closed.
    tasks: Mutex<Option<VecDeque<Task>>>,
    task_available: Condvar,
}

/// Runs tasks in arrival order. The workers exit when the pool is dropped.
pub(super) struct Pool(pub(super) PoolHandle);

/// Submits tasks to a [`Pool`].
#[derive(Clone)]
pub(super) struct PoolHandle(Arc<Shared>);

impl Pool {
    /// Starts `thread_count` workers. Tasks beyond `capacity` are dropped.
    pub(super) fn start(
        thread_name: &'static str,
        class: WorkClass,
        thread_count: usize,
        capacity: usize,
    ) -> io::Result<Self> {
        let pool = Self(PoolHandle(Arc::new(Shared {
            thread_name,
            class,
            capacity,
            tasks: Mutex::new(Some(VecDeque::new())),
            task_available: Condvar::new(),
        })));
        (0..thread_count).try_for_each(|_| pool.0.start_worker())?;
        Ok(pool)
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        let PoolHandle(shared) = &self.0;
        let _tasks = shared.tasks.lock().take();
        shared.task_available.notify_all();
    }
}

impl PoolHandle {
    pub(super) fn start_worker(&self) -> io::Result<()> {
        let pool = self.clone();
        let run = move || {
            while pool
                .wait_for_task()
                .is_some_and(|task| task().is_continue())
            {}
        };
        self.0.class.spawn_thread(self.0.thread_name, run).map(drop)
    }

    pub(super) fn push_task(&self, task: Task) {
        let mut guard = self.0.tasks.lock();
        if let Some(tasks) = guard.as_mut().filter(|tasks| tasks.len() < self.0.capacity) {
            tasks.push_back(task);
            // A worker that is notified under the lock can be handed the lock before it has a core.
            // The I/O threads would then wait for a thread of a lower priority.
            drop(guard);
            self.0.task_available.notify_one();
        }
    }

    pub(super) fn get_queue_length(&self) -> usize {
        self.0.tasks.lock().as_ref().map_or(0, VecDeque::len)
    }

    /// Returns `None` if the pool is closed.
    fn wait_for_task(&self) -> Option<Task> {
        let mut tasks = self.0.tasks.lock();
        while tasks.as_ref()?.is_empty() {
            self.0.task_available.wait(&mut tasks);
        }
        tasks.as_mut()?.pop_front()
    }
}
