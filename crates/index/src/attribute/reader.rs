//! Reads the attribute index at one watermark.

use std::sync::Arc;

use tidegate_core::Timestamp;
use tidegate_filter::Filter;

use super::{AttributeSnapshot, ManagedAttributeIndex, Selection};
use crate::pipeline::tracked_index::TrackedIndex;
use crate::slot_set::SlotSet;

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

    /// Returns the candidates, some perhaps twice. There must be a bounded number of them.
    pub fn to_list(&self) -> Vec<u32> {
        let mut slots = Vec::with_capacity(self.get_max_count());
        self.selection
            .visit_lists(&mut |list| slots.extend_from_slice(list));
        slots.extend_from_slice(&self.reader.tail);
        slots
    }
}
