//! Watches an index node's memory. See `journal/decisions/serving/space-alarm.md`.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use crate::space::{
    INTERVAL, MEMORY_ALARM_RATIO, MEMORY_EXHAUSTED_RATIO, MEMORY_LOW_RATIO, MemoryAlarm,
    MemoryUsage, measure_memory,
};

/// Writes are admitted up to [`MEMORY_EXHAUSTED_RATIO`]. A shard's last copy has this further margin,
/// for index maintenance and for errors of that estimate.
const MEMORY_CRITICAL_RATIO: f64 = 0.95;

#[derive(Default)]
pub(super) struct MemoryMonitor {
    pub injected_limit_bytes: Mutex<Option<u64>>,
    usage: Mutex<MemoryUsage>,
    alarm: Mutex<MemoryAlarm>,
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

    pub fn is_critical(&self) -> bool {
        self.get_usage().get_used_ratio() >= MEMORY_CRITICAL_RATIO
    }

    /// Returns whether deletes have ended the alarm, although the memory stays in use. `row_count`
    /// is that of all copies.
    pub fn can_reuse_memory(&self, row_count: usize) -> bool {
        let mut alarm = self.alarm.lock();
        !alarm.record_usage(self.get_usage().get_used_ratio(), || row_count)
            && alarm.is_ratio_exceeded()
    }

    pub fn measure_usage(&self) {
        let usage = measure_memory(*self.injected_limit_bytes.lock());
        *self.usage.lock() = usage;
        tidegate_store::disk::set_cache_bytes(usage.get_free_bytes());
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

#[cfg(test)]
mod tests {
    use tidegate_proto::IndexNodeReport;

    use super::*;
    use crate::space::has_memory_alarm;

    #[test]
    fn deletes_end_the_alarm_until_their_memory_is_reused() {
        let monitor = MemoryMonitor::default();
        monitor.usage.lock().limit_bytes = 100;
        for (used_bytes, row_count, expected) in [
            (79, 900, false),
            (83, 1000, true),
            (83, 400, false),
            (86, 400, true),
            (83, 999, false),
            (83, 1000, true),
            (50, 300, false),
            (83, 300, true),
            // From 85%, it takes a large delete, and growth raises the alarm again.
            (87, 300, true),
            (87, 290, true),
            (87, 120, false),
            (88, 299, false),
            (88, 300, true),
            (89, 200, true),
            (89, 190, true),
            (90, 100, true),
            (89, 100, false),
        ] {
            monitor.usage.lock().used_bytes = used_bytes;
            let report = IndexNodeReport {
                memory_limit_bytes: 100,
                memory_used_bytes: used_bytes,
                can_reuse_memory: monitor.can_reuse_memory(row_count),
                ..IndexNodeReport::default()
            };
            assert_eq!(
                has_memory_alarm(&report),
                expected,
                "{used_bytes} bytes, {row_count} rows"
            );
        }
    }
}
