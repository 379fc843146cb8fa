//! Distinguishes the logs of one epoch, so that a shard copy never continues on another log.
//!
//! A fork shares the cluster id and the epoch of its cluster, and its timestamps advance with the same
//! clocks. But it cannot have the same [`LogInterval`] at the same timestamp: it lacks a membership of
//! the cluster, or is a sole voter that has skipped terms. This is Raft's log matching, by timestamp.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidegate_core::{Error, ErrorCode, Result, Timestamp};

use crate::freshness::Freshness;
use crate::host::read_boot_time;

/// A position in an interval before these is not checked.
const MAX_END_COUNT: usize = 256;
const MAX_UNKNOWN_COUNT: usize = 64;

/// The consecutive log entries of an epoch that have one term and one membership. Later intervals are
/// greater. Both fields are 0 below cluster version 4.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogInterval {
    /// The Raft term within the epoch.
    pub term: u32,
    /// The log index that follows the membership's entry. A fork's is below its cluster's.
    pub membership_version: u64,
}

/// The applied intervals of the current epoch. It is a function of the log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct IntervalHistory {
    epoch: u32,
    current: LogInterval,
    /// The earlier intervals, oldest first, each with its last timestamp.
    ends: Vec<(LogInterval, Timestamp)>,
}

impl IntervalHistory {
    /// Records that the entry after `timestamp` is in `interval` of `epoch`. Returns whether that is new.
    pub(crate) fn advance_interval(
        &mut self,
        epoch: u32,
        interval: LogInterval,
        timestamp: Timestamp,
    ) -> bool {
        if interval.term == 0 || (epoch, interval) == (self.epoch, self.current) {
            return false;
        }
        if epoch != self.epoch {
            self.ends.clear();
        } else if self.current.term != 0 {
            self.ends.push((self.current, timestamp));
            self.ends
                .drain(..self.ends.len().saturating_sub(MAX_END_COUNT));
        }
        (self.epoch, self.current) = (epoch, interval);
        true
    }

    /// Returns whether the log may have reached `timestamp` by the end of `interval`, which has ended.
    fn contains_position(&self, interval: LogInterval, timestamp: Timestamp) -> bool {
        match self.ends.binary_search_by_key(&interval, |&(key, _)| key) {
            Ok(index) => timestamp <= self.ends[index].1,
            Err(index) => index == 0 && self.ends.len() == MAX_END_COUNT,
        }
    }
}

/// The published [`IntervalHistory`]. It changes before the rows do.
#[derive(Default)]
pub(crate) struct Intervals {
    history: ArcSwap<IntervalHistory>,
    /// When a request first named each interval that the node has not reached, on the boot clock.
    named_at: Mutex<BTreeMap<(u32, LogInterval), Duration>>,
}

impl Intervals {
    pub(crate) fn publish_history(&self, history: &IntervalHistory) {
        self.history.store(Arc::new(history.clone()));
    }

    pub(crate) fn get_current(&self) -> LogInterval {
        self.history.load().current
    }

    /// See [`crate::ReplicatedLog::check_position`]. `applied_timestamp` is read before the call.
    pub(crate) fn check_position(
        &self,
        (epoch, interval, timestamp): (u32, LogInterval, Timestamp),
        applied_timestamp: Timestamp,
        freshness: &Freshness,
    ) -> Result<()> {
        let history = self.history.load();
        let current = history.current;
        if interval.term == 0
            || epoch != history.epoch
            || interval == current
            || (interval < current && history.contains_position(interval, timestamp))
        {
            return Ok(());
        }
        // An entry after a later confirmation follows the start of every interval that existed before.
        let is_behind = interval > current
            && freshness
                .find_proof_since(self.record_unknown_interval(epoch, interval))
                .is_none_or(|confirmed| applied_timestamp <= confirmed);
        Err(match is_behind {
            true => Error::new(
                ErrorCode::NotReady,
                format!("the node is in {current:?}, and has not reached {interval:?}"),
            ),
            false => Error::new(
                ErrorCode::InvalidToken,
                format!("timestamp {timestamp} in {interval:?} is not in the node's log"),
            ),
        })
    }

    /// Returns when a request first named `interval` of `epoch`.
    fn record_unknown_interval(&self, epoch: u32, interval: LogInterval) -> Duration {
        let mut named_at = self.named_at.lock();
        if named_at.len() == MAX_UNKNOWN_COUNT {
            named_at.clear();
        }
        *named_at
            .entry((epoch, interval))
            .or_insert_with(read_boot_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_interval(term: u32, membership_version: u64) -> LogInterval {
        LogInterval {
            term,
            membership_version,
        }
    }

    /// Returns a log that changes its term after timestamp 100, and its membership after 200.
    fn create_intervals() -> Intervals {
        let mut history = IntervalHistory::default();
        for (term, membership_version, timestamp) in [(1, 1, 0), (4, 1, 100), (4, 9, 200)] {
            let interval = create_interval(term, membership_version);
            assert!(history.advance_interval(0, interval, Timestamp(timestamp)));
        }
        let intervals = Intervals::default();
        intervals.publish_history(&history);
        intervals
    }

    #[test]
    fn a_position_beyond_its_interval_is_invalid() {
        let intervals = create_intervals();
        for (term, membership_version, timestamp, is_valid) in [
            (0, 0, 900, true),
            (1, 1, 100, true),
            (1, 1, 101, false),
            (2, 1, 150, false),
            (4, 1, 200, true),
            (4, 1, 201, false),
            (4, 9, 900, true),
        ] {
            let interval = create_interval(term, membership_version);
            let position = (0, interval, Timestamp(timestamp));
            let result = intervals.check_position(position, Timestamp(300), &Freshness::default());
            assert_eq!(
                result.err().map(|error| error.code),
                (!is_valid).then_some(ErrorCode::InvalidToken),
                "{position:?}"
            );
        }
    }

    #[test]
    fn a_later_interval_is_invalid_only_once_the_node_has_passed_a_later_confirmation() {
        let (intervals, freshness) = (create_intervals(), Freshness::default());
        let check_at = |applied_timestamp| {
            let position = (0, create_interval(5000, 1), Timestamp(250));
            let result =
                intervals.check_position(position, Timestamp(applied_timestamp), &freshness);
            result.unwrap_err().code
        };
        freshness.record_proof(Duration::ZERO, Timestamp(210));
        assert_eq!(check_at(300), ErrorCode::NotReady);
        freshness.record_proof(read_boot_time(), Timestamp(300));
        assert_eq!(check_at(300), ErrorCode::NotReady);
        assert_eq!(check_at(301), ErrorCode::InvalidToken);
    }
}
