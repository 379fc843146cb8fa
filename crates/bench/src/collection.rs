//! The untimed work on the collection: loading it, reading it back and waiting for the indexes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use tidegate_client::{Client, Connection, Route};
use tidegate_core::{ErrorCode, Metric, SessionToken};
use tidegate_proto::{
    Consistency, GetCollectionRequest, GetRequest, GetResponse, ListCollectionsRequest,
    ReadOptions, StatusRequest, Upsert, WriteOptions, WriteRequest,
};
use uuid::Uuid;

use crate::args::{DEFAULT_COLLECTION, Part};
use crate::rows::{Version, format_id};
use crate::vectors::Vectors;
use crate::verify::{Monitor, WriteRecord, has_vector_of_version};

const BATCH_BYTES: usize = 512 << 10;
const CONCURRENT_BATCHES: usize = 32;
const BATCH_TIMEOUT_MS: u32 = 20_000;
/// Retries of a batch end before its `request_id` leaves the deduplication window.
const RETRY_TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
/// A replica whose watermark stands still for this long is not waited for.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub(crate) struct Collection {
    pub client: Client,
    pub name: String,
    pub vectors: Arc<Vectors>,
}

pub(crate) fn create_upsert(vectors: &Vectors, version: Version) -> Upsert {
    Upsert {
        id: format_id(version.row),
        vector: vectors.create_row_vector(version),
        attributes: vectors.settings.schema.format_attributes(version),
    }
}

fn create_strong_read_options() -> Option<ReadOptions> {
    Some(ReadOptions {
        consistency: Consistency::Strong.into(),
        timeout_ms: Some(BATCH_TIMEOUT_MS),
        ..ReadOptions::default()
    })
}

/// Outlasts overload and elections, which the client's retry budget deliberately does not.
async fn retry_until_timeout<T, F: Future<Output = tidegate_core::Result<T>>>(
    send: impl Fn() -> F,
) -> tidegate_core::Result<T> {
    let started_at = Instant::now();
    loop {
        match send().await {
            Err(error) if error.code.is_retryable() && started_at.elapsed() < RETRY_TIMEOUT => {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            result => return result,
        }
    }
}

impl Collection {
    fn get_batch_row_count(&self) -> usize {
        let text_bytes = self.vectors.settings.schema.text_bytes.unwrap_or(0) as usize;
        BATCH_BYTES / (4 * self.vectors.get_dimension() + text_bytes + 64)
    }

    /// Returns a token that covers every acknowledged write.
    pub async fn fetch_current_token(&self) -> Result<SessionToken> {
        let request = ListCollectionsRequest {
            options: create_strong_read_options(),
        };
        let response =
            retry_until_timeout(|| self.client.read(request.clone(), &Route::Any)).await?;
        Ok(response.receipt.unwrap_or_default().token.parse()?)
    }

    pub async fn exists(&self) -> Result<bool> {
        let request = GetCollectionRequest {
            collection: self.name.clone(),
            options: create_strong_read_options(),
        };
        match retry_until_timeout(|| self.client.read(request.clone(), &Route::Any)).await {
            Ok(_) => Ok(true),
            Err(error) if error.code == ErrorCode::NotFound => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// Creates the collection, replacing that of an earlier run, and loads the rows.
    /// Returns them with the latency of the slowest batch, retries included.
    pub async fn load_rows(&self) -> Result<(Vec<WriteRecord>, Duration)> {
        let (session, settings) = (self.client.create_session(), self.vectors.settings);
        if self.exists().await? {
            ensure!(
                self.name.starts_with(DEFAULT_COLLECTION),
                "collection {:?} exists; delete it, pass --reuse, or choose another --collection",
                self.name
            );
            session.delete_collection(&self.name).await?;
        }
        session
            .create_collection_with_type(
                &self.name,
                settings.dimension,
                Metric::Cosine,
                settings.schema.vector_type,
            )
            .await?;

        let style =
            ProgressStyle::with_template("loading {wide_bar} {human_pos} rows, {eta} left")?;
        let progress = ProgressBar::new(settings.row_count.into()).with_style(style);
        let rows: Vec<_> = (0..settings.row_count).collect();
        let mut batches = stream::iter(rows.chunks(self.get_batch_row_count()))
            .map(|rows| tokio::spawn(self.clone().load_batch(rows.to_vec())))
            .buffer_unordered(CONCURRENT_BATCHES);
        let mut records = Vec::with_capacity(rows.len());
        let mut max_latency = Duration::ZERO;
        while let Some(result) = batches.try_next().await? {
            let (batch, latency) = result.context("cannot load the rows")?;
            records.extend(batch);
            max_latency = max_latency.max(latency);
            progress.set_position(records.len() as u64);
        }
        progress.finish_and_clear();
        Ok((records, max_latency))
    }

    async fn load_batch(self, rows: Vec<u32>) -> Result<(Vec<WriteRecord>, Duration)> {
        let versions = rows.iter().map(|&row| Version { row, revision: 0 });
        let request = WriteRequest {
            collection: self.name.clone(),
            upserts: versions
                .clone()
                .map(|version| create_upsert(&self.vectors, version))
                .collect(),
            options: Some(WriteOptions {
                request_id: Uuid::now_v7().to_string(),
                timeout_ms: Some(BATCH_TIMEOUT_MS),
                ..WriteOptions::default()
            }),
            ..WriteRequest::default()
        };
        let started_at = Instant::now();
        let response =
            retry_until_timeout(|| self.client.write(request.clone(), &Route::Balanced)).await?;
        let create_record =
            |version| WriteRecord::create_committed(version, response.commit_timestamp);
        Ok((versions.map(create_record).collect(), started_at.elapsed()))
    }

    /// Reads `rows` in batches with strong consistency, and yields each batch with its answer.
    fn fetch_rows<'a>(
        &'a self,
        rows: &'a [u32],
    ) -> impl Stream<Item = Result<(&'a [u32], GetResponse)>> {
        let fetch_batch = move |batch: &'a [u32]| async move {
            let request = GetRequest {
                collection: self.name.clone(),
                ids: batch.iter().copied().map(format_id).collect(),
                options: create_strong_read_options(),
                ..Default::default()
            };
            let read = || self.client.read(request.clone(), &Route::Any);
            let response = retry_until_timeout(read).await;
            Ok((batch, response.context("cannot read the rows back")?))
        };
        stream::iter(rows.chunks(self.get_batch_row_count()))
            .map(fetch_batch)
            .buffer_unordered(CONCURRENT_BATCHES)
    }

    /// Returns the current versions of the rows of `part`, as an earlier run left them.
    pub async fn read_existing_rows(&self, part: Part) -> Result<Vec<WriteRecord>> {
        let settings = self.vectors.settings;
        let rows: Vec<_> = part.iter_rows(settings.get_row_limit()).collect();
        let mut batches = std::pin::pin!(self.fetch_rows(&rows));
        let mut records = Vec::new();
        while let Some((_, response)) = batches.try_next().await? {
            for row in response.rows {
                let version = settings
                    .schema
                    .parse_version(&row.id, &row.attributes)
                    .filter(|&version| has_vector_of_version(&self.vectors, version, &row.vector));
                let Some(version) = version else {
                    bail!(
                        "row {} was not written with these --base, --rows, --seed, --tenants and --text-bytes",
                        row.id
                    );
                };
                records.push(WriteRecord::create_committed(version, row.commit_timestamp));
            }
        }
        let expected_count = (settings.row_count / part.count) as usize;
        ensure!(
            records.len() >= expected_count / 5 * 4,
            "collection {:?} has {} of about {expected_count} expected rows; run without --reuse",
            self.name,
            records.len()
        );
        Ok(records)
    }

    /// Reads back every row that the run wrote, so that `monitor` notices a lost write.
    pub async fn audit_written_rows(&self, monitor: &Monitor) -> Result<()> {
        let (rows, newest) = (
            monitor.list_written_rows(),
            monitor.get_newest_commit_timestamp(),
        );
        let check_batch = async |(batch, response): (&[u32], GetResponse)| {
            monitor.check_get(&self.vectors, batch, newest, &response);
            Ok(())
        };
        self.fetch_rows(&rows).try_for_each(check_batch).await
    }

    /// Waits until the indexes of every responsive replica cover `timestamp`.
    pub async fn wait_for_indexes(&self, timestamp: u64) {
        let members = self.client.list_members();
        let waits = members.iter().map(async |(node_id, connection)| {
            if let Err(error) = wait_for_watermark(connection, timestamp).await {
                eprintln!("continuing without {node_id}: {error:#}");
            }
        });
        futures::future::join_all(waits).await;
    }
}

/// Waits for the node, and for the index nodes that it reports as ready.
async fn wait_for_watermark(connection: &Connection, timestamp: u64) -> Result<()> {
    let (mut watermark, mut advanced_at) = (0, Instant::now());
    loop {
        let response = tokio::time::timeout(STATUS_TIMEOUT, connection.call(StatusRequest {}));
        let status = response.await.context("no status")??;
        // An index node does not know the watermarks of the others.
        let is_log_node = status.role() != tidegate_proto::NodeRole::Index;
        let index_nodes = (status.index_nodes.iter()).filter(|node| node.is_ready && is_log_node);
        let lowest = index_nodes
            .map(|node| node.watermark)
            .fold(status.watermark, u64::min);
        if lowest >= timestamp && status.is_ready {
            return Ok(());
        }
        if lowest.min(timestamp) > watermark {
            (watermark, advanced_at) = (lowest, Instant::now());
        }
        ensure!(
            advanced_at.elapsed() < STALL_TIMEOUT,
            "not ready at watermark {watermark} for {STALL_TIMEOUT:?}"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
