//! Conversions between API errors, their message form and gRPC statuses.

use prost::Message;
use tidegate_core::{Error, ErrorCode, Timestamp, Watermark};
use tonic::metadata::MetadataValue;
use tonic::{Code, Status};

const ERROR_METADATA_KEY: &str = "tidegate-error-bin";

impl From<Error> for crate::Error {
    fn from(error: Error) -> Self {
        Self {
            code: error.code.as_str().to_owned(),
            message: error.message,
            watermark: error.watermark.map(Watermark::to_u64),
            token: error.token,
            retry_after_ms: error.retry_after_ms,
        }
    }
}

impl From<crate::Error> for Error {
    fn from(error: crate::Error) -> Self {
        Self {
            // A code from a newer server gives no information about the request's effect.
            code: ErrorCode::from_name(&error.code).unwrap_or(ErrorCode::OutcomeUnknown),
            message: error.message,
            watermark: error.watermark.map(|value| Watermark(Timestamp(value))),
            token: error.token,
            retry_after_ms: error.retry_after_ms,
        }
    }
}

/// Returns the status of a unary call that failed with `error`.
pub fn convert_error_to_status(error: Error) -> Status {
    let code = match error.code {
        ErrorCode::InvalidArgument | ErrorCode::InvalidToken | ErrorCode::RequestExpired => {
            Code::InvalidArgument
        }
        ErrorCode::Unauthenticated => Code::Unauthenticated,
        ErrorCode::PermissionDenied => Code::PermissionDenied,
        ErrorCode::NotFound => Code::NotFound,
        ErrorCode::AlreadyExists => Code::AlreadyExists,
        ErrorCode::Overloaded => Code::ResourceExhausted,
        ErrorCode::NotReady | ErrorCode::Unavailable => Code::Unavailable,
        ErrorCode::OutcomeUnknown => Code::DeadlineExceeded,
        ErrorCode::FailedPrecondition => Code::FailedPrecondition,
    };
    let mut status = Status::new(code, error.to_string());
    let encoded = crate::Error::from(error).encode_to_vec();
    status
        .metadata_mut()
        .insert_bin(ERROR_METADATA_KEY, MetadataValue::from_bytes(&encoded));
    status
}

/// Returns the API error in `status`, or `None` if the transport produced the status.
pub fn convert_status_to_error(status: &Status) -> Option<Error> {
    let encoded = status
        .metadata()
        .get_bin(ERROR_METADATA_KEY)?
        .to_bytes()
        .ok()?;
    crate::Error::decode(encoded).ok().map(Error::from)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_error_round_trips_through_a_status() {
        for code in ErrorCode::ALL {
            let error = Error::new(code, "message")
                .with_watermark(Watermark(Timestamp(9)))
                .with_retry_after_ms(3);
            assert_eq!(
                convert_status_to_error(&convert_error_to_status(error.clone())),
                Some(error)
            );
        }
        assert_eq!(
            convert_status_to_error(&Status::unavailable("connection reset")),
            None
        );
    }
}
