//! Finds the rows that a hybrid search [fuses](super::fusion), and those that fill its groups.

use rustc_hash::FxHashMap;
use tidegate_core::limits::MAX_K;
use tidegate_core::preemption::yield_thread;
use tidegate_core::{Result, RowKey};
use tidegate_store::Slot;
use tidegate_text::hybrid::{count_fused_hits, get_default_weight};

use super::SearchQuery;
use super::fusion::{
    ComponentScores, Fusion, Rankings, extend_ranking, has_tied_end, iter_scores,
    list_missing_slots, rank_fused_scores,
};
use super::groups::{BestRows, rank_groups};
use super::text::{TextSearch, get_score};
use super::view::Ranking;
use crate::collector::ScoreScale;

/// Each search for the rows that tie by text asks for this many times the rows of the previous one.
const TIE_GROWTH_FACTOR: usize = 8;

impl TextSearch<'_> {
    /// Returns the `query.k` rows or groups with the best fused scores, and adds their two scores to
    /// `components`.
    pub fn rank_hybrid(
        &self,
        query: &SearchQuery<'_>,
        vector_part: &SearchQuery<'_>,
        weight: Option<f32>,
        components: &mut ComponentScores,
    ) -> Result<Ranking> {
        let vector_hits = self.view.rank_by_vector(vector_part, self.table)?;
        let (rankings, has_gaps) = self.complete_rankings(query, vector_part, vector_hits)?;
        let weight = weight.unwrap_or_else(|| {
            rankings.text.first().map_or(0.0, |best| {
                let coverage = self.bm25.compute_coverage(get_score(best));
                get_default_weight(self.has_rare_code(best.item), coverage)
            })
        });
        let fusion = Fusion::new(&rankings, self.get_vector_scale(), query.k, weight);
        components.record_rankings(&rankings, self.get_vector_scale());
        let scores = fusion.compute_scores(&rankings);
        let hits = self.select_hits(query, vector_part, scores, components)?;
        // Without gaps, the rows that both rankings lack score 0.
        let scored_count = hits.partition_point(|hit| !has_gaps && get_score(hit) > 0.0);
        let best_rows = BestRows {
            hits,
            certain_count: scored_count.max(count_fused_hits(query.k)),
        };
        let mut divisor = 1.0;
        let hits = rank_groups(query, self.table, Some(best_rows), |round| {
            let part = round.get_vector_part().expect("the search has a vector");
            let vector_hits = self.view.find_nearest_rows(&part, self.table)?;
            let (rankings, _) = self.complete_rankings(round, &part, vector_hits)?;
            components.record_rankings(&rankings, self.get_vector_scale());
            // A row that scores 0 by `fusion` is ranked by a fusion of the round, whose scores are
            // scaled into a range below those of the earlier rounds.
            let round_fusion = Fusion::new(&rankings, self.get_vector_scale(), round.k, weight);
            let mut scores = round_fusion.compute_scores(&rankings);
            divisor += 1.0;
            for score in scores.values_mut().filter(|score| **score > 0.0) {
                *score = f64::from(fusion.compute_min_score()) / (divisor + 1.0 - *score);
            }
            if has_gaps {
                let first_scores =
                    fusion.compute_scores(&self.add_missing_scores(&part, rankings)?);
                scores.extend(first_scores.into_iter().filter(|&(_, score)| score > 0.0));
            }
            self.select_hits(round, &part, scores, components)
        })?;
        let slots = hits.iter().map(|hit| hit.item);
        self.complete_vector_scores(slots.clone(), vector_part, &mut components.vector)?;
        self.complete_text_scores(slots, &mut components.text)?;
        Ok(hits)
    }

    /// Ranks by their fused `scores` the rows within `query.min_vector_score`. Enough rows remain: the
    /// vector ranking has at least `query.k`, and if one of those fails, so does each that it omits.
    fn select_hits(
        &self,
        query: &SearchQuery<'_>,
        vector_part: &SearchQuery<'_>,
        mut scores: FxHashMap<Slot, f64>,
        components: &mut ComponentScores,
    ) -> Result<Ranking> {
        if let Some(min_score) = query.min_vector_score {
            let (scale, vector_scores) = (self.get_vector_scale(), &mut components.vector);
            self.complete_vector_scores(scores.keys().copied(), vector_part, vector_scores)?;
            let is_within = |&score: &f32| scale.is_within(score, min_score);
            scores.retain(|slot, _| vector_scores.get(slot).is_some_and(is_within));
        }
        Ok(rank_fused_scores(query, self.table, scores))
    }

    /// Adds to `scores` those of `slots` that it lacks.
    fn complete_vector_scores(
        &self,
        slots: impl Iterator<Item = Slot>,
        vector_part: &SearchQuery<'_>,
        scores: &mut FxHashMap<Slot, f32>,
    ) -> Result<()> {
        let missing_slots = Vec::from_iter(slots.filter(|slot| !scores.contains_key(slot)));
        let hits = self.score_vectors(&missing_slots, vector_part)?;
        scores.extend(iter_scores(&hits, self.get_vector_scale()));
        Ok(())
    }

    /// Adds to `scores` those of `slots` that it lacks. A row without a query term scores 0.
    fn complete_text_scores(
        &self,
        slots: impl Iterator<Item = Slot>,
        scores: &mut FxHashMap<Slot, f32>,
    ) -> Result<()> {
        let missing_slots = Vec::from_iter(slots.filter(|slot| !scores.contains_key(slot)));
        scores.extend(missing_slots.iter().map(|&slot| (slot, 0.0)));
        let hits = self.score_texts(missing_slots)?;
        scores.extend(iter_scores(&hits, ScoreScale::Similarity));
        Ok(())
    }

    fn get_vector_scale(&self) -> ScoreScale {
        self.table.get_collection().settings.metric.into()
    }

    /// Ranks by text, and adds to each ranking the omitted rows of the other that score as well as its
    /// last row. Also returns whether one has *gaps*: a grouped ranking that needed several rounds omits
    /// rows of its first groups that are better than its last row.
    fn complete_rankings(
        &self,
        query: &SearchQuery<'_>,
        vector_part: &SearchQuery<'_>,
        mut vector: Ranking,
    ) -> Result<(Rankings, bool)> {
        // The best score at which a round has omitted tied rows.
        let mut tied_score = None;
        let mut text = rank_groups(vector_part, self.table, None, |round| {
            let k = round.k + 1;
            let mut hits = self.rank_by_bm25(&SearchQuery { k, ..*round });
            if hits.len() == k && has_tied_end(&hits, ScoreScale::Similarity) {
                tied_score.get_or_insert(get_score(&hits[round.k]));
            }
            hits.truncate(round.k);
            Ok(hits)
        })?;
        let [has_vector_gaps, has_text_gaps] =
            [&vector, &text].map(|hits| hits.len() > count_fused_hits(query.k));
        let is_vector_partial = has_vector_gaps || has_tied_end(&vector, self.get_vector_scale());
        if let Some(tied_score) = tied_score.filter(|_| is_vector_partial) {
            // Both rankings can lack the same row.
            let others = self.list_tied_hits(query, tied_score);
            extend_ranking(&mut text, others, ScoreScale::Similarity);
        }
        if has_text_gaps || tied_score.is_some() {
            let others = self.score_texts(list_missing_slots(&vector, &text))?;
            extend_ranking(&mut text, others, ScoreScale::Similarity);
        }
        if is_vector_partial {
            let others = self.score_vectors(&list_missing_slots(&text, &vector), vector_part)?;
            extend_ranking(&mut vector, others, self.get_vector_scale());
        }
        Ok((Rankings { vector, text }, has_vector_gaps || has_text_gaps))
    }

    /// Appends to each of `rankings` the rows of the other, however they score.
    fn add_missing_scores(
        &self,
        vector_part: &SearchQuery<'_>,
        Rankings {
            mut vector,
            mut text,
        }: Rankings,
    ) -> Result<Rankings> {
        let text_hits = self.score_texts(list_missing_slots(&vector, &text))?;
        vector.extend(self.score_vectors(&list_missing_slots(&text, &vector), vector_part)?);
        text.extend(text_hits);
        Ok(Rankings { vector, text })
    }

    /// Returns the rows that reach `min_score` by text: all for an exact search, else up to [`MAX_K`].
    fn list_tied_hits(&self, query: &SearchQuery<'_>, min_score: f32) -> Ranking {
        let mut k = MAX_K;
        loop {
            let mut hits = self.rank_by_bm25(&SearchQuery { k, ..*query });
            hits.retain(|hit| get_score(hit) >= min_score);
            if hits.len() < k || !query.is_exact {
                return hits;
            }
            k *= TIE_GROWTH_FACTOR;
        }
    }

    /// Returns the visible rows in `slots` with their distances from the vector of `query`.
    fn score_vectors(&self, slots: &[Slot], query: &SearchQuery<'_>) -> Result<Ranking> {
        let mut hits = Vec::with_capacity(slots.len());
        for slots in slots.chunks(MAX_K) {
            yield_thread()?;
            let rows = self.table.read_rows(slots.iter().copied());
            let keys = Vec::from_iter(rows.map(|(_, row)| RowKey::from_id(row.id)));
            let query = SearchQuery {
                k: slots.len(),
                own_rows: &keys,
                is_own_rows_only: true,
                is_secondary: true,
                grouping: None,
                ..*query
            };
            hits.extend(self.view.find_nearest_rows(&query, self.table)?);
        }
        Ok(hits)
    }
}
