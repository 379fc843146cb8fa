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
use crate::batch::{BatchFutures, decode_request};
use crate::gate::GateSource;
use crate::{BatchOutput, LogNode, RequestKind, wrap_result};

/// The size of a response whose token names 16 rows.
const RESPONSE_BYTES: usize = 432;

impl LogNode {
    /// Submits the writes that need not wait. Each of the others continues alone.
    pub(crate) fn start_writes(self: &Arc<Self>, requests: &[EncodedRequest]) -> BatchFutures {
        let (mut decoded, mut output) = (WriteRequest::default(), BatchOutput::default());
        let (mut writes, now) = (Vec::with_capacity(requests.len()), Instant::now());
        let snapshot = self.replica.store.pin_latest();
        for request in requests {
            let mut write = decode_request(request, &mut decoded)
                .and_then(|()| PreparedWrite::new(&mut decoded, now));
            if let Ok(write) = &mut write {
                self.reader
                    .request_counter
                    .record_request(&decoded.collection, RequestKind::Write);
                write.round_vectors(&snapshot);
            }
            match write {
                Ok(write) if self.can_submit(&write, &decoded.collection) => {
                    writes.push((request.id, write));
                }
                Ok(write) => self.defer_write(request.id, write, &mut output),
                Err(error) => output.push_error(request.id, error),
            }
        }
        let mut futures = BatchFutures::new();
        if writes.len() < requests.len() {
            futures.push(ready(output).boxed());
        }
        // A submission has one deadline.
        while let Some(deadline) = writes.first().map(|(_, write)| write.deadline) {
            let others =
                Vec::from_iter(writes.extract_if(.., |(_, write)| write.deadline != deadline));
            let group = std::mem::replace(&mut writes, others);
            futures.push(self.submit_writes(group, deadline).boxed());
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
        writes: Vec<(u64, PreparedWrite)>,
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
            for ((id, mut write), outcome) in writes.into_iter().zip(outcomes) {
                if write.undo_refused_rounding(&outcome)
                    || outcome
                        .as_ref()
                        .is_err_and(|error| error.code == ErrorCode::Overloaded)
                {
                    node.defer_write(id, write, &mut output);
                    continue;
                }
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

    fn defer_write(self: &Arc<Self>, id: u64, write: PreparedWrite, output: &mut BatchOutput) {
        let node = Arc::clone(self);
        output.defer(id, async move {
            wrap_result::<WriteRequest>(node.commit_prepared(write).await)
        });
    }
}
