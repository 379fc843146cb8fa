//! Feeds the hits of shards and log nodes to a [`Collector`].

use tidegate_core::RowKey;
use tidegate_index::collector::{Collector, Rank, ScoreScale};
use tidegate_proto::Hit;

/// Returns the rank that `hit` had on the node that found it.
pub(super) fn rank_hit(scale: ScoreScale, hit: &Hit, own_rows: &[RowKey]) -> Rank {
    let is_own_row = !own_rows.is_empty() && own_rows.contains(&RowKey::from_id(&hit.id));
    match hit.tiny_score {
        0.0 => Rank::from_score(scale, hit.score, is_own_row),
        score => Rank::from_score(scale, score, is_own_row),
    }
}

/// The best hits so far, each with the first shard that returned it. With overlap, several shards can
/// return the same version of a row.
pub(super) struct MergedHits {
    pub scale: ScoreScale,
    k: usize,
    /// The only hits so far, and their shard. They are in order, so they skip the collector.
    only_part: Option<(Vec<Hit>, Option<u32>)>,
    collector: Collector<String, (Hit, Option<u32>)>,
}

impl MergedHits {
    pub fn new(scale: impl Into<ScoreScale>, k: usize) -> Self {
        Self {
            scale: scale.into(),
            k,
            only_part: None,
            collector: Collector::new(k),
        }
    }

    /// Adds up to `k` sorted `hits`, which come from `shard` or else from a log node. `own_rows` are the rows that the
    /// session's token names.
    pub fn add_hits(&mut self, hits: Vec<Hit>, shard: Option<u32>, own_rows: &[RowKey]) {
        if hits.is_empty() {
            return;
        }
        if let Some((first_hits, first_shard)) = self.only_part.take() {
            self.collector.reserve_capacity();
            self.collect_hits(first_hits, first_shard, own_rows);
        } else if self.collector.as_slice().is_empty() {
            self.only_part = Some((hits, shard));
            return;
        }
        self.collect_hits(hits, shard, own_rows);
    }

    fn collect_hits(&mut self, hits: Vec<Hit>, shard: Option<u32>, own_rows: &[RowKey]) {
        for mut hit in hits {
            let rank = rank_hit(self.scale, &hit, own_rows);
            let id = std::mem::take(&mut hit.id);
            self.collector.insert(rank, id, (hit, shard));
        }
    }

    pub fn get_kth_score(&self) -> Option<f32> {
        match &self.only_part {
            Some((hits, _)) => hits.get(self.k - 1).map(|hit| hit.score),
            None => self.collector.get_last().map(|last| last.item.0.score),
        }
    }

    pub fn list_shards(&self) -> impl Iterator<Item = u32> {
        let only_shards = self
            .only_part
            .iter()
            .flat_map(|(hits, shard)| std::iter::repeat_n(*shard, hits.len()));
        let merged_shards = self.collector.as_slice().iter().map(|hit| hit.item.1);
        only_shards.chain(merged_shards).flatten()
    }

    /// Returns the hits, best first.
    pub fn into_hits(self) -> Vec<Hit> {
        if let Some((hits, _)) = self.only_part {
            return hits;
        }
        let hits = self.collector.into_sorted_vec().into_iter();
        hits.map(|hit| Hit {
            id: hit.key,
            ..hit.item.0
        })
        .collect()
    }
}
