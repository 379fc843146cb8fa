//! Gives runs the [codes](super::codes) that searches demand, and drops the others.

use std::sync::Arc;
use std::time::Instant;

use rayon::ThreadPool;
use tidegate_core::CollectionId;
use tidegate_scheduler::WorkClass;
use tidegate_store::disk::{DamageHandling, set_damage_handling};
use tidegate_store::{Snapshot, TableView};

use super::codes::{CodeSource, CodedRun};
use super::quantizer::Quantizer;
use super::term::FieldId;
use super::{AttributeIndex, AttributeSnapshot, Batch};

/// A collection has at most this many codes for each row, which bounds their memory.
const MAX_CODES_PER_ROW: usize = 4;
/// Each thread that is started to encode a run has at least this many rows.
const MIN_ROWS_PER_THREAD: usize = 2_048;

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

    /// Returns the index of the oldest run that lacks the codes of one of `fields`.
    pub(super) fn find_uncoded_run(&self, fields: &[FieldId]) -> Option<usize> {
        let is_uncoded =
            |run: &Arc<CodedRun>| fields.iter().any(|&field| run.find_codes(field).is_none());
        self.runs.iter().position(is_uncoded)
    }
}

impl AttributeIndex {
    /// Counts a search that can use the codes of `field`, and returns whether that requested them.
    pub(super) fn record_code_use(&self, field: FieldId, snapshot: &AttributeSnapshot) -> bool {
        let get_budget_share = |field| snapshot.compute_code_share(field);
        let is_requested = (self.code_demand.lock()).record_search(field, get_budget_share);
        if is_requested {
            self.advance_revision();
        }
        is_requested
    }

    /// Returns the fields that should have codes.
    pub(super) fn list_code_fields(&self) -> Vec<FieldId> {
        self.code_demand.lock().iter_fields().collect()
    }

    /// Returns whether some run has yet to get codes that searches have demanded.
    pub fn has_uncoded_run(&self) -> bool {
        let fields = self.list_code_fields();
        self.published.load().find_uncoded_run(&fields).is_some()
    }

    pub(super) fn is_code_update_due(&self) -> bool {
        self.has_uncoded_run() || self.code_demand.lock().is_update_due(Instant::now())
    }

    /// Gives `batch` the codes that searches demand. So an index has them for all rows by the time
    /// that it has caught up. `table` must hold the rows.
    pub fn encode_batch(
        &self,
        batch: &mut Batch,
        table: TableView<'_>,
        thread_pool: Option<&ThreadPool>,
    ) {
        batch.quantizer = self.published.load().quantizer.clone();
        if let Some(quantizer) = &batch.quantizer {
            let source = CodeSource {
                quantizer,
                table,
                thread_pool,
            };
            batch.run = batch.run.add_codes(&self.list_code_fields(), source);
        }
    }

    /// Encodes one run on up to `thread_count` threads, and returns whether any lacked codes. Only the
    /// thread that compacts may call it.
    pub fn update_codes(
        &self,
        pin_table: impl Fn() -> Option<PinnedTable>,
        thread_count: usize,
    ) -> bool {
        self.update_code_demand(&pin_table);
        let (snapshot, fields) = (self.get_snapshot(), self.list_code_fields());
        let index = snapshot.find_uncoded_run(&fields);
        let table = index.and_then(|_| pin_table());
        let (Some(index), Some(table)) = (index, table.as_ref().and_then(PinnedTable::get_view))
        else {
            return false;
        };
        let quantizer = snapshot.quantizer.clone().unwrap_or_else(|| {
            let quantizer = Arc::new(Quantizer::new(table));
            self.publish_change(|snapshot| snapshot.quantizer = Some(Arc::clone(&quantizer)));
            quantizer
        });
        let row_count = self.run_states.lock()[index].row_count;
        let thread_pool = start_thread_pool(thread_count.min(row_count / MIN_ROWS_PER_THREAD));
        let source = CodeSource {
            quantizer: &quantizer,
            table,
            thread_pool: thread_pool.as_ref(),
        };
        let run = snapshot.runs[index].add_codes(&fields, source);
        self.publish_change(|snapshot| snapshot.runs[index] = Arc::new(run));
        if self.get_snapshot().find_uncoded_run(&fields).is_none() {
            self.advance_revision();
        }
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
        let mut all_codes = snapshot.runs.iter().flat_map(|run| &run.codes);
        let drops_codes = all_codes.any(|codes| !fields.contains(&codes.field));
        self.publish_change(|snapshot| {
            for run in &mut snapshot.runs {
                Arc::make_mut(run)
                    .codes
                    .retain(|codes| fields.contains(&codes.field));
            }
            snapshot.quantizer.take_if(|_| fields.is_empty());
        });
        if drops_codes {
            self.advance_revision();
        }
    }
}

/// Returns `None` if the calling thread should do the work. The indexer's pool does not suit it,
/// because the tails would fill while a large run occupies that.
fn start_thread_pool(thread_count: usize) -> Option<ThreadPool> {
    if thread_count < 2 {
        return None;
    }
    // The searches that score every match meanwhile must not outrank the work that ends that.
    let thread_pool =
        (WorkClass::Interactive.build_thread_pool("index-encode", thread_count)).ok()?;
    thread_pool.broadcast(|_| set_damage_handling(DamageHandling::RecordedSubstitute));
    Some(thread_pool)
}
