//! The Rust client, whose routing, hedging and retries make one call a single operation.

use anyhow::Result;
use tidegate_client::{Client, ClientOptions, ConnectionOptions, Route};
use tidegate_proto::{ReadOperation, WriteOperation, request, response};

use super::Reply;
use super::grpc_codec::decode_response;
use crate::history::Failure;

pub(super) struct ClientTransport {
    client: Client,
}

impl ClientTransport {
    pub(super) fn new(url: &str, connection: ConnectionOptions) -> Result<Self> {
        let options = ClientOptions {
            connection,
            ..ClientOptions::default()
        };
        Ok(Self {
            client: Client::new([url], options)?,
        })
    }

    pub(super) async fn send_message(&self, message: request::Body) -> Result<Reply, Failure> {
        match message {
            request::Body::Search(request) => self.read(request).await,
            request::Body::BatchSearch(request) => self.read(request).await,
            request::Body::Get(request) => self.read(request).await,
            request::Body::Count(request) => self.read(request).await,
            request::Body::Scan(request) => self.read(request).await,
            request::Body::GetCollection(request) => self.read(request).await,
            request::Body::ListCollections(request) => self.read(request).await,
            request::Body::Write(request) => self.write(request).await,
            request::Body::CreateCollection(request) => self.write(request).await,
            request::Body::DeleteCollection(request) => self.write(request).await,
            request::Body::UpdateCollection(request) => self.write(request).await,
            request::Body::SetAlias(request) => self.write(request).await,
            request::Body::DeleteAlias(request) => self.write(request).await,
            request::Body::RebuildIndex(request) => self.write(request).await,
            other => unreachable!("the workload does not send {other:?}"),
        }
    }

    async fn read<Request: ReadOperation>(&self, request: Request) -> Result<Reply, Failure> {
        match self.client.read(request, &Route::Any).await {
            Ok(response) => decode_response(Request::wrap_response(response)),
            // The client reports its own timeouts and lost connections with these codes.
            Err(error) if error.code.is_retryable() => Err(Failure::NoResponse),
            Err(error) => decode_response(response::Body::Error(error.into())),
        }
    }

    async fn write(&self, request: impl WriteOperation) -> Result<Reply, Failure> {
        decode_response(match self.client.write(request, &Route::Any).await {
            Ok(response) => response::Body::Write(response),
            Err(error) => response::Body::Error(error.into()),
        })
    }
}
