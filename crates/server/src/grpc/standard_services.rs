//! Health and reflection. They need no API key, so everything that a call can hold is bounded.

use std::future::poll_fn;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::Request;
use axum::response::Response;
use bytes::Bytes;
use futures::{StreamExt, stream};
use http_body_util::BodyExt;
use tidegate_core::{Error, Result};
use tidegate_proto::FILE_DESCRIPTOR_SET;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::timeout;
use tonic::service::Routes;
use tonic_health::pb::health_server::HealthServer;
use tonic_reflection::server::Builder as ReflectionBuilder;
use tower::ServiceExt;

use super::framing::{MessageReader, create_prefix};
use super::health::HealthService;
use super::read_first_message;
use crate::payload::{PAYLOAD_TIMEOUT, Payload};
use crate::service::Service;

const REFLECTION_PATH_PREFIX: &str = "/grpc.reflection.";
/// A request holds only the name of a service, a symbol or a file.
const MAX_MESSAGE_BYTES: usize = 1 << 10;
/// Beyond this number, the call ends after their responses.
const MAX_UNANSWERED_MESSAGES: usize = 256;
/// Applies to each connection, so that no caller can make another's probes fail.
const MAX_KEYLESS_CALLS: usize = 16;
/// Applies to the node, because a reflection call can fill its stream's send buffer.
const MAX_KEYLESS_REFLECTION_CALLS: usize = 32;
const RETRY_AFTER_MS: u32 = 1000;

/// Counts the calls without an API key that are in progress.
pub(crate) struct KeylessCalls {
    permits: Arc<Semaphore>,
    limit: usize,
}

impl KeylessCalls {
    fn new(limit: usize) -> Self {
        let permits = Arc::new(Semaphore::new(limit));
        Self { permits, limit }
    }

    /// Returns the count for a new connection.
    pub(crate) fn for_connection() -> Self {
        Self::new(MAX_KEYLESS_CALLS)
    }

    fn acquire_permit(&self) -> Result<OwnedSemaphorePermit> {
        self.permits.clone().try_acquire_owned().map_err(|_| {
            let limit = self.limit;
            let message = format!("calls without an API key have reached the limit of {limit}");
            Error::overloaded(message, RETRY_AFTER_MS)
        })
    }
}

/// Response bytes that keep their call counted until they have left the connection's buffers.
struct CountedChunk {
    bytes: Bytes,
    _permits: Arc<[OwnedSemaphorePermit]>,
}

impl AsRef<[u8]> for CountedChunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Serves health and reflection. Any other path gets `UNIMPLEMENTED`.
pub(super) struct StandardServices {
    service: Arc<Service>,
    router: axum::Router,
    reflection_calls: KeylessCalls,
}

impl StandardServices {
    pub(super) fn new(service: Arc<Service>) -> anyhow::Result<Self> {
        let configure_reflection = || {
            ReflectionBuilder::configure()
                .register_encoded_file_descriptor_set(FILE_DESCRIPTOR_SET)
                .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
        };
        let router = Routes::new(HealthServer::new(HealthService(service.clone())))
            .add_service(configure_reflection().build_v1()?)
            .add_service(configure_reflection().build_v1alpha()?)
            .prepare()
            .into_axum_router();
        Ok(Self {
            service,
            router,
            reflection_calls: KeylessCalls::new(MAX_KEYLESS_REFLECTION_CALLS),
        })
    }

    /// Answers `request`, which arrived on the connection with `connection_calls`.
    pub(super) fn serve_call(
        &self,
        request: Request,
        connection_calls: &KeylessCalls,
    ) -> impl Future<Output = Result<Response>> + use<> {
        let permits = self.acquire_permits(&request, connection_calls);
        let (router, budget) = (self.router.clone(), self.service.budget.clone());
        async move {
            let (permits, (head, body)) = (permits?, request.into_parts());
            // A copy lets go of the connection's read buffer.
            let body = body.map_frame(|frame| frame.map_data(|data| Bytes::copy_from_slice(&data)));
            let mut reader = MessageReader::new(Body::new(body), budget, MAX_MESSAGE_BYTES);
            let first_message = read_first_message(&mut reader).await?;
            let body = create_body(first_message, reader);
            let Ok(response) = router.oneshot(Request::from_parts(head, body)).await;
            let count_chunk = move |bytes| {
                let _permits = permits.clone();
                Bytes::from_owner(CountedChunk { bytes, _permits })
            };
            Ok(response
                .map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&count_chunk)))))
        }
    }

    fn acquire_permits(
        &self,
        request: &Request,
        connection_calls: &KeylessCalls,
    ) -> Result<Arc<[OwnedSemaphorePermit]>> {
        let authorization = crate::security::get_authorization(request.headers());
        if self
            .service
            .authenticator
            .find_caller(authorization)
            .is_some()
        {
            return Ok(Arc::default());
        }
        let is_reflection = request.uri().path().starts_with(REFLECTION_PATH_PREFIX);
        std::iter::once(connection_calls)
            .chain(is_reflection.then_some(&self.reflection_calls))
            .map(KeylessCalls::acquire_permit)
            .collect()
    }
}

/// Returns a body of whole messages, each of which must arrive within [`PAYLOAD_TIMEOUT`].
///
/// They are read even while the service waits for its client, because each frame that h2 queues
/// holds a whole read buffer.
fn create_body(first_message: Payload, mut reader: MessageReader) -> Body {
    let (sender, mut receiver) = mpsc::channel(MAX_UNANSWERED_MESSAGES);
    tokio::spawn(async move {
        let mut message = first_message;
        loop {
            let bytes = message.as_slice();
            sender
                .try_send([&create_prefix(bytes.len()), bytes].concat())
                .ok()?;
            let next_message = poll_fn(|context| reader.poll_message(context));
            message = tokio::select! {
                result = timeout(PAYLOAD_TIMEOUT, next_message) => result.ok()?.ok()??,
                () = sender.closed() => return Some(()),
            };
        }
    });
    let messages = stream::poll_fn(move |context| receiver.poll_recv(context));
    Body::from_stream(messages.map(Ok::<_, Error>))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::payload::MemoryBudget;

    #[tokio::test(start_paused = true)]
    async fn a_request_is_released_although_its_service_stops_reading() {
        for (message_count, wait_time) in [(1000, PAYLOAD_TIMEOUT / 2), (1, PAYLOAD_TIMEOUT * 2)] {
            let (sender, chunks) = futures::channel::mpsc::unbounded::<Result<Vec<u8>>>();
            sender
                .unbounded_send(Ok(create_prefix(0).repeat(message_count)))
                .unwrap();
            let reader = MessageReader::new(Body::from_stream(chunks), MemoryBudget::default(), 1);
            let _unread_body = create_body(Payload::default(), reader);
            tokio::time::sleep(wait_time).await;
            assert!(sender.is_closed());
        }
    }
}
