//! The JSON form and the HTTP status of each error.

use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde::Serialize;
use tidegate_core::{Error, ErrorCode};
use utoipa::ToSchema;

use super::json::{Timestamp, create_json_response, encode_json};

pub(super) type HttpResult<T = Response> = Result<T, HttpError>;

/// An error and the status with which it is sent.
pub(crate) struct HttpError {
    status: StatusCode,
    error: Error,
}

impl HttpError {
    pub(super) fn with_status(self, status: StatusCode) -> Self {
        Self { status, ..self }
    }
}

pub(super) fn get_status_code(code: ErrorCode) -> StatusCode {
    match code {
        ErrorCode::InvalidArgument | ErrorCode::InvalidToken | ErrorCode::RequestExpired => {
            StatusCode::BAD_REQUEST
        }
        ErrorCode::Unauthenticated => StatusCode::UNAUTHORIZED,
        ErrorCode::PermissionDenied => StatusCode::FORBIDDEN,
        ErrorCode::NotFound => StatusCode::NOT_FOUND,
        ErrorCode::AlreadyExists | ErrorCode::FailedPrecondition => StatusCode::CONFLICT,
        ErrorCode::Overloaded => StatusCode::TOO_MANY_REQUESTS,
        ErrorCode::NotReady | ErrorCode::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        ErrorCode::OutcomeUnknown => StatusCode::GATEWAY_TIMEOUT,
    }
}

impl From<Error> for HttpError {
    fn from(error: Error) -> Self {
        Self {
            status: get_status_code(error.code),
            error,
        }
    }
}

/// The body of every failed request.
#[derive(Serialize, ToSchema)]
pub(super) struct ErrorResponse {
    error: ErrorDetail,
}

#[derive(Serialize, ToSchema)]
struct ErrorDetail {
    #[schema(example = "NOT_READY")]
    code: &'static str,
    /// Names the field and the value.
    message: String,
    /// The node's watermark, or the watermark at which an answer such as `NOT_FOUND` holds.
    #[serde(skip_serializing_if = "Option::is_none")]
    watermark: Option<Timestamp>,
    /// With such an answer, the session token that covers `watermark`.
    #[serde(skip_serializing_if = "Option::is_none")]
    token: Option<String>,
    /// The suggested delay before a retry.
    #[serde(skip_serializing_if = "Option::is_none")]
    retry_after_ms: Option<u32>,
}

/// Returns the body of the response for `error`.
pub(crate) fn encode_error(error: Error) -> Bytes {
    let detail = ErrorDetail {
        code: error.code.as_str(),
        message: error.message,
        watermark: error.watermark.map(|value| Timestamp(value.to_u64())),
        token: error.token,
        retry_after_ms: error.retry_after_ms,
    };
    encode_json(&ErrorResponse { error: detail }, 256)
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let Error {
            code,
            retry_after_ms,
            ..
        } = self.error;
        let mut response = create_json_response(encode_error(self.error));
        *response.status_mut() = self.status;
        let headers = response.headers_mut();
        if code == ErrorCode::Unauthenticated {
            headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        if let Some(retry_after_ms) = retry_after_ms {
            headers.insert(RETRY_AFTER, retry_after_ms.div_ceil(1000).into());
        }
        response
    }
}
