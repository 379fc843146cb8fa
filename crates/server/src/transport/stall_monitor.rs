//! Detects that the node has stalled, as when its process is paused, and when it has read the
//! requests that the kernel held meanwhile.

use std::sync::Arc;
use std::time::Duration;

use tidegate_log::ArrivalClock;
use tidegate_log::host::{read_boot_time, sleep_until_next_period};
use tokio::task::yield_now;
use tokio::time::sleep;

use crate::service::Service;

/// One poll accepts up to 128 connections, or wakes up to 1,024.
const DRAIN_POLL_COUNT: usize = 16;
/// Lets a connection move to another thread.
const DRAIN_DELAY: Duration = Duration::from_millis(2);

/// Runs until it is cancelled. It must share the runtime of the acceptor.
pub(crate) async fn monitor_stalls(service: Arc<Service>) {
    let clock = service.node.get_arrival_clock();
    loop {
        let mut now = read_boot_time();
        if clock.find_stall_start(now, now).is_some() {
            for _ in 0..2 {
                drain_ready_sockets().await;
                service.pool.run_on_io_threads(drain_ready_sockets).await;
            }
            now = read_boot_time();
        }
        clock.record_poll(now);
        sleep_until_next_period(ArrivalClock::POLL_INTERVAL).await;
    }
}

/// Returns once the calling runtime has run the tasks whose sockets were ready.
async fn drain_ready_sockets() {
    sleep(DRAIN_DELAY).await;
    for _ in 0..DRAIN_POLL_COUNT {
        // The task resumes after the next poll for I/O.
        yield_now().await;
    }
}
