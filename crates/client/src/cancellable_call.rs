//! Sends one request in a `Multiplex` call of its own. A request cannot leave a shared call, but
//! nodes of every release stop the requests of a call that is reset.

use std::sync::Arc;

use tidegate_core::limits::DEFAULT_READ_TIMEOUT_MS;
use tidegate_core::{Error, ErrorCode, Result};
use tidegate_proto::{
    PROXY_METADATA_KEY, Request, RequestFrame, convert_status_to_error, request, response,
};
use tonic::metadata::{AsciiMetadataValue, MetadataMap};

use crate::channel_pool::ChannelPool;
use crate::endpoint::{create_grpc_client, describe_root_cause};
use crate::queue::QueuedRequest;

/// A request within these limits ends quickly, and costs several times less in the shared call.
const MAX_SHARED_ID_COUNT: usize = 16;
const MAX_SHARED_BYTES: usize = 32 << 10;

/// Returns whether `body` can occupy a log node for long, unless its caller disconnects.
pub(crate) fn is_cancellable(body: &request::Body) -> bool {
    use request::Body::{BatchSearch, Count, Get, GetCollection, ListCollections, Scan, Write};
    match body {
        Write(write) => {
            let id_count = write.upserts.len() + write.deletes.len() + write.conditions.len();
            let has_filter = write.delete_if.is_some() || !write.delete_filter.is_empty();
            has_filter
                || write.updates.len() > 1
                || id_count > MAX_SHARED_ID_COUNT
                || body.encoded_len() > MAX_SHARED_BYTES
        }
        Get(get) => {
            let timeout_ms = get.options.as_ref().and_then(|options| options.timeout_ms);
            get.ids.len() > MAX_SHARED_ID_COUNT || timeout_ms > Some(DEFAULT_READ_TIMEOUT_MS)
        }
        BatchSearch(_) | Count(_) | GetCollection(_) | ListCollections(_) | Scan(_) => true,
        _ => false,
    }
}

/// Answers `request`, unless its future is dropped first.
pub(crate) async fn send_cancellable_request(
    channels: Arc<ChannelPool>,
    metadata: MetadataMap,
    mut request: QueuedRequest,
) {
    tokio::select! {
        () = request.responder.closed() => {}
        result = call_node(&channels, metadata, request.body) => {
            let _ = request.responder.send(result);
        }
    }
}

async fn call_node(
    channels: &ChannelPool,
    mut metadata: MetadataMap,
    body: request::Body,
) -> Result<response::Body> {
    let convert_status = |status: tonic::Status| {
        // Any other status can follow the start of the request.
        let refusal = convert_status_to_error(&status)
            .filter(|error| error.code == ErrorCode::InvalidArgument);
        refusal.unwrap_or_else(|| {
            let cause = describe_root_cause(&status);
            Error::outcome_unknown(format!("the call to the node failed: {cause}"))
        })
    };
    let lease = channels.lease_channel(body.encoded_len()).await?;
    let mut client = create_grpc_client(lease.get_channel());
    let requests = vec![Request {
        id: 0,
        body: Some(body),
    }];
    metadata.insert(PROXY_METADATA_KEY, AsciiMetadataValue::from_static("true"));
    let frames = tokio_stream::once(RequestFrame { requests });
    let call = tonic::Request::from_parts(metadata, Default::default(), frames);
    let mut inbound = client
        .multiplex(call)
        .await
        .map_err(convert_status)?
        .into_inner();
    let mut answer = None;
    while let Some(mut frame) = inbound.message().await.map_err(convert_status)? {
        answer = answer.or(frame.responses.pop().and_then(|response| response.body));
    }
    answer.ok_or_else(|| Error::outcome_unknown("the response has no known body"))
}

#[cfg(test)]
mod tests {
    use tidegate_proto::{GetRequest, Operation, WriteRequest};

    use super::*;

    #[test]
    fn only_small_gets_and_writes_share_a_call() {
        for (id_count, expected) in [(2, false), (1000, true)] {
            let ids = vec!["a".to_owned(); id_count];
            let write = WriteRequest {
                deletes: ids.clone(),
                ..WriteRequest::default()
            };
            let get = GetRequest {
                ids,
                ..GetRequest::default()
            };
            assert_eq!(is_cancellable(&write.into_body()), expected);
            assert_eq!(is_cancellable(&get.into_body()), expected);
        }
    }
}
