//! Scores candidates in float32 and passes those that are visible and match the filter to a [`Collector`].

use std::array::from_fn;
use std::borrow::Cow;
use std::ops::Range;

use smallvec::SmallVec;
use tidegate_core::RowKey;
use tidegate_core::preemption::yield_thread;
use tidegate_filter::Filter;
use tidegate_kernels::ExactQuery;
use tidegate_store::disk::has_read_ended;
use tidegate_store::{
    SPECULATIVE_BATCH_LENGTH, Slot, StoredAttributes, TableView, has_external_vectors,
};

use crate::calibration::model::Objective;
use crate::calibration::synthetic::RowMask;
use crate::collector::{Collector, Rank, Ranked};
use crate::search_cost::record_rows;
use crate::vector_index::Reranker;

/// With a filter, this many rows are scored before the attributes of the nearest ones are read.
const FILTER_BATCH_LENGTH: usize = 64;

/// A row and its distance from the query.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Neighbor {
    pub distance: f64,
    pub slot: Slot,
}

/// What a search asks for.
#[derive(Clone, Copy)]
pub(crate) struct Criteria<'a> {
    /// A view in which only visible slots are readable.
    pub table: TableView<'a>,
    pub query: &'a ExactQuery,
    pub k: usize,
    pub filter: Option<&'a Filter>,
    pub excluded_slot: Option<Slot>,
}

/// The best hits so far. A row at the distance of the `k`-th hit is not kept, unless it is an own row.
pub(crate) struct TopHits<'a> {
    pub criteria: Criteria<'a>,
    /// Whether the caller may return fewer hits than `criteria` asks for.
    pub is_small_k: bool,
    /// See [`Reranker::get_rounded_query`].
    pub rounded_query: Option<ExactQuery>,
    /// The filter of a synthetic query.
    pub mask: Option<&'a RowMask>,
    /// Whether a search of an index has given up, so that only an exact scan completes the hits.
    pub is_scan_required: bool,
    collector: Collector<Slot, Slot>,
    max_rank: f32,
    announced_rank: f32,
    external_bound: Option<f64>,
}

impl<'a> TopHits<'a> {
    pub fn new(criteria: Criteria<'a>) -> Self {
        let mut collector = Collector::new(criteria.k);
        collector.reserve_capacity();
        Self {
            criteria,
            is_small_k: false,
            rounded_query: None,
            mask: None,
            is_scan_required: false,
            collector,
            max_rank: f32::INFINITY,
            announced_rank: 0.0,
            external_bound: None,
        }
    }

    /// Returns the same search without its hits.
    pub fn create_empty(&self) -> Self {
        let mut hits = Self::new(self.criteria);
        (hits.is_small_k, hits.rounded_query) = (self.is_small_k, self.rounded_query.clone());
        self.external_bound
            .inspect(|&bound| hits.set_distance_bound(bound));
        hits
    }

    /// Declares that `k` rows outside this table are nearer than `distance`.
    pub fn set_distance_bound(&mut self, distance: f64) {
        self.external_bound = Some(distance);
        self.collector.set_distance_bound(distance);
    }

    /// Returns the argument of [`Self::set_distance_bound`].
    pub fn get_external_bound(&self) -> Option<f64> {
        self.external_bound
    }

    pub fn get_objective(&self) -> Objective {
        match self.external_bound {
            Some(_) => Objective::Bounded,
            None if self.is_small_k => Objective::First,
            None => Objective::All,
        }
    }

    /// Returns whether `k` rows are known, here or elsewhere, and no exact scan is required.
    pub fn is_complete(&self) -> bool {
        !self.is_scan_required && self.collector.get_distance_bound() < f64::INFINITY
    }

    /// Runs `search`, which ends if it expects its last hit beyond `max_rank`. Returns the rank that
    /// it last announced, or zero.
    pub fn limit_rank(&mut self, max_rank: f32, search: impl FnOnce(&mut Self)) -> f32 {
        (self.max_rank, self.announced_rank) = (max_rank, 0.0);
        search(self);
        self.max_rank = f32::INFINITY;
        self.announced_rank
    }

    /// Scores the visible rows in `slots`.
    pub fn submit_range(&mut self, slots: Range<Slot>) {
        let Criteria { table, query, .. } = self.criteria;
        record_rows(slots.end.to_index() - slots.start.to_index());
        self.submit_scores(table.score_range(query, slots));
    }

    #[inline]
    fn submit_scores(&mut self, scores: impl Iterator<Item = (Slot, f64)>) {
        let Criteria { table, filter, .. } = self.criteria;
        let neighbors = scores.map(|(slot, distance)| Neighbor { distance, slot });
        let Some(filter) = filter else {
            return neighbors.for_each(|neighbor| {
                if neighbor.distance < self.collector.get_distance_bound() {
                    self.insert(neighbor);
                }
            });
        };
        let mut neighbors = neighbors.peekable();
        let mut nearer_rows = SmallVec::<[Neighbor; FILTER_BATCH_LENGTH]>::new();
        let batch_length =
            FILTER_BATCH_LENGTH.min(super::parallel::compute_chunk_length(Some(filter)));
        // A long filter takes microseconds a row. The hits of a cancelled read are discarded.
        while neighbors.peek().is_some() && yield_thread().is_ok() {
            nearer_rows.clear();
            for neighbor in neighbors.by_ref().take(batch_length) {
                if neighbor.distance < self.collector.get_distance_bound() {
                    table.prefetch_row(neighbor.slot);
                    nearer_rows.push(neighbor);
                }
            }
            // Nearest first, so that no attributes are parsed for a row that this batch displaces.
            nearer_rows.sort_by(|left, right| left.distance.total_cmp(&right.distance));
            self.insert_matches(&nearer_rows, filter);
        }
    }

    /// Scores the inline vectors of `slots` for a search without a filter. It reads the timestamps of only
    /// the nearest rows, `k` at a time, until the bound excludes the others.
    fn submit_nearest(&mut self, slots: &[Slot]) {
        let Criteria {
            table, query, k, ..
        } = self.criteria;
        let distances = &mut [0.0; SPECULATIVE_BATCH_LENGTH][..slots.len()];
        table.score_speculatively(query, slots, distances);
        let mut indexes: [u8; SPECULATIVE_BATCH_LENGTH] = from_fn(|index| index as u8);
        let mut indexes = &mut indexes[..slots.len()];
        while !indexes.is_empty() {
            let (bound, mut length) = (self.collector.get_distance_bound(), 0);
            for position in 0..indexes.len() {
                indexes[length] = indexes[position];
                length += usize::from(distances[usize::from(indexes[position])] < bound);
            }
            if length > k {
                // Of equally distant rows, the first is kept.
                indexes[..length].select_nth_unstable_by_key(k, |&index| {
                    (Rank::new(distances[usize::from(index)]), index)
                });
            }
            let nearest;
            (nearest, indexes) = indexes[..length].split_at_mut(length.min(k));
            let neighbors = nearest.iter().map(|&index| Neighbor {
                distance: distances[usize::from(index)],
                slot: slots[usize::from(index)],
            });
            for neighbor in neighbors.clone() {
                table.prefetch_version(neighbor.slot);
            }
            for neighbor in neighbors {
                if neighbor.distance < self.collector.get_distance_bound()
                    && table.get_lifetime(neighbor.slot).is_some()
                {
                    self.insert(neighbor);
                }
            }
        }
    }

    /// Inserts those of the ascending `neighbors` that pass `filter`.
    fn insert_matches(&mut self, neighbors: &[Neighbor], filter: &Filter) {
        let (table, mut are_records_requested) = (self.criteria.table, false);
        let get_attributes = |neighbor: &Neighbor| Some(table.get_row(neighbor.slot)?.attributes);
        for (index, neighbor) in neighbors.iter().enumerate() {
            if neighbor.distance >= self.collector.get_distance_bound() {
                break;
            }
            let is_new = !self
                .collector
                .has_accepted(&neighbor.slot, Rank::new(neighbor.distance));
            let Some(attributes) = is_new.then(|| get_attributes(neighbor)).flatten() else {
                continue;
            };
            let is_match = if attributes.is_read_by(filter) {
                if !std::mem::replace(&mut are_records_requested, true) {
                    let remaining = neighbors[index..].iter().filter_map(get_attributes);
                    remaining.for_each(StoredAttributes::prefetch);
                }
                filter.matches(&attributes.read())
            } else {
                filter.matches(attributes.get_elided())
            };
            if is_match {
                self.insert(*neighbor);
            }
        }
    }

    /// Scores the visible rows that have `keys`, and ranks them before other rows with the same score.
    /// After a search, the distance bound spares reading the ids and attributes of most.
    pub fn submit_own_rows(&mut self, keys: &[RowKey]) {
        if keys.is_empty() || has_read_ended() {
            return;
        }
        let Criteria {
            table,
            query,
            filter,
            excluded_slot,
            ..
        } = self.criteria;
        let (slots, settings) = (
            table.list_key_candidates(keys),
            table.get_collection().settings,
        );
        let scale = settings.metric.into();
        record_rows(slots.len());
        let mut submit_row = |(slot, distance)| {
            let rank = Rank::for_own_row(scale, distance);
            if rank.get_distance() <= self.collector.get_distance_bound()
                && excluded_slot != Some(slot)
                && table
                    .get_row(slot)
                    .is_some_and(|row| keys.contains(&RowKey::from_id(row.id)))
                && filter
                    .is_none_or(|filter| yield_thread().is_ok() && is_match(table, slot, filter))
            {
                self.collector.insert(rank, slot, slot);
            }
        };
        if has_external_vectors(settings.dimension) {
            return table.score_batch(query, &slots).for_each(submit_row);
        }
        for slots in slots.chunks(SPECULATIVE_BATCH_LENGTH) {
            let distances = &mut [0.0; SPECULATIVE_BATCH_LENGTH][..slots.len()];
            table.score_speculatively(query, slots, distances);
            let scores = slots.iter().copied().zip(distances.iter().copied());
            scores.for_each(&mut submit_row);
        }
    }

    /// Adds the hits of another search with the same criteria.
    pub fn merge(&mut self, other: Self) {
        self.collector.merge(other.collector);
    }

    fn insert(&mut self, Neighbor { distance, slot }: Neighbor) {
        if self.criteria.excluded_slot == Some(slot)
            || self.mask.is_some_and(|mask| !mask.contains(slot))
        {
            return;
        }
        self.collector.insert(Rank::new(distance), slot, slot);
    }

    /// Returns the hits, best first. The item of each is its slot.
    pub fn into_hits(self) -> Vec<Ranked<Slot, Slot>> {
        self.collector.into_sorted_vec()
    }

    /// Returns the hits, nearest first.
    pub fn into_neighbors(self) -> Vec<Neighbor> {
        let hits = self.into_hits().into_iter();
        hits.map(|hit| Neighbor {
            distance: hit.rank.get_distance(),
            slot: hit.item,
        })
        .collect()
    }
}

impl Reranker for TopHits<'_> {
    fn rerank(&mut self, slots: &[Slot]) {
        if has_read_ended() {
            return;
        }
        let Criteria { table, query, .. } = self.criteria;
        record_rows(slots.len());
        if self.criteria.filter.is_some()
            || has_external_vectors(table.get_collection().settings.dimension)
        {
            return self.submit_scores(table.score_batch(query, slots));
        }
        for slots in slots.chunks(SPECULATIVE_BATCH_LENGTH) {
            self.submit_nearest(slots);
        }
    }

    fn accept_rank(&mut self, rank: f32) -> bool {
        self.announced_rank = rank;
        rank <= self.max_rank
    }

    fn is_allowed(&self, slot: Slot) -> bool {
        let Criteria { table, filter, .. } = self.criteria;
        table.is_visible(slot)
            && self.criteria.excluded_slot != Some(slot)
            && self.mask.is_none_or(|mask| mask.contains(slot))
            && filter.is_none_or(|filter| yield_thread().is_ok() && is_match(table, slot, filter))
    }

    fn get_rounded_query(&self) -> Option<&[f32]> {
        self.rounded_query.as_ref().map(ExactQuery::get_vector)
    }

    fn is_hit(&self, slot: Slot) -> bool {
        self.collector.contains_key(&slot)
    }

    fn get_last_hit_vector(&self) -> Option<Cow<'_, [f32]>> {
        self.criteria
            .table
            .read_vector(self.collector.get_worst()?.item)
    }

    fn list_distances(&self, distances: &mut Vec<f64>) {
        let hits = self.collector.as_slice();
        distances.extend(hits.iter().map(|hit| hit.rank.get_distance()));
    }

    fn get_precise_distance_bound(&self) -> f64 {
        self.collector.get_distance_bound()
    }

    fn get_distance_bound(&self) -> f32 {
        self.collector.get_distance_bound() as f32
    }

    #[inline]
    fn compute_distance(&self, slot: Slot) -> Option<f32> {
        let Criteria { table, query, .. } = self.criteria;
        Some(table.score_slot(query, slot)? as f32)
    }
}

/// Returns whether `slot` holds a readable row that passes `filter`.
#[inline]
pub(crate) fn is_match(table: TableView<'_>, slot: Slot, filter: &Filter) -> bool {
    table
        .get_row(slot)
        .is_some_and(|row| row.attributes.matches(filter))
}
