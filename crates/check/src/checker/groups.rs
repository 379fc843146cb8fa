//! Checks which rows a search with `group_by` has returned. The checks of single hits are the usual ones.

use std::collections::HashMap;

use super::model::RowVersion;
use super::report::{Promise, Report};
use super::search::Candidates;
use super::snapshot::Snapshot;
use crate::history::{Hit, Search, SearchTarget};

/// `is_eligible` tells whether a row may be a hit, and `is_better` whether a row with a vector
/// certainly beats a hit of a version.
pub(super) fn check_groups(
    snapshot: &Snapshot<'_>,
    (search, hits): (&Search, &[Hit]),
    candidates: &Candidates,
    is_eligible: impl Fn(&RowVersion) -> bool,
    is_better: impl Fn((&RowVersion, &[f32]), (&Hit, &RowVersion)) -> bool,
    report: &mut Report,
) {
    let (group_by, size) = search.grouping.expect("the search is grouped");
    let get_group = |row: &RowVersion| group_by.get_value(row.attributes).ok_or(row.key);
    let (mut groups, mut last_group) = (HashMap::<_, Vec<_>>::new(), None);
    for hit in hits {
        let row = snapshot
            .model
            .get_newest_version(hit.key, hit.commit_timestamp);
        let Some(row) = row.filter(|row| row.lifetime.commit == hit.commit_timestamp) else {
            // The group of this hit is unknown.
            return;
        };
        let members = groups.entry(get_group(row)).or_default();
        if members.is_empty() {
            last_group = Some((hit, row));
        }
        members.push((hit, row));
    }
    report.add_to_statistic("grouped_searches_checked", 1);
    if groups.len() > search.k as usize
        || groups.values().any(|members| members.len() > size as usize)
    {
        let reason = "the hits exceed k groups or group_size";
        snapshot.reject(Promise::Contract, reason.into(), report);
    }

    let is_exact = search.is_exact || matches!(search.target, SearchTarget::Text(_));
    let violation = candidates.iterate_live(snapshot).find_map(|(row, vector)| {
        if !is_eligible(row) {
            return None;
        }
        // The hit that `row` would displace, if the hits have no room for it.
        let rival = match groups.get(&get_group(row)) {
            Some(members) if members.iter().any(|(hit, _)| hit.key == row.key) => return None,
            Some(members) => members.get(size as usize - 1).copied(),
            None => last_group.filter(|_| groups.len() >= search.k as usize),
        };
        let promise = match rival {
            None => return Some((Promise::Eligibility, row)),
            Some(_) if is_exact => Promise::Eligibility,
            Some(_) => search
                .own_keys
                .contains(&row.key)
                .then_some(Promise::OwnWrite)?,
        };
        is_better((row, vector), rival?).then_some((promise, row))
    });
    if let Some((promise, row)) = violation {
        let reason = format!(
            "{row:?} belongs among the {} hits in {} groups",
            hits.len(),
            groups.len()
        );
        snapshot.reject(promise, reason, report);
    }
}
