//! The threads of interactive reads that would delay the sockets of an I/O thread.
//!
//! One runs on each core. While it waits for the disk, a spare one takes its place.

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use tidegate_scheduler::WorkClass::Interactive;
use tidegate_scheduler::{is_cpu_saturated, read_thread_cpu_time, record_interactive_requests};
use tidegate_store::disk::run_with_wait_handler;

use super::fair_queue::{Demand, FairQueue};
use super::flow::ReadCosts;
use super::job::{QueuedJob, ThreadKind};
use super::pool::Pool;
use super::{Arrival, BatchContext, Flow, INTERACTIVE_QUEUE_CAPACITY, MAX_LOCAL_DELAY};

/// A read keeps its thread while it waits for the disk, so there can be several for each core.
const MAX_THREADS_PER_CORE: usize = 4;
/// Fewer threads would leave a disk's queue short.
const MIN_THREAD_LIMIT: usize = 32;

/// The workers of this process that wait for the disk.
static WAITING_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Runs jobs, and measures their costs.
pub(super) struct Workers {
    pub(super) costs: Arc<ReadCosts>,
    pool: Pool,
}

impl Workers {
    pub(super) fn start(core_count: usize) -> io::Result<Self> {
        // A queue that stands beside idle cores can wait for the disk.
        let is_saturated = || is_cpu_saturated() || WAITING_COUNT.load(Ordering::Relaxed) > 0;
        let queue = FairQueue::new(INTERACTIVE_QUEUE_CAPACITY, is_saturated);
        let spare_count = MIN_THREAD_LIMIT.max(MAX_THREADS_PER_CORE * core_count) - core_count;
        Ok(Self {
            costs: Arc::new(ReadCosts::new()),
            pool: Pool::start("read", Interactive, core_count, spare_count, queue)?,
        })
    }

    /// Queues a job for a worker.
    pub(super) fn push_job(&self, queued: QueuedJob) {
        let QueuedJob {
            mut job,
            flow,
            arrived_at,
        } = queued;
        let read_count = job.get_remaining_count();
        let demand = Demand {
            flow,
            read_count,
            cost: self.costs.estimate_cost(flow) * read_count as u32,
            arrived_at,
        };
        let (costs, pool) = (Arc::clone(&self.costs), self.pool.0.clone());
        let task = move |should_shed| {
            let mut context = BatchContext::new(ThreadKind::Worker, Instant::now());
            context.should_shed = should_shed;
            let start_cpu_time = read_thread_cpu_time();
            let handle_wait = move |wait: &mut dyn FnMut()| {
                WAITING_COUNT.fetch_add(1, Ordering::Relaxed);
                pool.run_disk_wait(wait);
                WAITING_COUNT.fetch_sub(1, Ordering::Relaxed);
            };
            let wait_time = run_with_wait_handler(Box::new(handle_wait), || {
                while job.get_remaining_count() > 0 {
                    job.execute_next(&mut context);
                    context.now = Instant::now();
                }
            });
            let cpu_time = read_thread_cpu_time() - start_cpu_time;
            costs.charge_key(flow, cpu_time);
            if !should_shed {
                costs.record_reads(flow, read_count, cpu_time + wait_time);
            }
            record_interactive_requests(context.answered_count);
            ControlFlow::Continue(())
        };
        self.pool.0.push_task(Box::new(task), demand);
    }

    /// Returns the number of queued reads if the queue is behind.
    pub(super) fn count_delayed_reads(&self, now: Instant) -> usize {
        self.pool.0.count_delayed_reads(now, MAX_LOCAL_DELAY)
    }

    /// Returns whether a read of `flow` would most likely be shed.
    pub(super) fn should_refuse(&self, flow: Flow, arrival: Arrival) -> bool {
        self.pool.0.should_refuse(flow, arrival)
    }

    /// Returns whether reads are being shed.
    pub(super) fn is_shedding(&self, now: Instant) -> bool {
        self.pool.0.is_shedding(now)
    }
}
