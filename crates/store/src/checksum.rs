//! An incremental checksum of the store's content, and its values at agreed timestamps.
//!
//! Nodes compare these values, so every function here is part of the peer protocol: changing one
//! needs a new cluster version. See `journal/decisions/rows/checksums.md`.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidegate_core::command::Upsert;
use tidegate_core::{CollectionId, Timestamp};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::catalog::Catalog;
use crate::{Row, StoreWriter};

/// The distance between agreed timestamps.
const SAMPLE_INTERVAL: u64 = Timestamp::from_unix_millis(1000).0;
/// Over an hour, because the expected checksum of a shard can come from a scan of all rows.
const MAX_SAMPLE_COUNT: usize = 4096;

/// A summary of a store's content. It does not depend on the order in which that was written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    /// The wrapping sum of [`Row::compute_checksum_term`] over the live rows. The sums of disjoint
    /// sets of rows therefore add up to that of their union.
    pub rows: u64,
    /// Covers the definitions of the collections.
    pub collections: u64,
    /// Covers the key, timestamp and length of each metadata value.
    pub metadata: u64,
}

impl fmt::Display for Checksum {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "rows {:016x}, collections {:016x}, metadata {:016x}",
            self.rows, self.collections, self.metadata
        )
    }
}

/// The checksum of a store at an agreed timestamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChecksumSample {
    /// The last timestamp of a second.
    pub timestamp: Timestamp,
    /// The checksum of the content at `timestamp`.
    pub checksum: Checksum,
}

impl ChecksumSample {
    /// Returns the newest agreed timestamp that is at least `applied` and below `next`.
    #[inline]
    pub fn find_timestamp(applied: Timestamp, next: Timestamp) -> Option<Timestamp> {
        let timestamp = Timestamp((next.0 - next.0 % SAMPLE_INTERVAL).checked_sub(1)?);
        (applied <= timestamp).then_some(timestamp)
    }
}

/// The newest samples of one store.
#[derive(Default)]
pub struct ChecksumHistory(Mutex<VecDeque<ChecksumSample>>);

impl ChecksumHistory {
    /// Records the content of `writer`, which must not change again at or before `timestamp`.
    pub fn record_sample(&self, timestamp: Timestamp, writer: &StoreWriter) {
        self.record_partial_sample(timestamp, writer, 0);
    }

    /// Like [`Self::record_sample`], without the rows whose checksum terms add up to `excluded_sum`.
    pub fn record_partial_sample(
        &self,
        timestamp: Timestamp,
        writer: &StoreWriter,
        excluded_sum: u64,
    ) {
        let mut checksum = writer.compute_checksum();
        checksum.rows = checksum.rows.wrapping_sub(excluded_sum);
        let mut samples = self.0.lock();
        samples.truncate(MAX_SAMPLE_COUNT - 1);
        samples.push_front(ChecksumSample {
            timestamp,
            checksum,
        });
    }

    /// Returns up to `count` samples, newest first.
    pub fn list_samples(&self, count: usize) -> Vec<ChecksumSample> {
        self.0.lock().iter().take(count).copied().collect()
    }

    /// Returns the checksum at `timestamp` if there is such a sample.
    pub fn find_checksum(&self, timestamp: Timestamp) -> Option<Checksum> {
        let samples = self.0.lock();
        let index = samples.binary_search_by(|sample| timestamp.cmp(&sample.timestamp));
        Some(samples[index.ok()?].checksum)
    }

    /// Removes all samples.
    pub fn clear(&self) {
        self.0.lock().clear();
    }
}

impl StoreWriter {
    /// Returns the checksum at the applied timestamp. It visits each collection, but no row.
    pub fn compute_checksum(&self) -> Checksum {
        let snapshot = self.get_store().pin_latest();
        snapshot.0.get_catalog().compute_checksum()
    }

    /// Returns the row checksum of each collection at the applied timestamp, or `None` if there are
    /// more than `max_count` collections.
    pub fn list_collection_checksums(
        &self,
        max_count: usize,
    ) -> Option<BTreeMap<CollectionId, u64>> {
        let snapshot = self.get_store().pin_latest();
        let entries = snapshot.0.get_catalog().iter();
        let sums = entries.map(|entry| (entry.collection.id, entry.table.get_checksum_sum()));
        (snapshot.count_tables() <= max_count).then(|| sums.collect())
    }
}

impl Catalog {
    pub(crate) fn compute_checksum(&self) -> Checksum {
        let (mut checksum, mut definition) = (Checksum::default(), Vec::new());
        for entry in self.iter() {
            let rows = weight_by_collection(entry.table.get_checksum_sum(), entry.collection.id);
            checksum.rows = checksum.rows.wrapping_add(rows);
            definition.clear();
            definition = postcard::to_extend(&*entry.collection, definition)
                .expect("a collection is serializable");
            checksum.collections = checksum.collections.wrapping_add(xxh3_64(&definition));
        }
        for (key, metadata) in &self.metadata {
            let seed = xxh3_64_with_seed(key.as_bytes(), metadata.timestamp.0);
            let hash = xxh3_64_with_seed(&(metadata.value.len() as u64).to_le_bytes(), seed);
            checksum.metadata = checksum.metadata.wrapping_add(hash);
        }
        checksum
    }
}

impl Row<'_> {
    /// Returns what this row of `collection` adds to [`Checksum::rows`]. It reads no vector.
    pub fn compute_checksum_term(&self, collection: CollectionId) -> u64 {
        weight_by_collection(self.compute_checksum(), collection)
    }

    #[inline]
    pub(crate) fn compute_checksum(&self) -> u64 {
        compute_row_checksum(self.content_checksum, self.commit_timestamp)
    }
}

#[inline]
pub(crate) fn compute_row_checksum(content_checksum: u32, commit_timestamp: Timestamp) -> u64 {
    xxh3_64(bytemuck::bytes_of(&[
        content_checksum.into(),
        commit_timestamp.0,
    ]))
}

/// Like [`Row::compute_checksum_term`], for a row of which only these fields are known.
pub(crate) fn compute_checksum_term(
    collection: CollectionId,
    commit_timestamp: Timestamp,
    content_checksum: u32,
) -> u64 {
    weight_by_collection(
        compute_row_checksum(content_checksum, commit_timestamp),
        collection,
    )
}

/// The factor is odd, so the multiplication maps different sums to different values.
fn weight_by_collection(checksum_sum: u64, collection: CollectionId) -> u64 {
    checksum_sum.wrapping_mul(xxh3_64(&collection.0.0.to_le_bytes()) | 1)
}

#[inline]
pub(crate) fn compute_content_checksum(row: Upsert<'_>) -> u32 {
    // XXH3 derives a new secret to hash a long input with a seed, so the fields have none.
    let fields = [
        xxh3_64(row.id.as_bytes()),
        xxh3_64(row.vector),
        xxh3_64(row.attributes.as_bytes()),
    ];
    xxh3_64(bytemuck::bytes_of(&fields)) as u32
}
