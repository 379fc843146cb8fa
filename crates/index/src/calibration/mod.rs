//! Finds the least search effort that gives the promised recall on a collection's own data.
//!
//! A background thread continually samples queries, and measures their recall at every effort. There
//! are two kinds of sample, and both must pass: stored rows, which exist before the first search,
//! and recent real queries, which can come from another distribution.
//!
//! Each [`SearchClass`] has its own samples and effort. Until there are enough samples, and when a
//! collection outgrows them, searches spend more. So does a search whose hits are more distant than
//! those of most samples; see [`strata`].

mod alarm;
mod audit;
pub(crate) mod calibrator;
mod classes;
mod code_scans;
mod coverage;
mod curve;
mod ladder;
mod progress;
mod queries;
pub(crate) mod readiness;
mod sampler;
mod served_recall;
mod strata;

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering};

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidegate_store::TableView;

pub(crate) use self::classes::{CalibrationResults, IndexCalibration, SearchClass};
pub(crate) use self::code_scans::CodeScanCalibration;
pub(crate) use self::coverage::Coverage;
use self::curve::MAX_EFFORT;
use self::progress::Progress;
pub(crate) use self::progress::compute_reference_effort;
use self::queries::{MAX_QUEUED_QUERIES, QueryQueue};
pub(crate) use self::strata::StratumEfforts;
use crate::context::EngineOptions;

/// A search for fewer hits finds this many, and returns the best of them.
pub(crate) const MIN_SAMPLED_K: usize = 10;
/// Recall is measured for this many *prefixes* of the hits. Prefix 0 stands for all hits, and any
/// other prefix `n` for the first `n`.
const PREFIX_COUNT: usize = MIN_SAMPLED_K;
/// The largest `k` of the promised recall.
const MAX_SAMPLED_K: usize = 100;
/// The margin until real queries have been sampled, since they can be harder than stored rows.
const UNKNOWN_QUERIES_MARGIN: f32 = 1.5;
/// A result no longer describes a collection that has grown by this factor.
const MAX_GROWTH: usize = 2;

/// Returns the number of hits in `prefix` for a search of `k` hits.
fn get_prefix_length(prefix: usize, k: usize) -> usize {
    if prefix == 0 { k } else { prefix }
}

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
        match table.get_row_count() * table.get_collection().settings.dimension * size_of::<f32>() {
            bytes if bytes <= exact_scan_bytes => Self::Small,
            bytes if bytes / MEDIUM_RATIO < exact_scan_bytes => Self::Medium,
            _ => Self::Large,
        }
    }
}

/// Returns whether `table` is calibrated before it is searched, and then sampled until its margin is
/// narrow. That includes the largest medium tables, whose first few hundred scans would cost more.
fn is_calibrated_eagerly(table: TableView<'_>, options: &EngineOptions) -> bool {
    TableSize::classify(table, options.exact_scan_bytes / 4) == TableSize::Large
}

/// What the samples say of an index.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CalibrationResult {
    /// Infinite if only an exact scan reaches the recall.
    pub effort: f32,
    pub recall: f32,
    /// The size of the index when it was sampled, or zero if it was not.
    pub row_count: usize,
    /// Whether the samples include enough real queries.
    pub has_real_queries: bool,
}

impl CalibrationResult {
    fn is_outgrown(self, row_count: usize) -> bool {
        row_count >= self.row_count * MAX_GROWTH
    }

    /// Returns the effort for `row_count` rows, or `None` if only an exact scan reaches the recall.
    /// Without samples, it is the highest effort.
    fn compute_effort(self, row_count: usize) -> Option<f32> {
        let effort = match self {
            Self { row_count: 0, .. } => return Some(MAX_EFFORT),
            Self {
                has_real_queries: true,
                ..
            } => self.effort,
            _ => (self.effort * UNKNOWN_QUERIES_MARGIN).max(1.0),
        };
        // On the hardest data, the work for a given recall is proportional to the row count. The
        // square allows for indexes whose work has a part that the effort does not scale.
        let growth = (row_count as f32 / self.row_count as f32).max(1.0);
        (effort.is_finite()).then(|| (effort * growth.powi(2)).min(MAX_EFFORT))
    }
}

/// The calibration of one class of searches in one vector index.
#[derive(Default)]
pub(crate) struct Calibration {
    effort_bits: AtomicU32,
    recall_bits: AtomicU32,
    /// The result of [`served_recall::ServedRecall::get_missed_share`].
    missed_share_bits: AtomicU32,
    row_count: AtomicUsize,
    has_real_queries: AtomicBool,
    stratum_efforts: ArcSwap<StratumEfforts>,
    /// Stops growing at [`MAX_QUEUED_QUERIES`].
    search_count: AtomicUsize,
    queries: QueryQueue,
    progress: Mutex<Progress>,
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

    /// Returns the recall that the result predicts, or that of recent searches if it is lower.
    pub fn get_recall(&self) -> Option<f32> {
        let result = self.get_result();
        let missed_share = f32::from_bits(self.missed_share_bits.load(Ordering::Relaxed));
        (result.row_count > 0).then_some(result.recall.min(1.0 - missed_share))
    }

    fn restore_result(&self, result: CalibrationResult) {
        self.set_result(result);
        if result.has_real_queries {
            self.progress.lock().adopt_checkpoint(result.row_count);
        }
    }

    fn set_result(&self, result: CalibrationResult) {
        self.effort_bits
            .store(result.effort.to_bits(), Ordering::Relaxed);
        self.recall_bits
            .store(result.recall.to_bits(), Ordering::Relaxed);
        self.has_real_queries
            .store(result.has_real_queries, Ordering::Relaxed);
        self.row_count.store(result.row_count, Ordering::Release);
    }

    #[inline]
    fn record_search(&self) {
        if self.search_count.load(Ordering::Relaxed) < MAX_QUEUED_QUERIES {
            self.search_count.fetch_add(1, Ordering::Relaxed);
        }
    }
}
