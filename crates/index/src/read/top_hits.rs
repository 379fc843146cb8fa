//! Scores candidates in float32 and keeps the best `k` that are visible and pass the filter.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use rustc_hash::{FxBuildHasher, FxHashSet};
use smallvec::SmallVec;
use tidegate_core::limits::MAX_OWN_ROWS;
use tidegate_core::preemption::yield_thread;
use tidegate_core::{Metric, RowKey};
use tidegate_filter::Filter;
use tidegate_kernels::ExactQuery;
use tidegate_store::TableView;

use crate::calibration::MIN_SAMPLED_K;
use crate::vector_index::{Reranker, prefetch_ahead};

/// With a filter, this many rows are scored before the attributes of the nearest ones are read.
const FILTER_BATCH_LENGTH: usize = 64;

/// A row and its distance from the query. The nearer row is the lesser.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Neighbor {
    pub distance: f64,
    pub slot: u32,
}

impl Eq for Neighbor {}

impl Ord for Neighbor {
    fn cmp(&self, other: &Self) -> Ordering {
        self.distance
            .total_cmp(&other.distance)
            .then(self.slot.cmp(&other.slot))
    }
}

impl PartialOrd for Neighbor {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// Three measures that are higher for a harder search: the distance of its last hit, the negated
/// [contrast](Reranker::record_contrast), and the distance of its best hit.
pub(crate) type Difficulty = [f64; 3];

/// What a search asks for.
#[derive(Clone, Copy)]
pub(crate) struct Criteria<'a> {
    /// A view in which only visible slots are readable.
    pub table: TableView<'a>,
    pub query: &'a ExactQuery,
    pub k: usize,
    pub filter: Option<&'a Filter>,
    pub excluded_slot: Option<u32>,
}

/// The best hits so far. Of rows at equal distance, the first submitted is kept.
pub(crate) struct TopHits<'a> {
    pub criteria: Criteria<'a>,
    /// Whether the caller may return fewer hits than `criteria` asks for.
    pub is_small_k: bool,
    /// See [`Reranker::get_held_out_slot`].
    pub held_out_slot: Option<u32>,
    /// The worst hit is on top.
    hits: BinaryHeap<Neighbor>,
    /// Every slot that has been a hit, and the excluded slot.
    seen_slots: FxHashSet<u32>,
    distance_bound: f64,
    max_rank: f32,
    announced_rank: f32,
    contrast: f64,
}

impl<'a> TopHits<'a> {
    pub fn new(criteria: Criteria<'a>) -> Self {
        let mut seen_slots = FxHashSet::with_capacity_and_hasher(5 * criteria.k, FxBuildHasher);
        seen_slots.extend(criteria.excluded_slot);
        Self {
            criteria,
            is_small_k: false,
            held_out_slot: None,
            hits: BinaryHeap::with_capacity(criteria.k),
            seen_slots,
            distance_bound: f64::INFINITY,
            max_rank: f32::INFINITY,
            announced_rank: 0.0,
            contrast: 0.0,
        }
    }

    /// Declares that `k` rows outside this table are nearer than `distance`.
    pub fn set_distance_bound(&mut self, distance: f64) {
        self.distance_bound = distance;
    }

    /// Returns whether `k` rows are known, here or elsewhere.
    pub fn is_full(&self) -> bool {
        self.distance_bound < f64::INFINITY
    }

    /// Runs `search`, which ends if it expects its last hit beyond `max_rank`. Returns the rank that
    /// it last announced, or zero.
    pub fn limit_rank(&mut self, max_rank: f32, search: impl FnOnce(&mut Self)) -> f32 {
        (self.max_rank, self.announced_rank) = (max_rank, 0.0);
        search(self);
        self.max_rank = f32::INFINITY;
        self.announced_rank
    }

    /// Returns whether the search within [`Self::limit_rank`] has ended early.
    pub fn is_rank_exceeded(&self) -> bool {
        self.announced_rank > self.max_rank
    }

    pub fn compute_difficulty(&self) -> Difficulty {
        self.create_difficulty(self.distance_bound)
    }

    /// Returns the difficulty of the same search for 10 hits.
    pub fn compute_top_10_difficulty(&self) -> Difficulty {
        self.create_difficulty(self.find_tenth_distance())
    }

    /// Returns the distance of the tenth hit from the nearest better one, over that from the query.
    /// This contrast is low if the hits lie in a cluster that the query is not part of.
    pub fn compute_hit_contrast(&self) -> Option<f64> {
        let Criteria { table, query, .. } = self.criteria;
        let mut hits =
            Some(self.hits.as_slice().to_vec()).filter(|hits| hits.len() >= MIN_SAMPLED_K)?;
        let (better_hits, tenth_hit, _) = hits.select_nth_unstable(MIN_SAMPLED_K - 1);
        let (metric, offset) = match table.get_collection().settings.metric {
            Metric::L2 => (Metric::L2, 0.0),
            Metric::Cosine | Metric::Dot => (Metric::Cosine, 1.0),
        };
        let origin = ExactQuery::new(metric, table.get_vector(tenth_hit.slot)?);
        let compute_distance = |vector| offset + origin.compute_precise_distance(vector);
        let vectors = better_hits
            .iter()
            .filter_map(|hit| table.get_vector(hit.slot));
        let hit_distance = vectors.map(compute_distance).reduce(f64::min)?;
        // Identical vectors give 0 / 0, which `max` turns into zero.
        let contrast = (hit_distance / compute_distance(query.get_vector())).max(0.0);
        Some(if contrast.is_finite() { contrast } else { 0.0 })
    }

    fn create_difficulty(&self, distance: f64) -> Difficulty {
        let Criteria {
            table, query, k, ..
        } = self.criteria;
        // With fewer than `k` hits here, the best one may be on another shard.
        let best_hit = self.hits.iter().min().filter(|_| self.hits.len() == k);
        let best_distance = best_hit.map_or(f64::NEG_INFINITY, |hit| hit.distance);
        let mut norm = 1.0;
        if table.get_collection().settings.metric == Metric::Dot {
            let squares = query
                .get_vector()
                .iter()
                .map(|&value| f64::from(value).powi(2));
            norm = squares.sum::<f64>().sqrt().max(f64::MIN_POSITIVE);
        }
        [distance / norm, -self.contrast, best_distance / norm]
    }

    /// Scores one row, if it is visible.
    #[inline]
    pub fn submit(&mut self, slot: u32) {
        let Criteria { table, filter, .. } = self.criteria;
        match self.compute_precise_distance(slot) {
            Some(distance) if distance >= self.distance_bound => {}
            Some(distance) if filter.is_none_or(|filter| is_match(table, slot, filter)) => {
                self.insert(Neighbor { distance, slot });
            }
            _ => {}
        }
    }

    #[inline]
    fn compute_precise_distance(&self, slot: u32) -> Option<f64> {
        let Criteria { table, query, .. } = self.criteria;
        Some(query.compute_precise_distance(table.get_vector(slot)?))
    }

    /// Scores the visible rows that have `keys`.
    pub fn submit_rows(&mut self, keys: &[RowKey]) {
        let table = self.criteria.table;
        table.prefetch_rows(keys);
        let mut slots = SmallVec::<[u32; MAX_OWN_ROWS]>::new();
        for &key in keys {
            table.visit_by_key(key, |slot| slots.push(slot));
        }
        self.rerank(&slots);
    }

    /// Adds the hits of another search with the same criteria.
    pub fn merge(&mut self, other: Self) {
        for neighbor in other.hits {
            if neighbor.distance < self.distance_bound {
                self.insert(neighbor);
            }
        }
    }

    fn insert(&mut self, neighbor: Neighbor) {
        if !self.seen_slots.insert(neighbor.slot) {
            return;
        }
        let k = self.criteria.k;
        if self.hits.len() < k {
            self.hits.push(neighbor);
        } else if let Some(mut worst) = self.hits.peek_mut() {
            *worst = neighbor;
        }
        if let Some(worst) = self.hits.peek().filter(|_| self.hits.len() == k) {
            self.distance_bound = worst.distance;
        }
    }

    /// Returns the hits, nearest first.
    pub fn into_neighbors(self) -> Vec<Neighbor> {
        let mut neighbors = self.hits.into_vec();
        neighbors.sort_unstable();
        neighbors
    }
}

impl Reranker for TopHits<'_> {
    fn rerank(&mut self, slots: &[u32]) {
        let table = self.criteria.table;
        let dimension = self.criteria.query.get_vector().len();
        let mut slots = prefetch_ahead(&table, dimension, slots).peekable();
        let Some(filter) = self.criteria.filter else {
            return slots.for_each(|slot| self.submit(slot));
        };
        let mut nearer_rows = SmallVec::<[Neighbor; FILTER_BATCH_LENGTH]>::new();
        // A long filter takes microseconds a row. The hits of a cancelled read are discarded.
        while slots.peek().is_some() && yield_thread().is_ok() {
            for slot in slots.by_ref().take(FILTER_BATCH_LENGTH) {
                match self.compute_precise_distance(slot) {
                    Some(distance) if distance >= self.distance_bound => {}
                    Some(distance) => {
                        table.prefetch_row(slot);
                        nearer_rows.push(Neighbor { distance, slot });
                    }
                    None => {}
                }
            }
            // Nearest first, so that no attributes are parsed for a row that this batch displaces.
            nearer_rows.sort_by(|left, right| left.distance.total_cmp(&right.distance));
            for neighbor in nearer_rows.drain(..) {
                if neighbor.distance >= self.distance_bound {
                    break;
                }
                if self.seen_slots.contains(&neighbor.slot) {
                    continue;
                }
                if is_match(table, neighbor.slot, filter) {
                    self.insert(neighbor);
                }
            }
        }
    }

    fn accept_rank(&mut self, rank: f32) -> bool {
        self.announced_rank = rank;
        rank <= self.max_rank
    }

    fn is_hit(&self, slot: u32) -> bool {
        self.seen_slots.contains(&slot) && self.hits.iter().any(|hit| hit.slot == slot)
    }

    fn get_last_hit_vector(&self) -> Option<&[f32]> {
        self.criteria.table.get_vector(self.hits.peek()?.slot)
    }

    fn find_tenth_distance(&self) -> f64 {
        if self.hits.len() <= MIN_SAMPLED_K {
            return self.distance_bound;
        }
        let mut hits = self.hits.as_slice().to_vec();
        hits.select_nth_unstable(MIN_SAMPLED_K - 1).1.distance
    }

    fn get_held_out_slot(&self) -> Option<u32> {
        self.held_out_slot
    }

    fn record_contrast(&mut self, contrast: f64) {
        self.contrast = contrast;
    }

    fn get_precise_distance_bound(&self) -> f64 {
        self.distance_bound
    }

    fn get_distance_bound(&self) -> f32 {
        self.distance_bound as f32
    }

    #[inline]
    fn compute_distance(&self, slot: u32) -> Option<f32> {
        Some(self.compute_precise_distance(slot)? as f32)
    }
}

/// Returns whether `slot` holds a readable row that passes `filter`.
#[inline]
pub(crate) fn is_match(table: TableView<'_>, slot: u32, filter: &Filter) -> bool {
    table
        .get_row(slot)
        .is_some_and(|row| filter.matches(row.attributes))
}
