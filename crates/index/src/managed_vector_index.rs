//! Connects a [`VectorIndex`] to the pipeline, the calibrator and the checkpointer.

use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use parking_lot::Mutex;
use rayon::ThreadPool;
use tidegate_core::{CollectionSettings, IndexKind, Timestamp};
use tidegate_filter::Filter;
use tidegate_store::{Collection, TableView};

use crate::attribute::ManagedAttributeIndex;
use crate::calibration::{CodeScanCalibration, IndexCalibration};
use crate::checkpoint::{self, CheckpointSchedule};
use crate::context::EngineContext;
use crate::graph::GraphIndex;
use crate::partial::PartialIndexes;
use crate::partition::PartitionIndex;
use crate::pipeline::tracked_index::{DerivedIndex, TrackedIndex};
use crate::pipeline::training_schedule::TrainingSchedule;
use crate::slot_set::SlotSet;
use crate::vector_index::{UpdateContext, VectorIndex, VectorSource};

/// Every search scores every row of the tail, so rows leave it in small batches.
const MIN_BATCH_ROWS: usize = 48;

/// Returns an empty index.
pub(crate) fn create_index(kind: IndexKind, settings: CollectionSettings) -> Box<dyn VectorIndex> {
    let CollectionSettings { dimension, metric } = settings;
    match kind {
        IndexKind::Graph => Box::new(GraphIndex::new(dimension, metric)),
        IndexKind::Partitioned => Box::new(PartitionIndex::new(dimension, metric)),
    }
}

pub(crate) struct ManagedVectorIndex {
    pub kind: IndexKind,
    settings: CollectionSettings,
    /// Set by a successful restore, or else on first use.
    index: OnceLock<Box<dyn VectorIndex>>,
    pub checkpoint_path: PathBuf,
    may_restore: bool,
    context: Arc<EngineContext>,
    /// Rows inserted and removed since the index was created or restored.
    change_count: AtomicU64,
    pub calibration: IndexCalibration,
    pub code_scans: CodeScanCalibration,
    pub partial_indexes: PartialIndexes,
    pub checkpoint_schedule: Mutex<CheckpointSchedule>,
    training_schedule: Mutex<TrainingSchedule>,
}

impl ManagedVectorIndex {
    pub fn new(context: &Arc<EngineContext>, collection: &Collection, may_restore: bool) -> Self {
        Self {
            kind: collection.index_kind.unwrap_or_default(),
            settings: collection.settings,
            index: OnceLock::new(),
            checkpoint_path: checkpoint::get_path(&context.directory, collection.id),
            may_restore,
            context: Arc::clone(context),
            change_count: AtomicU64::new(0),
            calibration: IndexCalibration::default(),
            code_scans: CodeScanCalibration::default(),
            partial_indexes: PartialIndexes::default(),
            checkpoint_schedule: Mutex::default(),
            training_schedule: Mutex::default(),
        }
    }

    /// Counts a search whose filter has no partial index.
    pub fn record_filter_use(
        &self,
        filter: &Filter,
        match_count: usize,
        row_count: usize,
        attributes: &Arc<TrackedIndex<ManagedAttributeIndex>>,
    ) {
        if self
            .partial_indexes
            .record_miss(filter, match_count, row_count, attributes)
        {
            self.context.indexer_signal.wake();
        }
    }

    /// Returns the size up to which a scan of codes is as fast as a search of a partial index.
    pub fn get_max_cheap_code_bytes(&self) -> usize {
        4 * self.context.options.exact_scan_bytes
    }

    pub fn get_index(&self) -> &dyn VectorIndex {
        &**self
            .index
            .get_or_init(|| create_index(self.kind, self.settings))
    }

    pub fn get_change_count(&self) -> u64 {
        self.change_count.load(Ordering::Relaxed)
    }
}

impl DerivedIndex for ManagedVectorIndex {
    fn get_name(&self) -> &'static str {
        self.kind.as_str()
    }

    fn restore(
        &self,
        table: TableView<'_>,
        start_timestamp: Timestamp,
        thread_pool: &ThreadPool,
    ) -> SlotSet {
        if !self.may_restore {
            return SlotSet::default();
        }
        match checkpoint::load(self, table, start_timestamp, thread_pool) {
            Ok((index, slots)) => {
                assert!(
                    self.index.set(index).is_ok(),
                    "the index was used before its restore"
                );
                slots
            }
            Err(error) => {
                if error.kind() != io::ErrorKind::NotFound {
                    let collection = &table.get_collection().name;
                    tracing::warn!(%collection, %error, "rebuilding the index: its checkpoint is unusable");
                }
                SlotSet::default()
            }
        }
    }

    fn insert(&self, slots: &[u32], table: TableView<'_>, thread_pool: Option<&ThreadPool>) {
        self.get_index().insert(
            slots,
            UpdateContext {
                vectors: &table,
                thread_pool,
            },
        );
        self.partial_indexes.insert(slots, table);
        self.context
            .inserted_row_count
            .fetch_add(slots.len() as u64, Ordering::Relaxed);
        self.change_count
            .fetch_add(slots.len() as u64, Ordering::Relaxed);
    }

    fn accepts_partial_batches(&self) -> bool {
        true
    }

    fn get_min_batch_rows(&self) -> usize {
        MIN_BATCH_ROWS
    }

    fn remove(&self, slots: &[u32], table: TableView<'_>, thread_pool: Option<&ThreadPool>) {
        self.partial_indexes.remove(slots, table);
        self.get_index().remove(
            slots,
            UpdateContext {
                vectors: &table,
                thread_pool,
            },
        );
        self.change_count
            .fetch_add(slots.len() as u64, Ordering::Relaxed);
    }

    fn maintain(&self, table: TableView<'_>, indexed_slots: &SlotSet) -> bool {
        let context = UpdateContext {
            vectors: &table,
            thread_pool: None,
        };
        let is_more_due = self.get_index().maintain(context);
        let train = || self.get_index().train(context);
        let is_more_due =
            self.training_schedule.lock().run_step(Instant::now, train) || is_more_due;
        self.partial_indexes.maintain(table, indexed_slots) || is_more_due
    }

    fn is_training(&self) -> bool {
        self.training_schedule.lock().is_training()
    }

    fn is_maintenance_requested(&self) -> bool {
        self.partial_indexes.has_requests()
    }

    fn get_memory_bytes(&self) -> usize {
        self.index.get().map_or(0, |index| index.get_memory_bytes())
            + self.partial_indexes.get_memory_bytes()
    }
}

impl VectorSource for TableView<'_> {
    #[inline]
    fn get_vector(&self, slot: u32) -> &[f32] {
        TableView::get_vector(*self, slot)
            .unwrap_or_else(|| panic!("slot {slot} was released while an index held it"))
    }

    #[inline]
    fn prefetch_vector(&self, slot: u32) {
        self.prefetch_vector_lines(slot);
    }

    #[inline]
    fn prefetch_vector_pages(&self, slots: &[u32]) {
        TableView::prefetch_vector_pages(*self, slots);
    }
}
