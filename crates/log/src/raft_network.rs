//! Implements openraft's network traits on the peer transport.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use futures::stream::{BoxStream, FuturesOrdered};
use futures::{FutureExt, Stream, StreamExt};
use openraft::RaftNetworkFactory;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{
    Backoff, NetBackoff, NetSnapshot, NetStreamAppend, NetTransferLeader, NetVote, RPCOption,
};
use openraft::raft::{
    AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::TIMING_TARGET;
use crate::config::{Member, ReplicaId};
use crate::consensus::check_vote;
use crate::context::Context;
use crate::election::VoteCounter;
use crate::raft_types::{
    AppendRequest, Types, Vote, VoteRequest, VoteResponse, estimate_entry_size,
};
use crate::rejoin::Rejoin;
use crate::state_machine::{Snapshot, SnapshotData};
use crate::transport::{
    CONTROL_TIMEOUT, Connection, Lane, Peer, PeerError, Request, RequestError, Response,
};

/// Long, because an unanswered ping closes a connection that delivers nothing much earlier.
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(60);
/// The unacknowledged bytes that one follower may have.
const WINDOW_BYTES: usize = 32 << 20;
/// Pulled bytes count this many times, so that catching up builds no long queues in the network.
const PULL_WEIGHT: usize = 6;
const REQUEST_OVERHEAD_BYTES: usize = 4096;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(crate) struct NetworkFactory {
    context: Arc<Context>,
    rejoin: Arc<Mutex<Rejoin>>,
    vote_counter: Arc<VoteCounter>,
}

impl NetworkFactory {
    pub(crate) fn new(context: Arc<Context>, rejoin: Arc<Mutex<Rejoin>>) -> Self {
        Self {
            context,
            rejoin,
            vote_counter: Arc::default(),
        }
    }

    fn create_client(&self, target: &Member, append_lane: Lane) -> RaftClient {
        RaftClient {
            factory: self.clone(),
            target: target.clone(),
            append_lane,
        }
    }
}

impl RaftNetworkFactory<Types> for NetworkFactory {
    type Network = RaftClient;

    async fn new_client(&mut self, _: ReplicaId, target: &Member) -> RaftClient {
        self.create_client(target, Lane::Replication)
    }

    async fn new_heartbeat_client(&mut self, _: ReplicaId, target: &Member) -> RaftClient {
        self.create_client(target, Lane::Control)
    }
}

pub(crate) struct RaftClient {
    factory: NetworkFactory,
    target: Member,
    append_lane: Lane,
}

impl RaftClient {
    /// Looks the address up for each call, because a member can move.
    fn get_peer(&self) -> Peer {
        let context = &self.factory.context;
        context
            .get_peer(self.target.replica)
            .unwrap_or_else(|| Peer::from_member(context, &self.target))
    }

    /// Records `error` if it is a failure of the connection that carries entries.
    fn record_failure(&self, error: &PeerError) {
        if self.append_lane == Lane::Replication && !matches!(error, PeerError::Refused(_)) {
            let health = &self.factory.context.health;
            health.record_replication_failure(self.target.replica);
        }
    }

    /// A candidate counts its own vote, so it may campaign only if it could vote for itself.
    async fn request_vote(
        &self,
        request: VoteRequest,
        wrap: fn(VoteRequest) -> Request,
    ) -> Result<VoteResponse, RPCError<Types>> {
        let own_vote = check_vote(&self.factory.context, &self.factory.rejoin, &request);
        if let Some(rejection) = own_vote.map_err(PeerError::from)? {
            return Ok(rejection);
        }
        let connection = self.get_peer().connect(Lane::Control).await?;
        match connection.call(wrap(request), CONTROL_TIMEOUT).await? {
            Response::Vote(response) => Ok(response),
            _ => Err(PeerError::NoResponse.into()),
        }
    }
}

impl From<PeerError> for RPCError<Types> {
    fn from(error: PeerError) -> Self {
        Unreachable::new(&error).into()
    }
}

impl NetBackoff<Types> for RaftClient {
    fn backoff(&self) -> Option<Backoff> {
        Some(Backoff::new(std::iter::repeat(RETRY_INTERVAL)))
    }
}

impl NetVote<Types> for RaftClient {
    async fn vote(
        &mut self,
        request: VoteRequest,
        _: RPCOption,
    ) -> Result<VoteResponse, RPCError<Types>> {
        let vote = request.vote;
        let response = self.request_vote(request, Request::Vote).await?;
        let NetworkFactory {
            context,
            vote_counter,
            ..
        } = &self.factory;
        let voter = self.target.replica;
        if response.vote_granted && !vote_counter.confirm_grant(context, vote, voter).await {
            return Err(PeerError::NoResponse.into());
        }
        Ok(response)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest,
        _: RPCOption,
    ) -> Result<VoteResponse, RPCError<Types>> {
        self.request_vote(request, Request::PreVote).await
    }
}

impl NetTransferLeader<Types> for RaftClient {
    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        let request = Request::TransferLeader(request);
        match self.get_peer().call_control(request).await? {
            Response::TransferLeader(response) => Ok(response),
            _ => Err(PeerError::NoResponse.into()),
        }
    }
}

impl NetSnapshot<Types> for RaftClient {
    type SnapshotData = SnapshotData;

    /// Sends no data: the follower fetches a checkpoint from a replica of its choice, and this
    /// returns once its log reaches the position of `snapshot`.
    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let target = snapshot.meta.last_log_id;
        let wait_for_follower = async {
            loop {
                let request = Request::CatchUp { vote, target };
                let peer = self.get_peer();
                let response = peer.call(Lane::Replication, request, REPLICATION_TIMEOUT);
                match response.await?.into_append_result(vote)? {
                    Ok(_) => return Ok::<_, PeerError>(SnapshotResponse::new(vote)),
                    Err(AppendError::HigherVote(vote)) => return Ok(SnapshotResponse::new(vote)),
                    Err(AppendError::Conflict { .. }) => tokio::time::sleep(RETRY_INTERVAL).await,
                }
            }
        };
        tokio::select! {
            result = wait_for_follower => Ok(result.map_err(RPCError::from)?),
            closed = cancel => Err(closed.into()),
        }
    }
}

type AppendItem = Result<AppendResult<Types>, RPCError<Types>>;

impl NetStreamAppend<Types> for RaftClient {
    fn stream_append<'s, S>(
        &'s mut self,
        input: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, AppendItem>, RPCError<Types>>>
    where
        S: Stream<Item = AppendRequest> + Send + Unpin + 'static,
    {
        async move {
            let connection = self.get_peer().connect(self.append_lane).await;
            let pipeline = Pipeline {
                connection: connection.inspect_err(|error| self.record_failure(error))?,
                client: self,
                deferred: None,
                input,
                is_input_finished: false,
                in_flight: FuturesOrdered::new(),
                in_flight_bytes: 0,
                window_bytes: 1,
            };
            let responses = futures::stream::unfold(pipeline, |mut pipeline| async move {
                Some((pipeline.receive_next().await?, pipeline))
            });
            Ok(responses.boxed())
        }
        .boxed()
    }
}

/// The bytes that a request has taken of the window, its vote, and its response.
type Completion = (usize, Vote, Result<Response, PeerError>);

/// Sends requests without waiting for earlier responses, up to a window.
struct Pipeline<'a, S> {
    client: &'a RaftClient,
    connection: Connection,
    /// A request that only announces a commit, and the time until which it waits for one with
    /// entries to replace it. In a busy cluster that halves the messages.
    deferred: Option<(AppendRequest, Instant)>,
    input: S,
    is_input_finished: bool,
    in_flight: FuturesOrdered<BoxFuture<'static, Completion>>,
    in_flight_bytes: usize,
    /// One request until the first response, so that little is sent to a follower that refuses.
    window_bytes: usize,
}

impl<S> Drop for Pipeline<'_, S> {
    fn drop(&mut self) {
        if self.client.append_lane == Lane::Replication {
            self.client
                .factory
                .context
                .router
                .record_stream_end(self.client.target.replica);
        }
    }
}

impl<S: Stream<Item = AppendRequest> + Unpin> Pipeline<'_, S> {
    async fn receive_next(&mut self) -> Option<AppendItem> {
        loop {
            let can_send = !self.is_input_finished && self.in_flight_bytes < self.window_bytes;
            let deferral_end = self.deferred.as_ref().map(|(_, end)| *end);
            tokio::select! {
                biased;
                Some((size, vote, response)) = self.in_flight.next() => {
                    self.in_flight_bytes -= size;
                    self.window_bytes = WINDOW_BYTES;
                    self.record_response(&response);
                    let result = response.and_then(|response| response.into_append_result(vote));
                    if let Err(error) = &result {
                        self.client.record_failure(error);
                        self.abandon();
                    }
                    return Some(result.map_err(Into::into));
                }
                request = self.input.next(), if can_send => match request {
                    Some(request) => self.send_or_defer(request),
                    None => {
                        self.is_input_finished = true;
                        self.send_deferred();
                    }
                },
                Some(()) = OptionFuture::from(deferral_end.map(sleep_until)) => self.send_deferred(),
                else => return None,
            }
        }
    }

    /// Ends the stream after an error, as openraft requires.
    fn abandon(&mut self) {
        (self.is_input_finished, self.deferred) = (true, None);
        self.in_flight.clear();
    }

    fn record_response(&self, response: &Result<Response, PeerError>) {
        let (router, follower) = (
            &self.client.factory.context.router,
            self.client.target.replica,
        );
        match response {
            _ if self.client.append_lane == Lane::Control => {}
            Ok(Response::Matched(matched)) => {
                router.record_match(follower, *matched, self.in_flight.is_empty())
            }
            Err(PeerError::Refused(RequestError::RelayFailed)) => {
                tracing::debug!(
                    follower,
                    "a follower could not fetch entries from its relay"
                );
                router.record_failed_pull(follower)
            }
            _ => {}
        }
    }

    fn send_or_defer(&mut self, request: AppendRequest) {
        let replaced = self.deferred.take();
        match self.client.factory.context.pacer.get_interval() {
            Some(interval) if request.entries.is_empty() => {
                let end = replaced.map_or_else(|| Instant::now() + interval, |(_, end)| end);
                self.deferred = Some((request, end));
            }
            _ => self.send(request),
        }
    }

    fn send_deferred(&mut self) {
        if let Some((request, _)) = self.deferred.take() {
            self.send(request);
        }
    }

    fn send(&mut self, request: AppendRequest) {
        let entry_bytes: usize = request.entries.iter().map(estimate_entry_size).sum();
        let RaftClient {
            factory,
            target,
            append_lane,
        } = self.client;
        let (context, vote) = (&factory.context, request.vote);
        let (message, timeout) = match append_lane {
            Lane::Control => (Request::Append(request), CONTROL_TIMEOUT),
            _ => (
                context
                    .router
                    .route_append(context, target.replica, request, entry_bytes),
                REPLICATION_TIMEOUT,
            ),
        };
        let weight = if matches!(message, Request::RelayedAppend(_)) {
            PULL_WEIGHT
        } else {
            1
        };
        let size = REQUEST_OVERHEAD_BYTES + weight * entry_bytes;
        self.in_flight_bytes += size;
        let (follower, sent_at) = (target.replica, Instant::now());
        let is_relayed = !matches!(message, Request::Append(_));
        let response = self.connection.call(message, timeout).map(move |response| {
            if entry_bytes > 0 {
                let acknowledge_us = sent_at.elapsed().as_micros();
                tracing::trace!(target: TIMING_TARGET, follower, is_relayed, acknowledge_us);
            }
            (size, vote, response)
        });
        self.in_flight.push_back(response.boxed());
    }
}
