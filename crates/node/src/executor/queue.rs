//! The interactive reads that one thread has received.
//!
//! A task runs them after every other runnable task of the thread has had its turn. So the reads of
//! all connections form one batch, and their delay includes the thread's backlog of requests. When
//! the thread falls behind, workers take jobs from the same queue.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use smallvec::SmallVec;
use tidegate_scheduler::record_interactive_requests;

use super::codel::{Arrival, Codel};
use super::pool::PoolHandle;
use super::{BatchContext, Job, TIME_SLICE};

/// The thread is behind once the oldest job has waited this long.
pub(super) const MAX_LOCAL_DELAY: Duration = Duration::from_millis(5);
/// It then gets a worker, unless the queue will be empty before that job has waited this long. A read
/// costs more on a worker, which wakes with cold caches and must wake the thread for the response.
const MAX_LOCAL_LATENCY: Duration = Duration::from_millis(10);
/// A job is shed while this many reads are queued.
const CAPACITY: usize = 8192;

struct State {
    /// In arrival order, each with its time of arrival.
    jobs: VecDeque<(Instant, Box<dyn Job>)>,
    read_count: usize,
    /// Whether `read_count` has exceeded 1 since the queue was last empty.
    has_backlog: bool,
    codel: Codel,
    has_task: bool,
    /// The workers that are running jobs.
    worker_count: u32,
    /// The mean duration of the reads of the last batch.
    read_duration: Duration,
}

impl State {
    fn push_job(&mut self, job: Box<dyn Job>, now: Instant) {
        self.read_count += job.get_remaining_count();
        self.has_backlog = self.read_count > 1;
        self.jobs.push_back((now, job));
    }

    /// Returns how long the oldest job has waited, or zero if there is none.
    fn measure_delay(&self, now: Instant) -> Duration {
        self.jobs
            .front()
            .map_or(Duration::ZERO, |(arrived_at, _)| now - *arrived_at)
    }

    fn needs_worker(&self, now: Instant) -> bool {
        let remaining_time = self.read_duration * self.read_count as u32 / (1 + self.worker_count);
        let delay = self.measure_delay(now);
        delay > MAX_LOCAL_DELAY && delay + remaining_time > MAX_LOCAL_LATENCY
    }
}

/// The jobs of one thread.
pub(super) struct JobQueue {
    state: Mutex<State>,
    workers: PoolHandle,
    /// Whether a worker has been requested and has not started.
    is_worker_requested: AtomicBool,
}

/// Leaves the jobs to the workers if their task is dropped with its runtime.
struct TaskGuard(Option<Arc<JobQueue>>);

impl Drop for TaskGuard {
    fn drop(&mut self) {
        if let Some(queue) = &self.0 {
            queue.state.lock().has_task = false;
            queue.request_worker();
        }
    }
}

impl JobQueue {
    pub(super) fn new(workers: PoolHandle, is_saturated: fn() -> bool) -> Arc<Self> {
        Arc::new(Self {
            state: Mutex::new(State {
                jobs: VecDeque::new(),
                read_count: 0,
                has_backlog: false,
                codel: Codel::new(is_saturated),
                has_task: false,
                worker_count: 0,
                read_duration: Duration::ZERO,
            }),
            workers,
            is_worker_requested: AtomicBool::new(false),
        })
    }

    /// Queues `job` for a task on the current runtime.
    pub(super) fn start_job(self: &Arc<Self>, job: Box<dyn Job>) {
        let mut state = self.state.lock();
        if state.read_count >= CAPACITY {
            return;
        }
        state.push_job(job, Instant::now());
        if !std::mem::replace(&mut state.has_task, true) {
            drop(state);
            tokio::spawn(run_task(TaskGuard(Some(Arc::clone(self)))));
        }
    }

    /// Returns the number of queued reads if the thread is behind, and otherwise zero.
    pub(super) fn count_delayed_reads(&self, now: Instant) -> usize {
        let state = self.state.lock();
        usize::from(state.measure_delay(now) > MAX_LOCAL_DELAY) * state.read_count
    }

    /// Returns whether jobs are being shed because of sustained delay.
    pub(super) fn is_shedding(&self, now: Instant) -> bool {
        self.state.lock().codel.is_shedding(now)
    }

    /// Returns whether a job that arrives at `now` would most likely be shed.
    pub(super) fn should_refuse(&self, now: Instant, arrival: Arrival) -> bool {
        let state = &mut *self.state.lock();
        state
            .codel
            .should_refuse(now, state.measure_delay(now), arrival)
    }

    /// Returns whether the queue is overloaded although the workers, which all threads share, help.
    pub(super) fn are_workers_overloaded(&self, now: Instant) -> bool {
        self.is_worker_requested.load(Ordering::Relaxed)
            && self.is_shedding(now)
            && self.count_delayed_reads(now) > 0
    }

    /// Runs reads until the queue is empty or `time_slice` has elapsed, and returns that time. Only
    /// then does it send the outputs, so that a worker wakes an I/O thread once for all of them.
    fn run_batch(&self, time_slice: Duration) -> Instant {
        let mut started_at = Instant::now();
        let (mut context, slice_end) = (BatchContext::new(started_at), started_at + time_slice);
        let mut finished_jobs = SmallVec::<[_; 32]>::new();
        let (first_started_at, mut read_count) = (started_at, 0);
        while context.now < slice_end
            && let Some((arrived_at, mut job)) = self.pop_job(&mut context)
        {
            if arrived_at >= started_at {
                (context.views, started_at) = (Default::default(), context.now);
            }
            while job.get_remaining_count() > 0 && context.now < slice_end {
                job.execute_next(&mut context);
                context.now = Instant::now();
                read_count += 1;
            }
            if job.get_remaining_count() > 0 {
                let mut state = self.state.lock();
                state.read_count += job.get_remaining_count();
                state.has_backlog = true;
                state.jobs.push_front((arrived_at, job));
            } else {
                finished_jobs.push(job);
            }
        }
        self.state.lock().read_duration = (context.now - first_started_at) / read_count.max(1);
        record_interactive_requests(context.answered_count);
        context.now
    }

    fn pop_job(&self, context: &mut BatchContext) -> Option<(Instant, Box<dyn Job>)> {
        let mut state = self.state.lock();
        let (arrived_at, job) = state.jobs.pop_front()?;
        state.read_count -= job.get_remaining_count();
        let delay = context.now - arrived_at;
        // Shedding a read that was alone in the queue would speed up no other.
        context.should_shed = state.codel.should_shed(context.now, delay) && state.has_backlog;
        Some((arrived_at, job))
    }

    /// Requests one worker at a time, since a wake-up costs about as much as a search. Each requests
    /// the next while jobs remain.
    fn request_worker(self: &Arc<Self>) {
        if self.state.lock().jobs.is_empty()
            || self.is_worker_requested.swap(true, Ordering::SeqCst)
        {
            return;
        }
        let queue = Arc::clone(self);
        self.workers.push_task(Box::new(move || {
            queue.state.lock().worker_count += 1;
            queue.is_worker_requested.store(false, Ordering::SeqCst);
            let mut now = Instant::now();
            loop {
                queue.request_worker_if_behind(now);
                now = queue.run_batch(TIME_SLICE);
                if queue.state.lock().jobs.is_empty() || queue.workers.get_queue_length() > 0 {
                    break;
                }
            }
            queue.state.lock().worker_count -= 1;
            queue.request_worker();
            ControlFlow::Continue(())
        }));
    }

    fn request_worker_if_behind(self: &Arc<Self>, now: Instant) {
        if self.state.lock().needs_worker(now) {
            self.request_worker();
        }
    }
}

async fn run_task(mut guard: TaskGuard) {
    while let Some(queue) = &guard.0 {
        queue.request_worker_if_behind(queue.run_batch(TIME_SLICE));
        let is_finished = |queue: &mut Arc<JobQueue>| {
            let mut state = queue.state.lock();
            state.has_task = !state.jobs.is_empty();
            !state.has_task
        };
        if guard.0.take_if(is_finished).is_none() {
            tokio::task::yield_now().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::Receiver;
    use tokio::sync::oneshot::error::TryRecvError;

    use super::super::{Interactive, Pool, SingleRead};
    use super::*;

    fn create_queue() -> Arc<JobQueue> {
        JobQueue::new(
            Pool::start("read", Interactive, 0, 0).unwrap().0.clone(),
            || true,
        )
    }

    fn push_read(
        queue: &JobQueue,
        now: Instant,
        read: impl FnOnce() + Send + 'static,
    ) -> Receiver<()> {
        let (job, receiver) = SingleRead::new(|_: &mut BatchContext| read());
        queue.state.lock().push_job(job, now);
        receiver
    }

    #[test]
    fn outputs_are_sent_after_the_last_job_of_a_batch() {
        let (queue, receivers) = (create_queue(), Arc::new(Mutex::new(Vec::new())));
        for _ in 0..3 {
            let shared: Arc<Mutex<Vec<Receiver<()>>>> = Arc::clone(&receivers);
            let check = move || assert_eq!(shared.lock()[0].try_recv(), Err(TryRecvError::Empty));
            receivers
                .lock()
                .push(push_read(&queue, Instant::now(), check));
        }
        queue.run_batch(Duration::from_secs(600));
        assert!(
            receivers
                .lock()
                .iter_mut()
                .all(|output| output.try_recv().is_ok())
        );
    }

    #[test]
    fn a_batch_ends_with_its_time_slice() {
        let (queue, read) = (create_queue(), || std::thread::sleep(TIME_SLICE));
        let _receivers = [(); 3].map(|()| push_read(&queue, Instant::now(), read));
        queue.run_batch(TIME_SLICE);
        assert_eq!(queue.state.lock().read_count, 2);
    }

    #[test]
    fn a_backlog_that_ends_in_time_gets_no_further_worker() {
        let (queue, start) = (create_queue(), Instant::now());
        let _receivers = [(); 30].map(|()| push_read(&queue, start, || ()));
        let needs_worker = |delay_ms, read_micros, worker_count| {
            let mut state = queue.state.lock();
            state.read_duration = Duration::from_micros(read_micros);
            state.worker_count = worker_count;
            state.needs_worker(start + Duration::from_millis(delay_ms))
        };
        assert!(!needs_worker(6, 100, 0) && needs_worker(8, 100, 0));
        assert!(needs_worker(6, 200, 0) && !needs_worker(6, 200, 1));
    }

    #[test]
    fn a_read_that_is_alone_in_the_queue_is_not_shed() {
        let (queue, mut now) = (create_queue(), Instant::now());
        for read_index in 0..100 {
            let _receiver = push_read(&queue, now, || ());
            now += Duration::from_millis(30);
            let mut context = BatchContext::new(now);
            queue.pop_job(&mut context).unwrap();
            assert!(!context.should_shed, "{read_index}");
        }
    }

    #[test]
    fn a_standing_queue_sheds_jobs_and_refuses_arrivals() {
        let (queue, start) = (create_queue(), Instant::now());
        let at = |millis| start + Duration::from_millis(millis);
        let is_next_job_shed = |millis| {
            let mut context = BatchContext::new(at(millis));
            queue.pop_job(&mut context).unwrap();
            context.should_shed
        };
        let _receivers = [(); 3].map(|()| push_read(&queue, start, || ()));
        assert!(!is_next_job_shed(20) && !queue.should_refuse(at(20), Arrival::Framed));
        assert!(is_next_job_shed(120) && queue.should_refuse(at(120), Arrival::Framed));
        assert!(is_next_job_shed(120));
        assert!(queue.is_shedding(at(121)) && !queue.should_refuse(at(121), Arrival::Framed));
    }
}
