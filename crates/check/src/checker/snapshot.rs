//! Compares the data in each answer with the model at the answer's watermark.

use std::collections::{BTreeMap, HashMap, HashSet};

use rayon::prelude::*;

use super::aliases::AliasModel;
use super::model::{CollectionModel, RowVersion};
use super::report::{Promise, Report};
use super::search::{Candidates, check_search};
use crate::history::{
    ALIAS, AnswerBody, Exchange, History, Operation, Query, Row, ScanPage, SearchTarget, Timestamp,
};
use crate::rows::{
    Filter, Key, Metric, Version, compute_vector_checksum, generate_workload_vector,
};

/// Reads with adjacent watermarks share one list of candidate rows and are checked on one thread.
const READS_PER_CHUNK: usize = 1024;

/// One answered read, and the model to compare it with.
pub(super) struct Snapshot<'history> {
    pub operation: &'history Operation,
    pub model: &'history CollectionModel,
    pub watermark: Timestamp,
    pub dimension: usize,
    /// Never the number of an existing alias.
    collection: u8,
    is_read_back: bool,
    query: &'history Query,
    body: &'history AnswerBody,
}

pub(super) fn check_snapshots(
    history: &History,
    models: &BTreeMap<u8, CollectionModel>,
    alias: &AliasModel,
) -> Report {
    let never_written = CollectionModel::default();
    let mut snapshots: Vec<_> = history
        .operations
        .iter()
        .filter_map(|operation| match &operation.exchange {
            Exchange::Read {
                options,
                query,
                result: Ok(answer),
            } => {
                let collection = alias.resolve(operation.collection, answer.watermark?)?;
                Some(Snapshot {
                    operation,
                    collection,
                    model: models.get(&collection).unwrap_or(&never_written),
                    watermark: answer.watermark?,
                    dimension: history.dimension,
                    is_read_back: options.is_read_back,
                    query,
                    body: &answer.body,
                })
            }
            _ => None,
        })
        .collect();
    snapshots.sort_by_key(|snapshot| (snapshot.collection, snapshot.watermark));
    let chunks: Vec<_> = snapshots
        .chunk_by(|left, right| left.collection == right.collection)
        .flat_map(|collection| collection.chunks(READS_PER_CHUNK))
        .collect();
    chunks
        .into_par_iter()
        .map(check_chunk)
        .reduce(Report::default, Report::merge)
}

fn check_chunk(chunk: &[Snapshot<'_>]) -> Report {
    let (first, last) = (&chunk[0], &chunk[chunk.len() - 1]);
    let candidates = Candidates::collect(first, last.watermark);
    let mut report = Report::default();
    for snapshot in chunk {
        snapshot.check(&candidates, &mut report);
    }
    report
}

impl<'history> Snapshot<'history> {
    fn check(&self, candidates: &Candidates, report: &mut Report) {
        if !self.model.is_certain(self.watermark) {
            return report.add_to_statistic("reads_skipped_as_uncertain", 1);
        }
        report.add_to_statistic("reads_checked", 1);
        report.add_to_statistic(
            "alias_reads_checked",
            (self.operation.collection == ALIAS).into(),
        );
        let Some((lifetime, metric)) = self.model.get_incarnation(self.watermark) else {
            if *self.body != AnswerBody::NotFound {
                self.reject(
                    Promise::Snapshot,
                    "the collection did not exist".into(),
                    report,
                );
            }
            return report.add_to_statistic("reads_of_absent_collection", 1);
        };
        match (self.query, self.body) {
            (_, AnswerBody::NotFound) if self.may_lack_target_row() => {}
            (_, AnswerBody::NotFound) => {
                let reason = format!("NOT_FOUND, but the collection existed in {lifetime:?}");
                self.reject(self.classify_omission(lifetime.commit), reason, report);
            }
            (Query::Describe | Query::List(_), &AnswerBody::Settings(actual)) => {
                self.check_metric(metric, actual, report);
            }
            (Query::Get(keys), AnswerBody::Rows(rows)) => self.check_get(keys, rows, report),
            (Query::Dump, AnswerBody::Rows(rows)) => {
                report.add_to_statistic("dumps_checked", 1);
                let live_keys = candidates.iterate_live(self).map(|(row, _)| row.key);
                let keys = Vec::from_iter(
                    live_keys
                        .chain(rows.iter().map(|row| row.key))
                        .collect::<HashSet<_>>(),
                );
                self.check_get(&keys, rows, report);
            }
            (query, AnswerBody::Hits(results)) if query.list_searches().len() == results.len() => {
                for (search, hits) in query.list_searches().iter().zip(results) {
                    check_search(self, metric, search, hits, candidates, report);
                }
            }
            (&Query::Count(filter), &AnswerBody::Count(count)) => {
                self.check_count(filter, count as usize, candidates, report)
            }
            (Query::Scan(page), AnswerBody::Page(rows, _)) => self.check_page(page, rows, report),
            _ => self.reject(
                Promise::Contract,
                "the answer is of another kind".into(),
                report,
            ),
        }
    }

    pub(super) fn reject(&self, promise: Promise, reason: String, report: &mut Report) {
        let reason = format!("at watermark {}: {reason}", self.watermark);
        report.reject(promise, self.operation, reason);
    }

    /// Returns the promise broken by omitting data that was committed at `commit`.
    fn classify_omission(&self, commit: Timestamp) -> Promise {
        if self.is_read_back {
            Promise::Durability
        } else if commit <= self.operation.sent_token.unwrap_or(0) {
            Promise::NeverSilentlyOld
        } else {
            Promise::Snapshot
        }
    }

    /// Returns whether the query searches by the id of a row that is not certainly live.
    fn may_lack_target_row(&self) -> bool {
        let may_be_absent = |key| {
            !self.model.is_row_certain(key, self.watermark)
                || self.model.get_live_version(key, self.watermark).is_none()
        };
        let mut searches = self.query.list_searches().iter();
        searches.any(|search| matches!(search.target, SearchTarget::Row(key) if may_be_absent(key)))
    }

    fn check_count(
        &self,
        filter: Option<Filter>,
        count: usize,
        candidates: &Candidates,
        report: &mut Report,
    ) {
        report.add_to_statistic("counts_checked", 1);
        let live_rows = candidates.iterate_live(self);
        let minimum = live_rows
            .filter(|(row, _)| filter.is_none_or(|filter| filter.matches(row.attributes)))
            .count();
        let expected = minimum..=minimum + self.model.count_uncertain_rows(self.watermark);
        if !expected.contains(&count) {
            self.reject(
                Promise::Snapshot,
                format!("the count was in {expected:?}"),
                report,
            );
        }
    }

    fn check_page(&self, page: &ScanPage, rows: &[Row], report: &mut Report) {
        if rows.len() > page.limit as usize {
            self.reject(
                Promise::Contract,
                "the page exceeds its limit".into(),
                report,
            );
        }
        for row in rows {
            self.check_row(row, report);
            if page
                .filter
                .is_some_and(|filter| !filter.matches(row.attributes))
            {
                self.reject(
                    Promise::Snapshot,
                    format!("{row:?} fails the filter"),
                    report,
                );
            }
        }
    }

    fn check_metric(&self, expected: Metric, actual: Metric, report: &mut Report) {
        if actual != expected {
            self.reject(
                Promise::Snapshot,
                format!("the metric was {expected:?}"),
                report,
            );
        }
    }

    fn check_get(&self, keys: &[Key], rows: &[Row], report: &mut Report) {
        let requested: HashSet<Key> = keys.iter().copied().collect();
        let returned: HashMap<Key, &Row> = rows.iter().map(|row| (row.key, row)).collect();
        if returned.len() != rows.len() || returned.keys().any(|key| !requested.contains(key)) {
            self.reject(
                Promise::Contract,
                "a row is repeated or was not requested".into(),
                report,
            );
        }
        if self.is_read_back {
            report.add_to_statistic("rows_read_back", keys.len());
        }
        for &key in keys {
            if let Some(row) = returned.get(&key) {
                self.check_row(row, report);
            } else if !self.model.is_row_certain(key, self.watermark) {
                report.add_to_statistic("rows_skipped_as_uncertain", 1);
            } else if let Some(live) = self.model.get_live_version(key, self.watermark) {
                let promise = self.classify_omission(live.lifetime.commit);
                self.reject(promise, format!("{live:?} is missing"), report);
            }
        }
    }

    fn check_row(&self, row: &Row, report: &mut Report) {
        if let Some(version) =
            self.check_version(row.key, row.commit_timestamp, Some(row.attributes), report)
            && row.vector_checksum
                != compute_vector_checksum(&generate_workload_vector(
                    version.vector,
                    self.dimension,
                ))
        {
            self.reject(
                Promise::Snapshot,
                format!("the vector is not that of {version:?}"),
                report,
            );
        }
    }

    /// Checks that a returned row is the version that was live, and returns it if the model has it.
    pub(super) fn check_version(
        &self,
        key: Key,
        commit: Timestamp,
        attributes: Option<Version>,
        report: &mut Report,
    ) -> Option<&'history RowVersion> {
        let version = self
            .model
            .get_newest_version(key, commit)
            .filter(|row| row.lifetime.commit == commit);
        let Some(version) = version else {
            if commit <= self.watermark && !self.model.is_row_certain(key, commit) {
                report.add_to_statistic("rows_skipped_as_uncertain", 1);
            } else {
                let reason = format!("no write gave key {key} a version at {commit}");
                self.reject(Promise::Snapshot, reason, report);
            }
            return None;
        };
        report.add_to_statistic("rows_checked", 1);
        if !version.lifetime.contains(self.watermark) {
            let promise = if self.is_read_back {
                Promise::Durability
            } else if version.lifetime.expiry <= self.operation.sent_token.unwrap_or(0) {
                Promise::NoStaleRow
            } else {
                Promise::Snapshot
            };
            self.reject(
                promise,
                format!("{version:?} was returned but is not live"),
                report,
            );
        }
        if attributes.is_some_and(|attributes| attributes != version.attributes) {
            let reason = format!("the attributes are not those of {version:?}");
            self.reject(Promise::Snapshot, reason, report);
        }
        Some(version)
    }
}
