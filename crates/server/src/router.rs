//! Sends each request to the gRPC or the HTTP interface.

use std::sync::Arc;

use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::future::{BoxFuture, Either, ready};
use futures::{FutureExt, TryFutureExt};
use tidegate_core::Error;
use tidegate_node::Node;
use tower::ServiceExt;

use crate::grpc::{self, GrpcRouter, KeylessCalls, WaitingStreams};
use crate::http::{self, HttpError};
use crate::proxy;
use crate::security::OriginPolicy;
use crate::service::Service;

/// The entry point of every client request.
pub(crate) struct Router {
    service: Arc<Service>,
    origin_policy: OriginPolicy,
    http: axum::Router,
    grpc: GrpcRouter,
}

impl Router {
    pub(crate) fn new(service: &Arc<Service>, origin_policy: OriginPolicy) -> anyhow::Result<Self> {
        Ok(Self {
            service: service.clone(),
            origin_policy,
            http: http::create_router(service.clone()),
            grpc: GrpcRouter::new(service.clone())?,
        })
    }

    /// Answers `request`, with `refusal` if there is one. `keyless_calls` and `waiting_streams` are
    /// those of its connection.
    pub(crate) fn route(
        &self,
        request: Request,
        refusal: Option<Error>,
        keyless_calls: &KeylessCalls,
        waiting_streams: &WaitingStreams,
    ) -> impl Future<Output = Response> + Send + use<> {
        let is_grpc = is_grpc_request(&request);
        let refusal = refusal.or_else(|| {
            self.origin_policy
                .check_request(request.uri(), request.headers())
                .err()
                // A browser sends `Origin` for a module script, and a proxy may replace `Host`.
                .filter(|_| request.uri().path() != http::STATUS_SCRIPT_PATH)
        });
        let response: BoxFuture<_> = match (refusal, &self.service.node) {
            (Some(error), _) => ready(create_error_response(error, is_grpc)).boxed(),
            (None, Node::Index(node)) if proxy::needs_log_node(request.uri().path()) => {
                let (service, node) = (self.service.clone(), node.clone());
                let pass = async move {
                    service.authenticate(request.headers())?;
                    proxy::proxy_request(&node, request).await
                };
                let convert_error = move |error| create_error_response(error, is_grpc);
                pass.unwrap_or_else(convert_error).boxed()
            }
            (None, _) if is_grpc => self.grpc.route(request, keyless_calls, waiting_streams),
            (None, _) => {
                let response = self.http.clone().oneshot(request);
                return Either::Left(response.map(IntoResponse::into_response));
            }
        };
        Either::Right(response)
    }
}

fn create_error_response(error: Error, is_grpc: bool) -> Response {
    if is_grpc {
        grpc::create_error_response(error)
    } else {
        HttpError::from(error).into_response()
    }
}

/// Returns whether `request` is a gRPC call.
pub(crate) fn is_grpc_request<B>(request: &axum::http::Request<B>) -> bool {
    request
        .headers()
        .get(CONTENT_TYPE)
        .is_some_and(|value| value.as_bytes().starts_with(b"application/grpc"))
}
