//! The HTTP/JSON interface. Its OpenAPI document is generated from the handlers and their types.

mod admin;
mod call;
mod collections;
mod error;
mod json;
mod keys;
mod monitoring;
mod openapi;
mod options;
mod projection;
mod purge;
mod reserved_keys;
mod rows;
mod search;
mod shards;
pub(crate) mod status;
mod status_page;
mod tokens;
mod vector;
mod write;

use std::sync::Arc;

use axum::extract::{FromRequest, Request};
use axum::http::header::CONTENT_TYPE;
use axum::http::{Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use tidegate_core::validation::quote;
use tidegate_core::{Error, ErrorCode};
use tower::ServiceExt;
use utoipa_axum::router::OpenApiRouter;

pub(crate) use self::call::{CLUSTER_ID_HEADER, NODE_ID_HEADER};
use self::call::{Call, PathParameter};
use self::error::HttpResult;
pub(crate) use self::error::{HttpError, encode_error};
pub(crate) use self::json::Json;
pub(crate) use self::monitoring::{SUCCESS, create_readiness_error};
pub(crate) use self::search::is_search_path;
use self::search::split_collection_path;
pub(crate) use self::status_page::STATUS_SCRIPT_PATH;
use crate::service::Service;

type ApiRouter = OpenApiRouter<Arc<Service>>;

/// Sends each HTTP request to its handler.
pub(crate) struct HttpRouter {
    service: Arc<Service>,
    all_routes: axum::Router,
}

impl HttpRouter {
    pub(crate) fn new(service: Arc<Service>) -> Self {
        let all_routes = create_router(service.clone());
        Self {
            service,
            all_routes,
        }
    }

    /// Answers `request`. Searches and writes skip axum's layers, unless their path needs decoding.
    /// See `journal/decisions/serving/http-cost.md`.
    pub(crate) fn route(&self, request: Request) -> BoxFuture<'static, Response> {
        let target = split_collection_path(request.uri().path()).filter(|(name, _)| {
            request.method() == Method::POST && !name.is_empty() && !name.contains('%')
        });
        match target {
            Some((name, "search")) => self.call_handler(search::search, name.into(), request),
            Some((name, "write")) => self.call_handler(write::write, name.into(), request),
            _ => (self.all_routes.clone().oneshot(request))
                .map(IntoResponse::into_response)
                .boxed(),
        }
    }

    fn call_handler<F: Future<Output = HttpResult> + Send + 'static>(
        &self,
        handler: impl FnOnce(PathParameter, Call) -> F + Send + 'static,
        collection: String,
        request: Request,
    ) -> BoxFuture<'static, Response> {
        let service = self.service.clone();
        Box::pin(async move {
            let call = match Call::from_request(request, &service).await {
                Ok(call) => call,
                Err(error) => return error.into_response(),
            };
            let result = handler(PathParameter(collection), call).await;
            result.into_response()
        })
    }
}

fn create_router(service: Arc<Service>) -> axum::Router {
    let (router, document) = OpenApiRouter::with_openapi(openapi::create_document())
        .merge(collections::create_routes())
        .merge(write::create_routes())
        .merge(rows::create_routes())
        .merge(search::create_routes())
        .merge(status::create_routes())
        .merge(monitoring::create_routes())
        .merge(keys::create_routes())
        .merge(shards::create_routes())
        .merge(purge::create_routes())
        .merge(admin::create_routes(service.is_fault_injection_enabled))
        .split_for_parts();
    let document = Bytes::from(openapi::finish_document(document));
    let get_document = async move || ([(CONTENT_TYPE, "application/json")], document);
    router
        .route("/openapi.json", get(get_document))
        .merge(status_page::create_routes())
        .method_not_allowed_fallback(refuse_method)
        .fallback(refuse_path)
        .with_state(service)
}

async fn refuse_method(method: Method, uri: Uri) -> HttpError {
    let message = format!(
        "method {} is not allowed for path {}",
        quote(method.as_str()),
        quote(uri.path())
    );
    HttpError::from(Error::invalid_argument(message)).with_status(StatusCode::METHOD_NOT_ALLOWED)
}

async fn refuse_path(uri: Uri) -> HttpError {
    let message = format!(
        "path {} does not exist; /openapi.json lists the endpoints",
        quote(uri.path())
    );
    Error::new(ErrorCode::NotFound, message).into()
}
