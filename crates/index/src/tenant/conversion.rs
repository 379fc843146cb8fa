//! Builds the next structure of a tenant in steps, while the present one serves.

use std::collections::BTreeSet;
use std::sync::Arc;

use rayon::ThreadPool;
use tidegate_store::{Slot, TableView};

use super::flat::FlatIndex;
use super::structure::{Codes, Structure};
use super::tree::{TenantTree, create_context};
use crate::attribute::quantizer::Quantizer;

/// Inserting a row into a new tree costs about as much as encoding this many rows for a flat index.
pub(super) const TREE_ROW_COST: usize = 16;

pub(super) struct Conversion {
    /// A flat index is created by the first step, because its centroid needs vectors.
    target: Option<Arc<Structure>>,
    /// The rows that the next steps insert.
    missing_slots: BTreeSet<Slot>,
    /// The rows that the tenant has gained since those were listed.
    later_slots: BTreeSet<Slot>,
    /// Whether `missing_slots` are the rows for which a tree is being built in bulk.
    is_building: bool,
}

impl Conversion {
    /// Starts a conversion of the rows in `slots`, to a tree or else to a flat index.
    pub fn new(mut slots: Vec<Slot>, is_tree: bool, table: TableView<'_>) -> Self {
        slots.sort_unstable();
        let target = is_tree.then(|| {
            let tree = TenantTree::new(table.get_collection().settings);
            tree.subset.announce_rows(&slots);
            Structure::new(Codes::Tree(tree.into()))
        });
        Self {
            target,
            missing_slots: slots.into_iter().collect(),
            later_slots: BTreeSet::new(),
            is_building: is_tree,
        }
    }

    pub fn add_rows(&mut self, slots: &[Slot]) {
        self.later_slots.extend(slots);
    }

    pub fn remove_rows(&mut self, slots: &[Slot], table: TableView<'_>) {
        for slot in slots {
            self.missing_slots.remove(slot);
            self.later_slots.remove(slot);
        }
        if let Some(target) = &self.target {
            target.remove(slots, table, None);
        }
    }

    /// Does one step of training if that must precede [`insert_rows`](Self::insert_rows), and returns
    /// whether it did.
    pub fn prepare_step(&mut self, table: TableView<'_>, pool: &ThreadPool) -> bool {
        let tree = self.target.as_deref().and_then(Structure::get_tree);
        if let Some(tree) = tree.filter(|_| self.is_building)
            && tree
                .subset
                .prepare_build(create_context(&table, Some(pool)))
        {
            return true;
        }
        if self.missing_slots.is_empty() {
            self.missing_slots = std::mem::take(&mut self.later_slots);
            self.is_building = false;
        }
        false
    }

    /// Returns the cost of inserting one row, and the number of rows that the next step can insert.
    pub fn measure_work(&self) -> (usize, usize) {
        let tree = self.target.as_deref().and_then(Structure::get_tree);
        (tree.map_or(1, |_| TREE_ROW_COST), self.missing_slots.len())
    }

    /// Inserts up to `row_count` rows. Returns the new structure once it has all rows of the tenant.
    pub fn insert_rows(
        &mut self,
        row_count: usize,
        origin: &Quantizer,
        table: TableView<'_>,
        pool: Option<&ThreadPool>,
    ) -> Option<Arc<Structure>> {
        let target = self.target.get_or_insert_with(|| {
            let slots = Vec::from_iter(self.missing_slots.iter().copied());
            Structure::new(Codes::Flat(FlatIndex::for_rows(origin, &slots, table)))
        });
        let slots = std::iter::from_fn(|| self.missing_slots.pop_first()).take(row_count);
        target.insert(&Vec::from_iter(slots), table, pool);
        let is_complete =
            !self.is_building && self.missing_slots.is_empty() && self.later_slots.is_empty();
        match target.get_tree() {
            Some(tree) if is_complete => tree.refresh_central_rows(table),
            Some(tree) => _ = tree.subset.do_deferred_work(create_context(&table, None)),
            None => {}
        }
        is_complete.then(|| Arc::clone(target))
    }
}
