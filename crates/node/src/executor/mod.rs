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
mod preemption;
mod queue;
mod throttle;
mod view_cache;

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, iter};

use thread_local::ThreadLocal;
use tidegate_core::{Error, Result};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::oneshot;

pub(crate) use self::codel::Arrival;
use self::job::SingleRead;
pub(crate) use self::job::{BatchContext, Job};
use self::local::LocalQueue;
use self::long_reads::LongReads;
use self::pool::Pool;
use self::preemption::ExpensiveRead;
pub(crate) use self::preemption::end_cheap_time_slice;
pub(crate) use self::throttle::Throttle;
pub(crate) use self::view_cache::{ViewCache, ViewOrigin};
use crate::counters::Counter;

const SHED_RETRY_AFTER_MS: std::ops::Range<u32> = 20..100;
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

/// What the executor knows of an expensive read.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReadSchedule {
    /// The read is shed if it has not started by then.
    pub(crate) deadline: Instant,
    /// Whether it is also cancelled if it is running then.
    pub(crate) is_deadline_strict: bool,
    /// Identifies the collection, whose long reads share one turn.
    pub(crate) collection_hash: u64,
}

/// Runs reads on their I/O threads or on worker threads.
pub(crate) struct Executor {
    node_id: String,
    pub(crate) shed_reads: Counter,
    local_queues: ThreadLocal<LocalQueue>,
    cheap_pool: Pool,
    /// Separate, so that exact scans do not delay ordinary searches.
    expensive_pool: Pool,
}

impl Executor {
    /// Starts `thread_count` workers for each class of read.
    pub(crate) fn start(node_id: String, thread_count: usize) -> io::Result<Self> {
        let long_reads = Some(LongReads::new(thread_count));
        Ok(Self {
            node_id,
            shed_reads: Counter::default(),
            local_queues: ThreadLocal::new(),
            cheap_pool: Pool::start(None, thread_count, CHEAP_QUEUE_CAPACITY)?,
            expensive_pool: Pool::start(long_reads, thread_count, EXPENSIVE_QUEUE_CAPACITY)?,
        })
    }

    /// Adds `job` to the next batch of the calling I/O thread, or else to the pool.
    pub(crate) fn push_job(&self, job: Box<dyn Job>) {
        let pool = self.cheap_pool.get_handle();
        if Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread {
            self.local_queues.get_or_default().push_job(job, pool);
        } else {
            pool.push_jobs(iter::once(job));
        }
    }

    /// Queues `read` as a job, and returns the future of its output. Dropping that cancels it.
    pub(crate) fn run_cheap<T: Send + 'static>(
        &self,
        read: impl FnOnce(&mut BatchContext) -> T + Send + 'static,
    ) -> impl Future<Output = Result<T>> {
        let (job, receiver) = create_job(read);
        self.push_job(job);
        async { receiver.await.map_err(|_| self.shed_read()) }
    }

    /// Does the same for a read that may take many time slices.
    pub(crate) fn run_expensive<T: Send + 'static>(
        &self,
        mut schedule: ReadSchedule,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = Result<T>> {
        schedule.deadline = schedule.deadline.max(Instant::now() + MIN_TIMEOUT);
        let (pool, caller) = (self.expensive_pool.get_handle(), Arc::new(()));
        let expensive = ExpensiveRead {
            schedule,
            pool: pool.clone(),
            caller: Arc::downgrade(&caller),
        };
        let (job, receiver) = create_job(move |context| {
            if context.now > schedule.deadline {
                return Err(Shed::Overloaded);
            }
            context.run_preemptibly(Some(expensive), read)
        });
        pool.push_jobs(iter::once(job));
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
        let node_id = &self.node_id;
        let message = format!("node {node_id} has more reads than it can execute in time");
        Error::overloaded(message, rand::random_range(SHED_RETRY_AFTER_MS))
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

fn create_job<T: Send + 'static>(
    read: impl FnOnce(&mut BatchContext) -> T + Send + 'static,
) -> (Box<dyn Job>, oneshot::Receiver<T>) {
    let (sender, receiver) = oneshot::channel();
    let execute = move |context: &mut BatchContext| {
        if !sender.is_closed() {
            // The caller may have been cancelled since the read started.
            let _ = sender.send(read(context));
        }
    };
    (Box::new(SingleRead(Some(execute))), receiver)
}

#[cfg(test)]
mod tests;
