//! Sends requests over HTTP, over a multiplexed gRPC stream, or through the Rust client.
//!
//! The first two neither retry nor route, so a defect in the client library cannot hide one in the
//! server. The third subjects the library's retries and hedges to the same checks.

mod client;
mod grpc;
mod grpc_codec;
mod http;
mod response;

use std::time::Duration;

use anyhow::{Result, bail};
pub use reqwest::Method;
pub use response::{Reply, decode_answer, decode_commit, parse_timestamp};
use serde_json::Value;
use tidegate_client::{ConnectionOptions, CredentialArgs};

use crate::history::{Failure, Mutation, Query, ReadOptions, RowChanges};
use crate::rows::{Version, generate_workload_vector};
use crate::tenants::{format_collection_name, remove_tenant};

/// The timeout of requests that only observe or configure a node.
const CONTROL_TIMEOUT: Duration = Duration::from_secs(2);

/// The protocol of one request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Protocol {
    /// HTTP/1.1 with JSON.
    Http,
    /// The `Multiplex` gRPC stream.
    Grpc,
    /// The Rust client, which starts from this node and may use any member.
    Client,
}

/// One request of the workload.
pub struct Request<'request> {
    /// The name of the collection.
    pub collection: &'request str,
    /// The tenant, if the collection has tenants.
    pub tenant: Option<&'static str>,
    /// Leaves the field `tenant` out, because the scope of the API key implies it.
    pub is_tenant_implied: bool,
    /// The dimension of the collection.
    pub dimension: usize,
    /// The session token.
    pub token: Option<&'request str>,
    /// The operation.
    pub body: RequestBody<'request>,
}

/// The operation in a [`Request`].
#[derive(Clone, Copy)]
pub enum RequestBody<'request> {
    /// A write.
    Write {
        /// Its `request_id`. Without one, the write has `at_least_once`.
        request_id: Option<uuid::Uuid>,
        /// The change.
        mutation: &'request Mutation,
        /// Its `timeout_ms`.
        timeout_ms: u32,
    },
    /// A read.
    Read(&'request ReadOptions, &'request Query),
}

impl Request<'_> {
    /// Returns the name of collection `number` of the same run.
    fn format_other_name(&self, number: u8) -> String {
        let (prefix, _) = self.collection.rsplit_once('-').unwrap_or_default();
        format_collection_name(prefix, number)
    }

    /// Returns the value of the field `tenant`.
    fn get_tenant_field(&self) -> Option<&'static str> {
        self.tenant.filter(|_| !self.is_tenant_implied)
    }

    /// Returns the vector to send for `version`, which is too long in the last row of an invalid write.
    fn build_vector(&self, changes: &RowChanges, version: Version) -> Vec<f32> {
        let is_last = changes
            .upserts
            .last()
            .is_some_and(|&(_, last)| last == version);
        generate_workload_vector(
            version,
            self.dimension + usize::from(changes.is_invalid && is_last),
        )
    }
}

fn get_index_name(is_graph: bool) -> &'static str {
    if is_graph { "graph" } else { "partitioned" }
}

/// The connections to one node.
pub struct Endpoint {
    url: String,
    options: ConnectionOptions,
    http: http::HttpTransport,
    grpc: grpc::GrpcTransport,
    client: client::ClientTransport,
}

impl Endpoint {
    /// Prepares connections to `url`. They are opened on first use, and again after they break.
    pub fn new(url: &str, credentials: &CredentialArgs) -> Result<Self> {
        Self::from_options(
            url.trim_end_matches('/').to_owned(),
            credentials.load_options()?,
        )
    }

    /// Prepares other connections to the same node, which send `api_key`.
    pub fn with_api_key(&self, api_key: &str) -> Result<Self> {
        let options = ConnectionOptions {
            api_key: Some(api_key.to_owned()),
            ..self.options.clone()
        };
        Self::from_options(self.url.clone(), options)
    }

    fn from_options(url: String, options: ConnectionOptions) -> Result<Self> {
        Ok(Self {
            http: http::HttpTransport::new(&url, &options)?,
            grpc: grpc::GrpcTransport::new(&url, &options)?,
            client: client::ClientTransport::new(&url, options.clone())?,
            url,
            options,
        })
    }

    /// Returns the API key and the TLS settings of the connections.
    pub fn get_options(&self) -> &ConnectionOptions {
        &self.options
    }

    /// Returns the base URL.
    pub fn get_url(&self) -> &str {
        &self.url
    }

    /// Sends one request and waits at most `timeout` for its response. A dump ignores `protocol`.
    pub async fn send_request(
        &self,
        request: &Request<'_>,
        protocol: Protocol,
        timeout: Duration,
    ) -> Result<Reply, Failure> {
        let reply = self.exchange_messages(request, protocol, timeout).await?;
        let (Reply::Success(body), Some(tenant)) = (&reply, request.tenant) else {
            return Ok(reply);
        };
        let (mut plain_body, is_dump) = (
            body.clone(),
            matches!(request.body, RequestBody::Read(_, Query::Dump)),
        );
        match remove_tenant(&mut plain_body, tenant, is_dump) {
            Some(()) => Ok(Reply::Success(plain_body)),
            None => Err(Failure::Malformed(format!(
                "a row is not of tenant {tenant}: {body}"
            ))),
        }
    }

    async fn exchange_messages(
        &self,
        request: &Request<'_>,
        protocol: Protocol,
        timeout: Duration,
    ) -> Result<Reply, Failure> {
        if let RequestBody::Read(options, Query::Dump) = request.body {
            let reply = self
                .grpc
                .dump_rows(grpc_codec::encode_dump(request, options));
            let reply = tokio::time::timeout(timeout, reply).await;
            return reply.unwrap_or(Err(Failure::NoResponse));
        }
        match protocol {
            Protocol::Http => {
                let (method, path, body) = http::encode_request(request);
                self.send_json(method, &path, body, timeout).await
            }
            Protocol::Client => {
                let reply = self
                    .client
                    .send_message(grpc_codec::encode_request(request));
                tokio::time::timeout(timeout, reply)
                    .await
                    .unwrap_or(Err(Failure::NoResponse))
            }
            Protocol::Grpc => {
                self.send_message(grpc_codec::encode_request(request), timeout)
                    .await
            }
        }
    }

    /// Sends `body` to `path`. For `GET` and `DELETE`, its fields become query parameters.
    /// A request that requires a `request_id` gets a new one, unless it has one or `at_least_once`.
    pub async fn send_json(
        &self,
        method: Method,
        path: &str,
        mut body: Value,
        timeout: Duration,
    ) -> Result<Reply, Failure> {
        add_request_id(&method, path, &mut body);
        self.http.send_json(method, path, body, timeout).await
    }

    /// Posts `text`, which need not be valid JSON, to `path`.
    pub async fn post_text(
        &self,
        path: &str,
        text: String,
        timeout: Duration,
    ) -> Result<Reply, Failure> {
        self.http.post_text(path, text, timeout).await
    }

    /// Returns the status code and body of a `GET` of `path`.
    pub async fn get_text(&self, path: &str) -> Result<(u16, String)> {
        self.http.get_text(path, CONTROL_TIMEOUT).await
    }

    /// Sends `message` on the gRPC stream.
    pub async fn send_message(
        &self,
        message: tidegate_proto::request::Body,
        timeout: Duration,
    ) -> Result<Reply, Failure> {
        let reply = tokio::time::timeout(timeout, self.grpc.send_message(message)).await;
        reply.unwrap_or(Err(Failure::NoResponse))
    }

    /// Sends a request that observes or configures the node, and requires it to succeed.
    pub async fn send_control(&self, method: Method, path: &str, body: Value) -> Result<Value> {
        match self.send_json(method, path, body, CONTROL_TIMEOUT).await {
            Ok(Reply::Success(body)) => Ok(body),
            other => bail!("{}{path} failed: {other:?}", self.url),
        }
    }

    /// Returns the body of `GET /v1/status`.
    pub async fn get_status(&self) -> Result<Value> {
        self.send_control(Method::GET, "/v1/status", Value::Null)
            .await
    }
}

/// Adds a new `request_id` to the `body` of a write of rows or of the deletion of a collection,
/// unless it has one or `at_least_once`. A caller that retries calls this before the first copy.
pub fn add_request_id(method: &Method, path: &str, body: &mut Value) {
    let is_required = path.starts_with("/v1/collections/")
        && (method == Method::DELETE || path.ends_with("/write"));
    let has_option = |name| path.contains(name) || !body[name].is_null();
    if is_required && !has_option("request_id") && !has_option("at_least_once") {
        body["request_id"] = uuid::Uuid::now_v7().to_string().into();
    }
}
