//! Chooses the thread on which an admitted read runs, and sheds reads under overload.
//!
//! A cheap read queues on the I/O thread that received it, which runs its reads in batches. Those
//! that it does not reach in time move to a pool. Every queue sheds by the rule in [`codel`], and
//! while one does, new searches are refused before any work is spent on them.
//!
//! No read keeps a thread from the others for much more than a time slice: a cheap one then starts
//! again as an expensive one, and an expensive one joins the [`long_reads`].

mod codel;
mod job;
mod local;
mod long_reads;
mod pool;
mod queue;
mod throttle;

use std::io;
use std::time::{Duration, Instant};

use futures::FutureExt;
use thread_local::ThreadLocal;
use tokio::runtime::{Handle, RuntimeFlavor};

pub use self::codel::Arrival;
use self::job::Job;
use self::local::LocalQueue;
use self::long_reads::LongReads;
use self::pool::{Pool, PoolClass};
pub(crate) use self::throttle::Throttle;

const CHEAP_QUEUE_CAPACITY: usize = 8192;
const EXPENSIVE_QUEUE_CAPACITY: usize = 1024;
/// A read may queue and run for this long even if it has used up its timeout in the gate.
const MIN_TIMEOUT: Duration = Duration::from_millis(100);
/// A batch of cheap reads ends after this time, so that responses leave and writes are read.
const TIME_SLICE: Duration = Duration::from_millis(2);

/// Why a read has no output.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shed {
    /// The node had no time to start it.
    Overloaded,
    /// It was still running at its deadline.
    TimedOut,
}

/// What the executor knows of a read.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReadSchedule {
    /// Whether the read is expected to delay the other requests of an I/O thread.
    pub(crate) is_expensive: bool,
    /// The read is shed if it has not started by then.
    pub(crate) deadline: Instant,
    /// Whether it is also cancelled if it is running then.
    pub(crate) is_deadline_strict: bool,
    /// Identifies the collection, whose long reads share one turn.
    pub(crate) collection_hash: u64,
}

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
        let class = PoolClass::Expensive(Box::new(LongReads::new(thread_count)));
        let expensive_pool = Pool::start(class, thread_count, EXPENSIVE_QUEUE_CAPACITY)?;
        let class = PoolClass::Cheap {
            expensive_pool: expensive_pool.get_handle().clone(),
        };
        Ok(Self {
            local_queues: ThreadLocal::new(),
            cheap_pool: Pool::start(class, thread_count, CHEAP_QUEUE_CAPACITY)?,
            expensive_pool,
        })
    }

    /// Queues `read`, and returns the future of its output. Dropping the future cancels the read.
    pub(crate) fn run<T: Send + 'static, F: Fn() -> T + Send + Sync + 'static>(
        &self,
        mut schedule: ReadSchedule,
        read: F,
    ) -> impl Future<Output = Result<T, Shed>> + use<T, F> {
        let now = Instant::now();
        schedule.deadline = schedule.deadline.max(now + MIN_TIMEOUT);
        let (job, output) = Job::new(schedule, read);
        let cheap_pool = self.cheap_pool.get_handle();
        if schedule.is_expensive {
            self.expensive_pool.get_handle().push_jobs([job], now);
        } else if Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread {
            (self.local_queues.get_or_default()).push_job(job, now, cheap_pool);
        } else {
            cheap_pool.push_jobs([job], now);
        }
        output.map(|result| result.unwrap_or(Err(Shed::Overloaded)))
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
    use tidegate_core::preemption::yield_thread;
    use tokio::sync::mpsc;

    use super::*;

    const LONG_TIMEOUT: Duration = Duration::from_secs(600);

    pub(super) fn create_schedule(is_expensive: bool, timeout: Duration) -> ReadSchedule {
        ReadSchedule {
            is_expensive,
            deadline: Instant::now() + timeout,
            is_deadline_strict: true,
            collection_hash: 0,
        }
    }

    fn run_until_cancelled() {
        while yield_thread().is_ok() {
            thread::sleep(TIME_SLICE / 4);
        }
    }

    /// Returns whether several time slices passed without a cancellation.
    fn run_for_several_slices() -> bool {
        (0..4).all(|_| {
            thread::sleep(TIME_SLICE);
            yield_thread().is_ok()
        })
    }

    #[tokio::test]
    async fn endless_reads_block_no_others_and_stop_when_their_callers_leave() {
        let executor = Executor::start(1).unwrap();
        let schedule = create_schedule(true, LONG_TIMEOUT);
        let (sender, mut receiver) = mpsc::channel::<()>(1);
        let endless_reads = Vec::from_iter(vec![sender; 8].into_iter().map(|sender| {
            executor.run(schedule, move || {
                let _sender = &sender;
                run_until_cancelled();
            })
        }));
        for collection_hash in [0, 1] {
            let schedule = ReadSchedule {
                collection_hash,
                ..schedule
            };
            assert_eq!(
                executor.run(schedule, run_for_several_slices).await,
                Ok(true)
            );
        }
        drop(endless_reads);
        assert_eq!(receiver.recv().await, None);
    }

    #[tokio::test]
    async fn a_running_read_stops_at_its_deadline() {
        let executor = Executor::start(1).unwrap();
        let schedule = create_schedule(true, Duration::from_secs(1));
        assert_eq!(
            executor.run(schedule, run_until_cancelled).await,
            Err(Shed::TimedOut)
        );
    }

    #[tokio::test]
    async fn a_long_read_that_was_classed_as_cheap_starts_again_on_a_worker() {
        let executor = Executor::start(1).unwrap();
        let io_thread = thread::current().id();
        let read = move || {
            (
                run_for_several_slices(),
                thread::current().id() == io_thread,
            )
        };
        let output = executor
            .run(create_schedule(false, LONG_TIMEOUT), read)
            .await;
        assert_eq!(output, Ok((true, false)));
    }

    #[tokio::test]
    async fn reads_that_their_thread_does_not_reach_in_time_move_to_the_pool() {
        let executor = Executor::start(1).unwrap();
        let run = || {
            executor.run(create_schedule(false, LONG_TIMEOUT), || {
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
        let run = || executor.run(create_schedule(false, LONG_TIMEOUT), || ());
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
