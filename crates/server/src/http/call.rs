//! The steps from an HTTP request to a typed request message, and back.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{FromRequest, FromRequestParts, Path, Request};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, Method, StatusCode, Uri};
use http_body::Body as _;
use http_body_util::BodyExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidegate_core::Error;
use tidegate_core::limits::MAX_REQUEST_BYTES;
use tidegate_core::validation::quote;
use tidegate_node::ResponseCharge;

use super::error::{HttpError, HttpResult};
use super::json::{
    NoFields, create_json_response, encode_json, measure_json, parse_body, parse_query,
};
use super::search::split_collection_path;
use crate::endpoint::Endpoint;
use crate::payload::{PAYLOAD_TIMEOUT, Payload, create_size_error, create_timeout_error};
use crate::security::{Caller, Role};
use crate::service::Service;

/// An HTTP client cannot see that a URL has passed to another cluster, so the node checks for it.
pub(crate) static CLUSTER_ID_HEADER: HeaderName = HeaderName::from_static("tidegate-cluster-id");
pub(crate) static NODE_ID_HEADER: HeaderName = HeaderName::from_static("tidegate-node-id");

/// The one parameter of a request's path.
pub(super) struct PathParameter(pub String);

impl<S: Send + Sync> FromRequestParts<S> for PathParameter {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> HttpResult<Self> {
        match Path::from_request_parts(parts, state).await {
            Ok(Path(value)) => Ok(Self(value)),
            Err(_) => Err(Error::invalid_argument(format!(
                "path must be percent-encoded UTF-8, got {}",
                quote(parts.uri.path())
            ))
            .into()),
        }
    }
}

/// The parameters of an endpoint that takes no body.
pub(super) trait FromQuery: DeserializeOwned {
    fn from_query(query: &str) -> Result<Self, Error> {
        parse_query(query)
    }
}

impl FromQuery for NoFields {}

/// An authenticated request whose body has not been read.
///
/// An endpoint takes its options from the body or from the query string. Options in the other one
/// are refused, because a token that is silently ignored would break the session's guarantees.
pub(super) struct Call {
    pub service: Arc<Service>,
    pub caller: Caller,
    method: Method,
    uri: Uri,
    body: Body,
}

impl FromRequest<Arc<Service>> for Call {
    type Rejection = HttpError;

    async fn from_request(request: Request, service: &Arc<Service>) -> HttpResult<Self> {
        let (parts, body) = request.into_parts();
        let caller = service.authenticator.authenticate(&parts).await?;
        check_cluster_id(service, &parts.headers)?;
        check_node_id(service, &parts.headers)?;
        Ok(Self {
            caller,
            method: parts.method,
            service: service.clone(),
            uri: parts.uri,
            body,
        })
    }
}

impl Call {
    /// Runs the request that `convert` makes of the JSON body, and answers with an `R`.
    pub(super) async fn execute_body<B: DeserializeOwned, E: Endpoint, R>(
        mut self,
        convert: impl FnOnce(B) -> E + Send + 'static,
    ) -> HttpResult
    where
        R: From<E::Response> + Serialize,
    {
        let payload = self.accept_payload(E::KIND.get_role()).await?;
        let collection = split_collection_path(self.uri.path()).map(|(name, _)| name);
        self.service.check_capacity(E::KIND, collection)?;
        self.execute::<E, R>(payload, |body| parse_body(body).map(convert))
            .await
    }

    /// Runs the request that `convert` makes of the query string, and answers with an `R`.
    pub(super) async fn execute_query<Q: FromQuery, E: Endpoint, R>(
        mut self,
        convert: impl FnOnce(Q) -> E,
    ) -> HttpResult
    where
        R: From<E::Response> + Serialize,
    {
        self.caller.authorize(E::KIND.get_role())?;
        let request = convert(Q::from_query(self.uri.query().unwrap_or_default())?);
        let payload = self.read_payload().await?;
        self.execute::<E, R>(payload, |body| check_no_body(body).map(|()| request))
            .await
    }

    /// Returns the query string of a request that only reports on the node.
    pub(super) fn parse_parameters<Q: DeserializeOwned>(&self) -> Result<Q, Error> {
        parse_query(self.uri.query().unwrap_or_default())
    }

    /// Checks a request that takes no body.
    pub(super) async fn check_empty_body(&mut self) -> HttpResult<()> {
        Ok(check_no_body(self.read_payload().await?.as_slice())?)
    }

    /// Returns the JSON body of an administrator's request.
    pub(super) async fn parse_admin_body<B: DeserializeOwned>(&mut self) -> HttpResult<B> {
        let payload = self.accept_admin_payload().await?;
        Ok(parse_body(payload.as_slice())?)
    }

    /// Checks an administrator's request that takes no body.
    pub(super) async fn check_admin_request(&mut self) -> HttpResult<()> {
        let payload = self.accept_admin_payload().await?;
        Ok(check_no_body(payload.as_slice())?)
    }

    async fn execute<E: Endpoint, R: From<E::Response> + Serialize>(
        self,
        payload: Payload,
        decode: impl FnOnce(&[u8]) -> Result<E, Error> + Send + 'static,
    ) -> HttpResult {
        let encode = |response: E::Response, charge: Option<&mut ResponseCharge>| {
            let mut capacity = prost::Message::encoded_len(&response) * 9 / 8 + 768;
            let response = R::from(response);
            if let Some(charge) = charge {
                // Vectors are up to four times larger as JSON.
                capacity = measure_json(&response);
                charge.add_bytes(capacity)?;
            }
            Ok(encode_json(&response, capacity))
        };
        let body = self
            .service
            .execute_payload(self.caller, payload, decode, encode)
            .await?;
        Ok(create_json_response(body))
    }

    async fn accept_admin_payload(&mut self) -> HttpResult<Payload> {
        let payload = self.accept_payload(Role::Admin).await?;
        let authenticator = &self.service.authenticator;
        authenticator.verify_caller(&self.caller, false).await?;
        let (key, path) = (authenticator.get_key_name(&self.caller), self.uri.path());
        tracing::info!(method = %self.method, path, key, "received an administrative request");
        Ok(payload)
    }

    async fn accept_payload(&mut self, required_role: Role) -> HttpResult<Payload> {
        self.caller.authorize(required_role)?;
        if let Some(query) = self.uri.query() {
            parse_query::<NoFields>(query)?;
        }
        self.read_payload().await
    }

    async fn read_payload(&mut self) -> HttpResult<Payload> {
        let read = async {
            let mut payload = Payload::default();
            loop {
                let remaining_length = self.body.size_hint().lower() as usize;
                let length = remaining_length.saturating_add(payload.as_slice().len());
                if length > MAX_REQUEST_BYTES {
                    let error = HttpError::from(create_size_error(length, MAX_REQUEST_BYTES));
                    return Err(error.with_status(StatusCode::PAYLOAD_TOO_LARGE));
                }
                let Some(frame) = self.body.frame().await else {
                    return Ok(payload);
                };
                let frame = frame.map_err(|error| {
                    Error::invalid_argument(format!("request body is incomplete: {error}"))
                })?;
                if let Ok(chunk) = frame.into_data() {
                    payload.append(chunk, &self.service.budget)?;
                }
            }
        };
        let result = tokio::time::timeout(PAYLOAD_TIMEOUT, read).await;
        result.map_err(|_| create_timeout_error())?
    }
}

fn check_cluster_id(service: &Service, headers: &HeaderMap) -> Result<(), Error> {
    let Some(value) = headers.get(&CLUSTER_ID_HEADER) else {
        return Ok(());
    };
    let text = String::from_utf8_lossy(value.as_bytes());
    let expected_id = u64::from_str_radix(&text, 16).map_err(|_| {
        Error::invalid_argument(format!(
            "header {CLUSTER_ID_HEADER} must be a cluster_id of /v1/status, got {}",
            quote(&text)
        ))
    })?;
    if service.node.get_state().cluster_id == Some(expected_id) {
        return Ok(());
    }
    Err(Error::unavailable(format!(
        "the node does not belong to cluster {expected_id:016x}"
    )))
}

fn check_node_id(service: &Service, headers: &HeaderMap) -> Result<(), Error> {
    match headers.get(&NODE_ID_HEADER) {
        Some(value) if *value != service.node.get_state().node_id => {
            Err(Error::unavailable(format!(
                "the node is not {}",
                quote(&String::from_utf8_lossy(value.as_bytes()))
            )))
        }
        _ => Ok(()),
    }
}

fn check_no_body(body: &[u8]) -> Result<(), Error> {
    match body {
        b"" => Ok(()),
        _ => parse_body(body).map(|NoFields {}| ()),
    }
}
