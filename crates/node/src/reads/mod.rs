//! The path of every read: validation, the gate, execution and the receipt.

mod collections;
mod rows;
mod search;

use prost::Message;
use smallvec::SmallVec;
use tidegate_core::limits::{MAX_OWN_ROWS, MAX_RESPONSE_BYTES};
use tidegate_core::preemption::yield_thread;
use tidegate_core::{ClusterIdentity, Error, ErrorCode, Result, RowKey, SessionToken, Watermark};
use tidegate_filter::Filter;
use tidegate_index::{ReadTarget, ReadView};
use tidegate_proto::{ReadOperation, ReadReceipt};

pub(crate) use self::rows::copy_row;
pub(crate) use self::search::{SearchRead, collect_hits, select_target};
use crate::executor::ReadSchedule;
use crate::gate::{GateOutcome, ReadRequirements};
use crate::reader::Reader;
use crate::{LogNode, ResponseCharge};

/// A read that can be answered from a view.
pub trait LocalRead: ReadOperation {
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

impl LogNode {
    /// Answers a read from the local indexes or, if they lag, through another replica.
    pub(crate) async fn read<R: LocalRead>(&self, mut request: R) -> Result<R::Response> {
        let reader = &self.reader;
        let requirements = ReadRequirements::parse(request.get_options_mut())?;
        let parsed = request.parse()?;
        let forward = |timeout| reader.forwarder.forward(request.clone(), timeout);
        let admission = reader
            .gate
            .admit(&requirements, request.get_target(&parsed), forward);
        let (view, watermark) = match admission.await? {
            GateOutcome::Local(view, watermark) => (view, watermark),
            GateOutcome::Forwarded(response) => return admit_response(response),
        };

        let own_rows = collect_own_rows(&requirements);
        let schedule = ReadSchedule {
            is_expensive: request.is_expensive(&parsed, &view),
            deadline: requirements.get_deadline().into_std(),
            is_deadline_strict: requirements.is_deadline_strict,
            collection_hash: RowKey::from_id(request.get_target(&parsed).get_collection_name()).0,
        };
        let execute = move || request.execute(&parsed, &view, &own_rows);
        let result = reader.execute(schedule, execute).await;
        let identity = self
            .replica
            .log
            .get_cluster_identity()
            .ok_or_else(|| build_no_cluster_error(watermark))?;
        reader.attach_receipt::<R>(result, requirements.token, identity, watermark)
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
            Err(error) if error.code.is_retryable() => Err(error),
            // Such an error is an answer from the snapshot too, so the session must cover it.
            Err(error) => Err(Error {
                token: Some(token),
                ..error.with_watermark(watermark)
            }),
        }
    }
}
