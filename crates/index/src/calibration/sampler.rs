//! Runs sampled searches on a view of an index.

use std::sync::Arc;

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
use crate::read::tenant::find_tenant;
use crate::read::top_hits::{Neighbor, TopHits, is_match};
use crate::stopping::StoppingRule;
use crate::tenant::{self, TenantIndex, TenantTree, get_row_tenant, retain_tenant_rows};
use crate::vector_index::Reranker;

/// Most slots of a table can be unused after many deletes.
const MAX_DRAW_COUNT: usize = 10_000;
/// This many draws look for a row of a partial index, before any row is accepted.
const MAX_MEMBER_DRAW_COUNT: usize = 200;
/// This many draws from a tree find a visible row.
const MEMBER_DRAW_COUNT: usize = 16;
/// The share of a tree's synthetic queries that are made of its own rows.
const MEMBER_PROBABILITY: f64 = 0.75;

/// Returns a random tree. Half of the draws follow the sizes, as searches do, and half cover the small trees.
pub(super) fn choose_tree(tenants: &TenantIndex) -> Option<Arc<tenant::Structure>> {
    let (trees, rng) = (tenants.list_trees(), &mut rand::rng());
    match rng.random() {
        true => trees.choose(rng).cloned(),
        false => (trees.choose_weighted(rng, |tree| tree.get_row_count()).ok()).cloned(),
    }
}

/// An index in an open view.
#[derive(Clone, Copy)]
pub(super) struct Sampler<'a> {
    pub table: TableView<'a>,
    pub indexes: &'a CollectionIndexes,
    pub partial: Option<&'a PartialIndex>,
    /// In a collection with tenants, the tree for synthetic queries. A real one names its own.
    pub tree: Option<&'a TenantTree>,
    /// The rows in the main structure, or in all trees.
    pub row_count: usize,
}

impl Sampler<'_> {
    /// Returns the filter that every row of the index passes.
    pub fn get_index_filter(&self) -> Option<&Filter> {
        self.partial.map(|partial| &*partial.filter)
    }

    /// Searches the tenant of `sample`, or else that of `tree`. Then scores its rows among `extra_slots`.
    fn search_tenant(
        &self,
        (tree, sample): (&TenantTree, &SampledQuery),
        rule: &mut dyn StoppingRule,
        extra_slots: &[Slot],
        hits: &mut TopHits<'_>,
    ) -> Option<()> {
        let (table, vectors) = (self.table, &self.indexes.vectors);
        let name = find_tenant(sample.filter.as_ref(), table).or_else(|| {
            let slots = tree.sample_slots(MEMBER_DRAW_COUNT, &mut rand::rng());
            let row = slots.into_iter().find_map(|slot| table.get_row(slot))?;
            Some(get_row_tenant(row.id))
        })?;
        let submit_members = |mut slots: Vec<Slot>, hits: &mut TopHits<'_>| {
            retain_tenant_rows(&mut slots, &name, table);
            hits.rerank(&slots);
        };
        // First, or else each round would count the hits in the tail as misses.
        submit_members(vectors.backlog.copy_tail(table.get_timestamp()), hits);
        let structure = vectors.structure.tenants.as_ref()?.find_structure(&name)?;
        let tree = structure.get_tree();
        tree.inspect(|tree| tree.search((None, sample.match_fraction), rule, hits));
        if hits.is_scan_required || tree.is_none() {
            hits.rerank(&structure.list_slots());
        }
        submit_members(extra_slots.to_vec(), hits);
        Some(())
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
        if let Some(tree) = self.tree.filter(|_| rng.random_bool(MEMBER_PROBABILITY)) {
            let mut slots = tree.sample_slots(MEMBER_DRAW_COUNT, rng).into_iter();
            return slots.find_map(|slot| Some((slot, table.read_vector(slot)?.into())));
        }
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
        if let Some(tree) = self.tree {
            // A tenant that has lost its codes gives no hits.
            self.search_tenant((tree, sample), rule, extra_slots, &mut hits);
            return hits.into_neighbors();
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
