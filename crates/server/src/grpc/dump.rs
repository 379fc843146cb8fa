//! The `Dump` stream.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use axum::response::Response;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use http_body::Frame;
use http_body_util::StreamBody;
use tidegate_core::{Error, Result};
use tidegate_node::Dump;
use tidegate_proto::DumpRequest;
use tokio::sync::mpsc;

use super::decode::decode_message;
use super::framing::{PREFIX_BYTES, create_prefix, encode_message};
use super::{create_error_response, create_response, create_trailers, read_unary_payload};
use crate::security::{Caller, Role};
use crate::service::Service;

const QUEUED_MESSAGES: usize = 2;

pub(super) async fn serve_dump(service: Arc<Service>, caller: Caller, body: Body) -> Response {
    let start = async {
        caller.authorize(Role::Read)?;
        let payload = read_unary_payload(&service, body).await?;
        let mut request: DumpRequest = decode_message("DumpRequest", payload.as_slice())?;
        let limits = caller.get_limits();
        if let Some(limits) = limits {
            request.options.get_or_insert_default().scope = limits.format_scope();
            if !request.collection.is_empty() {
                limits.check_name(&request.collection)?;
            }
        }
        let key_collections = limits.and_then(|limits| limits.get_collections());
        let permit = (caller.get_quota()).map_or(Ok(None), |quota| quota.admit_reads(1))?;
        let node = service.node.get_log_node()?;
        Ok((node.start_dump(request, key_collections).await?, permit))
    };
    let (dump, permit) = match start.await {
        Ok(output) => output,
        Err(error) => return create_error_response(error),
    };
    let (sender, mut receiver) = mpsc::channel(QUEUED_MESSAGES);
    let outcome = tokio::spawn(async move {
        let (source, _permit) = (dump.get_source().clone(), permit);
        let outcome = service
            .shutdown
            .run_until_cancelled(send_messages(&service, &caller, dump, sender))
            .await;
        // This comes first, because a divergent node shuts down for its rebuild.
        source.check_sent_rows()?;
        outcome.unwrap_or_else(|| Err(create_stop_error()))
    });
    let trailers = outcome
        .map(|outcome| create_trailers(outcome.unwrap_or_else(|_| Err(create_stop_error()))));
    let frames = stream::poll_fn(move |context| receiver.poll_recv(context))
        .map(Frame::data)
        .chain(trailers.map(Frame::trailers).into_stream());
    create_response(Body::new(StreamBody::new(frames.map(Ok::<_, Infallible>))))
}

/// Returns the `body` of a `Dump` call with its `tokens` merged, for a log node of any release.
pub(crate) async fn merge_dump_tokens(service: &Service, body: Body) -> Result<Body> {
    let payload = read_unary_payload(service, body).await?;
    let mut request: DumpRequest = decode_message("DumpRequest", payload.as_slice())?;
    request.options.get_or_insert_default().merge_tokens()?;
    Ok(encode_message(&request).into())
}

fn create_stop_error() -> Error {
    Error::unavailable("the node is shutting down")
}

async fn send_messages(
    service: &Service,
    caller: &Caller,
    mut dump: Dump,
    sender: mpsc::Sender<Bytes>,
) -> Result<()> {
    loop {
        let step = tokio::task::spawn_blocking(move || {
            let mut message = vec![0; PREFIX_BYTES];
            let has_message = dump.encode_next_message(&mut message)?;
            Ok::<_, Error>(has_message.then(|| {
                let prefix = create_prefix(message.len() - PREFIX_BYTES);
                message[..PREFIX_BYTES].copy_from_slice(&prefix);
                (message.into(), dump)
            }))
        });
        let Some((message, rest)) = step.await.map_err(|_| create_stop_error())?? else {
            return Ok(());
        };
        dump = rest;
        service.authenticator.verify_caller(caller, false).await?;
        dump.get_source().check_sent_rows()?;
        // The transport closes the connection of a client that stops reading, which frees the snapshot.
        let result = sender.send(message).await;
        result.map_err(|_| Error::unavailable("the client has ended the dump"))?;
    }
}
