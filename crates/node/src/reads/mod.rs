//! The path of every read: validation, the gate, execution and the receipt.

mod collections;
mod rows;
mod search;

use std::time::Duration;

use prost::Message;
use smallvec::SmallVec;
use tidegate_core::limits::MAX_RESPONSE_BYTES;
use tidegate_core::{Error, ErrorCode, Result, RowKey, SessionToken, Watermark};
use tidegate_filter::Filter;
use tidegate_index::{ReadTarget, ReadView};
use tidegate_proto::{ReadOperation, ReadReceipt};

pub(crate) use self::rows::copy_row;
use crate::gate::{Admission, Demand};
use crate::{Node, ResponseCharge};

const SHED_RETRY_AFTER_MS: std::ops::Range<u32> = 20..100;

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

/// Counts the payload of a response, so that no request can exhaust the node's memory.
#[derive(Default)]
struct ResponseSize(usize);

impl ResponseSize {
    fn add(&mut self, byte_count: usize) -> Result<()> {
        self.0 += byte_count;
        if self.0 > MAX_RESPONSE_BYTES {
            return Err(Error::invalid_argument(format!(
                "the response would exceed the limit of {MAX_RESPONSE_BYTES} bytes; request fewer rows"
            )));
        }
        Ok(())
    }
}

/// Parses a `filter`. Empty text stands for no filter.
pub(crate) fn parse_filter(json: &str) -> Result<Option<Filter>> {
    (!json.is_empty()).then(|| Filter::parse(json)).transpose()
}

impl Node {
    /// Answers a read from the local indexes or, if they lag, through another replica.
    pub async fn read<R: LocalRead>(&self, mut request: R) -> Result<R::Response> {
        let demand = Demand::parse(request.get_options_mut())?;
        let parsed = request.parse()?;
        let forward = |timeout: Duration| self.forwarder.forward(request.clone(), timeout);
        let (view, watermark) = match self
            .gate
            .admit(&demand, request.get_target(&parsed), forward)
            .await?
        {
            Admission::Local(view, watermark) => (view, watermark),
            Admission::Forwarded(response) => {
                return ResponseCharge::admit(response.encoded_len()).map(|_| response);
            }
        };

        let own_rows: SmallVec<[RowKey; 16]> = demand
            .token
            .iter()
            .flat_map(SessionToken::iter_own_rows)
            .collect();
        let is_expensive = request.is_expensive(&parsed, &view);
        let execute = move || {
            let response = request.execute(&parsed, &view, &own_rows)?;
            // The charge covers the response until the caller polls for it, which a stalled stream may never do.
            let charge = ResponseCharge::admit(response.encoded_len())?;
            Ok::<_, Error>((response, charge))
        };
        let Ok(result) = self
            .executor
            .run(is_expensive, demand.get_deadline().into_std(), execute)
            .await
        else {
            self.shed_reads.increment();
            return Err(Error::overloaded(
                format!(
                    "node {} has more reads than it can execute in time",
                    self.node_id
                ),
                rand::random_range(SHED_RETRY_AFTER_MS),
            ));
        };

        let token = self.issue_read_token(demand.token, watermark)?;
        match result {
            Ok((mut response, _charge)) => {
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

    fn issue_read_token(&self, sent: Option<SessionToken>, watermark: Watermark) -> Result<String> {
        let token = self.extend_token(sent, watermark.0).ok_or_else(|| {
            Error::new(
                ErrorCode::NotReady,
                "this node does not belong to a cluster yet",
            )
            .with_watermark(watermark)
        })?;
        Ok(token.encode())
    }
}
