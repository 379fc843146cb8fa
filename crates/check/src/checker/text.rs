//! Checks the hits of a search with `text`.
//!
//! BM25's statistics may lag, so the model cannot predict a score. But all notes are equally long, so
//! under any statistics, rows with equal term frequencies tie, and a row beats another if it has each
//! term at least as often and one more often.

use std::collections::HashSet;

use super::groups::check_groups;
use super::model::RowVersion;
use super::report::{Promise, Report};
use super::search::Candidates;
use super::snapshot::Snapshot;
use crate::history::{Hit, Search, SearchTarget};
use crate::rows::QueryText;
use crate::tenants::hash_row_id;

/// Returns whether a row with the term frequencies `left` certainly beats one with `right`.
fn is_better(left: [usize; 2], right: [usize; 2]) -> bool {
    left != right && left[0] >= right[0] && left[1] >= right[1]
}

pub(super) fn check_text_search(
    snapshot: &Snapshot<'_>,
    search: &Search,
    text: QueryText,
    hits: &[Hit],
    candidates: &Candidates,
    report: &mut Report,
) {
    let is_hybrid = matches!(search.target, SearchTarget::Hybrid(..));
    let statistic = if is_hybrid {
        "hybrid_searches_checked"
    } else {
        "text_searches_checked"
    };
    report.add_to_statistic(statistic, 1);
    let is_eligible = |row: &RowVersion| {
        search
            .filter
            .is_none_or(|filter| filter.matches(row.attributes))
            && (is_hybrid || text.count_terms(row.attributes) != [0, 0])
    };
    let returned_keys: HashSet<_> = hits.iter().map(|hit| hit.key).collect();
    if returned_keys.len() != hits.len() {
        snapshot.reject(
            Promise::Snapshot,
            "an id appears in two hits".into(),
            report,
        );
    }
    let max_score = if is_hybrid { 1.0 } else { f32::MAX };
    let may_fill_groups = is_hybrid && search.grouping.is_some_and(|(_, size)| size > 1);
    let is_well_formed = hits.len() <= search.get_max_hit_count()
        && hits.is_sorted_by_key(|hit| -hit.score)
        && hits.iter().all(|hit| {
            hit.attributes.is_some() == search.includes_attributes
                && (hit.score > 0.0 || hit.score == 0.0 && may_fill_groups)
                && hit.score <= max_score
        });
    if !is_well_formed {
        let reason =
            "the hits exceed k, have invalid or unordered scores, or ignore include_attributes";
        snapshot.reject(Promise::Contract, reason.into(), report);
    }

    // The hits whose version the model knows, with their term frequencies.
    let mut ranked_hits: Vec<(&Hit, [usize; 2])> = Vec::new();
    for hit in hits {
        let Some(row) =
            snapshot.check_version(hit.key, hit.commit_timestamp, hit.attributes, report)
        else {
            continue;
        };
        if !is_eligible(row) {
            snapshot.reject(
                Promise::Snapshot,
                format!("{row:?} fails the filter or has no query term"),
                report,
            );
        }
        let counts = text.count_terms(row.attributes);
        let is_inconsistent = |&(earlier, earlier_counts): &(&Hit, _)| {
            is_better(counts, earlier_counts)
                || counts == earlier_counts && hit.score != earlier.score
        };
        if ranked_hits.iter().any(is_inconsistent) {
            snapshot.reject(
                Promise::Snapshot,
                format!("the score of {row:?} contradicts that of an earlier hit"),
                report,
            );
        }
        ranked_hits.extend((!is_hybrid).then_some((hit, counts)));
    }

    if search.grouping.is_some() {
        let beats_hit = |(row, _): (&RowVersion, &[f32]), (_, rival): (&Hit, &RowVersion)| {
            !is_hybrid
                && is_better(
                    text.count_terms(row.attributes),
                    text.count_terms(rival.attributes),
                )
        };
        return check_groups(
            snapshot,
            (search, hits),
            candidates,
            is_eligible,
            beats_hit,
            report,
        );
    }
    let is_unnamed = |hit: &Hit| {
        let key = hash_row_id(snapshot.operation.collection, hit.key);
        search
            .named_rows
            .as_ref()
            .is_some_and(|keys| !keys.contains(&key.0))
    };
    let live_rows = candidates.iterate_live(snapshot).map(|(row, _)| row);
    let violation = live_rows
        .filter(|row| is_eligible(row) && !returned_keys.contains(&row.key))
        .find_map(|row| {
            let counts = text.count_terms(row.attributes);
            if hits.len() < search.k as usize
                || ranked_hits.iter().any(|hit| is_better(counts, hit.1))
            {
                return Some((Promise::Eligibility, row));
            }
            let wins_tie = search.own_keys.contains(&row.key)
                && ranked_hits
                    .iter()
                    .any(|&(hit, hit_counts)| hit_counts == counts && is_unnamed(hit));
            wins_tie.then_some((Promise::OwnWrite, row))
        });
    if let Some((promise, row)) = violation {
        snapshot.reject(
            promise,
            format!("{row:?} belongs among {hits:?} of {search:?}"),
            report,
        );
    }
}
