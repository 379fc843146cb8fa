//! The `Dump` stream.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::response::Response;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use http_body::Frame;
use http_body_util::StreamBody;
use tidegate_core::{Error, Result};
use tidegate_node::Dump;
use tokio::sync::mpsc;

use super::decode::decode_message;
use super::framing::encode_message;
use super::{create_error_response, create_response, create_trailers, read_unary_payload};
use crate::security::Role;
use crate::service::Service;

/// A client that reads nothing for this long loses its snapshot, which costs the node memory.
const SEND_TIMEOUT: Duration = Duration::from_secs(60);
const QUEUED_MESSAGES: usize = 2;

pub(super) async fn serve_dump(service: Arc<Service>, role: Role, body: Body) -> Response {
    let start = async {
        role.authorize(Role::Read)?;
        let payload = read_unary_payload(&service, body).await?;
        service
            .node
            .get_log_node()?
            .start_dump(decode_message("DumpRequest", payload.as_slice())?)
            .await
    };
    let dump = match start.await {
        Ok(dump) => dump,
        Err(error) => return create_error_response(error),
    };
    let (sender, mut receiver) = mpsc::channel(QUEUED_MESSAGES);
    let outcome = tokio::spawn(async move {
        let outcome = service
            .shutdown
            .run_until_cancelled(send_messages(dump, sender))
            .await;
        outcome.unwrap_or_else(|| Err(create_stop_error()))
    });
    let trailers = outcome
        .map(|outcome| create_trailers(outcome.unwrap_or_else(|_| Err(create_stop_error()))));
    let frames = stream::poll_fn(move |context| receiver.poll_recv(context))
        .map(Frame::data)
        .chain(trailers.map(Frame::trailers).into_stream());
    create_response(Body::new(StreamBody::new(frames.map(Ok::<_, Infallible>))))
}

fn create_stop_error() -> Error {
    Error::unavailable("the node is shutting down")
}

async fn send_messages(mut dump: Dump, sender: mpsc::Sender<Bytes>) -> Result<()> {
    loop {
        let step = tokio::task::spawn_blocking(move || Some((encode_message(&dump.next()?), dump)));
        let Some((message, rest)) = step.await.map_err(|_| create_stop_error())? else {
            return Ok(());
        };
        dump = rest;
        sender
            .send_timeout(message, SEND_TIMEOUT)
            .await
            .map_err(|_| {
                Error::unavailable(format!(
                    "the client read no message of the dump for {SEND_TIMEOUT:?}"
                ))
            })?;
    }
}
