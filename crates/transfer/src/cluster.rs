//! The connection to the cluster, with a blocking interface for the threads that handle files.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use tidegate_client::{Client, ConnectionOptions, CredentialArgs, Session};
use tidegate_core::{CollectionSettings, ErrorCode, VectorType};
use tidegate_proto::{
    Collection, Consistency, GetRequest, ListCollectionsRequest, ReadOperation, ReadOptions, Row,
    WriteOperation, WriteResponse,
};
use tokio::runtime::Runtime;
use tokio::time::Instant;
use uuid::Uuid;

use crate::connect_to_cluster;
use crate::pending_writes::PendingWrites;
use crate::progress::print_message;
use crate::signals::{handle_signals, run_until_interrupt};
use crate::tenants::{Target, encode_row_id};

const REQUEST_TIMEOUT_MS: u32 = 20_000;
/// Retries end before their `request_id` leaves the deduplication window.
pub(crate) const RETRY_TIMEOUT: Duration = Duration::from_secs(90);
const RETRY_INTERVAL_MS: u32 = 100;
/// This many rows of the largest size fit in one response.
pub(crate) const IDS_PER_REQUEST: usize = 3000;

#[derive(Debug, clap::Args)]
pub(crate) struct ClusterArgs {
    /// URLs of one or more nodes, separated by commas
    #[arg(
        long,
        env = "TIDEGATE_URL",
        value_delimiter = ',',
        default_value = "http://127.0.0.1:7420"
    )]
    url: Vec<String>,
    #[command(flatten)]
    credentials: CredentialArgs,
}

pub(crate) struct Cluster {
    pub client: Client,
    /// Its token fails the command if a forced recovery has lost one of its writes.
    pub session: Session,
    pub urls: Vec<String>,
    pub connection_options: ConnectionOptions,
    pub runtime: Runtime,
    /// Whether a signal fails a wait. Otherwise the signal handler ends the process.
    catches_interrupts: AtomicBool,
}

impl Cluster {
    pub fn connect(args: &ClusterArgs) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()?;
        let client = runtime.block_on(connect_to_cluster(&args.url, &args.credentials))?;
        Ok(Self {
            connection_options: client.get_connection_options().clone(),
            session: client.create_session(),
            client,
            urls: args.url.clone(),
            runtime,
            catches_interrupts: AtomicBool::new(false),
        })
    }

    /// Makes a signal fail [`run_until_interrupt`](Self::run_until_interrupt), so that the command
    /// cleans up and returns.
    pub fn catch_interrupts(&self) -> Result<()> {
        self.catches_interrupts.store(true, Ordering::Relaxed);
        Ok(handle_signals(&self.runtime, std::future::pending())?)
    }

    /// Makes a signal end the process once `writes` have ended, even if the command's input blocks.
    pub fn exit_after_interrupt(&self, writes: PendingWrites) -> Result<()> {
        let announce = async {
            print_message(format_args!(
                "waiting for the pending batches; Ctrl-C abandons them"
            ));
        };
        Ok(handle_signals(&self.runtime, async move {
            let (warning, ()) = tokio::join!(biased; writes.close(), announce);
            print_message(format_args!("interrupted by a signal{warning}"));
        })?)
    }

    pub fn run_until_interrupt<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        match self.catches_interrupts.load(Ordering::Relaxed) {
            true => self.runtime.block_on(run_until_interrupt(future)),
            false => Ok(self.runtime.block_on(future)),
        }
    }

    /// Returns the collections as of every acknowledged write.
    pub fn list_collections(&self) -> Result<Vec<Collection>> {
        let request = ListCollectionsRequest {
            options: Some(create_strong_read_options()),
        };
        Ok(self.read(request)?.collections)
    }

    pub fn read<R: ReadOperation>(&self, request: R) -> Result<R::Response> {
        let response = read_with_retries(&self.session, request);
        Ok(self.run_until_interrupt(response)??)
    }

    pub fn write(
        &self,
        request: impl WriteOperation + Clone,
    ) -> tidegate_core::Result<WriteResponse> {
        self.runtime
            .block_on(write_with_retries(self.session.clone(), request))
    }

    /// Sends a write that does not depend on the command's earlier ones, such as its cleanup.
    pub fn write_without_token(
        &self,
        request: impl WriteOperation + Clone,
    ) -> tidegate_core::Result<WriteResponse> {
        self.runtime
            .block_on(write_with_retries(self.client.create_session(), request))
    }
}

pub(crate) fn create_strong_read_options() -> ReadOptions {
    ReadOptions {
        consistency: Consistency::Strong.into(),
        timeout_ms: Some(REQUEST_TIMEOUT_MS),
        ..ReadOptions::default()
    }
}

pub(crate) fn parse_settings(collection: &Collection) -> Result<CollectionSettings> {
    Ok(CollectionSettings {
        dimension: collection.dimension as usize,
        metric: collection.metric.parse()?,
        vector_type: VectorType::parse_field(&collection.vector_type)?,
    })
}

pub(crate) async fn read_with_retries<R: ReadOperation>(
    session: &Session,
    request: R,
) -> tidegate_core::Result<R::Response> {
    retry_until_timeout(move || session.read(request.clone())).await
}

/// Returns the rows of `target` with the stored `ids`, as of every acknowledged write. `include_content`
/// selects their vectors and attributes, whose records may be damaged.
pub(crate) async fn fetch_rows(
    session: &Session,
    target: &Target,
    ids: &[String],
    include_content: bool,
) -> tidegate_core::Result<Vec<Row>> {
    let mut rows = Vec::new();
    for ids in ids.chunks(IDS_PER_REQUEST) {
        let (tenants, ids): (Vec<_>, Vec<_>) = ids.iter().map(|id| target.split_id(id)).unzip();
        let tenants = tenants.into_iter().filter(|_| target.has_tenants);
        let request = GetRequest {
            collection: target.collection.clone(),
            ids: ids.into_iter().map(str::to_owned).collect(),
            id_tenants: tenants.map(str::to_owned).collect(),
            include_attributes: (!include_content).then_some(false),
            include_vectors: (!include_content).then_some(false),
            options: Some(create_strong_read_options()),
            ..GetRequest::default()
        };
        let response = read_with_retries(session, request).await?;
        rows.extend(response.rows.into_iter().map(encode_row_id));
    }
    Ok(rows)
}

/// All attempts that may apply share one `request_id`, so a late copy cannot overwrite a later batch.
pub(crate) async fn write_with_retries(
    session: Session,
    request: impl WriteOperation + Clone,
) -> tidegate_core::Result<WriteResponse> {
    let send = move |request| {
        let session = session.clone();
        async move { session.write_bulk(request).await }
    };
    send_write_with_retries(request, send).await
}

async fn send_write_with_retries<W, F>(
    mut request: W,
    mut send: impl FnMut(W) -> F,
) -> tidegate_core::Result<WriteResponse>
where
    W: WriteOperation + Clone,
    F: Future<Output = tidegate_core::Result<WriteResponse>>,
{
    loop {
        let options = request.get_options_mut();
        options.request_id = Uuid::now_v7().to_string();
        options.timeout_ms = Some(REQUEST_TIMEOUT_MS);
        let (started_at, mut call_count) = (Instant::now(), 0);
        let result = retry_until_timeout(|| {
            call_count += 1;
            send(request.clone())
        })
        .await;
        // The only copy has expired in the queue of a slow link.
        let has_expired = result
            .as_ref()
            .is_err_and(|error| error.code == ErrorCode::RequestExpired);
        if !(has_expired && call_count == 1 && started_at.elapsed() > RETRY_TIMEOUT) {
            return result;
        }
    }
}

/// A bulk job outlasts overload and elections, which the client's retry budget does not.
async fn retry_until_timeout<T, F: Future<Output = tidegate_core::Result<T>>>(
    mut send: impl FnMut() -> F,
) -> tidegate_core::Result<T> {
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        let delay_ms = match send().await {
            Err(error) if tidegate_client::is_refused_repeat(&error) => return Err(error),
            Err(error) if error.code.is_retryable() && Instant::now() < deadline => {
                error.retry_after_ms
            }
            result => return result,
        };
        tokio::time::sleep(Duration::from_millis(
            delay_ms.unwrap_or(RETRY_INTERVAL_MS).into(),
        ))
        .await;
    }
}

#[cfg(test)]
mod tests {
    use tidegate_core::Error;
    use tidegate_proto::WriteRequest;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_sole_copy_that_expired_in_a_queue_gets_a_new_request_id() {
        use ErrorCode::{OutcomeUnknown, RequestExpired};
        // Each failure has its code and its delay in seconds. The next attempt succeeds.
        for (failures, is_renewed) in [
            (&[(RequestExpired, 130)][..], true),
            (&[(RequestExpired, 1)], false),
            (&[(OutcomeUnknown, 20), (RequestExpired, 130)], false),
        ] {
            let mut request_ids = Vec::new();
            let send = |mut request: WriteRequest| {
                let failure = failures.get(request_ids.len());
                request_ids.push(request.get_options_mut().request_id.clone());
                async move {
                    let Some(&(code, delay_seconds)) = failure else {
                        return Ok(WriteResponse::default());
                    };
                    tokio::time::sleep(Duration::from_secs(delay_seconds)).await;
                    Err(Error::new(code, "scripted"))
                }
            };
            let result = send_write_with_retries(WriteRequest::default(), send).await;
            request_ids.dedup();
            let expected = (is_renewed, 1 + usize::from(is_renewed));
            assert_eq!(
                (result.is_ok(), request_ids.len()),
                expected,
                "{failures:?}"
            );
        }
    }
}
