//! The `Multiplex` stream, which carries the main job.
//!
//! Each request is polled once where it is decoded. A cheap search finishes there, with no task and
//! no thread switch. All responses that are ready leave in one frame. A stream holds its I/O thread
//! for at most [`TIME_SLICE`]. When the thread is busy, the node moves reads to its worker pool.
//! Writes start before queued reads, which another replica could answer.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use axum::body::Body;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use http_body::Frame;
use prost::Message;
use tidegate_core::limits::MAX_REQUEST_BYTES;
use tidegate_core::{Error, Result, coalescing};
use tidegate_node::ResponseCharge;
use tidegate_proto::{Request, RequestFrame, Response, ResponseFrame, request, response};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Sleep;

use super::create_trailers;
use super::decode::decode_message;
use super::framing::{MessageReader, encode_message};
use super::pending::{Completion, PendingRequests};
use crate::payload::{BULK_PAYLOAD_BYTES, LARGE_PAYLOAD_BYTES, Payload, create_size_error};
use crate::security::Role;
use crate::service::Service;

/// Leaves room for other requests beside one of the largest size.
const MAX_FRAME_BYTES: usize = MAX_REQUEST_BYTES + (4 << 20);
/// At either limit the stream stops reading, and HTTP/2 flow control slows the client.
const MAX_IN_FLIGHT_COUNT: usize = 4096;
const MAX_IN_FLIGHT_BYTES: usize = MAX_REQUEST_BYTES;
/// A response frame takes no further response once it has this size.
const RESPONSE_FRAME_BYTES: usize = 1 << 20;
const MAX_HELD_RESPONSES: usize = 256;
const TIME_SLICE: Duration = Duration::from_millis(1);

/// A request that has been decoded and not yet started.
struct QueuedRequest {
    request: Request,
    /// The encoded size. It is computed only within large frames, and is 0 otherwise.
    size: usize,
    reservation: Option<Arc<OwnedSemaphorePermit>>,
}

/// Yields the writes in arrival order, and then the other requests.
#[derive(Default)]
struct RequestQueue {
    writes: VecDeque<QueuedRequest>,
    others: VecDeque<QueuedRequest>,
}

impl RequestQueue {
    fn extend(&mut self, requests: Vec<QueuedRequest>) {
        for queued in requests {
            match queued.request.body {
                Some(request::Body::Write(_)) => self.writes.push_back(queued),
                _ => self.others.push_back(queued),
            }
        }
    }

    fn pop_front(&mut self) -> Option<QueuedRequest> {
        self.writes.pop_front().or_else(|| self.others.pop_front())
    }

    fn is_empty(&self) -> bool {
        self.writes.is_empty() && self.others.is_empty()
    }
}

/// A request after its first poll.
#[expect(
    clippy::large_enum_variant,
    reason = "the large variant is the common one"
)]
enum Started {
    Complete(Completion),
    Pending(BoxFuture<'static, Completion>),
}

impl Started {
    async fn finish(self) -> Completion {
        match self {
            Self::Complete(completion) => completion,
            Self::Pending(future) => future.await,
        }
    }
}

/// The requests that have been read, until a frame takes their responses.
#[derive(Default)]
struct InFlight {
    /// The number of those without a response.
    count: usize,
    /// The size of those without a response.
    size_bytes: usize,
    responses: VecDeque<Response>,
}

impl InFlight {
    fn record_completion(&mut self, completion: Completion) {
        self.count -= 1;
        self.size_bytes -= completion.request_size;
        self.responses.push_back(completion.response);
    }
}

/// The response body of a `Multiplex` call. Polling it drives the requests.
pub(super) struct MultiplexStream {
    service: Arc<Service>,
    role: Role,
    reader: MessageReader,
    /// A large frame on the compute pool.
    decoding: Option<BoxFuture<'static, Result<Vec<QueuedRequest>>>>,
    /// A frame with a bulk response.
    encoding: Option<BoxFuture<'static, Bytes>>,
    queued: RequestQueue,
    pending: PendingRequests,
    in_flight: InFlight,
    is_state_requested: bool,
    must_yield: bool,
    /// Completes at the coalescing tick after the last frame.
    next_tick: Pin<Box<Sleep>>,
    /// Whether `responses` wait for `next_tick`.
    is_holding: bool,
    /// Completes when the server starts to shut down.
    shutdown: BoxFuture<'static, ()>,
    /// Set once no more requests are read. It becomes the status after the last response.
    outcome: Option<Result<()>>,
    is_finished: bool,
}

impl MultiplexStream {
    pub(super) fn new(service: Arc<Service>, role: Role, body: Body) -> Self {
        Self {
            reader: MessageReader::new(body, service.budget.clone(), MAX_FRAME_BYTES)
                .with_backpressure(),
            shutdown: service.shutdown.child_token().cancelled_owned().boxed(),
            service,
            role,
            decoding: None,
            encoding: None,
            queued: RequestQueue::default(),
            pending: PendingRequests::new(),
            in_flight: InFlight::default(),
            is_state_requested: true,
            must_yield: false,
            next_tick: Box::pin(tokio::time::sleep(Duration::ZERO)),
            is_holding: false,
            outcome: None,
            is_finished: false,
        }
    }

    /// Queues the requests of every frame that has arrived, within the in-flight limits.
    fn read_requests(&mut self, context: &mut Context) -> Result<()> {
        while self.in_flight.count < MAX_IN_FLIGHT_COUNT
            && self.in_flight.size_bytes < MAX_IN_FLIGHT_BYTES
        {
            let requests = if let Some(decoding) = &mut self.decoding {
                let Poll::Ready(requests) = decoding.poll_unpin(context) else {
                    break;
                };
                self.decoding = None;
                requests?
            } else {
                match self.reader.poll_message(context)? {
                    Poll::Ready(Some(payload)) if payload.is_large() => {
                        let size_bytes = payload.as_slice().len();
                        let decoding = async { decode_frame(payload) };
                        self.decoding = Some(
                            self.service
                                .pool
                                .spawn_compute(size_bytes, decoding)
                                .boxed(),
                        );
                        continue;
                    }
                    Poll::Ready(Some(payload)) => decode_frame(payload)?,
                    Poll::Ready(None) => {
                        self.outcome = Some(Ok(()));
                        return Ok(());
                    }
                    Poll::Pending => break,
                }
            };
            self.is_state_requested |= requests.is_empty();
            self.in_flight.count += requests.len();
            self.in_flight.size_bytes += requests.iter().map(|queued| queued.size).sum::<usize>();
            self.queued.extend(requests);
        }
        match self.shutdown.poll_unpin(context) {
            Poll::Ready(()) => Err(Error::unavailable("the node is shutting down")),
            Poll::Pending => Ok(()),
        }
    }

    /// Starts queued requests for one time slice. Large ones start on the compute pool.
    fn start_requests(&mut self) {
        if self.queued.is_empty() {
            return;
        }
        let deadline = Instant::now() + TIME_SLICE;
        while let Some(queued) = self.queued.pop_front() {
            if queued.size > LARGE_PAYLOAD_BYTES {
                let (service, role, size) = (self.service.clone(), self.role, queued.size);
                let start = async move { start_request(&service, role, queued) };
                let task = self.service.pool.spawn_compute(size, start);
                self.pending.push(task.then(Started::finish).boxed());
                continue;
            }
            match start_request(&self.service, self.role, queued) {
                Started::Complete(completion) => self.in_flight.record_completion(completion),
                Started::Pending(future) => self.pending.push(future),
            }
            if !self.queued.is_empty() && Instant::now() > deadline {
                self.must_yield = true;
                return;
            }
        }
    }

    fn collect_responses(&mut self, context: &mut Context) {
        let record = |completion| self.in_flight.record_completion(completion);
        self.pending.collect(context, record);
    }

    /// Returns whether the responses should wait for the tick, so that pending ones join their frame.
    fn should_hold_responses(&mut self, context: &mut Context) -> bool {
        !coalescing::get_interval().is_zero()
            && (1..MAX_HELD_RESPONSES).contains(&self.in_flight.responses.len())
            && self.in_flight.count > 0
            && !self.is_state_requested
            && self.next_tick.as_mut().poll(context).is_pending()
    }

    /// Returns the next frame, or starts `encoding` it.
    fn encode_responses(&mut self) -> Option<Bytes> {
        let mut frame_size = 0;
        let has_room = |response: &&Response| {
            let has_room = frame_size < RESPONSE_FRAME_BYTES;
            if has_room {
                frame_size += response.encoded_len();
            }
            has_room
        };
        let response_count = self.in_flight.responses.iter().take_while(has_room).count();
        self.is_state_requested = false;
        let frame = ResponseFrame {
            responses: self.in_flight.responses.drain(..response_count).collect(),
            state: Some(self.service.node.get_state()),
        };
        if frame_size <= RESPONSE_FRAME_BYTES + BULK_PAYLOAD_BYTES {
            return Some(encode_message(&frame));
        }
        let encoding = async move { encode_message(&frame) };
        let charge = ResponseCharge::record(frame_size);
        let encoding = self.service.pool.spawn_compute(frame_size, encoding);
        self.encoding = Some(encoding.inspect(|_| drop(charge)).boxed());
        None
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
        if let Some(encoding) = &mut self.encoding {
            let frame = ready!(encoding.poll_unpin(context));
            self.encoding = None;
            return Poll::Ready(Some(Ok(Frame::data(frame))));
        }
        if (self.in_flight.responses.is_empty() || self.is_holding) && !self.must_yield {
            if self.outcome.is_none()
                && let Err(error) = self.read_requests(context)
            {
                self.outcome = Some(Err(error));
            }
            self.start_requests();
            self.collect_responses(context);
        }
        self.is_holding = self.should_hold_responses(context);
        if !self.is_holding && (!self.in_flight.responses.is_empty() || self.is_state_requested) {
            if let Some(tick) = coalescing::get_next_tick(Duration::ZERO) {
                self.next_tick.as_mut().reset(tick.into());
            }
            self.pending.record_frame();
            return match self.encode_responses() {
                Some(frame) => Poll::Ready(Some(Ok(Frame::data(frame)))),
                None => self.poll_frame(context),
            };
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

fn decode_frame(payload: Payload) -> Result<Vec<QueuedRequest>> {
    let frame: RequestFrame = decode_message("RequestFrame", payload.as_slice())?;
    let reservation = payload.into_reservation().map(Arc::new);
    let queue = |request: Request| QueuedRequest {
        size: reservation.as_ref().map_or(0, |_| request.encoded_len()),
        reservation: reservation.clone(),
        request,
    };
    Ok(frame.requests.into_iter().map(queue).collect())
}

fn start_request(service: &Arc<Service>, role: Role, queued: QueuedRequest) -> Started {
    let QueuedRequest {
        request: Request { id, body },
        size: request_size,
        reservation,
    } = queued;
    let complete = move |body| {
        drop(reservation);
        let body = Some(body);
        Completion {
            response: Response { id, body },
            request_size,
        }
    };
    if request_size > MAX_REQUEST_BYTES {
        let error = create_size_error(request_size, MAX_REQUEST_BYTES);
        return Started::Complete(complete(response::Body::Error(error.into())));
    }
    let mut future = service.clone().start(role, body, complete);
    match (&mut future).now_or_never() {
        Some(completion) => Started::Complete(completion),
        None => Started::Pending(future),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_start_before_earlier_searches() {
        let create_request = |id| QueuedRequest {
            request: Request {
                id,
                body: Some(match id % 2 {
                    0 => request::Body::Search(Default::default()),
                    _ => request::Body::Write(Default::default()),
                }),
            },
            size: 0,
            reservation: None,
        };
        let mut queue = RequestQueue::default();
        queue.extend((0..3).map(create_request).collect());
        queue.extend((3..6).map(create_request).collect());
        let ids = std::iter::from_fn(|| Some(queue.pop_front()?.request.id));
        assert_eq!(ids.collect::<Vec<_>>(), [1, 3, 5, 0, 2, 4]);
        assert!(queue.is_empty());
    }
}
