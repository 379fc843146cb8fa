//! The single-row writes of one frame, as one submission to the log.

use std::sync::Arc;
use std::time::Instant;

use futures::FutureExt;
use futures::future::ready;
use tidegate_core::limits::MAX_TOKEN_BYTES;
use tidegate_core::{ErrorCode, Result};
use tidegate_log::CommandBatchBuilder;
use tidegate_proto::WriteRequest;
use tidegate_proto::wire::EncodedRequest;

use super::PreparedWrite;
use super::tenants::{depends_on_catalog, is_translation_outdated};
use crate::batch::{BatchFutures, BatchRestriction, decode_request};
use crate::gate::GateSource;
use crate::{BatchOutput, LogNode, RequestKind, wrap_result};

/// The size of a response whose token names 16 rows.
const RESPONSE_BYTES: usize = 432;

/// The requests are kept until they commit, in case the node must translate one again.
struct FramedWrites {
    requests: Vec<EncodedRequest>,
    restriction: Option<Arc<dyn BatchRestriction>>,
    start: Instant,
}

impl FramedWrites {
    fn decode_write(&self, index: usize, request: &mut WriteRequest) -> Result<()> {
        decode_request(&self.requests[index], request)?;
        (self.restriction.as_ref())
            .map_or(Ok(()), |restriction| restriction.restrict_write(request))
    }
}

impl LogNode {
    /// Submits the writes that need not wait. Each of the others continues alone.
    pub(crate) fn start_writes(
        self: &Arc<Self>,
        requests: Vec<EncodedRequest>,
        restriction: Option<Arc<dyn BatchRestriction>>,
    ) -> BatchFutures {
        let (mut decoded, mut output) = (WriteRequest::default(), BatchOutput::default());
        let (mut writes, now) = (Vec::with_capacity(requests.len()), Instant::now());
        let snapshot = self.replica.store.pin_latest();
        let frame = Arc::new(FramedWrites {
            requests,
            restriction,
            start: now,
        });
        for (index, request) in frame.requests.iter().enumerate() {
            let mut write = (frame.decode_write(index, &mut decoded))
                .and_then(|()| PreparedWrite::from_rows(&mut decoded, now, &snapshot));
            if let Ok(write) = &mut write {
                self.reader
                    .request_counter
                    .record_request(&decoded.collection, RequestKind::Write);
                write.round_vectors(&snapshot);
            }
            match write {
                Ok(write) if self.can_submit(&write, &decoded.collection) => {
                    writes.push((index, write));
                }
                Ok(write) => self.defer_write(&frame, index, Some(write), &mut output),
                Err(error) if depends_on_catalog(&error) => {
                    self.defer_write(&frame, index, None, &mut output);
                }
                Err(error) => output.push_error(request.id, error),
            }
        }
        let mut futures = BatchFutures::new();
        if writes.len() < frame.requests.len() {
            futures.push(ready(output).boxed());
        }
        // A submission has one deadline.
        while let Some(deadline) = writes.first().map(|(_, write)| write.deadline) {
            let others =
                Vec::from_iter(writes.extract_if(.., |(_, write)| write.deadline != deadline));
            let group = std::mem::replace(&mut writes, others);
            futures.push(
                self.submit_writes(Arc::clone(&frame), group, deadline)
                    .boxed(),
            );
        }
        futures
    }

    fn can_submit(&self, write: &PreparedWrite, collection: &str) -> bool {
        let check = || -> Result<()> {
            self.check_space(&write.command)?;
            self.try_reserve_shard_memory(&write.command, 0)?;
            write
                .sent_token
                .iter()
                .try_for_each(|token| self.replica.check_token(token))?;
            self.check_index_backlog(|| Ok(collection))
        };
        !write.may_be_bulk && write.preconditions.is_none() && check().is_ok()
    }

    fn submit_writes(
        self: &Arc<Self>,
        frame: Arc<FramedWrites>,
        writes: Vec<(usize, PreparedWrite)>,
        deadline: Instant,
    ) -> impl Future<Output = BatchOutput> + use<> {
        let sizes = writes
            .iter()
            .map(|(_, write)| size_of::<u32>() + write.command.len());
        let mut batch = CommandBatchBuilder::with_capacity(sizes.sum());
        for (_, write) in &writes {
            batch.push(|bytes| bytes.extend_from_slice(&write.command));
        }
        let outcomes = self.replica.log.submit_batch(batch.finish(), deadline);
        let node = Arc::clone(self);
        outcomes.map(move |outcomes| {
            let outcomes = outcomes.unwrap_or_else(|error| vec![Err(error); writes.len()]);
            assert_eq!(outcomes.len(), writes.len());
            let mut output = BatchOutput::with_capacity(writes.len() * RESPONSE_BYTES);
            let mut text = [0; MAX_TOKEN_BYTES];
            for ((index, mut write), outcome) in writes.into_iter().zip(outcomes) {
                if outcome.as_ref().is_err_and(is_translation_outdated) {
                    node.defer_write(&frame, index, None, &mut output);
                    continue;
                }
                if write.undo_refused_rounding(&outcome)
                    || outcome
                        .as_ref()
                        .is_err_and(|error| error.code == ErrorCode::Overloaded)
                {
                    node.defer_write(&frame, index, Some(write), &mut output);
                    continue;
                }
                let id = frame.requests[index].id;
                match node.attach_write_token(write, outcome) {
                    Ok((outcome, token)) => output.push_response(id, |writer| {
                        let deleted_count = outcome.deleted_count.map(u64::from);
                        writer.write_commit(
                            outcome.timestamp.0,
                            token.encode_into(&mut text),
                            deleted_count,
                        );
                    }),
                    Err(error) => output.push_error(id, error),
                }
            }
            output
        })
    }

    /// Continues the write at `index` of `frame` alone. Without `write`, it needs a new translation.
    fn defer_write(
        self: &Arc<Self>,
        frame: &Arc<FramedWrites>,
        index: usize,
        write: Option<PreparedWrite>,
        output: &mut BatchOutput,
    ) {
        let (node, frame, id) = (
            Arc::clone(self),
            Arc::clone(frame),
            frame.requests[index].id,
        );
        let commit = async move {
            if let Some(write) = write {
                let result = node.commit_prepared(write).await;
                if !result.as_ref().is_err_and(is_translation_outdated) {
                    return result;
                }
            }
            let mut request = WriteRequest::default();
            frame.decode_write(index, &mut request)?;
            Box::pin(node.commit_with_current_catalog(request, frame.start)).await
        };
        output.defer(id, commit.map(wrap_result::<WriteRequest>));
    }
}
