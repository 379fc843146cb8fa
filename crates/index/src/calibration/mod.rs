//! Finds the least search effort that gives the promised recall on a collection's own data.
//!
//! A background thread samples queries, finds their true neighbors, and searches the index at
//! several efforts. There are two kinds of sample, and both must pass:
//! stored rows, which exist before the first search, and recent real queries, which can come from
//! another distribution.
//!
//! Until the first round, and when a collection outgrows the last one, searches spend more.

mod ground_truth;
mod ladder;
mod reference;
mod round;

use std::cell::Cell;
use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use tidegate_filter::Filter;
use tidegate_store::TableView;

use self::ladder::{EffortLadder, MAX_EFFORT};
use crate::collection::CollectionIndexes;
use crate::engine::EngineState;
use crate::pipeline::tracked_index::BATCH_ROWS;

/// The `k` of the promised recall.
pub(crate) const PROMISED_K: usize = 10;
/// The most real queries in one round, and that for a large collection, whose searches cost enough
/// for a narrower margin to pay.
const SAMPLE_SIZE: usize = 224;
const LARGE_SAMPLE_SIZE: usize = 1_024;
/// Fewer new real queries than this wait for a later round. The margin of 32 queries would be
/// so wide that even perfect searches barely pass.
const MIN_QUERY_COUNT: usize = 64;
/// Once the sample is full, one in this many queries replaces its oldest.
const QUERY_SAMPLING_PERIOD: u32 = 61;
/// The effort for a collection that is too large to scan before the first round.
const UNCALIBRATED_EFFORT: f32 = 4.0;
/// The margin until real queries have been sampled, since they can be harder than stored rows.
const UNKNOWN_QUERIES_MARGIN: f32 = 1.5;
/// A collection that has grown by this factor is calibrated ahead of the CPU budget. The
/// rounds of a bulk load add up to a constant cost per row.
const GROWTH_FACTOR: usize = 2;
/// Samples no longer describe a collection that has grown by this factor.
const MAX_SAMPLE_GROWTH: f32 = 1.125;
/// A large collection then gets up to this many rounds at once. Each narrows the margin, which
/// soon saves more search time than it costs.
const MAX_EXTRA_ROUNDS: u32 = 3;
/// The time between routine rounds, in units of the time that a round takes.
const IDLE_RATIO: u32 = 100;
/// The same while the effort has not converged, and for all indexes together.
const SHORT_IDLE_RATIO: u32 = 50;
/// The same for the rounds of a growing collection.
const LOADING_IDLE_RATIO: u32 = 20;
/// For the time between rounds, a round counts as at least this long.
const MIN_ROUND_DURATION: Duration = Duration::from_millis(50);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// How affordable an exact scan of a table is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TableSize {
    /// It is as fast as an index search.
    Small,
    /// It is acceptable until the effort is calibrated.
    Medium,
    Large,
}

impl TableSize {
    pub fn classify(table: TableView<'_>, exact_scan_bytes: usize) -> Self {
        const MEDIUM_RATIO: usize = 128;
        match table.get_slot_count() as usize
            * table.get_collection().settings.dimension
            * size_of::<f32>()
        {
            bytes if bytes <= exact_scan_bytes => Self::Small,
            bytes if bytes / MEDIUM_RATIO < exact_scan_bytes => Self::Medium,
            _ => Self::Large,
        }
    }
}

/// The outcome of the last round.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct CalibrationResult {
    /// Infinite if only an exact scan reaches the recall.
    pub effort: f32,
    pub recall: f32,
    /// The size of the collection in that round, or zero if there was none.
    pub row_count: usize,
    /// Whether any round has included real queries.
    pub has_real_queries: bool,
}

/// The calibration of one vector index.
#[derive(Default)]
pub(crate) struct Calibration {
    effort_bits: AtomicU32,
    recall_bits: AtomicU32,
    row_count: AtomicUsize,
    has_real_queries: AtomicBool,
    /// Distinct real queries with their hashes. Repeats of one query are not independent samples.
    queries: Mutex<VecDeque<(u64, Box<[f32]>)>>,
    query_count: AtomicUsize,
    /// The queries that were considered for a sample, repeats included.
    search_count: AtomicUsize,
    is_large: AtomicBool,
    history: Mutex<History>,
}

/// The state that only the calibrator thread uses.
#[derive(Default)]
struct History {
    ladder: EffortLadder,
    /// Seeds the samples of rows.
    round_count: u64,
    change_count: u64,
    polled_row_count: usize,
    /// Set when the collection outgrows its samples, but not by a restart.
    remaining_extra_rounds: u32,
    /// When the last round ended, and how long it took.
    last_round: Option<(Instant, Duration)>,
}

impl Calibration {
    pub fn get_result(&self) -> CalibrationResult {
        CalibrationResult {
            row_count: self.row_count.load(Ordering::Acquire),
            has_real_queries: self.has_real_queries.load(Ordering::Relaxed),
            effort: f32::from_bits(self.effort_bits.load(Ordering::Relaxed)),
            recall: f32::from_bits(self.recall_bits.load(Ordering::Relaxed)),
        }
    }

    pub fn set_result(&self, result: CalibrationResult) {
        self.effort_bits
            .store(result.effort.to_bits(), Ordering::Relaxed);
        self.recall_bits
            .store(result.recall.to_bits(), Ordering::Relaxed);
        self.has_real_queries
            .store(result.has_real_queries, Ordering::Relaxed);
        self.row_count.store(result.row_count, Ordering::Release);
    }

    /// Returns the effort for a search among `row_count` rows, or `None` to scan them exactly.
    /// `can_scan` tells whether a scan is affordable while the effort is unknown.
    pub fn get_effort(&self, row_count: usize, can_scan: bool) -> Option<f32> {
        let result = self.get_result();
        // On the hardest data, the work for a given recall is proportional to the row count. The
        // square allows for indexes whose work has a part that the effort does not scale.
        let growth = (row_count as f32 / result.row_count as f32)
            .max(1.0)
            .powi(2);
        if result.row_count > 0 && growth <= UNCALIBRATED_EFFORT {
            let margin = if result.has_real_queries {
                1.0
            } else {
                UNKNOWN_QUERIES_MARGIN
            };
            return result
                .effort
                .is_finite()
                .then(|| (result.effort * growth * margin).min(MAX_EFFORT));
        }
        let effort = (UNCALIBRATED_EFFORT * result.effort.max(1.0)).min(MAX_EFFORT);
        (!can_scan).then_some(effort)
    }

    /// Offers a real query for the sample.
    #[inline]
    pub fn offer_query(&self, vector: &[f32]) {
        thread_local! {
            static OFFER_COUNT: Cell<u32> = const { Cell::new(0) };
        }
        let offer_count = OFFER_COUNT.replace(OFFER_COUNT.get().wrapping_add(1));
        let sample_size = if self.is_large.load(Ordering::Relaxed) {
            LARGE_SAMPLE_SIZE
        } else {
            SAMPLE_SIZE
        };
        if (offer_count.is_multiple_of(QUERY_SAMPLING_PERIOD)
            || self.query_count.load(Ordering::Relaxed) < sample_size)
            && let Some(mut queries) = self.queries.try_lock()
        {
            self.search_count.fetch_add(1, Ordering::Relaxed);
            let hash = FxBuildHasher.hash_one(bytemuck::cast_slice::<_, u8>(vector));
            if queries.iter().any(|&(other_hash, _)| other_hash == hash) {
                return;
            }
            if queries.len() >= sample_size {
                queries.pop_front();
            }
            queries.push_back((hash, vector.into()));
            self.query_count.store(queries.len(), Ordering::Relaxed);
        }
    }

    /// Takes the sampled real queries, if there are enough of them.
    fn take_queries(&self) -> Vec<Box<[f32]>> {
        let mut queries = self.queries.lock();
        if queries.len() < MIN_QUERY_COUNT {
            return Vec::new();
        }
        self.query_count.store(0, Ordering::Relaxed);
        queries.drain(..).map(|(_, vector)| vector).collect()
    }

    /// Returns whether a round is due for an index of `row_count` rows after `change_count` changes.
    fn find_urgency(
        &self,
        row_count: usize,
        change_count: u64,
        size: TableSize,
    ) -> Option<Urgency> {
        let result = self.get_result();
        let mut history = self.history.lock();
        let query_count = self.query_count.load(Ordering::Relaxed);
        let is_large = size == TableSize::Large;
        self.is_large.store(is_large, Ordering::Relaxed);
        let has_queries = query_count >= MIN_QUERY_COUNT;
        // A round is soon outdated while a bulk load adds over 0.2% between two polls.
        let polled_row_count = std::mem::replace(&mut history.polled_row_count, row_count);
        let is_loading = row_count > polled_row_count + polled_row_count / 500 + BATCH_ROWS;
        let is_outgrown = row_count as f32 > result.row_count as f32 * MAX_SAMPLE_GROWTH;
        let is_imprecise = is_outgrown || has_queries && !history.ladder.has_converged();
        // Until a small index has been searched often, its searches cost less than a round.
        let search_count = self.search_count.load(Ordering::Relaxed);
        if row_count <= round::MIN_ROW_COUNT
            || !is_large && !result.has_real_queries && search_count < SAMPLE_SIZE
        {
            return None;
        }
        let get_due_time = |idle_ratio: u32| {
            history
                .last_round
                .map_or_else(Instant::now, |(end_time, duration)| {
                    end_time + duration.max(MIN_ROUND_DURATION) * idle_ratio
                })
        };
        let is_immediate = if is_loading {
            row_count >= result.row_count * GROWTH_FACTOR
                && get_due_time(LOADING_IDLE_RATIO) <= Instant::now()
        } else {
            row_count >= result.row_count * GROWTH_FACTOR
                || is_large && is_outgrown
                || has_queries && !result.has_real_queries
                || is_large
                    && is_imprecise
                    && query_count >= SAMPLE_SIZE
                    && history.remaining_extra_rounds > 0
        };
        if is_immediate {
            return Some(Urgency::Immediate);
        }
        let has_changed = change_count - history.change_count > row_count as u64 / 8
            || row_count > result.row_count * 33 / 32;
        let due_time = get_due_time(if is_imprecise {
            SHORT_IDLE_RATIO
        } else {
            IDLE_RATIO
        });
        ((has_changed || has_queries) && due_time <= Instant::now())
            .then_some(Urgency::Budgeted { due_time })
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    /// The effort is unknown or imprecise, and searches pay a margin for that.
    Immediate,
    /// The round waits for its share of the CPU budget.
    Budgeted { due_time: Instant },
}

/// Lists the indexes that are due for a round, by collection name, most urgent first. It also drops
/// unused partial indexes, which needs the same periodic visit.
fn list_due_indexes(engine: &EngineState) -> Vec<(Urgency, Arc<str>, Option<Arc<Filter>>)> {
    let mut due_indexes = Vec::new();
    let collections = engine.pipeline.load().feed.collections.load_full();
    for table in engine.store.pin_latest().list_tables() {
        let collection = table.get_collection();
        let size = TableSize::classify(table, engine.context.options.exact_scan_bytes);
        let Some(indexes) = collections
            .get(&collection.id)
            .filter(|indexes| indexes.has_vectors && size != TableSize::Small)
        else {
            continue;
        };
        let managed = &indexes.vectors.structure;
        let indexed_row_count = table
            .get_row_count()
            .saturating_sub(indexes.vectors.get_backlog_row_count());
        let urgency =
            managed
                .calibration
                .find_urgency(indexed_row_count, managed.get_change_count(), size);
        due_indexes.extend(urgency.map(|urgency| (urgency, Arc::clone(&indexes.name), None)));
        managed
            .partial_indexes
            .drop_unused_indexes(table.get_row_count());
        for partial in managed.partial_indexes.list_indexes() {
            let urgency = partial.calibration.find_urgency(
                partial.get_row_count(),
                partial.get_change_count(),
                TableSize::Medium,
            );
            let filter = Some(Arc::clone(&partial.filter));
            due_indexes.extend(urgency.map(|urgency| (urgency, Arc::clone(&indexes.name), filter)));
        }
    }
    due_indexes.sort_by_key(|(urgency, ..)| *urgency);
    due_indexes
}

/// Returns whether no large collection awaits a round that lowers its effort severalfold.
pub(crate) fn is_calibrated(engine: &EngineState) -> bool {
    let collections = engine.pipeline.load().feed.collections.load_full();
    engine.store.pin_latest().list_tables().all(|table| {
        let size = TableSize::classify(table, engine.context.options.exact_scan_bytes);
        let is_pending = |indexes: &Arc<CollectionIndexes>| {
            let result = indexes.vectors.structure.calibration.get_result();
            let calibrated_row_count = result.row_count.max(round::MIN_ROW_COUNT);
            indexes.has_vectors && table.get_row_count() >= calibrated_row_count * GROWTH_FACTOR
        };
        size != TableSize::Large
            || !collections
                .get(&table.get_collection().id)
                .is_some_and(is_pending)
    })
}

/// Calibrates the vector indexes until the engine stops.
pub(crate) fn run_calibrator(engine: &EngineState) {
    let mut next_round_time = Instant::now();
    while !engine.context.is_stopping() {
        for (urgency, name, filter) in list_due_indexes(engine) {
            let start_time = Instant::now();
            if urgency == Urgency::Immediate {
                round::run_round(engine, &name, filter.as_deref());
            } else if next_round_time <= start_time {
                round::run_round(engine, &name, filter.as_deref());
                next_round_time = Instant::now() + start_time.elapsed() * SHORT_IDLE_RATIO;
            }
        }
        engine.context.calibrator_signal.wait_for(POLL_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROW_COUNT: usize = 100_000;

    fn offer_queries(calibration: &Calibration, distinct_count: usize) {
        for index in 0..1_000 {
            calibration.offer_query(&[(index % distinct_count) as f32, 1.0]);
        }
    }

    /// Every effort would fail the margin of so small a sample, which forces exact scans.
    #[test]
    fn a_few_repeated_queries_form_no_sample_and_cause_one_round() {
        let calibration = Calibration::default();
        let is_due = || {
            calibration
                .find_urgency(ROW_COUNT, 0, TableSize::Medium)
                .is_some()
        };
        assert!(!is_due());
        offer_queries(&calibration, 3);
        assert!(is_due());
        assert!(calibration.take_queries().is_empty());

        calibration.set_result(CalibrationResult {
            effort: 1.0,
            recall: 0.96,
            row_count: ROW_COUNT,
            has_real_queries: false,
        });
        offer_queries(&calibration, 3);
        assert!(!is_due());

        offer_queries(&calibration, 100);
        assert!(is_due());
        assert_eq!(calibration.take_queries().len(), 100);
    }
}
