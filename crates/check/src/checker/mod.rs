//! Checks a history against the promises.
//!
//! Every write reports a commit timestamp and every read a watermark, so no search over possible
//! orders is needed: the committed writes are replayed in timestamp order, and each answer is
//! compared with that model at its watermark. A separate pass ties the timestamps to real time.
//!
//! The checker does not report a correct history as wrong. Where a write with an unknown outcome
//! leaves a row undetermined, it skips the comparison and counts that in the report.
//!
//! It resolves an alias at the watermark of a read or the commit of a write. The statistics of BM25
//! may lag, so it compares the term frequencies of rows instead of predicting their scores. It does
//! not judge the order of a hybrid search.

mod aliases;
mod envelope;
mod groups;
mod model;
mod real_time;
mod refusals;
mod report;
mod scan;
mod search;
mod snapshot;
#[cfg(test)]
mod tests;
mod text;
mod writes;

use std::time::Duration;

pub use report::{Promise, Report, Violation};

use crate::history::{Exchange, History, Operation, Timestamp};
use real_time::RevealedTimestamps;

/// Checks `history`. `clock_error` bounds the difference between the clocks of its recorders.
pub fn check_history(history: &History, clock_error: Duration) -> Report {
    let index_timestamps = |get_timestamp: fn(&Operation) -> Option<Timestamp>| {
        let operations = history.operations.iter();
        let responses =
            operations.filter_map(|operation| Some((operation, get_timestamp(operation)?)));
        RevealedTimestamps::new(responses, clock_error.as_micros() as u64)
    };
    let acknowledged = index_timestamps(get_commit_timestamp);
    let watermarks = index_timestamps(get_watermark);

    let mut report = Report::default();
    report.add_to_statistic("operations", history.operations.len());
    envelope::check_envelopes(history, &acknowledged, &mut report);
    let writes = writes::resolve_writes(history, &acknowledged, &watermarks, &mut report);
    let alias = aliases::AliasModel::build(&writes, &mut report);
    let models = model::build_models(&writes, &alias, &mut report);
    refusals::check_refusals(&writes, &models, &alias, &mut report);
    let report = report.merge(scan::check_scans(history, &models));
    let mut report = report.merge(snapshot::check_snapshots(history, &models, &alias));
    search::check_recall(&mut report);
    report
}

fn get_commit_timestamp(operation: &Operation) -> Option<Timestamp> {
    match operation.exchange {
        Exchange::Write {
            result: Ok(timestamp),
            ..
        } => Some(timestamp),
        _ => None,
    }
}

fn get_watermark(operation: &Operation) -> Option<Timestamp> {
    match &operation.exchange {
        Exchange::Read {
            result: Ok(answer), ..
        } => answer.watermark,
        _ => None,
    }
}
