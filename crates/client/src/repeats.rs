//! The errors of a write whose caller chose the `request_id`, so that an earlier call may have sent it.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tidegate_core::{Error, ErrorCode};

use crate::call::convert_to_unknown_outcome;

const MAX_UNCERTAIN_ID_COUNT: usize = 100_000;
/// A node returns these before it looks for an earlier copy.
const CREDENTIAL_CODES: [ErrorCode; 3] = [
    ErrorCode::InvalidToken,
    ErrorCode::PermissionDenied,
    ErrorCode::Unauthenticated,
];

/// The latest writes for which any client of this process returned `OUTCOME_UNKNOWN`.
static UNCERTAIN_IDS: Mutex<VecDeque<String>> = Mutex::new(VecDeque::new());

/// Returns whether `error` refuses the key or the token of one copy, and says nothing about others.
///
/// A refusal by the key's scope has a watermark, because the log decided it for all copies.
pub(crate) fn is_credential_refusal(error: &Error) -> bool {
    CREDENTIAL_CODES.contains(&error.code)
        && (error.code != ErrorCode::PermissionDenied || error.watermark.is_none())
}

/// Replaces `error` with `OUTCOME_UNKNOWN` if it says nothing about an earlier call.
pub(crate) fn account_for_earlier_calls(request_id: String, error: Error) -> Error {
    let mut uncertain_ids = UNCERTAIN_IDS.lock();
    // A first call must report a permanent error, or its caller would repeat it forever.
    let is_uncertain = error.code.is_retryable()
        || (is_credential_refusal(&error) && uncertain_ids.contains(&request_id));
    if !is_uncertain {
        return error;
    }
    uncertain_ids.truncate(MAX_UNCERTAIN_ID_COUNT - 1);
    uncertain_ids.push_front(request_id);
    match error.code {
        ErrorCode::OutcomeUnknown => error,
        _ => convert_to_unknown_outcome(&error),
    }
}

/// Returns whether `error` is an `OUTCOME_UNKNOWN` whose last copy had its key or token refused, so
/// that repeating the write with them does not help.
pub fn is_refused_repeat(error: &Error) -> bool {
    CREDENTIAL_CODES.into_iter().any(|code| {
        let prefix = convert_to_unknown_outcome(&Error::new(code, "")).message;
        error.message.starts_with(&prefix)
    })
}
