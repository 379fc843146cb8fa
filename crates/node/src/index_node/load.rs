//! Measures the load of the node's CPUs, by which clients and coordinators choose among copies.
//!
//! Most of a packet's cost is in the kernel and the hypervisor, so the measure is the busy share of
//! the CPUs, stolen time included, and not this process's own time.

use std::fs;

/// The weight of a new sample.
const SAMPLE_WEIGHT: f32 = 0.5;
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
    busy_share: f32,
}

impl LoadMonitor {
    /// Returns the smoothed busy percentage, or zero without `/proc/stat`.
    pub fn measure_busy_percent(&mut self) -> u32 {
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
        self.record_sample(time)
    }

    fn record_sample(&mut self, time: CpuTime) -> u32 {
        if let Some(previous) = self.previous.replace(time)
            && time.total > previous.total
        {
            let busy = time.busy.saturating_sub(previous.busy);
            let share = busy as f32 / (time.total - previous.total) as f32;
            self.busy_share += (share - self.busy_share) * SAMPLE_WEIGHT;
        }
        (self.busy_share * 100.0).round() as u32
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
    fn the_busy_percentage_follows_the_samples() {
        let (mut monitor, mut time) = (LoadMonitor::default(), CpuTime::default());
        let mut run = |busy_percent, sample_count| {
            let sample = |_| {
                (time.busy, time.total) = (time.busy + busy_percent, time.total + 100);
                monitor.record_sample(time)
            };
            (0..sample_count).map(sample).fold(0, |_, percent| percent)
        };
        assert_eq!(
            [run(20, 50), run(100, 2), run(50, 50), run(0, 20)],
            [20, 80, 50, 0]
        );
    }
}
