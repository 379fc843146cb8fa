//! The snapshots that a node is sending, within limits on memory and CPU.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidegate_core::{Error, Result};
use tidegate_proto::PullChangesResponse;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::PublisherOptions;
use super::snapshot_reader::SnapshotReader;

/// A reader pins old rows, so it is dropped when its copy has not asked for a page for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY_MS: u32 = 500;
const PERMIT_BYTES: usize = 1 << 10;

struct Transfer {
    reader: SnapshotReader,
    _memory: OwnedSemaphorePermit,
}

pub(crate) struct Snapshots {
    /// By cursor, with the time of the last page. Each cursor is valid once, so a lost or repeated
    /// request cannot skip a page.
    transfers: Mutex<HashMap<u64, (Instant, Transfer)>>,
    memory: Arc<Semaphore>,
    memory_permit_count: usize,
    threads: Arc<Semaphore>,
    page_bytes: usize,
}

impl Snapshots {
    pub fn new(options: &PublisherOptions) -> Self {
        let memory_permit_count = options.snapshot_bytes.div_ceil(PERMIT_BYTES);
        Self {
            transfers: Mutex::default(),
            memory: Arc::new(Semaphore::new(memory_permit_count)),
            memory_permit_count,
            threads: Arc::new(Semaphore::new(options.thread_count)),
            page_bytes: options.response_bytes,
        }
    }

    /// Returns the first page, or `OVERLOADED` if other snapshots use up the memory.
    pub fn start_transfer(&self, reader: SnapshotReader) -> Result<PullChangesResponse> {
        let size_bytes = reader.estimate_memory_bytes() + 2 * self.page_bytes;
        let permit_count = (size_bytes / PERMIT_BYTES).min(self.memory_permit_count);
        let permit = Arc::clone(&self.memory).try_acquire_many_owned(permit_count as u32);
        let permit = permit.map_err(|_| {
            Error::overloaded("the node is sending too many snapshots", RETRY_DELAY_MS)
        })?;
        Ok(self.add_cursor(
            reader.read_first_page(),
            Transfer {
                reader,
                _memory: permit,
            },
        ))
    }

    pub async fn read_page(&self, cursor: u64) -> Result<PullChangesResponse> {
        let create_error = || Error::unavailable(format!("snapshot cursor {cursor} has expired"));
        let (_, mut transfer) = self
            .transfers
            .lock()
            .remove(&cursor)
            .ok_or_else(create_error)?;
        let permit = Arc::clone(&self.threads).acquire_owned().await;
        let page_bytes = self.page_bytes;
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            (transfer.reader.read_page(page_bytes), transfer)
        });
        let (response, transfer) = task.await.map_err(|_| create_error())?;
        let response = response.map_err(|_| Error::unavailable("a row of the shard is damaged"))?;
        Ok(self.add_cursor(response, transfer))
    }

    fn add_cursor(
        &self,
        mut response: PullChangesResponse,
        transfer: Transfer,
    ) -> PullChangesResponse {
        if let Some(page) = response.snapshot.as_mut().filter(|_| response.has_more) {
            page.cursor = rand::random_range(1..=u64::MAX);
            self.transfers
                .lock()
                .insert(page.cursor, (Instant::now(), transfer));
        }
        response
    }

    pub fn remove_idle_readers(&self) {
        self.transfers
            .lock()
            .retain(|_, (time, _)| time.elapsed() < IDLE_TIMEOUT);
    }

    pub fn remove_all_readers(&self) {
        self.transfers.lock().clear();
    }

    pub fn get_memory_bytes(&self) -> usize {
        (self.memory_permit_count - self.memory.available_permits()) * PERMIT_BYTES
    }
}
