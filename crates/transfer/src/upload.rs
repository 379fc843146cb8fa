//! Sends rows in concurrent batches, such that the last row with an id wins.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};

use anyhow::Result;
use tidegate_core::RowKey;
use tidegate_core::limits::MAX_IDS_PER_REQUEST;
use tidegate_proto::{Upsert, WriteRequest, WriteResponse};
use tokio::task::JoinHandle;

use crate::cluster::{Cluster, write_with_retries};

const BATCH_BYTES: usize = 512 << 10;
const MAX_PENDING_BATCHES: usize = 32;

struct PendingBatch {
    number: u64,
    keys: Vec<RowKey>,
    response: JoinHandle<tidegate_core::Result<WriteResponse>>,
}

pub(crate) struct Uploader<'a> {
    cluster: &'a Cluster,
    collection: String,
    upserts: Vec<Upsert>,
    batch_bytes: usize,
    /// The number of the batch being filled. The first one is 1.
    batch_number: u64,
    /// The latest batch that has an id of the batch being filled, or 0.
    dependency_number: u64,
    /// The batch number and index of the last row with each unacknowledged key.
    positions: HashMap<RowKey, (u64, usize)>,
    pending_batches: VecDeque<PendingBatch>,
}

impl<'a> Uploader<'a> {
    pub fn new(cluster: &'a Cluster, collection: &str) -> Self {
        Self {
            cluster,
            collection: collection.to_owned(),
            upserts: Vec::new(),
            batch_bytes: 0,
            batch_number: 1,
            dependency_number: 0,
            positions: HashMap::new(),
            pending_batches: VecDeque::new(),
        }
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
        if self.batch_bytes >= BATCH_BYTES || self.upserts.len() == MAX_IDS_PER_REQUEST {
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

    fn send_batch(&mut self) -> Result<()> {
        let oldest_number = self.batch_number.saturating_sub(MAX_PENDING_BATCHES as u64);
        self.wait_for_batches(oldest_number.max(self.dependency_number))?;
        let keys = self
            .upserts
            .iter()
            .map(|row| RowKey::from_id(&row.id))
            .collect();
        let upserts = std::mem::take(&mut self.upserts);
        let request = WriteRequest {
            collection: self.collection.clone(),
            upserts,
            ..WriteRequest::default()
        };
        let response = self
            .cluster
            .runtime
            .spawn(write_with_retries(self.cluster.client.clone(), request));
        self.pending_batches.push_back(PendingBatch {
            number: self.batch_number,
            keys,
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
            self.cluster.run_until_interrupt(batch.response)???;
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
