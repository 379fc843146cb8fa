//! The cheap reads that one thread has received.
//!
//! A task runs them after every other runnable task of the thread has had its turn. So the reads of
//! all connections form one batch, and their delay includes the thread's backlog of requests. When
//! the thread falls behind, it passes them to the [`Workers`].

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidegate_scheduler::{read_thread_cpu_time, record_interactive_requests};

use super::codel::{Arrival, Codel};
use super::job::{QueuedJob, ThreadKind};
use super::workers::Workers;
use super::{BatchContext, INTERACTIVE_QUEUE_CAPACITY, MAX_LOCAL_DELAY, TIME_SLICE};

/// A thread that is behind keeps its jobs if they will end before the oldest has waited this long. A
/// read costs more on a worker, which wakes with cold caches and must wake the thread for the response.
const MAX_LOCAL_LATENCY: Duration = Duration::from_millis(10);

struct State {
    /// In arrival order.
    jobs: VecDeque<QueuedJob>,
    read_count: usize,
    /// Whether `read_count` has exceeded 1 since the queue was last empty.
    has_backlog: bool,
    codel: Codel,
    has_task: bool,
    /// The mean duration of the reads of the last batch.
    read_duration: Duration,
}

impl State {
    fn push_job(&mut self, queued: QueuedJob) {
        self.read_count += queued.job.get_remaining_count();
        self.has_backlog = self.read_count > 1;
        self.jobs.push_back(queued);
    }

    /// Returns how long the oldest job has waited, or zero if there is none.
    fn measure_delay(&self, now: Instant) -> Duration {
        let oldest = self.jobs.front();
        oldest.map_or(Duration::ZERO, |queued| now - queued.arrived_at)
    }

    fn needs_workers(&self, now: Instant) -> bool {
        let remaining_time = self.read_duration * self.read_count as u32;
        let delay = self.measure_delay(now);
        delay > MAX_LOCAL_DELAY && delay + remaining_time > MAX_LOCAL_LATENCY
    }
}

/// The jobs of one thread.
pub(super) struct JobQueue {
    state: Mutex<State>,
    workers: Arc<Workers>,
}

/// Leaves the jobs to the workers if their task is dropped with its runtime.
struct TaskGuard(Option<Arc<JobQueue>>);

impl Drop for TaskGuard {
    fn drop(&mut self) {
        if let Some(queue) = &self.0 {
            queue.state.lock().has_task = false;
            queue.move_jobs_to_workers();
        }
    }
}

impl JobQueue {
    pub(super) fn new(workers: Arc<Workers>, is_saturated: fn() -> bool) -> Arc<Self> {
        Arc::new(Self {
            state: Mutex::new(State {
                jobs: VecDeque::new(),
                read_count: 0,
                has_backlog: false,
                codel: Codel::new(is_saturated),
                has_task: false,
                read_duration: Duration::ZERO,
            }),
            workers,
        })
    }

    /// Queues `job` for a task on the current runtime.
    pub(super) fn start_job(self: &Arc<Self>, job: QueuedJob) {
        let mut state = self.state.lock();
        if state.read_count >= INTERACTIVE_QUEUE_CAPACITY {
            return;
        }
        state.push_job(job);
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

    /// Runs reads until the queue is empty or `time_slice` has elapsed, and returns that time.
    fn run_batch(&self, time_slice: Duration) -> Instant {
        let started_at = Instant::now();
        let (slice_end, mut views_created_at) = (started_at + time_slice, started_at);
        let mut context = BatchContext::new(ThreadKind::Io, started_at);
        let (mut cpu_time, mut total_read_count) = (read_thread_cpu_time(), 0);
        while context.now < slice_end
            && let Some(mut queued) = self.pop_job(&mut context)
        {
            // A view must be opened after its reads have arrived.
            if queued.arrived_at >= views_created_at {
                (context.views, views_created_at) = (Default::default(), context.now);
            }
            let mut read_count = 0;
            while queued.job.get_remaining_count() > 0 && context.now < slice_end {
                queued.job.execute_next(&mut context);
                context.now = Instant::now();
                read_count += 1;
            }
            total_read_count += read_count as u32;
            let start_cpu_time = std::mem::replace(&mut cpu_time, read_thread_cpu_time());
            let cold_count = std::mem::take(&mut context.cold_count);
            let (costs, cost) = (&self.workers.costs, cpu_time - start_cpu_time);
            costs.charge_key(queued.flow, cost);
            if !context.should_shed {
                costs.record_reads(queued.flow, read_count - cold_count, cost);
            }
            if queued.job.get_remaining_count() > 0 {
                let mut state = self.state.lock();
                state.read_count += queued.job.get_remaining_count();
                state.has_backlog = true;
                state.jobs.push_front(queued);
            }
        }
        self.state.lock().read_duration = (context.now - started_at) / total_read_count.max(1);
        record_interactive_requests(context.answered_count);
        context.now
    }

    fn pop_job(&self, context: &mut BatchContext) -> Option<QueuedJob> {
        let mut state = self.state.lock();
        let queued = state.jobs.pop_front()?;
        state.read_count -= queued.job.get_remaining_count();
        let delay = context.now - queued.arrived_at;
        // Shedding a read that was alone in the queue would speed up no other.
        context.should_shed = state.codel.should_shed(context.now, delay) && state.has_backlog;
        Some(queued)
    }

    fn move_jobs_to_workers(&self) {
        let mut state = self.state.lock();
        state.read_count = 0;
        let jobs = std::mem::take(&mut state.jobs);
        drop(state);
        jobs.into_iter().for_each(|job| self.workers.push_job(job));
    }
}

async fn run_task(mut guard: TaskGuard) {
    while let Some(queue) = &guard.0 {
        let now = queue.run_batch(TIME_SLICE);
        if queue.state.lock().needs_workers(now) {
            queue.move_jobs_to_workers();
        }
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

    use super::super::{Flow, SingleRead};
    use super::*;

    fn create_queue() -> Arc<JobQueue> {
        JobQueue::new(Arc::new(Workers::start(1).unwrap()), || true)
    }

    fn push_read(
        queue: &JobQueue,
        now: Instant,
        read: impl FnOnce() + Send + 'static,
    ) -> Receiver<()> {
        let (job, receiver) = SingleRead::new(|_: &mut BatchContext| read());
        queue.state.lock().push_job(QueuedJob {
            job,
            flow: Flow(0),
            arrived_at: now,
        });
        receiver
    }

    #[test]
    fn a_batch_ends_with_its_time_slice() {
        let (queue, read) = (create_queue(), || std::thread::sleep(TIME_SLICE));
        let _receivers = [(); 3].map(|()| push_read(&queue, Instant::now(), read));
        queue.run_batch(TIME_SLICE);
        assert_eq!(queue.state.lock().read_count, 2);
    }

    #[test]
    fn a_backlog_that_ends_in_time_stays_on_its_thread() {
        let (queue, start) = (create_queue(), Instant::now());
        let _receivers = [(); 30].map(|()| push_read(&queue, start, || ()));
        let needs_workers = |delay_ms, read_micros| {
            let mut state = queue.state.lock();
            state.read_duration = Duration::from_micros(read_micros);
            state.needs_workers(start + Duration::from_millis(delay_ms))
        };
        assert!(!needs_workers(6, 100) && needs_workers(8, 100));
        assert!(needs_workers(6, 200) && !needs_workers(4, 1_000));
    }

    #[test]
    fn a_read_that_is_alone_in_the_queue_is_not_shed() {
        let (queue, mut now) = (create_queue(), Instant::now());
        for read_index in 0..100 {
            let _receiver = push_read(&queue, now, || ());
            now += Duration::from_millis(30);
            let mut context = BatchContext::new(ThreadKind::Io, now);
            queue.pop_job(&mut context).unwrap();
            assert!(!context.should_shed, "{read_index}");
        }
    }

    #[test]
    fn a_standing_queue_sheds_jobs_and_refuses_arrivals() {
        let (queue, start) = (create_queue(), Instant::now());
        let at = |millis| start + Duration::from_millis(millis);
        let is_next_job_shed = |millis| {
            let mut context = BatchContext::new(ThreadKind::Io, at(millis));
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
