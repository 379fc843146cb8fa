//! Turns some of the drawn requests into ones that use text search.

use rand::Rng;

use crate::history::{Query, RowChanges, SearchTarget};
use crate::rows::{Filter, QueryText, QueryVector, RANK_COUNT};

pub(super) fn add_text_to_query(query: &mut Query, rng: &mut impl Rng) {
    if let Query::Count(filter) = query
        && rng.random_bool(0.2)
    {
        *filter = Some(draw_match_filter(rng));
    }
    for search in query.list_searches_mut() {
        if rng.random_bool(0.06) {
            search.filter = Some(draw_match_filter(rng));
        }
        if let SearchTarget::Vector(vector) = search.target
            && search.score_threshold.is_none()
            && rng.random_bool(0.12)
        {
            let (QueryVector::EqualTo(version) | QueryVector::Near(version)) = vector;
            let text = QueryText {
                tag: rng.random_bool(0.6).then(|| rng.random()),
                version,
            };
            search.target = if rng.random() {
                SearchTarget::Text(text)
            } else {
                SearchTarget::Hybrid(vector, text)
            };
        }
    }
}

/// May express the `delete_filter` by `$match`. The same rows are deleted either way.
pub(super) fn add_text_to_changes(changes: &mut RowChanges, rng: &mut impl Rng) {
    if let Some(Filter::RankRange { start, end }) = changes.delete_filter
        && end == start + 1
        && rng.random()
    {
        changes.delete_filter = Some(Filter::OrderNumber(start));
    }
}

fn draw_match_filter(rng: &mut impl Rng) -> Filter {
    let value = rng.random_range(0..RANK_COUNT);
    match rng.random_range(0..5) {
        0 => Filter::GroupTerm(value),
        1 | 2 => Filter::Words(value, rng.random_range(0..RANK_COUNT)),
        _ => Filter::OrderNumber(value),
    }
}
