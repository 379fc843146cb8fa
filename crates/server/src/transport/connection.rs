//! Accepts connections, and tells the protocols apart by their first byte.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::body::Body;
use axum::http::header::AUTHORIZATION;
use axum::http::{Request, Version};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use http_body::{Body as _, SizeHint};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use rustix::process::{Resource, getrlimit};
use tidegate_core::Error;
use tidegate_log::{NoLogResponder, PEER_PREAMBLE};
use tidegate_node::ResponseCharge;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::connection_table::{ConnectionTable, Registration, compute_client_limit};
use super::executor::InlineExecutor;
use super::linger::LingeringBody;
use super::pool::{ThreadPool, set_bulk_connection};
use super::shedding::SheddingStream;
use super::socket::MigratingSocket;
use super::unsent::{ChargedBody, UnsentFrames};
use crate::endpoint::OperationKind;
use crate::grpc::{KeylessCalls, WaitingStreams};
use crate::http::encode_error;
use crate::payload::BULK_PAYLOAD_BYTES;
use crate::router::{Router, is_grpc_request};
use crate::security::log_refusal;

/// The content type of the record that starts a TLS handshake.
const TLS_HANDSHAKE_BYTE: u8 = 0x16;
/// Bounds each step before a connection's first request, and the wait for each HTTP/1.1 request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a peer's connection waits for a starting node. It exceeds the peer's handshake timeout.
const PEER_WAIT_TIMEOUT: Duration = Duration::from_secs(5);
/// Half of the usual timeout of a liveness probe.
const STARTUP_WAIT_TIMEOUT: Duration = Duration::from_millis(500);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(60);
const EVICTION_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_HEADER_BYTES: usize = 64 << 10;
const MAX_CONCURRENT_STREAMS: u32 = 1024;
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = (WaitingStreams::MAX_COUNT + 1) * STREAM_WINDOW_BYTES;
/// Only a complete frame shows that an upload progresses.
const MAX_HTTP2_FRAME_BYTES: u32 = 64 << 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Serves the connections of one listener.
pub(crate) struct Acceptor {
    pub pool: Arc<ThreadPool>,
    /// The number of the pool's I/O threads.
    pub thread_count: usize,
    /// Cancelled when the server stops taking new requests.
    pub shutdown: CancellationToken,
    pub router: Router,
    pub tls: Option<tokio::sync::watch::Receiver<TlsAcceptor>>,
    /// Present on an index node.
    pub no_log_responder: Option<NoLogResponder>,
    /// Tracks client connections. Closing it refuses new ones; peers are still accepted.
    pub connections: TaskTracker,
}

impl Acceptor {
    /// Accepts connections until it is cancelled.
    pub(crate) async fn run(self: Arc<Self>, listener: TcpListener) {
        // A short start refuses no request: its connections wait in the listener's backlog.
        let _ = timeout(STARTUP_WAIT_TIMEOUT, self.router.wait_for_service()).await;
        let table = ConnectionTable::default();
        loop {
            let limit =
                compute_client_limit(getrlimit(Resource::Nofile).current, self.thread_count);
            while table.is_above_limit(limit) {
                tokio::time::sleep(EVICTION_POLL_INTERVAL).await;
            }
            match listener.accept().await {
                Ok((stream, address)) => {
                    let registration = table.register(limit);
                    let eviction = registration.eviction.clone();
                    let dispatch =
                        self.clone()
                            .dispatch_connection(stream, address, registration, limit);
                    tokio::spawn(async move {
                        if let Some(Err(error)) = eviction.run_until_cancelled(dispatch).await {
                            tracing::debug!(%address, %error, "connection failed");
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn dispatch_connection(
        self: Arc<Self>,
        stream: TcpStream,
        address: SocketAddr,
        registration: Registration,
        limit: usize,
    ) -> io::Result<()> {
        stream.set_nodelay(true)?;
        tidegate_core::congestion::select_cubic(&stream);
        let mut first_byte = [0];
        if timeout(IDLE_TIMEOUT, stream.peek(&mut first_byte)).await?? == 0 {
            return Ok(());
        }
        if first_byte == [PEER_PREAMBLE] {
            if let Some(responder) = &self.no_log_responder {
                return responder.answer_connection(Box::new(stream)).await;
            }
            let service = timeout(PEER_WAIT_TIMEOUT, self.router.wait_for_service()).await?;
            let log = service.node.get_log().map_err(io::Error::other)?;
            let handshake = log.accept_peer_connection(stream.into_std()?).drop_guard();
            handshake.token().cancelled().await;
            return Ok(());
        }
        if self.connections.is_closed() || registration.count_established() >= limit {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        #[cfg(target_os = "linux")]
        configure_client_socket(&stream)?;
        let is_tls = first_byte == [TLS_HANDSHAKE_BYTE];
        let connection =
            self.clone()
                .serve_client(MigratingSocket::new(stream), address, registration, is_tls);
        let connection = self.connections.track_future(connection).map(|result| {
            if let Err(error) = result {
                tracing::debug!(%error, "client connection failed");
            }
        });
        self.pool.spawn_connection(connection.boxed());
        Ok(())
    }

    async fn serve_client(
        self: Arc<Self>,
        socket: MigratingSocket,
        address: SocketAddr,
        registration: Registration,
        is_tls: bool,
    ) -> io::Result<()> {
        match (&self.tls, is_tls) {
            (Some(tls), true) => {
                let handshake = tls.borrow().accept(socket);
                let handshake = self.pool.run_handshake(handshake);
                let handshake = registration.eviction.run_until_cancelled(handshake);
                let stream = timeout(IDLE_TIMEOUT, handshake)
                    .await?
                    .ok_or(io::ErrorKind::ConnectionAborted)??;
                self.serve_http(stream, address, registration, None).await
            }
            (Some(_), false) => {
                let error = Error::invalid_argument("this node requires TLS: use an https:// URL");
                self.serve_http(socket, address, registration, Some(error))
                    .await
            }
            (None, true) => Err(io::Error::other("the client started TLS, which is off")),
            (None, false) => self.serve_http(socket, address, registration, None).await,
        }
    }

    /// Serves HTTP/1.1 or HTTP/2 on `stream`. With a `refusal`, every request gets that error.
    async fn serve_http<S>(
        self: Arc<Self>,
        stream: S,
        address: SocketAddr,
        registration: Registration,
        refusal: Option<Error>,
    ) -> io::Result<()>
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let keyless_calls = KeylessCalls::for_connection();
        let waiting_streams = WaitingStreams::default();
        let has_request = AtomicBool::new(false);
        let unsent_frames = Arc::<UnsentFrames>::default();
        let acceptor = self.clone();
        let refuse_search = move |authorization: Option<&[u8]>| {
            let service = acceptor.router.get_service()?;
            service.authenticator.find_caller(authorization)?;
            service
                .check_capacity(OperationKind::Search, None)
                .err()
                .map(encode_error)
        };
        let stream =
            SheddingStream::new(stream, unsent_frames.response_count.clone(), refuse_search);
        let handler = service_fn(|request: Request<Incoming>| {
            if !has_request.swap(true, Ordering::Relaxed) {
                registration.establish();
            }
            // An HTTP/2 connection may carry ordinary requests beside a bulk one.
            let is_sequential = request.version() < Version::HTTP_2;
            let select_thread = move |size: SizeHint| {
                if is_sequential && size.lower() > BULK_PAYLOAD_BYTES as u64 {
                    set_bulk_connection(true);
                }
            };
            set_bulk_connection(false);
            select_thread(request.size_hint());
            let is_grpc = is_grpc_request(&request);
            let request = if is_grpc {
                request.map(Body::new)
            } else {
                request.map(|body| Body::new(LingeringBody::new(body)))
            };
            let authorization = request.headers().get(AUTHORIZATION);
            let account = self
                .router
                .api_keys
                .find_account(authorization.map(|value| value.as_bytes()));
            let response = account.run_function(|| {
                self.router
                    .route(request, refusal.clone(), &keyless_calls, &waiting_streams)
            });
            let frames = unsent_frames.clone();
            let charge_body = move |body: Body| {
                select_thread(body.size_hint());
                ChargedBody::new(body, frames)
            };
            account.wrap_future(response.map(move |response| {
                log_refusal(&response, is_grpc, address);
                Ok::<_, Infallible>(response.map(charge_body))
            }))
        });
        let executor = InlineExecutor::default();
        let builder = create_builder(executor.clone());
        let connection = async {
            let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), handler));
            let never_used = async {
                let _ = timeout(IDLE_TIMEOUT, registration.eviction.cancelled()).await;
                if has_request.load(Ordering::Relaxed) {
                    std::future::pending().await
                }
            };
            // The output is `None` for a graceful shutdown.
            let wait_for_end = async {
                tokio::select! {
                    () = never_used => Some(Ok(())),
                    timeout = unsent_frames.wait_for_stall(ResponseCharge::is_memory_low) => {
                        Some(Err(format!("the client left a response unread for {timeout:?}")))
                    }
                    () = self.shutdown.cancelled() => None,
                }
            };
            // The set polls that future only after its own wake-ups, and not for each request.
            let mut end = FuturesUnordered::from_iter([wait_for_end]);
            tokio::select! {
                biased;
                result = &mut connection => return result,
                outcome = end.next() => if let Some(result) = outcome.flatten() {
                    return Ok(result?);
                }
            }
            connection.as_mut().graceful_shutdown();
            connection.await
        };
        executor.run(connection).await.map_err(io::Error::other)
    }
}

#[cfg(target_os = "linux")]
fn configure_client_socket(stream: &TcpStream) -> io::Result<()> {
    let socket = socket2::SockRef::from(stream);
    // The send timeout measures writes, which otherwise resume only after the client has read a
    // third of a buffer of megabytes.
    socket.set_tcp_notsent_lowat(128 << 10)?;
    // Frees the buffered response of a client that has vanished or stopped reading.
    socket.set_tcp_user_timeout(Some(IDLE_TIMEOUT))
}

fn create_builder(executor: InlineExecutor) -> Builder<InlineExecutor> {
    let mut builder = Builder::new(executor);
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(MAX_HEADER_BYTES);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(KEEP_ALIVE_INTERVAL)
        // On a slow link, a ping queues behind hundreds of kilobytes of a response.
        .keep_alive_timeout(IDLE_TIMEOUT)
        .max_concurrent_streams(MAX_CONCURRENT_STREAMS)
        // The default closes the connection when 20 requests have timed out during a pause.
        .max_pending_accept_reset_streams(MAX_CONCURRENT_STREAMS as usize)
        .max_header_list_size(MAX_HEADER_BYTES as u32)
        .max_frame_size(MAX_HTTP2_FRAME_BYTES)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
    builder
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::net::TcpSocket;

    use super::*;

    #[tokio::test]
    async fn a_socket_takes_less_than_a_chunk_ahead_of_its_reader() -> io::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let client = TcpSocket::new_v4()?;
        client.set_recv_buffer_size(16 << 10)?;
        let _client = client.connect(listener.local_addr()?).await?;
        let (stream, _) = listener.accept().await?;
        configure_client_socket(&stream)?;
        stream.writable().await?;
        let written_bytes: usize = std::iter::from_fn(|| stream.try_write(&[0; 4096]).ok()).sum();
        assert!(written_bytes < 256 << 10, "{written_bytes} bytes");
        Ok(())
    }
}
