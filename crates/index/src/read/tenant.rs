//! Searches the [vector indexes of tenants](crate::tenant).
//!
//! A search for one tenant visits only its structure and scores only its rows of the tails. Any other
//! visits the structures of the tenants that its filter lists, or else all.
//!
//! Further conditions are tested before a row is scored: on columns,
//! and on the row's attributes unless the columns are precise.

use std::borrow::Cow;

use rand::prelude::*;
use tidegate_core::preemption::yield_thread;
use tidegate_filter::{Expression, Filter};
use tidegate_store::disk::has_read_ended;
use tidegate_store::{Slot, TableView};

use super::exact::{ScanInput, scan_exactly};
use super::match_count::{get_max_exact_match_count, has_more_matches};
use super::parallel::visit_chunks;
use super::top_hits::{Criteria, TopHits};
use crate::attribute::code_scan::ScanFilter;
use crate::attribute::{AttributeReader, Candidates, ColumnFilter, MIN_PASS_FRACTION};
use crate::calibration::model::SearchRule;
use crate::collection::CollectionIndexes;
use crate::slot_filter::SlotFilter;
use crate::tenant::{
    Codes, FlatIndex, Structure, TenantIndex, TenantRows, TenantTree, retain_tenant_rows,
};
use crate::vector_index::Reranker;

/// Codes would rule out few rows of a smaller flat index.
const MIN_CODED_ROWS_PER_HIT: usize = 3;
/// The matches in a tree are scored exactly up to this many for each square root of its rows. The tree
/// needs more work the smaller their share is.
const SCANNED_MATCH_FACTOR: usize = 6;
/// Their share is estimated from samples of growing length, until those have this many matches.
const MIN_SAMPLED_MATCH_COUNT: usize = 8;
/// A search for all tenants scores the candidates of its filter if they are at most one in this many rows.
const ROWS_PER_SCANNED_CANDIDATE: usize = 32;

/// The conditions of a search other than its tenant. The default has none.
#[derive(Default)]
pub(crate) struct Conditions<'a> {
    filter: Option<(&'a Filter, TableView<'a>)>,
    /// Rows in the tail of the attribute index can fail them.
    columns: Option<ColumnFilter<'a>>,
    are_columns_precise: bool,
    /// The estimated share of all rows that pass.
    pass_fraction: Option<f32>,
}

impl<'a> Conditions<'a> {
    /// `candidates` are those of `filter`. Missing columns are requested.
    fn new(
        filter: &'a Filter,
        candidates: &Candidates<'a>,
        indexes: &CollectionIndexes,
        table: TableView<'a>,
    ) -> Self {
        (indexes.attributes.structure).record_row_tests(candidates, table.get_collection().id);
        Self {
            filter: Some((filter, table)),
            columns: Some(candidates.create_column_filter()),
            are_columns_precise: candidates.create_precise_column_filter().is_some(),
            pass_fraction: Some(candidates.estimate_fraction()),
        }
    }

    /// Tests all conditions, whatever the precision of the columns.
    fn test_exactly(&self, slots: &[Slot], results: &mut [bool]) {
        self.test_columns(slots, results);
        let Some((filter, table)) = self.filter else {
            return;
        };
        let outcome = visit_chunks(slots.len(), Some(filter), |range| {
            let (slots, results) = (&slots[range.clone()], &mut results[range]);
            let passed = slots.iter().zip(&*results).filter(|pair| *pair.1);
            let matches = table.read_matching_rows(passed.map(|pair| *pair.0), Some(filter));
            let matches = Vec::from_iter(matches.map(|(slot, _)| slot));
            let mut matches = matches.iter().peekable();
            for (slot, result) in slots.iter().zip(results) {
                *result = *result && matches.next_if_eq(&slot).is_some();
            }
        });
        if outcome.is_err() {
            results.fill(false);
        }
    }

    fn test_columns(&self, slots: &[Slot], results: &mut [bool]) {
        (self.columns.as_ref()).inspect(|columns| columns.test_slots(slots, results));
    }

    fn retain_by_columns(&self, slots: &mut Vec<Slot>) {
        (self.columns.as_ref()).inspect(|columns| columns.retain_slots(slots));
    }

    /// Scores the `slots` that can pass.
    fn scan_rows(&self, mut slots: Vec<Slot>, hits: &mut TopHits<'_>) {
        self.retain_slots(&mut slots);
        scan_exactly(ScanInput::Slots(&slots), hits);
    }

    /// Estimates the share of the rows of `tree` that pass, or returns `None` if it is below `min_fraction`.
    fn estimate_fraction(&self, tree: &TenantTree, min_fraction: f32) -> Option<f32> {
        if self.filter.is_none() {
            return Some(1.0);
        }
        // A repeated search gets the same plan.
        let rng = &mut SmallRng::seed_from_u64(0);
        let (mut length, mut match_count) = (0, 0);
        while match_count < MIN_SAMPLED_MATCH_COUNT {
            if length as f32 * min_fraction >= MIN_SAMPLED_MATCH_COUNT as f32 {
                return None;
            }
            let added_length = length.max(2 * MIN_SAMPLED_MATCH_COUNT);
            let slots = tree.sample_slots(added_length, rng);
            let mut results = vec![true; slots.len()];
            self.test_exactly(&slots, &mut results);
            match_count += results.iter().filter(|&&result| result).count();
            length += added_length;
        }
        // A share of 1 would mark the search as unfiltered.
        let fraction = match_count.min(length) as f32 / (length + 1) as f32;
        (fraction >= min_fraction).then_some(fraction)
    }
}

impl SlotFilter for Conditions<'_> {
    fn test_slots(&self, slots: &[Slot], results: &mut [bool]) {
        // Tokenizing a row costs more than scoring it, after which few rows need the test.
        let is_costly = self.filter.is_some_and(|(filter, _)| filter.has_match());
        match self.are_columns_precise || is_costly {
            true => self.test_columns(slots, results),
            false => self.test_exactly(slots, results),
        }
    }
}

impl ScanFilter for &Conditions<'_> {
    fn get_pass_fraction(&self) -> f32 {
        self.pass_fraction.unwrap_or(1.0).max(MIN_PASS_FRACTION)
    }

    fn submit(&mut self, slots: &mut Vec<Slot>, reranker: &mut dyn Reranker) {
        reranker.rerank(slots);
    }
}

impl SlotFilter for &Conditions<'_> {
    fn test_slots(&self, slots: &[Slot], results: &mut [bool]) {
        (**self).test_slots(slots, results);
    }
}

/// Submits the rows of `flat` that can be hits. Returns whether their codes chose them.
pub(crate) fn scan_flat_index(
    flat: &FlatIndex,
    margin_factor: f32,
    mut conditions: &Conditions<'_>,
    hits: &mut TopHits<'_>,
) -> bool {
    let is_scanned = flat.get_row_count() > MIN_CODED_ROWS_PER_HIT * hits.criteria.k
        && flat.scan_codes(margin_factor, &mut conditions, hits);
    if !is_scanned {
        conditions.scan_rows(flat.list_slots(), hits);
    }
    is_scanned
}

/// A search of a collection with tenants.
pub(crate) struct TenantSearch<'a> {
    pub indexes: &'a CollectionIndexes,
    pub tenants: &'a TenantIndex,
    /// Whether the vector index covers the watermark, and the search need not be exact.
    pub is_approximate: bool,
    /// Whether the attribute index covers the watermark.
    pub has_attributes: bool,
}

impl TenantSearch<'_> {
    /// Fills `hits` with min(k, matching rows) rows, unless it returns `false`. That leaves an exact scan of
    /// all tenants to the caller.
    pub fn run(&self, hits: &mut TopHits<'_>) -> bool {
        let Criteria { table, filter, .. } = hits.criteria;
        if filter.is_some() && !self.has_attributes {
            return false;
        }
        let Some((filter, name)) = filter.zip(find_tenant(filter, table)) else {
            return self.is_approximate && self.search_several_tenants(hits);
        };
        if self.is_approximate && is_single_condition(filter) {
            self.search_tenant(&name, &Conditions::default(), hits);
            return true;
        }
        let mut reader = self.indexes.read_attributes(table.get_timestamp());
        reader.retain_tail(|slots| retain_tenant_rows(slots, &name, table));
        let attribute = table.get_collection().tenant_attribute.as_deref();
        let parts = attribute.and_then(|attribute| filter.split_tenant_equality(attribute));
        let (_, remainder) = parts.expect("the filter selects a tenant");
        let conditions = match remainder.is_empty() {
            true => Conditions::default(),
            false => {
                let others = reader.select_without_text(&remainder);
                Conditions::new(&remainder, &others, self.indexes, table)
            }
        };
        let candidates = reader.select(filter);
        if self.is_approximate && has_many_matches(&candidates, hits) {
            self.search_tenant(&name, &conditions, hits);
        } else {
            let Some(slots) = candidates.to_distinct_slots() else {
                return false;
            };
            let mut slots = Vec::from_iter(slots.iter());
            // The shortest list can be that of another condition.
            if !remainder.is_empty() {
                conditions.retain_by_columns(&mut slots);
                retain_tenant_rows(&mut slots, &name, table);
            }
            conditions.scan_rows(slots, hits);
        }
        if !remainder.is_empty() {
            hits.rerank(reader.get_tail());
        }
        true
    }

    /// Returns the rule of the trees, or `None` if they must be scanned exactly.
    pub fn get_rule(&self) -> Option<SearchRule> {
        let calibration = &self.indexes.vectors.structure.calibration;
        calibration.get_rule(self.tenants.get_tree_row_count(), false)
    }

    fn search_tenant(&self, name: &str, conditions: &Conditions<'_>, hits: &mut TopHits<'_>) {
        let table = hits.criteria.table;
        let mut tail = self
            .indexes
            .vectors
            .backlog
            .copy_tail(table.get_timestamp());
        match self.tenants.find_rows(name) {
            Some(TenantRows::List(slots)) => conditions.scan_rows(Vec::from_iter(slots), hits),
            Some(TenantRows::Coded(structure)) => {
                self.search_structure(&structure, conditions, true, hits);
            }
            None => {}
        }
        retain_tenant_rows(&mut tail, name, table);
        hits.rerank(&tail);
    }

    /// Returns `false` if the filter has so few candidates that an exact scan is cheaper.
    fn search_several_tenants(&self, hits: &mut TopHits<'_>) -> bool {
        let Criteria { table, filter, .. } = hits.criteria;
        let reader = filter.map(|_| self.indexes.read_attributes(table.get_timestamp()));
        let attribute = table.get_collection().tenant_attribute.as_deref();
        let names = (filter.zip(attribute)).and_then(|(filter, name)| filter.list_tenants(name));
        let mut conditions = Conditions::default();
        if let Some((filter, reader)) = filter.zip(reader.as_ref()) {
            let candidates = reader.select(filter);
            conditions = Conditions::new(filter, &candidates, self.indexes, table);
            let max_length = table.get_row_count() / ROWS_PER_SCANNED_CANDIDATE;
            if names.is_none() && candidates.get_list_length() <= max_length
                || !has_many_matches(&candidates, hits)
            {
                return false;
            }
        }
        let tail = self
            .indexes
            .vectors
            .backlog
            .copy_tail(table.get_timestamp());
        let (mut structures, uncoded_slots) = self.tenants.list_rows(names.as_deref());
        // Trees come first, because only the other structures gain from a distance bound.
        structures.sort_by_key(|structure| structure.get_tree().is_none());
        for structure in structures {
            if has_read_ended() || yield_thread().is_err() {
                return true;
            }
            if structure.get_tree().is_some() {
                // Under a shared bound, the misses that the rule allows would add up over the trees.
                let mut tree_hits = hits.create_empty();
                self.search_structure(&structure, &conditions, false, &mut tree_hits);
                hits.merge(tree_hits);
            } else {
                self.search_structure(&structure, &conditions, false, hits);
            }
        }
        conditions.scan_rows(uncoded_slots, hits);
        hits.rerank(&tail);
        hits.rerank(reader.as_ref().map_or(&[], AttributeReader::get_tail));
        true
    }

    /// Submits the rows of `structure` that can be hits. With `is_sampled`, the calibrator may repeat that.
    fn search_structure(
        &self,
        structure: &Structure,
        conditions: &Conditions<'_>,
        is_sampled: bool,
        hits: &mut TopHits<'_>,
    ) {
        let managed = &self.indexes.vectors.structure;
        let tree = match &structure.codes {
            Codes::Tree(tree) => tree,
            Codes::Flat(flat) => {
                let margin_factor = managed.code_scans.get_margin_factor();
                if scan_flat_index(flat, margin_factor, conditions, hits) && is_sampled {
                    managed.code_scans.offer_search(hits);
                }
                return;
            }
        };
        managed.calibration.record_search();
        let (row_count, k) = (tree.get_row_count(), hits.criteria.k);
        let max_exact_count =
            SCANNED_MATCH_FACTOR * row_count.isqrt() + get_max_exact_match_count(k);
        let min_fraction = max_exact_count as f32 / row_count as f32;
        if let Some(fraction) = conditions.estimate_fraction(tree, min_fraction) {
            if is_sampled {
                managed.calibration.offer_search(hits, fraction);
            }
            if let Some(rule) = self.get_rule() {
                let allowed_slots = conditions.filter.map(|_| conditions as &dyn SlotFilter);
                let rule = &mut rule.for_search(hits.get_objective(), k, fraction < 1.0);
                tree.search((allowed_slots, fraction), rule, hits);
                if hits.is_complete() {
                    return;
                }
            }
        }
        conditions.scan_rows(tree.list_slots(), hits);
    }
}

/// Returns the name of the one tenant of `table` that `filter` selects.
pub(crate) fn find_tenant<'a>(
    filter: Option<&'a Filter>,
    table: TableView<'_>,
) -> Option<Cow<'a, str>> {
    filter?.find_tenant(table.get_collection().tenant_attribute.as_deref()?)
}

fn is_single_condition(filter: &Filter) -> bool {
    matches!(filter.get_expression(), Expression::Attribute { .. })
}

/// Returns whether the filter of `hits`, which selects `candidates`, has too many matches to score them all.
fn has_many_matches(candidates: &Candidates<'_>, hits: &TopHits<'_>) -> bool {
    let Criteria {
        table, filter, k, ..
    } = hits.criteria;
    let limit = get_max_exact_match_count(k);
    candidates.get_list_length() > limit
        && filter.is_some_and(|filter| has_more_matches(table, filter, candidates, limit))
}
