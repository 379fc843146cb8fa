//! The path of every read: validation, the gate, execution and the receipt.

mod collections;
mod execution;
mod framed;
mod rows;
mod search;

use std::sync::Arc;

use prost::Message;
use smallvec::SmallVec;
use tidegate_core::limits::{MAX_OWN_ROWS, MAX_RESPONSE_BYTES};
use tidegate_core::preemption::yield_thread;
use tidegate_core::{ClusterIdentity, Error, ErrorCode, Result, RowKey, SessionToken, Watermark};
use tidegate_filter::Filter;
use tidegate_index::{ReadTarget, ReadView};
use tidegate_proto::{ReadOperation, ReadReceipt};

pub(crate) use self::execution::{Read, execute_read};
pub(crate) use self::framed::{FramedSearch, execute_search, start_searches};
pub(crate) use self::rows::copy_row;
pub(crate) use self::search::{
    Hits, MAX_INLINE_SEARCHES, SearchRead, copy_hits, find_hits, select_target, write_hits,
};
use crate::executor::{Executor, ReadSchedule, ViewCache, ViewOrigin, end_cheap_time_slice};
use crate::gate::{GateOutcome, ReadRequirements};
use crate::reader::Reader;
use crate::{LogNode, ResponseCharge};

/// A read that can be answered from a view.
pub trait LocalRead: ReadOperation + Message {
    /// The parsed parts of the request, such as its filter.
    type Parsed: Send + Sync + 'static;

    /// Checks everything that does not depend on stored state.
    fn parse(&self) -> Result<Self::Parsed>;

    /// Returns the indexes that the read uses.
    fn get_target(&self, parsed: &Self::Parsed) -> ReadTarget<'_>;

    /// Returns whether the read would delay the other requests of an I/O thread.
    fn is_expensive(&self, parsed: &Self::Parsed, view: &ReadView) -> bool;

    /// Builds the response, without its receipt. `own_rows` are the rows that the token names.
    fn execute(
        &self,
        parsed: &Self::Parsed,
        view: &ReadView,
        own_rows: &[RowKey],
    ) -> Result<Self::Response>;
}

/// A response is charged, and its read can be preempted, each time that it grows by this size.
/// Copying that much takes too long for a batch.
const RESPONSE_STEP_BYTES: usize = 1 << 20;

/// Counts the payload of a response, so that no request can exhaust the node's memory.
#[derive(Default)]
pub(crate) struct ResponseSize {
    byte_count: usize,
    /// One for each [`RESPONSE_STEP_BYTES`] so far.
    charges: Vec<Option<ResponseCharge>>,
}

impl ResponseSize {
    fn add(&mut self, byte_count: usize) -> Result<()> {
        self.byte_count += byte_count;
        if self.byte_count > MAX_RESPONSE_BYTES {
            return Err(Error::response_too_large());
        }
        if self.byte_count / RESPONSE_STEP_BYTES > self.charges.len() {
            self.charges
                .push(ResponseCharge::admit(RESPONSE_STEP_BYTES)?);
            end_cheap_time_slice();
            yield_thread()?;
        }
        Ok(())
    }
}

/// Parses a `filter`. Empty text stands for no filter.
pub(crate) fn parse_filter(json: &str) -> Result<Option<Filter>> {
    (!json.is_empty()).then(|| Filter::parse(json)).transpose()
}

/// Returns the keys of the rows that the token of `requirements` names.
pub(crate) fn collect_own_rows(
    requirements: &ReadRequirements,
) -> SmallVec<[RowKey; MAX_OWN_ROWS]> {
    (requirements.token.iter())
        .flat_map(SessionToken::iter_own_rows)
        .collect()
}

/// A client's read, which the local indexes answer or, if they lag, another replica.
pub(crate) struct ClientRead<R: LocalRead> {
    node: Arc<LogNode>,
    request: R,
    parsed: R::Parsed,
    requirements: ReadRequirements,
}

impl<R: LocalRead> ClientRead<R> {
    pub(crate) fn new(node: &Arc<LogNode>, mut request: R) -> Result<Self> {
        Ok(Self {
            node: Arc::clone(node),
            requirements: ReadRequirements::parse(request.get_options_mut())?,
            parsed: request.parse()?,
            request,
        })
    }

    /// Returns the cluster and the epoch for the receipt of an answer from `view`.
    fn get_identity(&self, view: &ReadView) -> Result<ClusterIdentity> {
        let identity = self.node.replica.log.get_cluster_identity();
        identity.ok_or_else(|| build_no_cluster_error(view.get_watermark()))
    }
}

impl<R: LocalRead> Read for ClientRead<R> {
    type Response = R::Response;

    fn get_executor(&self) -> &Arc<Executor> {
        &self.node.reader.executor
    }

    fn get_schedule(&self) -> ReadSchedule {
        let collection = self.request.get_target(&self.parsed).get_collection_name();
        ReadSchedule {
            is_bulk: false,
            deadline: self.requirements.get_deadline().into_std(),
            is_deadline_strict: self.requirements.is_deadline_strict,
            collection_hash: RowKey::from_id(collection).0,
            request_bytes: self.request.encoded_len(),
        }
    }

    fn try_open_view(&self, views: &mut ViewCache) -> Result<Option<Arc<ReadView>>> {
        let (replica, target) = (&self.node.replica, self.request.get_target(&self.parsed));
        let open_view = |minimum| {
            let origin = ViewOrigin {
                identity: replica.log.get_cluster_identity(),
                shard: None,
            };
            let is_accepted = |watermark: Watermark| watermark.covers(minimum);
            let open = || replica.engine.open_view(target, minimum);
            let view = views.get_or_open(origin, target, is_accepted, open);
            let view = view.map_err(|lag| lag.watermark)?;
            let watermark = view.get_watermark();
            Ok((view, watermark))
        };
        let admitted = (self.node.reader.gate).try_admit(&self.requirements, open_view)?;
        Ok(admitted.map(|(view, _)| view))
    }

    fn wait_for_view(&self) -> impl Future<Output = Result<GateOutcome<ReadView, R::Response>>> {
        let (reader, target) = (&self.node.reader, self.request.get_target(&self.parsed));
        let forward = |timeout| reader.forwarder.forward(self.request.clone(), timeout);
        reader.gate.admit(&self.requirements, target, forward)
    }

    fn is_expensive(&self, view: &ReadView) -> bool {
        self.request.is_expensive(&self.parsed, view)
    }

    fn build_response(&self, view: &ReadView) -> Result<R::Response> {
        let own_rows = collect_own_rows(&self.requirements);
        let result = self.request.execute(&self.parsed, view, &own_rows);
        let (sent, identity) = (self.requirements.token.clone(), self.get_identity(view)?);
        (self.node.reader).attach_receipt::<R>(result, sent, identity, view.get_watermark())
    }
}

/// Returns a response that other nodes have produced, unless too many bytes wait to be sent.
pub(crate) fn admit_response<Response: Message>(response: Response) -> Result<Response> {
    ResponseCharge::admit(response.encoded_len()).map(|_| response)
}

pub(crate) fn build_no_cluster_error(watermark: Watermark) -> Error {
    let message = "this node does not belong to a cluster yet";
    Error::new(ErrorCode::NotReady, message).with_watermark(watermark)
}

impl<S> Reader<S> {
    /// Marks `result` as the answer at `watermark`, with a token that covers that and `sent`.
    pub(crate) fn attach_receipt<R: ReadOperation>(
        &self,
        result: Result<R::Response>,
        sent: Option<SessionToken>,
        identity: ClusterIdentity,
        watermark: Watermark,
    ) -> Result<R::Response> {
        let token = SessionToken::extend(sent, identity, watermark.0).encode();
        match result {
            Ok(mut response) => {
                *R::get_receipt_mut(&mut response) = ReadReceipt {
                    watermark: watermark.to_u64(),
                    token,
                    served_by: self.node_id.clone(),
                };
                Ok(response)
            }
            Err(error) => Err(attach_token(error, token, watermark)),
        }
    }
}

/// An error that is not retryable is an answer from the snapshot too, so the session must cover it.
pub(crate) fn attach_token(error: Error, token: String, watermark: Watermark) -> Error {
    if error.code.is_retryable() {
        return error;
    }
    Error {
        token: Some(token),
        ..error.with_watermark(watermark)
    }
}
