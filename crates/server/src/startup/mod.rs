//! Answers requests while the node loads its data directory, which can take minutes.

mod forwarding;
mod options;

use std::sync::Arc;

use axum::extract::Request;
use axum::http::Method;
use axum::http::header::AUTHORIZATION;
use axum::response::{IntoResponse, Response};
use tidegate_core::{Error, Result, Timestamp, Watermark};
use tidegate_node::StartingNode;
use tonic_health::pb::HealthCheckResponse;
use tonic_health::pb::health_check_response::ServingStatus;

use self::forwarding::StartupForwarder;
use self::options::Operation;
use crate::grpc::{create_unary_response, encode_message};
use crate::http::status::NodeStatus;
use crate::http::{Json, SUCCESS, create_readiness_error};
use crate::security::{ApiKeys, has_stored_key};

const REFUSAL_MESSAGE: &str = "the node is loading its data directory; see /v1/status";

/// Returns whether a request to `path` passes through the gate.
pub(crate) fn is_read(method: &Method, path: &str) -> bool {
    Operation::from_path(method, path).is_some_and(|operation| operation.is_read)
}

pub(crate) struct StartupService {
    node: Arc<StartingNode>,
    api_keys: ApiKeys,
    forwarder: Option<StartupForwarder>,
}

impl StartupService {
    pub fn new(node: Arc<StartingNode>, api_keys: ApiKeys) -> Self {
        Self {
            forwarder: node
                .find_peers()
                .map(|(urls, options)| StartupForwarder::new(urls, options)),
            node,
            api_keys,
        }
    }

    /// Answers the probes and the status, and forwards reads and writes. Failing that, a read gets
    /// `NOT_READY`, and any other request `UNAVAILABLE`.
    pub async fn answer_request(self: Arc<Self>, request: Request) -> Result<Response> {
        let authorization = request.headers().get(AUTHORIZATION).cloned();
        let authorization = authorization.as_ref().map(|value| value.as_bytes());
        // Only a peer can verify a key of the log.
        let authenticate = || match self.api_keys.find_key(authorization) {
            Err(_) if has_stored_key(authorization) => Ok(false),
            result => result.map(|_| true),
        };
        let get_status = || match authenticate()? {
            true => Ok(self.node.get_status()),
            false => Err(Error::unavailable(REFUSAL_MESSAGE)),
        };
        let create_not_ready =
            || create_readiness_error(REFUSAL_MESSAGE, Watermark(Timestamp::ZERO));
        let operation = match request.uri().path() {
            "/healthz" => return Ok(SUCCESS.into_response()),
            "/readyz" | "/readyz/writes" | "/readyz/quorum" => return Err(create_not_ready()),
            "/v1/status" => return Ok(Json(NodeStatus::from(get_status()?)).into_response()),
            "/tidegate.v1.Tidegate/Status" => {
                return Ok(create_unary_response(encode_message(&get_status()?)));
            }
            "/grpc.health.v1.Health/Check" => {
                let status = ServingStatus::NotServing.into();
                let message = encode_message(&HealthCheckResponse { status });
                return Ok(create_unary_response(message));
            }
            path => Operation::from_path(request.method(), path),
        };
        if let Some((forwarder, operation)) = self.forwarder.as_ref().zip(operation.as_ref()) {
            authenticate()?;
            if let Some(result) = forwarder.forward_request(operation, request).await {
                return result;
            }
        }
        Err(match operation {
            Some(Operation { is_read: true, .. }) => create_not_ready(),
            _ => Error::unavailable(REFUSAL_MESSAGE),
        })
    }

    /// Closes the connection to the peer once its requests have ended.
    pub fn stop_forwarding(&self) {
        self.forwarder
            .as_ref()
            .inspect(|forwarder| forwarder.close_channel());
    }
}
