//! Finds the least search effort that gives the promised recall on a collection's own data.
//!
//! A background thread samples queries, computes their true neighbors in one pass over the rows,
//! and searches the index at several efforts. There are two kinds of sample, and both must pass:
//! stored rows, which exist before the first search, and recent real queries, which can come from
//! another distribution.
//!
//! Until the first round, and when a collection outgrows the last one, searches spend more.

mod ground_truth;
mod ladder;
mod round;

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::ladder::{EffortLadder, MAX_EFFORT};
use crate::engine::EngineState;
use crate::managed_vector_index::ManagedVectorIndex;
use crate::pipeline::tracked_index::TrackedIndex;

/// Queries of each kind in one round.
const SAMPLE_SIZE: usize = 128;
/// Fewer new real queries than this wait for a later round.
const MIN_QUERY_COUNT: usize = 32;
/// Once the sample is full, one in this many queries replaces its oldest.
const QUERY_SAMPLING_PERIOD: u32 = 61;
/// The effort for a collection that is too large to scan before the first round.
const UNCALIBRATED_EFFORT: f32 = 4.0;
/// A collection that has grown by this factor is calibrated at once, outside the CPU budget. The
/// rounds of a bulk load add up to a constant cost per row.
const GROWTH_FACTOR: f32 = 1.5;
/// The time between other rounds, in units of the time that a round takes. It doubles while the
/// effort is stable, down to 1% of a core.
const MIN_IDLE_RATIO: u32 = 4;
const MAX_IDLE_RATIO: u32 = 100;
/// Rounds on a small collection are at least this far apart, per unit of the idle ratio.
const MIN_ROUND_DURATION: Duration = Duration::from_millis(50);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The outcome of the last round.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct CalibrationResult {
    /// Infinite if only an exact scan reaches the recall.
    pub effort: f32,
    pub recall: f32,
    /// The size of the collection in that round, or zero if there was none.
    pub row_count: usize,
}

/// The calibration of one vector index.
#[derive(Default)]
pub(crate) struct Calibration {
    effort_bits: AtomicU32,
    recall_bits: AtomicU32,
    row_count: AtomicUsize,
    queries: Mutex<VecDeque<Box<[f32]>>>,
    query_count: AtomicUsize,
    history: Mutex<History>,
}

/// The state that only the calibrator thread uses.
#[derive(Default)]
struct History {
    ladder: EffortLadder,
    /// Seeds the sample of stored rows.
    round_count: u64,
    change_count: u64,
    idle_ratio: u32,
    next_round_time: Option<Instant>,
}

impl Calibration {
    pub fn get_result(&self) -> CalibrationResult {
        CalibrationResult {
            row_count: self.row_count.load(Ordering::Acquire),
            effort: f32::from_bits(self.effort_bits.load(Ordering::Relaxed)),
            recall: f32::from_bits(self.recall_bits.load(Ordering::Relaxed)),
        }
    }

    pub fn set_result(&self, result: CalibrationResult) {
        self.effort_bits
            .store(result.effort.to_bits(), Ordering::Relaxed);
        self.recall_bits
            .store(result.recall.to_bits(), Ordering::Relaxed);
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
            return result
                .effort
                .is_finite()
                .then(|| (result.effort * growth).min(MAX_EFFORT));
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
        if (offer_count.is_multiple_of(QUERY_SAMPLING_PERIOD)
            || self.query_count.load(Ordering::Relaxed) < SAMPLE_SIZE)
            && let Some(mut queries) = self.queries.try_lock()
        {
            if queries.len() == SAMPLE_SIZE {
                queries.pop_front();
            }
            queries.push_back(vector.into());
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
        let mut queries = Vec::from(std::mem::take(&mut *queries));
        // Repeats of one query are not independent samples.
        queries.sort_unstable_by(|left, right| {
            bytemuck::cast_slice::<_, u32>(left).cmp(bytemuck::cast_slice(right))
        });
        queries.dedup();
        queries
    }

    fn is_outgrown(&self, row_count: usize) -> bool {
        row_count as f32 >= self.get_result().row_count as f32 * GROWTH_FACTOR
    }
}

fn is_round_due(
    index: &TrackedIndex<ManagedVectorIndex>,
    row_count: usize,
    is_budget_available: bool,
) -> bool {
    let calibration = &index.structure.calibration;
    let history = calibration.history.lock();
    let change_count = index.structure.get_change_count() - history.change_count;
    let has_news = change_count > row_count as u64 / 8
        || row_count > calibration.get_result().row_count * 33 / 32
        || calibration.query_count.load(Ordering::Relaxed) >= MIN_QUERY_COUNT;
    calibration.is_outgrown(row_count)
        || has_news
            && is_budget_available
            && history
                .next_round_time
                .is_none_or(|time| time <= Instant::now())
}

/// Calibrates the vector indexes until the engine stops.
pub(crate) fn run_calibrator(engine: &EngineState) {
    /// Keeps the rounds of all collections together within a tenth of a core.
    const SHARED_IDLE_RATIO: u32 = 9;
    let context = &engine.context;
    let mut next_round_time = Instant::now();
    while !context.is_stopping() {
        let mut due_collections = Vec::new();
        let collections = engine.pipeline.load().feed.collections.load_full();
        let is_budget_available = next_round_time <= Instant::now();
        for table in engine.store.pin_latest().list_tables() {
            let collection = table.get_collection();
            let bytes =
                table.get_slot_count() as usize * collection.settings.dimension * size_of::<f32>();
            if let Some(indexes) = collections.get(&collection.id)
                && bytes > context.options.exact_scan_bytes
                && table.get_row_count() > round::MIN_ROW_COUNT
                && is_round_due(&indexes.vectors, table.get_row_count(), is_budget_available)
            {
                let calibration = &indexes.vectors.structure.calibration;
                let is_outgrown = calibration.is_outgrown(table.get_row_count());
                due_collections.push((
                    calibration.history.lock().next_round_time,
                    is_outgrown,
                    collection.name.to_string(),
                ));
            }
        }
        drop(collections);
        due_collections.sort_unstable();
        for (_, is_outgrown, name) in due_collections {
            let start_time = Instant::now();
            if is_outgrown {
                round::run_round(engine, &name);
            } else if next_round_time <= start_time {
                round::run_round(engine, &name);
                next_round_time = Instant::now() + start_time.elapsed() * SHARED_IDLE_RATIO;
            }
        }
        context.calibrator_signal.wait_for(POLL_INTERVAL);
    }
}
