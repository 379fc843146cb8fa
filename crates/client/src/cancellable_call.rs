//! Sends one request in a `Multiplex` call of its own. A request cannot leave a shared call, but
//! nodes of every release stop the requests of a call that is reset.

use tidegate_core::{Error, ErrorCode, Result};
use tidegate_proto::tidegate_client::TidegateClient;
use tidegate_proto::{
    PROXY_METADATA_KEY, Request, RequestFrame, convert_status_to_error, request, response,
};
use tonic::metadata::{AsciiMetadataValue, MetadataMap};
use tonic::transport::Channel;

use crate::endpoint::describe_root_cause;
use crate::queue::QueuedRequest;

/// Returns whether a log node stops working on `body` when its caller disconnects.
pub(crate) fn is_cancellable(body: &request::Body) -> bool {
    use request::Body::{BatchSearch, Count, Get, GetCollection, ListCollections, Scan, Write};
    match body {
        Write(write) => write.may_be_costly(),
        BatchSearch(_) | Count(_) | Get(_) | GetCollection(_) | ListCollections(_) | Scan(_) => {
            true
        }
        _ => false,
    }
}

/// Answers `request`, unless its future is dropped first.
pub(crate) async fn send_cancellable_request(
    client: TidegateClient<Channel>,
    metadata: MetadataMap,
    mut request: QueuedRequest,
) {
    tokio::select! {
        () = request.responder.closed() => {}
        result = call_node(client, metadata, request.body) => {
            let _ = request.responder.send(result);
        }
    }
}

async fn call_node(
    mut client: TidegateClient<Channel>,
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
    let requests = vec![Request {
        id: 0,
        body: Some(body),
    }];
    metadata.insert(PROXY_METADATA_KEY, AsciiMetadataValue::from_static("true"));
    let frames = tokio_stream::once(RequestFrame { requests });
    let call = tonic::Request::from_parts(metadata, Default::default(), frames);
    let mut inbound = (client.multiplex(call).await.map_err(convert_status)?).into_inner();
    let mut answer = None;
    while let Some(mut frame) = inbound.message().await.map_err(convert_status)? {
        answer = answer.or(frame.responses.pop().and_then(|response| response.body));
    }
    answer.ok_or_else(|| Error::outcome_unknown("the response has no known body"))
}
