//! When this process received the entries that it has yet to apply.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;

/// The first index and the boot time of each append, oldest first.
#[derive(Default)]
pub(crate) struct ReceiptTimes(Mutex<VecDeque<(u64, Duration)>>);

impl ReceiptTimes {
    /// Records the receipt of the entries from `first_index`, which replace any earlier ones there.
    pub(crate) fn record_append(&self, first_index: u64, now: Duration) {
        let mut appends = self.0.lock();
        let count = appends.partition_point(|&(index, _)| index < first_index);
        appends.truncate(count);
        appends.push_back((first_index, now));
    }

    /// Returns when the entry at `index` was received, or `None` if an earlier process received it.
    /// Forgets the entries before it.
    pub(crate) fn take_time(&self, index: u64) -> Option<Duration> {
        let mut appends = self.0.lock();
        let count = appends.partition_point(|&(first_index, _)| first_index <= index);
        appends.drain(..count.checked_sub(1)?);
        Some(appends[0].1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_has_the_time_of_the_last_append_that_wrote_it() {
        let receipts = ReceiptTimes::default();
        for (first_index, seconds) in [(3, 10), (5, 20), (7, 30), (6, 40)] {
            receipts.record_append(first_index, Duration::from_secs(seconds));
        }
        let seconds = [2, 3, 4, 5, 6, 7].map(|index| Some(receipts.take_time(index)?.as_secs()));
        assert_eq!(
            seconds,
            [None, Some(10), Some(10), Some(20), Some(40), Some(40)]
        );
    }
}
