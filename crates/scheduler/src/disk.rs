//! Paces the rewriting of large files by bytes, so that the log and the checkpoints keep the disk.
//!
//! A job runs at the lowest rate that meets its [deadline](crate::run_with_deadline). That rate follows
//! from the remaining bytes, so it rises after every delay, and has no limit from the deadline on.
//! See `journal/decisions/rows/paced-purge.md`.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::WorkClass;

/// The rate of a job whose deadline needs less, or that has none.
const MIN_BYTES_PER_SECOND: f64 = (64 << 20) as f64;

#[derive(Clone, Copy)]
struct Job {
    remaining_bytes: u64,
    step_started_at: Instant,
}

impl Job {
    /// Records a step of `size_bytes`, and returns when the next one may start.
    fn finish_step(&mut self, size_bytes: u64, deadline: Option<Instant>) -> Instant {
        let mut duration = compute_longest_duration(size_bytes);
        if let Some(deadline) = deadline {
            let fraction = size_bytes as f64 / self.remaining_bytes.max(size_bytes).max(1) as f64;
            let remaining_time = deadline.saturating_duration_since(self.step_started_at);
            duration = duration.min(remaining_time.mul_f64(fraction));
        }
        self.remaining_bytes = self.remaining_bytes.saturating_sub(size_bytes);
        self.step_started_at + duration
    }
}

thread_local! {
    static JOB: Cell<Option<Job>> = const { Cell::new(None) };
    pub(crate) static DEADLINE: Cell<Option<Instant>> = const { Cell::new(None) };
}

static SUSPENSION_COUNT: AtomicUsize = AtomicUsize::new(0);
static REWRITTEN_BYTES: AtomicU64 = AtomicU64::new(0);
static NEXT_PURGE_TIME: Mutex<Option<Instant>> = Mutex::new(None);

fn compute_longest_duration(size_bytes: u64) -> Duration {
    Duration::from_secs_f64(size_bytes as f64 / MIN_BYTES_PER_SECOND)
}

/// Runs `work`, whose calls of [`yield_disk`] add up to about `size_bytes`. It is paced if it has a
/// deadline, or is [`WorkClass::Maintenance`].
pub fn run_disk_job<T>(size_bytes: u64, work: impl FnOnce() -> T) -> T {
    let outer_job = JOB.replace(Some(Job {
        remaining_bytes: size_bytes,
        step_started_at: Instant::now(),
    }));
    let output = work();
    JOB.set(outer_job);
    output
}

/// Inside [`run_disk_job`], sleeps until the rate covers the step of `size_bytes` that has just ended.
/// Call it with no lock held that a request or a checkpoint needs.
pub fn yield_disk(size_bytes: u64) {
    let is_paced = (DEADLINE.get().is_some() || WorkClass::Maintenance.is_current())
        && SUSPENSION_COUNT.load(Ordering::Relaxed) == 0;
    finish_step(size_bytes, is_paced);
}

/// Like [`yield_disk`], for a step after which the job must not sleep.
pub fn record_disk_bytes(size_bytes: u64) {
    finish_step(size_bytes, false);
}

fn finish_step(size_bytes: u64, is_paced: bool) {
    let Some(mut job) = JOB.get() else {
        return;
    };
    REWRITTEN_BYTES.fetch_add(size_bytes, Ordering::Relaxed);
    let resume_time = job.finish_step(size_bytes, DEADLINE.get());
    if is_paced {
        std::thread::sleep(resume_time.saturating_duration_since(Instant::now()));
    }
    job.step_started_at = Instant::now();
    JOB.set(Some(job));
}

/// Runs `work`, which may wait for a disk job. Meanwhile no job of the process is paced.
pub fn run_without_disk_pacing<T>(work: impl FnOnce() -> T) -> T {
    SUSPENSION_COUNT.fetch_add(1, Ordering::Relaxed);
    let output = work();
    SUSPENSION_COUNT.fetch_sub(1, Ordering::Relaxed);
    output
}

/// Returns the bytes that all disk jobs of the process have completed.
pub fn get_rewritten_bytes() -> u64 {
    REWRITTEN_BYTES.load(Ordering::Relaxed)
}

/// Declares when the next periodic purge of rows and indexes is due.
pub fn set_next_purge_time(time: Instant) {
    *NEXT_PURGE_TIME.lock() = Some(time);
}

/// Returns whether a job of `size_bytes` would end before that purge, which would otherwise wait for
/// it and then repeat it.
pub fn can_finish_before_purge(size_bytes: u64) -> bool {
    let end_time = Instant::now() + compute_longest_duration(size_bytes);
    NEXT_PURGE_TIME.lock().is_none_or(|time| end_time < time)
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP_BYTES: u64 = 64 << 20;

    /// Returns the seconds of a job with a deadline after 900 s, each of whose steps takes 0.1 s.
    /// It declares `declared_count` of its `step_count` steps, and the first takes `stall_seconds` more.
    fn simulate_job(step_count: u64, declared_count: u64, stall_seconds: u64) -> u64 {
        let started_at = Instant::now();
        let deadline = started_at + Duration::from_secs(900);
        let mut job = Job {
            remaining_bytes: declared_count * STEP_BYTES,
            step_started_at: started_at,
        };
        let mut now = started_at + Duration::from_secs(stall_seconds);
        for _ in 0..step_count {
            now =
                (now + Duration::from_millis(100)).max(job.finish_step(STEP_BYTES, Some(deadline)));
            job.step_started_at = now;
        }
        (now - started_at).as_secs_f64().round() as u64
    }

    #[test]
    fn a_job_has_the_lowest_rate_that_meets_its_deadline() {
        assert_eq!(simulate_job(100, 100, 0), 100);
        assert_eq!(simulate_job(2000, 2000, 0), 900);
        assert_eq!(simulate_job(2000, 2000, 600), 900);
    }

    #[test]
    fn a_job_that_cannot_meet_its_deadline_is_not_delayed() {
        assert_eq!(simulate_job(10_000, 10_000, 0), 1000);
        assert_eq!(simulate_job(2000, 2000, 800), 1000);
        assert_eq!(simulate_job(1000, 0, 0), 910);
    }

    #[test]
    fn only_a_job_that_ends_before_the_next_purge_may_start() {
        set_next_purge_time(Instant::now() + Duration::from_secs(3600));
        assert!(can_finish_before_purge(100 * STEP_BYTES));
        assert!(!can_finish_before_purge(3600 * STEP_BYTES));
    }

    #[test]
    fn a_job_sleeps_unless_other_work_waits_for_it() {
        let run_job = |size_bytes| {
            let work = move || run_disk_job(0, || yield_disk(size_bytes));
            WorkClass::Maintenance
                .spawn_thread("test", work)?
                .join()
                .unwrap();
            Ok(())
        };
        let started_at = Instant::now();
        run_job(STEP_BYTES / 8).unwrap();
        assert!(started_at.elapsed() >= Duration::from_millis(125));
        // This step would otherwise take a day.
        crate::run_with_deadline("test", started_at, move || run_job(86_400 * STEP_BYTES)).unwrap();
        assert!(get_rewritten_bytes() >= 86_400 * STEP_BYTES);
    }
}
