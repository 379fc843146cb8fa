//! An index together with its position in the change stream.

use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rayon::ThreadPool;
use tidegate_core::Timestamp;
use tidegate_scheduler::run_with_pool;
use tidegate_store::{Slot, TableView};

use super::backlog::Backlog;
use crate::checkpoint::ImageFiles;
use crate::checkpoint::parts::{ImageReader, ImageWriter};
use crate::image::Part;
use crate::slot_set::SlotSet;

/// The backlog at which rows move from the tail to the main structure, by default.
pub(crate) const BATCH_ROWS: usize = 256;
/// A smaller backlog is indexed after this delay, so that expired rows behind it can be reclaimed.
const MAX_BATCH_DELAY: Duration = Duration::from_millis(500);
/// The thread pool costs extra CPU, so it takes only batches that one thread would need this long for.
const MAX_SERIAL_DURATION: Duration = Duration::from_millis(30);
/// The assumed cost of a row until one batch has been timed.
const INITIAL_ROW_DURATION: Duration = Duration::from_micros(50);
const MIN_BATCH_LIMIT: usize = 3 * BATCH_ROWS;
const MAX_BATCH_ROWS: usize = 65_536;

/// What the pipeline needs of a main structure. Only the indexer thread changes it.
pub(crate) trait DerivedIndex: Send + Sync {
    /// Returns the name that the status shows.
    fn get_name(&self) -> &'static str;

    /// Declares, before any row is added, that the rows through `start_timestamp` precede the change stream.
    fn set_start_timestamp(&self, _start_timestamp: Timestamp) {}

    /// Fills the empty structure from its [image](crate::image), and returns the slots loaded. An
    /// error leaves it empty.
    fn load(&self, image: &ImageReader<'_>, thread_pool: &ThreadPool) -> io::Result<SlotSet>;

    /// Writes the parts that `image` lacks, and updates its header. The checkpointer thread calls it
    /// during changes.
    fn save(&self, image: &mut ImageWriter<'_>) -> io::Result<()>;

    /// Returns `part` without any data of the rows whose slot is [`Slot::NONE`], or `None` if only a new
    /// base would remove that.
    fn erase_rows(&self, part: Part) -> Option<Part>;

    /// Returns whether a purge needs a new base, because the `state` in the image's header can describe
    /// rows that `table` lacks.
    fn is_state_outdated(&self, _state: &[u8], _table: TableView<'_>) -> bool {
        false
    }

    /// Returns a number that rises with each change, other than of the rows, that is worth a save.
    fn get_revision(&self) -> usize {
        0
    }

    /// See [`VectorIndex::prepare_build`](crate::vector_index::VectorIndex::prepare_build). The call without
    /// slots is repeated until it returns `false`.
    fn prepare_build(&self, _slots: &SlotSet, _table: TableView<'_>, _pool: &ThreadPool) -> bool {
        false
    }

    /// Adds rows. Those that preceded the change stream come first, by ascending slot. Later ones
    /// come in commit order, in whole change batches unless `accepts_partial_batches` is true.
    fn insert(&self, slots: &[Slot], table: TableView<'_>, thread_pool: Option<&ThreadPool>);

    fn accepts_partial_batches(&self) -> bool;

    /// Returns the backlog at which a batch is due.
    fn get_min_batch_rows(&self) -> usize {
        BATCH_ROWS
    }

    fn remove(&self, slots: &[Slot], table: TableView<'_>, thread_pool: Option<&ThreadPool>);

    /// Does or schedules deferred work, and returns whether to call it again.
    fn maintain(&self, table: TableView<'_>, indexed_slots: &SlotSet, pool: &ThreadPool) -> bool;

    /// Returns whether there is deferred work that no insertion or removal caused.
    fn is_maintenance_requested(&self) -> bool {
        false
    }

    /// Returns whether `maintain` has work that becomes due with time.
    fn is_training(&self) -> bool {
        false
    }

    fn get_memory_bytes(&self) -> usize;
}

/// How much an index has left to do after a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Workload {
    /// Nothing, until more changes arrive.
    Idle,
    /// Work that becomes due with time.
    Deferred,
    /// Work that is due now.
    Due,
}

/// What one step of the indexer works with.
#[derive(Clone, Copy)]
pub(crate) struct Step<'a> {
    /// Holds every slot that is not released.
    pub table: TableView<'a>,
    /// Changes through this timestamp may be indexed.
    pub available_timestamp: Timestamp,
    /// Batches are sized to take this long, so that one index does not starve the others.
    pub batch_duration: Duration,
    pub thread_pool: &'a ThreadPool,
}

/// A main structure, its backlog, and the record of which slots it holds.
pub(crate) struct TrackedIndex<I: ?Sized = dyn DerivedIndex> {
    pub backlog: Backlog,
    pub image: ImageFiles,
    /// The backlog receives the rows committed after this timestamp.
    start_timestamp: Timestamp,
    /// How many rows from before the start remain to be indexed.
    initial_row_count: AtomicUsize,
    progress: Mutex<IndexProgress>,
    pub structure: I,
}

/// The state that only the indexer thread uses.
#[derive(Default)]
struct IndexProgress {
    phase: Phase,
    indexed_slots: SlotSet,
    /// Slots that are expired and still in the structure.
    removable_slots: Vec<Slot>,
    batch_limit: usize,
    /// How long one thread takes to insert a row, averaged over recent batches.
    row_duration: Duration,
    waiting_since: Option<Instant>,
    is_maintenance_due: bool,
}

#[derive(Default)]
enum Phase {
    /// The rows from before the start have not been listed.
    Unlisted {
        restore_timestamp: Option<Timestamp>,
    },
    /// `slots` are the rows from before the start that are not indexed. They were listed at `floor`.
    Building { slots: SlotSet, floor: Timestamp },
    #[default]
    Streaming,
}

impl<I: DerivedIndex> TrackedIndex<I> {
    /// Tracks an empty `structure`. `existing_row_count` is `None` for a collection that was created
    /// after `start_timestamp`. With `restore_timestamp`, indexing waits until the changes reach it,
    /// because a restore keeps only the rows that exist by then.
    pub fn new(
        structure: I,
        header_path: PathBuf,
        tail_limit: usize,
        start_timestamp: Timestamp,
        existing_row_count: Option<usize>,
        restore_timestamp: Option<Timestamp>,
    ) -> Self {
        let (phase, floor) = match (existing_row_count, restore_timestamp) {
            (None, None) => (Phase::Streaming, Timestamp::ZERO),
            _ => (Phase::Unlisted { restore_timestamp }, Timestamp::MAX),
        };
        Self {
            backlog: Backlog::new(tail_limit, floor),
            image: ImageFiles::new(header_path, !matches!(phase, Phase::Streaming)),
            start_timestamp,
            initial_row_count: AtomicUsize::new(existing_row_count.unwrap_or(0)),
            progress: Mutex::new(IndexProgress {
                phase,
                batch_limit: MIN_BATCH_LIMIT,
                row_duration: INITIAL_ROW_DURATION,
                ..IndexProgress::default()
            }),
            structure,
        }
    }

    /// Makes the index ignore its saved image, and be built from the rows alone.
    pub fn skip_load(self) -> Self {
        Self {
            image: ImageFiles::new(self.image.header_path, false),
            ..self
        }
    }
}

impl<I: DerivedIndex + ?Sized> TrackedIndex<I> {
    /// Returns how many rows the main structure lacks.
    pub fn get_backlog_row_count(&self) -> usize {
        self.initial_row_count.load(Ordering::Relaxed) + self.backlog.get_row_count()
    }

    /// Indexes one batch if one is due. Returns the remaining workload and the rows indexed.
    pub fn advance(&self, step: Step<'_>) -> (Workload, usize) {
        let progress = &mut *self.progress.lock();
        if let Phase::Unlisted { restore_timestamp } = progress.phase {
            let mut start_timestamp = self.start_timestamp;
            if let Some(restore_timestamp) = restore_timestamp {
                if step.available_timestamp < restore_timestamp {
                    return (Workload::Deferred, 0);
                }
                start_timestamp = step.available_timestamp;
                self.backlog
                    .pop_front(self.backlog.copy_tail(start_timestamp).len());
            }
            self.list_initial_rows(progress, step, start_timestamp);
        }
        let row_count = if let Phase::Building { slots, floor } = &mut progress.phase {
            let prepare_build = |slots: &SlotSet| {
                let (table, pool) = (step.table, step.thread_pool);
                self.structure.prepare_build(slots, table, pool)
            };
            if prepare_build(slots) {
                (self.initial_row_count).store(slots.count_slots(), Ordering::Relaxed);
                return (Workload::Due, 0);
            }
            let batch: Vec<Slot> = slots.iter().take(progress.batch_limit).collect();
            for &slot in &batch {
                slots.remove(slot);
            }
            let (remaining_count, floor) = (slots.count_slots(), *floor);
            self.insert(&batch, progress, step);
            self.initial_row_count
                .store(remaining_count, Ordering::Relaxed);
            if remaining_count == 0 && !prepare_build(&SlotSet::default()) {
                progress.phase = Phase::Streaming;
                self.backlog.set_floor(floor);
            }
            batch.len()
        } else {
            self.index_backlog(progress, step)
        };
        if progress.is_maintenance_due
            || self.structure.is_maintenance_requested()
            || self.structure.is_training()
        {
            progress.is_maintenance_due =
                (self.structure).maintain(step.table, &progress.indexed_slots, step.thread_pool);
        }
        let is_building = !matches!(progress.phase, Phase::Streaming);
        let workload = match self.backlog.get_row_count() {
            _ if is_building || progress.is_maintenance_due => Workload::Due,
            0 if !self.structure.is_training() => Workload::Idle,
            count if count >= self.structure.get_min_batch_rows() && row_count > 0 => Workload::Due,
            _ => Workload::Deferred,
        };
        (workload, row_count)
    }

    fn list_initial_rows(
        &self,
        progress: &mut IndexProgress,
        step: Step<'_>,
        start_timestamp: Timestamp,
    ) {
        let table = step.table;
        self.structure.set_start_timestamp(start_timestamp);
        progress.indexed_slots =
            (self.image).load(&self.structure, table, start_timestamp, step.thread_pool);
        let is_missing = |&slot: &Slot| {
            !progress.indexed_slots.contains(slot)
                && table.is_visible(slot)
                && table
                    .get_lifetime(slot)
                    .is_some_and(|lifetime| lifetime.commit_timestamp <= start_timestamp)
        };
        progress.phase = Phase::Building {
            slots: table.iter_slots().filter(is_missing).collect(),
            floor: table.get_timestamp(),
        };
    }

    fn index_backlog(&self, progress: &mut IndexProgress, step: Step<'_>) -> usize {
        match self.backlog.get_row_count() {
            0 => return 0,
            count if count >= self.structure.get_min_batch_rows() => {}
            _ if progress
                .waiting_since
                .get_or_insert_with(Instant::now)
                .elapsed()
                < MAX_BATCH_DELAY =>
            {
                return 0;
            }
            _ => {}
        }
        let mut batch = self
            .backlog
            .copy_front(step.available_timestamp, progress.batch_limit);
        if self.structure.accepts_partial_batches() {
            batch.truncate(progress.batch_limit);
        }
        self.insert(&batch, progress, step);
        self.backlog.pop_front(batch.len());
        batch.len()
    }

    fn insert(&self, slots: &[Slot], progress: &mut IndexProgress, step: Step<'_>) {
        if slots.is_empty() {
            return;
        }
        let start_time = Instant::now();
        let is_parallel = self.is_parallel(slots.len(), progress, step.thread_pool);
        let insert = |thread_pool| self.structure.insert(slots, step.table, thread_pool);
        match is_parallel {
            true => run_with_pool(step.thread_pool, || insert(Some(step.thread_pool))),
            false => insert(None),
        }
        progress.indexed_slots.extend(slots.iter().copied());
        self.image.record_insertion(slots);
        progress.waiting_since = None;
        progress.is_maintenance_due = true;
        let duration = start_time.elapsed();
        if !is_parallel && slots.len() >= self.structure.get_min_batch_rows() {
            progress.row_duration = (progress.row_duration * 3 + duration / slots.len() as u32) / 4;
        }
        if slots.len() >= MIN_BATCH_LIMIT {
            let scale = step.batch_duration.div_duration_f32(duration).min(4.0);
            progress.batch_limit =
                ((slots.len() as f32 * scale) as usize).clamp(MIN_BATCH_LIMIT, MAX_BATCH_ROWS);
        }
    }

    /// Returns whether a batch of `row_count` rows should use `thread_pool`.
    fn is_parallel(
        &self,
        row_count: usize,
        progress: &IndexProgress,
        thread_pool: &ThreadPool,
    ) -> bool {
        if matches!(progress.phase, Phase::Streaming) && thread_pool.current_num_threads() == 1 {
            return false;
        }
        let pending_count = self
            .get_backlog_row_count()
            .max(progress.removable_slots.len());
        row_count >= MIN_BATCH_LIMIT
            && (pending_count > self.backlog.get_tail_limit() / 2
                || progress.row_duration.mul_f32(pending_count as f32) > MAX_SERIAL_DURATION)
    }

    /// Takes note of rows that no reader can see any more. Those that are not yet indexed never
    /// will be; the others await [`remove_expired_rows`](Self::remove_expired_rows).
    pub fn expire_rows(&self, slots: &[Slot]) {
        let progress = &mut *self.progress.lock();
        let mut unindexed_slots = Vec::new();
        for &slot in slots {
            if progress.indexed_slots.remove(slot) {
                progress.removable_slots.push(slot);
            } else if let Phase::Building { slots, .. } = &mut progress.phase
                && slots.contains(slot)
            {
                slots.remove(slot);
            } else {
                unindexed_slots.push(slot);
            }
        }
        if !unindexed_slots.is_empty() {
            self.backlog.discard(&unindexed_slots);
        }
    }

    /// Removes expired rows from the structure until `deadline`, and returns whether none is left.
    pub fn remove_expired_rows(
        &self,
        table: TableView<'_>,
        thread_pool: &ThreadPool,
        deadline: Instant,
    ) -> bool {
        let progress = &mut *self.progress.lock();
        while !progress.removable_slots.is_empty() {
            if Instant::now() >= deadline {
                return false;
            }
            let start = progress
                .removable_slots
                .len()
                .saturating_sub(progress.batch_limit);
            let slots = &progress.removable_slots[start..];
            self.structure.remove(
                slots,
                table,
                self.is_parallel(slots.len(), progress, thread_pool)
                    .then_some(thread_pool),
            );
            self.image.record_removal();
            progress.removable_slots.truncate(start);
            progress.is_maintenance_due = true;
        }
        progress.removable_slots.shrink_to(MIN_BATCH_LIMIT);
        true
    }
}
