//! Removes expired rows from the indexes and releases their slots to the store.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use rayon::ThreadPool;
use rustc_hash::FxHashMap;
use tidegate_core::limits::{MAX_ATTRIBUTES_BYTES, MAX_DIMENSION, MAX_STORED_ID_BYTES};
use tidegate_core::{CollectionId, Timestamp};
use tidegate_store::{Slot, Snapshot};

use super::Pipeline;
use super::feed::CollectionMap;
use super::history::History;
use super::tracked_index::Workload;
use crate::collection::CollectionIndexes;
use crate::context::EngineContext;

/// A node that is low on memory keeps its whole history up to one expired row or byte for this many live ones.
const LOW_MEMORY_ROW_DIVISOR: usize = 16;
/// The history that it keeps beyond that, which suffices for single searches while no shard lags.
const LOW_MEMORY_HISTORY_DURATION: Duration = Duration::from_secs(1);
/// The number of slots from which the bytes of live and expired rows are estimated.
const SAMPLE_SLOT_COUNT: usize = 1024;
/// Long attributes are in memory twice, in full and elided.
const MAX_ROW_BYTES: usize =
    MAX_STORED_ID_BYTES + 2 * MAX_ATTRIBUTES_BYTES + MAX_DIMENSION * size_of::<f32>();

/// Works in rounds: each raises the floor, and ends when the rows below it are removed.
pub(super) struct Reclaimer {
    context: Arc<EngineContext>,
    history: History,
    floor: Timestamp,
    /// The collections that have rows left to remove in this round.
    collections: Vec<(CollectionId, Arc<CollectionIndexes>)>,
}

impl Reclaimer {
    pub fn new(context: &Arc<EngineContext>) -> Self {
        Self {
            context: Arc::clone(context),
            history: History::default(),
            floor: Timestamp::ZERO,
            collections: Vec::new(),
        }
    }

    /// Returns whether a round has rows left to remove. Starting one visits every collection.
    pub fn is_in_round(&self) -> bool {
        !self.collections.is_empty()
    }

    /// Reclaims rows until `deadline`. `snapshot` holds every unreleased slot committed through
    /// `available`.
    pub fn reclaim(
        &mut self,
        pipeline: &Pipeline,
        snapshot: &Snapshot,
        available: Timestamp,
        thread_pool: &ThreadPool,
        deadline: Instant,
    ) -> Workload {
        if !self.is_in_round() {
            self.start_round(pipeline, snapshot, available);
        }
        let had_rows = !self.collections.is_empty();
        self.collections.retain(|(id, indexes)| {
            let has_rows = snapshot.get_table(*id).is_some_and(|table| {
                !indexes
                    .iter()
                    .all(|index| index.remove_expired_rows(table, thread_pool, deadline))
            });
            if let Some(text) = indexes.text.as_ref().filter(|_| !has_rows) {
                let expired_rows = &text.structure.expired_rows;
                expired_rows.pop_front(expired_rows.copy_tail(self.floor).len());
            }
            has_rows
        });
        if !self.collections.is_empty() {
            return Workload::Due;
        }
        pipeline.subscription.release_through(self.floor);
        if had_rows || pipeline.feed.has_garbage(self.floor) {
            Workload::Deferred
        } else {
            Workload::Idle
        }
    }

    fn start_round(&mut self, pipeline: &Pipeline, snapshot: &Snapshot, available: Timestamp) {
        let collections = pipeline.feed.collections.load_full();
        let duration = self.context.get_history_duration();
        let (now, requested) = (Instant::now(), pipeline.take_oldest_request());
        let oldest_request = self.history.record_request(now, requested, duration);
        let is_history_too_large = pipeline.is_memory_low.load(Ordering::Relaxed)
            && has_large_history(snapshot, pipeline.feed.get_expired_row_count());
        let history_start = if is_history_too_large {
            self.history
                .advance(now, available, duration.min(LOW_MEMORY_HISTORY_DURATION))
        } else {
            self.history
                .advance(now, available, duration)
                .min(oldest_request)
        };
        let target = self
            .choose_floor(pipeline, &collections, snapshot, available)
            .min(history_start);
        // The oldest view can be inside a batch, none of whose slots may be released then.
        let oldest_view = pipeline.raise_floor(target.max(self.floor));
        let expired_rows;
        (expired_rows, self.floor) = pipeline.feed.take_expired_rows(oldest_view);
        let mut expired_slots = FxHashMap::<_, Vec<Slot>>::default();
        for rows in expired_rows {
            expired_slots
                .entry(rows.collection)
                .or_default()
                .extend(rows.slots);
        }
        for (id, slots) in expired_slots {
            if let Some(indexes) = collections.get(&id) {
                indexes.iter().for_each(|index| index.expire_rows(&slots));
                self.collections.push((id, Arc::clone(indexes)));
            }
        }
    }

    /// Normally the floor stays behind every index that can serve, so a lagging replica still
    /// answers older tokens. When that retains too many expired rows, the floor passes the index,
    /// which then serves nothing and skips superseded versions until it has caught up.
    fn choose_floor(
        &self,
        pipeline: &Pipeline,
        collections: &CollectionMap,
        snapshot: &Snapshot,
        available: Timestamp,
    ) -> Timestamp {
        let expired_row_count = pipeline.feed.get_expired_row_count();
        if expired_row_count > self.context.options.min_retained_rows
            && expired_row_count > count_live_rows(snapshot) / 4
        {
            return available;
        }
        let max_bytes = self.context.options.max_retained_bytes;
        if expired_row_count > max_bytes / MAX_ROW_BYTES {
            let (live_bytes, expired_bytes) = estimate_row_bytes(snapshot, expired_row_count);
            if expired_bytes > max_bytes.max(live_bytes / 4) {
                return available;
            }
        }
        collections
            .values()
            .flat_map(|indexes| indexes.iter())
            .filter(|index| pipeline.can_serve(index.backlog.get_watermark(available)))
            .map(|index| index.backlog.get_indexed_timestamp())
            .fold(available, Timestamp::min)
    }
}

/// Returns whether the expired rows exceed their share of the live rows, by count or by bytes.
fn has_large_history(snapshot: &Snapshot, expired_row_count: usize) -> bool {
    let live_row_count = count_live_rows(snapshot);
    if expired_row_count == 0 || expired_row_count > live_row_count / LOW_MEMORY_ROW_DIVISOR {
        return expired_row_count > 0;
    }
    let (live_bytes, expired_bytes) = estimate_row_bytes(snapshot, expired_row_count);
    expired_bytes > live_bytes / LOW_MEMORY_ROW_DIVISOR
}

/// Returns the memory of the live rows and that of the expired ones, of which there is at least one.
/// No checkpoint moves the long vector of an expired row to a file.
fn estimate_row_bytes(snapshot: &Snapshot, expired_row_count: usize) -> (usize, usize) {
    let stride = (count_live_rows(snapshot) + expired_row_count).div_ceil(SAMPLE_SLOT_COUNT);
    let (mut live_bytes, mut expired_bytes) = (0, 0);
    for table in snapshot.list_tables() {
        let slot_count = table.get_slot_count();
        for (slot, row) in table.read_rows((0..slot_count).step_by(stride).map(Slot)) {
            let weight = stride.min((slot_count - slot.0) as usize);
            let bytes = weight
                * (row.id.len()
                    + row.attributes.get_heap_size_bytes()
                    + row.vector.get_heap_size_bytes());
            match table
                .get_lifetime(slot)
                .map(|lifetime| lifetime.expiry_timestamp)
            {
                Some(Timestamp::MAX) => live_bytes += bytes,
                _ => expired_bytes += bytes,
            }
        }
    }
    (live_bytes, expired_bytes)
}

fn count_live_rows(snapshot: &Snapshot) -> usize {
    snapshot
        .list_tables()
        .map(|table| table.get_row_count())
        .sum()
}
