//! The threads of interactive reads that wait for the disk.
//!
//! A read keeps its thread while it waits, so there are several for each core. They start on demand,
//! and the one that ran last takes the next read, because its memory is still in the CPU's caches.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Instant;

use parking_lot::Mutex;
use tidegate_scheduler::WorkClass;

use super::codel::Codel;
use super::{BatchContext, Job};

const THREADS_PER_CORE: usize = 4;
/// Fewer threads would leave a disk's queue short.
const MIN_THREAD_LIMIT: usize = 32;
const QUEUE_CAPACITY: usize = 4096;

/// A job, and whether it has waited too long in a standing queue.
type Task = (Box<dyn Job>, bool);

#[derive(Default)]
struct State {
    /// Each job with the time of its arrival.
    jobs: VecDeque<(Box<dyn Job>, Instant)>,
    codel: Codel,
    idle_threads: Vec<SyncSender<Option<Task>>>,
    thread_count: usize,
    is_closed: bool,
}

impl State {
    fn take_task(&mut self) -> Option<Task> {
        let ((job, arrived_at), now) = (self.jobs.pop_front()?, Instant::now());
        Some((job, self.codel.should_shed(now, now - arrived_at)))
    }
}

/// Runs jobs of one read each. The threads exit when it is dropped.
pub(super) struct DiskPool {
    thread_limit: usize,
    state: Arc<Mutex<State>>,
}

impl DiskPool {
    pub(super) fn new(core_count: usize) -> Self {
        Self {
            thread_limit: MIN_THREAD_LIMIT.max(THREADS_PER_CORE * core_count),
            state: Arc::default(),
        }
    }

    /// Drops `job`, which sheds its read, if the queue is full.
    pub(super) fn push_job(&self, job: Box<dyn Job>) {
        let mut state = self.state.lock();
        if state.jobs.len() == QUEUE_CAPACITY {
            return;
        }
        state.jobs.push_back((job, Instant::now()));
        if let Some(thread) = state.idle_threads.pop() {
            let task = state.take_task();
            drop(state);
            thread.send(task).expect("an idle thread waits for a task");
        } else if state.thread_count < self.thread_limit {
            let shared = Arc::clone(&self.state);
            match WorkClass::Interactive.spawn_thread("read-disk", move || run_worker(&shared)) {
                Ok(_) => state.thread_count += 1,
                Err(_) if state.thread_count == 0 => state.jobs.clear(),
                Err(_) => {}
            }
        }
    }

    pub(super) fn get_queue_length(&self) -> usize {
        self.state.lock().jobs.len()
    }
}

impl Drop for DiskPool {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        for thread in state.idle_threads.drain(..) {
            let _ = thread.send(None);
        }
    }
}

fn run_worker(state: &Mutex<State>) {
    let (sender, receiver) = sync_channel(1);
    let wait_for_task = || {
        let mut state = state.lock();
        if state.is_closed || !state.jobs.is_empty() {
            return state.take_task();
        }
        state.idle_threads.push(sender.clone());
        drop(state);
        receiver.recv().ok()?
    };
    while let Some((mut job, should_shed)) = wait_for_task() {
        let mut context = BatchContext {
            should_shed,
            may_wait_for_disk: true,
            ..BatchContext::new(Instant::now())
        };
        job.execute_next(&mut context);
    }
}
