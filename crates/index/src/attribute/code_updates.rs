//! Gives runs the [codes](super::codes) that searches demand, and drops the others.

use std::sync::Arc;
use std::time::Instant;

use tidegate_core::CollectionId;
use tidegate_store::{Snapshot, TableView};

use super::codes::{CodeSource, CodedRun};
use super::quantizer::Quantizer;
use super::term::FieldId;
use super::{AttributeIndex, AttributeSnapshot};

/// A collection has at most this many codes for each row, which bounds their memory.
const MAX_CODES_PER_ROW: usize = 4;

/// A table in which every unreleased slot is readable. It lacks rows that are committed later, so it
/// must be pinned after the runs to encode were read.
pub(crate) struct PinnedTable {
    pub snapshot: Snapshot,
    pub collection: CollectionId,
}

impl PinnedTable {
    pub fn get_view(&self) -> Option<TableView<'_>> {
        self.snapshot.get_table(self.collection)
    }
}

impl AttributeSnapshot {
    /// Returns the share of the budget for codes that `field` needs.
    fn compute_code_share(&self, field: FieldId) -> f32 {
        let count = |run: &Arc<CodedRun>| run.find_postings(field).len();
        let code_count: usize = self.runs.iter().map(count).sum();
        code_count as f32 / (MAX_CODES_PER_ROW * self.row_count.max(1)) as f32
    }

    /// Returns the index of the oldest run that lacks the codes of one of `fields`, and that field.
    fn find_missing_codes(
        &self,
        mut fields: impl Iterator<Item = FieldId>,
    ) -> Option<(usize, FieldId)> {
        fields.find_map(|field| {
            let is_missing = |run: &Arc<CodedRun>| run.find_codes(field).is_none();
            Some((self.runs.iter().position(is_missing)?, field))
        })
    }
}

impl AttributeIndex {
    /// Counts a search that can use the codes of `field`, and returns whether that requested them.
    pub(super) fn record_code_use(&self, field: FieldId, snapshot: &AttributeSnapshot) -> bool {
        self.code_demand
            .lock()
            .record_search(field, |field| snapshot.compute_code_share(field))
    }

    pub(super) fn is_code_update_due(&self) -> bool {
        let (demand, snapshot) = (self.code_demand.lock(), self.get_snapshot());
        snapshot.find_missing_codes(demand.iter_fields()).is_some()
            || demand.is_update_due(Instant::now())
    }

    /// Encodes one field of one run, and returns whether any lacked its codes. Only the thread that
    /// compacts may call it.
    pub fn update_codes(&self, pin_table: impl Fn() -> Option<PinnedTable>) -> bool {
        self.update_code_demand(&pin_table);
        let snapshot = self.get_snapshot();
        let missing_codes = snapshot.find_missing_codes(self.code_demand.lock().iter_fields());
        let table = missing_codes.and_then(|_| pin_table());
        let table = table.as_ref().and_then(PinnedTable::get_view);
        let (Some((index, field)), Some(table)) = (missing_codes, table) else {
            return false;
        };
        let quantizer = snapshot
            .quantizer
            .clone()
            .unwrap_or_else(|| Arc::new(Quantizer::new(table)));
        let source = CodeSource {
            quantizer: &quantizer,
            table,
        };
        let run = snapshot.runs[index].add_codes(field, source);
        self.publish_change(|snapshot| {
            snapshot.runs[index] = Arc::new(run);
            snapshot.quantizer = Some(quantizer);
        });
        true
    }

    /// Drops the codes of unused fields, and all codes if the rows have left their centroid.
    fn update_code_demand(&self, pin_table: impl FnOnce() -> Option<PinnedTable>) {
        let (snapshot, now) = (self.get_snapshot(), Instant::now());
        let mut demand = self.code_demand.lock();
        if !demand.is_update_due(now) {
            return;
        }
        demand.update_demand(now, |field| snapshot.compute_code_share(field));
        let mut fields: Vec<_> = demand.iter_fields().collect();
        drop(demand);
        let Some(quantizer) = &snapshot.quantizer else {
            return;
        };
        if pin_table().is_some_and(|table| {
            table
                .get_view()
                .is_some_and(|table| quantizer.is_outdated(table))
        }) {
            fields.clear();
        }
        self.publish_change(|snapshot| {
            for run in &mut snapshot.runs {
                Arc::make_mut(run)
                    .codes
                    .retain(|codes| fields.contains(&codes.field));
            }
            snapshot.quantizer.take_if(|_| fields.is_empty());
        });
    }
}
