//! Measures one query on a view of an index.

use rand::prelude::*;
use tidegate_filter::Filter;
use tidegate_kernels::ExactQuery;
use tidegate_store::TableView;

use super::PROMISED_K;
use super::audit::Reference;
use super::curve::{Curve, get_effort, get_level};
use crate::collection::CollectionIndexes;
use crate::read::search::Structure;
use crate::read::top_hits::{Criteria, TopHits, is_match};

/// Most slots of a table can be unused after many deletes.
const MAX_DRAW_COUNT: usize = 10_000;

/// An index in an open view.
#[derive(Clone, Copy)]
pub(super) struct Sampler<'a> {
    pub table: TableView<'a>,
    pub indexes: &'a CollectionIndexes,
    pub structure: Structure<'a>,
    /// The filter of a partial index.
    pub filter: Option<&'a Filter>,
    /// The rows in the main structure.
    pub row_count: usize,
}

impl Sampler<'_> {
    /// Returns the vector and the slot of a random row. It ignores the filter: queries of a partial
    /// index can come from anywhere, and those from outside are the hardest.
    pub fn draw_row(&self, rng: &mut impl Rng) -> Option<(&[f32], u32)> {
        let slot_count = self.table.get_slot_count();
        (0..MAX_DRAW_COUNT.min(slot_count as usize)).find_map(|_| {
            let slot = rng.random_range(0..slot_count);
            Some((self.table.get_vector(slot)?, slot))
        })
    }

    /// Returns the result of a search with at least `reference_effort`, and the recalls against it.
    pub fn measure_query(
        &self,
        vector: &[f32],
        excluded_slot: Option<u32>,
        [current_effort, reference_effort]: [f32; 2],
    ) -> (Reference, Curve) {
        let (table, filter) = (self.table, self.filter);
        let mut tail = (self.indexes.vectors.backlog).copy_tail(table.get_timestamp());
        tail.retain(|&slot| filter.is_none_or(|filter| is_match(table, slot, filter)));
        let query = ExactQuery::new(table.get_collection().settings.metric, vector);
        let search = |effort: f32| {
            let mut hits = TopHits::new(Criteria {
                table,
                query: &query,
                k: PROMISED_K,
                filter,
                excluded_slot,
            });
            self.structure
                .search(self.indexes, &tail, effort, &mut hits);
            hits.into_neighbors()
        };
        let reference_level = get_level(reference_effort).ceil();
        let hits = search(get_effort(reference_level));
        let distance_bound = (hits.get(PROMISED_K - 1)).map_or(f64::INFINITY, |hit| hit.distance);
        // Rows in the tail are always found, and say nothing about the main structure.
        let miss_weight = 1.0 + tail.len() as f64 / self.row_count as f64;
        let curve = Curve::measure(current_effort, reference_level as usize, |effort| {
            // A row as near as the last hit counts, whichever of several ties it is.
            let found_count = search(effort).partition_point(|hit| hit.distance <= distance_bound);
            1.0 - miss_weight * hits.len().saturating_sub(found_count) as f64 / PROMISED_K as f64
        });
        let reference = Reference {
            query,
            timestamp: table.get_timestamp(),
            distance_bound: distance_bound as f32,
            known_slots: (hits.iter().map(|hit| hit.slot).chain(excluded_slot)).collect(),
        };
        (reference, curve)
    }
}
