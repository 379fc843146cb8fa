//! Connects an [`AttributeIndex`] to the pipeline and the compactor.

use std::io;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use rayon::ThreadPool;
use rayon::prelude::*;
use tidegate_core::{CollectionId, Timestamp};
use tidegate_store::{Slot, TableView};

use super::field_review::FieldReview;
use super::image::RunNumbers;
use super::{AttributeIndex, Candidates, RowPosition};
use crate::checkpoint::parts::{ImageReader, ImageWriter};
use crate::context::EngineContext;
use crate::image::{ImageSink, Part};
use crate::pipeline::tracked_index::DerivedIndex;
use crate::slot_set::SlotSet;

/// The rows that one thread sorts into a run. Their terms fit its cache.
const CHUNK_ROWS: usize = 4_096;
/// In the position of a row that precedes the change stream and was not loaded.
const BUILT_ROW_TIMESTAMP: Timestamp = Timestamp(1);

pub(crate) struct ManagedAttributeIndex {
    pub index: AttributeIndex,
    context: Arc<EngineContext>,
    start_timestamp: OnceLock<Timestamp>,
    loaded_runs: OnceLock<RunNumbers>,
    review: FieldReview,
}

impl ManagedAttributeIndex {
    pub fn new(context: &Arc<EngineContext>) -> Self {
        Self {
            index: AttributeIndex {
                max_merge_bytes: context.options.max_merge_bytes,
                ..AttributeIndex::default()
            },
            context: Arc::clone(context),
            start_timestamp: OnceLock::new(),
            loaded_runs: OnceLock::new(),
            review: FieldReview::default(),
        }
    }

    /// Returns whether a new index would take names that this one refuses.
    pub fn is_rebuild_due(&self) -> bool {
        self.review.is_rebuild_due()
    }

    /// Decides [`is_rebuild_due`](Self::is_rebuild_due) again if that is due.
    pub fn review_fields(&self) {
        self.review.review_fields(&self.index);
        if self.is_rebuild_due() {
            self.context.indexer_signal.wake();
        }
    }

    /// Counts a search that scans the codes of `candidates`, or would if they had any.
    pub fn record_code_scan(&self, candidates: &Candidates<'_>, collection: CollectionId) {
        if candidates.record_code_scan(&self.index) {
            self.context.request_compaction(collection);
        }
    }

    /// Counts a search that tests single rows against `candidates`.
    pub fn record_row_tests(&self, candidates: &Candidates<'_>, collection: CollectionId) {
        if candidates.record_row_tests(&self.index) {
            self.context.request_compaction(collection);
        }
    }

    /// Keeps the codes and the columns for `candidates` while a partial index answers their searches.
    /// That index is not saved, so they answer after a restart.
    pub fn retain_structures(&self, candidates: &Candidates<'_>) {
        candidates.retain_structures(&self.index);
    }

    /// Loaded rows come first, by run. The others from before the change stream are inserted by slot,
    /// and later ones by commit timestamp.
    fn get_position(&self, slot: Slot, table: TableView<'_>) -> RowPosition {
        let lifetime = table
            .get_lifetime(slot)
            .expect("an indexed slot is retained");
        if Some(&lifetime.commit_timestamp) > self.start_timestamp.get() {
            return (lifetime.commit_timestamp, 0);
        }
        let run_number = self
            .loaded_runs
            .get()
            .and_then(|runs| runs.get(slot.to_index()));
        match run_number.map_or(0, |number| number.load(Ordering::Relaxed)) {
            0 => (BUILT_ROW_TIMESTAMP, slot.0),
            number => get_loaded_position(number),
        }
    }
}

fn get_loaded_position(run_number: u16) -> RowPosition {
    (Timestamp::ZERO, run_number.into())
}

impl DerivedIndex for ManagedAttributeIndex {
    fn get_name(&self) -> &'static str {
        "attributes"
    }

    fn set_start_timestamp(&self, start_timestamp: Timestamp) {
        self.start_timestamp.get_or_init(|| start_timestamp);
    }

    fn load(&self, image: &ImageReader<'_>, thread_pool: &ThreadPool) -> io::Result<SlotSet> {
        let runs = (self.index).load_image(image, thread_pool, get_loaded_position);
        if !self.index.list_code_fields().is_empty() {
            self.context.cache_vectors(image.table, thread_pool);
        }
        let runs = runs?;
        self.index.debug_assert_matches_rows(image.table);
        let slots = (0..).map(Slot).zip(self.loaded_runs.get_or_init(|| runs));
        let loaded = slots.filter(|(_, number)| number.load(Ordering::Relaxed) != 0);
        self.context
            .request_compaction(image.table.get_collection().id);
        Ok(loaded.map(|(slot, _)| slot).collect())
    }

    fn save(&self, image: &mut ImageWriter<'_>) -> io::Result<()> {
        let table = image.get_table();
        self.index.debug_assert_matches_rows(table);
        let min_position = image
            .get_unsaved_slots()
            .map_or(RowPosition::default(), |slots| {
                let slots = slots.iter().filter(|&slot| table.is_visible(slot));
                let positions = slots.map(|slot| self.get_position(slot, table));
                positions.min().unwrap_or((Timestamp::MAX, 0))
            });
        self.index.save_image(image, min_position)
    }

    fn is_state_outdated(&self, state: &[u8], table: TableView<'_>) -> bool {
        AttributeIndex::has_outdated_centroid(state, table)
    }

    fn get_revision(&self) -> usize {
        self.index.revision.load(Ordering::Acquire)
    }

    fn erase_rows(&self, part: Part) -> Option<Part> {
        AttributeIndex::erase_rows(part)
    }

    fn insert(&self, mut slots: &[Slot], table: TableView<'_>, thread_pool: Option<&ThreadPool>) {
        debug_assert!(slots.is_sorted_by_key(|&slot| self.get_position(slot, table)));
        let (mut chunks, start_time) = (Vec::new(), Instant::now());
        while !slots.is_empty() {
            // Rows with one position must share a run.
            let last_index = slots.len().min(CHUNK_ROWS) - 1;
            let last_position = self.get_position(slots[last_index], table);
            let length = last_index
                + slots[last_index..]
                    .partition_point(|&slot| self.get_position(slot, table) == last_position);
            chunks.push((&slots[..length], last_position));
            slots = &slots[length..];
        }
        let build_batch = |&(slots, last_position): &(&[Slot], RowPosition)| {
            let rows = table
                .read_rows(slots.iter().copied())
                .map(|(slot, row)| (slot, row.attributes.get_elided()));
            let mut batch = self.index.build_batch(rows);
            self.index.encode_batch(&mut batch, table, thread_pool);
            (batch, last_position)
        };
        let batches: Vec<_> = match thread_pool.filter(|_| chunks.len() > 1) {
            Some(thread_pool) => {
                thread_pool.install(|| chunks.par_iter().map(build_batch).collect())
            }
            None => chunks.iter().map(build_batch).collect(),
        };
        for (batch, last_position) in batches {
            self.index.insert(batch, last_position);
        }
        if matches!(chunks.last(), Some((_, (BUILT_ROW_TIMESTAMP, _)))) {
            self.review.record_work(start_time);
        }
    }

    fn accepts_partial_batches(&self) -> bool {
        false
    }

    fn remove(&self, slots: &[Slot], table: TableView<'_>, _thread_pool: Option<&ThreadPool>) {
        self.index.remove(
            slots
                .iter()
                .map(|&slot| (slot, self.get_position(slot, table))),
        );
        self.review.record_removal();
    }

    fn maintain(&self, table: TableView<'_>, _indexed_slots: &SlotSet, _pool: &ThreadPool) -> bool {
        if self.index.is_compaction_due() || self.review.is_due(&self.index) {
            self.context.request_compaction(table.get_collection().id);
        }
        false
    }

    fn is_training(&self) -> bool {
        self.review.is_pending(&self.index)
    }

    fn get_memory_bytes(&self) -> usize {
        self.index.get_memory_bytes()
    }
}
