//! The gRPC interface: unary calls, the `Multiplex` and `Dump` streams, health and reflection.

mod cancellation;
mod decode;
mod dispatch;
mod dump;
mod framing;
mod health;
mod multiplex;
mod pending;
mod standard_services;

use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, HeaderValue, Uri};
use axum::response::Response;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use http_body::Frame;
use http_body_util::StreamBody;
use tidegate_core::limits::MAX_REQUEST_BYTES;
use tidegate_core::{Error, Result};
use tidegate_proto::{
    MAX_PROXIED_REQUEST_BYTES, PROXY_METADATA_KEY, UPLOAD_REPORTS_METADATA_KEY,
    convert_error_to_status,
};
use tonic::Status;

use self::decode::decode_message;
pub(crate) use self::dump::merge_dump_tokens;
use self::framing::MessageReader;
pub(crate) use self::framing::{WaitingStreams, encode_message};
use self::multiplex::MultiplexStream;
pub(crate) use self::standard_services::KeylessCalls;
use self::standard_services::StandardServices;
use crate::endpoint::{Endpoint, start_unary};
use crate::payload::{PAYLOAD_TIMEOUT, Payload, create_timeout_error};
use crate::security::{Caller, Role};
use crate::service::Service;

const SERVICE_NAME: &str = tidegate_proto::tidegate_server::SERVICE_NAME;

/// Dispatches gRPC calls by their path.
pub(crate) struct GrpcRouter {
    service: Arc<Service>,
    standard_services: StandardServices,
}

impl GrpcRouter {
    pub(crate) fn new(service: Arc<Service>) -> anyhow::Result<Self> {
        Ok(Self {
            standard_services: StandardServices::new(service.clone())?,
            service,
        })
    }

    pub(crate) fn route(
        &self,
        request: Request,
        keyless_calls: &KeylessCalls,
        waiting_streams: &WaitingStreams,
    ) -> BoxFuture<'static, Response> {
        if find_method(request.uri()).is_none() {
            let response = self.standard_services.serve_call(request, keyless_calls);
            return response.unwrap_or_else(create_error_response).boxed();
        }
        serve_call(self.service.clone(), request, waiting_streams.clone()).boxed()
    }
}

/// Returns the method in `uri` if it is one of the Tidegate service.
fn find_method(uri: &Uri) -> Option<&str> {
    let (service_name, method) = uri.path().trim_start_matches('/').split_once('/')?;
    (service_name == SERVICE_NAME).then_some(method)
}

async fn serve_call(
    service: Arc<Service>,
    request: Request,
    waiting_streams: WaitingStreams,
) -> Response {
    let (parts, body) = request.into_parts();
    let caller = match service.authenticator.authenticate(&parts).await {
        Ok(caller) => caller,
        Err(error) => return create_error_response(error),
    };
    let reports_uploads = parts.headers.contains_key(UPLOAD_REPORTS_METADATA_KEY);
    let (is_proxied, uri) = (parts.headers.contains_key(PROXY_METADATA_KEY), parts.uri);
    match find_method(&uri).unwrap_or_default() {
        "Multiplex" => {
            let max_request_bytes = match is_proxied && caller.authorize(Role::Admin).is_ok() {
                true => MAX_PROXIED_REQUEST_BYTES,
                false => MAX_REQUEST_BYTES,
            };
            let stream = MultiplexStream::new(
                service,
                caller,
                body,
                max_request_bytes,
                waiting_streams,
                reports_uploads,
            );
            create_response(Body::new(stream))
        }
        "Dump" => dump::serve_dump(service, caller, body).boxed().await,
        method => match start_unary(method, service, caller, body) {
            Some(response) => response.await,
            None => Status::unimplemented(format!("{SERVICE_NAME} has no method {method:?}"))
                .into_http(),
        },
    }
}

/// Serves a unary call of the operation `E`.
pub(crate) async fn serve_unary<E: Endpoint>(
    service: Arc<Service>,
    caller: Caller,
    body: Body,
) -> Response {
    let result = async {
        caller.authorize(E::KIND.get_role())?;
        let payload = read_unary_payload(&service, body).await?;
        service.check_capacity(E::KIND, None)?;
        let decode = |bytes: &[u8]| decode_message::<E>(E::MESSAGE_NAME, bytes);
        let encode = |response, _: Option<&mut _>| Ok(encode_message(&response));
        service
            .execute_payload(caller, payload, decode, encode)
            .await
    };
    result
        .await
        .map_or_else(create_error_response, create_unary_response)
}

/// Returns a successful response with one encoded `message`.
pub(crate) fn create_unary_response(message: Bytes) -> Response {
    let frames = [
        Frame::data(message),
        Frame::trailers(create_trailers(Ok(()))),
    ];
    let frames = futures::stream::iter(frames.map(Ok::<_, Infallible>));
    create_response(Body::new(StreamBody::new(frames)))
}

async fn read_unary_payload(service: &Service, body: Body) -> Result<Payload> {
    let mut reader = MessageReader::new(body, service.budget.clone(), MAX_REQUEST_BYTES);
    read_first_message(&mut reader).await
}

async fn read_first_message(reader: &mut MessageReader) -> Result<Payload> {
    let message = poll_fn(|context| reader.poll_message(context));
    tokio::time::timeout(PAYLOAD_TIMEOUT, message)
        .await
        .map_err(|_| create_timeout_error())??
        .ok_or_else(|| Error::invalid_argument("request body has no gRPC message"))
}

pub(crate) fn create_error_response(error: Error) -> Response {
    convert_error_to_status(error).into_http()
}

fn create_response(body: Body) -> Response {
    let mut response = Response::new(body);
    let content_type = HeaderValue::from_static("application/grpc");
    response.headers_mut().insert(CONTENT_TYPE, content_type);
    response
}

fn create_trailers(outcome: Result<()>) -> HeaderMap {
    let status = outcome.map_or_else(convert_error_to_status, |()| Status::ok(""));
    let mut trailers = HeaderMap::new();
    status
        .add_header(&mut trailers)
        .expect("a percent-encoded message is a valid header value");
    trailers
}
