//! The `Multiplex` gRPC stream. Responses are converted to the JSON form of the HTTP interface.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use futures::channel::{mpsc, oneshot};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tidegate_proto::tidegate_client::TidegateClient;
use tidegate_proto::{self as proto, request, response};
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::{self, Certificate, ClientTlsConfig};

use super::{Reply, Request, RequestBody};
use crate::history::{Failure, Mutation, OnLag, Query, ReadOptions};
use crate::rows::{Key, format_id, generate_attributes};

/// Detects a connection whose other end lost power or was cut off.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
const MAX_REQUESTS_PER_FRAME: usize = 16;

pub(super) struct GrpcTransport {
    endpoint: transport::Endpoint,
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
    pub(super) fn new(url: &str, api_key: Option<&str>, authority: Option<&[u8]>) -> Result<Self> {
        let mut endpoint = transport::Endpoint::from_shared(url.to_owned())?
            .connect_timeout(KEEPALIVE_INTERVAL)
            .http2_keep_alive_interval(KEEPALIVE_INTERVAL)
            .keep_alive_timeout(KEEPALIVE_INTERVAL);
        if let Some(authority) = authority {
            let authority = Certificate::from_pem(authority);
            endpoint = endpoint.tls_config(ClientTlsConfig::new().ca_certificate(authority))?;
        }
        let authorization = api_key
            .map(|key| format!("Bearer {key}").parse())
            .transpose()?;
        Ok(Self {
            endpoint,
            authorization,
            stream: Mutex::default(),
        })
    }

    pub(super) async fn send_message(&self, message: request::Body) -> Result<Reply, Failure> {
        let response = self.enqueue_request(message);
        decode_response(response.await.unwrap_or(Err(Failure::NoResponse))?)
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
        let mut call = tonic::Request::new(frames.map(|requests| proto::RequestFrame { requests }));
        if let Some(authorization) = &self.authorization {
            call.metadata_mut()
                .insert("authorization", authorization.clone());
        }
        let pending: PendingResponses = Arc::new(Mutex::new(Some(HashMap::new())));
        let stream = Stream {
            requests,
            pending: pending.clone(),
            next_id: 0,
        };
        let endpoint = self.endpoint.clone();
        tokio::spawn(async move {
            let mut failure = Failure::NotSent;
            if let Ok(channel) = endpoint.connect().await {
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

fn format_ids(keys: &[Key]) -> Vec<String> {
    keys.iter().copied().map(format_id).collect()
}

pub(super) fn encode_request(request: &Request<'_>) -> request::Body {
    let token = request.token.unwrap_or_default().to_owned();
    match request.body {
        RequestBody::Write {
            request_id,
            mutation,
            timeout_ms,
        } => {
            let request_id = request_id.to_string();
            let options = proto::WriteOptions {
                token,
                request_id,
                timeout_ms: Some(timeout_ms),
            };
            encode_mutation(request, mutation, Some(options))
        }
        RequestBody::Read(options, query) => {
            encode_query(request, query, Some(encode_read_options(options, token)))
        }
    }
}

#[allow(
    clippy::needless_update,
    reason = "fields that the workload does not use keep their defaults"
)]
fn encode_mutation(
    request: &Request<'_>,
    mutation: &Mutation,
    options: Option<proto::WriteOptions>,
) -> request::Body {
    let collection = request.collection.to_owned();
    match mutation {
        Mutation::Create(metric) => {
            request::Body::CreateCollection(proto::CreateCollectionRequest {
                collection,
                dimension: request.dimension as u32,
                metric: format!("{metric:?}").to_lowercase(),
                options,
                ..Default::default()
            })
        }
        Mutation::Drop => request::Body::DeleteCollection(proto::DeleteCollectionRequest {
            collection,
            options,
        }),
        Mutation::Rows(changes) => {
            let upserts = changes.upserts.iter().map(|&(key, version)| proto::Upsert {
                id: format_id(key),
                vector: request.build_vector(changes, version),
                attributes: generate_attributes(version).to_string(),
                ..Default::default()
            });
            request::Body::Write(proto::WriteRequest {
                collection,
                upserts: upserts.collect(),
                deletes: format_ids(&changes.deletes),
                options,
                ..Default::default()
            })
        }
    }
}

#[allow(
    clippy::needless_update,
    reason = "fields that the workload does not use keep their defaults"
)]
fn encode_query(
    request: &Request<'_>,
    query: &Query,
    options: Option<proto::ReadOptions>,
) -> request::Body {
    let collection = request.collection.to_owned();
    match query {
        Query::Describe => request::Body::GetCollection(proto::GetCollectionRequest {
            collection,
            options,
        }),
        Query::Get(keys) => request::Body::Get(proto::GetRequest {
            collection,
            ids: format_ids(keys),
            options,
            ..Default::default()
        }),
        Query::Search(search) => request::Body::Search(proto::SearchRequest {
            collection,
            vector: search.vector.generate(request.dimension),
            k: search.k,
            filter: search
                .filter
                .map(|filter| filter.to_json().to_string())
                .unwrap_or_default(),
            exact: search.is_exact,
            include_attributes: (!search.includes_attributes).then_some(false),
            options,
            ..Default::default()
        }),
    }
}

fn encode_read_options(options: &ReadOptions, token: String) -> proto::ReadOptions {
    let mut encoded = proto::ReadOptions {
        token,
        timeout_ms: options.timeout_ms,
        max_staleness_ms: options.max_staleness_ms,
        ..Default::default()
    };
    encoded.set_on_lag(match options.on_lag {
        OnLag::Auto => proto::OnLag::Auto,
        OnLag::Wait => proto::OnLag::Wait,
        OnLag::Fail => proto::OnLag::Fail,
    });
    if options.is_strong {
        encoded.set_consistency(proto::Consistency::Strong);
    }
    encoded
}

/// Parses attribute text. Invalid text becomes a string, which matches no version.
fn parse_attributes(text: &str) -> Value {
    if text.is_empty() {
        return Value::Null;
    }
    serde_json::from_str(text).unwrap_or_else(|_| text.into())
}

fn convert_hit(hit: &proto::Hit) -> Value {
    json!({
        "id": hit.id,
        "score": hit.score,
        "commit_timestamp": hit.commit_timestamp.to_string(),
        "attributes": parse_attributes(&hit.attributes),
    })
}

fn convert_row(row: &proto::Row) -> Value {
    json!({
        "id": row.id,
        "vector": row.vector,
        "commit_timestamp": row.commit_timestamp.to_string(),
        "attributes": parse_attributes(&row.attributes),
    })
}

fn decode_response(body: response::Body) -> Result<Reply, Failure> {
    let (mut fields, receipt) = match body {
        response::Body::Error(error) => {
            return Ok(Reply::Error(json!({
                "code": error.code,
                "message": error.message,
                "watermark": error.watermark.map(|watermark| watermark.to_string()),
                "token": error.token,
                "retry_after_ms": error.retry_after_ms,
            })));
        }
        response::Body::Write(write) => {
            let commit_timestamp = write.commit_timestamp.to_string();
            (
                json!({"commit_timestamp": commit_timestamp, "token": write.token}),
                None,
            )
        }
        response::Body::Search(search) => (
            json!({"hits": Value::from_iter(search.hits.iter().map(convert_hit))}),
            search.receipt,
        ),
        response::Body::Get(get) => (
            json!({"rows": Value::from_iter(get.rows.iter().map(convert_row))}),
            get.receipt,
        ),
        response::Body::GetCollection(settings) => {
            let metric = settings.collection.map(|collection| collection.metric);
            (json!({"metric": metric}), settings.receipt)
        }
        other => return Err(Failure::Malformed(format!("{other:?}"))),
    };
    if let Some(receipt) = receipt {
        fields["watermark"] = receipt.watermark.to_string().into();
        fields["token"] = receipt.token.into();
        fields["served_by"] = receipt.served_by.into();
    }
    Ok(Reply::Success(fields))
}
