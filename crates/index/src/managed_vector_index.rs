//! Connects a [`VectorIndex`] to the pipeline, the calibrator and the checkpointer.

use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rayon::ThreadPool;
use tidegate_core::{CollectionSettings, IndexKind, Timestamp};
use tidegate_store::{Collection, TableView};

use crate::calibration::Calibration;
use crate::checkpoint::{self, CheckpointSchedule};
use crate::context::EngineContext;
use crate::graph::GraphIndex;
use crate::pipeline::tracked_index::DerivedIndex;
use crate::slot_set::SlotSet;
use crate::vector_index::{UpdateContext, VectorIndex, VectorSource};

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
    pub calibration: Calibration,
    pub checkpoint_schedule: Mutex<CheckpointSchedule>,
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
            calibration: Calibration::default(),
            checkpoint_schedule: Mutex::default(),
        }
    }

    /// Returns a new, empty index of this kind.
    pub fn create_index(&self) -> Box<dyn VectorIndex> {
        let CollectionSettings { dimension, metric } = self.settings;
        match self.kind {
            IndexKind::Graph | IndexKind::Partitioned => {
                Box::new(GraphIndex::new(dimension, metric))
            }
        }
    }

    pub fn get_index(&self) -> &dyn VectorIndex {
        &**self.index.get_or_init(|| self.create_index())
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
        self.context
            .inserted_row_count
            .fetch_add(slots.len() as u64, Ordering::Relaxed);
        self.change_count
            .fetch_add(slots.len() as u64, Ordering::Relaxed);
    }

    fn accepts_partial_batches(&self) -> bool {
        true
    }

    fn remove(&self, slots: &[u32], table: TableView<'_>, thread_pool: Option<&ThreadPool>) {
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

    fn maintain(&self, table: TableView<'_>) -> bool {
        self.get_index().maintain(UpdateContext {
            vectors: &table,
            thread_pool: None,
        })
    }

    fn get_memory_bytes(&self) -> usize {
        self.index.get().map_or(0, |index| index.get_memory_bytes())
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
        TableView::prefetch_vector(*self, slot);
    }
}
