//! Suspends or cancels a running read at the end of its time slice.

use std::cell::RefCell;
use std::ops::ControlFlow;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use tidegate_core::preemption::{Cancelled, set_scheduler};
use tidegate_scheduler::{WorkClass, read_thread_cpu_time, yield_cpu};
use tidegate_store::disk::has_read_ended;

use super::long_reads::{LongRead, LongReads};
use super::pool::PoolHandle;
use super::{Flow, ReadSchedule, Shed, TIME_SLICE};

/// Planning the filter of a larger request takes many time slices, without a yield.
const LONG_REQUEST_BYTES: usize = 64 << 10;

/// What a read needs to continue after its first time slice.
pub(super) struct BulkRead {
    pub(super) flow: Flow,
    pub(super) schedule: ReadSchedule,
    pub(super) pool: PoolHandle,
    pub(super) long_reads: Arc<LongReads>,
    /// The caller holds the only strong reference.
    pub(super) caller: Weak<AtomicBool>,
}

struct RunningRead {
    slice_end: Instant,
    /// The thread's CPU time at which the first slice ends. It is set halfway through that.
    cpu_deadline: Option<Duration>,
    bulk: Option<BulkRead>,
    long_read: Option<LongRead>,
    cancellation: Option<Shed>,
}

thread_local! {
    static RUNNING_READ: RefCell<Option<RunningRead>> = const { RefCell::new(None) };
}

/// Returns the output of `read`, which starts at `now`, or `None` if it outlasts its time slice.
pub(crate) fn run_for_time_slice<T>(now: Instant, read: impl FnOnce() -> T) -> Option<T> {
    run_preemptibly(now, None, read).0.ok()
}

/// Also returns `Break` if another worker has replaced the calling one.
pub(super) fn run_preemptibly<T>(
    now: Instant,
    bulk: Option<BulkRead>,
    read: impl FnOnce() -> T,
) -> (Result<T, Shed>, ControlFlow<()>) {
    set_scheduler(|| {
        RUNNING_READ.with_borrow_mut(|read| read.as_mut().map_or(Ok(()), RunningRead::yield_thread))
    });
    let is_long = bulk
        .as_ref()
        .is_some_and(|read| read.schedule.request_bytes > LONG_REQUEST_BYTES);
    let mut running = RunningRead {
        slice_end: now + TIME_SLICE / 2,
        cpu_deadline: is_long.then_some(Duration::ZERO),
        bulk,
        long_read: None,
        cancellation: None,
    };
    if is_long && let Err(cause) = running.wait_for_time_slice(now) {
        return (Err(cause), running.get_next_step());
    }
    RUNNING_READ.set(Some(running));
    let output = read();
    let running = RUNNING_READ.take().expect("the read was running");
    (
        running.cancellation.map_or(Ok(output), Err),
        running.get_next_step(),
    )
}

/// Cancels the calling read if it runs in a batch, so that it starts again as a bulk one.
pub(crate) fn end_interactive_time_slice() {
    RUNNING_READ.with_borrow_mut(|read| {
        if let Some(read) = read.as_mut().filter(|read| read.bulk.is_none()) {
            read.cancellation = Some(Shed::TimedOut);
        }
    });
}

impl RunningRead {
    fn get_next_step(&self) -> ControlFlow<()> {
        self.long_read
            .as_ref()
            .map_or(ControlFlow::Continue(()), |_| ControlFlow::Break(()))
    }

    fn yield_thread(&mut self) -> Result<(), Cancelled> {
        if has_read_ended() {
            return Err(Cancelled);
        }
        let now = Instant::now();
        if self.cancellation.is_none() && now >= self.slice_end {
            self.cancellation = self.wait_for_time_slice(now).err();
        }
        self.cancellation.map_or(Ok(()), |_| Err(Cancelled))
    }

    fn wait_for_time_slice(&mut self, now: Instant) -> Result<(), Shed> {
        // A read has not become bulk because its thread has waited for a core.
        let cpu_time = read_thread_cpu_time();
        let cpu_deadline = *self.cpu_deadline.get_or_insert(cpu_time + TIME_SLICE / 2);
        if cpu_time < cpu_deadline {
            self.slice_end = now + (cpu_deadline - cpu_time);
            return Ok(());
        }
        let read = self.bulk.as_ref().ok_or(Shed::TimedOut)?;
        read.check_caller(now)?;
        self.long_read = match self.long_read.take() {
            Some(long_read) => {
                yield_cpu();
                Some(long_read.wait_for_turn(now))
            }
            None => {
                // Charges start here. The earlier reads of this thread ended in their first slice.
                WorkClass::Bulk.assign_to_current_thread();
                read.long_reads
                    .enter(read.flow, || read.pool.start_worker())
            }
        };
        let now = Instant::now();
        self.slice_end = now + TIME_SLICE;
        read.check_caller(now)
    }
}

impl BulkRead {
    /// Checks that the caller still expects the output at `now`.
    fn check_caller(&self, now: Instant) -> Result<(), Shed> {
        if self.schedule.is_deadline_strict && now > self.schedule.deadline {
            Err(Shed::TimedOut)
        } else if self.caller.strong_count() == 0 {
            Err(Shed::Overloaded)
        } else {
            Ok(())
        }
    }
}
