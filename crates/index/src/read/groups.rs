//! Runs the rounds of a [grouped search](crate::grouping) on one view.

use std::collections::HashSet;

use tidegate_core::Result;
use tidegate_core::preemption::yield_thread;
use tidegate_filter::GroupValues;
use tidegate_store::{Slot, TableView};

use super::SearchQuery;
use super::view::Ranking;
use crate::collector::Ranked;
use crate::grouping::{GroupedSearch, add_group_filter};

/// The rows among which a hybrid search has found its groups.
pub(super) struct BestRows {
    pub hits: Ranking,
    /// The further `hits` only start groups. The rankings may have omitted better members, which a later
    /// round finds.
    pub certain_count: usize,
}

/// Answers `query` with `rank_rows`, which answers searches without `grouping`. `best_rows` replace the
/// rounds that find the groups, unless rows with several values merge them into fewer than `query.k`.
pub(super) fn rank_groups(
    query: &SearchQuery<'_>,
    table: TableView<'_>,
    mut best_rows: Option<BestRows>,
    mut rank_rows: impl FnMut(&SearchQuery<'_>) -> Result<Ranking>,
) -> Result<Ranking> {
    let Some(grouping) = query.grouping else {
        return best_rows.map_or_else(|| rank_rows(query), |rows| Ok(rows.hits));
    };
    let (mut search, mut round) = GroupedSearch::start(query, grouping);
    loop {
        let certain_count = best_rows.as_ref().map(|rows| rows.certain_count);
        let hits = match best_rows.take() {
            Some(rows) => rows.hits,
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
        if let Some(certain_count) = certain_count {
            if hits.iter().all(|(_, values)| values.len() <= 1) {
                search.skip_discovery();
            }
            remove_uncertain_members(&mut hits, certain_count);
        }
        match search.finish_round(hits) {
            Some(next) => round = next,
            None => return Ok(search.into_hits().collect()),
        }
        yield_thread()?;
    }
}

/// Removes each of `hits` after the first `certain_count` that belongs to the group of a better one.
fn remove_uncertain_members(
    hits: &mut Vec<(Ranked<Slot, Slot>, GroupValues)>,
    certain_count: usize,
) {
    if hits.len() <= certain_count {
        return;
    }
    let (mut keys, mut hit_count) = (HashSet::new(), 0);
    hits.retain(|(_, values)| {
        let is_member = values.iter().any(|value| keys.contains(&value.key));
        if !is_member {
            keys.extend(values.first().map(|value| value.key.clone()));
        }
        hit_count += 1;
        hit_count <= certain_count || !is_member
    });
}
