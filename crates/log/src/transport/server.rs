//! Serves the requests on one incoming connection.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use tokio_util::io::InspectReader;
use tokio_util::sync::DropGuard;

use super::client::{CONTROL_TIMEOUT, Reply, UNTRACKED_ID};
use super::link::{self, HANDSHAKE_TIMEOUT, Link};
use super::message::{Envelope, Lane, Request, RequestError, Response};
use super::tls::PeerTls;
use crate::context::Context;
use crate::host::Socket;
use crate::replication::{RelayFetcher, assemble_append, receive_fragment};
use crate::service;

/// The most appends that wait for their entries at once.
const MAX_INCOMPLETE_APPENDS: usize = 16;
const PROGRESS_INTERVAL: Duration = CONTROL_TIMEOUT.checked_div(6).unwrap();

/// Shows the sender of entries that its connection works while its pings wait behind an append.
/// See [`super::Connection::send_keepalive`].
struct ProgressReporter<'a> {
    lane: Lane,
    reply_sender: &'a mpsc::UnboundedSender<(u64, Reply)>,
    reported_at: Mutex<Instant>,
}

impl ProgressReporter<'_> {
    fn report_progress(&self) {
        let mut reported_at = self.reported_at.lock();
        if self.lane == Lane::Replication && reported_at.elapsed() >= PROGRESS_INTERVAL {
            *reported_at = Instant::now();
            drop(self.reply_sender.send((UNTRACKED_ID, Ok(Response::Done))));
        }
    }

    /// Reports progress until `operation` ends, which may keep this node from reading the connection.
    async fn report_during<T>(&self, operation: impl Future<Output = T>) -> T {
        let mut operation = pin!(operation);
        loop {
            tokio::select! {
                biased;
                output = &mut operation => return output,
                () = sleep(PROGRESS_INTERVAL) => self.report_progress(),
            }
        }
    }
}

/// Serves `stream`, which comes from `address`, until the peer closes it. `handshake` is dropped
/// when the handshake ends, and cancelling its token ends the handshake.
pub(crate) async fn serve(
    context: Arc<Context>,
    stream: Box<dyn Socket>,
    address: Option<SocketAddr>,
    handshake: DropGuard,
) {
    let accepted = tokio::time::timeout(HANDSHAKE_TIMEOUT, accept(context, stream));
    let Some(accepted) = handshake.token().run_until_cancelled(accepted).await else {
        return;
    };
    drop(handshake);
    match accepted.unwrap_or_else(|elapsed| Err(elapsed.into())) {
        Ok((link, socket)) => {
            let runtime = link.context.get_runtimes().get_for_lane(link.lane).clone();
            runtime.spawn(async move {
                if let Err(error) = serve_requests(&link, socket).await {
                    tracing::debug!(%error, peer = link.peer, "peer connection failed");
                }
                link.context.detector.record_closed_connection(link.peer);
            });
        }
        Err(error) => tracing::debug!(%error, ?address, "refused a peer connection"),
    }
}

/// Reads the preamble of `stream`, and completes the handshake of `tls`.
pub(super) async fn accept_socket(
    tls: Option<&PeerTls>,
    mut stream: Box<dyn Socket>,
) -> io::Result<Box<dyn Socket>> {
    let _preamble = stream.read_u8().await?;
    Ok(match tls {
        Some(tls) => Box::new(tls.accept(stream).await?),
        None => stream,
    })
}

async fn accept(
    context: Arc<Context>,
    stream: Box<dyn Socket>,
) -> io::Result<(Link, Box<dyn Socket>)> {
    let mut socket = accept_socket(context.tls.as_ref(), stream).await?;
    let (greeting, peer_build, cluster_id) = link::read_greeting(&mut socket, &context).await?;
    link::write_greeting(&mut socket, &context, greeting.lane).await?;
    link::check_peer_build(&context, &peer_build)?;
    let is_own_cluster = cluster_id.is_some() && cluster_id == context.identity.get_cluster_id();
    context
        .callers
        .lock()
        .record_caller(greeting.url, is_own_cluster);
    let link = Link {
        context,
        peer: greeting.replica,
        peer_build,
        lane: greeting.lane,
        is_receiving_log: matches!(greeting.lane, Lane::Replication | Lane::Fragments),
    };
    Ok((link, socket))
}

async fn serve_requests(link: &Link, socket: Box<dyn Socket>) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(socket);
    let (reply_sender, reply_queue) = mpsc::unbounded_channel();
    let fetcher = RelayFetcher::default();
    let progress = ProgressReporter {
        lane: link.lane,
        reply_sender: &reply_sender,
        reported_at: Mutex::new(Instant::now()),
    };
    let reader = InspectReader::new(reader, |_| progress.report_progress());
    let dispatch = async {
        let requests = link
            .receive::<Request>(reader)
            .try_filter_map(|envelope| std::future::ready(Ok(intercept_request(link, envelope))))
            .map_ok(|envelope| complete_append(link, &fetcher, &progress, envelope).map(Ok))
            .try_buffered(MAX_INCOMPLETE_APPENDS);
        let mut requests = pin!(requests);
        let mut running = FuturesUnordered::new();
        loop {
            let reply = tokio::select! {
                biased;
                Some(reply) = running.next() => reply,
                request = requests.next() => {
                    let Some(envelope) = request.transpose()? else {
                        return Ok(());
                    };
                    // The first poll hands the request to Raft. Doing it here, exempt from the
                    // scheduler's budget, keeps pipelined entries in order.
                    let mut handler = Box::pin(handle_envelope(link, envelope));
                    match tokio::task::unconstrained(&mut handler).now_or_never() {
                        Some(reply) => reply,
                        None => {
                            running.push(handler);
                            continue;
                        }
                    }
                }
            };
            reply_sender.send(reply).map_err(io::Error::other)?;
        }
    };
    tokio::select! {
        biased;
        result = dispatch => result,
        result = link.send(writer, reply_queue) => result,
    }
}

/// Does what must not wait behind earlier requests. Returns `envelope` unless it is a fragment.
fn intercept_request(link: &Link, envelope: Envelope<Request>) -> Option<Envelope<Request>> {
    match envelope.body {
        _ if !link.is_from_own_cluster(&envelope) => {}
        Request::Fragment(fragment) => {
            receive_fragment(&link.context, link.peer, fragment);
            return None;
        }
        Request::Append(_) | Request::RelayedAppend(_) | Request::StripedAppend(_) => {
            link.context.detector.record_contact(link.peer);
        }
        Request::Ping => link.context.health.record_ping(link.peer),
        _ => {}
    }
    Some(envelope)
}

/// Gathers the entries of a relayed or striped append. Later requests wait for it, and so stay in order.
async fn complete_append(
    link: &Link,
    fetcher: &RelayFetcher,
    progress: &ProgressReporter<'_>,
    mut envelope: Envelope<Request>,
) -> Envelope<Request> {
    let context = &link.context;
    let completed = match &envelope.body {
        _ if !link.is_from_own_cluster(&envelope) => return envelope,
        Request::RelayedAppend(append) => {
            Box::pin(progress.report_during(fetcher.complete(context, append.clone()))).await
        }
        Request::StripedAppend(append) => {
            Box::pin(progress.report_during(assemble_append(context, link.peer, append))).await
        }
        _ => return envelope,
    };
    if let Ok(request) = completed {
        envelope.body = Request::Append(request);
    }
    envelope
}

async fn handle_envelope(link: &Link, envelope: Envelope<Request>) -> (u64, Reply) {
    if !link.is_from_own_cluster(&envelope)
        && !matches!(
            envelope.body,
            Request::Describe | Request::DescribeWithDetails | Request::JoinAsStandby { .. }
        )
    {
        // A node with no cluster may just have been made a member, so it should ask its seeds.
        link.context.admission_wakeup.notify_one();
        return (envelope.id, Err(RequestError::OtherCluster));
    }
    let sender_epoch = (envelope.branch.as_ref()).map_or(0, |branch| branch.term_epoch);
    if link.is_from_own_cluster(&envelope)
        && let Err(refusal) = link.context.minority.check_sender(sender_epoch)
    {
        return (envelope.id, Err(refusal));
    }
    if link.is_from_other_branch(&envelope) {
        return (envelope.id, Err(RequestError::OtherCluster));
    }
    let reply = service::handle_request(&link.context, envelope.body).await;
    (envelope.id, reply)
}
