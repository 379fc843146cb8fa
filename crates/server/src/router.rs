//! Sends each request to the gRPC or the HTTP interface.

use std::sync::Arc;

use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use futures::future::{BoxFuture, Either, ready};
use tidegate_core::Error;
use tower::ServiceExt;

use crate::grpc::{self, GrpcRouter};
use crate::http::{self, HttpError};
use crate::security::OriginPolicy;
use crate::service::Service;

/// The entry point of every client request.
pub(crate) struct Router {
    origin_policy: OriginPolicy,
    http: axum::Router,
    grpc: GrpcRouter,
}

impl Router {
    pub(crate) fn new(service: &Arc<Service>, origin_policy: OriginPolicy) -> anyhow::Result<Self> {
        Ok(Self {
            origin_policy,
            http: http::create_router(service.clone()),
            grpc: GrpcRouter::new(service.clone())?,
        })
    }

    /// Answers `request`, with `refusal` if there is one.
    pub(crate) fn route(
        &self,
        request: Request,
        refusal: Option<Error>,
    ) -> impl Future<Output = Response> + Send + use<> {
        let is_grpc = is_grpc_request(&request);
        let refusal = refusal.or_else(|| {
            self.origin_policy
                .check_request(request.uri(), request.headers())
                .err()
        });
        let response: BoxFuture<_> = match (refusal, is_grpc) {
            (None, false) => {
                let response = self.http.clone().oneshot(request);
                return Either::Left(response.map(IntoResponse::into_response));
            }
            (None, true) => self.grpc.route(request),
            (Some(error), false) => ready(HttpError::from(error).into_response()).boxed(),
            (Some(error), true) => ready(grpc::create_error_response(error)).boxed(),
        };
        Either::Right(response)
    }
}

/// Returns whether `request` is a gRPC call.
pub(crate) fn is_grpc_request<B>(request: &axum::http::Request<B>) -> bool {
    request
        .headers()
        .get(CONTENT_TYPE)
        .is_some_and(|value| value.as_bytes().starts_with(b"application/grpc"))
}
