//! Checks scans as a whole. Each page is also checked as a snapshot at its own watermark.

use std::collections::{BTreeMap, HashMap, HashSet};

use rayon::prelude::*;

use super::model::CollectionModel;
use super::report::{Promise, Report};
use crate::history::{
    Answer, AnswerBody, Exchange, History, Operation, Query, Row, ScanPage, Timestamp,
};

struct Page<'history> {
    operation: &'history Operation,
    request: &'history ScanPage,
    watermark: Timestamp,
    rows: &'history [Row],
    is_last: bool,
}

pub(super) fn check_scans(history: &History, models: &BTreeMap<u8, CollectionModel>) -> Report {
    let mut scans = HashMap::<u64, Vec<Page<'_>>>::new();
    for operation in &history.operations {
        if let Exchange::Read {
            query: Query::Scan(request),
            result: Ok(answer),
            ..
        } = &operation.exchange
            && let Answer {
                watermark: Some(watermark),
                body: AnswerBody::Page(rows, next_cursor),
                ..
            } = answer
        {
            let page = Page {
                operation,
                request,
                watermark: *watermark,
                rows,
                is_last: next_cursor.is_none(),
            };
            scans.entry(request.scan_id).or_default().push(page);
        }
    }
    let check_scan = |mut report, (_, pages): (u64, Vec<Page<'_>>)| {
        if let Some(last) = pages.iter().find(|page| page.is_last)
            && let Some(model) = models.get(&last.operation.collection)
        {
            check_finished_scan(&pages, last, model, &mut report);
        }
        report
    };
    scans
        .into_par_iter()
        .fold(Report::default, check_scan)
        .reduce(Report::default, Report::merge)
}

fn check_finished_scan(
    pages: &[Page<'_>],
    last_page: &Page<'_>,
    model: &CollectionModel,
    report: &mut Report,
) {
    let watermarks = pages.iter().map(|page| page.watermark);
    let (first, last) = (
        watermarks.clone().min().unwrap_or(0),
        watermarks.max().unwrap_or(0),
    );
    let incarnation = model.get_incarnation(first);
    if !model.is_certain(last) || incarnation.is_none_or(|(lifetime, _)| !lifetime.contains(last)) {
        return;
    }
    report.add_to_statistic("scans_finished", 1);
    let mut returned = HashSet::new();
    for page in pages {
        for row in page.rows.iter().filter(|row| !returned.insert(row.key)) {
            let reason = format!("the scan returned key {} twice", row.key);
            report.reject(Promise::CompleteScan, page.operation, reason);
        }
    }
    let missed = model.iterate_versions(first, first).find(|row| {
        model.matches_throughout(row, last_page.request.filter, last)
            && !returned.contains(&row.key)
            && model.is_row_certain(row.key, last)
    });
    if let Some(row) = missed {
        let reason = format!("the scan from {first} to {last} missed {row:?}");
        report.reject(Promise::CompleteScan, last_page.operation, reason);
    }
}
