//! Logs requests that are refused for their API key, role or origin.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use axum::response::Response;
use parking_lot::Mutex;
use tonic::{Code, Status};

/// Bounds the log volume that a caller without a key can cause.
const LOG_INTERVAL: Duration = Duration::from_secs(1);

static STATE: Mutex<RefusalState> = Mutex::new(RefusalState {
    logged_at: None,
    total_count: 0,
});

struct RefusalState {
    logged_at: Option<Instant>,
    total_count: u64,
}

/// Logs `response` if it denies access to the client at `address`.
pub(crate) fn log_refusal(response: &Response, is_grpc: bool, address: SocketAddr) {
    let grpc_status = is_grpc.then(|| response.headers().get(Status::GRPC_STATUS));
    let grpc_code = grpc_status
        .flatten()
        .map(|value| Code::from_bytes(value.as_bytes()));
    let cause = match (response.status(), grpc_code) {
        (StatusCode::UNAUTHORIZED, _) | (_, Some(Code::Unauthenticated)) => {
            "its API key is missing or not valid"
        }
        (StatusCode::FORBIDDEN, _) | (_, Some(Code::PermissionDenied)) => {
            "its role, Origin or Host is not permitted"
        }
        _ => return,
    };
    let mut state = STATE.lock();
    state.total_count += 1;
    if state
        .logged_at
        .is_some_and(|time| time.elapsed() < LOG_INTERVAL)
    {
        return;
    }
    state.logged_at = Some(Instant::now());
    let total_count = state.total_count;
    drop(state);
    tracing::warn!(%address, is_grpc, total_count, "refused a request: {cause}");
}
