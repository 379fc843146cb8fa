//! The scheduler's state, and the thread that samples the load and sets the rates.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{LazyLock, OnceLock};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};
use std::{array, io, mem};

use parking_lot::Mutex;

use crate::WorkClass;
use crate::class::PerClass;
use crate::pacer::Pacer;
use crate::policy::{Capacity, Policy, Sample};
use crate::system;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// The capacity, the idle cores and the threads that were idle are read at most this often.
const SURVEY_INTERVAL: Duration = Duration::from_millis(200);
/// The time between samples while nothing uses their results.
const IDLE_INTERVAL: Duration = Duration::from_millis(500);

static PACERS: LazyLock<PerClass<Mutex<Pacer>>> =
    LazyLock::new(|| array::from_fn(|_| Mutex::new(Pacer::new(Instant::now()))));
static MONITOR_THREAD: OnceLock<Thread> = OnceLock::new();
static IS_SAMPLE_REQUESTED: AtomicBool = AtomicBool::new(false);
static IS_SERVING: AtomicBool = AtomicBool::new(false);
static IS_SATURATED: AtomicBool = AtomicBool::new(true);
static INTERACTIVE_REQUEST_COUNT: AtomicU64 = AtomicU64::new(0);
static WATCHED_THREADS: Mutex<Vec<WatchedThread>> = Mutex::new(Vec::new());

/// Starts pacing in this process, for a node that is configured for `core_count` cores.
pub fn start_scheduler(core_count: usize) -> io::Result<()> {
    let run = move || Monitor::new(core_count).run_forever();
    let handle = WorkClass::Replication.spawn_thread("scheduler", run)?;
    MONITOR_THREAD
        .set(handle.thread().clone())
        .expect("a process starts one scheduler");
    Ok(())
}

/// Counts short requests. Paced work gives way only while there are enough of them.
pub fn record_interactive_requests(request_count: usize) {
    INTERACTIVE_REQUEST_COUNT.fetch_add(request_count as u64, Relaxed);
}

/// Makes paced work give way when the calling thread waits for a core.
pub fn watch_current_thread() {
    let thread = system::find_thread_statistics().map(|path| WatchedThread {
        path,
        wait_time: Duration::ZERO,
        read_at: Instant::now(),
        is_active: true,
    });
    WATCHED_THREADS.lock().extend(thread);
}

/// Returns whether the process has recently used nearly all the CPU that it can get. That is assumed
/// where it cannot be measured.
pub fn is_cpu_saturated() -> bool {
    request_sample();
    IS_SATURATED.load(Relaxed)
}

/// Returns whether the process has recently served enough short requests for paced work to give way.
pub fn is_serving() -> bool {
    IS_SERVING.load(Relaxed)
}

/// Returns the pacer of `class`, if that is paced.
pub(crate) fn find_pacer(class: WorkClass) -> Option<&'static Mutex<Pacer>> {
    Some(&PACERS[WorkClass::PACED.iter().position(|&paced| paced == class)?])
}

/// Makes the monitor take its next sample within [`SAMPLE_INTERVAL`].
pub(crate) fn request_sample() {
    if !IS_SAMPLE_REQUESTED.load(Relaxed)
        && let Some(thread) = MONITOR_THREAD.get()
    {
        IS_SAMPLE_REQUESTED.store(true, Relaxed);
        thread.unpark();
    }
}

/// Stores `total` in `previous_total`, and returns the increase.
fn take_increase(previous_total: &mut Duration, total: Duration) -> Duration {
    total.saturating_sub(mem::replace(previous_total, total))
}

struct WatchedThread {
    path: PathBuf,
    wait_time: Duration,
    read_at: Instant,
    is_active: bool,
}

impl WatchedThread {
    /// Returns the fraction of the time since the last call that the thread has waited for a core.
    fn measure_wait(&mut self, now: Instant) -> f64 {
        let total = system::read_run_queue_time(&self.path).unwrap_or(self.wait_time);
        let wait_time = take_increase(&mut self.wait_time, total);
        self.is_active = !wait_time.is_zero();
        let elapsed = now - mem::replace(&mut self.read_at, now);
        wait_time.div_duration_f64(elapsed.max(SAMPLE_INTERVAL))
    }
}

/// The readings that cost too much for every sample.
struct Survey {
    taken_at: Instant,
    capacity: Capacity,
    idle_time: Duration,
    process_cpu_time: Duration,
}

impl Survey {
    fn new(node_cores: f64) -> Self {
        let (root, cores) = (Path::new("/"), system::list_allowed_cores());
        Self {
            taken_at: Instant::now(),
            capacity: Capacity {
                node_cores,
                allowed_cores: cores.len() as f64,
                quota_cores: system::read_quota_cores(root),
            },
            idle_time: system::read_idle_time(root, &cores),
            process_cpu_time: system::read_process_cpu_time(),
        }
    }

    fn is_saturated_since(&self, earlier: &Self) -> bool {
        let compute_cores = |total: Duration, earlier_total| {
            let increase = total.saturating_sub(earlier_total);
            increase.div_duration_f64(self.taken_at - earlier.taken_at)
        };
        self.capacity.is_saturated(
            compute_cores(self.process_cpu_time, earlier.process_cpu_time),
            compute_cores(self.idle_time, earlier.idle_time),
        )
    }
}

struct Monitor {
    policy: Policy,
    survey: Survey,
    sampled_at: Instant,
    process_cpu_time: Duration,
    paced_cpu_times: PerClass<Duration>,
}

impl Monitor {
    fn new(core_count: usize) -> Self {
        let survey = Survey::new(core_count as f64);
        Self {
            policy: Policy::default(),
            sampled_at: survey.taken_at,
            process_cpu_time: survey.process_cpu_time,
            paced_cpu_times: Default::default(),
            survey,
        }
    }

    fn run_forever(mut self) {
        loop {
            thread::sleep(SAMPLE_INTERVAL);
            let stall = self.sampled_at.elapsed().saturating_sub(SAMPLE_INTERVAL);
            thread::park_timeout(IDLE_INTERVAL);
            IS_SAMPLE_REQUESTED.store(false, Relaxed);
            self.update_rates(stall);
        }
    }

    fn update_rates(&mut self, stall: Duration) {
        let now = Instant::now();
        let is_survey_due = now - self.survey.taken_at >= SURVEY_INTERVAL;
        if is_survey_due {
            let survey = Survey::new(self.survey.capacity.node_cores);
            IS_SATURATED.store(survey.is_saturated_since(&self.survey), Relaxed);
            self.survey = survey;
        }
        let wait_fraction = WATCHED_THREADS
            .lock()
            .iter_mut()
            .filter(|thread| thread.is_active || is_survey_due)
            .map(|thread| thread.measure_wait(now))
            .fold(0.0, f64::max);
        let sample = Sample {
            duration: now - mem::replace(&mut self.sampled_at, now),
            interactive_request_count: INTERACTIVE_REQUEST_COUNT.swap(0, Relaxed),
            process_cpu_time: take_increase(
                &mut self.process_cpu_time,
                system::read_process_cpu_time(),
            ),
            paced_cpu_times: array::from_fn(|index| {
                let total = PACERS[index].lock().get_used_time();
                take_increase(&mut self.paced_cpu_times[index], total)
            }),
            wait_fraction,
            stall,
        };
        let rates = self.policy.compute_rates(self.survey.capacity, sample);
        IS_SERVING.store(self.policy.is_serving(), Relaxed);
        for (index, pacer) in PACERS.iter().enumerate() {
            pacer.lock().set_rate(rates.map(|rates| rates[index]), now);
        }
    }
}
