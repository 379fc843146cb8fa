//! The path of every write: validation, encoding, the log and the new token.

mod admission;
mod commands;
mod creation;
mod framed;
mod rounding;
mod rows;
mod staging;
mod tenants;

use std::time::{Duration, Instant};

use bytes::Bytes;
use smallvec::SmallVec;
use tidegate_core::command::{CommandOutcome, Operation};
use tidegate_core::limits::DEFAULT_WRITE_TIMEOUT_MS;
use tidegate_core::validation::{parse_request_id, parse_timeout};
use tidegate_core::{
    ClusterVersion, Command, Error, ErrorCode, Result, RowKey, SessionToken, Timestamp,
};
use tidegate_log::{Preconditions, may_grow_data};
use tidegate_proto::{WriteOperation, WriteRequest, WriteResponse};
use tidegate_store::{RequestState, Snapshot};
use tokio::time::sleep;

pub(crate) use self::admission::WriteAdmission;
use self::rows::{EncodedRows, encode_rows};
use crate::LogNode;
use crate::gate::GateSource;
use crate::space::ShardMemoryReservation;

/// The most writes that wait for backpressure to end. A bulk load with a few requests in flight is
/// slowed down without errors; beyond this number, writes get `OVERLOADED` at once.
pub(crate) const MAX_THROTTLED_WRITES: usize = 64;
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// A write that has waited is not proposed with less time left, which would turn a refusal into an
/// unknown outcome.
const MIN_PROPOSAL_TIMEOUT: Duration = Duration::from_millis(100);
const LARGE_COMMAND_BYTES: usize = 64 << 10;

/// What delays a command.
#[derive(Clone, Copy, PartialEq)]
enum Backpressure {
    /// The log's queue.
    Log,
    /// That queue, and the backlog of the collection's indexes.
    Indexes,
}

/// A write of anything but rows, which can be encoded as a log command.
pub trait LogWrite: WriteOperation {
    /// Checks everything that does not depend on stored state, and returns the encoded command.
    fn encode_command(&self, request_id: Option<[u8; 16]>) -> Result<Vec<u8>>;

    /// Returns what the leader must check besides the token, or `None` if it checks not even that.
    fn get_preconditions(&self) -> Option<Preconditions> {
        Some(Preconditions::default())
    }

    /// Returns whether the command waits while the indexes are behind.
    fn may_affect_indexes(&self) -> bool {
        true
    }
}

/// A validated and encoded write.
struct PreparedWrite {
    command: Bytes,
    /// Present if `command` has rounded vectors.
    unrounded_command: Option<Bytes>,
    request_id: Option<[u8; 16]>,
    sent_token: Option<SessionToken>,
    preconditions: Option<Box<Preconditions>>,
    own_rows: SmallVec<[RowKey; 2]>,
    deadline: Instant,
    may_be_bulk: bool,
    backpressure: Backpressure,
}

impl PreparedWrite {
    /// Checks everything about `request` that does not depend on stored state.
    fn new(request: &mut impl LogWrite, now: Instant) -> Result<Self> {
        let preconditions = request.get_preconditions();
        let mut write = Self::build(request, now, preconditions, |request, request_id| {
            request.encode_command(request_id).map(EncodedRows::from)
        })?;
        if !request.may_affect_indexes() {
            write.backpressure = Backpressure::Log;
        }
        Ok(write)
    }

    /// Does the same for a write of rows, and translates it for the catalog of `snapshot`.
    fn from_rows(request: &mut WriteRequest, now: Instant, snapshot: &Snapshot) -> Result<Self> {
        let preconditions = request.read_watermark.map(|watermark| Preconditions {
            read_watermark: Some(Timestamp(watermark)),
            ..Preconditions::default()
        });
        Self::build(request, now, preconditions, |request, request_id| {
            encode_rows(request, request_id, snapshot)
        })
    }

    fn build<W: WriteOperation>(
        request: &mut W,
        now: Instant,
        preconditions: Option<Preconditions>,
        encode: impl FnOnce(&W, Option<[u8; 16]>) -> Result<EncodedRows>,
    ) -> Result<Self> {
        let options = request.get_options_mut();
        let sent_token = options.parse_tokens()?;
        let request_id = (!options.request_id.is_empty())
            .then(|| parse_request_id(&options.request_id))
            .transpose()?
            .map(|id| id.into_bytes());
        let timeout = parse_timeout(options.timeout_ms.unwrap_or(DEFAULT_WRITE_TIMEOUT_MS))?;
        let mut preconditions = preconditions.map(Box::new);
        if let Some((preconditions, token)) = preconditions.as_mut().zip(sent_token.as_ref()) {
            preconditions.require_token(token)?;
        }
        let encoded = encode(request, request_id)?;
        request.check_request_id()?;
        Ok(Self {
            preconditions: preconditions.filter(|checks| **checks != Preconditions::default()),
            deadline: now + timeout,
            command: encoded.command.into(),
            unrounded_command: None,
            request_id,
            sent_token,
            own_rows: encoded.own_rows,
            may_be_bulk: encoded.may_be_bulk,
            backpressure: Backpressure::Indexes,
        })
    }
}

impl LogNode {
    pub(crate) async fn commit<W: LogWrite>(&self, mut request: W) -> Result<WriteResponse> {
        let write = PreparedWrite::new(&mut request, Instant::now())?;
        self.commit_encoded(write).await
    }

    async fn commit_encoded(&self, mut write: PreparedWrite) -> Result<WriteResponse> {
        if write.command.len() > LARGE_COMMAND_BYTES {
            // The first poll may run on a thread of idle priority, which must take no lock of the log.
            tokio::task::yield_now().await;
        }
        self.resolve_required_version(&write).await?;
        write.round_vectors(&self.replica.store.pin_latest());
        self.commit_prepared(write).await
    }

    /// Waits for the cluster's version if the one that this node knows would refuse `write`.
    /// [`Self::commit_rows`] does that for a costly write.
    async fn resolve_required_version(&self, write: &PreparedWrite) -> Result<()> {
        let log = &self.replica.log;
        let version = log.get_cluster_version();
        if version < ClusterVersion::CURRENT
            && !write.may_be_bulk
            && version
                < Command::decode(&write.command)?
                    .operation
                    .get_required_version()
                    .max(ClusterVersion::OLDEST_ACTIVE)
        {
            log.resolve_cluster_version(write.deadline).await?;
        }
        Ok(())
    }

    /// Commits a write. It returns after a quorum has flushed it to disk.
    async fn commit_prepared(&self, mut write: PreparedWrite) -> Result<WriteResponse> {
        let outcome = loop {
            let outcome = self.admit_and_propose(&write).await;
            if !write.undo_refused_rounding(&outcome) {
                break outcome;
            }
        };
        let outcome = match outcome {
            // A lack of space can outlast the `request_id`, and a repeat needs none.
            Err(error) if error.code == ErrorCode::Overloaded && self.is_repeat(&write) => {
                Box::pin(self.fetch_first_result(&write)).await
            }
            outcome => outcome,
        };
        self.build_write_response(write, outcome)
    }

    async fn admit_and_propose(&self, write: &PreparedWrite) -> Result<CommandOutcome> {
        self.check_space(&write.command)?;
        if write.may_be_bulk {
            // Boxed, so that the future of a single-row write stays small.
            return Box::pin(self.commit_rows(write)).await;
        }
        let _reservation = self.reserve_shard_memory(write, 0).await?;
        let command = match Command::is_plain_write(&write.command) {
            true => &write.command,
            false => &self.encode_for_cluster(&Command::decode(&write.command)?),
        };
        self.propose_with_backpressure(command, write, write.backpressure)
            .await
    }

    /// Returns `command` in the newest encoding that every replica has.
    fn encode_for_cluster(&self, command: &Command<'_>) -> Bytes {
        let version = self.replica.log.get_cluster_version();
        command.encode_at_version(version).into()
    }

    /// Returns whether this node knows that the log has decided an earlier copy of `write`.
    fn is_repeat(&self, write: &PreparedWrite) -> bool {
        write
            .request_id
            .is_some_and(|id| self.replica.log.has_result(id))
    }

    /// Returns the first result of `write` without logging its rows. If it has none,
    /// `FAILED_PRECONDITION` becomes its first result, or `NOT_FOUND` if its collection is absent.
    async fn fetch_first_result(&self, write: &PreparedWrite) -> Result<CommandOutcome> {
        let query = Command::decode(&write.command)?.to_outcome_query();
        let has_collection = !query.collection.is_empty();
        let query = query.encode().into();
        let result = self.propose_with_backpressure(&query, write, Backpressure::Log);
        result.await.map_err(|mut error| {
            if error.code == ErrorCode::FailedPrecondition
                || (error.code == ErrorCode::NotFound && !has_collection)
            {
                // The store's message describes the condition or the collection of the query.
                error.message = "an earlier write with this request_id was refused, and a repeat \
                                 returns the first result"
                    .into();
            }
            error
        })
    }

    /// Waits until the store has applied every write that was acknowledged before the call.
    /// Returns `UNAVAILABLE` shortly before `deadline`, or as soon as the node is cut off.
    async fn wait_for_acknowledged_writes(&self, deadline: Instant) -> Result<()> {
        let (log, store) = (&self.replica.log, &self.replica.store);
        let catch_up = async {
            let timestamp = log.confirm_commit_timestamp(deadline).await?;
            while store.get_applied_timestamp() < timestamp {
                sleep(RETRY_INTERVAL).await;
            }
            Result::<()>::Ok(())
        };
        let timeout = async {
            sleep(RETRY_INTERVAL).await;
            while !log.is_cut_off() && Instant::now() + MIN_PROPOSAL_TIMEOUT <= deadline {
                sleep(RETRY_INTERVAL).await;
            }
        };
        let is_current = tokio::select! {
            biased;
            result = catch_up => result.is_ok(),
            () = timeout => false,
        };
        is_current.then_some(()).ok_or_else(|| {
            Error::unavailable(
                "this node is not up to date, so it cannot check the write against earlier ones",
            )
        })
    }

    /// Returns `refusal`, that of the token of `write`, unless an earlier copy may have applied.
    ///
    /// The refusal is not logged, so that the caller can send the `request_id` again in a new session.
    async fn convert_token_refusal(&self, write: &PreparedWrite, refusal: Error) -> Error {
        let Some(request_id) = write.request_id else {
            return refusal;
        };
        if let Err(error) = self.wait_for_acknowledged_writes(write.deadline).await {
            return error;
        }
        match self.replica.store.get_request_state(request_id) {
            RequestState::New => refusal,
            RequestState::Decided(_) => Error::outcome_unknown(format!(
                "the log has a result for this request_id; repeat the write without its token to get \
                 it, because the token is invalid: {}",
                refusal.message
            )),
            RequestState::Expired => Error::new(
                ErrorCode::RequestExpired,
                format!(
                    "request_id has expired, and the token is invalid: {}",
                    refusal.message
                ),
            ),
        }
    }

    fn build_write_response(
        &self,
        write: PreparedWrite,
        outcome: Result<CommandOutcome>,
    ) -> Result<WriteResponse> {
        let (outcome, token) = self.attach_write_token(write, outcome)?;
        Ok(WriteResponse {
            commit_timestamp: outcome.timestamp.0,
            token: token.encode(),
            deleted_count: outcome.deleted_count.map(u64::from),
            key: String::new(),
        })
    }

    /// Adds the session's new token to the `outcome` of `write`.
    #[inline]
    fn attach_write_token(
        &self,
        write: PreparedWrite,
        outcome: Result<CommandOutcome>,
    ) -> Result<(CommandOutcome, SessionToken)> {
        let outcome = match outcome {
            Ok(outcome) => outcome,
            Err(error) => return Err(self.attach_refusal_token(error, write.sent_token)),
        };
        let commit_timestamp = outcome.timestamp;
        let mut token = self
            .extend_token(write.sent_token, commit_timestamp)
            .map_err(|error| {
                Error::outcome_unknown(format!(
                    "the cluster changed while the write was in progress: {}",
                    error.message
                ))
            })?;
        token.record_write(commit_timestamp, write.own_rows.iter().copied());
        Ok((outcome, token))
    }

    /// Gives a refusal that the log decided a token that covers its watermark.
    fn attach_refusal_token(&self, mut error: Error, sent_token: Option<SessionToken>) -> Error {
        if let Some(watermark) = error.watermark.filter(|_| !error.code.is_retryable()) {
            match self.extend_token(sent_token, watermark.0) {
                Ok(token) => error.token = Some(token.encode()),
                Err(cause) if cause.code == ErrorCode::InvalidToken => return cause,
                Err(cause) => return Error::unavailable(cause.message),
            }
        }
        error
    }

    /// Returns a token that covers `sent` and the result of a write at `timestamp`.
    ///
    /// A forced recovery may have lost the writes of `sent` since it was checked, and a token of
    /// the new epoch would hide that.
    fn extend_token(
        &self,
        sent: Option<SessionToken>,
        timestamp: Timestamp,
    ) -> Result<SessionToken> {
        let log = &self.replica.log;
        let term = log
            .get_write_term()
            .ok_or_else(|| Error::unavailable("this node belongs to no cluster"))?;
        if let Some(sent) = sent
            .as_ref()
            .filter(|sent| sent.get_identity() != term.identity)
        {
            // Only a node that has applied the start of the epoch knows what it recovered.
            log.check_token(term, Timestamp::ZERO)?;
            self.replica.check_token(sent)?;
        }
        Ok(SessionToken::extend(sent, term, timestamp))
    }

    /// Returns `OVERLOADED` if too many replicas' indexes are behind, unless this replica's own show
    /// that other collections are the cause.
    fn check_index_backlog<'a>(
        &self,
        get_collection: impl FnOnce() -> Result<&'a str>,
    ) -> Result<()> {
        let Err(error) = self.replica.log.check_index_backlog() else {
            return Ok(());
        };
        let lagging = self.lagging_collections.load();
        let snapshot = self.replica.store.pin_latest();
        if lagging.is_empty() || lagging.contains(snapshot.resolve_alias(get_collection()?)) {
            return Err(error);
        }
        Ok(())
    }

    /// Returns whether `write` may delete a damaged row for which the indexes wait. Their backlog
    /// must not delay it then.
    fn may_unblock_indexes(&self, write: &PreparedWrite) -> bool {
        self.replica.store.is_waiting_for_repair() && !may_grow_data(&write.command)
    }

    /// Waits until the index nodes have memory for `write`, which updates stored rows of
    /// `updated_bytes`. A lagging copy makes this wait long, so it precedes the permits that deletes need.
    async fn reserve_shard_memory(
        &self,
        write: &PreparedWrite,
        updated_bytes: usize,
    ) -> Result<Option<ShardMemoryReservation<'_>>> {
        let mut permit = None;
        loop {
            let refusal = match self.try_reserve_shard_memory(&write.command, updated_bytes) {
                Ok(reservation) => return Ok(reservation),
                Err(refusal) => refusal,
            };
            permit = permit.or_else(|| self.shard_memory_waiters.try_acquire());
            // A wait that cannot succeed would only block the other requests of the write's stream.
            if permit.is_none()
                || !self.may_gain_shard_memory(write.command.len() + updated_bytes)
                || Instant::now() + MIN_PROPOSAL_TIMEOUT > write.deadline
                || self.is_repeat(write)
            {
                return Err(refusal);
            }
            Box::pin(sleep(RETRY_INTERVAL)).await;
            self.check_space(&write.command)?;
        }
    }

    /// Returns the `preconditions` of `write` for its `command`, unless that is an earlier step.
    async fn prepare_preconditions(
        &self,
        preconditions: &Preconditions,
        command: &Bytes,
        write: &PreparedWrite,
    ) -> Result<Option<Box<Preconditions>>> {
        let command = Command::decode(command)?;
        if command.is_staged_step() {
            return Ok(None);
        }
        let mut preconditions = Box::new(preconditions.clone());
        if let Some(watermark) = preconditions.read_watermark {
            if matches!(command.operation, Operation::Staged(_)) {
                preconditions.add_staged_upserts(&Command::decode(&write.command)?);
            }
            let test = (self.replica.log).advance_read_watermark(write.command.clone(), watermark);
            preconditions.read_watermark = Some(test.await);
        }
        Ok(Some(preconditions))
    }

    /// Submits `command`, which is `write` or one of its steps.
    async fn submit_command(
        &self,
        command: &Bytes,
        write: &PreparedWrite,
    ) -> Result<CommandOutcome> {
        let preconditions = match &write.preconditions {
            Some(checks) => Box::pin(self.prepare_preconditions(checks, command, write)).await?,
            None => None,
        };
        let (log, preconditions) = (&self.replica.log, preconditions.as_deref());
        log.submit_checked_write(command.clone(), preconditions, write.deadline)
            .await
    }

    async fn propose_with_backpressure(
        &self,
        command: &Bytes,
        write: &PreparedWrite,
        backpressure: Backpressure,
    ) -> Result<CommandOutcome> {
        let (token, deadline) = (write.sent_token.as_ref(), write.deadline);
        let propose = || async {
            if backpressure == Backpressure::Indexes && !self.may_unblock_indexes(write) {
                self.check_index_backlog(|| Ok(Command::decode(command)?.collection))?;
            }
            self.submit_command(command, write).await
        };
        let mut permit = None;
        loop {
            let refusal = match token.map_or(Ok(()), |token| self.replica.check_token(token)) {
                Ok(()) => match propose().await {
                    Err(error) if error.code == ErrorCode::Overloaded => error,
                    Err(error) if error.code == ErrorCode::InvalidToken => {
                        return Err(Box::pin(self.convert_token_refusal(write, error)).await);
                    }
                    result => return result,
                },
                Err(error) if error.code == ErrorCode::NotReady => {
                    Error::unavailable(error.message)
                }
                Err(error) => return Err(Box::pin(self.convert_token_refusal(write, error)).await),
            };
            permit = permit.or_else(|| self.throttled_writes.try_acquire());
            if permit.is_none() || Instant::now() + MIN_PROPOSAL_TIMEOUT > deadline {
                return Err(refusal);
            }
            Box::pin(sleep(RETRY_INTERVAL)).await;
        }
    }
}
