//! Deletes the rows of a staging collection that an earlier backup has and the last one does not list.
//!
//! A scan and a listing both ascend by row key, so they are compared a page at a time.

use std::collections::{HashSet, VecDeque};

use anyhow::Result;
use tidegate_core::limits::MAX_IDS_PER_REQUEST;
use tidegate_core::{RowKey, Timestamp};
use tidegate_proto::{CountRequest, IdListing, ScanRequest, WriteRequest};
use tidegate_store::difference::compute_fingerprint;

use crate::cluster::{Cluster, create_strong_read_options};
use crate::tenants::encode_row_id;

pub(super) struct Pruner<'a> {
    cluster: &'a Cluster,
    staging_name: String,
    /// The rows that the collection has in excess of the listed ones.
    excess_count: u64,
    scanned_ids: VecDeque<String>,
    /// Absent after the last page.
    cursor: Option<String>,
}

impl<'a> Pruner<'a> {
    /// The collection must have all `listed_count` rows.
    pub fn new(cluster: &'a Cluster, staging_name: &str, listed_count: u64) -> Result<Self> {
        let response = cluster.read(CountRequest {
            collection: staging_name.to_owned(),
            options: Some(create_strong_read_options()),
            ..CountRequest::default()
        })?;
        Ok(Self {
            cluster,
            staging_name: staging_name.to_owned(),
            excess_count: response.count.saturating_sub(listed_count),
            scanned_ids: VecDeque::new(),
            cursor: Some(String::new()),
        })
    }

    /// Applies the next `listing` of a dump at `watermark`.
    pub fn apply_listing(&mut self, listing: &IdListing, watermark: Timestamp) -> Result<()> {
        if self.excess_count == 0 {
            return Ok(());
        }
        let fingerprints: HashSet<u64> = listing.fingerprints.iter().copied().collect();
        let mut deleted_ids = Vec::new();
        while let Some(id) = self.take_next_id(listing.last_key)? {
            if !fingerprints.contains(&compute_fingerprint(&id, watermark, 0)) {
                deleted_ids.push(id);
            }
            if deleted_ids.len() == MAX_IDS_PER_REQUEST {
                self.delete_rows(std::mem::take(&mut deleted_ids))?;
            }
        }
        self.delete_rows(deleted_ids)
    }

    /// Returns the next id of the scan, unless its key exceeds `last_key`.
    fn take_next_id(&mut self, last_key: u64) -> Result<Option<String>> {
        while self.scanned_ids.is_empty()
            && let Some(cursor) = self.cursor.take()
        {
            let page = self.cluster.read(ScanRequest {
                collection: self.staging_name.clone(),
                limit: Some(MAX_IDS_PER_REQUEST as u32),
                cursor,
                include_vectors: Some(false),
                include_attributes: Some(false),
                options: Some(create_strong_read_options()),
                ..ScanRequest::default()
            })?;
            self.scanned_ids
                .extend(page.rows.into_iter().map(|row| encode_row_id(row).id));
            self.cursor = Some(page.next_cursor).filter(|cursor| !cursor.is_empty());
        }
        Ok(self
            .scanned_ids
            .pop_front_if(|id| RowKey::from_id(id).0 <= last_key))
    }

    fn delete_rows(&mut self, ids: Vec<String>) -> Result<()> {
        if !ids.is_empty() {
            self.excess_count = self.excess_count.saturating_sub(ids.len() as u64);
            self.cluster.write(WriteRequest {
                collection: self.staging_name.clone(),
                deletes: ids,
                ..WriteRequest::default()
            })?;
        }
        Ok(())
    }
}
