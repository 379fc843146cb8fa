//! Lengthens the coalescing interval as the node's CPUs fill up.
//!
//! Most of a packet's cost is in the kernel and the hypervisor, so the measure is the busy share of
//! the CPUs, stolen time included, and not this process's own time.

use std::fs;

use tidegate_core::coalescing;

/// Up to this busy share, frames are not delayed.
const IDLE_SHARE: f32 = 0.3;
/// From this busy share on, the interval is `MAX_INTERVAL_MS`.
const BUSY_SHARE: f32 = 0.7;
/// A search waits for up to three ticks, and must stay well within the latency target of 50 ms.
const MAX_INTERVAL_MS: f32 = 6.0;
/// The weights of a new sample. The interval rises within a second and falls slowly, because
/// coalescing itself lowers the busy share.
const RISING_WEIGHT: f32 = 0.5;
const FALLING_WEIGHT: f32 = 0.1;
/// The columns of `/proc/stat` are user, nice, system, idle, iowait, irq, softirq and steal.
const TIME_COLUMN_COUNT: usize = 8;
const IDLE_COLUMNS: [usize; 2] = [3, 4];

/// Cumulative CPU time, in clock ticks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct CpuTime {
    busy: u64,
    total: u64,
}

#[derive(Default)]
pub(super) struct LoadMonitor {
    previous: Option<CpuTime>,
    /// Decides the interval.
    busy_share: f32,
    /// Follows the samples equally fast in both directions.
    recent_busy_share: f32,
}

impl LoadMonitor {
    /// Takes a sample and sets the interval. Without `/proc/stat` that stays zero.
    pub fn update_interval(&mut self) {
        let text = fs::read_to_string("/proc/stat").unwrap_or_default();
        #[cfg(target_os = "linux")]
        let time = {
            let affinity = rustix::thread::sched_getaffinity(None).ok();
            let is_usable = |cpu| cpu < rustix::thread::CpuSet::MAX_CPU;
            parse_cpu_time(&text, |cpu| {
                affinity.is_none_or(|set| is_usable(cpu) && set.is_set(cpu))
            })
        };
        #[cfg(not(target_os = "linux"))]
        let time = parse_cpu_time(&text, |_| true);
        coalescing::set_interval_ms(self.record_sample(time));
    }

    pub fn get_busy_percent(&self) -> u32 {
        (self.recent_busy_share * 100.0).round() as u32
    }

    /// Returns the interval in milliseconds.
    fn record_sample(&mut self, time: CpuTime) -> u32 {
        if let Some(previous) = self.previous.replace(time)
            && time.total > previous.total
        {
            let busy = time.busy.saturating_sub(previous.busy);
            let share = busy as f32 / (time.total - previous.total) as f32;
            self.recent_busy_share += (share - self.recent_busy_share) * RISING_WEIGHT;
            let change = share - self.busy_share;
            self.busy_share += change
                * if change > 0.0 {
                    RISING_WEIGHT
                } else {
                    FALLING_WEIGHT
                };
        }
        let load = (self.busy_share - IDLE_SHARE) / (BUSY_SHARE - IDLE_SHARE);
        (load.clamp(0.0, 1.0) * MAX_INTERVAL_MS).round() as u32
    }
}

/// Sums the lines of `/proc/stat` for the CPUs that `is_included` accepts.
fn parse_cpu_time(text: &str, is_included: impl Fn(usize) -> bool) -> CpuTime {
    let mut time = CpuTime::default();
    for line in text.lines().take_while(|line| line.starts_with("cpu")) {
        let mut fields = line.split_whitespace();
        let cpu = fields
            .next()
            .and_then(|name| name["cpu".len()..].parse().ok());
        if cpu.is_some_and(&is_included) {
            for (column, field) in fields.take(TIME_COLUMN_COUNT).enumerate() {
                let ticks = field.parse().unwrap_or(0);
                time.total += ticks;
                time.busy += if IDLE_COLUMNS.contains(&column) {
                    0
                } else {
                    ticks
                };
            }
        }
    }
    time
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_is_busy_and_other_cpus_are_left_out() {
        let text = "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 9 9 9 9 9 9 9 9 9 9\ncpu1 1 2 3 40 50 6 7 8 9 9\nintr 5";
        let expected = CpuTime {
            busy: 27,
            total: 117,
        };
        assert_eq!(parse_cpu_time(text, |cpu| cpu == 1), expected);
    }

    #[test]
    fn the_interval_follows_the_busy_share() {
        let (mut monitor, mut time) = (LoadMonitor::default(), CpuTime::default());
        let mut run = |busy_percent, sample_count| {
            let sample = |_| {
                (time.busy, time.total) = (time.busy + busy_percent, time.total + 100);
                monitor.record_sample(time)
            };
            (0..sample_count)
                .map(sample)
                .fold(0, |_, interval_ms| interval_ms)
        };
        assert_eq!(
            [run(20, 50), run(100, 2), run(50, 50), run(0, 20)],
            [0, 6, 3, 0]
        );
    }
}
