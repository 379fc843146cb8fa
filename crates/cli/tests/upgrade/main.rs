//! Compatibility with other releases. `.ci/test-upgrade` runs the tests that need the previous one.

mod fixture;
mod forced_recovery;
mod later_releases;
mod migration;
mod rolling;
mod stored_data;
mod version_skew;

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use serde_json::Value;
use tidegate_check::cluster::Node;
use tidegate_check::transport::{Method, Reply};
use tidegate_check::wait::{PROGRESS_TIMEOUT, wait_until};
use tidegate_core::ErrorCode;

fn get_current_binary() -> &'static Path {
    Path::new(env!("CARGO_BIN_EXE_tidegate"))
}

fn get_released_binary() -> PathBuf {
    let path = std::env::var_os("TIDEGATE_RELEASED_BINARY");
    path.expect("TIDEGATE_RELEASED_BINARY must name a build of the previous release")
        .into()
}

/// Sends a request to `/v1/collections/{path}` until it has a final result.
async fn send_request(node: &Node, method: Method, path: &str, body: Value) -> Result<Reply> {
    let path = format!("/v1/collections/{path}");
    wait_until(&format!("{method} {path}"), async || {
        let reply = node
            .endpoint
            .send_json(method.clone(), &path, body.clone(), PROGRESS_TIMEOUT);
        let is_final = |error: &Value| {
            let code = error["code"].as_str().and_then(ErrorCode::from_name);
            !code.is_some_and(ErrorCode::is_retryable)
        };
        match reply.await {
            Ok(Reply::Error(error)) if is_final(&error) => Ok(Reply::Error(error)),
            Ok(reply @ Reply::Success(_)) => Ok(reply),
            other => bail!("{other:?}"),
        }
    })
    .await
}

/// Returns the response to a request that must succeed.
async fn expect_success(node: &Node, method: Method, path: &str, body: Value) -> Result<Value> {
    match send_request(node, method, path, body).await? {
        Reply::Success(body) => Ok(body),
        Reply::Error(error) => bail!("{path} failed: {error}"),
    }
}

async fn post_request(node: &Node, name: &str, operation: &str, body: Value) -> Result<Value> {
    expect_success(node, Method::POST, &format!("{name}/{operation}"), body).await
}
