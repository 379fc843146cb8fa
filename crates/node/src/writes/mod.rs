//! The path of every write: validation, encoding, the log and the new token.

mod commands;

use std::time::{Duration, Instant};

use bytes::Bytes;
use smallvec::SmallVec;
use tidegate_core::limits::DEFAULT_WRITE_TIMEOUT_MS;
use tidegate_core::validation::{parse_request_id, parse_timeout, parse_token};
use tidegate_core::{Error, ErrorCode, Result, RowKey, SessionToken, Timestamp};
use tidegate_proto::{WriteOperation, WriteResponse};

use crate::LogNode;
use crate::gate::GateSource;

/// The most writes that wait for backpressure to end. A bulk load with a few requests in flight is
/// slowed down without errors; beyond this number, writes get `OVERLOADED` at once.
pub(crate) const MAX_THROTTLED_WRITES: usize = 64;
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// A write that can be encoded as a log command.
pub trait LogWrite: WriteOperation {
    /// Checks everything that does not depend on stored state, and returns the encoded command.
    fn encode_command(&self, request_id: Option<[u8; 16]>) -> Result<Vec<u8>>;

    /// Returns the keys of the last rows that the write upserts, for the session's token.
    fn get_own_rows(&self) -> SmallVec<[RowKey; 2]> {
        SmallVec::new()
    }
}

/// A validated and encoded write. It is much smaller than the future of a whole request, which
/// matters because thousands of writes wait for their commits at once.
pub struct PreparedWrite {
    command: Bytes,
    sent_token: Option<SessionToken>,
    own_rows: SmallVec<[RowKey; 2]>,
    deadline: Instant,
}

impl PreparedWrite {
    /// Checks everything about `request` that does not depend on stored state.
    pub fn new(mut request: impl LogWrite) -> Result<Self> {
        let options = request.get_options_mut();
        let sent_token = parse_token(&options.token)?;
        let request_id = (!options.request_id.is_empty())
            .then(|| parse_request_id(&options.request_id))
            .transpose()?;
        let timeout = parse_timeout(options.timeout_ms.unwrap_or(DEFAULT_WRITE_TIMEOUT_MS))?;
        Ok(Self {
            deadline: Instant::now() + timeout,
            command: (request.encode_command(request_id.map(|id| id.into_bytes()))?).into(),
            sent_token,
            own_rows: request.get_own_rows(),
        })
    }
}

impl LogNode {
    pub(crate) async fn commit<W: LogWrite>(&self, request: W) -> Result<WriteResponse> {
        self.commit_prepared(&mut PreparedWrite::new(request)?)
            .await
    }

    /// Commits a write, and takes its token. It returns after a quorum has flushed it to disk.
    pub async fn commit_prepared(&self, write: &mut PreparedWrite) -> Result<WriteResponse> {
        let commit_timestamp = self.propose_with_backpressure(write).await?;
        let identity = self.replica.log.get_cluster_identity().ok_or_else(|| {
            Error::outcome_unknown("this node left the cluster while the write was in progress")
        })?;
        let mut token = SessionToken::extend(write.sent_token.take(), identity, commit_timestamp);
        token.record_write(commit_timestamp, write.own_rows.iter().copied());
        Ok(WriteResponse {
            commit_timestamp: commit_timestamp.0,
            token: token.encode(),
        })
    }

    async fn propose_with_backpressure(&self, write: &PreparedWrite) -> Result<Timestamp> {
        let (command, token, deadline) =
            (&write.command, write.sent_token.as_ref(), write.deadline);
        let mut permit = None;
        loop {
            let refusal = match token.map_or(Ok(()), |token| self.replica.check_token(token)) {
                Ok(()) => match self.replica.log.propose(command.clone(), deadline).await {
                    Err(error) if error.code == ErrorCode::Overloaded => error,
                    result => return result,
                },
                Err(error) if error.code == ErrorCode::NotReady => {
                    Error::unavailable(error.message)
                }
                Err(error) => return Err(error),
            };
            permit = permit.or_else(|| self.throttled_writes.try_acquire());
            // A proposal right before the deadline would turn a refusal into an unknown outcome.
            if permit.is_none() || Instant::now() + 5 * RETRY_INTERVAL > deadline {
                return Err(refusal);
            }
            Box::pin(tokio::time::sleep(RETRY_INTERVAL)).await;
        }
    }
}
