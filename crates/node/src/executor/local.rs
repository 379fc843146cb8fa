//! The reads that an I/O thread runs itself.
//!
//! A task runs them after every other runnable task of the thread has had its turn. So the reads of
//! all connections form one batch, and their delay includes the thread's backlog of requests.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::task::JoinHandle;

use super::job::Job;
use super::pool::PoolHandle;
use super::queue::{JobQueue, run_batch};
use super::{Arrival, TIME_SLICE};

/// After a batch, the remaining reads move to the pool if the oldest has waited this long.
pub(super) const MAX_LOCAL_DELAY: Duration = Duration::from_millis(5);

struct State {
    jobs: JobQueue,
    runner: Option<JoinHandle<()>>,
}

/// The queue of one thread with a single-threaded runtime. Only that thread may use it.
pub(super) struct LocalQueue(Arc<Mutex<State>>);

impl Default for LocalQueue {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(State {
            jobs: JobQueue::with_codel(),
            runner: None,
        })))
    }
}

impl LocalQueue {
    /// Queues `job`. It moves to `pool` if this thread falls behind.
    pub(super) fn push_job(&self, job: Job, now: Instant, pool: &PoolHandle) {
        let mut state = self.0.lock();
        state.jobs.push_job(job, now);
        if state.runner.as_ref().is_none_or(JoinHandle::is_finished) {
            state.runner = Some(tokio::spawn(run_jobs(self.0.clone(), pool.clone())));
        }
    }

    /// Returns whether a job that arrives at `now` would most likely be shed.
    pub(super) fn should_refuse(&self, now: Instant, arrival: Arrival) -> bool {
        self.0.lock().jobs.should_refuse(now, arrival)
    }
}

async fn run_jobs(state: Arc<Mutex<State>>, pool: PoolHandle) {
    loop {
        run_batch(TIME_SLICE, pool.get_expensive_pool(), |now| {
            state.lock().jobs.pop_job(now)
        });
        {
            let (jobs, now) = (&mut state.lock().jobs, Instant::now());
            if jobs.measure_delay(now) > MAX_LOCAL_DELAY {
                pool.push_jobs(jobs.drain_jobs(), now);
            }
            if jobs.get_length() == 0 {
                return;
            }
        }
        tokio::task::yield_now().await;
    }
}
