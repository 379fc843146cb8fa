//! The verdict on one run.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;

use crate::checker::{Report, check_history};
use crate::faults::Fault;
use crate::history::History;

/// How many reads and rows a run may skip as uncertain, for each 100 that it checks. One drop that
/// expires in a clock jump makes all later reads of its collection uncertain, which gets a tenth of the steps.
const MAX_UNCERTAIN_PERCENTS: [(&str, u64); 2] = [("reads", 20), ("rows", 5)];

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
        let report = check_history(&history, clock_error);
        let result = result.and_then(|()| check_coverage(&report));
        Self {
            report,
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

/// Fails if writes with unknown outcomes have kept the checker from comparing too much.
fn check_coverage(report: &Report) -> Result<()> {
    for (unit, max_percent) in MAX_UNCERTAIN_PERCENTS {
        let checked_count = report.get_statistic(&format!("{unit}_checked"));
        let skipped_count = report.get_statistic(&format!("{unit}_skipped_as_uncertain"));
        ensure!(
            100 * skipped_count <= max_percent * checked_count,
            "{unit}_skipped_as_uncertain is {skipped_count}, \
             over {max_percent}% of {unit}_checked ({checked_count})"
        );
    }
    Ok(())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_fails_with_too_many_uncertain_reads_or_rows() {
        for statistic in ["reads_skipped_as_uncertain", "rows_skipped_as_uncertain"] {
            for (count, expected) in [(50, true), (51, false)] {
                let report = Report {
                    statistics: [
                        ("reads_checked", 250),
                        ("rows_checked", 1000),
                        (statistic, count),
                    ]
                    .into(),
                    ..Report::default()
                };
                assert_eq!(check_coverage(&report).is_ok(), expected, "{report}");
            }
        }
    }
}
