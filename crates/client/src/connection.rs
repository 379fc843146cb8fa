//! One multiplexed stream to one node.
//!
//! A request gets exactly one attempt. If the transport fails, the error is `UNAVAILABLE` when the
//! request was certainly not sent and `OUTCOME_UNKNOWN` otherwise. The stream is opened on demand
//! and reopened by the next request or ping, so an idle connection does no work.

use std::collections::HashMap;
use std::marker::PhantomData;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidegate_core::limits::MAX_REQUEST_BYTES;
use tidegate_core::{Error, ErrorCode, Result};
use tidegate_proto::tidegate_client::TidegateClient;
use tidegate_proto::{
    NodeState, Operation, Request, RequestFrame, ResponseFrame, convert_status_to_error, response,
};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio_stream::wrappers::ReceiverStream;
use tokio_util::task::AbortOnDropHandle;
use tonic::Streaming;
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::Endpoint;

use crate::endpoint::{
    CONNECT_TIMEOUT, ConnectionOptions, build_endpoint, connect_endpoint, describe_root_cause,
};
use crate::pacer::Pacer;
use crate::queue::{Queue, QueuedRequest, Responder};

const RECONNECT_DELAY: Duration = Duration::from_millis(20);

/// What a connection knows about its node.
#[derive(Clone, Debug, Default)]
pub struct NodeHealth {
    /// The state in the newest frame of the current stream and its arrival time. `None` while
    /// disconnected.
    pub report: Option<(Arc<NodeState>, Instant)>,
    /// When the first frame after the node's last one was sent. A paused node stays in this state.
    pub unanswered_since: Option<Instant>,
}

struct Shared {
    url: String,
    queue: Mutex<Queue>,
    work_available: Notify,
    health: Mutex<NodeHealth>,
    write_bytes: AtomicUsize,
}

impl Shared {
    async fn wait_for_work(&self) {
        while !self.queue.lock().has_work() {
            self.work_available.notified().await;
        }
    }
}

/// A multiplexed stream to one node. Clones share the stream, which closes with the last clone.
#[derive(Clone)]
pub struct Connection {
    shared: Arc<Shared>,
    _driver: Arc<AbortOnDropHandle<()>>,
}

impl Connection {
    /// Creates a connection to `url`, driven by a task on the current Tokio runtime.
    ///
    /// # Errors
    ///
    /// `INVALID_ARGUMENT` if `url` or `options` is malformed. An unreachable node is no error.
    pub fn new(url: &str, options: &ConnectionOptions) -> Result<Self> {
        let shared = Arc::new(Shared {
            url: url.to_owned(),
            queue: Mutex::default(),
            work_available: Notify::new(),
            health: Mutex::default(),
            write_bytes: AtomicUsize::new(0),
        });
        let driver = Driver {
            shared: Arc::clone(&shared),
            endpoint: build_endpoint(url, options)?,
            authorization: options.get_authorization()?,
            pacer: Pacer::new(options.linger, Instant::now()),
            in_flight: HashMap::new(),
            next_request_id: 0,
        };
        Ok(Self {
            shared,
            _driver: Arc::new(AbortOnDropHandle::new(tokio::spawn(driver.run()))),
        })
    }

    /// Returns the node's URL.
    pub fn get_url(&self) -> &str {
        &self.shared.url
    }

    /// Returns the node's last reported state and whether it is answering.
    pub fn get_health(&self) -> NodeHealth {
        self.shared.health.lock().clone()
    }

    /// Returns the size of the writes since the last call.
    pub(crate) fn take_write_bytes(&self) -> usize {
        self.shared.write_bytes.swap(0, Ordering::Relaxed)
    }

    /// Asks the node for its state, connecting if necessary. The answer updates the health.
    pub fn send_ping(&self) {
        self.shared.queue.lock().is_ping_requested = true;
        self.shared.work_available.notify_one();
    }

    /// Enqueues `request` unchanged and returns the future of its response.
    ///
    /// The future has no timeout. Dropping it cancels the request only if it is not yet sent.
    pub fn call<O: Operation>(&self, request: O) -> PendingResponse<O> {
        let (responder, receiver) = oneshot::channel();
        let body = request.into_body();
        let byte_count = body.encoded_len();
        if matches!(body, tidegate_proto::request::Body::Write(_)) {
            self.shared
                .write_bytes
                .fetch_add(byte_count, Ordering::Relaxed);
        }
        if byte_count > MAX_REQUEST_BYTES {
            let message =
                format!("request has {byte_count} bytes, the limit is {MAX_REQUEST_BYTES}");
            let _ = responder.send(Err(Error::invalid_argument(message)));
        } else {
            self.enqueue_request(QueuedRequest {
                body,
                byte_count,
                responder,
            });
        }
        PendingResponse {
            receiver,
            operation: PhantomData,
        }
    }

    fn enqueue_request(&self, request: QueuedRequest) {
        let mut queue = self.shared.queue.lock();
        let had_work = queue.has_work();
        queue.push_request(request);
        if !had_work && queue.has_work() {
            drop(queue);
            self.shared.work_available.notify_one();
        }
    }
}

/// The future returned by [`Connection::call`].
#[must_use = "dropping the future cancels a request that is not yet sent"]
pub struct PendingResponse<O> {
    receiver: oneshot::Receiver<Result<response::Body>>,
    operation: PhantomData<fn() -> O>,
}

impl<O: Operation> Future for PendingResponse<O> {
    type Output = Result<O::Response>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.receiver).poll(context).map(|received| {
            let body = received.map_err(|_| Error::outcome_unknown("the connection was closed"))?;
            O::unwrap_response(body?)
        })
    }
}

/// The task that owns the stream.
struct Driver {
    shared: Arc<Shared>,
    endpoint: Endpoint,
    authorization: Option<AsciiMetadataValue>,
    pacer: Pacer,
    /// The responder of each sent request, and whether the request is a search.
    in_flight: HashMap<u64, (Responder, bool)>,
    next_request_id: u64,
}

impl Driver {
    async fn run(mut self) {
        loop {
            self.shared.wait_for_work().await;
            let opened = tokio::time::timeout(CONNECT_TIMEOUT, self.open_stream()).await;
            let connect_error = match opened {
                Ok(Ok((outbound, inbound))) => {
                    let cause = self.exchange_frames(&outbound, inbound).await;
                    self.fail_in_flight_requests(&cause);
                    continue;
                }
                Ok(Err(error)) => error,
                Err(_) => self.create_connect_error(&format!("timeout of {CONNECT_TIMEOUT:?}")),
            };
            self.shared.queue.lock().fail_requests(&connect_error);
            tokio::time::sleep(RECONNECT_DELAY).await;
        }
    }

    /// Opens the stream and waits for the node's state. No request is sent before that, so a
    /// failure here certainly had no effect.
    async fn open_stream(
        &mut self,
    ) -> Result<(mpsc::Sender<RequestFrame>, Streaming<ResponseFrame>)> {
        let channel = (connect_endpoint(&self.endpoint).await)
            .map_err(|error| self.create_connect_error(&describe_root_cause(&error)))?;
        let (outbound, receiver) = mpsc::channel(1);
        let _ = outbound.try_send(RequestFrame::default());
        let mut request = tonic::Request::new(ReceiverStream::new(receiver));
        if let Some(value) = &self.authorization {
            request
                .metadata_mut()
                .insert("authorization", value.clone());
        }
        let convert_status = |status: tonic::Status| {
            convert_status_to_error(&status).unwrap_or_else(|| match status.code() {
                tonic::Code::Unauthenticated => {
                    Error::new(ErrorCode::Unauthenticated, status.message())
                }
                _ => self.create_connect_error(&describe_root_cause(&status)),
            })
        };
        let mut client = TidegateClient::new(channel).max_decoding_message_size(usize::MAX);
        let response = client.multiplex(request).await.map_err(convert_status)?;
        let mut inbound = response.into_inner();
        let frame = inbound.message().await.map_err(convert_status)?;
        let frame = frame.ok_or_else(|| self.create_connect_error("the node closed the stream"))?;
        self.record_state(frame.state);
        Ok((outbound, inbound))
    }

    fn create_connect_error(&self, cause: &str) -> Error {
        let hint = if cause.contains("UnknownIssuer") {
            "; set TIDEGATE_TLS_CA or --tls-ca to the PEM file of the cluster's certificate authority"
        } else {
            ""
        };
        Error::unavailable(format!(
            "cannot connect to {}: {cause}{hint}",
            self.shared.url
        ))
    }

    /// Sends and receives frames until the stream fails, and returns the cause.
    async fn exchange_frames(
        &mut self,
        outbound: &mpsc::Sender<RequestFrame>,
        mut inbound: Streaming<ResponseFrame>,
    ) -> String {
        let shared = Arc::clone(&self.shared);
        let mut earliest_send_time: Option<Instant> = None;
        loop {
            let wait_for_send = async {
                shared.wait_for_work().await;
                if let Some(time) = earliest_send_time.filter(|&time| time > Instant::now()) {
                    tokio::time::sleep_until(time.into()).await;
                }
                outbound.reserve().await
            };
            tokio::select! {
                received = inbound.message() => match received {
                    Ok(Some(frame)) => self.dispatch_frame(frame),
                    Ok(None) => return "the node closed the stream".to_owned(),
                    Err(status) => return describe_root_cause(&status),
                },
                permit = wait_for_send => {
                    let Ok(permit) = permit else {
                        return "the node stopped reading the stream".to_owned();
                    };
                    let (frame, is_full) = self.take_frame();
                    let now = Instant::now();
                    let next_time =
                        self.pacer.record_frame(frame.requests.len(), self.in_flight.len(), now);
                    earliest_send_time = next_time.filter(|_| !is_full);
                    shared.health.lock().unanswered_since.get_or_insert(now);
                    permit.send(frame);
                }
            }
        }
    }

    /// Moves queued requests into a frame. Also returns whether some did not fit.
    fn take_frame(&mut self) -> (RequestFrame, bool) {
        let mut queue = self.shared.queue.lock();
        let (taken, is_full) = (queue.take_frame(), !queue.is_empty());
        drop(queue);
        let requests = taken.into_iter().map(|queued| {
            self.next_request_id += 1;
            let is_search = queued.is_search();
            self.in_flight
                .insert(self.next_request_id, (queued.responder, is_search));
            Request {
                id: self.next_request_id,
                body: Some(queued.body),
            }
        });
        (
            RequestFrame {
                requests: requests.collect(),
            },
            is_full,
        )
    }

    fn dispatch_frame(&mut self, frame: ResponseFrame) {
        let pending_reads = frame.state.as_ref().map_or(0, |state| state.pending_reads);
        self.record_state(frame.state);
        let mut search_count = 0;
        for response in frame.responses {
            if let Some((responder, is_search)) = self.in_flight.remove(&response.id) {
                search_count += usize::from(is_search);
                let missing_body = || Error::outcome_unknown("the response has no known body");
                let _ = responder.send(response.body.ok_or_else(missing_body));
            }
        }
        (self.shared.queue.lock()).record_responses(search_count, pending_reads as usize);
    }

    fn record_state(&mut self, state: Option<NodeState>) {
        let state = state.map(Arc::new);
        let mut health = self.shared.health.lock();
        health.unanswered_since = None;
        if let Some(state) = state {
            health.report = Some((state, Instant::now()));
        }
    }

    fn fail_in_flight_requests(&mut self, cause: &str) {
        *self.shared.health.lock() = NodeHealth::default();
        let message = format!("lost the connection to {}: {cause}", self.shared.url);
        self.shared.queue.lock().reset_window();
        for (responder, _) in std::mem::take(&mut self.in_flight).into_values() {
            let _ = responder.send(Err(Error::outcome_unknown(message.clone())));
        }
    }
}
