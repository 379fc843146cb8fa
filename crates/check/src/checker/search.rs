//! Checks the hits of one search, and measures recall against a brute-force search of the model.

use std::collections::HashSet;

use super::groups::check_groups;
use super::model::RowVersion;
use super::report::{Promise, Report};
use super::snapshot::Snapshot;
use super::text::check_text_search;
use crate::history::{Hit, Search, SearchTarget, Timestamp};
use crate::rows::{
    Key, Metric, QueryVector, generate_workload_vector, get_score_tolerance, get_vector_seed,
};
use crate::tenants::hash_row_id;

/// Recall is judged only on at least this many searches.
const MIN_RECALL_SEARCHES: u64 = 1000;
/// One in this many approximate top-10 searches is compared with a brute-force search.
const RECALL_SAMPLING_INTERVAL: u64 = 2;

/// The row versions that are live at some watermark of a chunk of reads, with their vectors.
pub(super) struct Candidates {
    /// Each version with the last timestamp at which its row's state is known.
    versions: Vec<(RowVersion, Timestamp)>,
    vectors: Vec<f32>,
}

impl Candidates {
    pub(super) fn collect(first: &Snapshot<'_>, last_watermark: Timestamp) -> Self {
        let versions: Vec<_> = first
            .model
            .iterate_versions(first.watermark, last_watermark)
            .map(|&row| (row, first.model.get_row_certainty_bound(row.key)))
            .collect();
        let vectors = versions
            .iter()
            .flat_map(|(row, _)| generate_workload_vector(row.vector, first.dimension));
        Self {
            vectors: vectors.collect(),
            versions,
        }
    }

    /// Returns the rows that are certainly live in `snapshot`.
    pub(super) fn iterate_live(
        &self,
        snapshot: &Snapshot<'_>,
    ) -> impl Iterator<Item = (&RowVersion, &[f32])> {
        let watermark = snapshot.watermark;
        self.versions
            .iter()
            .zip(self.vectors.chunks_exact(snapshot.dimension))
            .filter(move |((row, bound), _)| {
                row.lifetime.contains(watermark) && watermark <= *bound
            })
            .map(|((row, _), vector)| (row, vector))
    }
}

/// One search with what is needed to decide whether a row should have been among its hits.
struct Ranking<'search> {
    metric: Metric,
    search: &'search Search,
    query: Vec<f32>,
    returned_keys: HashSet<Key>,
    /// A row with a higher similarity beats the k-th hit by more than rounding error.
    similarity_to_beat: f32,
}

impl Ranking<'_> {
    fn passes_filter(&self, row: &RowVersion) -> bool {
        self.search.target != SearchTarget::Row(row.key)
            && self
                .search
                .filter
                .is_none_or(|filter| filter.matches(row.attributes))
    }

    fn compute_similarity(&self, vector: &[f32]) -> f32 {
        self.metric
            .to_similarity(self.metric.compute_score(&self.query, vector))
    }

    fn is_missed(&self, row: &RowVersion, vector: &[f32]) -> bool {
        self.passes_filter(row)
            && self.compute_similarity(vector) > self.similarity_to_beat
            && !self.returned_keys.contains(&row.key)
    }
}

pub(super) fn check_search(
    snapshot: &Snapshot<'_>,
    metric: Metric,
    search: &Search,
    hits: &[Hit],
    candidates: &Candidates,
    report: &mut Report,
) {
    if let (_, _, Some(text)) = search.target.to_fields() {
        return check_text_search(snapshot, search, text, hits, candidates, report);
    }
    let Some(query) = resolve_target(snapshot, search.target, report) else {
        return;
    };
    let is_full = hits.len() >= search.k as usize;
    let worst_score = hits
        .last()
        .filter(|_| is_full)
        .map(|hit| hit.score)
        .or(search.score_threshold);
    let ranking = Ranking {
        metric,
        search,
        query,
        returned_keys: hits.iter().map(|hit| hit.key).collect(),
        similarity_to_beat: worst_score.map_or(f32::NEG_INFINITY, |score| {
            metric.to_similarity(score) + get_score_tolerance(score)
        }),
    };
    check_hits(snapshot, &ranking, hits, report);
    if search.grouping.is_some() {
        let is_better = |(_, vector): (&RowVersion, &[f32]), (hit, _): (&Hit, &RowVersion)| {
            ranking.compute_similarity(vector)
                > metric.to_similarity(hit.score) + get_score_tolerance(hit.score)
        };
        let is_eligible = |row: &RowVersion| ranking.passes_filter(row);
        return check_groups(
            snapshot,
            (search, hits),
            candidates,
            is_eligible,
            is_better,
            report,
        );
    }
    check_own_rows(snapshot, &ranking, hits, report);

    let mut missed = candidates
        .iterate_live(snapshot)
        .filter(|(row, vector)| ranking.is_missed(row, vector));
    if search.is_exact || worst_score.is_none() {
        report.add_to_statistic("searches_checked_exhaustively", 1);
        if let Some((row, _)) = missed.next() {
            let reason = format!("{row:?} belongs among {hits:?} of {search:?}");
            snapshot.reject(Promise::Eligibility, reason, report);
        }
        return;
    }
    if !is_full {
        check_thresholded_hits(snapshot, &ranking, candidates, report);
    } else if search.k == 10
        && snapshot
            .operation
            .start_us
            .is_multiple_of(RECALL_SAMPLING_INTERVAL)
    {
        let mut ranked: Vec<_> = missed
            .map(|(_, vector)| (ranking.compute_similarity(vector), false))
            .chain(
                hits.iter()
                    .map(|hit| (metric.to_similarity(hit.score), true)),
            )
            .collect();
        ranked.sort_by(|left, right| right.0.total_cmp(&left.0));
        let found_count = ranked
            .iter()
            .take(10)
            .filter(|(_, is_returned)| *is_returned)
            .count();
        report.add_to_statistic("recall_searches", 1);
        report.add_to_statistic("recall_neighbors_missed", 10 - found_count);
    }
    if let SearchTarget::Vector(QueryVector::EqualTo(version)) = search.target
        && metric != Metric::Dot
        && let Some((row, vector)) = candidates
            .iterate_live(snapshot)
            .find(|(row, _)| row.vector == version && ranking.passes_filter(row))
    {
        report.add_to_statistic("own_vector_searches", 1);
        report.add_to_statistic("own_vector_misses", ranking.is_missed(row, vector).into());
    }
}

/// Checks an approximate search that has a `score_threshold` and fewer than `k` hits.
fn check_thresholded_hits(
    snapshot: &Snapshot<'_>,
    ranking: &Ranking<'_>,
    candidates: &Candidates,
    report: &mut Report,
) {
    let mut missed_count = 0;
    let mut droppable_count = snapshot.model.count_uncertain_rows(snapshot.watermark);
    for (row, vector) in candidates.iterate_live(snapshot) {
        if ranking.is_missed(row, vector) {
            missed_count += 1;
        } else if ranking.passes_filter(row) && !ranking.returned_keys.contains(&row.key) {
            droppable_count += 1;
        }
    }
    // The search found min(k, matching rows) rows, and may drop only those beyond the threshold.
    let (hit_count, k) = (ranking.returned_keys.len(), ranking.search.k as usize);
    if missed_count > 0 && hit_count + droppable_count < k {
        let reason = format!(
            "{hit_count} hits lack {missed_count} rows within score_threshold, \
             although k is {k} and at most {droppable_count} rows are beyond it"
        );
        snapshot.reject(Promise::Eligibility, reason, report);
    }
    let expected_count = k.min(hit_count + missed_count);
    if let Some(percent) = (100 * (expected_count - hit_count)).checked_div(expected_count) {
        report.add_to_statistic("threshold_searches", 1);
        report.add_to_statistic("threshold_missed_percent_sum", percent);
    }
}

/// Returns the query vector, or `None` if it is that of a row whose state is unknown or absent.
fn resolve_target(
    snapshot: &Snapshot<'_>,
    target: SearchTarget,
    report: &mut Report,
) -> Option<Vec<f32>> {
    let key = match target {
        SearchTarget::Vector(vector) => return Some(vector.generate(snapshot.dimension)),
        SearchTarget::Row(key) => key,
        SearchTarget::Text(_) | SearchTarget::Hybrid(..) => {
            unreachable!("{target:?} has its own check")
        }
    };
    if !snapshot.model.is_row_certain(key, snapshot.watermark) {
        return None;
    }
    let row = snapshot.model.get_live_version(key, snapshot.watermark);
    if row.is_none() {
        snapshot.reject(
            Promise::Snapshot,
            format!("key {key} was searched by but was absent"),
            report,
        );
    }
    row.map(|row| generate_workload_vector(row.vector, snapshot.dimension))
}

fn check_hits(snapshot: &Snapshot<'_>, ranking: &Ranking<'_>, hits: &[Hit], report: &mut Report) {
    let Ranking { metric, search, .. } = *ranking;
    if ranking.returned_keys.len() != hits.len() {
        snapshot.reject(
            Promise::Snapshot,
            "an id appears in two hits".into(),
            report,
        );
    }
    let is_well_formed = hits.len() <= search.get_max_hit_count()
        && hits.is_sorted_by_key(|hit| -metric.to_similarity(hit.score))
        && hits
            .iter()
            .all(|hit| hit.attributes.is_some() == search.includes_attributes);
    if let (Some(threshold), Some(last)) = (search.score_threshold, hits.last())
        && metric.to_similarity(last.score) < metric.to_similarity(threshold)
    {
        snapshot.reject(
            Promise::Contract,
            "a hit is worse than score_threshold".into(),
            report,
        );
    }
    if !is_well_formed {
        let reason = "the hits exceed k, are not best first, or ignore include_attributes";
        snapshot.reject(Promise::Contract, reason.into(), report);
    }
    for hit in hits {
        let Some(row) =
            snapshot.check_version(hit.key, hit.commit_timestamp, hit.attributes, report)
        else {
            continue;
        };
        let vector = generate_workload_vector(row.vector, snapshot.dimension);
        let expected = metric.compute_score(&ranking.query, &vector);
        if hit.score.is_nan() || (hit.score - expected).abs() > get_score_tolerance(expected) {
            let reason = format!("{row:?} has score {expected}, not {}", hit.score);
            snapshot.reject(Promise::Snapshot, reason, report);
        }
        if !ranking.passes_filter(row) {
            snapshot.reject(
                Promise::Snapshot,
                format!("{row:?} fails the filter or is the query row"),
                report,
            );
        }
    }
}

fn check_own_rows(
    snapshot: &Snapshot<'_>,
    ranking: &Ranking<'_>,
    hits: &[Hit],
    report: &mut Report,
) {
    let get_certain_row = |key| {
        let row = snapshot.model.get_live_version(key, snapshot.watermark);
        row.filter(|_| snapshot.model.is_row_certain(key, snapshot.watermark))
    };
    // Scores are compared with a tolerance, so only rows with equal vectors certainly tie.
    let find_tied_hit = |own_row: &RowVersion| {
        let named_rows = ranking.search.named_rows.as_ref()?;
        hits.iter()
            .filter_map(|hit| get_certain_row(hit.key))
            .filter(|row| get_vector_seed(row.vector) == get_vector_seed(own_row.vector))
            .find(|row| {
                !named_rows.contains(&hash_row_id(snapshot.operation.collection, row.key).0)
            })
    };
    for row in ranking
        .search
        .own_keys
        .iter()
        .filter_map(|&key| get_certain_row(key))
    {
        report.add_to_statistic("own_rows_checked", 1);
        if ranking.is_missed(
            row,
            &generate_workload_vector(row.vector, snapshot.dimension),
        ) {
            let reason = format!("own row {row:?} beats the k-th hit");
            snapshot.reject(Promise::OwnWrite, reason, report);
        } else if ranking.passes_filter(row)
            && let Some(tied_row) = find_tied_hit(row)
        {
            report.add_to_statistic("own_row_ties_checked", 1);
            if !ranking.returned_keys.contains(&row.key) {
                let reason = format!("own row {row:?} ties the hit {tied_row:?}");
                snapshot.reject(Promise::OwnWrite, reason, report);
            }
        }
    }
}

/// Judges the recall statistics that [`check_search`] accumulated in `report`.
pub(super) fn check_recall(report: &mut Report) {
    let search_count = report.get_statistic("recall_searches");
    let missed_count = report.get_statistic("recall_neighbors_missed");
    if search_count >= MIN_RECALL_SEARCHES && missed_count * 2 > search_count {
        report.add_violation(Promise::Recall, || {
            format!("{search_count} top-10 searches missed {missed_count} true neighbors")
        });
    }
    // A smaller sample fails if it alone exceeds the misses that a full one may have.
    let search_count = report.get_statistic("threshold_searches");
    let percent_sum = report.get_statistic("threshold_missed_percent_sum");
    if percent_sum > 5 * search_count.max(MIN_RECALL_SEARCHES) {
        report.add_violation(Promise::Recall, || {
            let percent = percent_sum / search_count;
            format!("{search_count} searches missed {percent}% of the rows within score_threshold")
        });
    }
    // The promise is a rate of 1 in 10,000, so a sample may exceed it by chance. The limit is six
    // standard deviations above it, plus the repeats of one missed row that a small sample can hold.
    let search_count = report.get_statistic("own_vector_searches");
    let missed_count = report.get_statistic("own_vector_misses");
    let expected_count = search_count as f64 / 10_000.0;
    if missed_count as f64 > expected_count + 6.0 * expected_count.sqrt() + 3.0 {
        report.add_violation(Promise::Recall, || {
            format!("{missed_count} of {search_count} rows were not found by their own vector")
        });
    }
}
