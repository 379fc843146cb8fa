//! A random workload that records a history.
//!
//! Steps start at a fixed rate whether or not earlier ones have finished, so requests overlap within
//! a session and a stalled node does not stall the load. Three collections, one for each metric,
//! hold contended and uncontended rows; a fourth is dropped and re-created continually. From
//! cluster version 4, some requests name an alias that moves among the three. With `--tenants`,
//! the three are instead [tenants](crate::tenants) of one collection, and there is no alias.
//!
//! A write with an unknown outcome is either retried until it has a result, or carries a receipt
//! row that the final read-back looks for. So nearly every write ends up with a known outcome, and
//! the checker can compare nearly every row.

mod behavior;
mod generator;
mod read_back;
mod recorder;
mod scoped_keys;
mod session;
mod text;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context as _, Result, anyhow, ensure};
use clap::value_parser;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidegate_core::ClusterVersion;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{MissedTickBehavior, timeout};
use uuid::Uuid;

use crate::history::{History, Mutation, RowChanges};
use crate::rows::Metric;
use crate::tenants::{TENANTS, format_collection_name};
use crate::transport::Endpoint;
use crate::wait::{PROGRESS_TIMEOUT, wait_until};
use behavior::{Context, Step};
use generator::STABLE_COLLECTION_COUNT;

/// Above this many unfinished steps, new ones are skipped. Steps that wait to send a late copy count.
const MAX_PENDING_STEPS: usize = 5000;
const ROWS_PER_LOAD_WRITE: usize = 500;
const VERSION_POLL_INTERVAL: Duration = Duration::from_secs(1);
const TICK_INTERVAL: Duration = Duration::from_millis(2);

/// The shape of the workload.
#[derive(Clone, Debug, clap::Args)]
pub struct WorkloadOptions {
    /// Seed of the workload and of the fault schedule
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Steps per second; a step is a read, or a write and the reads that follow it
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Number of sessions
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u32).range(1..))]
    pub sessions: u32,
    /// Ids in each of the three long-lived collections
    #[arg(long, default_value_t = 20_000, value_parser = value_parser!(u64).range(1..))]
    pub rows: u64,
    /// Dimension of the vectors
    #[arg(long, default_value_t = 32)]
    pub dimension: usize,
    /// Prefix of the collection names; the collections must not hold rows from another run
    #[arg(long, default_value = "check")]
    pub collection_prefix: String,
    /// Distinguishes processes that record one run together
    #[arg(long, default_value_t = 0)]
    pub recorder: u8,
    /// Use three tenants of one collection with equal ids, and with an API key also a scoped key for each
    #[arg(long)]
    pub tenants: bool,
}

impl WorkloadOptions {
    fn format_collection_name(&self, collection: u8) -> String {
        format_collection_name(&self.collection_prefix, collection)
    }

    /// Returns the number in the history of the generator's `collection`.
    fn get_history_number(&self, collection: u8) -> u8 {
        match self.tenants && collection < STABLE_COLLECTION_COUNT {
            true => TENANTS.start + collection,
            false => collection,
        }
    }

    /// Returns the metric of the generator's `collection`, unless that is re-created.
    fn get_metric(&self, collection: u8) -> Metric {
        let index = if self.tenants {
            self.seed
        } else {
            collection.into()
        };
        Metric::ALL[(index % Metric::ALL.len() as u64) as usize]
    }
}

/// A running workload. Dropping it stops the load and discards the history.
pub struct Workload {
    context: Arc<Context>,
    driver: JoinHandle<()>,
}

impl Workload {
    /// Creates and fills the collections through `endpoints`, then starts the load.
    pub async fn start(options: WorkloadOptions, endpoints: Vec<Arc<Endpoint>>) -> Result<Self> {
        ensure!(!endpoints.is_empty(), "the workload needs at least one URL");
        let scoped_keys = scoped_keys::create_scoped_keys(&options, &endpoints[0]).await?;
        let context = Context::new(options, scoped_keys)?;
        context.recorder.set_endpoints(endpoints).await;
        detect_version(&context).await;
        let context = Arc::new(context);
        for collection in 0..STABLE_COLLECTION_COUNT {
            load_collection(&context, collection).await?;
        }
        Ok(Self {
            driver: tokio::spawn(drive_steps(context.clone())),
            context,
        })
    }

    /// Replaces the nodes that receive requests, after a membership change.
    pub async fn set_endpoints(&self, endpoints: Vec<Arc<Endpoint>>) {
        self.context.recorder.set_endpoints(endpoints).await;
    }

    /// Checks all promises of this release from now on, whatever version the nodes report.
    pub fn require_current_version(&self) {
        self.context.recorder.set_version(ClusterVersion::CURRENT);
    }

    /// Raises the checked promises to each cluster version that every node reports. It never returns.
    pub async fn follow_upgrades(&self) {
        let recorder = &self.context.recorder;
        loop {
            tokio::time::sleep(VERSION_POLL_INTERVAL).await;
            let mut version = ClusterVersion::CURRENT;
            for target in recorder.list_targets() {
                let status = target.endpoint.get_status().await.unwrap_or_default();
                version = version.min(parse_version(&status["cluster_version"]));
            }
            if version > recorder.get_version(Uuid::max()) {
                recorder.set_version(version);
            }
        }
    }

    /// Describes how many requests have succeeded so far.
    pub fn format_progress(&self) -> String {
        let recorder = &self.context.recorder;
        format!(
            "{} writes acknowledged, {} reads and {} searches answered",
            recorder.acknowledged_write_count.load(Ordering::Relaxed),
            recorder.answered_read_count.load(Ordering::Relaxed),
            recorder.answered_search_count.load(Ordering::Relaxed),
        )
    }

    /// Waits until `count` more writes have been acknowledged and `count` more reads and searches
    /// answered. In a sharded cluster, searches depend on other nodes than the remaining reads.
    pub async fn wait_for_progress(&self, count: u64) -> Result<()> {
        let recorder = &self.context.recorder;
        let wait_for_counter = async |counter: &AtomicU64, description: &str| {
            let expected = counter.load(Ordering::Relaxed) + count;
            wait_until(&format!("{count} more {description}"), async || {
                ensure!(counter.load(Ordering::Relaxed) >= expected, "too few");
                Ok(())
            })
            .await
        };
        tokio::try_join!(
            wait_for_counter(&recorder.acknowledged_write_count, "acknowledged writes"),
            wait_for_counter(&recorder.answered_read_count, "answered reads"),
            wait_for_counter(&recorder.answered_search_count, "answered searches"),
        )?;
        Ok(())
    }

    /// Stops the load, lets retries finish, and reads every row back from every node.
    ///
    /// The cluster must be healthy. If it does not respond, the error is returned beside the
    /// history, which is still worth checking.
    pub async fn finish(mut self) -> (History, Result<()>) {
        self.context.stop_signal.close();
        let result = async {
            timeout(PROGRESS_TIMEOUT, &mut self.driver)
                .await
                .context("writes are still failing")??;
            let read_back = read_back::read_back_rows(&self.context);
            timeout(PROGRESS_TIMEOUT, read_back)
                .await
                .context("a node did not answer the read-back")
        };
        let result = result.await;
        (self.abort(), result)
    }

    /// Stops the load at once. Requests in flight are recorded as having got no response.
    pub fn abort(self) -> History {
        self.driver.abort();
        self.context.recorder.take_history()
    }
}

impl Drop for Workload {
    fn drop(&mut self) {
        self.driver.abort();
    }
}

/// Selects the promises of the oldest release among the nodes that answer.
async fn detect_version(context: &Context) {
    let mut version = ClusterVersion::CURRENT;
    for target in context.recorder.list_targets() {
        if let Ok(status) = target.endpoint.get_status().await {
            version = version.min(parse_version(&status["build"]["max_cluster_version"]));
        }
    }
    context.recorder.set_version(version);
}

/// Returns the version in a `field` of a status, or version 1 if it is absent.
fn parse_version(field: &serde_json::Value) -> ClusterVersion {
    let number = field.as_u64().unwrap_or(0).max(1);
    ClusterVersion::from_number(number as u32).unwrap_or(ClusterVersion::CURRENT)
}

async fn load_collection(context: &Arc<Context>, collection: u8) -> Result<()> {
    let mut step = Step::new(context.clone(), collection.into()).with_collection(collection);
    let keys = context.generator.list_keys(collection);
    let row_writes = keys.chunks(ROWS_PER_LOAD_WRITE).map(|keys| {
        let upserts = keys
            .iter()
            .map(|&key| context.generator.create_upsert(collection, key));
        Mutation::Rows(RowChanges {
            upserts: upserts.collect(),
            ..RowChanges::default()
        })
    });
    let creation = Mutation::Create(context.options.get_metric(collection));
    let creation = (collection == 0 || !context.options.tenants).then_some(creation);
    for mutation in Vec::from_iter(creation.into_iter().chain(row_writes)) {
        timeout(
            PROGRESS_TIMEOUT,
            step.retry_write(Uuid::now_v7(), &mutation),
        )
        .await
        .context("the cluster accepts no writes")?
        .map_err(|failure| anyhow!("cannot load collection {collection}: {failure:?}"))?;
    }
    Ok(())
}

async fn drive_steps(context: Arc<Context>) {
    let options = &context.options;
    let mut rng = StdRng::seed_from_u64(options.seed ^ u64::from(options.recorder) << 56);
    let mut ticks = tokio::time::interval(TICK_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut steps = JoinSet::new();
    let mut due_step_count = 0.0;
    while !context.stop_signal.is_closed() {
        ticks.tick().await;
        while let Some(result) = steps.try_join_next() {
            result.expect("a step that panics leaves its operations unrecorded");
        }
        due_step_count += f64::from(options.rate) * TICK_INTERVAL.as_secs_f64();
        while due_step_count >= 1.0 {
            due_step_count -= 1.0;
            if steps.len() < MAX_PENDING_STEPS && context.recorder.has_capacity() {
                steps.spawn(Step::new(context.clone(), rng.random()).run());
            }
        }
    }
    steps.join_all().await;
}
