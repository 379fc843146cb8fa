//! The verdict on one run.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;

use crate::checker::{Report, check_history};
use crate::faults::Fault;
use crate::history::History;

/// A checked history, with whatever else went wrong while it was recorded.
#[derive(Serialize)]
pub struct Outcome {
    /// The history.
    #[serde(skip)]
    pub history: History,
    /// What the checker found.
    #[serde(flatten)]
    pub report: Report,
    /// A crash, a panic or a lack of progress.
    pub failure: Option<String>,
    /// How often each fault was injected.
    pub fault_counts: BTreeMap<Fault, u64>,
    /// The fault runner's log.
    #[serde(skip)]
    pub events: Vec<String>,
}

impl Outcome {
    /// Checks `history`, whose recording ended with `result`.
    pub fn check(history: History, result: Result<()>, clock_error: Duration) -> Self {
        Self {
            report: check_history(&history, clock_error),
            history,
            failure: result.err().map(|error| format!("{error:#}")),
            fault_counts: BTreeMap::new(),
            events: Vec::new(),
        }
    }

    /// Returns whether the run completed and broke no promise.
    pub fn has_passed(&self) -> bool {
        self.failure.is_none() && self.report.count_violations() == 0
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}", self.report)?;
        if !self.fault_counts.is_empty() {
            let fault_count: u64 = self.fault_counts.values().sum();
            writeln!(formatter, "{:<32}{fault_count:>12}", "faults_injected")?;
        }
        if let Some(failure) = &self.failure {
            writeln!(formatter, "FAILURE: {failure}")?;
        }
        formatter.write_str(if self.has_passed() {
            "PASSED"
        } else {
            "FAILED"
        })
    }
}
