//! Connects a [`VectorIndex`] to the pipeline, the calibrator and the checkpointer.

use std::borrow::Cow;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use rayon::ThreadPool;
use tidegate_core::{CollectionSettings, IndexKind};
use tidegate_filter::Filter;
use tidegate_scheduler::WorkClass;
use tidegate_store::{Collection, Slot, TableView};

use crate::attribute::ManagedAttributeIndex;
use crate::calibration::{CodeScanCalibration, IndexCalibration};
use crate::central_rows::CentralRows;
use crate::checkpoint::parts::{ImageReader, ImageWriter};
use crate::context::EngineContext;
use crate::image::Part;
use crate::legacy;
use crate::partial::PartialIndexes;
use crate::partition::PartitionIndex;
use crate::pipeline::tracked_index::{DerivedIndex, TrackedIndex, Workload};
use crate::slot_set::SlotSet;
use crate::tail::TailSketches;
use crate::tenant::TenantIndex;
use crate::vector_index::{UpdateContext, VectorIndex, VectorSource};

/// Every search visits every row of the tail, so rows leave it in small batches.
const MIN_BATCH_ROWS: usize = 48;

/// Returns an empty index.
pub(crate) fn create_index(kind: IndexKind, settings: CollectionSettings) -> Box<dyn VectorIndex> {
    let CollectionSettings {
        dimension, metric, ..
    } = settings;
    match kind {
        IndexKind::Graph | IndexKind::Partitioned => {
            Box::new(PartitionIndex::new(dimension, metric))
        }
    }
}

pub(crate) struct ManagedVectorIndex {
    pub kind: IndexKind,
    settings: CollectionSettings,
    /// Present if the collection has a `tenant_attribute`. It then holds all rows.
    pub tenants: Option<TenantIndex>,
    /// Set by a successful restore, or else on first use.
    index: OnceLock<Box<dyn VectorIndex>>,
    context: Arc<EngineContext>,
    /// Rows inserted and removed since the index was created or restored.
    change_count: AtomicU64,
    pub calibration: IndexCalibration,
    pub code_scans: CodeScanCalibration,
    pub partial_indexes: PartialIndexes,
    pub central_rows: CentralRows,
    pub tail_sketches: TailSketches,
    is_training: AtomicBool,
}

impl ManagedVectorIndex {
    pub fn new(context: &Arc<EngineContext>, collection: &Collection) -> Self {
        Self {
            kind: collection.index_kind.unwrap_or_default(),
            settings: collection.settings,
            tenants: (collection.has_tenants())
                .then(|| TenantIndex::new(collection, context.options.exact_scan_bytes)),
            index: OnceLock::new(),
            context: Arc::clone(context),
            change_count: AtomicU64::new(0),
            calibration: IndexCalibration::default(),
            code_scans: CodeScanCalibration::default(),
            partial_indexes: PartialIndexes::default(),
            central_rows: CentralRows::default(),
            tail_sketches: TailSketches::default(),
            is_training: AtomicBool::new(false),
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
    pub fn get_max_interactive_code_bytes(&self) -> usize {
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

    /// Returns how many of the collection's `row_count` rows the stopping model describes.
    pub fn count_modeled_rows(&self, row_count: usize) -> usize {
        (self.tenants.as_ref()).map_or(row_count, TenantIndex::get_tree_row_count)
    }

    fn load_global_index(&self, image: &ImageReader<'_>, pool: &ThreadPool) -> io::Result<SlotSet> {
        let (header, index) = (image.header, create_index(self.kind, self.settings));
        let context = UpdateContext {
            vectors: &image.table,
            thread_pool: Some(pool),
        };
        let slots = match header.legacy_slot_count {
            Some(slot_count) => legacy::load_index(&*index, image, slot_count, pool)?,
            None => index.load(&header.index_state, image, context)?,
        };
        (self.central_rows).refresh_rows(&(&*index, &slots), image.table);
        assert!(
            self.index.set(index).is_ok(),
            "the index was used before its load"
        );
        Ok(slots)
    }
}

impl DerivedIndex for ManagedVectorIndex {
    fn get_name(&self) -> &'static str {
        self.kind.as_str()
    }

    fn load(&self, image: &ImageReader<'_>, thread_pool: &ThreadPool) -> io::Result<SlotSet> {
        let slots = match &self.tenants {
            Some(tenants) => {
                self.context.cache_vectors(image.table, thread_pool);
                tenants.load_image(image, thread_pool)?
            }
            None => self.load_global_index(image, thread_pool)?,
        };
        if let Some(model) = &image.header.stopping_model {
            self.calibration.restore_model(model.clone());
        }
        Ok(slots)
    }

    fn save(&self, image: &mut ImageWriter<'_>) -> io::Result<()> {
        image.header.kind = self.kind;
        image.header.stopping_model = self.calibration.get_model().as_deref().cloned();
        image.header.index_state = match &self.tenants {
            Some(tenants) => tenants.save_image(image)?,
            None => self.get_index().save(image)?,
        };
        Ok(())
    }

    fn erase_rows(&self, part: Part) -> Option<Part> {
        match self.tenants {
            Some(_) => TenantIndex::erase_rows(part),
            None => PartitionIndex::erase_rows(part),
        }
    }

    fn get_revision(&self) -> usize {
        self.calibration.get_revision() + self.tenants.as_ref().map_or(0, TenantIndex::get_revision)
    }

    fn prepare_build(&self, slots: &SlotSet, table: TableView<'_>, pool: &ThreadPool) -> bool {
        if let Some(tenants) = &self.tenants {
            return tenants.prepare_build(slots, table, pool);
        }
        let context = UpdateContext {
            vectors: &table,
            thread_pool: Some(pool),
        };
        self.get_index().prepare_build(slots, context)
    }

    fn insert(&self, slots: &[Slot], table: TableView<'_>, thread_pool: Option<&ThreadPool>) {
        if let Some(tenants) = &self.tenants {
            tenants.insert(slots, table, thread_pool);
        } else {
            let context = UpdateContext {
                vectors: &table,
                thread_pool,
            };
            self.get_index().insert(slots, context);
            self.partial_indexes.insert(slots, table);
            self.central_rows.insert_rows(slots, table, thread_pool);
        }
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

    fn remove(&self, slots: &[Slot], table: TableView<'_>, thread_pool: Option<&ThreadPool>) {
        if let Some(tenants) = &self.tenants {
            tenants.remove(slots, table, thread_pool);
        } else {
            let context = UpdateContext {
                vectors: &table,
                thread_pool,
            };
            self.partial_indexes.remove(slots, table);
            self.central_rows.remove_rows(slots);
            self.get_index().remove(slots, context);
        }
        self.change_count
            .fetch_add(slots.len() as u64, Ordering::Relaxed);
        (self.context.removed_row_count).fetch_add(slots.len() as u64, Ordering::Relaxed);
    }

    fn maintain(&self, table: TableView<'_>, indexed_slots: &SlotSet, pool: &ThreadPool) -> bool {
        if let Some(tenants) = &self.tenants {
            let workload = tenants.maintain(table, pool);
            (self.is_training).store(workload != Workload::Idle, Ordering::Relaxed);
            return workload == Workload::Due;
        }
        let context = UpdateContext {
            vectors: &table,
            thread_pool: None,
        };
        let is_more_due = self.get_index().maintain(context);
        self.central_rows
            .refresh_rows(&(self.get_index(), indexed_slots), table);
        let outcome = WorkClass::Maintenance.try_run(|| self.get_index().train(context));
        self.is_training
            .store(outcome != Ok(false), Ordering::Relaxed);
        let is_more_due = is_more_due || outcome == Ok(true);
        self.partial_indexes.maintain(table, indexed_slots) || is_more_due
    }

    fn is_training(&self) -> bool {
        self.is_training.load(Ordering::Relaxed)
    }

    fn is_maintenance_requested(&self) -> bool {
        self.partial_indexes.has_requests()
    }

    fn get_memory_bytes(&self) -> usize {
        self.index.get().map_or(0, |index| index.get_memory_bytes())
            + self.partial_indexes.get_memory_bytes()
            + self.tail_sketches.get_memory_bytes()
            + self
                .tenants
                .as_ref()
                .map_or(0, TenantIndex::get_memory_bytes)
    }
}

impl VectorSource for TableView<'_> {
    #[inline]
    fn read_vector(&self, slot: Slot) -> Cow<'_, [f32]> {
        expect_retained(slot, TableView::read_vector(*self, slot))
    }

    fn is_substituted(&self, slot: Slot) -> bool {
        TableView::is_substituted(*self, slot)
    }

    fn read_vectors(&self, slots: &[Slot], visit: &mut dyn FnMut(&[f32])) {
        for (vector, &slot) in TableView::read_vectors(*self, slots).zip(slots) {
            visit(&expect_retained(slot, vector));
        }
    }
}

#[inline]
fn expect_retained(slot: Slot, vector: Option<Cow<'_, [f32]>>) -> Cow<'_, [f32]> {
    vector.unwrap_or_else(|| panic!("{slot:?} was released while an index held it"))
}
