//! Chooses the thread on which an admitted read runs, and sheds reads under overload.
//!
//! A cheap read queues on the I/O thread that received it, which runs its reads in batches. Those
//! that it does not reach in time move to a pool. Every queue sheds by the rule in [`codel`], and
//! while one does, new searches are refused before any work is spent on them.

mod codel;
mod local;
mod pool;
mod queue;
mod throttle;

use std::io;
use std::time::{Duration, Instant};

use futures::TryFutureExt;
use thread_local::ThreadLocal;
use tokio::runtime::{Handle, RuntimeFlavor};

pub use self::codel::Arrival;
use self::local::LocalQueue;
use self::pool::Pool;
use self::queue::{Job, JobQueue};
pub(crate) use self::throttle::Throttle;

const CHEAP_QUEUE_CAPACITY: usize = 8192;
const EXPENSIVE_QUEUE_CAPACITY: usize = 1024;
/// A read may queue for this long even if it has used up its timeout in the gate.
const MIN_QUEUE_TIMEOUT: Duration = Duration::from_millis(100);
/// A batch of cheap reads ends after this time, so that responses leave and writes are read.
const TIME_SLICE: Duration = Duration::from_millis(2);

/// The read was not run because the node is overloaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Shed;

/// Runs reads on their I/O threads or on worker threads.
pub(crate) struct Executor {
    local_queues: ThreadLocal<LocalQueue>,
    cheap_pool: Pool,
    /// Separate, so that exact scans do not delay ordinary searches.
    expensive_pool: Pool,
}

impl Executor {
    /// Starts `thread_count` workers for each class of read.
    pub(crate) fn start(thread_count: usize) -> io::Result<Self> {
        Ok(Self {
            local_queues: ThreadLocal::new(),
            cheap_pool: Pool::start(
                "read",
                thread_count,
                JobQueue::with_codel(),
                CHEAP_QUEUE_CAPACITY,
                TIME_SLICE,
            )?,
            expensive_pool: Pool::start(
                "read-expensive",
                thread_count,
                JobQueue::default(),
                EXPENSIVE_QUEUE_CAPACITY,
                Duration::ZERO,
            )?,
        })
    }

    /// Queues `read`, and returns the future of its output. The read is shed if it cannot start by
    /// `deadline` or the node is overloaded.
    pub(crate) fn run<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        is_expensive: bool,
        deadline: Instant,
        read: F,
    ) -> impl Future<Output = Result<T, Shed>> + use<T, F> {
        let now = Instant::now();
        let (job, output) = Job::new(now, deadline.max(now + MIN_QUEUE_TIMEOUT), read);
        let cheap_pool = self.cheap_pool.get_handle();
        if is_expensive {
            self.expensive_pool.get_handle().push_jobs([job], now);
        } else if Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread {
            (self.local_queues.get_or_default()).push_job(job, now, cheap_pool);
        } else {
            cheap_pool.push_jobs([job], now);
        }
        output.map_err(|_| Shed)
    }

    /// Returns the number of reads that wait for a worker.
    pub(crate) fn get_queue_length(&self) -> usize {
        self.cheap_pool.get_queue_length() + self.expensive_pool.get_queue_length()
    }

    /// Returns whether to shed a new ordinary read at once, because the calling I/O thread or the
    /// pool is overloaded.
    pub(crate) fn should_refuse_read(&self, arrival: Arrival) -> bool {
        let now = Instant::now();
        (self.local_queues.get()).is_some_and(|queue| queue.should_refuse(now, arrival))
            || self.cheap_pool.should_refuse(now, arrival)
    }

    /// Returns whether ordinary reads are being shed.
    pub(crate) fn is_overloaded(&self) -> bool {
        self.cheap_pool.is_shedding(Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use futures::future::try_join_all;

    use super::*;

    const LONG_TIMEOUT: Duration = Duration::from_secs(600);

    #[tokio::test]
    async fn reads_that_their_thread_does_not_reach_in_time_move_to_the_pool() {
        let executor = Executor::start(1).unwrap();
        let run = || {
            executor.run(false, Instant::now() + LONG_TIMEOUT, || {
                thread::sleep(2 * local::MAX_LOCAL_DELAY);
                thread::current().id()
            })
        };
        let io_thread = thread::current().id();
        let threads = try_join_all([run(), run()]).await.unwrap();
        assert_eq!(threads[0], io_thread);
        assert_ne!(threads[1], io_thread);
        assert_eq!(run().await, Ok(io_thread));
    }

    #[tokio::test]
    async fn reads_are_refused_while_other_tasks_keep_the_thread_busy() {
        const TASK_DURATION: Duration = Duration::from_millis(20);
        let executor = Executor::start(1).unwrap();
        let run = || executor.run(false, Instant::now() + LONG_TIMEOUT, || ());
        assert!(!executor.should_refuse_read(Arrival::Framed));
        let mut is_refused = false;
        for _ in 0..100 {
            let output = run();
            thread::sleep(TASK_DURATION);
            is_refused = executor.should_refuse_read(Arrival::Framed);
            let _ = output.await;
            if is_refused {
                break;
            }
        }
        assert!(is_refused);
        // The queue is empty now.
        assert!(!executor.should_refuse_read(Arrival::Framed));
    }
}
