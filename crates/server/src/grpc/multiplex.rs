//! The `Multiplex` stream, which carries many requests in each frame.
//!
//! A stream starts requests for at most [`TIME_SLICE`] before it yields its I/O thread. Starting a
//! batch submits its writes or queues its searches, so no write waits behind a search. All
//! responses that are ready leave in one frame.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use axum::body::Body;
use bytes::{Buf, Bytes};
use futures::FutureExt;
use futures::future::BoxFuture;
use http_body::Frame;
use prost::Message;
use tidegate_core::limits::MAX_REQUEST_BYTES;
use tidegate_core::{Error, Result};
use tidegate_node::ResponseCharge;
use tidegate_proto::ResponseFrame;
use tidegate_proto::wire::measure_first_response;

use super::create_trailers;
use super::dispatch::{GroupQueue, RequestGroup, split_frame};
use super::framing::{MessageReader, PREFIX_BYTES, WaitingStreams, create_prefix};
use super::pending::{Completion, PendingRequests};
use crate::payload::BULK_PAYLOAD_BYTES;
use crate::security::Caller;
use crate::service::Service;
use crate::transport::set_bulk_connection;

/// A frame has this much room for other requests beside one of the largest size.
const EXTRA_FRAME_BYTES: usize = 4 << 20;
/// At either limit the stream stops reading, and HTTP/2 flow control slows the client.
const MAX_IN_FLIGHT_COUNT: usize = 4096;
const MAX_IN_FLIGHT_BYTES: usize = MAX_REQUEST_BYTES;
/// A response frame takes no further response once it has this size.
const RESPONSE_FRAME_BYTES: usize = 1 << 20;
/// A larger response is sent from the bulk thread if no other is due.
const MOVED_RESPONSE_BYTES: usize = 8 << 20;
const TIME_SLICE: Duration = Duration::from_millis(1);
const UPLOAD_REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// The requests that have been read, until a frame takes their responses.
#[derive(Default)]
struct InFlight {
    /// The number of those without a response.
    count: usize,
    /// The size of their groups.
    size_bytes: usize,
    /// Encoded `ResponseFrame`s, whose concatenation is one too.
    responses: VecDeque<(Bytes, Vec<ResponseCharge>)>,
    /// Whether the stream has carried replication. It then stays off the bulk thread.
    has_replication: bool,
}

impl InFlight {
    fn record_completion(&mut self, completion: Completion) {
        self.has_replication |= completion.is_replication;
        self.count -= completion.response_count;
        self.size_bytes -= Arc::into_inner(completion.group).map_or(0, |group| group.size_bytes);
        if completion.response_count > 0 {
            self.responses
                .push_back((completion.responses, completion.charges));
        }
    }
}

/// Tells a client how far a slow upload has got. Its pings wait behind that, so it would otherwise
/// take the node for paused.
#[derive(Default)]
struct UploadReporter {
    /// From when further bytes of the arriving frame cause a report.
    next_time: Option<Instant>,
    received_bytes: u64,
    is_report_due: bool,
}

impl UploadReporter {
    fn record_progress(&mut self, reader: &MessageReader) {
        let has_grown = self.received_bytes < reader.received_bytes;
        self.received_bytes = reader.received_bytes;
        if !reader.has_partial_message() {
            self.next_time = None;
        } else if has_grown {
            let now = Instant::now();
            self.is_report_due |= self.next_time.take_if(|time| *time <= now).is_some();
            self.next_time.get_or_insert(now + UPLOAD_REPORT_INTERVAL);
        }
    }

    fn take_report(&mut self) -> Option<Bytes> {
        std::mem::take(&mut self.is_report_due).then(|| {
            let report = ResponseFrame {
                received_bytes: Some(self.received_bytes),
                ..ResponseFrame::default()
            };
            [
                &create_prefix(report.encoded_len())[..],
                &report.encode_to_vec(),
            ]
            .concat()
            .into()
        })
    }
}

/// The response body of a `Multiplex` call. Polling it drives the requests.
pub(super) struct MultiplexStream {
    service: Arc<Service>,
    caller: Caller,
    max_request_bytes: usize,
    reader: MessageReader,
    upload_reporter: Option<UploadReporter>,
    /// A bulk frame on its thread pool.
    splitting: Option<BoxFuture<'static, Result<Vec<RequestGroup>>>>,
    /// A bulk response that ends the last frame. It is sent without a copy.
    frame_tail: Option<(Bytes, Vec<ResponseCharge>)>,
    queued: GroupQueue,
    pending: PendingRequests,
    in_flight: InFlight,
    is_state_requested: bool,
    must_yield: bool,
    /// Completes when the server starts to shut down.
    shutdown: BoxFuture<'static, ()>,
    /// Set once no more requests are read. It becomes the status after the last response.
    outcome: Option<Result<()>>,
    is_finished: bool,
}

impl MultiplexStream {
    pub(super) fn new(
        service: Arc<Service>,
        caller: Caller,
        body: Body,
        max_request_bytes: usize,
        waiting_streams: WaitingStreams,
        reports_uploads: bool,
    ) -> Self {
        Self {
            reader: MessageReader::new(
                body,
                service.budget.clone(),
                max_request_bytes + EXTRA_FRAME_BYTES,
            )
            .with_backpressure(waiting_streams),
            shutdown: service.shutdown.child_token().cancelled_owned().boxed(),
            service,
            caller,
            max_request_bytes,
            upload_reporter: reports_uploads.then(UploadReporter::default),
            splitting: None,
            frame_tail: None,
            queued: GroupQueue::default(),
            pending: PendingRequests::new(),
            in_flight: InFlight::default(),
            is_state_requested: true,
            must_yield: false,
            outcome: None,
            is_finished: false,
        }
    }

    /// Queues the requests of every frame that has arrived, within the in-flight limits.
    fn read_requests(&mut self, context: &mut Context) -> Result<()> {
        while self.in_flight.count < MAX_IN_FLIGHT_COUNT
            && self.in_flight.size_bytes < MAX_IN_FLIGHT_BYTES
        {
            let groups = if let Some(splitting) = &mut self.splitting {
                let Poll::Ready(groups) = splitting.poll_unpin(context) else {
                    break;
                };
                self.splitting = None;
                groups?
            } else {
                match self.reader.poll_message(context)? {
                    Poll::Ready(Some(payload)) if payload.as_slice().len() > BULK_PAYLOAD_BYTES => {
                        let (service, caller) = (self.service.clone(), self.caller.clone());
                        let size_bytes = payload.as_slice().len();
                        let split = move || split_frame(&service, &caller, payload);
                        self.splitting = Some(self.service.spawn_compute(size_bytes, split));
                        continue;
                    }
                    Poll::Ready(Some(payload)) => {
                        split_frame(&self.service, &self.caller, payload)?
                    }
                    Poll::Ready(None) => {
                        self.outcome = Some(Ok(()));
                        return Ok(());
                    }
                    Poll::Pending => break,
                }
            };
            self.is_state_requested |= groups.is_empty();
            for group in groups {
                // A stream that also carries ordinary requests stays on its thread.
                self.reader.may_move_connection = group.size_bytes > BULK_PAYLOAD_BYTES;
                self.in_flight.count += group.requests.len();
                self.in_flight.size_bytes += group.size_bytes;
                self.queued.push_group(group);
            }
        }
        match self.shutdown.poll_unpin(context) {
            Poll::Ready(()) => Err(Error::unavailable("the node is shutting down")),
            Poll::Pending => Ok(()),
        }
    }

    /// Starts queued requests for one time slice.
    fn start_requests(&mut self) {
        if self.queued.is_empty() {
            return;
        }
        let deadline = Instant::now() + TIME_SLICE;
        while let Some(group) = self.queued.pop_group() {
            group.start(
                &self.service,
                &self.caller,
                self.max_request_bytes,
                &self.pending,
            );
            if !self.queued.is_empty() && Instant::now() > deadline {
                self.must_yield = true;
                return;
            }
        }
    }

    fn collect_responses(&mut self, context: &mut Context) {
        let record = |completion: Completion| {
            // Only a new state reopens the window of a client whose searches all wait.
            self.is_state_requested |= completion.has_pending_searches;
            self.in_flight.record_completion(completion);
        };
        self.pending.collect(context, record);
    }

    /// Returns the next frame, without its `frame_tail`.
    fn build_frame(&mut self) -> Bytes {
        self.is_state_requested = false;
        let header = ResponseFrame {
            state: Some(self.service.node.get_state()),
            ..ResponseFrame::default()
        };
        let queue = &mut self.in_flight.responses;
        let queued_bytes: usize = queue.iter().map(|(responses, _)| responses.len()).sum();
        let capacity = PREFIX_BYTES + header.encoded_len() + queued_bytes.min(RESPONSE_FRAME_BYTES);
        let mut frame = Vec::with_capacity(capacity);
        frame.resize(PREFIX_BYTES, 0);
        header.encode_raw(&mut frame);
        let mut length = frame.len() - PREFIX_BYTES;
        while length < RESPONSE_FRAME_BYTES
            && let Some((responses, _)) = queue.front_mut()
        {
            let size_bytes = measure_first_response(responses);
            length += size_bytes;
            if size_bytes > RESPONSE_FRAME_BYTES && size_bytes == responses.len() {
                self.frame_tail = queue.pop_front();
            } else {
                frame.extend_from_slice(&responses[..size_bytes]);
                responses.advance(size_bytes);
                queue.pop_front_if(|(responses, _)| responses.is_empty());
            }
        }
        frame[..PREFIX_BYTES].copy_from_slice(&create_prefix(length));
        frame.into()
    }
}

impl http_body::Body for MultiplexStream {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        if self.is_finished {
            return Poll::Ready(None);
        }
        if let Some((tail, _charges)) = self.frame_tail.take() {
            let may_move = self.in_flight.count == 0 && !self.in_flight.has_replication;
            set_bulk_connection(may_move && tail.len() > MOVED_RESPONSE_BYTES);
            return Poll::Ready(Some(Ok(Frame::data(tail))));
        }
        set_bulk_connection(false);
        if self.in_flight.responses.is_empty() && !self.must_yield {
            if self.outcome.is_none()
                && let Err(error) = self.read_requests(context)
            {
                self.outcome = Some(Err(error));
            }
            let this = &mut *self;
            if let Some(reporter) = &mut this.upload_reporter {
                reporter.record_progress(&this.reader);
            }
            self.start_requests();
            self.collect_responses(context);
        }
        if !self.in_flight.responses.is_empty() || self.is_state_requested {
            self.pending.record_frame();
            return Poll::Ready(Some(Ok(Frame::data(self.build_frame()))));
        }
        if let Some(report) = self
            .upload_reporter
            .as_mut()
            .and_then(UploadReporter::take_report)
        {
            return Poll::Ready(Some(Ok(Frame::data(report))));
        }
        if std::mem::take(&mut self.must_yield) {
            // Unlike an immediate wake-up, this lets the runtime poll for I/O first.
            return pin!(tokio::task::yield_now()).poll(context).map(|()| None);
        }
        if self.in_flight.count == 0
            && let Some(outcome) = self.outcome.take()
        {
            self.is_finished = true;
            return Poll::Ready(Some(Ok(Frame::trailers(create_trailers(outcome)))));
        }
        Poll::Pending
    }
}
