//! Merges the hits of shards into the best `k`.

use std::cmp::Ordering;
use std::collections::HashSet;

use tidegate_core::Metric;
use tidegate_proto::Hit;

/// The best hits so far, best first, each with the first shard that returned it. With overlap, several
/// shards can return the same version of a row.
pub(super) struct MergedHits {
    metric: Metric,
    k: usize,
    hits: Vec<(Hit, u32)>,
}

/// Orders ties by id, as a single node does.
fn compare_hits(metric: Metric, left: &Hit, right: &Hit) -> Ordering {
    let by_score = match metric {
        Metric::L2 => left.score.total_cmp(&right.score),
        Metric::Cosine | Metric::Dot => right.score.total_cmp(&left.score),
    };
    by_score.then_with(|| left.id.cmp(&right.id))
}

impl MergedHits {
    pub fn new(metric: Metric, k: usize) -> Self {
        let hits = Vec::new();
        Self { metric, k, hits }
    }

    pub fn add_shard_hits(&mut self, results: impl Iterator<Item = (u32, Vec<Hit>)>) {
        for (shard, mut hits) in results.filter(|(_, hits)| !hits.is_empty()) {
            let known_ids: HashSet<_> = self.hits.iter().map(|(hit, _)| &hit.id).collect();
            hits.retain(|hit| !known_ids.contains(&hit.id));
            self.hits.extend(hits.into_iter().map(|hit| (hit, shard)));
            (self.hits).sort_by(|(left, _), (right, _)| compare_hits(self.metric, left, right));
            self.hits.truncate(self.k);
        }
    }

    pub fn get_kth_score(&self) -> Option<f32> {
        self.hits.get(self.k - 1).map(|(hit, _)| hit.score)
    }

    pub fn list_shards(&self) -> impl Iterator<Item = u32> {
        self.hits.iter().map(|&(_, shard)| shard)
    }

    /// Returns the best of the shards' hits and `own_hits`, which a shard may have found too.
    pub fn into_hits(self, own_hits: Vec<Hit>) -> Vec<Hit> {
        let mut hits: Vec<_> = self.hits.into_iter().map(|(hit, _)| hit).collect();
        for own_hit in own_hits {
            let rank = hits.partition_point(|hit| compare_hits(self.metric, hit, &own_hit).is_lt());
            if rank < self.k && hits.iter().all(|hit| hit.id != own_hit.id) {
                hits.truncate(self.k - 1);
                hits.insert(rank, own_hit);
            }
        }
        hits
    }
}
