//! Chooses the thread on which an admitted read runs, and sheds reads under overload.
//!
//! A cheap read joins the [`queue`] of the thread that received it, which runs its reads in batches.
//! That queue sheds by the rule in [`codel`], and while it does, new searches are refused before any
//! work is spent on them.
//!
//! No read keeps a thread from the others for much more than a time slice: a cheap one then starts
//! again as an expensive one, and an expensive one joins the [`long_reads`].

mod codel;
mod job;
mod long_reads;
mod pool;
mod preemption;
mod queue;
mod throttle;
mod view_cache;

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use thread_local::ThreadLocal;
use tidegate_core::priority::ThreadPriority::{self, Bulk, Deferrable, Idle};
use tidegate_core::{Error, Result};
use tokio::sync::oneshot;

pub(crate) use self::codel::Arrival;
use self::job::SingleRead;
pub(crate) use self::job::{BatchContext, Job};
use self::long_reads::LongReads;
use self::pool::Pool;
use self::preemption::{ExpensiveRead, run_preemptibly};
pub(crate) use self::preemption::{end_cheap_time_slice, run_for_time_slice};
use self::queue::JobQueue;
pub(crate) use self::throttle::Throttle;
pub(crate) use self::view_cache::{ViewCache, ViewOrigin};
use crate::counters::Counter;

const SHED_RETRY_AFTER_MS: std::ops::Range<u32> = 20..100;
const EXPENSIVE_QUEUE_CAPACITY: usize = 1024;
const BULK_QUEUE_CAPACITY: usize = 8192;
/// A read may queue and run for this long even if it has used up its timeout in the gate.
const MIN_TIMEOUT: Duration = Duration::from_millis(100);
/// The same for a bulk read without a strict deadline, whose worker can wait long for a core.
const MIN_BULK_TIMEOUT: Duration = Duration::from_secs(1);
/// A batch of cheap reads ends after this time, so that responses leave and writes are read.
const TIME_SLICE: Duration = Duration::from_millis(2);
/// From this rate, ordinary reads need a tenth of a core and must find idle ones.
const MIN_BUSY_READS_PER_SECOND: u32 = 1000;

/// Why a read has no output.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shed {
    /// The node had no time to start it.
    Overloaded,
    /// It was still running at its deadline.
    TimedOut,
}

/// What the executor knows of an expensive read.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReadSchedule {
    /// The read is shed if it has not started by then.
    pub(crate) deadline: Instant,
    /// Whether it is also cancelled if it is running then.
    pub(crate) is_deadline_strict: bool,
    /// Identifies the collection, whose long reads share one turn.
    pub(crate) collection_hash: u64,
    pub(crate) request_bytes: usize,
    /// Whether it is a subquery of a large batch.
    pub(crate) is_bulk: bool,
}

/// Runs reads on their I/O threads or on worker threads.
pub(crate) struct Executor {
    node_id: String,
    pub(crate) thread_count: usize,
    pub(crate) shed_reads: Counter,
    /// The smoothed rate of admitted reads.
    pub(crate) reads_per_second: AtomicU32,
    /// The subqueries of single unfiltered searches that have arrived, and their smoothed rate.
    pub(crate) ordinary_subqueries: Counter,
    pub(crate) ordinary_subqueries_per_second: AtomicU32,
    /// On a log node, the highest rate of admitted reads among the live index nodes.
    pub(crate) index_node_reads_per_second: AtomicU32,
    queues: ThreadLocal<Arc<JobQueue>>,
    cheap_pool: Pool,
    /// Separate, so that exact scans do not delay ordinary searches.
    expensive_pool: Pool,
    /// The subqueries of a large batch are too short to become long reads, and too many for the
    /// other queues.
    bulk_pool: Pool,
    /// Takes those subqueries on a busy node. A thread cannot leave the idle priority.
    idle_pool: Pool,
    long_reads: Arc<LongReads>,
}

impl Executor {
    /// Starts `thread_count` workers for each class of read.
    pub(crate) fn start(node_id: String, thread_count: usize) -> io::Result<Self> {
        Ok(Self {
            node_id,
            thread_count,
            shed_reads: Counter::default(),
            reads_per_second: AtomicU32::new(0),
            ordinary_subqueries: Counter::default(),
            ordinary_subqueries_per_second: AtomicU32::new(0),
            index_node_reads_per_second: AtomicU32::new(0),
            queues: ThreadLocal::new(),
            // It holds at most one task for each queue.
            cheap_pool: Pool::start("read", Deferrable, thread_count, usize::MAX)?,
            expensive_pool: Pool::start(
                "read-expensive",
                Deferrable,
                thread_count,
                EXPENSIVE_QUEUE_CAPACITY,
            )?,
            bulk_pool: Pool::start("read-bulk", Bulk, thread_count, BULK_QUEUE_CAPACITY)?,
            idle_pool: Pool::start("read-bulk-idle", Idle, thread_count, BULK_QUEUE_CAPACITY)?,
            long_reads: Arc::new(LongReads::new(thread_count)),
        })
    }

    /// Adds `job` to the next batch of the calling thread.
    pub(crate) fn push_job(&self, job: Box<dyn Job>) {
        let create_queue = || JobQueue::new(self.cheap_pool.0.clone());
        self.queues.get_or(create_queue).start_job(job);
    }

    /// Queues `read` as a job, and returns the future of its output. Dropping that cancels it.
    pub(crate) fn run_cheap<T: Send + 'static>(
        &self,
        read: impl FnOnce(&mut BatchContext) -> T + Send + 'static,
    ) -> impl Future<Output = Result<T>> {
        let (job, receiver) = SingleRead::new(read);
        self.push_job(job);
        async { receiver.await.map_err(|_| self.shed_read()) }
    }

    /// Does the same for a read that may take many time slices.
    pub(crate) fn run_expensive<T: Send + 'static>(
        &self,
        mut schedule: ReadSchedule,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = Result<T>> {
        let priority = self.get_bulk_priority();
        // A shard's node admits no reads itself while other nodes coordinate all searches.
        let is_busy = priority == Idle
            || self.ordinary_subqueries_per_second.load(Ordering::Relaxed)
                >= MIN_BUSY_READS_PER_SECOND;
        let Pool(pool) = match (schedule.is_bulk, is_busy) {
            (true, true) => &self.idle_pool,
            (true, false) => &self.bulk_pool,
            (false, _) => &self.expensive_pool,
        };
        let min_timeout = match schedule.is_bulk && !schedule.is_deadline_strict {
            true => MIN_BULK_TIMEOUT,
            false => MIN_TIMEOUT,
        };
        schedule.deadline = schedule.deadline.max(Instant::now() + min_timeout);
        let caller = Arc::new(());
        let expensive = ExpensiveRead {
            schedule,
            priority,
            pool: pool.clone(),
            long_reads: Arc::clone(&self.long_reads),
            caller: Arc::downgrade(&caller),
        };
        let (sender, receiver) = oneshot::channel();
        pool.push_task(Box::new(move || {
            let now = Instant::now();
            if sender.is_closed() || now > schedule.deadline {
                return ControlFlow::Continue(());
            }
            let (output, flow) = run_preemptibly(now, Some(expensive), read);
            let _ = sender.send(output);
            flow
        }));
        async move {
            let _caller = caller;
            let output = receiver.await.unwrap_or(Err(Shed::Overloaded));
            output.map_err(|cause| match cause {
                Shed::Overloaded => self.shed_read(),
                Shed::TimedOut => Error {
                    message: format!(
                        "node {} did not finish the read within timeout_ms",
                        self.node_id
                    ),
                    ..self.shed_read()
                },
            })
        }
    }

    /// Returns the priority of costly work that starts now.
    pub(crate) fn get_bulk_priority(&self) -> ThreadPriority {
        if self.reads_per_second.load(Ordering::Relaxed) >= MIN_BUSY_READS_PER_SECOND {
            Idle
        } else {
            Bulk
        }
    }

    /// Returns whether bulk writes compete with many reads, on this node or on an index node.
    pub(crate) fn is_busy(&self) -> bool {
        [&self.reads_per_second, &self.index_node_reads_per_second]
            .iter()
            .any(|rate| rate.load(Ordering::Relaxed) >= MIN_BUSY_READS_PER_SECOND)
    }

    /// Counts a read that the node has no time for, and returns its error.
    pub(crate) fn shed_read(&self) -> Error {
        self.shed_reads.increment();
        let node_id = &self.node_id;
        let message = format!("node {node_id} has more reads than it can execute in time");
        Error::overloaded(message, rand::random_range(SHED_RETRY_AFTER_MS))
    }

    /// Returns the number of reads that wait for a worker.
    pub(crate) fn get_queue_length(&self) -> usize {
        let now = Instant::now();
        let counts = self
            .queues
            .iter()
            .map(|queue| queue.count_delayed_reads(now));
        counts.sum::<usize>() + self.expensive_pool.0.get_queue_length()
    }

    /// Returns whether to shed a new search at once, because the calling thread or the workers are
    /// overloaded.
    pub(crate) fn should_refuse_read(&self, arrival: Arrival) -> bool {
        let now = Instant::now();
        (self.queues.get()).is_some_and(|queue| queue.should_refuse(now, arrival))
            || (self.queues.iter()).any(|queue| queue.are_workers_overloaded(now))
    }

    /// Returns whether cheap reads are being shed.
    pub(crate) fn is_overloaded(&self) -> bool {
        let now = Instant::now();
        self.queues.iter().any(|queue| queue.is_shedding(now))
    }
}

#[cfg(test)]
mod tests;
