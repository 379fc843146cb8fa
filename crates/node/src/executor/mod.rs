//! Chooses the thread on which an admitted read runs, and sheds reads under overload.
//!
//! The reads of one API key in one collection are a [`Flow`], whose mean cost is measured. Those of a
//! cheap flow join the [`queue`] of the thread that received them, which runs them in batches. The others
//! go to the [`workers`], as do the backlog of a thread that is behind and reads that need uncached rows.
//!
//! Each [`pool`] of workers divides its time evenly among the flows, in a [`fair_queue`]. Queues of
//! interactive reads shed by the rule in [`codel`]. While one does, the new searches of its thread or flow are
//! refused before any work is spent on them.
//!
//! No read keeps a thread from the others for much more than a time slice: an interactive one then starts
//! again as a bulk one, and a bulk one joins the [`long_reads`], which the scheduler paces.

mod codel;
mod fair_queue;
mod flow;
mod job;
mod long_reads;
mod pool;
mod preemption;
mod queue;
mod throttle;
mod view_cache;
mod workers;

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::{Duration, Instant};

use thread_local::ThreadLocal;
use tidegate_core::{Error, Result};
use tidegate_scheduler::WorkClass::Bulk;
use tidegate_scheduler::{
    is_cpu_saturated, read_thread_cpu_time, record_interactive_requests, yield_cpu,
};
use tokio::sync::oneshot;
use tokio::time::timeout_at;

pub(crate) use self::codel::Arrival;
use self::fair_queue::{Demand, FairQueue};
pub(crate) use self::flow::Flow;
pub(crate) use self::job::{BatchContext, Job, ThreadKind};
use self::job::{QueuedJob, SingleRead};
use self::long_reads::LongReads;
use self::pool::Pool;
use self::preemption::{BulkRead, run_preemptibly};
pub(crate) use self::preemption::{end_interactive_time_slice, run_for_time_slice};
use self::queue::JobQueue;
pub(crate) use self::throttle::Throttle;
pub(crate) use self::view_cache::{ViewCache, ViewOrigin};
use self::workers::Workers;
use crate::KeyCounters;
use crate::counters::Counter;

const SHED_RETRY_AFTER_MS: std::ops::Range<u32> = 20..100;
const INTERACTIVE_QUEUE_CAPACITY: usize = 8192;
const BULK_QUEUE_CAPACITY: usize = 1024;
const BATCH_SUBQUERY_QUEUE_CAPACITY: usize = 8192;
/// A read may queue and run for this long even if it has used up its timeout in the gate.
const MIN_TIMEOUT: Duration = Duration::from_millis(100);
/// The same for a batch subquery without a strict deadline, whose worker can wait long for a core.
const MIN_BATCH_SUBQUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// A batch of interactive reads ends after this time, so that responses leave and writes are read.
const TIME_SLICE: Duration = Duration::from_millis(2);
/// A queue is behind once its next job has waited this long.
const MAX_LOCAL_DELAY: Duration = Duration::from_millis(5);
/// A flow whose mean read takes longer runs on the workers. Waking one adds less than a tenth to that,
/// and on an I/O thread such reads would delay writes and often outlast their time slice.
const MAX_LOCAL_READ_COST: Duration = Duration::from_micros(250);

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
    workers: Arc<Workers>,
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
        let start_bulk_pool = |thread_name, capacity| {
            let tasks = FairQueue::new(capacity, || true);
            Pool::start(thread_name, Bulk, thread_count, 0, tasks)
        };
        Ok(Self {
            node_id,
            shed_reads: Counter::default(),
            reads_per_second: AtomicU32::new(0),
            queues: ThreadLocal::new(),
            workers: Arc::new(Workers::start(thread_count)?),
            bulk_pool: start_bulk_pool("read-expensive", BULK_QUEUE_CAPACITY)?,
            batch_subquery_pool: start_bulk_pool("read-bulk", BATCH_SUBQUERY_QUEUE_CAPACITY)?,
            long_reads: Arc::new(LongReads::new(thread_count)),
        })
    }

    /// Returns how many reads of `flow` a job should have at most. Those of one job run in sequence.
    pub(crate) fn get_max_job_length(&self, flow: Flow) -> usize {
        let cost = self.workers.costs.estimate_cost(flow);
        (2 * TIME_SLICE).div_duration_f32(cost).ceil() as usize
    }

    /// Returns whether the reads of `flow` go straight to the workers.
    pub(crate) fn is_costly(&self, flow: Flow) -> bool {
        self.workers.costs.estimate_cost(flow) > MAX_LOCAL_READ_COST
    }

    /// Adds `job` to the next batch of the calling thread if `flow` is cheap, or else queues it for a worker.
    pub(crate) fn push_job(&self, flow: Flow, job: Box<dyn Job>) {
        let job = QueuedJob::new(flow, job);
        if self.is_costly(flow) {
            return self.workers.push_job(job);
        }
        let create_queue = || JobQueue::new(Arc::clone(&self.workers), is_cpu_saturated);
        self.queues.get_or(create_queue).start_job(job);
    }

    /// Queues `read` as a job, and returns the future of its output. Dropping that cancels it.
    pub(crate) fn run_interactive<T: Send + 'static>(
        &self,
        flow: Flow,
        read: impl FnOnce(&mut BatchContext) -> T + Send + 'static,
    ) -> impl Future<Output = Result<T>> {
        let (job, receiver) = SingleRead::new(read);
        self.push_job(flow, job);
        async { receiver.await.map_err(|_| self.shed_read()) }
    }

    /// Does the same on a worker, which may wait for the disk.
    pub(crate) fn run_on_worker<T: Send + 'static>(
        &self,
        flow: Flow,
        read: impl FnOnce(&mut BatchContext) -> T + Send + 'static,
    ) -> impl Future<Output = Result<T>> {
        let (job, receiver) = SingleRead::new(read);
        self.workers.push_job(QueuedJob::new(flow, job));
        async { receiver.await.map_err(|_| self.shed_read()) }
    }

    /// Does the same for a read that may take many time slices.
    pub(crate) fn run_bulk<T: Send + 'static>(
        &self,
        flow: Flow,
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
        let arrived_at = Instant::now();
        schedule.deadline = schedule.deadline.max(arrived_at + min_timeout);
        // Set by the worker that starts the read, or by the caller if the deadline comes first.
        let is_claimed = Arc::new(AtomicBool::new(false));
        let bulk = BulkRead {
            flow,
            schedule,
            pool: pool.clone(),
            long_reads: Arc::clone(&self.long_reads),
            caller: Arc::downgrade(&is_claimed),
        };
        let (sender, mut receiver) = oneshot::channel();
        let costs = Arc::clone(&self.workers.costs);
        let task = move |_| {
            let now = Instant::now();
            if now > schedule.deadline || !bulk.caller.upgrade().is_some_and(claim_read) {
                return ControlFlow::Continue(());
            }
            let start_cpu_time = read_thread_cpu_time();
            let (output, next_step) = run_preemptibly(now, Some(bulk), read);
            costs.charge_key(flow, read_thread_cpu_time() - start_cpu_time);
            let _ = sender.send(output);
            if schedule.is_batch_subquery || next_step.is_break() {
                yield_cpu();
            }
            next_step
        };
        let demand = Demand {
            flow,
            read_count: 1,
            // After that, a read leaves the pool.
            cost: TIME_SLICE,
            arrived_at,
        };
        pool.push_task(Box::new(task), demand);
        async move {
            let output = match timeout_at(schedule.deadline.into(), &mut receiver).await {
                Ok(output) => output,
                Err(_) if claim_read(Arc::clone(&is_claimed)) => Ok(Err(Shed::Overloaded)),
                Err(_) if schedule.is_deadline_strict => Ok(Err(Shed::TimedOut)),
                Err(_) => receiver.await,
            };
            let output = output.unwrap_or(Err(Shed::Overloaded));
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

    pub(crate) fn get_read_cpu_nanos(&self) -> &KeyCounters {
        &self.workers.costs.totals
    }

    /// Returns the number of reads that wait for a worker.
    pub(crate) fn get_queue_length(&self) -> usize {
        let now = Instant::now();
        let counts = self
            .queues
            .iter()
            .map(|queue| queue.count_delayed_reads(now));
        counts.sum::<usize>()
            + self.bulk_pool.0.count_delayed_reads(now, Duration::ZERO)
            + self.workers.count_delayed_reads(now)
    }

    /// Returns whether to shed a new search at once, because the calling thread is overloaded, or the
    /// workers are by its `flow`, if that is known.
    pub(crate) fn should_refuse_read(&self, flow: Option<Flow>, arrival: Arrival) -> bool {
        let queue = self.queues.get();
        queue.is_some_and(|queue| queue.should_refuse(Instant::now(), arrival))
            || flow.is_some_and(|flow| self.workers.should_refuse(flow, arrival))
    }

    /// Returns whether interactive reads are being shed.
    pub(crate) fn is_overloaded(&self) -> bool {
        let now = Instant::now();
        self.queues.iter().any(|queue| queue.is_shedding(now)) || self.workers.is_shedding(now)
    }
}

/// Returns whether the call is the first for this read.
fn claim_read(is_claimed: Arc<AtomicBool>) -> bool {
    !is_claimed.swap(true, Ordering::Relaxed)
}

#[cfg(test)]
mod tests;
