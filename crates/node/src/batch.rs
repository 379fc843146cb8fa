//! Executes the requests of one frame that have the same operation.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use smallvec::SmallVec;
use tidegate_core::{Error, ErrorCode, Result};
use tidegate_proto::wire::{BatchKind, EncodedRequest, ResponseWriter, ReusableMessage};
use tidegate_proto::{ScoreRowsRequest, SearchRequest, ShardSearchRequest, WriteRequest, response};
use tidegate_scheduler::record_interactive_requests;

use crate::reads::start_searches;
use crate::{Node, ResponseCharge};

/// A larger write is part of an import, to which other paced work does not give way.
const MAX_INTERACTIVE_WRITE_BYTES: usize = 20 << 10;

/// The futures whose outputs together cover each request of a batch once.
pub type BatchFutures = SmallVec<[BoxFuture<'static, BatchOutput>; 2]>;

/// Keeps the requests of a batch within the limits of their API key. Each method refuses its request,
/// or changes it.
pub trait BatchRestriction: Send + Sync {
    /// Restricts a search.
    fn restrict_search(&self, request: &mut SearchRequest) -> Result<()>;

    /// Restricts a write.
    fn restrict_write(&self, request: &mut WriteRequest) -> Result<()>;
}

/// The results of some requests.
#[derive(Default)]
pub struct BatchOutput {
    /// An encoded `ResponseFrame` of `finished_length` bytes, and possibly an abandoned response.
    frame: Vec<u8>,
    finished_length: usize,
    /// The number of responses in the frame.
    pub response_count: usize,
    /// The codes of those that are errors.
    pub error_codes: Vec<ErrorCode>,
    /// The charges of those that are large.
    pub charges: Vec<ResponseCharge>,
    /// The id and the future response of each request that continues alone.
    pub deferred: Vec<(u64, BoxFuture<'static, response::Body>)>,
}

impl BatchOutput {
    pub(crate) fn with_capacity(size_bytes: usize) -> Self {
        Self {
            frame: Vec::with_capacity(size_bytes),
            ..Self::default()
        }
    }

    /// Takes the responses, as an encoded `ResponseFrame`.
    pub fn take_frame(&mut self) -> Vec<u8> {
        self.frame.truncate(self.finished_length);
        std::mem::take(&mut self.frame)
    }

    /// Returns the writer of a response that counts only after [`Self::finish_response`].
    pub(crate) fn start_response(&mut self, id: u64) -> ResponseWriter<'_> {
        self.frame.truncate(self.finished_length);
        let frame = &mut self.frame;
        ResponseWriter { id, frame }
    }

    /// Returns `OVERLOADED` if the response is large and too many bytes wait to be sent.
    pub(crate) fn finish_response(&mut self) -> Result<()> {
        let charge = ResponseCharge::admit(self.frame.len() - self.finished_length)?;
        self.charges.extend(charge);
        self.count_response();
        Ok(())
    }

    /// Adds a small response.
    pub(crate) fn push_response(&mut self, id: u64, write: impl FnOnce(ResponseWriter<'_>)) {
        write(self.start_response(id));
        self.count_response();
    }

    pub(crate) fn push_error(&mut self, id: u64, error: Error) {
        self.error_codes.push(error.code);
        self.push_response(id, |writer| {
            writer.write_body(response::Body::Error(error.into()))
        });
    }

    pub(crate) fn defer(
        &mut self,
        id: u64,
        response: impl Future<Output = response::Body> + Send + 'static,
    ) {
        self.deferred.push((id, response.boxed()));
    }

    fn count_response(&mut self) {
        self.finished_length = self.frame.len();
        self.response_count += 1;
    }
}

pub(crate) fn decode_request(
    request: &EncodedRequest,
    message: &mut impl ReusableMessage,
) -> Result<()> {
    let result = message.decode_in_place(request.get_body());
    result.map_err(|error| Error::invalid_argument(format!("invalid Request: {error}")))
}

impl Node {
    /// Returns whether the node answers requests of `kind` without calling other nodes for each.
    pub fn can_batch(&self, kind: BatchKind) -> bool {
        match (self, kind) {
            (Self::Log(node), BatchKind::Search) => !node.reader.coordinator.has_routes(),
            (Self::Index(_), BatchKind::Write) => false,
            _ => true,
        }
    }

    /// Starts `requests`, which are at least one of a `kind` that [`Self::can_batch`] has accepted.
    /// Subqueries are refused if there is a `restriction`.
    pub fn start_batch(
        &self,
        kind: BatchKind,
        requests: Vec<EncodedRequest>,
        restriction: Option<Arc<dyn BatchRestriction>>,
    ) -> BatchFutures {
        match kind {
            BatchKind::Write => {
                let node = self.get_log_node().expect("only a log node batches writes");
                let is_short = |request: &&EncodedRequest| {
                    request.get_body().len() <= MAX_INTERACTIVE_WRITE_BYTES
                };
                record_interactive_requests(requests.iter().filter(is_short).count());
                node.start_writes(requests, restriction)
            }
            BatchKind::Search => start_searches::<SearchRequest>(self, requests, restriction),
            BatchKind::ShardSearch => {
                start_searches::<ShardSearchRequest>(self, requests, restriction)
            }
            BatchKind::ScoreRows => start_searches::<ScoreRowsRequest>(self, requests, restriction),
        }
    }
}
