//! Writes that are too costly for one log entry, sent to a collection beside the workload's.
//!
//! They continue through the other faults of their round. Each changes a group of rows, of which
//! every count must see all or none. If no writer gets all of its writes acknowledged, further ones
//! start, one at a time.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use tidegate_client::Session;
use tidegate_core::Metric;
use tidegate_proto::{Consistency, Update, Upsert, WriteOptions, WriteRequest};
use tokio::time::sleep;

use super::heavy_clients::{ClockJumps, RETRY_INTERVAL, RowGroup};
use super::runner::Runner;
use crate::rows::generate_vector;

const COLLECTION: &str = "heavy-writes";
const DIMENSION: usize = 384;
const WRITER_COUNT: usize = 4;
const GROUP_ROW_COUNT: u64 = 1000;
const TEXT_BYTES: usize = 4000;
const FILTER_ALTERNATIVE_COUNT: u64 = 500;
const WRITE_TIMEOUT_MS: u32 = 30_000;
const COUNT_INTERVAL: Duration = Duration::from_millis(20);

impl Runner {
    pub(super) fn start_heavy_writes(&mut self, victims: &[usize]) -> Result<()> {
        let indexes = victims.iter().cycle().take(WRITER_COUNT);
        let mut writers = Vec::new();
        for &index in indexes {
            writers.push((self.create_session([index])?, self.rng.random::<u32>()));
        }
        let retry_session = self.create_session(0..self.cluster.nodes.len())?;
        let mut rng = StdRng::seed_from_u64(writers[0].1.into());
        let jumps = self.clock_jumps.clone();
        let (retry, started_at) = (self.heavy_write_retry.clone(), Instant::now());
        self.heavy_clients.spawn(async move {
            let write = |session, group| write_group(session, group, &jumps);
            let writes = Vec::from_iter(writers.iter().map(|writer| write(&writer.0, writer.1)));
            let outcomes = try_join_all(writes).await?;
            let mut retry_count = 0;
            if !outcomes.contains(&true) {
                let mut completed_at = retry.lock().await;
                while *completed_at < Some(started_at) {
                    sleep(RETRY_INTERVAL).await;
                    retry_count += 1;
                    if write(&retry_session, rng.random()).await? {
                        *completed_at = Some(Instant::now());
                    }
                }
            }
            Ok(format!(
                "heavy writers that completed: {outcomes:?}; {retry_count} retries"
            ))
        });
        Ok(())
    }
}

/// Upserts, updates and deletes the rows of `group`. Returns whether all three were acknowledged.
async fn write_group(session: &Session, group: u32, jumps: &ClockJumps) -> Result<bool> {
    let creation = session.create_collection(COLLECTION, DIMENSION as u32, Metric::L2);
    if jumps.send_write(creation).await?.is_none() {
        return Ok(false);
    }
    let [mut upsert, mut update, mut delete] = [(); 3].map(|()| WriteRequest {
        collection: COLLECTION.into(),
        options: Some(WriteOptions {
            timeout_ms: Some(WRITE_TIMEOUT_MS),
            ..WriteOptions::default()
        }),
        ..WriteRequest::default()
    });
    for index in 0..GROUP_ROW_COUNT {
        let (id, document) = (format!("{group}-{index}"), index % FILTER_ALTERNATIVE_COUNT);
        upsert.upserts.push(Upsert {
            id: id.clone(),
            vector: generate_vector(group.wrapping_add(index as u32).into(), DIMENSION),
            attributes:
                json!({"group": group, "document": document, "text": "x".repeat(TEXT_BYTES)})
                    .to_string(),
        });
        let attributes = json!({"updated_group": group}).to_string();
        update.updates.push(Update { id, attributes });
    }
    let alternatives =
        (0..FILTER_ALTERNATIVE_COUNT).map(|document| json!({"group": group, "document": document}));
    delete.delete_filter = json!({"$or": Value::from_iter(alternatives)}).to_string();

    for (write, attribute, deleted_count) in [
        (upsert, "group", 0),
        (update, "updated_group", 0),
        (delete, "group", GROUP_ROW_COUNT),
    ] {
        let rows = RowGroup {
            collection: COLLECTION,
            filter: json!({attribute: group}),
            row_count: GROUP_ROW_COUNT,
        };
        let response = tokio::select! {
            result = jumps.send_write(session.write(write)) => result?,
            Err(error) = watch_atomicity(session, &rows) => return Err(error),
        };
        let Some(response) = response else {
            rows.wait_for_count(session, Consistency::Strong).await?;
            return Ok(false);
        };
        ensure!(
            response.deleted_count == Some(deleted_count),
            "deleted_count is {:?}, expected {deleted_count}",
            response.deleted_count
        );
        let count = rows.wait_for_count(session, Consistency::default()).await?;
        let expected = GROUP_ROW_COUNT - deleted_count;
        ensure!(
            count == expected,
            "{count} rows match {}, expected {expected}",
            rows.filter
        );
    }
    Ok(true)
}

/// Returns only an error, once a count sees a part of `rows`.
async fn watch_atomicity(session: &Session, rows: &RowGroup) -> Result<()> {
    loop {
        rows.count_rows(session, Consistency::default()).await?;
        sleep(COUNT_INTERVAL).await;
    }
}
