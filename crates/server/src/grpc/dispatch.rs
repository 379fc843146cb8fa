//! Splits a frame of a `Multiplex` stream into batches and single requests, and starts them.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use tidegate_core::{Error, Result};
use tidegate_node::{BatchOutput, ResponseCharge};
use tidegate_proto::wire::{self, BatchKind, EncodedRequest, ResponseWriter, ReusableMessage};
use tidegate_proto::{Request, WriteRequest, request, response};
use tokio::sync::OwnedSemaphorePermit;

use super::cancellation::RunningReads;
use super::decode::{MAX_ELEMENT_COUNT, check_element_count, decode_message, decode_message_with};
use super::pending::{Completion, PendingRequests};
use crate::endpoint::OperationKind;
use crate::payload::{BULK_PAYLOAD_BYTES, LARGE_PAYLOAD_BYTES, Payload, create_size_error};
use crate::security::{Caller, MIN_LOGGED_DELETED_COUNT};
use crate::service::Service;

/// The searches of a batch run on one thread, and their responses leave together.
const MAX_BATCH_SEARCHES: usize = 16;
/// A batch of this size takes no further request. Its writes are validated within a time slice.
const FULL_BATCH_BYTES: usize = 64 << 10;

/// Requests that start together: a batch, or one request of any operation.
pub(super) struct RequestGroup {
    kind: Option<BatchKind>,
    pub requests: Vec<EncodedRequest>,
    pub size_bytes: usize,
    reservation: Option<Arc<OwnedSemaphorePermit>>,
}

/// The groups of a stream that have not started. Writes start before all others.
#[derive(Default)]
pub(super) struct GroupQueue([VecDeque<RequestGroup>; 2]);

impl GroupQueue {
    pub(super) fn push_group(&mut self, group: RequestGroup) {
        let is_write = group.requests[0].kind == Some(BatchKind::Write);
        self.0[usize::from(!is_write)].push_back(group);
    }

    pub(super) fn pop_group(&mut self) -> Option<RequestGroup> {
        self.0.iter_mut().find_map(VecDeque::pop_front)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.iter().all(VecDeque::is_empty)
    }
}

static STAGING_FINDER: std::sync::LazyLock<memchr::memmem::Finder<'static>> =
    std::sync::LazyLock::new(|| {
        memchr::memmem::Finder::new(tidegate_core::command::restore::STAGING_PREFIX)
    });

/// Returns the requests of the frame in `payload`, in groups.
pub(super) fn split_frame(
    service: &Service,
    caller: &Caller,
    payload: Payload,
) -> Result<Vec<RequestGroup>> {
    let (frame, reservation) = payload.into_parts();
    let reservation = reservation.map(Arc::new);
    let (mut groups, mut request_count) = (Vec::<RequestGroup>::new(), 0);
    // For each kind, the index of the batch that has room.
    let mut open_batches = [None; 4];
    let add_request = |request: EncodedRequest| {
        request_count += 1;
        if request_count > MAX_ELEMENT_COUNT {
            return;
        }
        let size_bytes = request.message.len();
        let kind = request.kind.filter(|&kind| {
            let is_authorized = || {
                // A batch does not count its requests against a quota.
                caller.get_quota().is_none()
                    && caller
                        .authorize(OperationKind::from(kind).get_role())
                        .is_ok()
            };
            // The requests of a batch are not decoded here, so the limits of a restore could not be applied.
            let may_be_restore =
                || kind == BatchKind::Write && STAGING_FINDER.find(request.get_body()).is_some();
            // Nor could a large delete be logged.
            let may_be_logged =
                || kind == BatchKind::Write && request.may_delete_rows(MIN_LOGGED_DELETED_COUNT);
            size_bytes <= LARGE_PAYLOAD_BYTES
                && !may_be_restore()
                && !may_be_logged()
                && (open_batches[kind as usize].is_some()
                    || (service.node.can_batch(kind) && is_authorized()))
        });
        let index = kind
            .and_then(|kind| open_batches[kind as usize])
            .unwrap_or(groups.len());
        if index == groups.len() {
            groups.push(RequestGroup {
                kind,
                requests: Vec::with_capacity(kind.map_or(1, |_| MAX_BATCH_SEARCHES)),
                size_bytes: 0,
                reservation: reservation.clone(),
            });
        }
        let group = &mut groups[index];
        group.requests.push(request);
        group.size_bytes += size_bytes;
        if let Some(kind) = kind {
            let has_room = group.size_bytes < FULL_BATCH_BYTES
                && (kind == BatchKind::Write || group.requests.len() < MAX_BATCH_SEARCHES);
            open_batches[kind as usize] = has_room.then_some(index);
        }
    };
    wire::split_frame(&frame, add_request)
        .map_err(|error| Error::invalid_argument(format!("invalid RequestFrame: {error}")))?;
    check_element_count("RequestFrame", request_count)?;
    Ok(groups)
}

/// What the futures of one group share. Its memory is accounted for until the last one ends.
pub(super) struct StartedGroup {
    service: Arc<Service>,
    reads: Arc<RunningReads>,
    pub size_bytes: usize,
    started_at: Instant,
    _reservation: Option<Arc<OwnedSemaphorePermit>>,
}

impl RequestGroup {
    /// Adds the futures of the requests to `pending`.
    pub(super) fn start(
        self,
        service: &Arc<Service>,
        caller: &Caller,
        max_request_bytes: usize,
        pending: &PendingRequests,
    ) {
        let group = Arc::new(StartedGroup {
            service: Arc::clone(service),
            reads: Arc::clone(&pending.reads),
            size_bytes: self.size_bytes,
            started_at: Instant::now(),
            _reservation: self.reservation,
        });
        if let Some(kind) = self
            .kind
            .filter(|_| service.authenticator.is_verified(caller))
        {
            for output in
                service
                    .node
                    .start_batch(kind, self.requests, caller.get_batch_restriction())
            {
                let group = Arc::clone(&group);
                let finish = move |output| group.finish_batch(kind.into(), output);
                pending.push(output.map(finish).boxed());
            }
            return;
        }
        for request in self.requests {
            let mut future = Arc::clone(&group)
                .execute_request(caller.clone(), request, max_request_bytes)
                .boxed();
            pending.push(if self.size_bytes > LARGE_PAYLOAD_BYTES {
                service.spawn_request(self.size_bytes, future)
            } else {
                // The first poll decodes and validates the request, which counts toward the time slice.
                let completion = (&mut future).now_or_never();
                completion.map_or(future, |completion| ready(completion).boxed())
            });
        }
    }
}

impl StartedGroup {
    fn finish_batch(self: Arc<Self>, kind: OperationKind, mut output: BatchOutput) -> Completion {
        let (count, elapsed) = (output.response_count, self.started_at.elapsed());
        self.service
            .metrics
            .record_batch(kind, count, &output.error_codes, elapsed);
        let finish_request = |(id, response): (u64, BoxFuture<'static, response::Body>)| {
            let group = Arc::clone(&self);
            let finish = async move {
                // A cancelled read is not recorded, like one whose caller disconnects.
                let response = response.inspect(|body| {
                    group
                        .service
                        .metrics
                        .record(kind, body, group.started_at.elapsed());
                });
                let body = match kind {
                    OperationKind::Write => response.await,
                    _ => group.reads.run_read(id, response).await,
                };
                group.encode_response(id, body).await
            };
            finish.boxed()
        };
        Completion {
            responses: output.take_frame().into(),
            response_count: count,
            has_pending_searches: kind == OperationKind::Search && !output.deferred.is_empty(),
            is_replication: false,
            charges: output.charges,
            deferred: output.deferred.into_iter().map(finish_request).collect(),
            group: self,
        }
    }

    async fn execute_request(
        self: Arc<Self>,
        caller: Caller,
        request: EncodedRequest,
        max_bytes: usize,
    ) -> Completion {
        let id = request.id;
        let body = match decode_request(request, max_bytes) {
            Ok(Request {
                body: Some(request::Body::CancelReads(cancellation)),
                ..
            }) => self.reads.cancel_reads(&cancellation.ids),
            Ok(Request { body, .. }) => {
                let is_read = body.as_ref().is_some_and(request::Body::is_read);
                let response = pin!(self.service.execute(&caller, body));
                match is_read {
                    true => self.reads.run_read(id, response).await,
                    false => response.await,
                }
            }
            Err(error) => response::Body::Error(error.into()),
        };
        self.encode_response(id, body).await
    }

    async fn encode_response(self: Arc<Self>, id: u64, body: response::Body) -> Completion {
        let size_bytes = body.encoded_len();
        let charge = ResponseCharge::record(size_bytes);
        let is_replication = matches!(
            body,
            response::Body::PullChanges(_)
                | response::Body::Heartbeat(_)
                | response::Body::GetLayout(_)
                | response::Body::ExchangeReports(_)
        );
        let encode = move || {
            let mut frame = Vec::new();
            ResponseWriter {
                id,
                frame: &mut frame,
            }
            .write_body(body);
            frame
        };
        let responses = match size_bytes {
            ..=BULK_PAYLOAD_BYTES => encode(),
            _ if is_replication => self.service.run_unpaced(async { encode() }).await,
            _ => self.service.spawn_compute(size_bytes, encode).await,
        };
        Completion {
            responses: responses.into(),
            response_count: 1,
            has_pending_searches: false,
            is_replication,
            charges: Vec::from_iter(charge),
            deferred: Vec::new(),
            group: self,
        }
    }
}

fn decode_request(request: EncodedRequest, max_bytes: usize) -> Result<Request> {
    let message = &request.message;
    if message.len() > max_bytes {
        return Err(create_size_error(message.len(), max_bytes));
    }
    if request.kind != Some(BatchKind::Write) {
        return decode_message("Request", message);
    }
    // This copies each vector at once, whereas prost decodes one component at a time.
    decode_message_with("Request", message, || {
        let mut write = WriteRequest::default();
        write.decode_in_place(request.get_body())?;
        let (id, body) = (request.id, Some(request::Body::Write(write)));
        Ok(Request { id, body })
    })
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use tidegate_proto::RequestFrame;

    use super::*;

    #[test]
    fn writes_start_before_earlier_searches() {
        let create_request = |id| Request {
            id,
            body: Some(match id {
                0 | 4 => request::Body::Search(Default::default()),
                2 => request::Body::BatchSearch(Default::default()),
                _ => request::Body::Write(Default::default()),
            }),
        };
        let (mut queue, requests) = (GroupQueue::default(), (0..6).map(create_request).collect());
        let push_request = |request| {
            queue.push_group(RequestGroup {
                kind: None,
                requests: vec![request],
                size_bytes: 0,
                reservation: None,
            });
        };
        wire::split_frame(
            &RequestFrame { requests }.encode_to_vec().into(),
            push_request,
        )
        .unwrap();
        let ids = std::iter::from_fn(|| Some(queue.pop_group()?.requests[0].id));
        assert_eq!(ids.collect::<Vec<_>>(), [1, 3, 5, 0, 2, 4]);
        assert!(queue.is_empty());
    }
}
