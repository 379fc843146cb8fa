//! Outgoing connections, opened on demand, and calls on them.

use std::collections::HashMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use parking_lot::Mutex;
use tidegate_core::{BuildVersion, ClusterVersion, Error};
use tokio::io::AsyncWriteExt;

use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::Instant;

use super::PEER_PREAMBLE;
use super::link::{self, HANDSHAKE_TIMEOUT, Link};
use super::message::{Lane, NodeDescription, NodeDetails, Request, RequestError, Response};
use super::no_log::is_no_log_error;
use crate::config::{Member, ReplicaId, parse_socket_address};
use crate::context::Context;
use crate::host::{self, Socket};

/// The timeout of requests that a healthy peer answers at once.
pub(crate) const CONTROL_TIMEOUT: Duration = Duration::from_secs(3);

/// The id of a request or a reply for which no call waits.
pub(super) const UNTRACKED_ID: u64 = u64::MAX;

pub(super) type Reply = Result<Response, RequestError>;

/// Why a call has no response.
#[derive(Debug, thiserror::Error)]
pub(crate) enum PeerError {
    /// The request was certainly not sent.
    #[error("cannot connect: {0}")]
    NotSent(io::Error),
    /// The request may have been served.
    #[error("no response")]
    NoResponse,
    #[error(transparent)]
    Refused(#[from] RequestError),
}

impl PeerError {
    /// Returns whether the node has answered that it has no log.
    pub(crate) fn is_index_node(&self) -> bool {
        matches!(self, Self::NotSent(error) if is_no_log_error(error))
    }

    /// Returns whether the node was reached but did not complete the handshake.
    pub(crate) fn is_handshake_failure(&self) -> bool {
        matches!(self, Self::NotSent(error) if error.kind() == io::ErrorKind::PermissionDenied)
    }
}

/// The connections of this node, by URL.
#[derive(Default)]
pub(crate) struct PeerPool {
    endpoints: Mutex<HashMap<String, Arc<Endpoint>>>,
}

impl PeerPool {
    pub(crate) fn find_connection(&self, member: &Member, lane: Lane) -> Option<Connection> {
        let connection = self
            .endpoints
            .lock()
            .get(&member.url)?
            .find_connection(lane);
        connection.filter(|connection| connection.peer == member.replica)
    }
}

#[derive(Default)]
struct Endpoint {
    connections: Mutex<[Option<Connection>; Lane::COUNT]>,
    /// Each lock is held while its lane connects, so that concurrent callers share the attempt.
    connect_locks: [Arc<tokio::sync::Mutex<()>>; Lane::COUNT],
    /// Closes all lanes.
    reset: Notify,
}

impl Endpoint {
    fn find_connection(&self, lane: Lane) -> Option<Connection> {
        let connection = self.connections.lock()[lane as usize].clone();
        connection.filter(|connection| !connection.requests.is_closed())
    }
}

/// A node to call.
#[derive(Clone)]
pub(crate) struct Peer {
    context: Arc<Context>,
    url: String,
    /// The replica that must be at `url`; `None` for a seed.
    expected_replica: Option<ReplicaId>,
    endpoint: Arc<Endpoint>,
}

impl Peer {
    /// Returns whichever node is at `url`.
    pub(crate) fn at_url(context: &Arc<Context>, url: &str) -> Self {
        let mut endpoints = context.peers.endpoints.lock();
        Self {
            context: context.clone(),
            url: url.into(),
            expected_replica: None,
            endpoint: endpoints.entry(url.into()).or_default().clone(),
        }
    }

    /// Returns `member`. Calls fail if another replica is at its URL.
    pub(crate) fn from_member(context: &Arc<Context>, member: &Member) -> Self {
        Self {
            expected_replica: Some(member.replica),
            ..Self::at_url(context, &member.url)
        }
    }

    pub(crate) async fn describe(&self) -> Result<NodeDescription, PeerError> {
        Ok(self.describe_with_details().await?.0)
    }

    pub(crate) async fn describe_with_details(
        &self,
    ) -> Result<(NodeDescription, NodeDetails), PeerError> {
        match self.call_control(Request::DescribeWithDetails).await? {
            Response::DescriptionWithDetails(node) => Ok(*node),
            _ => Err(PeerError::NoResponse),
        }
    }

    /// Returns the build of the process that answers now.
    pub(crate) async fn fetch_build(&self) -> Result<Arc<BuildVersion>, PeerError> {
        let connection = self.connect(Lane::Control).await?;
        connection.call(Request::Describe, CONTROL_TIMEOUT).await?;
        Ok(connection.peer_build)
    }

    /// Sends a request that the peer answers at once.
    pub(crate) async fn call_control(&self, request: Request) -> Result<Response, PeerError> {
        self.call(Lane::Control, request, CONTROL_TIMEOUT).await
    }

    pub(crate) async fn call(
        &self,
        lane: Lane,
        request: Request,
        timeout: Duration,
    ) -> Result<Response, PeerError> {
        self.connect(lane).await?.call(request, timeout).await
    }

    /// Returns the open connection of `lane`, or opens one. On a slow link the handshake outlasts
    /// this call, and serves a later one.
    pub(crate) async fn connect(&self, lane: Lane) -> Result<Connection, PeerError> {
        let attempt = async {
            let guard = self.endpoint.connect_locks[lane as usize]
                .clone()
                .lock_owned()
                .await;
            if let Some(connection) = self.endpoint.find_connection(lane) {
                return Ok(connection);
            }
            let peer = self.clone();
            let handshake = self.context.get_runtimes().network.spawn(async move {
                let connection = peer.open(lane).await?;
                peer.endpoint.connections.lock()[lane as usize] = Some(connection.clone());
                drop(guard);
                Ok(connection)
            });
            handshake.await?
        };
        let connection = tokio::time::timeout(HANDSHAKE_TIMEOUT, attempt)
            .await
            .unwrap_or_else(|elapsed| Err(io::Error::from(elapsed)))
            .map_err(PeerError::NotSent)?;
        match self.expected_replica {
            Some(expected) if expected != connection.peer => {
                Err(PeerError::NotSent(io::Error::other(format!(
                    "replica {} is at {}; expected {expected}",
                    connection.peer, self.url
                ))))
            }
            _ => Ok(connection),
        }
    }

    async fn open(&self, lane: Lane) -> io::Result<Connection> {
        let address = parse_socket_address(&self.url).map_err(io::Error::other)?;
        let started_at = Instant::now();
        let mut stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, host::connect(address)).await??;
        // TLS and the greetings each take as long as connecting has.
        let timeout = HANDSHAKE_TIMEOUT + 2 * started_at.elapsed();
        stream.write_u8(PEER_PREAMBLE).await?;
        let (socket, peer, peer_build) = tokio::time::timeout(
            timeout,
            self.perform_handshake(stream, lane),
        )
        .await?
        .map_err(|error| {
            if is_no_log_error(&error) {
                return error;
            }
            let hint = "the node may be stopping, or have another cluster secret or an old release";
            io::Error::new(
                io::ErrorKind::PermissionDenied,
                format!("handshake failed ({hint}): {error}"),
            )
        })?;
        let link = Link {
            context: self.context.clone(),
            peer,
            peer_build: peer_build.clone(),
            lane,
            is_receiving_log: lane == Lane::CatchUp,
        };
        let (requests, queue) = mpsc::unbounded_channel();
        let calls = Arc::new(Calls::default());
        let endpoint = self.endpoint.clone();
        let runtime = self.context.get_runtimes().get_for_lane(lane);
        runtime.spawn(run_connection(link, socket, queue, calls.clone(), endpoint));
        Ok(Connection {
            peer,
            peer_build,
            lane,
            requests,
            calls,
        })
    }

    async fn perform_handshake(
        &self,
        stream: Box<dyn Socket>,
        lane: Lane,
    ) -> io::Result<(Box<dyn Socket>, ReplicaId, Arc<BuildVersion>)> {
        let mut socket: Box<dyn Socket> = match &self.context.tls {
            Some(tls) => Box::new(tls.connect(stream).await?),
            None => stream,
        };
        link::write_greeting(&mut socket, &self.context, lane).await?;
        let (greeting, build, _) = link::read_greeting(&mut socket, &self.context).await?;
        link::check_peer_build(&self.context, &build)?;
        Ok((socket, greeting.replica, build))
    }
}

#[derive(Default)]
struct CallTable {
    next_id: u64,
    reply_count: u64,
    waiting: HashMap<u64, oneshot::Sender<Reply>>,
}

#[derive(Default)]
struct Calls {
    table: Mutex<CallTable>,
    /// Signals that nothing arrived during a whole call.
    timed_out: Notify,
}

/// An open connection. Clones share it.
#[derive(Clone)]
pub(crate) struct Connection {
    peer: ReplicaId,
    peer_build: Arc<BuildVersion>,
    lane: Lane,
    requests: mpsc::UnboundedSender<(u64, Request)>,
    calls: Arc<Calls>,
}

impl Connection {
    /// Queues a request that gets no response. It is lost if the connection closes.
    pub(crate) fn send(&self, request: Request) {
        drop(self.requests.send((UNTRACKED_ID, request)));
    }

    /// Sends a ping, because firewalls silently drop a connection that stays idle. The replication lane
    /// is closed if nothing arrives within [`CONTROL_TIMEOUT`]. Its receiver reports progress during a
    /// long append, except in builds before cluster version 5.
    pub(crate) fn send_keepalive(&self) {
        if self.lane == Lane::Replication
            && self.peer_build.max_cluster_version >= ClusterVersion::V5.to_number()
        {
            tokio::spawn(self.call(Request::Ping, CONTROL_TIMEOUT));
        } else {
            self.send(Request::Ping);
        }
    }

    /// Queues `request` at once, so that calls are sent in order, and returns its future response.
    ///
    /// If nothing at all arrives within `timeout`, the connection is closed: after a partition, a
    /// new connection recovers faster than TCP's retransmission does.
    pub(crate) fn call(
        &self,
        request: Request,
        timeout: Duration,
    ) -> impl Future<Output = Result<Response, PeerError>> + use<> {
        let (sender, receiver) = oneshot::channel();
        let calls = self.calls.clone();
        let deadline = Instant::now() + timeout;
        let mut table = self.calls.table.lock();
        let (id, reply_count) = (table.next_id, table.reply_count);
        let is_queued = self.requests.send((id, request)).is_ok();
        if is_queued {
            table.next_id += 1;
            table.waiting.insert(id, sender);
        }
        async move {
            if !is_queued {
                return Err(PeerError::NotSent(io::ErrorKind::NotConnected.into()));
            }
            if let Ok(reply) = tokio::time::timeout_at(deadline, receiver).await {
                return Ok(reply.map_err(|_| PeerError::NoResponse)??);
            }
            let mut table = calls.table.lock();
            table.waiting.remove(&id);
            if table.reply_count == reply_count {
                calls.timed_out.notify_one();
            }
            Err(PeerError::NoResponse)
        }
    }
}

async fn run_connection(
    link: Link,
    socket: Box<dyn Socket>,
    queue: mpsc::UnboundedReceiver<(u64, Request)>,
    calls: Arc<Calls>,
    endpoint: Arc<Endpoint>,
) {
    let (reader, writer) = tokio::io::split(socket);
    let dispatch = async {
        let mut replies = pin!(link.receive::<Reply>(reader));
        while let Some(mut envelope) = replies.try_next().await? {
            if link.is_from_other_branch(&envelope) {
                // The request may have had an effect.
                let error = Error::outcome_unknown("the peer is in an epoch of another branch");
                envelope.body = Err(error.into());
            }
            if let Err(RequestError::Superseded(recovery)) = &envelope.body {
                crate::minority::record_recovery(&link.context, (**recovery).clone());
            }
            let mut table = calls.table.lock();
            table.reply_count += 1;
            if let Some(sender) = table.waiting.remove(&envelope.id) {
                // The caller may have stopped waiting.
                let _ = sender.send(envelope.body);
            }
        }
        Ok(())
    };
    let result: io::Result<()> = tokio::select! {
        biased;
        result = link.send(writer, queue) => result,
        result = dispatch => result,
        () = endpoint.reset.notified() => Err(io::ErrorKind::TimedOut.into()),
        () = calls.timed_out.notified() => {
            // A silent control lane means that the peer is unreachable, not just busy.
            if link.lane == Lane::Control {
                endpoint.reset.notify_waiters();
            }
            Err(io::ErrorKind::TimedOut.into())
        }
    };
    calls.table.lock().waiting.clear();
    if let Err(error) = result {
        tracing::debug!(%error, peer = link.peer, lane = ?link.lane, "peer connection failed");
    }
}
