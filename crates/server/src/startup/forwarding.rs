//! Passes the requests of a loading node unchanged to a peer, which authorizes and answers them.

use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::response::Response;
use futures::future::select_ok;
use tidegate_client::{ConnectionOptions, connect_channel};
use tidegate_core::{Error, Result};
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{Instant, timeout_at};
use tonic::transport::Channel;
use tower::ServiceExt;

use super::options::Operation;
use crate::proxy::build_passed_request;

/// Together these bound the memory of the forwarded requests.
const MAX_BODY_BYTES: usize = 256 << 10;
const MAX_CONCURRENT_REQUESTS: usize = 512;

pub(super) struct StartupForwarder {
    urls: Vec<String>,
    options: ConnectionOptions,
    /// To the peer that connected first, until a request to it fails.
    channel: Mutex<Option<Channel>>,
    permits: Semaphore,
}

impl StartupForwarder {
    /// `urls` must not be empty.
    pub fn new(urls: Vec<String>, options: ConnectionOptions) -> Self {
        Self {
            urls,
            options,
            channel: Mutex::default(),
            permits: Semaphore::new(MAX_CONCURRENT_REQUESTS),
        }
    }

    /// Returns a peer's response to `request`, or `None` if the request has had no effect.
    pub async fn forward_request(
        &self,
        operation: &Operation,
        request: Request,
    ) -> Option<Result<Response>> {
        if request.headers().contains_key(&crate::http::NODE_ID_HEADER) {
            return None;
        }
        let (_permit, start_time) = (self.permits.try_acquire().ok()?, Instant::now());
        let (parts, body) = request.into_parts();
        let body = to_bytes(body, MAX_BODY_BYTES).await.ok()?;
        let deadline = start_time + operation.find_forwarding_timeout(&parts, &body)?;
        let channel = timeout_at(deadline, self.get_channel()).await.ok()??;
        let response = channel
            .clone()
            .oneshot(build_passed_request(parts, body.into()));
        if let Ok(Ok(response)) = timeout_at(deadline, response).await {
            return Some(Ok(response.map(Body::new)));
        }
        self.close_channel();
        (!operation.is_read).then(|| {
            Err(Error::outcome_unknown(
                "the peer of this loading node did not answer",
            ))
        })
    }

    /// Does nothing while another request connects.
    pub fn close_channel(&self) {
        if let Ok(mut channel) = self.channel.try_lock() {
            *channel = None;
        }
    }

    async fn get_channel(&self) -> Option<Channel> {
        let mut channel = self.channel.lock().await;
        if channel.is_none() {
            let attempts = Vec::from_iter(
                self.urls
                    .iter()
                    .map(|url| Box::pin(connect_channel(url, &self.options))),
            );
            *channel = Some(select_ok(attempts).await.ok()?.0);
        }
        channel.clone()
    }
}
