//! Feeds the hits of shards and log nodes to a [`Collector`].

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};

use tidegate_core::{Error, Result, RowKey};
use tidegate_index::collector::{Collector, Rank, ScoreScale};
use tidegate_proto::Hit;

use super::memory::measure_charged_bytes;

/// The hits of a round are pruned only from this size, because that ranks them once more.
const MIN_PRUNED_BYTES: usize = 1 << 20;

/// Returns the rank that `hit` had on the node that found it.
pub(super) fn rank_hit(scale: ScoreScale, hit: &Hit, own_rows: &[RowKey]) -> Rank {
    let is_own_row = !own_rows.is_empty() && own_rows.contains(&RowKey::from_id(&hit.id));
    match hit.tiny_score {
        0.0 => Rank::from_score(scale, hit.score, is_own_row),
        score => Rank::from_score(scale, score, is_own_row),
    }
}

/// The hits that the shards of one round have returned. They are merged in the order of the round,
/// so that the result does not depend on the order of arrival.
pub(super) struct RoundHits {
    pub parts: Vec<Vec<Hit>>,
    scale: ScoreScale,
    k: usize,
    byte_count: usize,
}

impl RoundHits {
    pub fn new(merged: &MergedHits, shard_count: usize) -> Self {
        Self {
            parts: vec![Vec::new(); shard_count],
            scale: merged.scale,
            k: merged.k,
            byte_count: 0,
        }
    }

    /// Stores the `hits` of the round's shard at `index`. Returns the charged bytes of the hits that
    /// it dropped because `k` other rows are better.
    pub fn insert_part(&mut self, index: usize, hits: Vec<Hit>, own_rows: &[RowKey]) -> usize {
        self.byte_count += measure_charged_bytes(&hits);
        self.parts[index] = hits;
        if self.byte_count < MIN_PRUNED_BYTES {
            return 0;
        }
        let mut collector = Collector::new(self.k);
        for hit in self.parts.iter().flatten() {
            collector.insert(rank_hit(self.scale, hit, own_rows), hit.id.as_str(), ());
        }
        let Some((kth_rank, kth_id)) = collector
            .get_last()
            .map(|last| (last.rank, last.key.to_owned()))
        else {
            return 0;
        };
        drop(collector);
        for part in &mut self.parts {
            // No part becomes empty, because `MergedHits` does not sort a single part.
            let mut is_first = true;
            part.retain(|hit| {
                std::mem::take(&mut is_first)
                    || (rank_hit(self.scale, hit, own_rows), &hit.id) <= (kth_rank, &kth_id)
            });
            part.shrink_to_fit();
        }
        let byte_count = self
            .parts
            .iter()
            .map(|part| measure_charged_bytes(part))
            .sum();
        std::mem::replace(&mut self.byte_count, byte_count) - byte_count
    }
}

/// The version of a row. It is compared and hashed by `id` alone.
#[derive(Clone, Eq)]
struct HitKey {
    id: String,
    commit_timestamp: u64,
}

impl PartialEq for HitKey {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl Ord for HitKey {
    fn cmp(&self, other: &Self) -> Ordering {
        self.id.cmp(&other.id)
    }
}

impl PartialOrd for HitKey {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for HitKey {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.id.hash(state);
    }
}

/// The best hits so far, each with the first shard that returned it. With overlap, several shards can
/// return the same version of a row.
pub(super) struct MergedHits {
    pub scale: ScoreScale,
    k: usize,
    /// The only hits so far, and their shard. They are in order, so they skip the collector.
    only_part: Option<(Vec<Hit>, Option<u32>)>,
    collector: Collector<HitKey, (Hit, Option<u32>)>,
    has_conflicting_versions: bool,
}

impl MergedHits {
    pub fn new(scale: impl Into<ScoreScale>, k: usize) -> Self {
        Self {
            scale: scale.into(),
            k,
            only_part: None,
            collector: Collector::new(k),
            has_conflicting_versions: false,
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
            let key = HitKey {
                id: std::mem::take(&mut hit.id),
                commit_timestamp: hit.commit_timestamp,
            };
            self.has_conflicting_versions |= (self.collector.find_accepted_key(&key))
                .is_some_and(|other| other.commit_timestamp != key.commit_timestamp);
            self.collector.insert(rank, key, (hit, shard));
        }
    }

    /// Fails if two nodes returned different versions of a row. At one watermark, one of them is wrong.
    pub fn check_versions(&self) -> Result<()> {
        match self.has_conflicting_versions {
            true => Err(Error::unavailable(
                "two nodes returned different versions of one row at the same watermark",
            )),
            false => Ok(()),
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
            id: hit.key.id,
            ..hit.item.0
        })
        .collect()
    }
}
