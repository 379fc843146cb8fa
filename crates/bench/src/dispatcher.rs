//! Hands the events of a schedule to the workers at their times, whatever is still in flight.
//!
//! This runs on a thread of its own because Tokio's timers have a resolution of only 1 ms.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tokio::sync::{mpsc, oneshot};

use crate::schedule::{Action, Event, Schedule};
use crate::worker::{FollowUp, Job, Request};

/// At [`FULL_BATCHING_RATE`], the jobs that are due within this time start together. That delays
/// each by half of it on average, and saves most thread wake-ups.
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(1);
/// Below this many events per second the interval shrinks in proportion.
const FULL_BATCHING_RATE: f64 = 50_000.0;

struct Dispatcher {
    started_at: Instant,
    min_sleep: Duration,
    /// The queue of each worker, and the jobs not yet sent to it.
    workers: Vec<(mpsc::UnboundedSender<Vec<Job>>, Vec<Job>)>,
    /// The time up to which jobs are known to be due.
    elapsed: Duration,
}

impl Dispatcher {
    fn add_job(&mut self, event: Event, request: Request) {
        if event.time > self.elapsed {
            self.send_jobs();
            let delay = event.time.saturating_sub(self.started_at.elapsed());
            std::thread::sleep(delay.max(self.min_sleep));
            self.elapsed = self.started_at.elapsed();
        }
        let worker_index = event.session % self.workers.len();
        self.workers[worker_index].1.push(Job { event, request });
    }

    fn send_jobs(&mut self) {
        for (queue, jobs) in &mut self.workers {
            if !jobs.is_empty() {
                let capacity = jobs.len();
                // A worker stops only after its queue has closed.
                let _ = queue.send(std::mem::replace(jobs, Vec::with_capacity(capacity)));
            }
        }
    }
}

/// Dispatches the events before `end`, counted from `started_at`, and then closes the queues.
/// Each session belongs to one worker.
pub(crate) fn dispatch_events(
    schedule: Schedule,
    (started_at, end): (Instant, Duration),
    queues: Vec<mpsc::UnboundedSender<Vec<Job>>>,
) {
    let batching_fraction = (schedule.get_event_rate() / FULL_BATCHING_RATE).min(1.0);
    let mut dispatcher = Dispatcher {
        started_at,
        min_sleep: MAX_BATCH_INTERVAL.mul_f64(batching_fraction),
        workers: queues
            .into_iter()
            .map(|queue| (queue, Vec::new()))
            .collect(),
        elapsed: Duration::ZERO,
    };
    std::thread::sleep(started_at.saturating_duration_since(Instant::now()));
    let mut follow_ups = BTreeMap::<(Duration, u64), (Event, FollowUp)>::new();
    let mut events = schedule.take_while(|event| event.time < end).peekable();
    loop {
        let next_time = events.peek().map_or(end, |event| event.time);
        let due_entry = follow_ups
            .first_entry()
            .filter(|entry| entry.key().0 < next_time);
        if let Some((event, follow_up)) = due_entry.map(|entry| entry.remove()) {
            dispatcher.add_job(event, Request::Search(Some(follow_up)));
            continue;
        }
        let Some(event) = events.next() else {
            return dispatcher.send_jobs();
        };
        let request = match event.action {
            Action::Search => Request::Search(None),
            Action::Write {
                write,
                follow_up_delay,
            } => {
                let sender = follow_up_delay.map(|delay| {
                    let (time, (sender, acknowledgement)) =
                        (event.time + delay, oneshot::channel());
                    let follow_up = FollowUp {
                        write,
                        acknowledgement,
                    };
                    follow_ups.insert(
                        (time, event.query_draw),
                        (Event { time, ..event }, follow_up),
                    );
                    sender
                });
                Request::Write(write, sender)
            }
        };
        dispatcher.add_job(event, request);
    }
}
