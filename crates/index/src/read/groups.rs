//! Runs the rounds of a [grouped search](crate::grouping) on one view.

use std::collections::HashSet;

use tidegate_core::Result;
use tidegate_core::preemption::yield_thread;
use tidegate_filter::GroupValues;
use tidegate_store::{Slot, TableView};
use tidegate_text::hybrid::count_fused_hits;

use super::SearchQuery;
use super::text::get_score;
use super::view::Ranking;
use crate::collector::Ranked;
use crate::grouping::{GroupedSearch, add_group_filter};

/// Answers `query` with `rank_rows`, which answers searches without `grouping`. `best_rows` replace the
/// rounds that find the groups, unless rows with several values merge them into fewer than `query.k`.
pub(super) fn rank_groups(
    query: &SearchQuery<'_>,
    table: TableView<'_>,
    mut best_rows: Option<Ranking>,
    mut rank_rows: impl FnMut(&SearchQuery<'_>) -> Result<Ranking>,
) -> Result<Ranking> {
    let Some(grouping) = query.grouping else {
        return best_rows.map_or_else(|| rank_rows(query), Ok);
    };
    let (mut search, mut round) = GroupedSearch::start(query, grouping);
    loop {
        let is_given = best_rows.is_some();
        let hits = match best_rows.take() {
            Some(hits) => hits,
            None => {
                let filter = add_group_filter(query.filter, &round.group_filter)?;
                rank_rows(&SearchQuery {
                    k: round.k,
                    filter: filter.as_ref(),
                    grouping: None,
                    ..*query
                })?
            }
        };
        hits.iter().for_each(|hit| table.prefetch_row(hit.item));
        let add_values = |hit: Ranked<Slot, Slot>| {
            let row = table.get_row(hit.item).expect("a hit is visible");
            (hit, row.attributes.list_group_values(grouping.attribute))
        };
        let mut hits = Vec::from_iter(hits.into_iter().map(add_values));
        if is_given {
            if hits.iter().all(|(_, values)| values.len() <= 1) {
                search.skip_discovery();
            }
            remove_unscored_members(query.k, &mut hits);
        }
        match search.finish_round(hits) {
            Some(next) => round = next,
            None => return Ok(search.into_hits().collect()),
        }
        yield_thread()?;
    }
}

/// Removes the fused `hits` that only a ranking of weight 0 has, if their group has a row with a positive
/// score. The other ranking may have omitted better rows of that group, which a later round finds.
fn remove_unscored_members(k: usize, hits: &mut Vec<(Ranked<Slot, Slot>, GroupValues)>) {
    let scored_count = hits.partition_point(|(hit, _)| get_score(hit) > 0.0);
    // A shorter ranking has omitted no row.
    if scored_count < count_fused_hits(k) {
        return;
    }
    let scored_values = hits[..scored_count].iter().flat_map(|(_, values)| values);
    let keys = HashSet::<_>::from_iter(scored_values.map(|value| value.key.clone()));
    hits.retain(|(hit, values)| {
        get_score(hit) > 0.0 || !values.iter().any(|value| keys.contains(&value.key))
    });
}
