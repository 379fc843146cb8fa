"""The errors of the public API."""

from enum import StrEnum

from tidegate import _messages_pb2 as messages


class ErrorCode(StrEnum):
    """Tells the caller what to do next. The values are those of the HTTP API."""

    INVALID_ARGUMENT = "INVALID_ARGUMENT"
    INVALID_TOKEN = "INVALID_TOKEN"
    REQUEST_EXPIRED = "REQUEST_EXPIRED"
    UNAUTHENTICATED = "UNAUTHENTICATED"
    PERMISSION_DENIED = "PERMISSION_DENIED"
    NOT_FOUND = "NOT_FOUND"
    ALREADY_EXISTS = "ALREADY_EXISTS"
    FAILED_PRECONDITION = "FAILED_PRECONDITION"
    OVERLOADED = "OVERLOADED"
    NOT_READY = "NOT_READY"
    UNAVAILABLE = "UNAVAILABLE"
    OUTCOME_UNKNOWN = "OUTCOME_UNKNOWN"


ACCESS_CODES = frozenset({ErrorCode.UNAUTHENTICATED, ErrorCode.PERMISSION_DENIED})
RETRYABLE_CODES = frozenset(
    {ErrorCode.OVERLOADED, ErrorCode.NOT_READY, ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN}
)


class TidegateError(Exception):
    """A request failed.

    After a write, `OUTCOME_UNKNOWN` and `REQUEST_EXPIRED` leave open whether it applied. Any other
    code means that it did not.

    Attributes:
        code: The kind of error.
        message: Names the field and the value.
        watermark: The node's watermark for `NOT_READY`, or that of an answer such as `NOT_FOUND`.
        retry_after_ms: The suggested delay before a retry.
        request_id: The id of a failed write. Passing it to a retry applies the write at most once.
    """

    def __init__(self, code: ErrorCode, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message
        self.watermark: int | None = None
        self.retry_after_ms: int | None = None
        self.request_id: str | None = None

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


def create_argument_error(message: str) -> TidegateError:
    """Return an `INVALID_ARGUMENT` error."""
    return TidegateError(ErrorCode.INVALID_ARGUMENT, message)


def convert_error(message: messages.Error) -> TidegateError:
    """Return the exception for a node's error. An unknown code says nothing about the effect."""
    code = ErrorCode.__members__.get(message.code, ErrorCode.OUTCOME_UNKNOWN)
    error = TidegateError(code, message.message)
    error.watermark = message.watermark if message.HasField("watermark") else None
    error.retry_after_ms = message.retry_after_ms if message.HasField("retry_after_ms") else None
    return error
