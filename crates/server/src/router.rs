//! Sends each request to the gRPC or the HTTP interface.

use std::sync::Arc;

use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::future::{BoxFuture, ready};
use futures::{FutureExt, TryFutureExt};
use tidegate_core::Error;
use tidegate_node::{Node, StartingNode};
use tokio::sync::SetOnce;

use crate::grpc::{self, GrpcRouter, KeylessCalls, WaitingStreams};
use crate::http::{self, HttpError, HttpRouter};
use crate::proxy;
use crate::security::{ApiKeys, OriginPolicy};
use crate::service::Service;
use crate::startup::StartupService;

/// The entry point of every client request.
pub(crate) struct Router {
    origin_policy: OriginPolicy,
    pub api_keys: ApiKeys,
    startup: Arc<StartupService>,
    /// Set once the node has loaded its data directory.
    routes: SetOnce<Routes>,
}

struct Routes {
    service: Arc<Service>,
    http: HttpRouter,
    grpc: GrpcRouter,
}

impl Router {
    /// Returns a router that answers for `starting_node` until [`Self::set_service`].
    pub(crate) fn new(
        starting_node: Arc<StartingNode>,
        api_keys: ApiKeys,
        origin_policy: OriginPolicy,
    ) -> Self {
        Self {
            origin_policy,
            startup: Arc::new(StartupService::new(starting_node, api_keys.clone())),
            api_keys,
            routes: SetOnce::new(),
        }
    }

    /// Sends all further requests to `service`, also those of open connections.
    pub(crate) fn set_service(&self, service: &Arc<Service>) -> anyhow::Result<()> {
        let routes = Routes {
            service: service.clone(),
            http: HttpRouter::new(service.clone()),
            grpc: GrpcRouter::new(service.clone())?,
        };
        anyhow::ensure!(
            self.routes.set(routes).is_ok(),
            "the service is already set"
        );
        self.startup.stop_forwarding();
        Ok(())
    }

    pub(crate) fn get_service(&self) -> Option<&Service> {
        Some(&self.routes.get()?.service)
    }

    pub(crate) async fn wait_for_service(&self) -> &Service {
        &self.routes.wait().await.service
    }

    /// Answers `request`, with `refusal` if there is one. `keyless_calls` and `waiting_streams` are
    /// those of its connection.
    pub(crate) fn route(
        &self,
        request: Request,
        refusal: Option<Error>,
        keyless_calls: &KeylessCalls,
        waiting_streams: &WaitingStreams,
    ) -> BoxFuture<'static, Response> {
        let is_grpc = is_grpc_request(&request);
        let refusal = refusal.or_else(|| {
            self.origin_policy
                .check_request(request.uri(), request.headers())
                .err()
                // A browser sends `Origin` for a module script, and a proxy may replace `Host`.
                .filter(|_| request.uri().path() != http::STATUS_SCRIPT_PATH)
        });
        let Some(routes) = self.routes.get() else {
            return match refusal {
                Some(error) => ready(create_error_response(error, is_grpc)).boxed(),
                None => (self.startup.clone().answer_request(request))
                    .unwrap_or_else(move |error| create_error_response(error, is_grpc))
                    .boxed(),
            };
        };
        match (refusal, &routes.service.node) {
            (Some(error), _) => ready(create_error_response(error, is_grpc)).boxed(),
            (None, Node::Index(node)) if proxy::needs_log_node(request.uri().path()) => {
                let (service, node) = (routes.service.clone(), node.clone());
                let pass = async move {
                    let (parts, body) = request.into_parts();
                    service.authenticator.authenticate(&parts).await?;
                    proxy::proxy_request(&service, &node, Request::from_parts(parts, body)).await
                };
                let convert_error = move |error| create_error_response(error, is_grpc);
                pass.unwrap_or_else(convert_error).boxed()
            }
            (None, _) if is_grpc => routes.grpc.route(request, keyless_calls, waiting_streams),
            (None, _) => routes.http.route(request),
        }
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
