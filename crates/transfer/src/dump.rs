//! Receives collections from one node at one watermark.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidegate_client::connect_channel;
use tidegate_core::limits::MAX_REQUEST_BYTES;
use tidegate_proto::tidegate_client::TidegateClient;
use tidegate_proto::{DumpHeader, DumpRequest, DumpResponse, convert_status_to_error};
use tonic::{Status, Streaming};

use crate::cluster::{Cluster, create_strong_read_options};

/// A node without a leader holds a strong read until its timeout.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// Ends the wait for a node that is paused or cut off. HTTP/2 pings would miss a log node behind an
/// index node, and on a slow link their answers queue behind the rows.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(60);

/// Checks that the messages of a dump hold exactly the rows that its header announces.
pub(crate) struct DumpValidator {
    /// The rows still expected for each collection.
    remaining_counts: Vec<u64>,
}

impl DumpValidator {
    pub fn new(header: &DumpHeader) -> Self {
        Self {
            remaining_counts: header
                .collections
                .iter()
                .map(|collection| collection.row_count)
                .collect(),
        }
    }

    pub fn check_message(&mut self, message: &DumpResponse) -> Result<()> {
        let count = self
            .remaining_counts
            .get_mut(message.collection_index as usize);
        let count = count.context("rows belong to a collection that the header does not list")?;
        *count = count
            .checked_sub(message.rows.len() as u64)
            .context("a collection has more rows than announced")?;
        Ok(())
    }

    pub fn check_end(&self) -> Result<()> {
        let missing_count: u64 = self.remaining_counts.iter().sum();
        ensure!(
            missing_count == 0,
            "the last {missing_count} rows are missing"
        );
        Ok(())
    }
}

pub(crate) fn count_rows(header: &DumpHeader) -> u64 {
    header
        .collections
        .iter()
        .map(|collection| collection.row_count)
        .sum()
}

fn convert_status(status: Status) -> tidegate_core::Error {
    convert_status_to_error(&status)
        .unwrap_or_else(|| tidegate_core::Error::unavailable(status.message()))
}

/// Returns `UNAVAILABLE` if `response` is not ready within [`MESSAGE_TIMEOUT`].
async fn wait_for_response<T>(
    response: impl Future<Output = tonic::Result<T>>,
) -> tidegate_core::Result<T> {
    let mut response = pin!(response);
    // With steps of one second, a suspension of this process counts as only one of them.
    for _ in 0..MESSAGE_TIMEOUT.as_secs() {
        if let Ok(result) = tokio::time::timeout(Duration::from_secs(1), &mut response).await {
            return result.map_err(convert_status);
        }
    }
    let message = format!("no message arrived within {MESSAGE_TIMEOUT:?}");
    Err(tidegate_core::Error::unavailable(message))
}

pub(crate) struct Dump<'a> {
    pub header: DumpHeader,
    cluster: &'a Cluster,
    stream: Streaming<DumpResponse>,
    validator: DumpValidator,
}

impl<'a> Dump<'a> {
    /// Starts a dump that covers every acknowledged write, from the first node that can serve it.
    /// An empty `collection` selects all.
    pub fn open(cluster: &'a Cluster, collection: &str) -> Result<Self> {
        let start = |url| start_stream(cluster, url, collection);
        let (header, stream) =
            cluster.run_until_interrupt(call_with_hedging(&cluster.urls, start))??;
        Ok(Self {
            validator: DumpValidator::new(&header),
            header,
            cluster,
            stream,
        })
    }

    /// Returns the next rows, or `None` once all have arrived.
    pub fn receive_message(&mut self) -> Result<Option<DumpResponse>> {
        let message = wait_for_response(self.stream.message());
        let message = (self.cluster.run_until_interrupt(message)?)
            .map_err(|error| anyhow!("the node stopped sending rows: {error}"))?;
        match &message {
            Some(message) => self.validator.check_message(message)?,
            None => self.validator.check_end()?,
        }
        Ok(message)
    }
}

/// Calls `urls` in order, each after a failure or [`HEDGE_DELAY`], and returns the first response.
async fn call_with_hedging<'a, T, F: Future<Output = tidegate_core::Result<T>>>(
    urls: &'a [String],
    call: impl Fn(&'a str) -> F,
) -> Result<T> {
    let mut urls = urls.iter();
    let mut attempts = FuturesUnordered::new();
    let mut failures = Vec::new();
    loop {
        attempts.extend((urls.next()).map(|url| call(url).map(move |result| (url, result))));
        match tokio::time::timeout(HEDGE_DELAY, attempts.next()).await {
            Ok(Some((url, Err(error)))) if error.code.is_retryable() => {
                failures.push(format!("{url}: {error}"));
            }
            Ok(Some((_, result))) => return Ok(result?),
            Ok(None) => bail!("no node can send the rows ({})", failures.join("; ")),
            Err(_) => {}
        }
    }
}

async fn start_stream(
    cluster: &Cluster,
    url: &str,
    collection: &str,
) -> tidegate_core::Result<(DumpHeader, Streaming<DumpResponse>)> {
    let options = Some(create_strong_read_options());
    let mut request = tonic::Request::new(DumpRequest {
        collection: collection.to_owned(),
        options,
    });
    if let Some(value) = cluster.connection_options.get_authorization()? {
        request.metadata_mut().insert("authorization", value);
    }
    let channel = connect_channel(url, &cluster.connection_options).await?;
    let mut client = TidegateClient::new(channel).max_decoding_message_size(MAX_REQUEST_BYTES);
    let mut stream = wait_for_response(client.dump(request)).await?.into_inner();
    let header = wait_for_response(stream.message())
        .await?
        .and_then(|message| message.header);
    Ok((
        header.ok_or_else(|| tidegate_core::Error::unavailable("the dump has no header"))?,
        stream,
    ))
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
        timeout(100 * HEDGE_DELAY, call_with_hedging(&urls, call)).await?
    }

    #[tokio::test(start_paused = true)]
    async fn silent_node_times_out_and_slow_node_does_not() {
        let respond_after =
            |seconds| wait_for_response(sleep(Duration::from_secs(seconds)).map(Ok));
        respond_after(59).await.unwrap();
        let error = respond_after(61).await.unwrap_err();
        assert!(error.code.is_retryable(), "{error}");
    }

    #[tokio::test(start_paused = true)]
    async fn suspension_of_the_process_is_no_timeout() {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let mut response = pin!(wait_for_response(receiver.map(Result::unwrap)));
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
