//! The errors of the public API.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Watermark;
use crate::limits::MAX_RESPONSE_BYTES;
use crate::validation::quote;

const DELETED_SINCE_READ_MESSAGE: &str = "a delete after read_watermark may cover a row in upserts";

/// A result whose error is one of the public API's.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Tells the caller what to do next. The variant order is part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ErrorCode {
    /// The request is malformed or exceeds a limit.
    InvalidArgument,
    /// The token is corrupt or belongs to another cluster.
    InvalidToken,
    /// The `request_id` is outside the deduplication window. An earlier copy may have applied.
    RequestExpired,
    /// The API key is missing or wrong.
    Unauthenticated,
    /// The API key does not allow the operation.
    PermissionDenied,
    /// The collection or row does not exist.
    NotFound,
    /// The collection exists with other settings.
    AlreadyExists,
    /// The request was shed before any effect.
    Overloaded,
    /// No index reached the required timestamp within the timeout.
    NotReady,
    /// This copy of the request was certainly not applied.
    Unavailable,
    /// The write may still commit.
    OutcomeUnknown,
    /// A condition of the write did not hold, so nothing changed.
    FailedPrecondition,
}

impl ErrorCode {
    /// Every code.
    pub const ALL: [Self; 12] = [
        Self::InvalidArgument,
        Self::InvalidToken,
        Self::RequestExpired,
        Self::Unauthenticated,
        Self::PermissionDenied,
        Self::NotFound,
        Self::AlreadyExists,
        Self::Overloaded,
        Self::NotReady,
        Self::Unavailable,
        Self::OutcomeUnknown,
        Self::FailedPrecondition,
    ];

    /// Returns the name used in the public API.
    pub const fn as_str(self) -> &'static str {
        match self {
            Self::InvalidArgument => "INVALID_ARGUMENT",
            Self::InvalidToken => "INVALID_TOKEN",
            Self::RequestExpired => "REQUEST_EXPIRED",
            Self::Unauthenticated => "UNAUTHENTICATED",
            Self::PermissionDenied => "PERMISSION_DENIED",
            Self::NotFound => "NOT_FOUND",
            Self::AlreadyExists => "ALREADY_EXISTS",
            Self::Overloaded => "OVERLOADED",
            Self::NotReady => "NOT_READY",
            Self::Unavailable => "UNAVAILABLE",
            Self::OutcomeUnknown => "OUTCOME_UNKNOWN",
            Self::FailedPrecondition => "FAILED_PRECONDITION",
        }
    }

    /// Returns the code whose public name is `name`.
    pub fn from_name(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|code| code.as_str() == name)
    }

    /// Returns whether the same request may succeed later or on another node.
    pub const fn is_retryable(self) -> bool {
        matches!(
            self,
            Self::Overloaded | Self::NotReady | Self::Unavailable | Self::OutcomeUnknown
        )
    }
}

impl fmt::Display for ErrorCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

/// An error as the client receives it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{code}: {message}")]
pub struct Error {
    /// The kind of error.
    pub code: ErrorCode,
    /// Names the field and the value.
    pub message: String,
    /// For `NOT_READY`, the node's watermark. For an answer such as `NOT_FOUND`, the watermark at
    /// which it holds.
    pub watermark: Option<Watermark>,
    /// For an answer such as `NOT_FOUND`, the session token that covers `watermark`.
    pub token: Option<String>,
    /// Suggested delay before a retry.
    pub retry_after_ms: Option<u32>,
}

impl Error {
    /// Creates an error without optional fields.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self {
            code,
            message: message.into(),
            watermark: None,
            token: None,
            retry_after_ms: None,
        }
    }

    /// Creates an `INVALID_ARGUMENT` error.
    pub fn invalid_argument(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::InvalidArgument, message)
    }

    /// Creates an `UNAVAILABLE` error.
    pub fn unavailable(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::Unavailable, message)
    }

    /// Creates an `OUTCOME_UNKNOWN` error.
    pub fn outcome_unknown(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::OutcomeUnknown, message)
    }

    /// Creates an `OVERLOADED` error.
    pub fn overloaded(message: impl Into<String>, retry_after_ms: u32) -> Self {
        Self::new(ErrorCode::Overloaded, message).with_retry_after_ms(retry_after_ms)
    }

    /// Creates the refusal of a command whose vectors were rounded for another collection of its name.
    /// It is not recorded under the `request_id`.
    pub fn vector_type_changed() -> Self {
        Self::unavailable("the collection's vector_type changed before the write was applied")
    }

    /// Creates the refusal of a command whose ids were translated for another collection of its name.
    /// It is not recorded under the `request_id`.
    pub fn tenant_attribute_changed() -> Self {
        Self::unavailable("the collection's tenant_attribute changed before the write was applied")
    }

    /// Creates the `NOT_FOUND` error for the collection `name`.
    pub fn collection_not_found(name: &str) -> Self {
        Self::new(
            ErrorCode::NotFound,
            format!("collection {} does not exist", quote(name)),
        )
    }

    /// Creates the error for a response above [`MAX_RESPONSE_BYTES`].
    pub fn response_too_large() -> Self {
        Self::invalid_argument(format!(
            "the response would exceed the limit of {MAX_RESPONSE_BYTES} bytes; request fewer rows"
        ))
    }

    /// Returns the refusal of a write whose `read_watermark` a delete has followed.
    pub fn deleted_since_read() -> Self {
        Self::new(ErrorCode::FailedPrecondition, DELETED_SINCE_READ_MESSAGE)
    }

    /// Returns whether this is [`Self::deleted_since_read`].
    pub fn is_deleted_since_read(&self) -> bool {
        self.code == ErrorCode::FailedPrecondition && self.message == DELETED_SINCE_READ_MESSAGE
    }

    /// Sets the watermark.
    #[must_use]
    pub fn with_watermark(mut self, watermark: Watermark) -> Self {
        self.watermark = Some(watermark);
        self
    }

    /// Sets the suggested retry delay.
    #[must_use]
    pub fn with_retry_after_ms(mut self, retry_after_ms: u32) -> Self {
        self.retry_after_ms = Some(retry_after_ms);
        self
    }
}
