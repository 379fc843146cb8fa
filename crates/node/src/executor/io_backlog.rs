//! Measures how far the calling I/O thread is behind its sockets.
//!
//! With one request for each connection, as in HTTP/1.1, excess load queues as runnable tasks of
//! the thread's runtime. No request records its arrival there, so a probe task measures the delay.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use futures::FutureExt;
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::JoinHandle;

use super::codel::Codel;

/// An I/O thread that has not run out of work for this long has a backlog. A thread that is 70%
/// busy often works for a few milliseconds without falling behind.
pub(super) const MAX_BUSY_PERIOD: Duration = Duration::from_millis(10);

thread_local! {
    /// The park count of this thread's runtime, and the time of the first read at that count.
    static BUSY_PERIOD: Cell<Option<(u64, Instant)>> = const { Cell::new(None) };
    static RUN_QUEUE: RefCell<RunQueue> = RefCell::default();
}

#[derive(Default)]
struct RunQueue {
    /// When the probe was spawned, and the task that returns how long it waited.
    probe: Option<(Instant, JoinHandle<Duration>)>,
    last_delay: Duration,
    codel: Codel,
}

impl RunQueue {
    /// Returns the delay of the last probe, or the age of the pending one if that is longer.
    fn measure_delay(&mut self, now: Instant) -> Duration {
        if let Some((spawned_at, task)) = &mut self.probe {
            let Some(delay) = task.is_finished().then(|| task.now_or_never()).flatten() else {
                return self.last_delay.max(now - *spawned_at);
            };
            self.last_delay = delay.unwrap_or_default();
        }
        self.probe = Some((now, tokio::spawn(async move { now.elapsed() })));
        self.last_delay
    }
}

/// Returns whether the calling thread's runtime has had work without a pause for too long.
fn has_backlog(now: Instant) -> bool {
    let park_count = Handle::current().metrics().worker_park_count(0);
    match BUSY_PERIOD.get() {
        Some((count, started_at)) if count == park_count => now - started_at >= MAX_BUSY_PERIOD,
        _ => {
            BUSY_PERIOD.set(Some((park_count, now)));
            false
        }
    }
}

/// Returns whether a cheap read should leave the calling thread. While the thread sheds, its queue
/// is short, and hand-offs would only take CPU time from the reads that it accepts.
pub(super) fn should_hand_off(now: Instant) -> bool {
    has_backlog(now) && !RUN_QUEUE.with_borrow(|queue| queue.codel.is_shedding(now))
}

/// Returns whether to shed a read because the calling thread's tasks wait too long for their turn.
pub(super) fn should_shed(now: Instant) -> bool {
    if Handle::current().runtime_flavor() != RuntimeFlavor::CurrentThread {
        return false;
    }
    RUN_QUEUE.with_borrow_mut(|queue| {
        let delay = if has_backlog(now) {
            queue.measure_delay(now)
        } else {
            (queue.probe, queue.last_delay) = (None, Duration::ZERO);
            Duration::ZERO
        };
        queue.codel.should_shed(now, delay)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn reads_are_shed_while_runnable_tasks_keep_waiting() {
        let start = Instant::now();
        let should_shed_at = |millis| should_shed(start + Duration::from_millis(millis));
        // This task never yields, so the probe that it spawns at 20 ms stays queued.
        assert_eq!(
            [0, 20, 40, 139, 140].map(should_shed_at),
            [false, false, false, false, true]
        );
        let should_hand_off_at = |millis| should_hand_off(start + Duration::from_millis(millis));
        assert_eq!([239, 240].map(should_hand_off_at), [false, true]);
        tokio::time::sleep(Duration::from_millis(50)).await;
        assert!(!should_shed_at(241));
    }

    #[tokio::test]
    async fn a_busy_thread_with_a_short_queue_sheds_nothing() {
        // The times are in the future, so every probe reports a delay of zero.
        let start = Instant::now() + Duration::from_secs(3_600);
        for millis in (0..1000).step_by(20) {
            assert!(!should_shed(start + Duration::from_millis(millis)));
            tokio::spawn(async {}).await.unwrap();
        }
        assert!(has_backlog(start + Duration::from_secs(1)));
    }
}
