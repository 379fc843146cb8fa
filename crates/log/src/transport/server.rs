//! Serves the requests on one incoming connection.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt};
use tokio::io::AsyncReadExt;

use tokio::sync::mpsc;
use tokio_util::sync::DropGuard;

use super::link::{self, HANDSHAKE_TIMEOUT, Link};
use super::message::{Envelope, Lane, Request, RequestError, Response};
use crate::context::Context;
use crate::host::Socket;
use crate::relay::RelayFetcher;
use crate::service;

const MAX_RELAY_FETCHES: usize = 16;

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
            if let Err(error) = serve_requests(&link, socket).await {
                tracing::debug!(%error, peer = link.peer, "peer connection failed");
            }
        }
        Err(error) => tracing::debug!(%error, ?address, "refused a peer connection"),
    }
}

async fn accept(
    context: Arc<Context>,
    mut stream: Box<dyn Socket>,
) -> io::Result<(Link, Box<dyn Socket>)> {
    let _preamble = stream.read_u8().await?;
    let mut socket: Box<dyn Socket> = match &context.tls {
        Some(tls) => Box::new(tls.accept(stream).await?),
        None => stream,
    };
    let (greeting, peer_build) = link::read_greeting(&mut socket, &context).await?;
    link::write_greeting(&mut socket, &context, greeting.lane).await?;
    link::check_peer_build(&context, &peer_build)?;
    context.record_caller(greeting.url);
    let link = Link {
        context,
        peer: greeting.replica,
        peer_build,
        lane: greeting.lane,
        is_receiving_log: greeting.lane == Lane::Replication,
    };
    Ok((link, socket))
}

async fn serve_requests(link: &Link, socket: Box<dyn Socket>) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(socket);
    let (reply_sender, reply_queue) = mpsc::unbounded_channel();
    let fetcher = RelayFetcher::default();
    let dispatch = async {
        let requests = (link.receive::<Request>(reader))
            .map_ok(|envelope| complete_relayed_append(link, &fetcher, envelope).map(Ok))
            .try_buffered(MAX_RELAY_FETCHES);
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

/// Fetches the entries of a relayed append. Later requests wait for it, and so stay in order.
async fn complete_relayed_append(
    link: &Link,
    fetcher: &RelayFetcher,
    mut envelope: Envelope<Request>,
) -> Envelope<Request> {
    if let Request::RelayedAppend(append) = &envelope.body
        && link.is_from_own_cluster(&envelope)
        && let Ok(request) = Box::pin(fetcher.complete(&link.context, append.clone())).await
    {
        envelope.body = Request::Append(request);
    }
    envelope
}

async fn handle_envelope(
    link: &Link,
    envelope: Envelope<Request>,
) -> (u64, Result<Response, RequestError>) {
    if !link.is_from_own_cluster(&envelope) && !matches!(envelope.body, Request::Describe) {
        // A node with no cluster may just have been made a member, so it should ask its seeds.
        link.context.admission_wakeup.notify_one();
        return (envelope.id, Err(RequestError::OtherCluster));
    }
    let reply = service::handle_request(&link.context, envelope.body).await;
    (envelope.id, reply)
}
