//! The threads of interactive reads that would delay the sockets of an I/O thread.

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Instant;

use tidegate_scheduler::WorkClass::Interactive;
use tidegate_scheduler::{is_cpu_saturated, read_thread_cpu_time, record_interactive_requests};

use super::fair_queue::{Demand, FairQueue};
use super::flow::ReadCosts;
use super::job::{QueuedJob, ThreadKind};
use super::pool::Pool;
use super::{Arrival, BatchContext, Flow, INTERACTIVE_QUEUE_CAPACITY, MAX_LOCAL_DELAY};

/// A read keeps its thread while it waits for the disk, so there are several for each core.
const DISK_THREADS_PER_CORE: usize = 4;
/// Fewer threads would leave a disk's queue short.
const MIN_DISK_THREAD_COUNT: usize = 32;

/// Runs jobs, and measures their costs.
pub(super) struct Workers {
    pub(super) costs: Arc<ReadCosts>,
    cpu_pool: Pool,
    disk_pool: Pool,
}

impl Workers {
    pub(super) fn start(core_count: usize) -> io::Result<Self> {
        let create_queue = |is_saturated| FairQueue::new(INTERACTIVE_QUEUE_CAPACITY, is_saturated);
        let spare_count = MIN_DISK_THREAD_COUNT.max(DISK_THREADS_PER_CORE * core_count) - 1;
        let disk_queue = create_queue((|| true) as fn() -> bool);
        let cpu_queue = create_queue(is_cpu_saturated);
        Ok(Self {
            costs: Arc::new(ReadCosts::new()),
            cpu_pool: Pool::start("read", Interactive, core_count, 0, cpu_queue)?,
            disk_pool: Pool::start("read-disk", Interactive, 1, spare_count, disk_queue)?,
        })
    }

    /// Queues `job` for a worker that never waits for the disk.
    pub(super) fn push_job(&self, job: QueuedJob) {
        self.push_to_pool(&self.cpu_pool, ThreadKind::Worker, job);
    }

    /// Queues `job` for a worker that may wait for the disk.
    pub(super) fn push_disk_job(&self, job: QueuedJob) {
        self.push_to_pool(&self.disk_pool, ThreadKind::DiskWorker, job);
    }

    fn push_to_pool(&self, Pool(pool): &Pool, thread_kind: ThreadKind, queued: QueuedJob) {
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
        let costs = Arc::clone(&self.costs);
        let task = move |should_shed| {
            let mut context = BatchContext::new(thread_kind, Instant::now());
            context.should_shed = should_shed;
            let start_cpu_time = read_thread_cpu_time();
            while job.get_remaining_count() > 0 {
                job.execute_next(&mut context);
                context.now = Instant::now();
            }
            // The costs decide where a read starts, and none starts on a disk worker.
            let cpu_time = read_thread_cpu_time() - start_cpu_time;
            match !should_shed && thread_kind == ThreadKind::Worker {
                true => costs.record_reads(flow, read_count, cpu_time),
                false => costs.charge_key(flow, cpu_time),
            }
            record_interactive_requests(context.answered_count);
            ControlFlow::Continue(())
        };
        pool.push_task(Box::new(task), demand);
    }

    /// Returns the number of reads in the queues that are behind.
    pub(super) fn count_delayed_reads(&self, now: Instant) -> usize {
        let count_reads = |Pool(pool): &Pool| pool.count_delayed_reads(now, MAX_LOCAL_DELAY);
        count_reads(&self.cpu_pool) + count_reads(&self.disk_pool)
    }

    /// Returns whether a read of `flow` would most likely be shed for lack of CPU time.
    pub(super) fn should_refuse(&self, flow: Flow, arrival: Arrival) -> bool {
        self.cpu_pool.0.should_refuse(flow, arrival)
    }

    /// Returns whether reads are being shed for lack of CPU time.
    pub(super) fn is_shedding(&self, now: Instant) -> bool {
        self.cpu_pool.0.is_shedding(now)
    }
}
