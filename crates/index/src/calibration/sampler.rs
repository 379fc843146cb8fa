//! Measures one query on a view of an index.

use rand::prelude::*;
use tidegate_filter::Filter;
use tidegate_kernels::ExactQuery;
use tidegate_store::TableView;

use super::audit::Reference;
use super::curve::{Curve, get_effort, get_level};
use super::queries::SampledQuery;
use super::{MIN_SAMPLED_K, SearchClass};
use crate::collection::CollectionIndexes;
use crate::partial::PartialIndex;
use crate::read::search::Structure;
use crate::read::top_hits::{Criteria, TopHits, is_match};

/// Most slots of a table can be unused after many deletes.
const MAX_DRAW_COUNT: usize = 10_000;

/// An index in an open view.
#[derive(Clone, Copy)]
pub(super) struct Sampler<'a> {
    pub table: TableView<'a>,
    pub indexes: &'a CollectionIndexes,
    pub partial: Option<&'a PartialIndex>,
    pub class: SearchClass,
    /// The rows in the main structure.
    pub row_count: usize,
}

impl Sampler<'_> {
    /// Returns the filter that every row of the index passes.
    pub fn get_index_filter(&self) -> Option<&Filter> {
        self.partial.map(|partial| &*partial.filter)
    }

    /// Returns a search for the neighbors of a random row of the table. Queries of a partial index can
    /// come from anywhere, and those from outside are the hardest.
    pub fn draw_row(&self, rng: &mut impl Rng) -> Option<SampledQuery> {
        let slot_count = self.table.get_slot_count();
        (0..MAX_DRAW_COUNT.min(slot_count as usize)).find_map(|_| {
            let slot = rng.random_range(0..slot_count);
            Some(SampledQuery {
                vector: self.table.get_vector(slot)?.into(),
                k: self.class.get_sampled_k(MIN_SAMPLED_K),
                filter: None,
                match_fraction: 1.0,
                excluded_slot: Some(slot),
            })
        })
    }

    /// Returns the result of a search with at least `reference_effort`, and the recalls against it.
    pub fn measure_query(
        &self,
        sample: SampledQuery,
        [current_effort, reference_effort]: [f32; 2],
    ) -> (Reference, Curve) {
        let SampledQuery {
            k,
            excluded_slot,
            match_fraction,
            ..
        } = sample;
        let structure = match self.partial {
            Some(partial) => Structure::Partial(partial, match_fraction),
            None => Structure::Full(None, match_fraction),
        };
        let (table, filter) = (self.table, self.get_index_filter());
        let mut tail = (self.indexes.vectors.backlog).copy_tail(table.get_timestamp());
        tail.retain(|&slot| filter.is_none_or(|filter| is_match(table, slot, filter)));
        let query = ExactQuery::new(table.get_collection().settings.metric, &sample.vector);
        let search = |effort: f32| {
            let mut hits = TopHits::new(Criteria {
                table,
                query: &query,
                k,
                filter: sample.filter.as_ref(),
                excluded_slot,
            });
            structure.search(self.indexes, &tail, effort, &mut hits);
            hits.into_neighbors()
        };
        let reference_level = get_level(reference_effort).ceil();
        let hits = search(get_effort(reference_level));
        let distance_bound = (hits.get(k - 1)).map_or(f64::INFINITY, |hit| hit.distance);
        // Rows in the tail are always found, and say nothing about the main structure.
        let miss_weight = 1.0 + tail.len() as f64 / self.row_count as f64;
        let curve = Curve::measure(current_effort, reference_level as usize, |effort| {
            // A row as near as the last hit counts, whichever of several ties it is.
            let found_count = search(effort).partition_point(|hit| hit.distance <= distance_bound);
            1.0 - miss_weight * hits.len().saturating_sub(found_count) as f64 / k as f64
        });
        let reference = Reference {
            query,
            k,
            filter: sample.filter,
            timestamp: table.get_timestamp(),
            distance_bound: distance_bound as f32,
            known_slots: (hits.iter().map(|hit| hit.slot).chain(excluded_slot)).collect(),
        };
        (reference, curve)
    }
}
