//! Writes that are too costly for one log entry, sent to a collection beside the workload's.
//!
//! They continue through the other faults of their round. Each changes a group of rows, of which
//! every count must see all or none.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use serde_json::{Value, json};
use tidegate_client::{Client, ClientOptions, Session};
use tidegate_core::{Error, ErrorCode, Metric};
use tidegate_proto::{CountRequest, Update, Upsert, WriteOptions, WriteRequest};
use tokio::time::sleep;

use super::runner::Runner;
use crate::rows::generate_vector;

const COLLECTION: &str = "heavy-writes";
const CHECK_FAILURE: &str = "a heavy request failed its check";
const DIMENSION: usize = 384;
const WRITER_COUNT: usize = 4;
const GROUP_ROW_COUNT: u64 = 1000;
const TEXT_BYTES: usize = 4000;
const FILTER_ALTERNATIVE_COUNT: u64 = 500;
const WRITE_TIMEOUT_MS: u32 = 30_000;
const COUNT_INTERVAL: Duration = Duration::from_millis(20);

impl Runner {
    pub(super) fn start_heavy_writes(&mut self, victims: &[usize]) -> Result<()> {
        for &index in victims.iter().cycle().take(WRITER_COUNT) {
            let session = self.create_session(index)?;
            self.heavy_clients
                .spawn(write_group(session, self.rng.random()));
        }
        Ok(())
    }

    pub(super) fn create_session(&self, node_index: usize) -> Result<Session> {
        let url = self.cluster.nodes[node_index].endpoint.get_url();
        Ok(Client::new([url], ClientOptions::default())?.create_session())
    }

    /// Accepts `REQUEST_EXPIRED` for the heavy clients that run now, because the clocks are about to jump.
    pub(super) fn allow_heavy_expiry(&mut self) -> Result<()> {
        while let Some(result) = self.heavy_clients.try_join_next() {
            self.note_event(result?.context(CHECK_FAILURE)?);
        }
        let mut running = std::mem::take(&mut self.heavy_clients);
        self.heavy_clients.spawn(async move {
            let is_expired = |error: &Error| error.code == ErrorCode::RequestExpired;
            let mut outcomes = Vec::new();
            while let Some(result) = running.join_next().await {
                outcomes.push(match result? {
                    Err(error) if error.downcast_ref().is_some_and(is_expired) => error.to_string(),
                    result => result?,
                });
            }
            Ok(format!("heavy clients during the clock jump: {outcomes:?}"))
        });
        Ok(())
    }

    pub(super) async fn wait_for_heavy_clients(&mut self) -> Result<()> {
        while let Some(result) = self.heavy_clients.join_next().await {
            self.note_event(result?.context(CHECK_FAILURE)?);
        }
        Ok(())
    }
}

/// Upserts, updates and deletes the rows of `group`.
async fn write_group(session: Session, group: u32) -> Result<String> {
    let creation = session.create_collection(COLLECTION, DIMENSION as u32, Metric::L2);
    if allow_outage(creation.await)?.is_none() {
        return Ok("no heavy write was sent".into());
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

    let mut write_count = 0;
    for (write, attribute, deleted_count) in [
        (upsert, "group", 0),
        (update, "updated_group", 0),
        (delete, "group", GROUP_ROW_COUNT),
    ] {
        let filter = json!({attribute: group});
        let result = tokio::select! {
            result = session.write(write) => result,
            Err(error) = watch_atomicity(&session, &filter) => return Err(error),
        };
        let Some(response) = allow_outage(result)? else {
            break;
        };
        ensure!(
            response
                .deleted_count
                .is_none_or(|count| count == deleted_count),
            "deleted_count is {:?}, expected {deleted_count}",
            response.deleted_count
        );
        let (count, expected) = (
            count_rows(&session, &filter).await?,
            GROUP_ROW_COUNT - deleted_count,
        );
        ensure!(
            count.is_none_or(|count| count == expected),
            "{count:?} rows match {filter}, expected {expected}"
        );
        write_count += 1;
    }
    Ok(format!("{write_count} of 3 heavy writes acknowledged"))
}

/// Returns only an error, once a count sees a part of the group.
async fn watch_atomicity(session: &Session, filter: &Value) -> Result<()> {
    loop {
        let count = count_rows(session, filter).await?.unwrap_or(0);
        ensure!(
            [0, GROUP_ROW_COUNT].contains(&count),
            "{count} rows match {filter}, expected 0 or {GROUP_ROW_COUNT}"
        );
        sleep(COUNT_INTERVAL).await;
    }
}

async fn count_rows(session: &Session, filter: &Value) -> Result<Option<u64>> {
    let request = CountRequest {
        collection: COLLECTION.into(),
        filter: filter.to_string(),
        ..CountRequest::default()
    };
    Ok(allow_outage(session.read(request).await)?.map(|response| response.count))
}

/// Returns `None` for an error that another fault can cause.
pub(super) fn allow_outage<T>(result: tidegate_core::Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.code.is_retryable() => Ok(None),
        result => Ok(Some(result?)),
    }
}
