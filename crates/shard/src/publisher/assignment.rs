//! Remembers the shards of each row version, so that a log node computes it once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use parking_lot::Mutex;
use rayon::ThreadPool;
use rayon::prelude::*;
use tidegate_core::CollectionId;
use tidegate_kernels::{SegmentedArray, prefetch};
use tidegate_placement::RowShards;
use tidegate_store::disk::{DamagedRow, try_background_read};
use tidegate_store::{ChangeBatch, Row, Slot, Snapshot, TableView};

use crate::{Layout, MAX_SHARD_COUNT};

const _: () = assert!(MAX_SHARD_COUNT <= RowShards::SHARD_LIMIT);

/// The entries of this many slots are contiguous, which makes a scan of them cheap.
pub(super) const SLOTS_PER_BLOCK: u32 = 128;

/// Assigning by neighborhood takes about a millisecond for this many vector components. Less work
/// is not worth waking other threads.
const MIN_PARALLEL_COMPONENTS: usize = 32_768;
const ROWS_PER_TASK: usize = 32;

/// The assignments of all collections under one layout.
pub(super) struct LayoutAssignment {
    pub layout: Arc<Layout>,
    tables: Mutex<BTreeMap<CollectionId, TableAssignment>>,
}

impl LayoutAssignment {
    pub fn new(layout: Arc<Layout>) -> Self {
        Self {
            layout,
            tables: Mutex::default(),
        }
    }

    /// Returns the assignment of `table`, which covers all its slots.
    pub fn get_table(&self, table: TableView<'_>) -> TableAssignment {
        let collection = table.get_collection().id;
        let mut tables = self.tables.lock();
        let assignment = tables.entry(collection).or_insert_with(|| TableAssignment {
            collection,
            layout: Arc::clone(&self.layout),
            shards: Arc::new(SegmentedArray::new(SLOTS_PER_BLOCK as usize)),
        });
        assignment
            .shards
            .reserve_rows(table.get_slot_count().div_ceil(SLOTS_PER_BLOCK) as usize);
        assignment.clone()
    }

    /// Replaces the entries of the slots that `batches` filled. If assigning their rows is much
    /// work, `thread_pool` does it; otherwise it is left to the first use.
    pub fn prepare_batches(
        &self,
        batches: &[(&ChangeBatch, Snapshot)],
        thread_pool: Option<&ThreadPool>,
    ) {
        let (mut tasks, mut component_count) = (Vec::new(), 0);
        for (batch, snapshot) in batches {
            for changes in &batch.tables {
                let table = snapshot
                    .get_table(changes.collection)
                    .expect("a changed table exists");
                let assignment = self.get_table(table);
                assignment.clear_slots(&changes.inserted);
                if self
                    .layout
                    .get_placement(changes.collection)
                    .depends_on_vector()
                {
                    component_count +=
                        changes.inserted.len() * table.get_collection().settings.dimension;
                    tasks.push((table, assignment, &changes.inserted));
                }
            }
        }
        let Some(thread_pool) = thread_pool.filter(|_| component_count >= MIN_PARALLEL_COMPONENTS)
        else {
            return;
        };
        thread_pool.install(|| {
            tasks.par_iter().for_each(|(table, assignment, slots)| {
                slots.par_chunks(ROWS_PER_TASK).for_each(|slots| {
                    for (slot, row) in assignment.read_rows(*table, slots.iter().copied()) {
                        // The first use repeats a failed assignment.
                        let _ = assignment.assign_row(slot, &row);
                    }
                });
            });
        });
    }

    pub fn remove_table(&self, collection: CollectionId) {
        self.tables.lock().remove(&collection);
    }
}

/// The shards of each slot of one collection, where they are known.
///
/// The publisher sets or clears the entry of every new version before it publishes the version's
/// timestamp. So an entry is right for each version that a published snapshot can see.
#[derive(Clone)]
pub(super) struct TableAssignment {
    collection: CollectionId,
    layout: Arc<Layout>,
    /// The bits of a [`RowShards`], or zero.
    shards: Arc<SegmentedArray<AtomicU32>>,
}

impl TableAssignment {
    #[inline]
    fn get_entry(&self, slot: Slot) -> &AtomicU32 {
        &self.shards.get_row((slot.0 / SLOTS_PER_BLOCK) as usize)
            [(slot.0 % SLOTS_PER_BLOCK) as usize]
    }

    /// Returns the shards of `row`, which is in `slot`.
    #[inline]
    pub fn get_shards(&self, slot: Slot, row: &Row<'_>) -> Result<RowShards, DamagedRow> {
        load_shards(self.get_entry(slot)).map_or_else(|| self.assign_row(slot, row), Ok)
    }

    /// Returns each slot of the block `index` with its shards.
    #[inline]
    pub fn scan_block(&self, index: u32) -> impl Iterator<Item = (Slot, Option<RowShards>)> {
        let shards = self.shards.get_row(index as usize).iter().map(load_shards);
        (index * SLOTS_PER_BLOCK..).map(Slot).zip(shards)
    }

    /// Computes and records the shards of `row`, which is in `slot`. Fails if that needs a damaged
    /// vector that no peer has.
    #[inline]
    pub fn assign_row(&self, slot: Slot, row: &Row<'_>) -> Result<RowShards, DamagedRow> {
        let shards = try_background_read(|| {
            self.layout
                .assign_row(self.collection, row.id, || row.vector.read())
        })?;
        self.get_entry(slot)
            .store(shards.to_bits(), Ordering::Relaxed);
        Ok(shards)
    }

    /// Returns the rows in `slots`, prefetching what [`assign_row`](Self::assign_row) reads.
    pub fn read_rows<'a>(
        &self,
        table: TableView<'a>,
        slots: impl Iterator<Item = Slot> + 'a,
    ) -> impl Iterator<Item = (Slot, Row<'a>)> {
        let needs_vector = self
            .layout
            .get_placement(self.collection)
            .depends_on_vector();
        table.read_rows(slots.inspect(move |&slot| {
            if needs_vector {
                table.prefetch_vector(slot);
            }
        }))
    }

    pub fn clear_slots(&self, slots: &[Slot]) {
        for &slot in slots {
            self.get_entry(slot).store(0, Ordering::Relaxed);
        }
    }

    #[inline]
    pub fn prefetch_slot(&self, slot: Slot) {
        prefetch(std::slice::from_ref(self.get_entry(slot)));
    }
}

#[inline]
fn load_shards(entry: &AtomicU32) -> Option<RowShards> {
    RowShards::from_bits(entry.load(Ordering::Relaxed))
}
