//! Runs sampled searches on a view of an index.

use rand::prelude::*;
use tidegate_core::Metric;
use tidegate_filter::Filter;
use tidegate_kernels::ExactQuery;
use tidegate_store::{Slot, TableView};

use super::queries::SampledQuery;
use super::trace::SampledIndex;
use crate::collection::CollectionIndexes;
use crate::partial::PartialIndex;
use crate::read::search::Structure;
use crate::read::top_hits::{Neighbor, TopHits, is_match};
use crate::stopping::StoppingRule;
use crate::vector_index::Reranker;

/// Most slots of a table can be unused after many deletes.
const MAX_DRAW_COUNT: usize = 10_000;
/// This many draws look for a row of a partial index, before any row is accepted.
const MAX_MEMBER_DRAW_COUNT: usize = 200;

/// An index in an open view.
#[derive(Clone, Copy)]
pub(super) struct Sampler<'a> {
    pub table: TableView<'a>,
    pub indexes: &'a CollectionIndexes,
    pub partial: Option<&'a PartialIndex>,
    /// The rows in the main structure.
    pub row_count: usize,
}

impl Sampler<'_> {
    /// Returns the filter that every row of the index passes.
    pub fn get_index_filter(&self) -> Option<&Filter> {
        self.partial.map(|partial| &*partial.filter)
    }
}

impl SampledIndex for Sampler<'_> {
    fn get_metric(&self) -> Metric {
        self.table.get_collection().settings.metric
    }

    fn get_row_count(&self) -> usize {
        self.row_count
    }

    /// Queries of a partial index can come from anywhere, and those from outside are the hardest.
    fn draw_row(&self, rng: &mut SmallRng) -> Option<(Slot, Vec<f32>)> {
        let (table, slot_count) = (self.table, self.table.get_slot_count());
        let filter = self.get_index_filter().filter(|_| rng.random());
        (0..MAX_DRAW_COUNT.min(slot_count as usize)).find_map(|draw_count| {
            let slot = Slot(rng.random_range(0..slot_count));
            let vector = table.read_vector(slot)?;
            let filter = filter.filter(|_| draw_count < MAX_MEMBER_DRAW_COUNT);
            filter
                .is_none_or(|filter| is_match(table, slot, filter))
                .then(|| (slot, vector.into()))
        })
    }

    fn search(
        &self,
        sample: &SampledQuery,
        rule: &mut dyn StoppingRule,
        extra_slots: &[Slot],
    ) -> Vec<Neighbor> {
        let (table, index_filter) = (self.table, self.get_index_filter());
        let query = ExactQuery::new(self.get_metric(), &sample.vector);
        let mut hits = TopHits::new(sample.create_criteria(table, &query));
        hits.criteria.filter = hits.criteria.filter.or(index_filter);
        hits.mask = sample.mask.as_ref();
        if let Some(distance) = sample.distance_bound {
            hits.set_distance_bound(distance);
        }
        let structure = match self.partial {
            Some(partial) => Structure::Partial(partial, sample.match_fraction),
            None => Structure::Full(None, sample.match_fraction),
        };
        // First, or else each round would count the hits in the tail as misses.
        let backlog = &self.indexes.vectors.backlog;
        hits.rerank(&backlog.copy_tail(table.get_timestamp()));
        structure.search(self.indexes, &[], rule, &mut hits);
        if hits.is_scan_required {
            // On this thread, so that the scan counts towards the CPU share of calibration.
            hits.submit_range(Slot(0)..Slot(table.get_slot_count()));
        }
        hits.rerank(extra_slots);
        hits.into_neighbors()
    }
}
