//! Waiting on conditions, so that tests do not depend on the speed of the machine.

use std::time::{Duration, Instant};

use anyhow::Result;

/// A cluster that makes no required progress for this long is considered hung.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_secs(90);

const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Calls `attempt` until it succeeds. After [`PROGRESS_TIMEOUT`], returns its last error.
pub async fn wait_until<T>(
    condition: &str,
    mut attempt: impl AsyncFnMut() -> Result<T>,
) -> Result<T> {
    let deadline = Instant::now() + PROGRESS_TIMEOUT;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => tokio::time::sleep(POLL_INTERVAL).await,
            result => {
                return result.map_err(|error| {
                    error.context(format!(
                        "timed out after {PROGRESS_TIMEOUT:?} waiting for {condition}"
                    ))
                });
            }
        }
    }
}
