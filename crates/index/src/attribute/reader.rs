//! Reads the attribute index at one watermark.

use std::borrow::Cow;
use std::slice;
use std::sync::Arc;

use smallvec::SmallVec;
use tidegate_core::Timestamp;
use tidegate_filter::Filter;
use tidegate_store::Slot;

use super::code_scan::scan_codes;
use super::column_filter::ColumnFilter;
use super::conjunction::ConjunctionFilter;
use super::selection::Postings;
use super::selector::TextSource;
use super::{AttributeIndex, AttributeSnapshot, ManagedAttributeIndex, Selection};
use crate::pipeline::tracked_index::TrackedIndex;
use crate::slot_set::{DistinctSlots, SlotSet};
use crate::text::ManagedTextIndex;
use crate::vector_index::Reranker;

/// A scan of codes typically scores this many rows exactly for each hit.
pub(crate) const SCORED_ROWS_PER_HIT: usize = 12;
/// Sorting a slot costs as much as clearing and reading this many bits of a bitmap.
const ROWS_PER_SORTED_SLOT: usize = 256;
/// Columns are precise if they pass at most this many rows for each candidate.
const MAX_COLUMN_SURPLUS: f32 = 1.5;

/// The attribute index at one watermark: its tail, and the runs as they were after the tail was
/// copied.
pub(crate) struct AttributeReader {
    tail: Vec<Slot>,
    snapshot: Arc<AttributeSnapshot>,
    text: Option<TextSource>,
}

impl AttributeReader {
    pub fn new(index: &TrackedIndex<ManagedAttributeIndex>, watermark: Timestamp) -> Self {
        let tail = index.backlog.copy_tail(watermark);
        Self {
            tail,
            snapshot: index.structure.index.get_snapshot(),
            text: None,
        }
    }

    /// Covers every live row that the index has received, however long its backlog. Returns `None`
    /// until it holds the rows that preceded the backlog.
    pub fn open_latest(index: &TrackedIndex<ManagedAttributeIndex>) -> Option<Self> {
        (index.backlog.get_floor() != Timestamp::MAX).then(|| Self::new(index, Timestamp::MAX))
    }

    /// Looks `$match` conditions up in the text index of the collection, if it has one.
    pub fn with_text(
        mut self,
        index: Option<Arc<TrackedIndex<ManagedTextIndex>>>,
        watermark: Timestamp,
    ) -> Self {
        self.text = index.map(|index| TextSource {
            index,
            watermark,
            max_cost_rows: usize::MAX,
        });
        self
    }

    /// Skips each lookup in the text index that would cost more than testing `row_count` rows.
    pub fn limit_text_lookups(mut self, row_count: usize) -> Self {
        if let Some(text) = &mut self.text {
            text.max_cost_rows = row_count;
        }
        self
    }

    /// Returns the rows that the runs and columns may lack.
    pub fn get_tail(&self) -> &[Slot] {
        &self.tail
    }

    /// Lets `retain` drop rows of the tail that no later selection needs.
    pub fn retain_tail(&mut self, retain: impl FnOnce(&mut Vec<Slot>)) {
        retain(&mut self.tail);
    }

    /// Returns a superset of all rows, some perhaps twice.
    pub fn list_slots(&self) -> Vec<Slot> {
        let mut slots = self.tail.clone();
        for coded_run in &self.snapshot.runs {
            slots.extend_from_slice(Postings::from_rows(&coded_run.run).get_slots());
        }
        slots
    }

    pub fn select(&self, filter: &Filter) -> Candidates<'_> {
        let text = self.text.as_ref();
        let tenant = text
            .filter(|_| filter.has_match())
            .and_then(|text| text.index.structure.find_tenant(Some(filter)));
        Candidates {
            selection: self
                .snapshot
                .create_selector()
                .with_text(text, tenant.map(Cow::into_owned))
                .select(filter.get_expression(), false),
            reader: self,
        }
    }

    /// Like [`select`](Self::select), but every row is a candidate for a `$match` condition.
    pub fn select_without_text(&self, filter: &Filter) -> Candidates<'_> {
        Candidates {
            selection: self.snapshot.select(filter),
            reader: self,
        }
    }

    /// Returns a superset of the rows that fail `filter`.
    pub fn select_failures(&self, filter: &Filter) -> Candidates<'_> {
        Candidates {
            selection: self
                .snapshot
                .create_selector()
                .select(filter.get_expression(), true),
            reader: self,
        }
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct CodeScanSize {
    pub code_bytes: usize,
    /// These rows are scored exactly.
    pub uncoded_row_count: usize,
}

/// A superset of the rows that pass a filter.
pub(crate) struct Candidates<'a> {
    selection: Selection<'a>,
    reader: &'a AttributeReader,
}

impl<'a> Candidates<'a> {
    /// Returns an upper bound of the number of candidates.
    pub fn get_max_count(&self) -> usize {
        self.selection
            .get_list_length()
            .saturating_add(self.reader.tail.len())
    }

    /// Returns that bound without the tail.
    pub fn get_list_length(&self) -> usize {
        self.selection.get_list_length()
    }

    /// Returns the most times that one row can count in that bound.
    pub fn count_max_repeats(&self) -> usize {
        self.selection.count_max_repeats()
    }

    /// Estimates the share of all rows that are candidates.
    pub fn estimate_fraction(&self) -> f32 {
        self.selection
            .estimate_fraction(self.reader.snapshot.get_row_count())
    }

    /// Returns the candidates, unless the index cannot exclude any row.
    pub fn to_slot_set(&self) -> Option<SlotSet> {
        (!matches!(self.selection, Selection::All)).then(|| {
            let mut slots = SlotSet::default();
            self.selection.collect_into(&mut slots);
            slots.extend(self.reader.tail.iter().copied());
            slots
        })
    }

    /// Like [`to_slot_set`](Self::to_slot_set), at a cost that follows the number of candidates.
    pub fn to_distinct_slots(&self) -> Option<DistinctSlots> {
        if self.get_list_length() > self.reader.snapshot.row_count / ROWS_PER_SORTED_SLOT {
            return self.to_slot_set().map(DistinctSlots::Dense);
        }
        let mut slots = self.to_list();
        slots.sort_unstable();
        slots.dedup();
        Some(DistinctSlots::Sparse(slots))
    }

    /// Returns the candidates, some perhaps twice. There must be a bounded number of them.
    pub fn to_list(&self) -> Vec<Slot> {
        let mut slots = Vec::with_capacity(self.get_max_count());
        self.selection
            .visit_lists(&mut |list| slots.extend_from_slice(list.get_slots()));
        self.create_conjunction_filter().retain(&mut slots);
        slots.extend_from_slice(&self.reader.tail);
        slots
    }

    /// Returns up to `count` evenly spaced candidates, or none if the index cannot exclude any row.
    pub fn sample_slots(&self, count: usize) -> Vec<Slot> {
        let mut slots = Vec::with_capacity(count);
        if !matches!(self.selection, Selection::All) {
            let step = self.get_list_length().div_ceil(count).max(1);
            let mut offset = step / 2;
            self.selection.visit_lists(&mut |list| {
                while let Some(&slot) = list.get_slots().get(offset) {
                    slots.push(slot);
                    offset += step;
                }
                offset -= list.range.len();
            });
        }
        slots
    }

    /// Returns the size of what [`scan_codes`](Self::scan_codes) reads, or `None` if the index
    /// cannot exclude any row, or if nearly all codes would be those of excluded rows.
    pub fn measure_code_scan(&self) -> Option<CodeScanSize> {
        let quantizer = self.reader.snapshot.quantizer.as_ref();
        let entry_bytes = quantizer.map_or(0, |quantizer| quantizer.get_entry_bytes());
        let can_scan =
            !matches!(self.selection, Selection::All) && !self.selection.has_selective_exclusion();
        can_scan.then(|| {
            let mut size = CodeScanSize::default();
            self.selection.visit_lists(&mut |list| match list.codes {
                Some(_) => size.code_bytes += list.range.len() * entry_bytes,
                None => size.uncoded_row_count += list.range.len(),
            });
            size
        })
    }

    /// Submits the candidates that can be among the `k` nearest to `vector`, judging by their codes.
    /// There must be a bounded number of candidates. `margin_factor` multiplies the codes' error margin.
    pub fn scan_codes(
        &self,
        vector: &[f32],
        k: usize,
        margin_factor: f32,
        reranker: &mut dyn Reranker,
    ) {
        let quantizer = self.reader.snapshot.quantizer.as_ref();
        let Some(query) =
            quantizer.and_then(|quantizer| quantizer.prepare_query(vector, margin_factor))
        else {
            return reranker.rerank(&self.to_list());
        };
        let mut lists = Vec::new();
        self.selection
            .visit_lists(&mut |list| lists.push(list.clone()));
        let mut filter = self.create_conjunction_filter();
        filter.expect_matches(SCORED_ROWS_PER_HIT * k, self.get_list_length());
        scan_codes(&lists, (query, k), &mut filter, reranker);
        // With the final distance bound, few rows of the tail need their attributes parsed.
        reranker.rerank(&self.reader.tail);
    }

    /// Returns a filter that passes the candidates outside the [tail](AttributeReader::get_tail).
    pub fn create_column_filter(&self) -> ColumnFilter<'a> {
        ColumnFilter::new(slice::from_ref(&self.selection))
    }

    /// Returns that filter if it rejects nearly all other rows.
    pub fn create_precise_column_filter(&self) -> Option<ColumnFilter<'a>> {
        let max_fraction = MAX_COLUMN_SURPLUS * self.estimate_fraction();
        Some(self.create_column_filter())
            .filter(|columns| !columns.is_empty() && columns.estimate_fraction() <= max_fraction)
    }

    /// Counts a search for the column of each field, and returns whether that requested any.
    pub(super) fn record_row_tests(&self, index: &AttributeIndex) -> bool {
        index.record_column_use(slice::from_ref(&self.selection))
    }

    /// Counts a search for each field whose codes it scans and for the columns of the other
    /// conditions, and returns whether that requested any.
    pub(super) fn record_code_scan(&self, index: &AttributeIndex) -> bool {
        let mut fields = SmallVec::<[_; 4]>::new();
        self.selection.visit_lists(&mut |list| {
            fields.extend(list.field.filter(|field| !fields.contains(field)));
        });
        let is_requested = index.record_column_use(self.selection.get_other_conditions());
        fields
            .into_iter()
            .fold(is_requested, |is_requested, field| {
                index.record_code_use(field, &self.reader.snapshot) | is_requested
            })
    }

    /// Keeps the codes and the columns that a search for the candidates could use.
    pub(super) fn retain_structures(&self, index: &AttributeIndex) {
        if !matches!(self.selection, Selection::All) {
            self.selection.visit_lists(&mut |list| {
                (list.field).inspect(|&field| index.code_demand.lock().retain_field(field));
            });
        }
        (self.selection)
            .visit_scalar_fields(&mut |field| index.column_demand.lock().retain_field(field));
    }

    fn create_conjunction_filter(&self) -> ConjunctionFilter<'_> {
        ConjunctionFilter::new(
            self.selection.get_other_conditions(),
            self.reader.snapshot.row_count,
        )
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use tidegate_core::command::{Operation, Upsert, Write};
    use tidegate_core::{CollectionSettings, Command, Metric};
    use tidegate_kernels::ExactQuery;
    use tidegate_store::Store;

    use super::*;
    use crate::attribute::PinnedTable;
    use crate::read::top_hits::{Criteria, TopHits};

    /// Returns the recall of code scans, which the planner cannot replace by exact scans here.
    fn measure_code_scan_recall(metric: Metric, row_scale: f32, query_scale: f32) -> f64 {
        let (dimension, k, query_count) = (32, 10, 100);
        let mut rng = StdRng::seed_from_u64(1);
        let mut draw_vector = |scale: f32| {
            Vec::from_iter((0..dimension).map(|_| scale * rng.random_range(-1.0..1.0)))
        };
        let rows = Vec::from_iter((0..6_000).map(|row| {
            let attributes = format!(r#"{{"group":{}}}"#, row % 4);
            (row.to_string(), draw_vector(row_scale), attributes)
        }));
        let upserts = rows.iter().map(|row| Upsert::new(&row.0, &row.1, &row.2));
        let commands = [
            Operation::from_settings(CollectionSettings::new(dimension, metric)),
            Operation::from_write(Write {
                upserts: upserts.collect(),
                ..Write::default()
            }),
        ]
        .map(|operation| {
            Command {
                request_id: None,
                collection: "rows",
                operation,
            }
            .encode()
        });
        let (store, mut writer) = Store::open_in_memory();
        writer.apply_batch(Timestamp(1), &commands);
        let snapshot = store.pin_latest();
        let table = snapshot.find_table("rows").unwrap();

        let index = AttributeIndex::default();
        let attributes = table
            .read_rows(table.scan_slots())
            .map(|(slot, row)| (slot, row.attributes.get_elided()));
        index.insert(index.build_batch(attributes), (Timestamp(1), 0));
        let open_reader = || AttributeReader {
            tail: Vec::new(),
            snapshot: index.get_snapshot(),
            text: None,
        };
        let filter = Filter::parse(r#"{"group":0}"#).unwrap();
        assert!((0..100).any(|_| open_reader().select(&filter).record_code_scan(&index)));
        let pin_table = || {
            Some(PinnedTable {
                snapshot: store.pin_latest(),
                collection: table.get_collection().id,
            })
        };
        assert!(index.update_codes(pin_table, 2));
        let reader = open_reader();
        let candidates = reader.select(&filter);
        assert_eq!(candidates.measure_code_scan().unwrap().uncoded_row_count, 0);

        let found_counts = (0..query_count).map(|_| {
            let query = &ExactQuery::new(metric, &draw_vector(query_scale));
            let criteria = Criteria {
                table,
                query,
                k,
                filter: Some(&filter),
                excluded_slot: None,
            };
            let [mut expected, mut actual] = [criteria; 2].map(TopHits::new);
            expected.rerank(&candidates.to_list());
            candidates.scan_codes(query.get_vector(), k, 1.0, &mut actual);
            let [expected, actual] = [expected, actual].map(TopHits::into_neighbors);
            actual.iter().filter(|hit| expected.contains(hit)).count()
        });
        found_counts.sum::<usize>() as f64 / (k * query_count) as f64
    }

    #[test]
    fn a_code_scan_keeps_the_recall_if_squared_norms_underflow() {
        for case @ (metric, row_scale, query_scale) in [
            (Metric::Dot, 1e-25, 1.0),
            (Metric::Dot, 1.0, 1e-25),
            (Metric::L2, 1e-25, 1e-25),
        ] {
            let recall = measure_code_scan_recall(metric, row_scale, query_scale);
            assert!(recall >= 0.95, "{case:?}: recall {recall}");
        }
    }
}
