//! Chooses the thread on which an admitted read runs, and sheds reads under overload.
//!
//! Handing a read to another thread costs about as much as a search, so cheap reads run on the I/O
//! thread that received them. That thread keeps a share of its time for its sockets. Excess load
//! therefore queues in a pool, where its delay is visible, and not in socket buffers.

mod codel;
mod pool;

use std::cell::Cell;
use std::io;
use std::time::{Duration, Instant};

use self::codel::Codel;
use self::pool::Pool;
pub(crate) use self::pool::Shed;

/// The largest share of an I/O thread's time that inline reads take.
const INLINE_TIME_SHARE: f64 = 0.75;
/// How far a burst of inline reads may run ahead of [`INLINE_TIME_SHARE`].
const INLINE_BURST: Duration = Duration::from_millis(3);
const CHEAP_QUEUE_CAPACITY: usize = 8192;
const EXPENSIVE_QUEUE_CAPACITY: usize = 1024;
/// A read may queue for this long even if it has used up its timeout in the gate.
const MIN_QUEUE_TIMEOUT: Duration = Duration::from_millis(100);

thread_local! {
    /// The time at which this thread's inline reads will be back within their share.
    static INLINE_BUDGET_RESTORED_AT: Cell<Instant> = Cell::new(Instant::now());
}

/// Runs reads inline or on worker threads.
pub(crate) struct Executor {
    cheap_pool: Pool,
    /// Separate, so that exact scans do not delay ordinary searches.
    expensive_pool: Pool,
}

impl Executor {
    /// Starts `thread_count` workers for each class of read.
    pub(crate) fn start(thread_count: usize) -> io::Result<Self> {
        Ok(Self {
            cheap_pool: Pool::start(
                "read",
                thread_count,
                CHEAP_QUEUE_CAPACITY,
                Some(Codel::default()),
            )?,
            expensive_pool: Pool::start(
                "read-expensive",
                thread_count,
                EXPENSIVE_QUEUE_CAPACITY,
                None,
            )?,
        })
    }

    /// Runs `read`, or sheds it if it cannot start by `deadline` or the node is overloaded.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        is_expensive: bool,
        deadline: Instant,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Shed> {
        let start = Instant::now();
        let restored_at = INLINE_BUDGET_RESTORED_AT.get().max(start);
        if !is_expensive && restored_at <= start + INLINE_BURST {
            let result = read();
            let charge = start.elapsed().div_f64(INLINE_TIME_SHARE);
            INLINE_BUDGET_RESTORED_AT.set(restored_at + charge);
            return Ok(result);
        }
        let pool = if is_expensive {
            &self.expensive_pool
        } else {
            &self.cheap_pool
        };
        pool.run(
            deadline
                .saturating_duration_since(start)
                .max(MIN_QUEUE_TIMEOUT),
            read,
        )
        .await
    }

    /// Returns the number of reads that wait for a worker.
    pub(crate) fn get_queue_length(&self) -> usize {
        self.cheap_pool.get_queue_length() + self.expensive_pool.get_queue_length()
    }

    /// Returns whether ordinary reads are being shed.
    pub(crate) fn is_overloaded(&self) -> bool {
        self.cheap_pool.is_shedding(Instant::now())
    }
}
