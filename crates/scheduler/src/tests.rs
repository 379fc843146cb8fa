//! Runs the policy and the pacers against a model of a machine, in simulated time.

use std::array;
use std::time::{Duration, Instant};

use crate::class::PerClass;
use crate::pacer::{Debt, Pacer};
use crate::policy::{Capacity, Policy, Sample};

const STEP: Duration = Duration::from_micros(100);
const SLICE: Duration = Duration::from_millis(1);
const STEPS_PER_SAMPLE: u32 = 200;
/// The period of a CPU quota is 100 ms.
const SAMPLES_PER_PERIOD: usize = 5;
const BULK: usize = 1;

/// A thread that always has work.
struct Worker {
    class_index: usize,
    /// The CPU time between its yield points.
    slice: Duration,
    slice_cpu_time: Duration,
    total_cpu_time: Duration,
    initial_unused_time: Duration,
    debt: Option<Debt>,
    wake_time: Instant,
}

impl Worker {
    /// Returns whether the thread runs during the step that starts at `now`.
    fn run_step(&mut self, pacer: &mut Pacer, now: Instant) -> bool {
        if self.slice_cpu_time >= self.slice {
            let cpu_time = std::mem::take(&mut self.slice_cpu_time);
            self.debt = Some(pacer.create_debt(cpu_time, self.initial_unused_time, now));
        }
        if let Some(debt) = self.debt.as_mut().filter(|_| now >= self.wake_time) {
            match debt.pay_part(pacer, now) {
                Some(delay) => self.wake_time = now + delay,
                None => {
                    (self.debt, self.initial_unused_time) = (None, pacer.measure_unused_time(now))
                }
            }
        }
        if self.debt.is_none() {
            self.slice_cpu_time += STEP;
            self.total_cpu_time += STEP;
        }
        self.debt.is_none()
    }
}

struct Machine {
    capacity: Capacity,
    /// What interactive requests use, at 10,000 a second for each core.
    interactive_cores: f64,
    /// What other processes use.
    foreign_cores: f64,
    policy: Policy,
    pacers: PerClass<Pacer>,
    workers: Vec<Worker>,
    now: Instant,
}

impl Machine {
    fn new(cores: f64, interactive_cores: f64, thread_counts: PerClass<usize>) -> Self {
        let now = Instant::now();
        let class_indexes = (0..)
            .zip(thread_counts)
            .flat_map(|(index, count)| vec![index; count]);
        let workers = class_indexes.map(|class_index| Worker {
            class_index,
            slice: SLICE,
            slice_cpu_time: Duration::ZERO,
            total_cpu_time: Duration::ZERO,
            initial_unused_time: Duration::ZERO,
            debt: None,
            wake_time: now,
        });
        Self {
            capacity: Capacity {
                node_cores: cores,
                allowed_cores: cores,
                quota_cores: None,
            },
            interactive_cores,
            foreign_cores: 0.0,
            policy: Policy::default(),
            pacers: array::from_fn(|_| Pacer::new(now)),
            workers: workers.collect(),
            now,
        }
    }

    /// Returns the cores that each class has used during one sample.
    fn run_sample(&mut self, stall: Duration) -> PerClass<f64> {
        let duration = STEP * STEPS_PER_SAMPLE;
        let mut sample = Sample {
            duration,
            interactive_request_count: (200.0 * self.interactive_cores) as u64,
            process_cpu_time: duration.mul_f64(self.interactive_cores),
            stall,
            ..Sample::default()
        };
        for _ in 0..STEPS_PER_SAMPLE {
            let mut demand_cores = self.interactive_cores + self.foreign_cores;
            for worker in &mut self.workers {
                if worker.run_step(&mut self.pacers[worker.class_index], self.now) {
                    sample.paced_cpu_times[worker.class_index] += STEP;
                    sample.process_cpu_time += STEP;
                    demand_cores += 1.0;
                }
            }
            if demand_cores > self.capacity.allowed_cores {
                sample.wait_fraction += 1.0 / f64::from(STEPS_PER_SAMPLE);
            }
            self.now += STEP;
        }
        let rates = self.policy.compute_rates(self.capacity, sample);
        for (index, pacer) in self.pacers.iter_mut().enumerate() {
            pacer.set_rate(rates.map(|rates| rates[index]), self.now);
        }
        sample
            .paced_cpu_times
            .map(|time| time.div_duration_f64(duration))
    }

    /// Returns the mean cores that each class uses in `sample_count` samples.
    fn measure_cores(&mut self, sample_count: usize) -> PerClass<f64> {
        let samples = Vec::from_iter((0..sample_count).map(|_| self.run_sample(Duration::ZERO)));
        array::from_fn(|index| {
            samples.iter().map(|cores| cores[index]).sum::<f64>() / sample_count as f64
        })
    }

    fn measure_steady_cores(&mut self) -> PerClass<f64> {
        self.measure_cores(150);
        self.measure_cores(250)
    }
}

#[track_caller]
fn assert_cores(actual: PerClass<f64>, expected: PerClass<f64>) {
    let is_near = |(actual, expected): (&f64, f64)| (actual - expected).abs() <= 0.05 * expected;
    assert!(
        actual.iter().zip(expected).all(is_near),
        "{actual:?} is not {expected:?}"
    );
}

#[test]
fn nothing_is_paced_without_interactive_requests_or_a_quota() {
    let mut machine = Machine::new(8.0, 0.0, [0, 0, 8]);
    machine.foreign_cores = 8.0;
    assert_eq!(machine.measure_steady_cores(), [0.0, 0.0, 8.0]);
}

#[test]
fn every_class_keeps_its_minimum_share_on_a_busy_machine() {
    let mut machine = Machine::new(8.0, 1.0, [8, 32, 8]);
    machine.foreign_cores = 8.0;
    assert_cores(machine.measure_steady_cores(), [4.0, 0.5, 0.5]);
    assert_cores(
        Machine::new(1.0, 1.0, [0, 1, 1]).measure_steady_cores(),
        [0.0, 0.125, 0.125],
    );
}

#[test]
fn no_class_exceeds_its_maximum_share_beside_interactive_requests() {
    assert_cores(
        Machine::new(8.0, 0.1, [0, 32, 0]).measure_steady_cores(),
        [0.0, 7.0, 0.0],
    );
    assert_cores(
        Machine::new(8.0, 0.1, [0, 0, 32]).measure_steady_cores(),
        [0.0, 0.0, 4.0],
    );
}

#[test]
fn bulk_work_takes_what_interactive_requests_leave() {
    let mut machine = Machine::new(8.0, 4.0, [0, 32, 0]);
    assert_cores(machine.measure_steady_cores(), [0.0, 3.0, 0.0]);
    machine.interactive_cores = 8.0;
    assert_cores(machine.measure_steady_cores(), [0.0, 0.5, 0.0]);
    machine.interactive_cores = 2.0;
    assert_cores(machine.measure_steady_cores(), [0.0, 5.5, 0.0]);
}

#[test]
fn bulk_work_gives_way_to_another_node_on_the_same_cores() {
    let mut machine = Machine::new(8.0, 1.0, [0, 32, 0]);
    machine.measure_steady_cores();
    machine.foreign_cores = 4.0;
    machine.measure_cores(5);
    for _ in 0..20 {
        let cores = machine.measure_cores(5)[BULK];
        assert!((2.0..3.3).contains(&cores), "{cores}");
    }
}

#[test]
fn a_rebuild_with_many_threads_does_not_starve_bulk_requests() {
    assert_cores(
        Machine::new(8.0, 4.0, [0, 2, 64]).measure_steady_cores(),
        [0.0, 1.5, 1.5],
    );
}

#[test]
fn a_class_gets_the_part_that_another_does_not_use() {
    assert_cores(
        Machine::new(8.0, 2.0, [1, 32, 0]).measure_steady_cores(),
        [1.0, 4.5, 0.0],
    );
}

#[test]
fn no_period_exhausts_a_quota_and_most_of_it_is_used() {
    for (quota_cores, interactive_cores) in [(0.25, 0.1), (2.0, 0.0), (4.0, 1.5)] {
        let mut machine = Machine::new(64.0, interactive_cores, [0, 8, 8]);
        machine.capacity.quota_cores = Some(quota_cores);
        machine.measure_steady_cores();
        for _ in 0..50 {
            let paced_cores: f64 = machine.measure_cores(SAMPLES_PER_PERIOD).iter().sum();
            let utilization = (paced_cores + interactive_cores) / quota_cores;
            assert!(
                (0.7..1.0).contains(&utilization),
                "{utilization} of {quota_cores}"
            );
        }
    }
}

#[test]
fn a_throttled_process_falls_back_to_the_minimum_shares() {
    let mut machine = Machine::new(8.0, 1.0, [0, 8, 0]);
    machine.measure_steady_cores();
    machine.run_sample(Duration::from_millis(60));
    assert_eq!(machine.pacers[BULK].get_rate(), Some(0.5));
}

#[test]
fn a_thread_that_seldom_yields_gets_its_share_and_no_more() {
    for thread_count in [1, 2] {
        let mut machine = Machine::new(8.0, 8.0, [0, thread_count, 0]);
        machine.workers[0].slice = 50 * SLICE;
        assert_cores(machine.measure_steady_cores(), [0.0, 0.5, 0.0]);
        let cpu_times = Vec::from_iter(machine.workers.iter().map(|worker| worker.total_cpu_time));
        assert!(
            cpu_times[0] <= cpu_times[thread_count - 1].mul_f64(1.05),
            "{cpu_times:?}"
        );
    }
}

#[test]
fn a_process_is_saturated_only_at_one_of_its_limits() {
    let mut capacity = Machine::new(8.0, 0.0, [0; _]).capacity;
    assert!(!capacity.is_saturated(5.0, 3.0));
    assert!(capacity.is_saturated(5.0, 0.5));
    capacity.allowed_cores = 64.0;
    assert!(capacity.is_saturated(7.5, 50.0));
    capacity.quota_cores = Some(5.0);
    assert!(capacity.is_saturated(4.9, 50.0) && !capacity.is_saturated(3.0, 50.0));
}
