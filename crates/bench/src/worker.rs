//! Sends the requests of some sessions and checks the responses, on one thread.
//!
//! Each worker has its own runtime and connections, so a request never changes threads. Latency
//! counts from the scheduled time, so a stall of the generator is charged like one of the server.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidegate_client::TokenCell;
use tidegate_core::limits::{DEFAULT_READ_TIMEOUT_MS, MAX_OWN_ROWS};
use tidegate_core::{ErrorCode, SessionToken, Timestamp};
use tidegate_proto::{ReadOptions, SearchRequest, WriteOptions, WriteRequest};
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{LocalSet, spawn_local};

use crate::collection::{Collection, create_upserts};
use crate::record::RunSettings;
use crate::rows::{format_id, format_tenant_filter};
use crate::schedule::{Event, Write};
use crate::statistics::{Interval, add_count};
use crate::transport::{Transport, WriteTarget};
use crate::vectors::compute_cosine;
use crate::verify::{K, Monitor, Outcome, OwnRow, SearchContext};

/// Beyond this many requests in flight on a worker, a request fails without being sent.
const MAX_IN_FLIGHT: usize = 100_000;
/// So does a request that the worker reaches this late.
const MAX_START_DELAY: Duration = Duration::from_millis(DEFAULT_READ_TIMEOUT_MS as u64);
/// The failure code of such requests.
const DROPPED: &str = "DROPPED";
const DROPPED_MESSAGE: &str = "the load generator did not send the request";
/// A token is certain to name a row for this long after its commit.
const OWN_ROW_WINDOW: Duration = Duration::from_secs(2);

/// What all workers of a run share.
pub(crate) struct Run {
    pub settings: RunSettings,
    pub collection: Collection,
    pub monitor: Arc<Monitor>,
    /// Every session starts from this token. It covers the monitor's initial rows, because the
    /// history says nothing about earlier watermarks.
    pub initial_token: SessionToken,
    pub worker_count: usize,
    pub samples_per_window: u32,
    /// The number of sessions on this load machine.
    pub session_count: usize,
    /// The start of the warmup.
    pub started_at: Instant,
}

pub(crate) struct Job {
    pub event: Event,
    pub request: Request,
}

pub(crate) enum Request {
    /// The sender is present if a search follows the write.
    Write(Write, Option<oneshot::Sender<Acknowledgement>>),
    Search(Option<FollowUp>),
}

pub(crate) struct FollowUp {
    pub write: Write,
    pub acknowledgement: oneshot::Receiver<Acknowledgement>,
}

/// What a follow-up search needs to know about its write.
pub(crate) struct Acknowledgement {
    commit_timestamp: u64,
    target: WriteTarget,
    received_at: Instant,
    /// The session's writes that had finished when this one started.
    earlier_write_count: usize,
}

struct Session {
    token: TokenCell,
    /// The largest commit timestamp or watermark received. It is tracked apart from the token,
    /// which is under test.
    timestamp: Cell<u64>,
    started_write_count: Cell<usize>,
    finished_write_count: Cell<usize>,
}

impl Session {
    fn new(token: &SessionToken) -> Self {
        Self {
            token: token.clone().into(),
            timestamp: token.get_timestamp().0.into(),
            started_write_count: 0.into(),
            finished_write_count: 0.into(),
        }
    }
}

struct Worker {
    run: Arc<Run>,
    transport: Transport,
    sessions: Vec<Session>,
    seconds: RefCell<Vec<Interval>>,
    in_flight_count: Cell<usize>,
    success_count: Cell<u64>,
    /// One successful search in this many is sampled.
    sample_stride: u64,
}

/// Executes `jobs` on the calling thread until the queue is closed and all requests have finished.
/// Returns the outcomes for each second of the measurement.
pub(crate) fn execute_jobs(
    run: Arc<Run>,
    (runtime, transport): (Runtime, Transport),
    mut jobs: mpsc::UnboundedReceiver<Vec<Job>>,
) -> Vec<Interval> {
    let settings = run.settings;
    let searches_per_window =
        settings.search_rate * f64::from(settings.get_shortest_window_seconds());
    let session_count = run.session_count.div_ceil(run.worker_count);
    let worker = Rc::new(Worker {
        transport,
        sessions: (0..session_count)
            .map(|_| Session::new(&run.initial_token))
            .collect(),
        seconds: vec![Interval::default(); settings.duration_seconds as usize].into(),
        in_flight_count: 0.into(),
        success_count: 0.into(),
        sample_stride: ((searches_per_window / f64::from(run.samples_per_window)) as u64).max(1),
        run,
    });
    let (tasks, spawner) = (LocalSet::new(), Rc::clone(&worker));
    tasks.spawn_local(async move {
        while let Some(batch) = jobs.recv().await {
            let elapsed = spawner.run.started_at.elapsed();
            batch
                .into_iter()
                .for_each(|job| spawner.start_job(job, elapsed));
            // Finishing the started requests first keeps the working set small under overload.
            tokio::task::yield_now().await;
        }
    });
    runtime.block_on(tasks);
    worker.seconds.take()
}

impl Worker {
    /// Spawns the job's task, which ends by calling [`Self::finish_request`].
    fn start_job(self: &Rc<Self>, Job { event, request }: Job, elapsed: Duration) {
        self.in_flight_count.update(|count| count + 1);
        self.update_interval(event, |interval| {
            interval.max_send_delay = interval
                .max_send_delay
                .max(elapsed.saturating_sub(event.time));
        });
        let is_dropped =
            self.in_flight_count.get() > MAX_IN_FLIGHT || elapsed > event.time + MAX_START_DELAY;
        match request {
            Request::Write(..) if is_dropped => {
                self.finish_with_failure(event, "write", DROPPED, DROPPED_MESSAGE)
            }
            Request::Search(_) if is_dropped => {
                self.finish_with_failure(event, "search", DROPPED, DROPPED_MESSAGE)
            }
            Request::Write(write, sender) => {
                drop(spawn_local(Rc::clone(self).run_write(event, write, sender)))
            }
            Request::Search(follow_up) => {
                drop(spawn_local(Rc::clone(self).run_search(event, follow_up)))
            }
        }
    }

    fn get_session(&self, event: Event) -> &Session {
        &self.sessions[event.session / self.run.worker_count]
    }

    /// Returns the second of the measurement in which `event` is scheduled; `None` in the warmup.
    fn get_second(&self, event: Event) -> Option<u32> {
        (event.time.as_secs() as u32).checked_sub(self.run.settings.warmup_seconds)
    }

    fn update_interval(&self, event: Event, update: impl FnOnce(&mut Interval)) {
        if let Some(second) = self.get_second(event) {
            update(&mut self.seconds.borrow_mut()[second as usize]);
        }
    }

    fn finish_request(&self, event: Event, record: impl FnOnce(&mut Interval)) {
        self.update_interval(event, record);
        self.in_flight_count.update(|count| count - 1);
    }

    fn finish_with_failure(&self, event: Event, kind: &str, code: &str, message: &str) {
        self.finish_request(event, |interval| {
            interval.record_failure(kind, code, message)
        });
    }

    fn advance_session(&self, session: &Session, token: &str, timestamp: u64) {
        match session.token.merge(token) {
            Ok(()) => session.timestamp.update(|known| known.max(timestamp)),
            Err(error) => self
                .run
                .monitor
                .report_violation("P6", format_args!("{error}")),
        }
    }

    async fn run_write(
        self: Rc<Self>,
        event: Event,
        write: Write,
        sender: Option<oneshot::Sender<Acknowledgement>>,
    ) {
        let session = self.get_session(event);
        let (token, token_timestamp) = (session.token.get(), session.timestamp.get());
        let mut request = WriteRequest {
            collection: self.run.collection.name.clone(),
            tenant: self.run.collection.format_tenant(write.version.row),
            options: Some(WriteOptions {
                token,
                ..WriteOptions::default()
            }),
            ..WriteRequest::default()
        };
        if write.is_delete {
            request.deletes = vec![format_id(write.version.row)];
        } else {
            request.upserts = create_upserts(&self.run.collection.vectors, &[write.version]);
        }
        let earlier_write_count = session.finished_write_count.get();
        session.started_write_count.update(|count| count + 1);
        let preceding_timestamp = self.run.monitor.begin_write(write).max(token_timestamp);
        let sent_at = Instant::now();
        let result = self.transport.write(request).await;
        let received_at = Instant::now();
        session.finished_write_count.update(|count| count + 1);

        let (response, target) = match result {
            Ok(answer) => answer,
            Err(error) => {
                let is_unknown = matches!(
                    error.code,
                    ErrorCode::OutcomeUnknown | ErrorCode::RequestExpired
                );
                let outcome = if is_unknown {
                    Outcome::Unknown
                } else {
                    Outcome::Refused
                };
                self.run.monitor.finish_write(write, outcome);
                return self.finish_with_failure(
                    event,
                    "write",
                    error.code.as_str(),
                    &error.message,
                );
            }
        };
        let commit_timestamp = response.commit_timestamp;
        self.run
            .monitor
            .finish_write(write, Outcome::Committed(commit_timestamp));
        self.run.monitor.check_write(preceding_timestamp, &response);
        self.advance_session(session, &response.token, commit_timestamp);
        if let Some(sender) = sender {
            let _ = sender.send(Acknowledgement {
                commit_timestamp,
                target,
                received_at,
                earlier_write_count,
            });
        }
        let latency = received_at - (self.run.started_at + event.time);
        self.finish_request(event, |interval| {
            interval.writes.record(latency);
            interval.record_lateness("write", latency, received_at - sent_at, "the cluster");
        });
    }

    async fn run_search(self: Rc<Self>, event: Event, follow_up: Option<FollowUp>) {
        let (session, vectors) = (self.get_session(event), &self.run.collection.vectors);
        let mut scheduled_at = self.run.started_at + event.time;
        let (mut avoided, mut own_write) = (None, None);
        // A search follows its write's tenant, and otherwise selects one in proportion to its rows.
        let tenant_row = follow_up
            .as_ref()
            .map_or(event.query_draw as u32, |follow_up| {
                follow_up.write.version.row
            });
        let tenant = vectors.settings.schema.get_tenant(tenant_row);
        let query = match follow_up {
            None => vectors.create_query(event.query_draw),
            Some(FollowUp {
                write,
                acknowledgement,
            }) => {
                let row_vector = vectors.create_row_vector(write.version);
                let query = vectors.create_nearby_query(&row_vector, event.query_draw);
                // An agent searches after the save has returned, whether it succeeded or not. The
                // time until then is the write's latency, not the search's.
                match acknowledgement.await {
                    Ok(acknowledgement) => {
                        scheduled_at = scheduled_at.max(acknowledgement.received_at);
                        avoided = Some(acknowledgement.target);
                        let own_row = OwnRow {
                            row: write.version.row,
                            commit_timestamp: acknowledgement.commit_timestamp,
                            score: compute_cosine(&query, &row_vector),
                        };
                        own_write = (!write.is_delete)
                            .then_some((own_row, acknowledgement.earlier_write_count));
                    }
                    Err(_) => scheduled_at = Instant::now(),
                }
                query
            }
        };
        let (token, token_timestamp) = (session.token.get(), session.timestamp.get());
        let started_write_count = session.started_write_count.get();
        let request = SearchRequest {
            collection: self.run.collection.name.clone(),
            vector: query.clone(),
            k: K as u32,
            tenant: self.run.collection.format_tenant(tenant_row),
            filter: (tenant.filter(|_| !self.run.collection.has_tenants))
                .map_or_else(String::new, format_tenant_filter),
            options: Some(ReadOptions {
                token,
                ..ReadOptions::default()
            }),
            ..SearchRequest::default()
        };
        let sent_at = Instant::now();
        let response = match self.transport.search(request, avoided).await {
            Ok(response) => response,
            Err(error) => {
                return self.finish_with_failure(
                    event,
                    "search",
                    error.code.as_str(),
                    &error.message,
                );
            }
        };
        let received_at = Instant::now();
        let latency = received_at - scheduled_at;

        let (watermark, served_by) = response.receipt.as_ref().map_or((0, ""), |receipt| {
            self.advance_session(session, &receipt.token, receipt.watermark);
            (receipt.watermark, &receipt.served_by)
        });
        let own_row = own_write.and_then(|(own_row, earlier_write_count)| {
            let age =
                Timestamp(watermark).saturating_duration_since(Timestamp(own_row.commit_timestamp));
            let is_in_token =
                age < OWN_ROW_WINDOW && started_write_count - earlier_write_count <= MAX_OWN_ROWS;
            is_in_token.then_some(own_row)
        });
        self.success_count.update(|count| count + 1);
        let is_sampled = self.success_count.get().is_multiple_of(self.sample_stride);
        let context = SearchContext {
            query: &query,
            tenant,
            token_timestamp,
            own_row,
            sample_second: self.get_second(event).filter(|_| is_sampled),
        };
        self.run.monitor.check_search(&context, &response);
        self.finish_request(event, |interval| {
            interval.searches.record(latency);
            interval.record_lateness("search", latency, received_at - sent_at, served_by);
            add_count(&mut interval.served_by, served_by, 1);
        });
    }
}
