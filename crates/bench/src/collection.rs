//! The untimed work on the collection: loading it, reading it back and waiting for the indexes.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use itertools::Itertools;
use tidegate_client::{Client, Connection, Route};
use tidegate_core::{ErrorCode, Metric, SessionToken};
use tidegate_proto::{
    Consistency, CreateCollectionRequest, GetCollectionRequest, GetRequest, GetResponse,
    ListCollectionsRequest, ReadOptions, StatusRequest, Upsert, WriteOptions, WriteRequest,
};
use uuid::Uuid;

use crate::args::{DEFAULT_COLLECTION, Part};
use crate::initial_rows::{CommittedVersion, InitialRows};
use crate::rows::{Version, format_id};
use crate::vectors::Vectors;
use crate::verify::{Monitor, has_vector_of_version};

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
    /// Whether the collection has a `tenant_attribute`.
    pub has_tenants: bool,
    pub vectors: Arc<Vectors>,
}

pub(crate) fn create_upserts(vectors: &Vectors, versions: &[Version]) -> Vec<Upsert> {
    let values = vectors.create_row_vectors(versions);
    let create_upsert = |(&version, vector): (&Version, &[f32])| Upsert {
        id: format_id(version.row),
        vector: vector.to_vec(),
        attributes: vectors.settings.schema.format_attributes(version),
    };
    let rows = versions.iter().zip(values.chunks(vectors.get_dimension()));
    rows.map(create_upsert).collect()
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
    /// Returns the field `tenant` of a request for `row`, which is empty without a `tenant_attribute`.
    pub fn format_tenant(&self, row: u32) -> String {
        let tenant = self.vectors.settings.schema.get_tenant(row);
        (tenant.filter(|_| self.has_tenants)).map_or_else(String::new, |tenant| tenant.to_string())
    }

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
    pub async fn load_rows(&self) -> Result<(InitialRows, Duration)> {
        let (session, settings) = (self.client.create_session(), self.vectors.settings);
        if self.exists().await? {
            ensure!(
                self.name.starts_with(DEFAULT_COLLECTION),
                "collection {:?} exists; delete it, pass --reuse, or choose another --collection",
                self.name
            );
            session.delete_collection(&self.name).await?;
        }
        let creation = CreateCollectionRequest {
            collection: self.name.clone(),
            dimension: settings.dimension,
            metric: Metric::Cosine.to_string(),
            vector_type: settings.schema.vector_type.to_string(),
            tenant_attribute: if self.has_tenants { "tenant" } else { "" }.to_owned(),
            ..CreateCollectionRequest::default()
        };
        session.write(creation).await?;

        let style =
            ProgressStyle::with_template("loading {wide_bar} {human_pos} rows, {eta} left")?;
        let progress = ProgressBar::new(settings.row_count.into()).with_style(style);
        let length = self.get_batch_row_count();
        let ranges = (0..settings.row_count).step_by(length);
        let mut batches = stream::iter(ranges)
            .map(|start| start..settings.row_count.min(start + length as u32))
            .map(|rows| tokio::spawn(self.clone().load_batch(rows)))
            .buffer_unordered(CONCURRENT_BATCHES);
        let (mut commits, mut max_latency) = (Vec::new(), Duration::ZERO);
        while let Some(result) = batches.try_next().await? {
            let (rows, commit_timestamp, latency) = result.context("cannot load the rows")?;
            progress.inc(rows.len() as u64);
            commits.push((rows, commit_timestamp));
            max_latency = max_latency.max(latency);
        }
        progress.finish_and_clear();
        commits.sort_unstable_by_key(|(rows, _)| rows.start);
        let versions = commits.into_iter().flat_map(|(rows, commit_timestamp)| {
            rows.map(move |row| (Version { row, revision: 0 }, commit_timestamp))
        });
        Ok((InitialRows::new(Part::WHOLE_RUN, versions), max_latency))
    }

    /// Returns `rows` with their commit timestamp and their latency.
    async fn load_batch(self, rows: Range<u32>) -> Result<(Range<u32>, u64, Duration)> {
        let versions = Vec::from_iter(rows.clone().map(|row| Version { row, revision: 0 }));
        let request = WriteRequest {
            collection: self.name.clone(),
            upserts: create_upserts(&self.vectors, &versions),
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
        Ok((rows, response.commit_timestamp, started_at.elapsed()))
    }

    /// Reads `rows` in batches with strong consistency. Passes each batch and its answer to `process`
    /// on any thread, and yields the results in order.
    fn fetch_rows<T: Send + 'static>(
        &self,
        rows: impl Iterator<Item = u32>,
        process: impl Fn(&Vectors, &[u32], GetResponse) -> Result<T> + Clone + Send + 'static,
    ) -> impl Stream<Item = Result<T>> {
        let fetch_batch = move |batch: Vec<u32>| {
            let (collection, process) = (self.clone(), process.clone());
            tokio::spawn(async move {
                let tenants = batch.iter().map(|&row| collection.format_tenant(row));
                let request = GetRequest {
                    id_tenants: tenants.take_while(|_| collection.has_tenants).collect(),
                    collection: collection.name.clone(),
                    ids: batch.iter().copied().map(format_id).collect(),
                    options: create_strong_read_options(),
                    ..Default::default()
                };
                let read = || collection.client.read(request.clone(), &Route::Any);
                let response = retry_until_timeout(read).await;
                process(
                    &collection.vectors,
                    &batch,
                    response.context("cannot read the rows back")?,
                )
            })
        };
        stream::iter(rows)
            .chunks(self.get_batch_row_count())
            .map(fetch_batch)
            .buffered(CONCURRENT_BATCHES)
            .map(|result| result?)
    }

    /// Yields the current versions of those of the ascending `rows` that exist, in that order.
    pub fn read_versions(
        &self,
        rows: impl Iterator<Item = u32>,
    ) -> impl Stream<Item = Result<Vec<CommittedVersion>>> {
        self.fetch_rows(rows, |vectors, _, response| {
            let versions = response.rows.iter().map(|row| {
                let version = (vectors.settings.schema)
                    .parse_version(&row.id, &row.attributes)
                    .filter(|&version| has_vector_of_version(vectors, version, &row.vector))
                    .with_context(|| format!(
                        "row {} was not written with these --base, --rows, --seed, --tenants and --text-bytes",
                        row.id
                    ))?;
                anyhow::Ok((version, row.commit_timestamp))
            });
            let mut versions: Vec<_> = versions.try_collect()?;
            versions.sort_unstable_by_key(|(version, _)| version.row);
            Ok(versions)
        })
    }

    /// Returns the current versions of the rows of `part`, as an earlier run left them.
    pub async fn read_existing_rows(&self, part: Part) -> Result<InitialRows> {
        let settings = self.vectors.settings;
        let mut batches =
            std::pin::pin!(self.read_versions(part.iter_rows(settings.get_row_limit())));
        let mut rows = InitialRows::new(part, []);
        while let Some(versions) = batches.try_next().await? {
            rows.extend(versions);
        }
        let expected_count = (settings.row_count / part.count) as usize;
        ensure!(
            rows.get_row_count() >= expected_count / 5 * 4,
            "collection {:?} has {} of about {expected_count} expected rows; run without --reuse",
            self.name,
            rows.get_row_count()
        );
        Ok(rows)
    }

    /// Reads back every row that the run wrote, so that `monitor` notices a lost write.
    pub async fn audit_written_rows(&self, monitor: Arc<Monitor>) -> Result<()> {
        let (rows, newest) = (
            monitor.list_written_rows(),
            monitor.get_newest_commit_timestamp(),
        );
        let batches = self.fetch_rows(rows.into_iter(), move |vectors, batch, response| {
            monitor.check_get(vectors, batch, newest, &response);
            Ok(())
        });
        batches.try_collect().await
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
