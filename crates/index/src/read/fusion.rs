//! Fuses the two rankings of a hybrid search, by the rules of [`tidegate_text::hybrid`].

use rustc_hash::{FxHashMap, FxHashSet};
use tidegate_core::{Error, ErrorCode, Result, RowKey, Watermark};
use tidegate_store::{Slot, TableView};
use tidegate_text::hybrid::{MIN_SCALED_SCORE, count_fused_hits, scale_score};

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
            let message = format!(
                "a shard returned id {}, which this node lacks",
                table.get_collection().quote_id(id)
            );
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

/// Maps the scores of one ranking to their share of a fused score.
struct ScoreRange {
    scale: ScoreScale,
    best: f32,
    /// A row that scores worse gets nothing.
    worst: f32,
    weight: f32,
}

impl ScoreRange {
    fn new(hits: &Ranking, scale: ScoreScale, weight: f32) -> Option<Self> {
        let get_score = |hit: &Ranked<Slot, Slot>| scale.to_score(hit.rank.get_distance());
        Some(Self {
            scale,
            best: get_score(hits.first()?),
            worst: get_score(hits.last()?),
            weight,
        })
    }

    fn compute_share(&self, rank: Rank) -> f64 {
        let score = self.scale.to_score(rank.get_distance());
        if !self.scale.is_within(score, self.worst) {
            return 0.0;
        }
        f64::from(self.weight) * scale_score(score, self.best, self.worst).min(1.0)
    }
}

/// The rows that each ranking contributes to a hybrid search.
pub(super) struct Rankings {
    pub vector: Ranking,
    pub text: Ranking,
}

/// The unscaled scores of the rows that a hybrid search has scored so far.
#[derive(Default)]
pub(super) struct ComponentScores {
    pub vector: FxHashMap<Slot, f32>,
    pub text: FxHashMap<Slot, f32>,
}

impl ComponentScores {
    pub fn record_rankings(&mut self, rankings: &Rankings, vector_scale: ScoreScale) {
        (self.vector).extend(iter_scores(&rankings.vector, vector_scale));
        (self.text).extend(iter_scores(&rankings.text, ScoreScale::Similarity));
    }
}

/// Returns the slot and the score of each of `hits`.
pub(super) fn iter_scores(hits: &Ranking, scale: ScoreScale) -> impl Iterator<Item = (Slot, f32)> {
    (hits.iter()).map(move |hit| (hit.item, scale.to_score(hit.rank.get_distance())))
}

/// The fused score as a function of a row's two scores.
pub(super) struct Fusion {
    /// Absent for an empty ranking.
    vector: Option<ScoreRange>,
    text: Option<ScoreRange>,
}

impl Fusion {
    /// Scales by the best and the last rows of the `rankings` of a search for `k` hits.
    pub fn new(rankings: &Rankings, vector_scale: ScoreScale, k: usize, text_weight: f32) -> Self {
        let mut text = ScoreRange::new(&rankings.text, ScoreScale::Similarity, text_weight);
        // If the text ranking has every row with a term, all others score 0.
        if let Some(text) = &mut text
            && rankings.text.len() < count_fused_hits(k)
        {
            text.worst = 0.0;
        }
        let vector = ScoreRange::new(&rankings.vector, vector_scale, 1.0 - text_weight);
        Self { vector, text }
    }

    /// Returns a lower bound of the positive fused scores.
    pub fn compute_min_score(&self) -> f32 {
        let weights = self
            .vector
            .iter()
            .chain(&self.text)
            .map(|range| range.weight);
        let min_weight = weights.filter(|&weight| weight > 0.0).fold(1.0, f32::min);
        min_weight * MIN_SCALED_SCORE as f32
    }

    /// Returns the fused score of each row of `rankings`.
    pub fn compute_scores(&self, rankings: &Rankings) -> FxHashMap<Slot, f64> {
        let mut scores = FxHashMap::default();
        for (range, hits) in [
            (&self.vector, &rankings.vector),
            (&self.text, &rankings.text),
        ] {
            for hit in hits {
                let share = range.as_ref().map(|range| range.compute_share(hit.rank));
                *scores.entry(hit.item).or_default() += share.unwrap_or(0.0);
            }
        }
        scores
    }
}

/// Returns the `query.k` rows with the best fused `scores`, or with `grouping` all of them.
pub(super) fn rank_fused_scores(
    query: &SearchQuery<'_>,
    table: TableView<'_>,
    scores: FxHashMap<Slot, f64>,
) -> Ranking {
    let limit = query.grouping.map_or(query.k, |_| scores.len());
    let (own_slots, mut collector) = (list_own_slots(query, table), Collector::new(limit));
    for (slot, score) in scores {
        let rank = Rank::from_score(
            ScoreScale::Similarity,
            score as f32,
            own_slots.contains(&slot),
        );
        collector.insert(rank, slot, slot);
    }
    collector.into_sorted_vec()
}
