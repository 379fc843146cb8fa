//! The reads that an I/O thread runs itself.
//!
//! A task runs them after every other runnable task of the thread has had its turn. So the reads of
//! all connections form one batch, and their delay includes the thread's backlog of requests.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::pool::PoolHandle;
use super::queue::JobQueue;
use super::{Arrival, BatchContext, Job, TIME_SLICE};

/// After a batch, the remaining reads move to the pool if the oldest has waited this long.
pub(super) const MAX_LOCAL_DELAY: Duration = Duration::from_millis(5);

/// The queue of one thread with a single-threaded runtime. Only that thread may use it.
#[derive(Default)]
pub(super) struct LocalQueue(Arc<Mutex<JobQueue>>);

/// The state of the task that runs the jobs. It exists while there are any.
struct Runner {
    queue: Arc<Mutex<JobQueue>>,
    pool: PoolHandle,
}

impl LocalQueue {
    /// Queues `job`. It moves to `pool` if this thread falls behind.
    pub(super) fn push_job(&self, job: Box<dyn Job>, pool: &PoolHandle) {
        self.0.lock().push_job(job, Instant::now());
        if Arc::strong_count(&self.0) == 1 {
            let (queue, pool) = (Arc::clone(&self.0), pool.clone());
            tokio::spawn(Runner { queue, pool }.run());
        }
    }

    /// Returns whether a job that arrives at `now` would most likely be shed.
    pub(super) fn should_refuse(&self, now: Instant, arrival: Arrival) -> bool {
        self.0.lock().should_refuse(now, arrival)
    }
}

impl Runner {
    async fn run(self) {
        while let Some(now) = self.run_batch()
            && self.queue.lock().measure_delay(now) <= MAX_LOCAL_DELAY
        {
            tokio::task::yield_now().await;
        }
    }

    /// Runs reads for one time slice, and returns its end. Returns `None` if the queue empties first.
    fn run_batch(&self) -> Option<Instant> {
        let mut context = BatchContext::new(Instant::now());
        let slice_end = context.now + TIME_SLICE;
        while context.now < slice_end {
            let (enqueued_at, mut job) = self.queue.lock().pop_job(&mut context)?;
            while job.get_remaining_count() > 0 && context.now < slice_end {
                context.execute_next(&mut *job);
            }
            if job.get_remaining_count() > 0 {
                self.queue.lock().requeue_job(job, enqueued_at);
            }
        }
        Some(context.now)
    }
}

impl Drop for Runner {
    fn drop(&mut self) {
        if self.queue.lock().get_length() > 0 {
            let jobs = self.queue.lock().take_jobs();
            self.pool.push_jobs(jobs);
        }
    }
}
