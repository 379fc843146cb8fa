//! Finds the rows that a hybrid search [fuses](super::fusion), and those that fill its groups.

use tidegate_core::limits::MAX_K;
use tidegate_core::preemption::yield_thread;
use tidegate_core::{Result, RowKey};
use tidegate_store::Slot;
use tidegate_text::hybrid::{count_fused_hits, get_default_weight};

use super::SearchQuery;
use super::fusion::{
    Fusion, Rankings, extend_ranking, has_tied_end, list_missing_slots, rank_fused_scores,
};
use super::groups::{BestRows, rank_groups};
use super::text::{TextSearch, get_score};
use super::view::Ranking;
use crate::collector::ScoreScale;

/// Each search for the rows that tie by text asks for this many times the rows of the previous one.
const TIE_GROWTH_FACTOR: usize = 8;

impl TextSearch<'_> {
    /// Returns the `query.k` rows or groups with the best fused scores.
    pub fn rank_hybrid(
        &self,
        query: &SearchQuery<'_>,
        vector_part: &SearchQuery<'_>,
        weight: Option<f32>,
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
        let hits = rank_fused_scores(query, self.table, fusion.compute_scores(&rankings));
        // Without gaps, the rows that both rankings lack score 0.
        let scored_count = hits.partition_point(|hit| !has_gaps && get_score(hit) > 0.0);
        let best_rows = BestRows {
            hits,
            certain_count: scored_count.max(count_fused_hits(query.k)),
        };
        let mut divisor = 1.0;
        rank_groups(query, self.table, Some(best_rows), |round| {
            let part = round.get_vector_part().expect("the search has a vector");
            let vector_hits = self.view.find_nearest_rows(&part, self.table)?;
            let (rankings, _) = self.complete_rankings(round, &part, vector_hits)?;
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
            Ok(rank_fused_scores(round, self.table, scores))
        })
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
