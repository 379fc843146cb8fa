//! Measures how long the threads of this process wait for a core.

use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::context::Context;

const INTERVAL: Duration = Duration::from_millis(500);

/// Mean numbers of threads over the last interval. Both are zero where the kernel does not tell.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CpuUse {
    pub(crate) running_threads: f32,
    /// Threads that are runnable but have no core.
    pub(crate) waiting_threads: f32,
}

impl CpuUse {
    /// Returns the time that a thread waits for each unit of time that it runs.
    pub(crate) fn compute_wait_ratio(self) -> f32 {
        self.waiting_threads / self.running_threads.max(f32::EPSILON)
    }
}

/// Updates the node's [`CpuUse`] for as long as the log runs.
pub(crate) async fn measure_cpu_use(context: Arc<Context>) {
    let mut previous = (Instant::now(), read_thread_times());
    loop {
        tokio::time::sleep(INTERVAL).await;
        let current = (Instant::now(), read_thread_times());
        let elapsed_ns = (current.0 - previous.0).as_nanos() as f32;
        let [running_threads, waiting_threads] = [0, 1]
            .map(|index| current.1[index].saturating_sub(previous.1[index]) as f32 / elapsed_ns);
        *context.health.cpu_use.lock() = CpuUse {
            running_threads,
            waiting_threads,
        };
        previous = current;
    }
}

/// Returns the nanoseconds for which the live threads have run, and have waited in a run queue.
fn read_thread_times() -> [u64; 2] {
    let mut totals = [0; 2];
    for thread in fs::read_dir("/proc/self/task")
        .into_iter()
        .flatten()
        .flatten()
    {
        let text = fs::read_to_string(thread.path().join("schedstat")).unwrap_or_default();
        for (total, field) in totals.iter_mut().zip(text.split(' ')) {
            *total += field.parse().unwrap_or(0);
        }
    }
    totals
}
