//! The gRPC streams `Multiplex` and `Dump`.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Result;
use futures::channel::{mpsc, oneshot};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tidegate_client::{ConnectionOptions, connect_channel};
use tidegate_proto::tidegate_client::TidegateClient;
use tidegate_proto::{self as proto, request, response};
use tonic::metadata::AsciiMetadataValue;

use super::Reply;
use super::grpc_codec::{decode_dump, decode_response};
use crate::history::Failure;

const MAX_REQUESTS_PER_FRAME: usize = 16;

pub(super) struct GrpcTransport {
    url: String,
    options: ConnectionOptions,
    authorization: Option<AsciiMetadataValue>,
    stream: Mutex<Option<Stream>>,
}

/// One call of `Multiplex`, driven by its own task.
struct Stream {
    requests: mpsc::UnboundedSender<proto::Request>,
    /// `None` once the call has ended.
    pending: PendingResponses,
    next_id: u64,
}

type PendingResponses =
    Arc<Mutex<Option<HashMap<u64, oneshot::Sender<Result<response::Body, Failure>>>>>>;

impl GrpcTransport {
    pub(super) fn new(url: &str, options: &ConnectionOptions) -> Result<Self> {
        Ok(Self {
            url: url.to_owned(),
            options: options.clone(),
            authorization: options.get_authorization()?,
            stream: Mutex::default(),
        })
    }

    pub(super) async fn send_message(&self, message: request::Body) -> Result<Reply, Failure> {
        let response = self.enqueue_request(message);
        decode_response(response.await.unwrap_or(Err(Failure::NoResponse))?)
    }

    /// Reads a whole dump. One that fails at any point counts as unanswered.
    pub(super) async fn dump_rows(&self, request: proto::DumpRequest) -> Result<Reply, Failure> {
        let channel = connect_channel(&self.url, &self.options).await;
        let mut client = TidegateClient::new(channel.map_err(|_| Failure::NotSent)?);
        let stream = client.dump(self.create_call(request)).await;
        let stream = stream.map_err(|_| Failure::NoResponse)?.into_inner();
        decode_dump(
            stream
                .try_collect()
                .await
                .map_err(|_| Failure::NoResponse)?,
        )
    }

    fn create_call<Message>(&self, message: Message) -> tonic::Request<Message> {
        let mut call = tonic::Request::new(message);
        if let Some(authorization) = &self.authorization {
            call.metadata_mut()
                .insert("authorization", authorization.clone());
        }
        call
    }

    fn enqueue_request(
        &self,
        body: request::Body,
    ) -> oneshot::Receiver<Result<response::Body, Failure>> {
        let (sender, receiver) = oneshot::channel();
        let mut stream = self.stream.lock();
        stream.take_if(|stream| stream.pending.lock().is_none());
        let stream = stream.get_or_insert_with(|| self.open_stream());
        stream.next_id += 1;
        if let Some(pending) = stream.pending.lock().as_mut() {
            pending.insert(stream.next_id, sender);
            // If the call has just ended, its task drops `sender` and the caller sees no response.
            let _ = stream.requests.unbounded_send(proto::Request {
                id: stream.next_id,
                body: Some(body),
            });
        }
        receiver
    }

    fn open_stream(&self) -> Stream {
        let (requests, receiver) = mpsc::unbounded();
        let frames = receiver.ready_chunks(MAX_REQUESTS_PER_FRAME);
        let call = self.create_call(frames.map(|requests| proto::RequestFrame { requests }));
        let pending: PendingResponses = Arc::new(Mutex::new(Some(HashMap::new())));
        let stream = Stream {
            requests,
            pending: pending.clone(),
            next_id: 0,
        };
        let (url, options) = (self.url.clone(), self.options.clone());
        tokio::spawn(async move {
            let mut failure = Failure::NotSent;
            if let Ok(channel) = connect_channel(&url, &options).await {
                failure = Failure::NoResponse;
                let mut client = TidegateClient::new(channel).max_decoding_message_size(usize::MAX);
                if let Ok(frames) = client.multiplex(call).await {
                    deliver_responses(frames.into_inner(), &pending).await;
                }
            }
            for sender in pending
                .lock()
                .take()
                .into_iter()
                .flat_map(HashMap::into_values)
            {
                let _ = sender.send(Err(failure.clone()));
            }
        });
        stream
    }
}

async fn deliver_responses(
    mut frames: tonic::Streaming<proto::ResponseFrame>,
    pending: &PendingResponses,
) {
    while let Ok(Some(frame)) = frames.message().await {
        for response in frame.responses {
            let sender = pending
                .lock()
                .as_mut()
                .and_then(|pending| pending.remove(&response.id));
            if let Some(sender) = sender {
                let missing = || Failure::Malformed("the response has no body".into());
                let _ = sender.send(response.body.ok_or_else(missing));
            }
        }
    }
}
