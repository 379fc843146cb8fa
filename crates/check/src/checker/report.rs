//! The result of checking a history.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::history::Operation;

/// A report keeps this many examples for each promise. It counts all violations.
const MAX_EXAMPLES_PER_PROMISE: usize = 3;
const MAX_OPERATION_TEXT_BYTES: usize = 1500;

/// A guarantee that a history can contradict. T is the timestamp of the token that was
/// sent, and W is the watermark of the answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Promise {
    /// P1: an acknowledged write survives.
    Durability,
    /// P2: no returned row was deleted or overwritten at or before T.
    NoStaleRow,
    /// P3: exact searches return the true top k, and every search min(k, matching rows) hits.
    Eligibility,
    /// P4: every answer reports W, and W ≥ T.
    Watermark,
    /// P5: a lagging replica does not answer from older state, and obeys `on_lag`.
    NeverSilentlyOld,
    /// P6: returned tokens cover W and T, and a session's watermarks never decrease.
    MonotonicSession,
    /// P7: a response is a snapshot at exactly W, and a write is atomic.
    Snapshot,
    /// P8: a session's newest rows are scored exactly.
    OwnWrite,
    /// P9: copies of a write apply at most once and return the first result.
    AtMostOnce,
    /// P10: commit timestamps are unique and follow real time.
    CommitOrder,
    /// A strong read covers every write acknowledged before it began.
    StrongRead,
    /// No answer is older than `max_staleness_ms`.
    StalenessBound,
    /// A write that was refused or `UNAVAILABLE` changes nothing.
    RefusedWrite,
    /// A conditional write or an update applies exactly when its precondition holds.
    Precondition,
    /// A finished scan returns each row that was live throughout, and no id twice.
    CompleteScan,
    /// Recall@10 is at least 0.95, and 99.99% of rows are found by their own vector.
    Recall,
    /// Responses have the documented fields and order, and errors have a documented cause.
    Contract,
}

/// One contradiction between the history and a promise.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    /// The promise that was broken.
    pub promise: Promise,
    /// The contradiction, followed by the operation.
    pub message: String,
}

/// What was checked and what was found.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Counts of what the history held, by name. They show how much a clean report proves.
    pub statistics: BTreeMap<&'static str, u64>,
    /// The number of violations of each promise that has any.
    pub violation_counts: BTreeMap<Promise, u64>,
    /// The first few violations of each promise.
    pub examples: Vec<Violation>,
}

impl Report {
    /// Returns the total number of violations.
    pub fn count_violations(&self) -> u64 {
        self.violation_counts.values().sum()
    }

    /// Returns the statistic called `name`, which is 0 if it was never incremented.
    pub fn get_statistic(&self, name: &str) -> u64 {
        self.statistics.get(name).copied().unwrap_or(0)
    }

    pub(super) fn add_to_statistic(&mut self, name: &'static str, amount: usize) {
        *self.statistics.entry(name).or_default() += amount as u64;
    }

    /// Records a violation by one operation.
    pub(super) fn reject(&mut self, promise: Promise, operation: &Operation, reason: String) {
        self.add_violation(promise, || {
            let mut text = format!("{operation:?}");
            text.truncate(text.floor_char_boundary(MAX_OPERATION_TEXT_BYTES));
            format!("{reason}\n    in {text}")
        });
    }

    pub(super) fn add_violation(&mut self, promise: Promise, describe: impl FnOnce() -> String) {
        *self.violation_counts.entry(promise).or_default() += 1;
        if self.needs_example(promise) {
            self.examples.push(Violation {
                promise,
                message: describe(),
            });
        }
    }

    fn needs_example(&self, promise: Promise) -> bool {
        let examples = self
            .examples
            .iter()
            .filter(|example| example.promise == promise);
        examples.count() < MAX_EXAMPLES_PER_PROMISE
    }

    pub(super) fn merge(mut self, other: Self) -> Self {
        for (name, amount) in other.statistics {
            *self.statistics.entry(name).or_default() += amount;
        }
        for (promise, count) in other.violation_counts {
            *self.violation_counts.entry(promise).or_default() += count;
        }
        for example in other.examples {
            if self.needs_example(example.promise) {
                self.examples.push(example);
            }
        }
        self
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for example in &self.examples {
            writeln!(
                formatter,
                "VIOLATION {:?}: {}",
                example.promise, example.message
            )?;
        }
        for (name, amount) in &self.statistics {
            writeln!(formatter, "{name:<32}{amount:>12}")?;
        }
        write!(
            formatter,
            "{:<32}{:>12}",
            "violations",
            self.count_violations()
        )?;
        for (promise, count) in &self.violation_counts {
            write!(formatter, "\n  {:<30}{count:>12}", format!("{promise:?}"))?;
        }
        Ok(())
    }
}
