//! Chooses the rate of each paced class from samples of the load. It reads no clock and no file.
//!
//! The paced classes share one budget. It never exceeds what unpaced work leaves of the capacity.
//! Below that it grows additively, and shrinks multiplicatively when a thread that serves sockets
//! waits for a core, whichever process causes that. Each class gets a part of the budget in
//! proportion to its minimum share, and whatever the others leave, within its [`SHARES`].

use std::array;
use std::time::Duration;

use crate::class::{PerClass, SHARES};

/// Below this rate of interactive requests, only a quota limits the paced classes.
const MIN_SERVING_REQUESTS_PER_SECOND: f64 = 100.0;
/// Time constant of the request rate and of the CPU use.
const SMOOTHING: Duration = Duration::from_millis(200);
/// The budget shrinks if a thread has waited for a core for this fraction of a sample.
const MAX_WAIT_FRACTION: f64 = 0.08;
const DECREASE_FACTOR: f64 = 0.8;
/// On a small node, a minimum share is raised to this part of one core.
const MIN_CORE_FRACTION: f64 = 0.125;
/// The budget grows by the node's cores in this time.
const INCREASE_DURATION: Duration = Duration::from_secs(2);
/// A monitor that wakes this late was throttled with its process, by a limit that it cannot read.
const MIN_STALL: Duration = Duration::from_millis(15);
/// Unpaced work has this multiple of its use reserved, because it arrives in bursts.
const RESERVE_FACTOR: f64 = 1.25;
/// The part of a quota that is planned for. Exhausting it stops every thread for up to 100 ms.
const QUOTA_UTILIZATION: f64 = 0.9;
/// A resource with a smaller unused fraction is saturated.
const MIN_SPARE_FRACTION: f64 = 0.15;

/// The CPU that the process may use, in cores.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Capacity {
    /// The cores that the node is configured for.
    pub(crate) node_cores: f64,
    /// The cores that its threads may run on.
    pub(crate) allowed_cores: f64,
    pub(crate) quota_cores: Option<f64>,
}

impl Capacity {
    fn get_usable_cores(&self) -> f64 {
        let quota = self.quota_cores.unwrap_or(f64::INFINITY);
        self.allowed_cores.min(QUOTA_UTILIZATION * quota)
    }

    /// Returns whether a process that uses `used_cores` can get no more. `idle_cores` is the idle
    /// part of the allowed cores.
    pub(crate) fn is_saturated(&self, used_cores: f64, idle_cores: f64) -> bool {
        let limit = self
            .node_cores
            .min(self.quota_cores.unwrap_or(f64::INFINITY));
        (limit - used_cores).min(idle_cores) < MIN_SPARE_FRACTION * limit.min(self.allowed_cores)
    }
}

/// What happened since the last sample.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Sample {
    /// Positive.
    pub(crate) duration: Duration,
    pub(crate) interactive_request_count: u64,
    pub(crate) process_cpu_time: Duration,
    pub(crate) paced_cpu_times: PerClass<Duration>,
    /// The largest fraction of the time for which one watched thread waited for a core.
    pub(crate) wait_fraction: f64,
    /// How late the monitor woke.
    pub(crate) stall: Duration,
}

/// The state of the controller.
pub(crate) struct Policy {
    requests_per_second: f64,
    process_cores: f64,
    paced_cores: PerClass<f64>,
    budget_cores: f64,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            requests_per_second: 0.0,
            process_cores: 0.0,
            paced_cores: [0.0; _],
            budget_cores: f64::INFINITY,
        }
    }
}

impl Policy {
    pub(crate) fn is_serving(&self) -> bool {
        self.requests_per_second >= MIN_SERVING_REQUESTS_PER_SECOND
    }

    /// Returns the rate of each class in cores, or `None` if they are unlimited.
    pub(crate) fn compute_rates(
        &mut self,
        capacity: Capacity,
        sample: Sample,
    ) -> Option<PerClass<f64>> {
        self.record_usage(&sample);
        let is_serving = self.is_serving();
        let usable_cores = capacity.get_usable_cores();
        let node_cores = capacity.node_cores.min(usable_cores);
        let paced_cores: f64 = self.paced_cores.iter().sum();
        let unpaced_cores = (self.process_cores - paced_cores).max(0.0);

        let budget_cores = if !is_serving {
            f64::INFINITY
        } else if sample.stall >= MIN_STALL {
            0.0
        } else if sample.wait_fraction > MAX_WAIT_FRACTION {
            DECREASE_FACTOR * self.budget_cores.min(node_cores.max(paced_cores))
        } else {
            self.budget_cores + node_cores * sample.duration.div_duration_f64(INCREASE_DURATION)
        };
        let reserved_cores = unpaced_cores * if is_serving { RESERVE_FACTOR } else { 1.0 };
        self.budget_cores = budget_cores.min(usable_cores - reserved_cores).max(0.0);

        let compute_rate = |index: usize| {
            let max_share = if is_serving {
                *SHARES[index].end()
            } else {
                1.0
            };
            let min_cores =
                (SHARES[index].start() * node_cores).max(MIN_CORE_FRACTION * node_cores.min(1.0));
            self.divide_budget(index)
                .clamp(min_cores, max_share * usable_cores)
        };
        (is_serving || usable_cores < capacity.allowed_cores).then(|| array::from_fn(compute_rate))
    }

    fn record_usage(&mut self, sample: &Sample) {
        let weight = 1.0 - (-sample.duration.div_duration_f64(SMOOTHING)).exp();
        let update_rate = |rate: &mut f64, amount: f64| {
            *rate += weight * (amount / sample.duration.as_secs_f64() - *rate);
        };
        update_rate(
            &mut self.requests_per_second,
            sample.interactive_request_count as f64,
        );
        update_rate(
            &mut self.process_cores,
            sample.process_cpu_time.as_secs_f64(),
        );
        for (cores, cpu_time) in self.paced_cores.iter_mut().zip(sample.paced_cpu_times) {
            update_rate(cores, cpu_time.as_secs_f64());
        }
    }

    /// Returns the weighted max-min fair part of the budget for the class `class_index`, if it could
    /// use any amount and the others need what they use now.
    fn divide_budget(&self, class_index: usize) -> f64 {
        let get_weight = |index: usize| *SHARES[index].start();
        let get_level = |index: usize| self.paced_cores[index] / get_weight(index);
        let mut indexes: PerClass<usize> = array::from_fn(|index| index);
        indexes.sort_by(|&first, &second| get_level(first).total_cmp(&get_level(second)));
        let mut total_weight: f64 = indexes.into_iter().map(get_weight).sum();
        let mut remaining_cores = self.budget_cores;
        for index in indexes.into_iter().filter(|&index| index != class_index) {
            remaining_cores -=
                get_weight(index) * get_level(index).min(remaining_cores / total_weight);
            total_weight -= get_weight(index);
        }
        remaining_cores
    }
}
