//! Answers which timestamps were known to clients before a given instant.

use std::collections::BTreeMap;

use crate::history::{Operation, Timestamp};

/// Timestamps indexed by the time at which a response revealed them.
pub(super) struct RevealedTimestamps {
    /// For each recorder, response times in increasing order with the running maximum timestamp.
    by_recorder: BTreeMap<u8, Vec<(u64, Timestamp)>>,
    clock_error_us: u64,
}

impl RevealedTimestamps {
    pub(super) fn new<'history>(
        responses: impl Iterator<Item = (&'history Operation, Timestamp)>,
        clock_error_us: u64,
    ) -> Self {
        let mut by_recorder = BTreeMap::<u8, Vec<_>>::new();
        for (operation, timestamp) in responses {
            by_recorder
                .entry(operation.recorder)
                .or_default()
                .push((operation.end_us, timestamp));
        }
        for events in by_recorder.values_mut() {
            events.sort_unstable();
            let mut maximum = 0;
            for (_, timestamp) in events {
                maximum = maximum.max(*timestamp);
                *timestamp = maximum;
            }
        }
        Self {
            by_recorder,
            clock_error_us,
        }
    }

    /// Returns the largest timestamp revealed more than `age_us` before `operation` started, or 0.
    pub(super) fn get_maximum_before(&self, operation: &Operation, age_us: u64) -> Timestamp {
        let maxima = self.by_recorder.iter().filter_map(|(&recorder, events)| {
            let margin_us = if recorder == operation.recorder {
                0
            } else {
                self.clock_error_us
            };
            let limit_us = operation.start_us.saturating_sub(age_us + margin_us);
            let count = events.partition_point(|&(end_us, _)| end_us < limit_us);
            events[..count].last().map(|&(_, timestamp)| timestamp)
        });
        maxima.max().unwrap_or(0)
    }
}
