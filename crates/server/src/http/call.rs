//! The steps from an HTTP request to a typed request message, and back.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{FromRequest, FromRequestParts, Path, Request};
use axum::http::request::Parts;
use axum::http::{StatusCode, Uri};
use http_body::Body as _;
use http_body_util::BodyExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidegate_core::Error;
use tidegate_core::limits::MAX_REQUEST_BYTES;
use tidegate_core::validation::quote;

use super::error::{HttpError, HttpResult};
use super::json::{NoFields, create_json_response, encode_json, parse_body, parse_query};
use crate::endpoint::Endpoint;
use crate::payload::{PAYLOAD_TIMEOUT, Payload, create_size_error, create_timeout_error};
use crate::security::Role;
use crate::service::Service;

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

/// An authenticated request whose body has not been read.
///
/// An endpoint takes its options from the body or from the query string. Options in the other one
/// are refused, because a token that is silently ignored would break the session's guarantees.
pub(super) struct Call {
    pub service: Arc<Service>,
    role: Role,
    uri: Uri,
    body: Body,
}

impl FromRequest<Arc<Service>> for Call {
    type Rejection = HttpError;

    async fn from_request(request: Request, service: &Arc<Service>) -> HttpResult<Self> {
        let (parts, body) = request.into_parts();
        Ok(Self {
            role: service.authenticate(&parts.headers)?,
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
        self.execute::<E, R>(payload, |body| parse_body(body).map(convert))
            .await
    }

    /// Runs the request that `convert` makes of the query string, and answers with an `R`.
    pub(super) async fn execute_query<Q: DeserializeOwned, E: Endpoint, R>(
        mut self,
        convert: impl FnOnce(Q) -> E,
    ) -> HttpResult
    where
        R: From<E::Response> + Serialize,
    {
        self.role.authorize(E::KIND.get_role())?;
        let request = convert(parse_query(self.uri.query().unwrap_or_default())?);
        let payload = self.read_payload().await?;
        self.execute::<E, R>(payload, |body| check_no_body(body).map(|()| request))
            .await
    }

    /// Returns the JSON body of an administrator's request.
    pub(super) async fn parse_admin_body<B: DeserializeOwned>(&mut self) -> HttpResult<B> {
        let payload = self.accept_payload(Role::Admin).await?;
        Ok(parse_body(payload.as_slice())?)
    }

    /// Checks an administrator's request that takes no body.
    pub(super) async fn check_admin_request(&mut self) -> HttpResult<()> {
        let payload = self.accept_payload(Role::Admin).await?;
        Ok(check_no_body(payload.as_slice())?)
    }

    async fn execute<E: Endpoint, R: From<E::Response> + Serialize>(
        self,
        payload: Payload,
        decode: impl FnOnce(&[u8]) -> Result<E, Error> + Send + 'static,
    ) -> HttpResult {
        let encode = |response: E::Response| {
            // A bulk response whose buffer grew would be copied, and its pages zeroed, several times.
            let capacity = prost::Message::encoded_len(&response) * 9 / 8 + 768;
            encode_json(&R::from(response), capacity)
        };
        let body = self
            .service
            .execute_payload(self.role, payload, decode, encode)
            .await?;
        Ok(create_json_response(body))
    }

    async fn accept_payload(&mut self, required_role: Role) -> HttpResult<Payload> {
        self.role.authorize(required_role)?;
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

fn check_no_body(body: &[u8]) -> Result<(), Error> {
    match body {
        b"" => Ok(()),
        _ => parse_body(body).map(|NoFields {}| ()),
    }
}
