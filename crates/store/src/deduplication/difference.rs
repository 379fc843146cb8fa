//! Moves the entries of a range of timestamps from one window to another.

use std::ops::RangeInclusive;

use tidegate_core::Timestamp;

use super::{DeduplicationWindow, Expiry, RECORDS_PER_CHUNK, RequestRecord};

impl DeduplicationWindow {
    /// Returns the indexes of the buckets in the order in which they usually expire.
    pub fn list_bucket_indexes(&self) -> Vec<u64> {
        self.buckets.keys().copied().collect()
    }

    /// Returns the entries of a bucket that were stored at `timestamps`, or `None` if it was dropped.
    pub fn copy_records(
        &self,
        bucket_index: u64,
        timestamps: RangeInclusive<Timestamp>,
    ) -> Option<Vec<RequestRecord>> {
        let bucket = self.buckets.get(&bucket_index)?;
        let entries = bucket.sorted.iter().chain(&bucket.unsorted);
        let records = entries
            .filter(|entry| timestamps.contains(&Timestamp(entry.timestamp)))
            .map(|&entry| RequestRecord {
                bucket_index,
                entry,
            });
        Some(records.collect())
    }

    /// Makes the window equal to a later one at `timestamp`, given its `expiry` and its newer `records`.
    pub fn merge_records(
        &mut self,
        records: &[RequestRecord],
        timestamp: Timestamp,
        expiry: Option<Expiry>,
    ) {
        self.load(records);
        self.finish_loading(timestamp, expiry);
        if let Some(chunks) = &mut self.unsaved_records {
            chunks.extend(records.chunks(RECORDS_PER_CHUNK).map(<[_]>::to_vec));
        }
    }
}
