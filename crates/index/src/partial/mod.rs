//! Partial indexes: vector indexes over the rows that pass one frequently used filter.
//!
//! In the full index, the 10 nearest rows of a 1% subset are among the nearest 1,000 rows at best,
//! and arbitrarily far away if the subset is correlated with the vectors. In an index of that subset
//! they cost no more than an unfiltered search. Such indexes are created on demand, within a budget,
//! and dropped when they no longer pay for their maintenance. One also serves the filters that
//! overlap its own, such as those with a later time bound.
//!
//! A partial index takes each batch together with the full index, so it shares that index's tail
//! and watermark. It is not saved, and neither is its filter, whose operands a purge could not erase.

mod demand;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidegate_core::{IndexKind, Timestamp};
use tidegate_filter::Filter;
use tidegate_store::disk::try_background_read;
use tidegate_store::{Slot, TableView};

use self::demand::{Demand, compute_shape};
use crate::attribute::{AttributeIndex, AttributeReader, ManagedAttributeIndex, Selection};
use crate::calibration::IndexCalibration;
use crate::calibration::model::SearchRule;
use crate::managed_vector_index::create_index;
use crate::pipeline::tracked_index::TrackedIndex;
use crate::read::top_hits::is_match;
use crate::slot_set::SlotSet;
use crate::stopping::StoppingRule;
use crate::subset_index::SubsetIndex;
use crate::vector_index::UpdateContext;
use crate::vector_index::{IndexQuery, Reranker};

/// Fewer matching rows are scanned as fast as an index is searched.
const MIN_MATCH_COUNT: usize = 2_000;
/// Above this share of matching rows, the full index is nearly as fast.
const MAX_MATCH_FRACTION: f32 = 0.35;
/// The partial indexes of a collection together hold at most this many times its rows, which
/// bounds their memory and their cost for each write.
const ROW_BUDGET_RATIO: f32 = 1.1;
const MAX_INDEX_COUNT: usize = 512;
/// The rows that one maintenance step adds to an index that is being built.
const BUILD_STEP_ROWS: usize = 1_024;
/// An index is reviewed at this interval, and kept if it served one search for this many changes.
const UPDATE_INTERVAL: Duration = Duration::from_secs(60);
const MAX_CHANGES_PER_SEARCH: u64 = 100;

/// The index of the rows that pass one filter.
pub(crate) struct PartialIndex {
    pub filter: Arc<Filter>,
    shape: u64,
    pub calibration: IndexCalibration,
    subset: SubsetIndex,
    creation_time: Instant,
    is_built: AtomicBool,
    is_maintenance_due: AtomicBool,
    search_count: AtomicU64,
    change_count: AtomicU64,
    /// The time of the last review, and the change count then.
    last_update: Mutex<(Instant, u64)>,
}

impl PartialIndex {
    pub fn get_row_count(&self) -> usize {
        self.subset.get_row_count()
    }

    pub fn get_change_count(&self) -> u64 {
        self.change_count.load(Ordering::Relaxed)
    }

    /// Returns the fitted rule, if there is one that reaches the recall. An uncalibrated search
    /// would cost more than one without this index.
    pub fn get_rule(&self) -> Option<SearchRule> {
        self.calibration.get_rule(self.get_row_count(), true)
    }

    pub fn is_serving(&self) -> bool {
        self.get_rule().is_some()
    }

    pub fn record_search(&self) {
        self.search_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn search(
        &self,
        query: &IndexQuery<'_>,
        rule: &mut dyn StoppingRule,
        reranker: &mut dyn Reranker,
    ) {
        self.subset.search(query, rule, reranker);
    }

    pub fn compute_distance_factor(&self, vector: &[f32]) -> f64 {
        self.subset.compute_distance_factor(vector)
    }

    /// Returns whether the index is being built, or is new and awaits its calibration. One that gets
    /// few searches may never be calibrated.
    fn is_pending(&self) -> bool {
        !self.is_built.load(Ordering::Acquire)
            || !self.is_serving() && self.creation_time.elapsed() < UPDATE_INTERVAL
    }

    /// A review that keeps the index also keeps the structures in `attributes` that would replace it.
    fn is_worth_keeping(
        &self,
        now: Instant,
        attributes: &TrackedIndex<ManagedAttributeIndex>,
    ) -> bool {
        let (time, change_count) = &mut *self.last_update.lock();
        if now - *time < UPDATE_INTERVAL {
            return true;
        }
        *time = now;
        let new_change_count =
            self.get_change_count() - std::mem::replace(change_count, self.get_change_count());
        let is_kept = self.search_count.swap(0, Ordering::Relaxed) * MAX_CHANGES_PER_SEARCH
            > new_change_count;
        if is_kept && let Some(reader) = AttributeReader::open_latest(attributes) {
            (attributes.structure).retain_structures(&reader.select(&self.filter));
        }
        is_kept
    }
}

/// A filter that needs an index, and the attribute index that finds its rows.
struct Request {
    filter: Arc<Filter>,
    match_count: usize,
    attributes: Arc<TrackedIndex<ManagedAttributeIndex>>,
}

/// Returns whether `slot` passes `filter`, or `None` if that needs a damaged string. Searches then
/// test the row themselves.
fn test_row(table: TableView<'_>, slot: Slot, filter: &Filter) -> Option<bool> {
    try_background_read(|| is_match(table, slot, filter))
        .inspect_err(|_| table.record_substitution(slot))
        .ok()
}

type IndexMap = FxHashMap<Arc<Filter>, Arc<PartialIndex>>;

/// The partial indexes of one vector index.
#[derive(Default)]
pub(crate) struct PartialIndexes {
    indexes: ArcSwap<IndexMap>,
    demand: Mutex<Demand>,
    requests: Mutex<Vec<Request>>,
    /// The index being built, and the slots that it has yet to examine.
    build: Mutex<Option<(Arc<PartialIndex>, std::vec::IntoIter<Slot>)>>,
}

impl PartialIndexes {
    /// Returns the complete index of `filter`. It holds every matching row that left the tail before
    /// this call, so a search must copy the tail first.
    pub fn find_index(&self, filter: &Filter) -> Option<Arc<PartialIndex>> {
        self.indexes
            .load()
            .get(filter)
            .filter(|index| index.is_built.load(Ordering::Acquire))
            .cloned()
    }

    /// Returns the complete indexes whose filters differ from `filter` only in the operands of their
    /// comparisons. A search must copy the tail first.
    pub fn list_similar_indexes(&self, filter: &Filter) -> Vec<Arc<PartialIndex>> {
        let shape = compute_shape(filter);
        self.indexes
            .load()
            .values()
            .filter(|index| index.shape == shape && index.is_built.load(Ordering::Acquire))
            .cloned()
            .collect()
    }

    pub fn list_indexes(&self) -> Vec<Arc<PartialIndex>> {
        let indexes = self.indexes.load();
        indexes
            .values()
            .filter(|index| index.is_built.load(Ordering::Acquire))
            .cloned()
            .collect()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.indexes
            .load()
            .values()
            .map(|index| index.subset.get_memory_bytes())
            .sum()
    }

    /// Counts a search that found no index for `filter`, and returns whether it requested one.
    pub fn record_miss(
        &self,
        filter: &Filter,
        match_count: usize,
        row_count: usize,
        attributes: &Arc<TrackedIndex<ManagedAttributeIndex>>,
    ) -> bool {
        let is_suitable = match_count >= MIN_MATCH_COUNT
            && match_count as f32 <= row_count as f32 * MAX_MATCH_FRACTION;
        if !is_suitable
            || !self
                .demand
                .lock()
                .record_use(filter, match_count, Instant::now())
        {
            return false;
        }
        // An index of the same shape may serve this filter too, so it is built and calibrated first.
        let shape = compute_shape(filter);
        let is_building = self
            .indexes
            .load()
            .values()
            .any(|index| index.shape == shape && index.is_pending());
        let mut requests = self.requests.lock();
        let is_new = !is_building
            && requests.len() < MAX_INDEX_COUNT
            && !requests
                .iter()
                .any(|request| compute_shape(&request.filter) == shape);
        if is_new {
            requests.push(Request {
                filter: Arc::new(filter.clone()),
                match_count,
                attributes: Arc::clone(attributes),
            });
        }
        is_new
    }

    pub fn has_requests(&self) -> bool {
        !self.requests.lock().is_empty()
    }

    /// Drops the indexes that are rarely used, and all of them if they have outgrown the budget.
    pub fn drop_unused_indexes(
        &self,
        row_count: usize,
        attributes: &TrackedIndex<ManagedAttributeIndex>,
    ) {
        let (indexes, now) = (self.indexes.load(), Instant::now());
        let is_over_budget = count_rows(&indexes) > 2 * get_row_budget(row_count);
        for index in indexes
            .values()
            .filter(|index| is_over_budget || !index.is_worth_keeping(now, attributes))
        {
            self.indexes.rcu(|indexes| {
                let mut indexes = IndexMap::clone(indexes);
                indexes.remove(&index.filter);
                indexes
            });
        }
    }

    pub fn insert(&self, slots: &[Slot], table: TableView<'_>) {
        self.distribute_rows(slots, table, false, |subset, slots| {
            subset.insert(slots, UpdateContext::new(&table))
        });
    }

    pub fn remove(&self, slots: &[Slot], table: TableView<'_>) {
        self.distribute_rows(slots, table, true, |subset, slots| {
            subset.remove(slots, UpdateContext::new(&table))
        });
    }

    /// Passes each index the slots that match its filter. A temporary attribute index of the batch
    /// finds them, so the cost for each row does not grow with the number of filters.
    fn distribute_rows(
        &self,
        slots: &[Slot],
        table: TableView<'_>,
        includes_damaged_rows: bool,
        update: impl Fn(&SubsetIndex, &[Slot]),
    ) {
        let indexes = self.indexes.load();
        if indexes.is_empty() {
            return;
        }
        let batch_index = AttributeIndex::default();
        let rows = table
            .read_rows(slots.iter().copied())
            .map(|(slot, row)| (slot, row.attributes.get_elided()));
        batch_index.insert(batch_index.build_batch(rows), (Timestamp::ZERO, 0));
        let batch_index = batch_index.get_snapshot();
        let mut matching_slots = Vec::new();
        for index in indexes.values() {
            matching_slots.clear();
            match batch_index.select(&index.filter) {
                Selection::All => matching_slots.extend(slots),
                selection => {
                    selection.visit_lists(&mut |list| matching_slots.extend(list.get_slots()))
                }
            }
            matching_slots.retain(|&slot| {
                test_row(table, slot, &index.filter).unwrap_or(includes_damaged_rows)
            });
            if !matching_slots.is_empty() {
                update(&index.subset, &matching_slots);
                index
                    .change_count
                    .fetch_add(matching_slots.len() as u64, Ordering::Relaxed);
                index.is_maintenance_due.store(true, Ordering::Relaxed);
            }
        }
    }

    /// Does one step of building and maintenance, and returns whether more is due. `indexed_slots`
    /// are those of the full index.
    pub fn maintain(&self, table: TableView<'_>, indexed_slots: &SlotSet) -> bool {
        let mut build = self.build.lock();
        if build.is_none() {
            *build = self.start_build(table);
        }
        // An index that was dropped misses removals, so it must not be touched again.
        let indexes = self.indexes.load();
        build.take_if(|(index, _)| !indexes.contains_key(&index.filter));
        if let Some((index, candidates)) = &mut *build {
            let slots: Vec<Slot> = candidates
                .take(BUILD_STEP_ROWS)
                .filter(|&slot| indexed_slots.contains(slot))
                .collect();
            let rows = table
                .read_rows(slots.into_iter())
                .filter(|&(slot, _)| test_row(table, slot, &index.filter) == Some(true));
            index.subset.insert(
                &rows.map(|(slot, _)| slot).collect::<Vec<_>>(),
                UpdateContext::new(&table),
            );
            index.is_maintenance_due.store(true, Ordering::Relaxed);
            if candidates.len() == 0 {
                index.is_built.store(true, Ordering::Release);
                *build = None;
            }
        }
        let mut is_more_due = build.is_some() || self.has_requests();
        for index in indexes
            .values()
            .filter(|index| index.is_maintenance_due.load(Ordering::Relaxed))
        {
            let is_due = index.subset.maintain(UpdateContext::new(&table));
            index.is_maintenance_due.store(is_due, Ordering::Relaxed);
            is_more_due |= is_due;
        }
        is_more_due
    }

    /// Publishes an empty index for the newest request if the budget allows, and lists its candidates.
    fn start_build(
        &self,
        table: TableView<'_>,
    ) -> Option<(Arc<PartialIndex>, std::vec::IntoIter<Slot>)> {
        let Request {
            filter,
            match_count,
            attributes,
        } = self.requests.lock().pop()?;
        let indexes = self.indexes.load();
        // An attribute index that has been replaced since the request lacks the later rows.
        if attributes.structure.is_rebuild_due()
            || indexes.len() >= MAX_INDEX_COUNT
            || indexes.contains_key(&filter)
            || count_rows(&indexes) + match_count > get_row_budget(table.get_row_count())
        {
            return None;
        }
        let candidates = AttributeReader::new(&attributes, Timestamp::MAX)
            .select(&filter)
            .to_slot_set()?;
        let index = Arc::new(PartialIndex {
            shape: compute_shape(&filter),
            filter,
            calibration: IndexCalibration::default(),
            subset: SubsetIndex::new(create_index(
                IndexKind::Partitioned,
                table.get_collection().settings,
            )),
            creation_time: Instant::now(),
            is_built: AtomicBool::new(false),
            is_maintenance_due: AtomicBool::new(false),
            search_count: AtomicU64::new(0),
            change_count: AtomicU64::new(0),
            last_update: Mutex::new((Instant::now(), 0)),
        });
        self.indexes.rcu(|indexes| {
            let mut indexes = IndexMap::clone(indexes);
            indexes.insert(Arc::clone(&index.filter), Arc::clone(&index));
            indexes
        });
        Some((index, candidates.iter().collect::<Vec<_>>().into_iter()))
    }
}

fn count_rows(indexes: &IndexMap) -> usize {
    indexes.values().map(|index| index.get_row_count()).sum()
}

fn get_row_budget(row_count: usize) -> usize {
    (row_count as f32 * ROW_BUDGET_RATIO) as usize
}
