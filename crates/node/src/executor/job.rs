//! A read on its way to a thread, and its preemption once it runs.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tidegate_core::preemption::{Cancelled, set_scheduler};
use tokio::sync::oneshot;

use super::long_reads::LongRead;
use super::pool::PoolHandle;
use super::{ReadSchedule, Shed, TIME_SLICE};

trait Task: Send + Sync {
    fn execute(&self);

    fn is_abandoned(&self) -> bool;

    fn send_output(&self, failure: Option<Shed>);
}

struct ReadTask<F, T> {
    read: F,
    output: Mutex<Option<T>>,
    sender: Mutex<Option<oneshot::Sender<Result<T, Shed>>>>,
}

impl<F: Fn() -> T + Send + Sync, T: Send> Task for ReadTask<F, T> {
    fn execute(&self) {
        *self.output.lock() = Some((self.read)());
    }

    fn is_abandoned(&self) -> bool {
        (self.sender.lock().as_ref()).is_none_or(oneshot::Sender::is_closed)
    }

    fn send_output(&self, failure: Option<Shed>) {
        let result = failure
            .map(Err)
            .or_else(|| self.output.lock().take().map(Ok));
        if let Some((sender, result)) = self.sender.lock().take().zip(result) {
            // The submitter may have been cancelled since the job started.
            let _ = sender.send(result);
        }
    }
}

/// A read that waits for a thread. Dropping it closes its receiver, which means that it was shed.
#[derive(Clone)]
pub(super) struct Job {
    pub(super) schedule: ReadSchedule,
    task: Arc<dyn Task>,
}

/// A job whose submitter has not been woken.
pub(super) struct FinishedJob {
    task: Arc<dyn Task>,
    failure: Option<Shed>,
    /// Whether another worker has replaced the thread that ran the job.
    pub(super) has_left_pool: bool,
}

/// Why a running job was cancelled.
#[derive(Clone, Copy)]
enum Interruption {
    /// It was classed as cheap, and is not.
    Reclassified,
    Shed(Shed),
}

struct RunningJob {
    job: Job,
    slice_end: Instant,
    long_read: Option<LongRead>,
    interruption: Option<Interruption>,
}

/// What a thread knows while it runs a batch of jobs.
struct Runner {
    expensive_pool: PoolHandle,
    running: Option<RunningJob>,
}

thread_local! {
    static RUNNER: RefCell<Option<Runner>> = const { RefCell::new(None) };
}

/// Calls `run_jobs`, within which [`Job::execute`] hands long jobs to `expensive_pool`.
pub(super) fn enable_preemption(expensive_pool: &PoolHandle, run_jobs: impl FnOnce()) {
    set_scheduler(|| {
        RUNNER.with_borrow_mut(|runner| match runner {
            Some(Runner {
                expensive_pool,
                running: Some(running),
            }) => running.yield_thread(expensive_pool),
            _ => Ok(()),
        })
    });
    RUNNER.set(Some(Runner {
        expensive_pool: expensive_pool.clone(),
        running: None,
    }));
    run_jobs();
    RUNNER.set(None);
}

fn access_runner<R>(access: impl FnOnce(&mut Runner) -> R) -> R {
    RUNNER.with_borrow_mut(|runner| access(runner.as_mut().expect("preemption is enabled")))
}

impl Job {
    /// Returns a job that runs `read`, possibly twice, and its receiver.
    pub(super) fn new<T: Send + 'static>(
        schedule: ReadSchedule,
        read: impl Fn() -> T + Send + Sync + 'static,
    ) -> (Self, oneshot::Receiver<Result<T, Shed>>) {
        let (sender, receiver) = oneshot::channel();
        let task = Arc::new(ReadTask {
            read,
            output: Mutex::new(None),
            sender: Mutex::new(Some(sender)),
        });
        (Self { schedule, task }, receiver)
    }

    /// Ends the job without running it.
    pub(super) fn shed(self) -> FinishedJob {
        FinishedJob {
            task: self.task,
            failure: Some(Shed::Overloaded),
            has_left_pool: false,
        }
    }

    /// Runs the job from `now`. Returns `None` if it starts again as an expensive one.
    pub(super) fn execute(mut self, now: Instant) -> Option<FinishedJob> {
        if self.task.is_abandoned() {
            return Some(self.shed());
        }
        let running = RunningJob {
            job: self.clone(),
            slice_end: now + TIME_SLICE,
            long_read: None,
            interruption: None,
        };
        access_runner(|runner| runner.running = Some(running));
        self.task.execute();
        let running = access_runner(|runner| runner.running.take()).expect("the job is running");
        let failure = match running.interruption {
            None => None,
            Some(Interruption::Shed(shed)) => Some(shed),
            Some(Interruption::Reclassified) => {
                self.schedule.is_expensive = true;
                access_runner(|runner| runner.expensive_pool.push_jobs([self], Instant::now()));
                return None;
            }
        };
        Some(FinishedJob {
            task: self.task,
            failure,
            has_left_pool: running.long_read.is_some(),
        })
    }
}

impl FinishedJob {
    pub(super) fn send_output(self) {
        self.task.send_output(self.failure);
    }
}

impl RunningJob {
    fn yield_thread(&mut self, expensive_pool: &PoolHandle) -> Result<(), Cancelled> {
        let now = Instant::now();
        if self.interruption.is_none() && now >= self.slice_end {
            self.interruption = self.find_interruption(now).or_else(|| {
                self.long_read = match self.long_read.take() {
                    Some(long_read) => Some(long_read.wait_for_turn(now)),
                    None => expensive_pool.leave(self.job.schedule.collection_hash),
                };
                let now = Instant::now();
                self.slice_end = now + TIME_SLICE;
                self.find_interruption(now)
            });
        }
        self.interruption.map_or(Ok(()), |_| Err(Cancelled))
    }

    fn find_interruption(&self, now: Instant) -> Option<Interruption> {
        let schedule = self.job.schedule;
        if !schedule.is_expensive {
            Some(Interruption::Reclassified)
        } else if schedule.is_deadline_strict && now > schedule.deadline {
            Some(Interruption::Shed(Shed::TimedOut))
        } else {
            (self.job.task.is_abandoned()).then_some(Interruption::Shed(Shed::Overloaded))
        }
    }
}
