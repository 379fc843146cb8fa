//! The steps that every request takes, whichever protocol carried it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use prost::Message;
use tidegate_core::command::restore::is_staging_name;
use tidegate_core::{Error, Result};
use tidegate_node::{Node, ResponseAccount, ResponseCharge};
use tidegate_proto::{request, response};
use tidegate_scheduler::{WorkClass, yield_cpu};
use tokio_util::sync::CancellationToken;

use crate::endpoint::{Endpoint, OperationKind};
use crate::metrics::RequestMetrics;
use crate::payload::{BULK_PAYLOAD_BYTES, LARGE_PAYLOAD_BYTES, MemoryBudget, Payload};
use crate::security::{AuditRecord, Authenticator, Caller, Role};
use crate::transport::ThreadPool;

/// The state that all connections share.
pub(crate) struct Service {
    pub node: Node,
    pub pool: Arc<ThreadPool>,
    pub authenticator: Authenticator,
    pub is_fault_injection_enabled: bool,
    pub budget: MemoryBudget,
    pub metrics: RequestMetrics,
    /// Cancelled when the server stops taking new requests.
    pub shutdown: CancellationToken,
}

fn is_restore_request(body: &request::Body) -> bool {
    match body {
        request::Body::Write(request) => is_staging_name(&request.collection),
        request::Body::CreateCollection(request) => is_staging_name(&request.collection),
        request::Body::CommitRestore(_) => true,
        _ => false,
    }
}

impl Service {
    /// Reports whether a load balancer should send requests to this node.
    pub(crate) fn is_ready(&self) -> bool {
        self.node.is_ready() && !self.shutdown.is_cancelled()
    }

    pub(crate) fn is_ready_for_writes(&self) -> bool {
        self.node.is_ready_for_writes() && !self.shutdown.is_cancelled()
    }

    /// Refuses a search before any work is spent on it, if the node is overloaded.
    pub(crate) fn check_capacity(
        &self,
        kind: OperationKind,
        collection: Option<&str>,
    ) -> Result<()> {
        if !matches!(kind, OperationKind::Search | OperationKind::BatchSearch) {
            return Ok(());
        }
        self.node
            .check_read_capacity(collection)
            .inspect_err(|error| {
                self.metrics
                    .record_batch(kind, 1, &[error.code], Duration::ZERO)
            })
    }

    /// Authorizes, runs and measures one request.
    pub(crate) async fn execute(
        &self,
        caller: &Caller,
        body: Option<request::Body>,
    ) -> response::Body {
        let (Some(kind), Some(mut body)) = (OperationKind::from_body(body.as_ref()), body) else {
            let error = Error::invalid_argument("body must be an operation that this node knows");
            return response::Body::Error(error.into());
        };
        let started_at = Instant::now();
        if is_restore_request(&body)
            && caller.authorize(Role::Admin).is_err()
            && let Some(options) = body.get_write_options_mut()
        {
            options.is_restore_limited = true;
        }
        let refuse = |error: Error| response::Body::Error(error.into());
        let is_plain = matches!(caller, Caller::Configured(..)) && !AuditRecord::is_required(&body);
        let response = match caller.authorize(kind.get_role()) {
            Ok(()) if is_plain => self.node.execute(body).await,
            // Boxed, so that the future of a plain request stays small.
            Ok(()) => Box::pin(self.authenticator.execute_request(&self.node, caller, body))
                .await
                .unwrap_or_else(refuse),
            Err(error) => refuse(error),
        };
        self.metrics.record(kind, &response, started_at.elapsed());
        response
    }

    /// Decodes `payload`, runs the request and encodes its response. Large requests and responses
    /// are handled on the compute pool. `encode` gets the charge of a large response, to which it must
    /// add an encoding that is not protobuf.
    pub(crate) async fn execute_payload<E: Endpoint>(
        self: Arc<Self>,
        caller: Caller,
        payload: Payload,
        decode: impl FnOnce(&[u8]) -> Result<E> + Send + 'static,
        encode: impl FnOnce(E::Response, Option<&mut ResponseCharge>) -> Result<Bytes> + Send + 'static,
    ) -> Result<Bytes> {
        let (service, request_bytes) = (
            payload.is_large().then(|| self.clone()),
            payload.as_slice().len(),
        );
        let run = async move {
            let request = decode(payload.as_slice())?;
            let _reservation = payload.into_reservation();
            let response =
                E::unwrap_response(self.execute(&caller, Some(request.into_body())).await)?;
            let response_bytes = response.encoded_len();
            if response_bytes > LARGE_PAYLOAD_BYTES {
                let mut charge = ResponseCharge::record(response_bytes);
                let encode = move || (encode(response, charge.as_mut()), charge);
                return self.spawn_compute(response_bytes, encode).await.0;
            }
            encode(response, None)
        };
        match service {
            Some(service) => service.spawn_request(request_bytes, run.boxed()).await,
            None => run.await,
        }
    }

    /// Runs `compute` on the pool for a payload of `size_bytes`.
    pub(crate) fn spawn_compute<T: Send + 'static>(
        &self,
        size_bytes: usize,
        compute: impl FnOnce() -> T + Send + 'static,
    ) -> BoxFuture<'static, T> {
        let class = match size_bytes {
            ..=BULK_PAYLOAD_BYTES => WorkClass::Interactive,
            _ => WorkClass::Bulk,
        };
        let run = async {
            // The thread pays for its previous payload.
            yield_cpu();
            compute()
        };
        self.pool.spawn_compute(class, run).boxed()
    }

    /// Runs `work` outside the I/O threads. Monitoring and change streams use it, because they must
    /// not wait behind costly requests.
    pub(crate) fn run_unpaced<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> BoxFuture<'static, T> {
        let work = ResponseAccount::get_current().wrap_future(work);
        self.pool
            .spawn_compute(WorkClass::Interactive, work)
            .boxed()
    }

    /// Does the same for the first poll of `request`, which decodes and validates it. The rest holds
    /// permits that other requests wait for, so it is not paced.
    pub(crate) fn spawn_request<T: Send + 'static>(
        &self,
        size_bytes: usize,
        request: BoxFuture<'static, T>,
    ) -> BoxFuture<'static, T> {
        let pool = self.pool.clone();
        let mut request = ResponseAccount::get_current().wrap_future(request).boxed();
        let start = move || match (&mut request).now_or_never() {
            Some(output) => ready(output).boxed(),
            None => pool.spawn_compute(WorkClass::Interactive, request).boxed(),
        };
        self.spawn_compute(size_bytes, start).flatten().boxed()
    }
}
