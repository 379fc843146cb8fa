//! One multiplexed stream to one node.
//!
//! A request gets exactly one attempt. If the transport fails, the error is `UNAVAILABLE` when the
//! request was certainly not sent and `OUTCOME_UNKNOWN` otherwise. The stream is opened on demand
//! and reopened by the next request or ping, so an idle connection does no work. No request is sent
//! before the node has shown that it belongs to the expected cluster.

use std::collections::HashMap;
use std::marker::PhantomData;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use http_body_util::BodyExt;
use parking_lot::Mutex;
use prost::Message;
use tidegate_core::limits::MAX_REQUEST_BYTES;
use tidegate_core::{Error, ErrorCode, Result};
use tidegate_proto::{
    CancelReadsRequest, MAX_PROXIED_REQUEST_BYTES, NodeState, Operation, Request, RequestFrame,
    ResponseFrame, UPLOAD_REPORTS_METADATA_KEY, convert_status_to_error, request, response,
};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio_stream::wrappers::ReceiverStream;
use tokio_util::task::AbortOnDropHandle;
use tonic::Streaming;
use tonic::body::Body;
use tonic::codegen::http;
use tonic::metadata::{MetadataMap, MetadataValue};
use tonic::transport::Endpoint;
use tower::ServiceExt;

use crate::ClusterBinding;
use crate::cancellable_call::{is_cancellable, send_cancellable_request};
use crate::channel_pool::ChannelPool;
use crate::download::{Download, DownloadScanner};
use crate::endpoint::{
    CONNECT_TIMEOUT, ConnectionOptions, build_endpoint, connect_endpoint, create_grpc_client,
    describe_root_cause,
};
use crate::pacer::Pacer;
use crate::queue::{Queue, QueuedRequest, Responder};
use crate::round_trip::RoundTripMeter;
use crate::router::count_cost_bytes;
use crate::upload::{MAX_REPORT_GAP, Upload};

const RECONNECT_DELAY: Duration = Duration::from_millis(20);
/// A node that leaves a frame unanswered for this long is not working on its requests either.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);
const SILENCE_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// How often the node is told which of its unanswered reads have lost their callers.
const CANCELLATION_INTERVAL: Duration = Duration::from_millis(100);
/// A node counts the id toward the size of a request, and a retry can have a longer one.
const MAX_ID_FIELD_BYTES: usize = 11;

/// What a connection knows about its node.
#[derive(Clone, Debug, Default)]
pub struct NodeHealth {
    /// The state in the newest frame of the current stream and its arrival time. `None` while
    /// disconnected.
    pub report: Option<(Arc<NodeState>, Instant)>,
    /// When the first frame after the node's last one was sent. A paused node stays in this state.
    pub unanswered_since: Option<Instant>,
    /// The shortest time in which the node has answered on the current stream, or zero while unknown.
    pub round_trip: Duration,
}

struct Shared {
    url: String,
    queue: Mutex<Queue>,
    work_available: Notify,
    health: Mutex<NodeHealth>,
    cost_bytes: AtomicUsize,
    is_proxy: bool,
    foreign_cluster_id: Mutex<Option<u64>>,
    connect_error_code: Mutex<Option<ErrorCode>>,
    download: Mutex<Option<Download>>,
    upload: Mutex<Upload>,
    next_request_id: AtomicU64,
}

impl Shared {
    /// Makes the response body `body` update `download` as it is read.
    fn track_downloads(self: Arc<Self>, body: Body) -> Body {
        let mut scanner = DownloadScanner::default();
        Body::new(body.map_frame(move |frame| {
            if let Some(chunk) = frame.data_ref() {
                *self.download.lock() = scanner.scan_chunk(chunk, Instant::now());
            }
            frame
        }))
    }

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
            cost_bytes: AtomicUsize::new(0),
            is_proxy: options.is_proxy,
            foreign_cluster_id: Mutex::default(),
            connect_error_code: Mutex::default(),
            download: Mutex::default(),
            upload: Mutex::default(),
            next_request_id: AtomicU64::new(1),
        });
        let driver = Driver {
            shared: Arc::clone(&shared),
            endpoint: build_endpoint(url, options)?,
            metadata: options.build_metadata()?,
            cluster: options
                .cluster
                .clone()
                .unwrap_or_else(|| ClusterBinding::from_seeds(&[url.to_owned()], None)),
            options: options.clone(),
            peer_cluster_id: None,
            peer_max_version: 0,
            peer_node_id: String::new(),
            pacer: Pacer::new(options.linger, Instant::now()),
            round_trip_meter: RoundTripMeter::default(),
            in_flight: HashMap::new(),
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

    /// Returns the id of the other cluster that the last attempt to connect has found at the URL.
    pub(crate) fn get_foreign_cluster_id(&self) -> Option<u64> {
        *self.shared.foreign_cluster_id.lock()
    }

    /// Returns why the last attempt to connect failed, unless it succeeded.
    pub(crate) fn get_connect_error_code(&self) -> Option<ErrorCode> {
        *self.shared.connect_error_code.lock()
    }

    /// Returns the large response that is arriving.
    pub(crate) fn get_download(&self) -> Option<Download> {
        *self.shared.download.lock()
    }

    /// Returns whether the node has reported the progress of a slow upload within `duration`.
    pub(crate) fn is_uploading(&self, duration: Duration, now: Instant) -> bool {
        self.shared.upload.lock().has_report_within(duration, now)
    }

    #[cfg(test)]
    pub(crate) fn lock_upload(&self) -> parking_lot::MutexGuard<'_, Upload> {
        self.shared.upload.lock()
    }

    /// Returns the time until the request `id` has arrived, at the rate of the last slow upload.
    pub(crate) fn estimate_upload_time(&self, id: u64) -> Option<Duration> {
        let unsent_bytes = self.shared.queue.lock().count_bytes_through(id);
        self.shared
            .upload
            .lock()
            .estimate_remaining_time(unsent_bytes)
    }

    /// Returns the [cost bytes](count_cost_bytes) of the requests since the last call.
    pub(crate) fn take_cost_bytes(&self) -> usize {
        self.shared.cost_bytes.swap(0, Ordering::Relaxed)
    }

    /// Asks the node for its state, connecting if necessary. The answer updates the health.
    pub fn send_ping(&self) {
        self.shared.queue.lock().is_ping_requested = true;
        self.shared.work_available.notify_one();
    }

    /// Pings the node until it has stopped answering and receiving, or has been disconnected for `connect_timeout`
    /// of this wait. The pings reconnect.
    pub async fn wait_for_silence(&self, connect_timeout: Duration) {
        let mut connect_deadline = Instant::now() + connect_timeout;
        loop {
            let (health, now) = (self.get_health(), Instant::now());
            if health.report.is_some() {
                connect_deadline = now + connect_timeout;
            } else if now >= connect_deadline {
                return;
            }
            if health.unanswered_since.map(|time| now - time) >= Some(RESPONSE_TIMEOUT)
                && !self.is_uploading(MAX_REPORT_GAP, now)
            {
                return;
            }
            self.send_ping();
            tokio::time::sleep(SILENCE_CHECK_INTERVAL).await;
        }
    }

    /// Enqueues `request` and returns the future of its response. The only change to `request` is
    /// that its `tokens` are merged into its `token`, which nodes of every release read.
    ///
    /// The future has no timeout. Dropping it cancels a read. It cancels another request only if
    /// that is not yet sent, except with [`ConnectionOptions::is_proxy`].
    pub fn call<O: Operation>(&self, request: O) -> PendingResponse<O> {
        self.call_node(request, None)
    }

    /// Like [`Self::call`], but gives `UNAVAILABLE` if the URL leads to a node other than `node_id`.
    pub(crate) fn call_node<O: Operation>(
        &self,
        mut request: O,
        node_id: Option<String>,
    ) -> PendingResponse<O> {
        let (responder, receiver) = oneshot::channel();
        let id = self.shared.next_request_id.fetch_add(1, Ordering::Relaxed);
        let merge_result = request.merge_tokens();
        let body = request.into_body();
        let byte_count = body.encoded_len() + MAX_ID_FIELD_BYTES;
        let cost_bytes = count_cost_bytes(&body, byte_count);
        if cost_bytes > 0 {
            (self.shared.cost_bytes).fetch_add(cost_bytes, Ordering::Relaxed);
        }
        let limit_bytes = match self.shared.is_proxy && is_cancellable(&body) {
            true => MAX_PROXIED_REQUEST_BYTES,
            false => MAX_REQUEST_BYTES,
        };
        if let Err(error) = merge_result {
            let _ = responder.send(Err(error));
        } else if byte_count > limit_bytes {
            let message = format!("request has {byte_count} bytes, the limit is {limit_bytes}");
            let _ = responder.send(Err(Error::invalid_argument(message)));
        } else {
            self.enqueue_request(QueuedRequest {
                id,
                body,
                byte_count,
                responder,
                node_id,
            });
        }
        PendingResponse {
            id,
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
    pub(crate) id: u64,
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

/// A `Multiplex` call, and the channels for further calls to its node.
struct Stream {
    channels: Arc<ChannelPool>,
    outbound: mpsc::Sender<RequestFrame>,
    inbound: Streaming<ResponseFrame>,
}

struct SentRequest {
    responder: Responder,
    is_search: bool,
    is_read: bool,
    is_status: bool,
}

/// The task that owns the stream.
struct Driver {
    shared: Arc<Shared>,
    endpoint: Endpoint,
    metadata: MetadataMap,
    cluster: ClusterBinding,
    options: ConnectionOptions,
    /// The cluster of the current stream's node, once that has joined one.
    peer_cluster_id: Option<u64>,
    /// The highest cluster version that this node supports.
    peer_max_version: u32,
    peer_node_id: String,
    pacer: Pacer,
    round_trip_meter: RoundTripMeter,
    in_flight: HashMap<u64, SentRequest>,
}

impl Driver {
    async fn run(mut self) {
        loop {
            self.shared.wait_for_work().await;
            self.peer_cluster_id = None;
            self.round_trip_meter = RoundTripMeter::default();
            *self.shared.upload.lock() = Upload::default();
            let opened = tokio::time::timeout(CONNECT_TIMEOUT, self.open_stream()).await;
            *self.shared.foreign_cluster_id.lock() = self
                .peer_cluster_id
                .filter(|_| !matches!(opened, Ok(Ok(_))));
            let connect_error = match opened {
                Ok(Ok(stream)) => {
                    *self.shared.connect_error_code.lock() = None;
                    let cause = self.exchange_frames(stream).await;
                    self.fail_in_flight_requests(&cause);
                    continue;
                }
                Ok(Err(error)) => error,
                Err(_) => self.create_connect_error(&format!("timeout of {CONNECT_TIMEOUT:?}")),
            };
            self.cluster
                .record_report(&self.shared.url, self.peer_cluster_id)
                .await;
            *self.shared.connect_error_code.lock() = Some(connect_error.code);
            self.shared.queue.lock().fail_requests(&connect_error);
            tokio::time::sleep(RECONNECT_DELAY).await;
        }
    }

    /// Opens the stream and waits for the node's state. No request is sent before that, so a
    /// failure here certainly had no effect.
    async fn open_stream(&mut self) -> Result<Stream> {
        let channel = connect_endpoint(&self.endpoint)
            .await
            .map_err(|error| self.create_connect_error(&describe_root_cause(&error)))?;
        let (outbound, receiver) = mpsc::channel(1);
        let _ = outbound.try_send(RequestFrame::default());
        self.shared.upload.lock().record_frame(0);
        let mut request = tonic::Request::new(ReceiverStream::new(receiver));
        *request.metadata_mut() = self.metadata.clone();
        request
            .metadata_mut()
            .insert(UPLOAD_REPORTS_METADATA_KEY, MetadataValue::from(1));
        let convert_status = |status: tonic::Status| {
            convert_status_to_error(&status).unwrap_or_else(|| match status.code() {
                tonic::Code::Unauthenticated => {
                    Error::new(ErrorCode::Unauthenticated, status.message())
                }
                _ => self.create_connect_error(&describe_root_cause(&status)),
            })
        };
        let shared = Arc::clone(&self.shared);
        let track_downloads =
            |response: http::Response<Body>| response.map(|body| shared.track_downloads(body));
        let mut client = create_grpc_client(channel.clone().map_response(track_downloads));
        let response = client.multiplex(request).await.map_err(convert_status)?;
        let mut inbound = response.into_inner();
        let frame = inbound.message().await.map_err(convert_status)?;
        let frame = frame.ok_or_else(|| self.create_connect_error("the node closed the stream"))?;
        // An earlier release would ignore fields of a write, or give them another meaning.
        let state = frame
            .state
            .as_ref()
            .filter(|state| state.max_cluster_version != 0)
            .ok_or_else(|| {
                self.create_connect_error("the node's release is before 0.3.0; upgrade the cluster")
            })?;
        self.peer_cluster_id = state.cluster_id;
        self.peer_max_version = state.max_cluster_version;
        self.peer_node_id.clone_from(&state.node_id);
        self.check_peer()
            .await
            .map_err(|cause| self.create_connect_error(&cause))?;
        self.record_state(frame.state);
        let options = ConnectionOptions {
            cluster: Some(self.cluster.clone()),
            ..self.options.clone()
        };
        Ok(Stream {
            channels: Arc::new(ChannelPool::new(self.shared.url.clone(), options, channel)),
            outbound,
            inbound,
        })
    }

    /// Returns why the stream must not be used, if its node is not in the expected cluster.
    async fn check_peer(&self) -> Result<(), String> {
        let cluster_id = self.peer_cluster_id;
        self.cluster
            .record_report(&self.shared.url, cluster_id)
            .await;
        self.cluster.check_node(cluster_id)
    }

    /// Refuses a request with fields that the node would ignore. Its cluster is below their version too.
    fn check_peer_version(&self, body: &request::Body) -> Result<()> {
        let required = body.get_required_version();
        if required.to_number() <= self.peer_max_version {
            return Ok(());
        }
        let message = format!(
            "the request requires cluster version {required}, but {} supports only version {}; upgrade the cluster",
            self.shared.url, self.peer_max_version
        );
        Err(Error::new(ErrorCode::FailedPrecondition, message))
    }

    /// Behind a balancer, each stream can lead to another node.
    fn check_peer_node_id(&self, node_id: Option<&str>) -> Result<()> {
        match node_id.filter(|&node_id| node_id != self.peer_node_id) {
            Some(node_id) => Err(Error::unavailable(format!(
                "{} now leads to node {}, not to {node_id}",
                self.shared.url, self.peer_node_id
            ))),
            None => Ok(()),
        }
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
    async fn exchange_frames(&mut self, mut stream: Stream) -> String {
        let shared = Arc::clone(&self.shared);
        let mut earliest_send_time: Option<Instant> = None;
        let mut cancellation_timer = pin!(tokio::time::sleep(CANCELLATION_INTERVAL));
        let mut abandoned_ids = Vec::new();
        loop {
            let wait_for_send = async {
                if abandoned_ids.is_empty() {
                    shared.wait_for_work().await;
                }
                if let Some(time) = earliest_send_time.filter(|&time| time > Instant::now()) {
                    tokio::time::sleep_until(time.into()).await;
                }
                if stream.outbound.capacity() == 0 {
                    // A node that pauses during an upload keeps later frames from being sent.
                    shared
                        .health
                        .lock()
                        .unanswered_since
                        .get_or_insert_with(Instant::now);
                }
                stream.outbound.reserve().await
            };
            tokio::select! {
                received = stream.inbound.message() => match received {
                    // It is no answer, because other requests should avoid this connection.
                    Ok(Some(ResponseFrame { received_bytes: Some(bytes), .. })) => {
                        shared.upload.lock().record_report(bytes, Instant::now());
                    }
                    Ok(Some(frame)) => {
                        if let Some(state) = &frame.state { self.peer_cluster_id = state.cluster_id; }
                        if let Err(cause) = self.check_peer().await {
                            return cause;
                        }
                        self.dispatch_frame(frame);
                    }
                    Ok(None) => return "the node closed the stream".to_owned(),
                    Err(status) => return describe_root_cause(&status),
                },
                () = &mut cancellation_timer, if !self.in_flight.is_empty() => {
                    if self.has_abandoned_download() {
                        return "the client stopped the download of an abandoned response".to_owned();
                    }
                    abandoned_ids = self.list_abandoned_reads();
                    cancellation_timer.set(tokio::time::sleep(CANCELLATION_INTERVAL));
                }
                permit = wait_for_send => {
                    let Ok(permit) = permit else {
                        return "the node stopped reading the stream".to_owned();
                    };
                    // The binding may have changed since the last frame.
                    if let Err(cause) = self.check_peer().await {
                        return cause;
                    }
                    let has_no_request = self.in_flight.is_empty();
                    let (mut frame, is_full) = self.take_frame(&stream.channels);
                    if !abandoned_ids.is_empty() {
                        let ids = std::mem::take(&mut abandoned_ids);
                        let body = Some(request::Body::CancelReads(CancelReadsRequest { ids }));
                        frame.requests.push(Request { id: 0, body });
                    }
                    let now = Instant::now();
                    let next_time = self.record_frame(&frame, now);
                    earliest_send_time = next_time.filter(|_| !is_full);
                    let is_answered = *shared.health.lock().unanswered_since.get_or_insert(now) == now;
                    self.round_trip_meter.record_frame(has_no_request && is_answered, now);
                    shared.upload.lock().record_frame(frame.encoded_len());
                    permit.send(frame);
                }
            }
        }
    }

    /// Returns the earliest time of the frame after `frame`, if that is limited.
    fn record_frame(&mut self, frame: &RequestFrame, now: Instant) -> Option<Instant> {
        let is_write = |request: &Request| matches!(request.body, Some(request::Body::Write(_)));
        let (request_count, has_write) =
            (frame.requests.len(), frame.requests.iter().any(is_write));
        (self.pacer).record_frame(request_count, self.in_flight.len(), has_write, now)
    }

    /// Only closing the stream stops a response that has begun. Other reads can then be retried.
    fn has_abandoned_download(&self) -> bool {
        let download = *self.shared.download.lock();
        download.is_some_and(|download| {
            download.started_at.elapsed() >= CANCELLATION_INTERVAL
                && self
                    .in_flight
                    .get(&download.id)
                    .is_some_and(|sent| sent.responder.is_closed())
                && self
                    .in_flight
                    .values()
                    .all(|sent| sent.is_read || sent.is_status)
        })
    }

    fn list_abandoned_reads(&self) -> Vec<u64> {
        let abandoned = self
            .in_flight
            .iter()
            .filter(|(_, sent)| sent.is_read && sent.responder.is_closed());
        abandoned.map(|(&id, _)| id).collect()
    }

    /// Moves queued requests into a frame. Also returns whether some did not fit.
    fn take_frame(&mut self, channels: &Arc<ChannelPool>) -> (RequestFrame, bool) {
        let mut queue = self.shared.queue.lock();
        let (taken, is_full) = (queue.take_frame(), !queue.is_empty());
        drop(queue);
        let mut requests = Vec::with_capacity(taken.len());
        for queued in taken {
            let id = queued.id;
            let checked = self.check_peer_node_id(queued.node_id.as_deref());
            if let Err(error) = checked.and_then(|()| self.check_peer_version(&queued.body)) {
                let _ = queued.responder.send(Err(error));
            } else if self.shared.is_proxy && is_cancellable(&queued.body) {
                let (channels, metadata) = (Arc::clone(channels), self.metadata.clone());
                tokio::spawn(send_cancellable_request(channels, metadata, queued));
            } else {
                let sent = SentRequest {
                    is_search: queued.is_search(),
                    is_read: queued.body.is_read(),
                    is_status: matches!(queued.body, request::Body::Status(_)),
                    responder: queued.responder,
                };
                self.in_flight.insert(id, sent);
                requests.push(Request {
                    id,
                    body: Some(queued.body),
                });
            }
        }
        (RequestFrame { requests }, is_full)
    }

    fn dispatch_frame(&mut self, frame: ResponseFrame) {
        let pending_reads = frame.state.as_ref().map_or(0, |state| state.pending_reads);
        self.record_state(frame.state);
        let mut search_count = 0;
        for response in frame.responses {
            if let Some(SentRequest {
                responder,
                is_search,
                ..
            }) = self.in_flight.remove(&response.id)
            {
                search_count += usize::from(is_search);
                let missing_body = || Error::outcome_unknown("the response has no known body");
                let _ = responder.send(response.body.ok_or_else(missing_body));
            }
        }
        self.shared
            .queue
            .lock()
            .record_responses(search_count, pending_reads as usize);
    }

    fn record_state(&mut self, state: Option<NodeState>) {
        let state = state.map(Arc::new);
        let (mut health, now) = (self.shared.health.lock(), Instant::now());
        health.unanswered_since = None;
        health.round_trip = self.round_trip_meter.record_answer(now);
        if let Some(state) = state {
            health.report = Some((state, now));
        }
    }

    fn fail_in_flight_requests(&mut self, cause: &str) {
        *self.shared.health.lock() = NodeHealth::default();
        let message = format!("lost the connection to {}: {cause}", self.shared.url);
        self.shared.queue.lock().reset_window();
        for sent in std::mem::take(&mut self.in_flight).into_values() {
            let _ = sent
                .responder
                .send(Err(Error::outcome_unknown(message.clone())));
        }
    }
}
