//! The path of every read: validation, the gate, execution and the receipt.

mod collections;
mod execution;
mod framed;
mod rows;
mod search;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use futures::future::BoxFuture;
use prost::Message;
use smallvec::SmallVec;
use tidegate_core::limits::MAX_OWN_ROWS;
use tidegate_core::preemption::yield_thread;
use tidegate_core::{ClusterTerm, Error, ErrorCode, Result, RowKey, SessionToken, Watermark};
use tidegate_filter::Filter;
use tidegate_index::{ReadTarget, ReadView};
use tidegate_proto::{ReadOperation, ReadReceipt};

pub(crate) use self::execution::{Read, execute_read};
pub(crate) use self::framed::{FramedSearch, start_searches};
pub(crate) use self::search::{
    Hits, answer_search, copy_hits, find_hits, is_bulk_search, select_target,
};
use crate::executor::{
    Executor, Flow, ReadSchedule, ViewCache, ViewOrigin, end_interactive_time_slice,
};
use crate::filter_memory::{FilterCharge, parse_charged_filter};
use crate::gate::{GateOutcome, ReadRequirements};
use crate::reader::Reader;
use crate::response_memory::check_response_size;
use crate::{LogNode, RequestKind, ResponseCharge};

/// A read of rows or of the catalog, which one view of a log node answers.
pub trait LocalRead: ReadOperation + Message {
    /// The parsed parts of the request, such as its filter.
    type Parsed: Send + Sync + 'static;

    /// Whether the response depends on the rows of the target, and not only on the catalog.
    const READS_ROWS: bool = true;

    /// Checks everything that does not depend on stored state.
    fn parse(&self) -> Result<Self::Parsed>;

    /// Returns the field `filter`, or empty text without one.
    fn get_filter_text(&self) -> &str {
        ""
    }

    /// Returns the indexes that the read uses.
    fn get_target(&self, parsed: &Self::Parsed) -> ReadTarget<'_>;

    /// Returns whether the read would delay the other requests of an I/O thread.
    fn is_bulk(&self, parsed: &Self::Parsed, view: &ReadView) -> bool;

    /// Builds the response, without its receipt.
    fn execute(&self, parsed: &Self::Parsed, view: &ReadView) -> Result<Self::Response>;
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
        check_response_size(self.byte_count)?;
        if self.byte_count / RESPONSE_STEP_BYTES > self.charges.len() {
            self.charges
                .push(ResponseCharge::admit(RESPONSE_STEP_BYTES)?);
            end_interactive_time_slice();
            yield_thread()?;
        }
        Ok(())
    }
}

/// Parses a `filter` that a [`FilterCharge`] covers. Empty text stands for no filter.
pub(crate) fn parse_filter(json: &str) -> Result<Option<Filter>> {
    (!json.is_empty())
        .then(|| parse_charged_filter(json))
        .transpose()
}

/// Returns the keys of the rows that the token of `requirements` names.
pub(crate) fn collect_own_rows(
    requirements: &ReadRequirements,
) -> SmallVec<[RowKey; MAX_OWN_ROWS]> {
    requirements
        .token
        .iter()
        .flat_map(SessionToken::iter_own_rows)
        .collect()
}

/// A client's read, which the local indexes answer or, if they lag, another replica.
pub(crate) struct ClientRead<R: LocalRead> {
    node: Arc<LogNode>,
    request: R,
    parsed: R::Parsed,
    _filter_charge: FilterCharge,
    requirements: ReadRequirements,
}

impl<R: LocalRead> ClientRead<R> {
    pub(crate) fn new(node: &Arc<LogNode>, mut request: R) -> Result<Self> {
        let read = Self {
            node: Arc::clone(node),
            requirements: ReadRequirements::parse(request.get_options_mut())?,
            _filter_charge: FilterCharge::admit([request.get_filter_text()])?,
            parsed: request.parse()?,
            request,
        };
        let name = read.request.get_target(&read.parsed).get_collection_name();
        node.reader
            .request_counter
            .record_request(name, RequestKind::Read);
        Ok(read)
    }
}

impl<R: LocalRead> Read for ClientRead<R> {
    type Response = R::Response;

    fn get_executor(&self) -> &Arc<Executor> {
        &self.node.reader.executor
    }

    fn get_flow(&self, key_hash: u64) -> Flow {
        let target = self.request.get_target(&self.parsed);
        Flow::new(key_hash, target.get_collection_name())
    }

    fn get_schedule(&self) -> ReadSchedule {
        create_schedule(&self.requirements, &self.request)
    }

    fn try_open_view(&mut self, views: &mut ViewCache) -> Result<Option<Arc<ReadView>>> {
        let target = self.request.get_target(&self.parsed);
        self.node.try_admit_read(&self.requirements, target, views)
    }

    fn wait_for_view(&mut self) -> BoxFuture<'_, Result<GateOutcome<ReadView, R::Response>>> {
        let target = self.request.get_target(&self.parsed);
        self.node
            .admit_read(&self.requirements, target, &self.request)
    }

    fn is_bulk(&self, view: &ReadView) -> bool {
        self.request.is_bulk(&self.parsed, view)
    }

    fn build_response(&mut self, view: &ReadView) -> Result<Option<R::Response>> {
        let find_collection = || Some(view.get_collection().ok()?.id).filter(|_| R::READS_ROWS);
        (self.node.replica.log.get_disputed_rows())
            .check_read(view.get_watermark(), find_collection)?;
        let result = self.request.execute(&self.parsed, view);
        let (sent, term) = (self.requirements.token.clone(), self.node.get_term(view)?);
        self.node
            .reader
            .attach_receipt::<R>(result, sent, term, view.get_watermark())
            .map(Some)
    }
}

impl LogNode {
    /// Returns a view of `target` that satisfies `requirements`, or `None` if that needs a wait.
    fn try_admit_read(
        &self,
        requirements: &ReadRequirements,
        target: ReadTarget<'_>,
        views: &mut ViewCache,
    ) -> Result<Option<Arc<ReadView>>> {
        let open_view = |minimum| {
            let origin = ViewOrigin {
                identity: self.replica.log.get_cluster_identity(),
                shard: None,
            };
            let is_accepted = |watermark: Watermark| watermark.covers(minimum);
            let open = || self.replica.engine.open_view(target, minimum);
            let view = views.get_or_open(origin, target, is_accepted, open);
            let view = view.map_err(|lag| lag.watermark)?;
            let watermark = view.get_watermark();
            Ok((view, watermark))
        };
        let admitted = self.reader.gate.try_admit(requirements, open_view)?;
        Ok(admitted.map(|(view, _)| view))
    }

    /// Waits for such a view, or forwards `request` to another replica.
    fn admit_read<'a, R: ReadOperation>(
        &'a self,
        requirements: &'a ReadRequirements,
        target: ReadTarget<'a>,
        request: &'a R,
    ) -> BoxFuture<'a, Result<GateOutcome<ReadView, R::Response>>> {
        let forward = |timeout| self.reader.forwarder.forward(request.clone(), timeout);
        Box::pin(self.reader.gate.admit(requirements, target, forward))
    }

    /// Returns the term for the receipt of an answer from `view`.
    fn get_term(&self, view: &ReadView) -> Result<ClusterTerm> {
        // The read may have waited for a thread since the gate admitted it.
        self.replica.log.check_serving()?;
        let term = self.replica.log.get_read_term();
        term.ok_or_else(|| build_no_cluster_error(view.get_watermark()))
    }
}

/// Returns what the executor must know about a client's `request`.
fn create_schedule(requirements: &ReadRequirements, request: &impl Message) -> ReadSchedule {
    ReadSchedule {
        is_batch_subquery: false,
        deadline: requirements.get_deadline().into_std(),
        is_deadline_strict: requirements.is_deadline_strict,
        request_bytes: request.encoded_len(),
    }
}

/// Returns a response that other nodes have produced, unless too many bytes wait to be sent.
pub(crate) fn admit_response<Response: Message>(response: Response) -> Result<Response> {
    ResponseCharge::admit(response.encoded_len()).map(|_| response)
}

pub(crate) fn build_no_cluster_error(watermark: Watermark) -> Error {
    build_not_ready_error("this node does not belong to a cluster yet", watermark)
}

fn build_not_ready_error(message: &str, watermark: Watermark) -> Error {
    const RETRY_AFTER_MS: std::ops::Range<u32> = 125..375;
    Error::new(ErrorCode::NotReady, message)
        .with_watermark(watermark)
        .with_retry_after_ms(rand::random_range(RETRY_AFTER_MS))
}

impl<S> Reader<S> {
    /// Marks `result` as the answer at `watermark`, with a token that covers that and `sent`.
    pub(crate) fn attach_receipt<R: ReadOperation>(
        &self,
        result: Result<R::Response>,
        sent: Option<SessionToken>,
        term: ClusterTerm,
        watermark: Watermark,
    ) -> Result<R::Response> {
        let token = SessionToken::extend(sent, term, watermark.0).encode();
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
