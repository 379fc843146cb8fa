//! Watches an index node's memory. See `journal/space-alarm.md`.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use crate::space::{
    INTERVAL, MEMORY_ALARM_RATIO, MEMORY_EXHAUSTED_RATIO, MEMORY_LOW_RATIO, MemoryUsage,
    measure_memory,
};

#[derive(Default)]
pub(super) struct MemoryMonitor {
    pub injected_limit_bytes: Mutex<Option<u64>>,
    usage: Mutex<MemoryUsage>,
}

impl MemoryMonitor {
    pub fn get_usage(&self) -> MemoryUsage {
        *self.usage.lock()
    }

    pub fn is_low(&self) -> bool {
        self.get_usage().get_used_ratio() >= MEMORY_LOW_RATIO
    }

    pub fn is_exhausted(&self) -> bool {
        self.get_usage().get_used_ratio() >= MEMORY_EXHAUSTED_RATIO
    }

    pub fn measure_usage(&self) {
        let usage = measure_memory(*self.injected_limit_bytes.lock());
        *self.usage.lock() = usage;
        if usage.get_used_ratio() >= MEMORY_ALARM_RATIO {
            tidegate_kernels::release_free_memory();
        }
    }

    pub async fn run(self: Arc<Self>) {
        loop {
            tokio::time::sleep(INTERVAL).await;
            let monitor = Arc::clone(&self);
            // An error means that the runtime is stopping.
            let _ = spawn_blocking(move || monitor.measure_usage()).await;
        }
    }
}
