//! Chooses the thread on which an admitted read runs, and sheds reads under overload.
//!
//! Handing a read to another thread costs about as much as a search, so cheap reads run on the I/O
//! thread that received them. Once that thread has a backlog, it hands reads to a pool until it
//! has drained its sockets. Excess load therefore queues where its delay is visible. While the pool
//! or the thread itself stays behind, new searches are refused before any work is spent on them.

mod codel;
mod io_backlog;
mod pool;
mod throttle;

use std::io;
use std::time::{Duration, Instant};

use self::codel::Codel;
use self::pool::Pool;
pub(crate) use self::pool::Shed;
pub(crate) use self::throttle::Throttle;

const CHEAP_QUEUE_CAPACITY: usize = 8192;
const EXPENSIVE_QUEUE_CAPACITY: usize = 1024;
/// A read may queue for this long even if it has used up its timeout in the gate.
const MIN_QUEUE_TIMEOUT: Duration = Duration::from_millis(100);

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
        if !is_expensive && !io_backlog::should_hand_off(start) {
            return Ok(read());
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

    /// Returns whether to shed a new ordinary read at once, because the calling I/O thread or the
    /// pool is overloaded.
    pub(crate) fn should_refuse_read(&self) -> bool {
        let now = Instant::now();
        io_backlog::should_shed(now) || self.cheap_pool.should_refuse(now)
    }

    /// Returns whether ordinary reads are being shed.
    pub(crate) fn is_overloaded(&self) -> bool {
        self.cheap_pool.is_shedding(Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[tokio::test]
    async fn reads_move_to_the_pool_until_the_runtime_has_parked() {
        let executor = Executor::start(1).unwrap();
        let deadline = Instant::now() + Duration::from_secs(600);
        let run = || executor.run(false, deadline, || thread::current().id());
        let io_thread = Ok(thread::current().id());
        assert_eq!(run().await, io_thread);
        thread::sleep(io_backlog::MAX_BUSY_PERIOD);
        assert_ne!(run().await, io_thread);
        tokio::time::sleep(Duration::from_millis(50)).await;
        assert_eq!(run().await, io_thread);
    }
}
