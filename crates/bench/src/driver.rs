//! Executes a schedule in real time.
//!
//! One thread starts a task for each request at its scheduled time, whatever is still in flight.
//! Latency counts from that time, so a stall of the generator is charged like one of the server.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidegate_client::TokenCell;
use tidegate_core::limits::MAX_OWN_ROWS;
use tidegate_core::{ErrorCode, SessionToken, Timestamp};
use tidegate_proto::{ReadOptions, SearchRequest, WriteOptions, WriteRequest};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::args::Part;
use crate::collection::{Collection, create_upsert};
use crate::record::RunSettings;
use crate::rows::format_id;
use crate::schedule::{Action, Event, Schedule, Write};
use crate::statistics::{Interval, add_count};
use crate::transport::{Transport, WriteTarget};
use crate::vectors::compute_cosine;
use crate::verify::{K, Monitor, Outcome, OwnRow, SearchContext};

/// Requests that are due within this time start together, which saves thread wake-ups.
const MIN_SLEEP: Duration = Duration::from_micros(100);
/// Beyond this many requests in flight, a request fails without being sent.
const MAX_IN_FLIGHT: usize = 200_000;
/// The failure code of such a request.
const DROPPED: &str = "DROPPED";
/// Leaves a margin above the 1,000 samples that a window needs.
const SAMPLES_PER_WINDOW: f64 = 1150.0;
/// A token is certain to name a row for this long after its commit.
const OWN_ROW_WINDOW: Duration = Duration::from_secs(2);

struct Session {
    token: TokenCell,
    /// The largest commit timestamp or watermark received. It is tracked apart from the token,
    /// which is under test.
    timestamp: AtomicU64,
    started_write_count: AtomicUsize,
    finished_write_count: AtomicUsize,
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

    /// Returns the token and a timestamp that it must cover.
    fn get_token(&self) -> (String, u64) {
        let timestamp = self.timestamp.load(Ordering::Acquire);
        (self.token.get(), timestamp)
    }
}

/// What a follow-up search needs to know about its write.
struct Acknowledgement {
    commit_timestamp: u64,
    target: WriteTarget,
    received_at: Instant,
    /// The session's writes that had finished when this one started.
    earlier_write_count: usize,
}

struct FollowUp {
    write: Write,
    acknowledgement: oneshot::Receiver<Acknowledgement>,
}

pub(crate) struct Driver {
    collection: Collection,
    transport: Transport,
    pub monitor: Monitor,
    sessions: Vec<Session>,
    started_at: Instant,
    warmup: Duration,
    seconds: Vec<Mutex<Interval>>,
    in_flight_count: AtomicUsize,
    success_count: AtomicU64,
    /// One successful search in this many is sampled.
    sample_stride: u64,
}

impl Driver {
    /// Creates a driver whose schedule starts at `started_at`.
    ///
    /// `initial_token` must cover the monitor's initial rows: the history says nothing about
    /// earlier watermarks.
    pub fn new(
        collection: Collection,
        transport: Transport,
        monitor: Monitor,
        (settings, part): (&RunSettings, Part),
        initial_token: &SessionToken,
        started_at: Instant,
    ) -> Arc<Self> {
        let window_search_count =
            settings.search_rate * f64::from(settings.get_shortest_window_seconds());
        Arc::new(Self {
            collection,
            transport,
            monitor,
            sessions: (0..settings.get_session_count(part))
                .map(|_| Session::new(initial_token))
                .collect(),
            started_at,
            warmup: Duration::from_secs(settings.warmup_seconds.into()),
            seconds: (0..settings.duration_seconds)
                .map(|_| Mutex::default())
                .collect(),
            in_flight_count: AtomicUsize::new(0),
            success_count: AtomicU64::new(0),
            sample_stride: ((window_search_count / SAMPLES_PER_WINDOW) as u64).max(1),
        })
    }

    /// Returns the start and end of the measurement.
    pub fn get_measurement_times(&self) -> (Instant, Instant) {
        let start = self.started_at + self.warmup;
        (
            start,
            start + Duration::from_secs(self.seconds.len() as u64),
        )
    }

    pub fn take_seconds(&self) -> Vec<Interval> {
        let seconds = self.seconds.iter();
        seconds
            .map(|second| std::mem::take(&mut *second.lock()))
            .collect()
    }

    /// Blocks until every request that is scheduled before the end of the measurement has finished.
    pub fn run_schedule(self: &Arc<Self>, schedule: Schedule, runtime: &Handle) {
        let end = self.get_measurement_times().1 - self.started_at;
        let mut follow_ups = BTreeMap::<(Duration, u64), (Event, FollowUp)>::new();
        let mut events = schedule.take_while(|event| event.time < end).peekable();
        loop {
            let next_time = events.peek().map_or(end, |event| event.time);
            let follow_up = follow_ups
                .first_entry()
                .filter(|entry| entry.key().0 < next_time);
            if let Some((event, follow_up)) = follow_up.map(|entry| entry.remove()) {
                let search = Arc::clone(self).run_search(event, Some(follow_up));
                self.start_request(runtime, event, "search", search);
                continue;
            }
            let Some(event) = events.next() else {
                break;
            };
            let Action::Write {
                write,
                follow_up_delay,
            } = event.action
            else {
                self.start_request(
                    runtime,
                    event,
                    "search",
                    Arc::clone(self).run_search(event, None),
                );
                continue;
            };
            let (sender, acknowledgement) = oneshot::channel();
            self.start_request(
                runtime,
                event,
                "write",
                Arc::clone(self).run_write(event, write, sender),
            );
            if let Some(delay) = follow_up_delay {
                let time = event.time + delay;
                let follow_up = FollowUp {
                    write,
                    acknowledgement,
                };
                follow_ups.insert(
                    (time, event.query_draw),
                    (Event { time, ..event }, follow_up),
                );
            }
        }
        while self.in_flight_count.load(Ordering::Acquire) > 0 {
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    /// Waits for the time of `event` and spawns `request`, which must call [`Self::finish_request`].
    fn start_request(
        &self,
        runtime: &Handle,
        event: Event,
        kind: &str,
        request: impl Future<Output = ()> + Send + 'static,
    ) {
        if let Some(delay) = (self.started_at + event.time).checked_duration_since(Instant::now()) {
            std::thread::sleep(delay.max(MIN_SLEEP));
        }
        if self.in_flight_count.fetch_add(1, Ordering::Relaxed) < MAX_IN_FLIGHT {
            runtime.spawn(request);
        } else {
            self.finish_with_failure(event, kind, DROPPED);
        }
    }

    /// Returns the second of the measurement in which `event` is scheduled; `None` in the warmup.
    fn get_second(&self, event: Event) -> Option<u32> {
        Some(event.time.checked_sub(self.warmup)?.as_secs() as u32)
    }

    fn finish_request(&self, event: Event, record: impl FnOnce(&mut Interval)) {
        if let Some(second) = self.get_second(event) {
            record(&mut self.seconds[second as usize].lock());
        }
        self.in_flight_count.fetch_sub(1, Ordering::Release);
    }

    fn finish_with_failure(&self, event: Event, kind: &str, code: &str) {
        let key = format!("{kind} {code}");
        self.finish_request(event, |interval| add_count(&mut interval.failures, &key, 1));
    }

    fn advance_session(&self, session: &Session, token: &str, timestamp: u64) {
        match session.token.merge(token) {
            Ok(()) => drop(session.timestamp.fetch_max(timestamp, Ordering::AcqRel)),
            Err(error) => self.monitor.report_violation("P6", format_args!("{error}")),
        }
    }

    async fn run_write(
        self: Arc<Self>,
        event: Event,
        write: Write,
        sender: oneshot::Sender<Acknowledgement>,
    ) {
        let session = &self.sessions[event.session];
        let (token, token_timestamp) = session.get_token();
        let mut request = WriteRequest {
            collection: self.collection.name.clone(),
            options: Some(WriteOptions {
                token,
                ..WriteOptions::default()
            }),
            ..WriteRequest::default()
        };
        if write.is_delete {
            request.deletes = vec![format_id(write.version.row)];
        } else {
            request.upserts = vec![create_upsert(&self.collection.vectors, write.version)];
        }
        let earlier_write_count = session.finished_write_count.load(Ordering::Acquire);
        session.started_write_count.fetch_add(1, Ordering::AcqRel);
        let preceding_timestamp = self.monitor.begin_write(write).max(token_timestamp);
        let result = self.transport.write(request).await;
        let received_at = Instant::now();
        session.finished_write_count.fetch_add(1, Ordering::AcqRel);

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
                self.monitor.finish_write(write, outcome);
                return self.finish_with_failure(event, "write", error.code.as_str());
            }
        };
        let commit_timestamp = response.commit_timestamp;
        self.monitor
            .finish_write(write, Outcome::Committed(commit_timestamp));
        self.monitor.check_write(preceding_timestamp, &response);
        self.advance_session(session, &response.token, commit_timestamp);
        let _ = sender.send(Acknowledgement {
            commit_timestamp,
            target,
            received_at,
            earlier_write_count,
        });
        let latency = received_at - (self.started_at + event.time);
        self.finish_request(event, |interval| interval.writes.record(latency));
    }

    async fn run_search(self: Arc<Self>, event: Event, follow_up: Option<FollowUp>) {
        let (session, vectors) = (&self.sessions[event.session], &self.collection.vectors);
        let mut scheduled_at = self.started_at + event.time;
        let (mut avoided, mut own_write) = (None, None);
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
        let (token, token_timestamp) = session.get_token();
        let started_write_count = session.started_write_count.load(Ordering::Acquire);
        let request = SearchRequest {
            collection: self.collection.name.clone(),
            vector: query.clone(),
            k: K as u32,
            options: Some(ReadOptions {
                token,
                ..ReadOptions::default()
            }),
            ..SearchRequest::default()
        };
        let response = match self.transport.search(request, avoided).await {
            Ok(response) => response,
            Err(error) => return self.finish_with_failure(event, "search", error.code.as_str()),
        };
        let latency = scheduled_at.elapsed();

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
        let is_sampled =
            (self.success_count.fetch_add(1, Ordering::Relaxed)).is_multiple_of(self.sample_stride);
        let context = SearchContext {
            query: &query,
            token_timestamp,
            own_row,
            sample_second: self.get_second(event).filter(|_| is_sampled),
        };
        self.monitor.check_search(&context, &response);
        self.finish_request(event, |interval| {
            interval.searches.record(latency);
            add_count(&mut interval.served_by, served_by, 1);
        });
    }
}
