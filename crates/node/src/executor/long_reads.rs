//! Shares the CPU among the reads that outlast their first time slice.
//!
//! Each keeps its thread, and its pool starts another worker. Flows then take turns, so the
//! long reads of one flow delay those of another by one slice at a time. See
//! `journal/decisions/serving/read-isolation.md`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::executor::block_on;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Flow;

/// Further long reads stay on their pool's workers, and new reads queue behind them.
const MAX_THREAD_COUNT: usize = 512;
/// Flows are hashed into this many groups.
const GROUP_COUNT: usize = 251;
/// A read runs for this long before the next one of its flow. Reads that took turns more
/// often would all miss their deadlines under overload.
const GROUP_TIME_SLICE: Duration = Duration::from_millis(50);

/// The permits that long reads wait for. Each semaphore serves its waiters in order.
pub(super) struct LongReads {
    threads: Arc<Semaphore>,
    groups: [Arc<Semaphore>; GROUP_COUNT],
    cores: Arc<Semaphore>,
}

/// One long read's position in [`LongReads`].
pub(super) struct LongRead {
    _thread: OwnedSemaphorePermit,
    group: OwnedSemaphorePermit,
    group_slice_end: Instant,
    core: OwnedSemaphorePermit,
}

fn acquire_permit(semaphore: Arc<Semaphore>) -> OwnedSemaphorePermit {
    block_on(semaphore.acquire_owned()).expect("the semaphore is never closed")
}

fn release_permit(permit: OwnedSemaphorePermit) -> Arc<Semaphore> {
    Arc::clone(permit.semaphore())
}

impl LongReads {
    /// Lets `core_count` long reads run at once.
    pub(super) fn new(core_count: usize) -> Self {
        let create_semaphore = |permit_count| Arc::new(Semaphore::new(permit_count));
        Self {
            threads: create_semaphore(MAX_THREAD_COUNT),
            groups: [core_count; GROUP_COUNT].map(create_semaphore),
            cores: create_semaphore(core_count),
        }
    }

    /// Calls `replace_worker`, and waits for the first turn of a read of `flow`.
    /// Returns `None` if there can be no further thread.
    pub(super) fn enter(
        &self,
        flow: Flow,
        replace_worker: impl FnOnce() -> std::io::Result<()>,
    ) -> Option<LongRead> {
        let thread = Arc::clone(&self.threads).try_acquire_owned().ok()?;
        replace_worker().ok()?;
        Some(LongRead {
            _thread: thread,
            group: acquire_permit(Arc::clone(&self.groups[flow.0 as usize % GROUP_COUNT])),
            core: acquire_permit(Arc::clone(&self.cores)),
            group_slice_end: Instant::now() + GROUP_TIME_SLICE,
        })
    }
}

impl LongRead {
    /// Lets the waiting reads run first.
    pub(super) fn wait_for_turn(mut self, now: Instant) -> Self {
        let cores = release_permit(self.core);
        if now >= self.group_slice_end {
            self.group = acquire_permit(release_permit(self.group));
            self.group_slice_end = Instant::now() + GROUP_TIME_SLICE;
        }
        self.core = acquire_permit(cores);
        self
    }
}
