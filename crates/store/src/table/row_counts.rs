//! The row counts of a table at recent timestamps.

use std::collections::VecDeque;

use tidegate_core::Timestamp;

/// Reads are rarely more batches than this behind the store.
const MAX_BATCH_COUNT: usize = 16;

/// The changes of one batch to a table.
#[derive(Clone, Copy)]
pub(super) struct BatchCount {
    pub first_timestamp: Timestamp,
    pub last_timestamp: Timestamp,
    /// The live rows after the batch.
    pub row_count: usize,
}

/// The last batches that changed a table, oldest first.
#[derive(Default)]
pub(super) struct RowCounts(VecDeque<BatchCount>);

impl RowCounts {
    pub fn push(&mut self, batch: BatchCount) {
        if self.0.len() == MAX_BATCH_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(batch);
    }

    /// Returns the row count at the applied `timestamp`, unless it is too old or within a batch.
    pub fn find(&self, timestamp: Timestamp) -> Option<usize> {
        let batch = self
            .0
            .iter()
            .rev()
            .find(|batch| batch.first_timestamp <= timestamp)?;
        (batch.last_timestamp <= timestamp).then_some(batch.row_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_timestamps_between_recent_batches_have_a_count() {
        let mut counts = RowCounts::default();
        for batch in 1..=MAX_BATCH_COUNT as u64 + 1 {
            counts.push(BatchCount {
                first_timestamp: Timestamp(10 * batch),
                last_timestamp: Timestamp(10 * batch + 2),
                row_count: batch as usize,
            });
        }
        let actual = [15, 20, 21, 22, 29, 30, 1_000].map(|time| counts.find(Timestamp(time)));
        assert_eq!(actual, [None, None, None, Some(2), Some(2), None, Some(17)]);
    }
}
