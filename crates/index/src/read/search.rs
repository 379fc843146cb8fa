//! Chooses how to answer a search, and runs it.
//!
//! | Rows that may match | Method |
//! |---|---|
//! | few | score them all |
//! | a small share | search the vector index, which skips rows outside a bitmap |
//! | a large share | search the vector index, and test the attributes of the candidates |

use std::sync::Arc;

use tidegate_core::Timestamp;
use tidegate_filter::Filter;

use super::exact::{ScanInput, scan_exactly};
use super::top_hits::TopHits;
use crate::attribute::{AttributeSnapshot, ManagedAttributeIndex, Selection};
use crate::managed_vector_index::ManagedVectorIndex;
use crate::pipeline::tracked_index::TrackedIndex;
use crate::slot_set::SlotSet;
use crate::vector_index::{IndexQuery, Reranker};

/// Up to this many matching rows, plus [`SCAN_ROWS_PER_HIT`] times `k`, are scored exactly.
const MAX_SCAN_ROWS: usize = 6_000;
const SCAN_ROWS_PER_HIT: usize = 20;
/// Above this share of matching rows, testing candidates is cheaper than building a bitmap.
const MAX_BITMAP_FRACTION: f32 = 0.05;

/// The attribute index at one watermark: its tail, and the runs as they were after the tail was
/// copied.
pub(crate) struct AttributeReader {
    tail: Vec<u32>,
    snapshot: Arc<AttributeSnapshot>,
}

impl AttributeReader {
    pub fn new(index: &TrackedIndex<ManagedAttributeIndex>, watermark: Timestamp) -> Self {
        let tail = index.backlog.copy_tail(watermark);
        Self {
            tail,
            snapshot: index.structure.index.get_snapshot(),
        }
    }

    pub fn select(&self, filter: &Filter) -> Candidates<'_> {
        Candidates {
            selection: self.snapshot.select(filter),
            reader: self,
        }
    }
}

/// A superset of the rows that pass a filter.
pub(crate) struct Candidates<'a> {
    selection: Selection<'a>,
    reader: &'a AttributeReader,
}

impl Candidates<'_> {
    /// Returns an upper bound of the number of candidates.
    pub fn get_max_count(&self) -> usize {
        self.selection
            .get_list_length()
            .saturating_add(self.reader.tail.len())
    }

    fn estimate_fraction(&self) -> f32 {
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

    /// Returns the candidates, some perhaps twice. There must be a bounded number of them.
    fn to_list(&self) -> Vec<u32> {
        let mut slots = Vec::with_capacity(self.get_max_count());
        self.selection
            .visit_lists(&mut |list| slots.extend_from_slice(list));
        slots.extend_from_slice(&self.reader.tail);
        slots
    }
}

/// A vector index at one watermark, and the effort to search it with.
#[derive(Clone, Copy)]
pub(crate) struct VectorReader<'a> {
    pub index: &'a TrackedIndex<ManagedVectorIndex>,
    pub watermark: Timestamp,
    pub effort: f32,
}

impl VectorReader<'_> {
    /// Searches the tail and the main structure.
    pub fn search(
        self,
        allowed_slots: Option<&SlotSet>,
        match_fraction: f32,
        hits: &mut TopHits<'_>,
    ) {
        let mut tail = self.index.backlog.copy_tail(self.watermark);
        if let Some(allowed_slots) = allowed_slots {
            tail.retain(|&slot| allowed_slots.contains(slot));
        }
        hits.rerank(&tail);
        let criteria = hits.criteria;
        let query = IndexQuery {
            vector: criteria.query.get_vector(),
            k: criteria.k + usize::from(criteria.excluded_slot.is_some()),
            effort: self.effort,
            allowed_slots,
            match_fraction,
        };
        self.index.structure.get_index().search(&query, hits);
    }
}

/// Fills `hits` with min(k, matching rows) rows. They are the nearest if `vectors` is absent.
pub(crate) fn run_search(
    vectors: Option<VectorReader<'_>>,
    candidates: Option<Candidates<'_>>,
    hits: &mut TopHits<'_>,
) {
    let max_scan_rows = MAX_SCAN_ROWS + SCAN_ROWS_PER_HIT * hits.criteria.k;
    let mut allowed_slots = None;
    let mut match_fraction = 1.0;
    let mut vectors = vectors;
    if let Some(candidates) = &candidates {
        if candidates.get_max_count() <= max_scan_rows {
            return scan_exactly(ScanInput::Slots(&candidates.to_list()), hits);
        }
        match_fraction = candidates.estimate_fraction();
        if match_fraction <= MAX_BITMAP_FRACTION {
            allowed_slots = candidates.to_slot_set();
        }
        if let Some(match_count) = allowed_slots.as_ref().map(SlotSet::count_slots) {
            match_fraction =
                (match_count as f32 / hits.criteria.table.get_row_count() as f32).min(1.0);
            vectors = vectors.filter(|_| match_count > max_scan_rows);
        }
    }
    if let Some(vectors) = vectors {
        vectors.search(allowed_slots.as_ref(), match_fraction, hits);
        if hits.is_full() {
            return;
        }
    }
    match allowed_slots.or_else(|| candidates?.to_slot_set()) {
        Some(slots) => scan_exactly(ScanInput::Slots(&slots.iter().collect::<Vec<_>>()), hits),
        None => scan_exactly(ScanInput::AllSlots, hits),
    }
}
