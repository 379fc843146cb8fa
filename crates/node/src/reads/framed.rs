//! The searches of one frame in one collection, as a job: each is decoded into the buffers of the one before, and
//! its response is encoded from hits that borrow from the view.

use std::ops::ControlFlow;
use std::sync::Arc;

use futures::FutureExt;
use tidegate_core::{Error, ErrorCode, Result};
use tidegate_index::ReadView;
use tidegate_proto::Operation;
use tidegate_proto::wire::{BatchKind, EncodedRequest, ResponseWriter, ReusableMessage};
use tokio::sync::oneshot;

use super::execution::{Read, resume_read, try_read};
use crate::batch::decode_request;
use crate::executor::{Arrival, BatchContext, Flow, Job};
use crate::{BatchFutures, BatchOutput, BatchRestriction, Node, ResponseAccount, wrap_result};

/// The typical size of a response with 10 hits and a token that names 16 rows.
const RESPONSE_BYTES: usize = 1280;

/// A request that is executed without a future when it arrives in a frame.
pub(crate) trait FramedSearch: ReusableMessage + Operation {
    type Read: Read<Response = Self::Response>;

    /// Applies the `restriction` of the caller's key, which no subquery passes.
    fn apply_restriction(&mut self, _restriction: &dyn BatchRestriction) -> Result<()> {
        let message = "a subquery requires an API key without collections and without a scope";
        Err(Error::new(ErrorCode::PermissionDenied, message))
    }

    /// Validates the request, and moves its fields into the read.
    fn take_read(&mut self, node: &Node) -> Result<Self::Read>;

    /// Takes the fields back, for their buffers.
    fn recycle_read(&mut self, read: Self::Read);

    /// Writes what [`Read::build_response`] would return.
    fn write_response(
        read: &mut Self::Read,
        view: &ReadView,
        writer: ResponseWriter<'_>,
    ) -> Result<Option<()>>;
}

struct SearchJob<S> {
    node: Node,
    account: ResponseAccount,
    requests: std::vec::IntoIter<EncodedRequest>,
    restriction: Option<Arc<dyn BatchRestriction>>,
    decoded: S,
    output: BatchOutput,
    sender: Option<oneshot::Sender<BatchOutput>>,
}

/// Queues `requests`, which are at least one `S`, as jobs of one flow each.
pub(crate) fn start_searches<S: FramedSearch>(
    node: &Node,
    mut requests: Vec<EncodedRequest>,
    restriction: Option<Arc<dyn BatchRestriction>>,
) -> BatchFutures {
    let (executor, account) = (node.get_executor(), ResponseAccount::get_current());
    let mut futures = BatchFutures::new();
    let find_flow = |request: &EncodedRequest| {
        let (collection, key_hash) = request.find_origin();
        let collection = String::from_utf8_lossy(collection);
        let flow = Flow::new(key_hash.unwrap_or(account.key_hash), &collection);
        // The cheap searches of all tenants stay one job, because the I/O thread has no fair queue.
        match executor.is_costly(flow) {
            true => flow.with_tenant(&String::from_utf8_lossy(request.find_tenant())),
            false => flow,
        }
    };
    while let Some(first) = requests.first() {
        let (flow, kind) = (find_flow(first), first.kind);
        let max_length = executor.get_max_job_length(flow).min(requests.len());
        let mut job_requests = Vec::with_capacity(max_length);
        // A new estimate can change the flow of the first request, so that one is not tested again.
        let mut is_first = true;
        let is_in_flow = |request: &mut EncodedRequest| {
            std::mem::take(&mut is_first) || find_flow(request) == flow
        };
        job_requests.extend(requests.extract_if(.., is_in_flow).take(max_length));
        let (sender, receiver) = oneshot::channel();
        let job = SearchJob {
            node: node.clone(),
            account,
            output: BatchOutput::with_capacity(job_requests.len() * RESPONSE_BYTES),
            requests: job_requests.into_iter(),
            restriction: restriction.clone(),
            decoded: S::default(),
            sender: Some(sender),
        };
        // A coordinator has admitted the other kinds. Dropping a job sheds its searches.
        if kind != Some(BatchKind::Search)
            || !executor.should_refuse_read(Some(flow), Arrival::Framed)
        {
            executor.push_job(flow, Box::new(job));
        }
        let output =
            receiver.map(|output| output.expect("a job sends its output when it is dropped"));
        futures.push(output.boxed());
    }
    futures
}

impl<S: FramedSearch> SearchJob<S> {
    /// Answers `request` from a view of the batch, or defers it.
    fn execute_search(
        &mut self,
        request: &EncodedRequest,
        context: &mut BatchContext,
    ) -> Result<()> {
        decode_request(request, &mut self.decoded)?;
        if let Some(restriction) = &self.restriction {
            self.decoded.apply_restriction(&**restriction)?;
        }
        let mut read = self.decoded.take_read(&self.node)?;
        let writer = self.output.start_response(request.id);
        let respond = |read: &mut _, view: &_| S::write_response(read, view, writer);
        match try_read(&mut read, None, context, respond)? {
            ControlFlow::Break(()) => {
                self.decoded.recycle_read(read);
                self.output.finish_response()
            }
            ControlFlow::Continue(deferral) => {
                let response = resume_read(Box::new(read), Some(deferral));
                self.output
                    .defer(request.id, response.map(wrap_result::<S>));
                Ok(())
            }
        }
    }
}

impl<S: FramedSearch> Job for SearchJob<S> {
    fn get_remaining_count(&self) -> usize {
        self.requests.len()
    }

    fn execute_next(&mut self, context: &mut BatchContext) {
        let request = self.requests.next().expect("a search remains");
        if self
            .sender
            .as_ref()
            .is_some_and(|sender| !sender.is_closed())
            && let Err(error) = self
                .account
                .run_function(|| self.execute_search(&request, context))
        {
            self.output.push_error(request.id, error);
        }
    }
}

impl<S> Drop for SearchJob<S> {
    fn drop(&mut self) {
        for request in &mut self.requests {
            self.output
                .push_error(request.id, self.node.get_executor().shed_read());
        }
        if let Some(sender) = self.sender.take() {
            // The stream may have ended.
            let _ = sender.send(std::mem::take(&mut self.output));
        }
    }
}
