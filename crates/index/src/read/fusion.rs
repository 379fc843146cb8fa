//! Fuses the two rankings of a hybrid search, by the rules of [`tidegate_text::hybrid`].

use rustc_hash::{FxHashMap, FxHashSet};
use tidegate_core::validation::quote;
use tidegate_core::{Error, ErrorCode, Result, RowKey, Watermark};
use tidegate_store::{Slot, TableView};
use tidegate_text::hybrid::{count_fused_hits, scale_score};

use super::SearchQuery;
use super::text::list_own_slots;
use super::view::Ranking;
use crate::collector::{Collector, Rank, Ranked, ScoreScale};

const RETRY_AFTER_MS: std::ops::Range<u32> = 10..30;

/// Finds the rows of the `hits` that shards returned for the watermark of `table`.
pub(super) fn resolve_shard_hits(
    hits: &[(String, f32)],
    query: &SearchQuery<'_>,
    table: TableView<'_>,
) -> Result<Ranking> {
    let scale = table.get_collection().settings.metric.into();
    let resolve_hit = |(id, score): &(String, f32)| {
        let slot = table.find_by_id(id).ok_or_else(|| {
            let message = format!("a shard returned id {}, which this node lacks", quote(id));
            Error::new(ErrorCode::NotReady, message)
                .with_watermark(Watermark(table.get_timestamp()))
                .with_retry_after_ms(rand::random_range(RETRY_AFTER_MS))
        })?;
        let rank = Rank::from_score(scale, *score, query.own_rows.contains(&RowKey::from_id(id)));
        Ok(Ranked {
            rank,
            key: slot,
            item: slot,
        })
    };
    hits.iter().map(resolve_hit).collect()
}

/// Returns the slots of the `hits` that `ranking` lacks.
pub(super) fn list_missing_slots(hits: &Ranking, ranking: &Ranking) -> Vec<Slot> {
    let ranked_slots = FxHashSet::from_iter(ranking.iter().map(|hit| hit.item));
    let slots = hits.iter().map(|hit| hit.item);
    slots.filter(|slot| !ranked_slots.contains(slot)).collect()
}

/// Returns whether the last two rows of `ranking` have the same score.
pub(super) fn has_tied_end(ranking: &Ranking, scale: ScoreScale) -> bool {
    ranking.last_chunk().is_some_and(|hits: &[_; 2]| {
        let [left, right] = hits.map(|hit| scale.to_score(hit.rank.get_distance()));
        left == right
    })
}

/// Adds to `ranking` those of `hits` that score at least as well as its last row.
pub(super) fn extend_ranking(ranking: &mut Ranking, mut hits: Ranking, scale: ScoreScale) {
    let get_score = |hit: &Ranked<Slot, Slot>| scale.to_score(hit.rank.get_distance());
    let Some(last_score) = ranking.last().map(get_score) else {
        return;
    };
    let missing_slots = FxHashSet::from_iter(list_missing_slots(&hits, ranking));
    hits.retain(|hit| {
        missing_slots.contains(&hit.item) && scale.is_within(get_score(hit), last_score)
    });
    ranking.extend(hits);
    ranking.sort_unstable();
}

/// Returns the `query.k` rows with the best fused score, of which the text has the share `text_weight`.
/// With `grouping`, it returns all rows of both rankings.
pub(super) fn fuse_rankings(
    query: &SearchQuery<'_>,
    table: TableView<'_>,
    vector_hits: &Ranking,
    text_hits: &Ranking,
    text_weight: f32,
) -> Ranking {
    let mut fused_scores = FxHashMap::<Slot, f64>::default();
    let mut add_ranking = |hits: &Ranking, scale: ScoreScale, weight: f32, worst: Option<f32>| {
        let get_score = |index: usize| scale.to_score(hits[index].rank.get_distance());
        for (index, hit) in hits.iter().enumerate() {
            let worst = worst.unwrap_or_else(|| get_score(hits.len() - 1));
            let scaled_score = scale_score(get_score(index), get_score(0), worst);
            *fused_scores.entry(hit.item).or_default() += f64::from(weight) * scaled_score;
        }
    };
    let vector_scale = table.get_collection().settings.metric.into();
    add_ranking(vector_hits, vector_scale, 1.0 - text_weight, None);
    // If the text ranking has every row with a term, all others score 0.
    let worst_text_score = (text_hits.len() < count_fused_hits(query.k)).then_some(0.0);
    add_ranking(
        text_hits,
        ScoreScale::Similarity,
        text_weight,
        worst_text_score,
    );

    let limit = query.grouping.map_or(query.k, |_| fused_scores.len());
    let (own_slots, mut collector) = (list_own_slots(query, table), Collector::new(limit));
    for (slot, score) in fused_scores {
        let rank = Rank::from_score(
            ScoreScale::Similarity,
            score as f32,
            own_slots.contains(&slot),
        );
        collector.insert(rank, slot, slot);
    }
    collector.into_sorted_vec()
}
