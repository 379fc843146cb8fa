//! Sends rows in concurrent batches, such that the last row with an id wins.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use anyhow::Result;
use tidegate_core::command::restore::is_staging_name;
use tidegate_core::limits::MAX_IDS_PER_REQUEST;
use tidegate_core::{RowKey, VectorType};
use tidegate_proto::{Upsert, WriteRequest};
use tokio::task::JoinHandle;

use crate::cluster::{Cluster, write_with_retries};
use crate::overwrite::write_rows;
use crate::pending_writes::PendingWrites;
use crate::tenants::Target;
use crate::upload_window::UploadWindow;

const MAX_PENDING_BATCHES: usize = 32;

struct PendingBatch {
    number: u64,
    keys: Vec<RowKey>,
    size_bytes: usize,
    /// The size of this batch and of those that were pending when it was sent.
    queue_bytes: usize,
    /// Yields the latency of the batch.
    response: JoinHandle<Result<Duration>>,
}

pub(crate) struct Uploader<'a> {
    cluster: &'a Cluster,
    pub target: Target,
    upserts: Vec<Upsert>,
    batch_bytes: usize,
    /// The number of the batch being filled. The first one is 1.
    batch_number: u64,
    /// The latest batch that has an id of the batch being filled, or 0.
    dependency_number: u64,
    /// The batch number and index of the last row with each unacknowledged key.
    positions: HashMap<RowKey, (u64, usize)>,
    pending_batches: VecDeque<PendingBatch>,
    window: UploadWindow,
    /// The collection's type, while rows must not replace stored ones.
    insert_only_type: Option<VectorType>,
    /// Whether rows replace stored ones without a read of their versions.
    is_unconditional: bool,
    pub pending_writes: PendingWrites,
}

impl<'a> Uploader<'a> {
    pub fn new(cluster: &'a Cluster, collection: &str) -> Self {
        Self {
            cluster,
            target: Target {
                collection: collection.to_owned(),
                has_tenants: false,
            },
            upserts: Vec::new(),
            batch_bytes: 0,
            batch_number: 1,
            dependency_number: 0,
            positions: HashMap::new(),
            pending_batches: VecDeque::new(),
            window: UploadWindow::new(),
            insert_only_type: None,
            // Only one process ever writes to a staging collection.
            is_unconditional: is_staging_name(collection),
            pending_writes: PendingWrites::default(),
        }
    }

    /// With `allow_disputed`, reads no versions, since a checksum dispute refuses that.
    pub fn with_allow_disputed(mut self, allow_disputed: bool) -> Self {
        self.is_unconditional |= allow_disputed;
        self
    }

    /// With `has_tenants`, rows must have stored ids.
    pub fn with_tenants(mut self, has_tenants: bool) -> Self {
        self.target.has_tenants = has_tenants;
        self
    }

    /// Sets whether the following rows must not replace stored ones, the earlier rows included.
    pub fn set_insert_only(&mut self, is_insert_only: bool, vector_type: VectorType) -> Result<()> {
        if is_insert_only || self.insert_only_type.is_some() {
            self.flush()?;
        }
        self.insert_only_type = is_insert_only.then_some(vector_type);
        Ok(())
    }

    /// Blocks while too many batches are unacknowledged.
    pub fn push(&mut self, row: Upsert) -> Result<()> {
        let key = RowKey::from_id(&row.id);
        self.batch_bytes += row.id.len() + size_of_val(&row.vector[..]) + row.attributes.len();
        match self.positions.get(&key).copied() {
            Some((number, index))
                if number == self.batch_number && self.upserts[index].id == row.id =>
            {
                self.upserts[index] = row;
            }
            previous => {
                if let Some((number, _)) = previous {
                    if number == self.batch_number {
                        // Two ids share a key, and `positions` can track only one of them.
                        self.send_batch()?;
                    }
                    self.dependency_number = self.dependency_number.max(number);
                }
                self.positions
                    .insert(key, (self.batch_number, self.upserts.len()));
                self.upserts.push(row);
            }
        }
        if self.batch_bytes >= self.window.get_batch_bytes()
            || self.upserts.len() == MAX_IDS_PER_REQUEST
        {
            self.send_batch()?;
        }
        Ok(())
    }

    /// Returns once every row is saved.
    pub fn flush(&mut self) -> Result<()> {
        if !self.upserts.is_empty() {
            self.send_batch()?;
        }
        self.wait_for_batches(self.batch_number)
    }

    fn get_pending_bytes(&self) -> usize {
        self.pending_batches
            .iter()
            .map(|batch| batch.size_bytes)
            .sum()
    }

    fn send_batch(&mut self) -> Result<()> {
        let oldest_number = self.batch_number.saturating_sub(MAX_PENDING_BATCHES as u64);
        self.wait_for_batches(oldest_number.max(self.dependency_number))?;
        while let Some(batch) = self.pending_batches.front()
            && (batch.response.is_finished() || self.window.is_full(self.get_pending_bytes()))
        {
            self.wait_for_batches(batch.number)?;
        }
        let keys = self
            .upserts
            .iter()
            .map(|row| RowKey::from_id(&row.id))
            .collect();
        let upserts = std::mem::take(&mut self.upserts);
        let request = WriteRequest {
            collection: self.target.collection.clone(),
            upserts,
            ..WriteRequest::default()
        };
        let (session, insert_only_type) = (self.cluster.session.clone(), self.insert_only_type);
        let (is_unconditional, target) = (self.is_unconditional, self.target.clone());
        let response = self
            .pending_writes
            .spawn_write(&self.cluster.runtime, async move {
                let start = Instant::now();
                if insert_only_type.is_none() && is_unconditional {
                    write_with_retries(session, target.decode_ids(request)).await?;
                } else {
                    write_rows(&session, &target, request, insert_only_type).await?;
                }
                Ok(start.elapsed())
            });
        self.pending_batches.push_back(PendingBatch {
            number: self.batch_number,
            keys,
            size_bytes: self.batch_bytes,
            queue_bytes: self.get_pending_bytes() + self.batch_bytes,
            response,
        });
        self.batch_number += 1;
        self.batch_bytes = 0;
        Ok(())
    }

    fn wait_for_batches(&mut self, last_number: u64) -> Result<()> {
        while let Some(batch) = self
            .pending_batches
            .pop_front_if(|batch| batch.number <= last_number)
        {
            let latency = self.cluster.run_until_interrupt(batch.response)???;
            self.window
                .record_acknowledgement(batch.size_bytes, batch.queue_bytes, latency);
            for key in batch.keys {
                if let Entry::Occupied(entry) = self.positions.entry(key)
                    && entry.get().0 == batch.number
                {
                    entry.remove();
                }
            }
        }
        Ok(())
    }
}
