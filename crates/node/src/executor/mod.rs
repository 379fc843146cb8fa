//! Chooses the thread on which an admitted read runs, and sheds reads under overload.
//!
//! An interactive read joins the [`queue`] of the thread that received it, which runs its reads in batches.
//! That queue sheds by the rule in [`codel`], and while it does, new searches are refused before any
//! work is spent on them. A read that needs uncached rows moves to the [`disk_pool`].
//!
//! No read keeps a thread from the others for much more than a time slice: an interactive one then starts
//! again as a bulk one, and a bulk one joins the [`long_reads`], which the scheduler paces.

mod codel;
mod disk_pool;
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
use std::sync::atomic::AtomicU32;
use std::time::{Duration, Instant};

use thread_local::ThreadLocal;
use tidegate_core::{Error, Result};
use tidegate_scheduler::WorkClass::{Bulk, Interactive};
use tidegate_scheduler::{is_cpu_saturated, record_interactive_requests, yield_cpu};
use tokio::sync::oneshot;

pub(crate) use self::codel::Arrival;
use self::disk_pool::DiskPool;
use self::job::SingleRead;
pub(crate) use self::job::{BatchContext, Job};
use self::long_reads::LongReads;
use self::pool::Pool;
use self::preemption::{BulkRead, run_preemptibly};
pub(crate) use self::preemption::{end_interactive_time_slice, run_for_time_slice};
use self::queue::JobQueue;
pub(crate) use self::throttle::Throttle;
pub(crate) use self::view_cache::{ViewCache, ViewOrigin};
use crate::counters::Counter;

const SHED_RETRY_AFTER_MS: std::ops::Range<u32> = 20..100;
const BULK_QUEUE_CAPACITY: usize = 1024;
const BATCH_SUBQUERY_QUEUE_CAPACITY: usize = 8192;
/// A read may queue and run for this long even if it has used up its timeout in the gate.
const MIN_TIMEOUT: Duration = Duration::from_millis(100);
/// The same for a batch subquery without a strict deadline, whose worker can wait long for a core.
const MIN_BATCH_SUBQUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// A batch of interactive reads ends after this time, so that responses leave and writes are read.
const TIME_SLICE: Duration = Duration::from_millis(2);

/// Why a read has no output.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shed {
    /// The node had no time to start it.
    Overloaded,
    /// It was still running at its deadline.
    TimedOut,
}

/// What the executor knows of a bulk read.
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
    pub(crate) is_batch_subquery: bool,
}

/// Runs reads on their I/O threads or on worker threads.
pub(crate) struct Executor {
    node_id: String,
    pub(crate) shed_reads: Counter,
    /// The smoothed rate of admitted reads.
    pub(crate) reads_per_second: AtomicU32,
    queues: ThreadLocal<Arc<JobQueue>>,
    interactive_pool: Pool,
    disk_pool: DiskPool,
    /// Separate, so that exact scans do not delay interactive searches.
    bulk_pool: Pool,
    /// The subqueries of a large batch are too short to become long reads, and too many for the
    /// other queues.
    batch_subquery_pool: Pool,
    long_reads: Arc<LongReads>,
}

impl Executor {
    /// Starts `thread_count` workers for each class of read.
    pub(crate) fn start(node_id: String, thread_count: usize) -> io::Result<Self> {
        Ok(Self {
            node_id,
            shed_reads: Counter::default(),
            reads_per_second: AtomicU32::new(0),
            queues: ThreadLocal::new(),
            disk_pool: DiskPool::new(thread_count),
            // It holds at most one task for each queue.
            interactive_pool: Pool::start("read", Interactive, thread_count, usize::MAX)?,
            bulk_pool: Pool::start("read-expensive", Bulk, thread_count, BULK_QUEUE_CAPACITY)?,
            batch_subquery_pool: Pool::start(
                "read-bulk",
                Bulk,
                thread_count,
                BATCH_SUBQUERY_QUEUE_CAPACITY,
            )?,
            long_reads: Arc::new(LongReads::new(thread_count)),
        })
    }

    /// Adds `job` to the next batch of the calling thread.
    pub(crate) fn push_job(&self, job: Box<dyn Job>) {
        let create_queue = || JobQueue::new(self.interactive_pool.0.clone(), is_cpu_saturated);
        self.queues.get_or(create_queue).start_job(job);
    }

    /// Queues `read` as a job, and returns the future of its output. Dropping that cancels it.
    pub(crate) fn run_interactive<T: Send + 'static>(
        &self,
        read: impl FnOnce(&mut BatchContext) -> T + Send + 'static,
    ) -> impl Future<Output = Result<T>> {
        let (job, receiver) = SingleRead::new(read);
        self.push_job(job);
        async { receiver.await.map_err(|_| self.shed_read()) }
    }

    /// Does the same on a thread that may wait for the disk.
    pub(crate) fn run_on_disk_thread<T: Send + 'static>(
        &self,
        read: impl FnOnce(&mut BatchContext) -> T + Send + 'static,
    ) -> impl Future<Output = Result<T>> {
        let (job, receiver) = SingleRead::new(read);
        self.disk_pool.push_job(job);
        async { receiver.await.map_err(|_| self.shed_read()) }
    }

    /// Does the same for a read that may take many time slices.
    pub(crate) fn run_bulk<T: Send + 'static>(
        &self,
        mut schedule: ReadSchedule,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = Result<T>> {
        let Pool(pool) = match schedule.is_batch_subquery {
            true => &self.batch_subquery_pool,
            false => &self.bulk_pool,
        };
        let min_timeout = match schedule.is_batch_subquery && !schedule.is_deadline_strict {
            true => MIN_BATCH_SUBQUERY_TIMEOUT,
            false => MIN_TIMEOUT,
        };
        schedule.deadline = schedule.deadline.max(Instant::now() + min_timeout);
        let caller = Arc::new(());
        let bulk = BulkRead {
            schedule,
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
            let (output, flow) = run_preemptibly(now, Some(bulk), read);
            let _ = sender.send(output);
            if schedule.is_batch_subquery || flow.is_break() {
                yield_cpu();
            }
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

    /// Counts a read that the node has no time for, and returns its error.
    pub(crate) fn shed_read(&self) -> Error {
        self.shed_reads.increment();
        // A node that sheds all its reads must not look idle.
        record_interactive_requests(1);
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
        counts.sum::<usize>()
            + self.bulk_pool.0.get_queue_length()
            + self.disk_pool.get_queue_length()
    }

    /// Returns whether to shed a new search at once, because the calling thread or the workers are
    /// overloaded.
    pub(crate) fn should_refuse_read(&self, arrival: Arrival) -> bool {
        let now = Instant::now();
        self.queues
            .get()
            .is_some_and(|queue| queue.should_refuse(now, arrival))
            || self
                .queues
                .iter()
                .any(|queue| queue.are_workers_overloaded(now))
    }

    /// Returns whether interactive reads are being shed.
    pub(crate) fn is_overloaded(&self) -> bool {
        let now = Instant::now();
        self.queues.iter().any(|queue| queue.is_shedding(now))
    }
}

#[cfg(test)]
mod tests;
