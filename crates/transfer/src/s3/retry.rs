//! Bounds each attempt of an S3 request, and repeats it after a transient failure.
//!
//! The retries of `object_store` are off. They reuse one signature, which expires, have a single
//! timeout for requests of any size, and miss errors in the body of a response.

use std::error::Error;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use object_store::RetryError;
use object_store::client::{HttpError, HttpErrorKind};
use tokio::time::{Instant, sleep, timeout};

use crate::progress::print_message;

/// No attempt starts later than this after the first one.
const RETRY_TIMEOUT: Duration = Duration::from_secs(30 * 60);
/// Replaces it for connection errors until the store has answered, because the URL may be wrong.
const FIRST_CONNECTION_TIMEOUT: Duration = Duration::from_secs(30);
const FIRST_DELAY: Duration = Duration::from_millis(100);
const MAX_DELAY: Duration = Duration::from_secs(2);
const MIN_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);
/// A first attempt may take this many times as long as the latest successful one.
const LATENCY_FACTOR: u32 = 4;
/// S3 can send these with the status 200 or 400.
const TRANSIENT_CODES: [&str; 5] = [
    "IncompleteBody",
    "InternalError",
    "RequestTimeout",
    "ServiceUnavailable",
    "SlowDown",
];

static HAS_CONNECTED: AtomicBool = AtomicBool::new(false);

#[derive(Debug, thiserror::Error)]
#[error("the request did not end within {0:.0?}")]
struct AttemptTimeout(Duration);

fn iter_sources(error: &object_store::Error) -> impl Iterator<Item = &(dyn Error + 'static)> {
    std::iter::successors(Some(error as &dyn Error), |&error| error.source())
}

fn find_source<T: Error + 'static>(error: &object_store::Error) -> Option<&T> {
    iter_sources(error).find_map(|source| source.downcast_ref())
}

/// Returns the text of `error`, and that of its root cause unless it is included.
pub(super) fn describe_error(error: &object_store::Error) -> String {
    let text = error.to_string();
    match iter_sources(error).last().map(ToString::to_string) {
        Some(cause) if !text.contains(&cause) => format!("{text}: {cause}"),
        _ => text,
    }
}

/// Returns the status and the body of the response that caused `error`, if there was one.
pub(crate) fn find_response(error: &object_store::Error) -> Option<(u16, &str)> {
    let error = find_source::<RetryError>(error)?;
    Some((error.status()?.as_u16(), error.body().unwrap_or_default()))
}

/// Returns for how long a request is repeated after `error`.
fn get_retry_timeout(error: &object_store::Error) -> Duration {
    let is_transient = match find_response(error) {
        Some((status, body)) => {
            HAS_CONNECTED.store(true, Ordering::Relaxed);
            let has_code = |code| body.contains(&format!("<Code>{code}</Code>"));
            matches!(status, 408 | 429 | 500 | 502..) || TRANSIENT_CODES.iter().any(has_code)
        }
        None => match find_source::<HttpError>(error).map(HttpError::kind) {
            Some(HttpErrorKind::Connect | HttpErrorKind::Timeout)
                if !HAS_CONNECTED.load(Ordering::Relaxed) =>
            {
                return FIRST_CONNECTION_TIMEOUT;
            }
            Some(kind) => kind != HttpErrorKind::InvalidRequest,
            None => find_source::<AttemptTimeout>(error).is_some(),
        },
    };
    match is_transient {
        true => RETRY_TIMEOUT,
        false => Duration::ZERO,
    }
}

/// Sends requests of similar size, and learns from them how long one takes.
pub(crate) struct Retrier {
    min_attempt_timeout: Duration,
    latest_latency_ms: AtomicU64,
    reports_retries: bool,
}

impl Retrier {
    pub(super) fn new(reports_retries: bool) -> Self {
        Self {
            min_attempt_timeout: MIN_ATTEMPT_TIMEOUT,
            latest_latency_ms: AtomicU64::new(0),
            reports_retries,
        }
    }

    pub fn with_min_attempt_timeout(self, min_attempt_timeout: Duration) -> Self {
        Self {
            min_attempt_timeout,
            ..self
        }
    }

    /// Returns the result of the last attempt. An attempt that timed out doubles the timeout of the
    /// next one, because a slow link looks like a stalled request.
    pub async fn send_request<T, F: Future<Output = object_store::Result<T>>>(
        &self,
        mut send: impl FnMut() -> F,
    ) -> object_store::Result<T> {
        let latency = Duration::from_millis(self.latest_latency_ms.load(Ordering::Relaxed));
        let mut attempt_timeout = self.min_attempt_timeout.max(LATENCY_FACTOR * latency);
        let (start, mut delay, mut failure_count) = (Instant::now(), FIRST_DELAY, 0_u32);
        loop {
            let attempt_start = Instant::now();
            let error = match timeout(attempt_timeout, send()).await {
                Ok(Ok(response)) => {
                    let latency_ms = attempt_start.elapsed().as_millis() as u64;
                    self.latest_latency_ms.store(latency_ms, Ordering::Relaxed);
                    HAS_CONNECTED.store(true, Ordering::Relaxed);
                    return Ok(response);
                }
                Ok(Err(error)) => error,
                Err(_) => {
                    let source = Box::new(AttemptTimeout(attempt_timeout));
                    attempt_timeout *= 2;
                    object_store::Error::Generic {
                        store: "S3",
                        source,
                    }
                }
            };
            let retry_timeout = get_retry_timeout(&error);
            if start.elapsed() >= retry_timeout {
                return Err(error);
            }
            failure_count += 1;
            if self.reports_retries && failure_count.is_power_of_two() {
                print_message(format_args!(
                    "attempt {failure_count} failed, retrying for up to {retry_timeout:?}: {}",
                    describe_error(&error)
                ));
            }
            sleep(delay).await;
            delay = MAX_DELAY.min(2 * delay);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether a request that takes `latency` succeeds, and the number of its attempts.
    async fn send_slow_request(retrier: &Retrier, latency: Duration) -> (bool, u32) {
        let mut attempt_count = 0;
        let send = || {
            attempt_count += 1;
            async {
                sleep(latency).await;
                Ok(())
            }
        };
        (retrier.send_request(send).await.is_ok(), attempt_count)
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_first_request_on_a_slow_link_is_repeated() {
        let (retrier, latency) = (Retrier::new(false), 15 * MIN_ATTEMPT_TIMEOUT);
        assert_eq!(send_slow_request(&retrier, latency).await, (true, 5));
        assert_eq!(send_slow_request(&retrier, 2 * latency).await, (true, 1));
    }

    #[tokio::test(start_paused = true)]
    async fn request_without_any_response_fails_after_the_retry_timeout() {
        let start = Instant::now();
        let (is_successful, _) = send_slow_request(&Retrier::new(false), 9 * RETRY_TIMEOUT).await;
        assert!(!is_successful);
        assert!((RETRY_TIMEOUT..2 * RETRY_TIMEOUT).contains(&start.elapsed()));
    }
}
