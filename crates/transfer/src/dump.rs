//! Receives collections from one node at one watermark.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use http_body_util::BodyExt;
use indicatif::ProgressBar;
use tidegate_client::connect_channel;
use tidegate_core::limits::MAX_REQUEST_BYTES;
use tidegate_proto::{DumpHeader, DumpRequest, convert_status_to_error};
use tonic::body::Body;
use tonic::client::Grpc;
use tonic::codegen::http::Response;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::{Status, Streaming};
use tower::ServiceExt;

use crate::cluster::{Cluster, create_strong_read_options};
use crate::dump_message::{DumpCodec, DumpMessage, DumpValidator};
use crate::progress::report_progress;
use crate::stale::{rank_nodes, suggest_stale_dump};

const DUMP_PATH: &str = "/tidegate.v1.Tidegate/Dump";
/// A node without a leader holds a strong read until its timeout.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// Ends the wait for a node that is paused or cut off. HTTP/2 pings would miss a log node behind an
/// index node, and on a slow link their answers queue behind the rows.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(60);

/// Passes each message of `read_message` to `write_message`, and counts its rows in `progress`.
pub(crate) fn copy_messages(
    progress: ProgressBar,
    mut read_message: impl FnMut() -> Result<Option<DumpMessage>>,
    mut write_message: impl FnMut(DumpMessage) -> Result<()>,
) -> Result<()> {
    let mut row_count = 0;
    while let Some(message) = read_message()? {
        row_count += message.outline.rows.len() as u64;
        write_message(message)?;
        report_progress(&progress, row_count, row_count);
    }
    Ok(())
}

fn convert_status(status: Status) -> tidegate_core::Error {
    convert_status_to_error(&status)
        .unwrap_or_else(|| tidegate_core::Error::unavailable(status.message()))
}

/// Returns `UNAVAILABLE` if `response` is not ready and no bytes arrive for [`MESSAGE_TIMEOUT`].
/// Their arrival sets `has_input`.
async fn wait_for_response<T>(
    response: impl Future<Output = tonic::Result<T>>,
    has_input: &AtomicBool,
) -> tidegate_core::Result<T> {
    let (mut response, mut idle_seconds) = (pin!(response), 0);
    // With steps of one second, a suspension of this process counts as only one of them.
    while idle_seconds < MESSAGE_TIMEOUT.as_secs() {
        if let Ok(result) = tokio::time::timeout(Duration::from_secs(1), &mut response).await {
            return result.map_err(convert_status);
        }
        idle_seconds = match has_input.swap(false, Ordering::Relaxed) {
            true => 0,
            false => idle_seconds + 1,
        };
    }
    let message = format!("no data arrived within {MESSAGE_TIMEOUT:?}");
    Err(tidegate_core::Error::unavailable(message))
}

/// Makes each chunk of `body` set `has_input`.
fn track_input(body: Body, has_input: Arc<AtomicBool>) -> Body {
    Body::new(body.map_frame(move |frame| {
        has_input.store(true, Ordering::Relaxed);
        frame
    }))
}

struct MessageStream {
    messages: Streaming<DumpMessage>,
    has_input: Arc<AtomicBool>,
}

impl MessageStream {
    async fn read_message(&mut self) -> tidegate_core::Result<Option<DumpMessage>> {
        wait_for_response(self.messages.message(), &self.has_input).await
    }
}

pub(crate) struct Dump<'a> {
    pub header: DumpHeader,
    cluster: &'a Cluster,
    stream: MessageStream,
    pub validator: DumpValidator,
}

impl<'a> Dump<'a> {
    /// Starts a dump that covers every acknowledged write, from the first node at `urls` that can serve it.
    /// With `request.allow_stale`, it starts one from the node with the newest rows instead.
    pub fn open(cluster: &'a Cluster, urls: &[String], request: &DumpRequest) -> Result<Self> {
        let start = |url| start_stream(cluster, url, request.clone());
        let (header, stream) = match request.allow_stale {
            true => {
                // A stopped node has later rows than the survivors, so only the operator selects it.
                let includes_members = !request.allow_disputed;
                let urls = rank_nodes(cluster, urls, includes_members);
                let urls = cluster.run_until_interrupt(urls)?;
                cluster.run_until_interrupt(call_with_hedging(&urls, MESSAGE_TIMEOUT, start))??
            }
            false => cluster
                .run_until_interrupt(call_with_hedging(urls, HEDGE_DELAY, start))?
                .map_err(suggest_stale_dump)?,
        };
        Ok(Self {
            validator: DumpValidator::new(&header),
            header,
            cluster,
            stream,
        })
    }

    /// Returns the next rows, or `None` once all have arrived.
    pub fn receive_message(&mut self) -> Result<Option<DumpMessage>> {
        let message = self.stream.read_message();
        let message = self
            .cluster
            .run_until_interrupt(message)?
            .context("the node stopped sending rows")?;
        self.validator.check_message(message.as_ref())?;
        Ok(message)
    }
}

/// Calls `urls` in order, each after a failure or `hedge_delay`, and returns the first response.
async fn call_with_hedging<'a, T, F: Future<Output = tidegate_core::Result<T>>>(
    urls: &'a [String],
    hedge_delay: Duration,
    call: impl Fn(&'a str) -> F,
) -> Result<T> {
    let mut urls = urls.iter();
    let mut attempts = FuturesUnordered::new();
    let mut failures = Vec::new();
    loop {
        attempts.extend(
            urls.next()
                .map(|url| call(url).map(move |result| (url, result))),
        );
        match tokio::time::timeout(hedge_delay, attempts.next()).await {
            Ok(Some((url, Err(error)))) if error.code.is_retryable() => {
                failures.push(format!("{url}: {error}"));
            }
            Ok(Some((_, result))) => return Ok(result?),
            Ok(None) => {
                let message = format!("no node can send the rows ({})", failures.join("; "));
                bail!(tidegate_core::Error::unavailable(message))
            }
            Err(_) => {}
        }
    }
}

async fn start_stream(
    cluster: &Cluster,
    url: &str,
    mut request: DumpRequest,
) -> tidegate_core::Result<(DumpHeader, MessageStream)> {
    request.options = Some(create_strong_read_options());
    let needs_listing = request.include_listing;
    let mut request = tonic::Request::new(request);
    if let Some(value) = cluster.connection_options.get_authorization()? {
        request.metadata_mut().insert("authorization", value);
    }
    let channel = connect_channel(url, &cluster.connection_options).await?;
    let has_input = Arc::<AtomicBool>::default();
    let input_flag = Arc::clone(&has_input);
    let channel = channel.map_response(|response: Response<Body>| {
        response.map(|body| track_input(body, input_flag))
    });
    let mut client = Grpc::new(channel).max_decoding_message_size(MAX_REQUEST_BYTES);
    let call = async {
        client
            .ready()
            .await
            .map_err(|error| Status::unavailable(error.to_string()))?;
        let path = PathAndQuery::from_static(DUMP_PATH);
        client.server_streaming(request, path, DumpCodec).await
    };
    let messages = wait_for_response(call, &has_input).await?.into_inner();
    let mut stream = MessageStream {
        messages,
        has_input,
    };
    let message = stream.read_message().await?;
    match message.and_then(|message| message.outline.header) {
        Some(header) if (header.has_listing && header.has_versions) || !needs_listing => {
            Ok((header, stream))
        }
        Some(_) => Err(tidegate_core::Error::unavailable(
            "the node sends no verifiable increment; upgrade it",
        )),
        None => Err(tidegate_core::Error::unavailable("the dump has no header")),
    }
}

#[cfg(test)]
mod tests {
    use tidegate_core::Error;
    use tokio::time::{sleep, timeout};

    use super::*;

    async fn call_nodes(urls: &[&str]) -> Result<String> {
        let urls = Vec::from_iter(urls.iter().map(|&url| url.to_owned()));
        let call = async |url: &str| {
            match url {
                "removed" => std::future::pending().await,
                "stopped" => return Err(Error::unavailable("refused")),
                "slow" => sleep(10 * HEDGE_DELAY).await,
                _ => {}
            }
            Ok(url.to_owned())
        };
        timeout(
            100 * HEDGE_DELAY,
            call_with_hedging(&urls, HEDGE_DELAY, call),
        )
        .await?
    }

    #[tokio::test(start_paused = true)]
    async fn silent_node_times_out_and_slow_node_does_not() {
        let has_input = AtomicBool::new(false);
        let respond_after =
            |seconds| wait_for_response(sleep(Duration::from_secs(seconds)).map(Ok), &has_input);
        respond_after(59).await.unwrap();
        let error = respond_after(61).await.unwrap_err();
        assert!(error.code.is_retryable(), "{error}");
    }

    #[tokio::test(start_paused = true)]
    async fn slow_message_times_out_only_between_two_chunks() {
        for (interval_seconds, is_complete) in [(59, true), (63, false)] {
            let chunks = futures::stream::iter(0..10).then(move |_| async move {
                sleep(Duration::from_secs(interval_seconds)).await;
                Ok::<_, Status>(http_body::Frame::data(bytes::Bytes::from_static(b"x")))
            });
            let has_input = Arc::<AtomicBool>::default();
            let body = Body::new(http_body_util::StreamBody::new(chunks));
            let message = track_input(body, Arc::clone(&has_input)).collect();
            let result = wait_for_response(message, &has_input).await;
            assert_eq!(result.is_ok(), is_complete);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn suspension_of_the_process_is_no_timeout() {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let has_input = AtomicBool::new(false);
        let mut response = pin!(wait_for_response(receiver.map(Result::unwrap), &has_input));
        assert!(futures::poll!(&mut response).is_pending());
        tokio::time::advance(2 * MESSAGE_TIMEOUT).await;
        assert!(futures::poll!(&mut response).is_pending());
        sender.send(Ok(())).unwrap();
        response.await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_does_not_answer_does_not_block_later_urls() {
        assert_eq!(call_nodes(&["removed", "ready"]).await.unwrap(), "ready");
        assert_eq!(
            call_nodes(&["slow", "stopped", "removed"]).await.unwrap(),
            "slow"
        );
        assert_eq!(call_nodes(&["first", "second"]).await.unwrap(), "first");
        let error = call_nodes(&["stopped"]).await.unwrap_err().to_string();
        assert!(
            error.contains("no node can send the rows (stopped: "),
            "{error}"
        );
    }
}
