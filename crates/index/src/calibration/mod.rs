//! Fits the rule that ends searches to a collection's own data, and checks the recall that it gives.
//!
//! A background thread samples queries: [synthetic] ones made of stored rows, which exist before the
//! first search and include the hard kinds, and recent real ones. It [traces](trace) the features and
//! the misses of each round of their searches, and [fits](fitting) a [model] that predicts the misses.
//! The [trainer] schedules that work, and tightens the model when real searches miss the recall.
//!
//! The limit on the predicted misses is lowered until each kind of sample passes by itself. It is
//! also lower while there are few samples, and after the row count has changed. If the recall of one
//! kind of real search falls, the *strictness* doubles: the limit is halved, quantized distances are
//! trusted less, and the model is fitted again. At the maximum strictness, searches become exact scans.
//! A filter or a `k` above 10 raises the strictness, by a factor that tends to 1 as the samples grow.
//!
//! A search runs as a *reference search*, with far more work, if there is no model or it is unlike
//! all samples. So does one with a `k` below 10 or a score threshold, if its query is much farther
//! from the nearest centroid than rows are.

mod alarm;
mod audit;
pub(crate) mod calibrator;
mod code_scans;
pub(crate) mod fitting;
pub(crate) mod model;
pub(crate) mod queries;
pub(crate) mod readiness;
mod regression;
mod sampler;
pub(crate) mod synthetic;
#[cfg(test)]
mod tests;
pub(crate) mod trace;
mod trainer;

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};

use arc_swap::ArcSwapOption;
use parking_lot::Mutex;
use tidegate_store::TableView;

pub(crate) use self::code_scans::CodeScanCalibration;
use self::model::{SearchRule, StoppingModel};
use self::queries::{QueryQueue, SampledQuery, SearchKind};
use self::trainer::Trainer;
use crate::context::EngineOptions;
use crate::read::top_hits::TopHits;

/// The mean recall that the API promises.
const PROMISED_RECALL: f64 = 0.95;
/// A search for fewer hits finds this many, and returns the best of them.
pub(crate) const MIN_SAMPLED_K: usize = 10;
/// The largest `k` of the promised recall.
pub(crate) const MAX_SAMPLED_K: usize = 100;

/// How affordable an exact scan of a table is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TableSize {
    /// It is as fast as an index search.
    Small,
    /// It is acceptable until the index is calibrated.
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

/// Returns whether `table` is calibrated before it is searched.
/// That includes the largest medium tables, whose first few hundred scans would cost more.
fn is_calibrated_eagerly(table: TableView<'_>, options: &EngineOptions) -> bool {
    TableSize::classify(table, options.exact_scan_bytes / 4) == TableSize::Large
}

/// The calibration of one vector index.
#[derive(Default)]
pub(crate) struct IndexCalibration {
    model: ArcSwapOption<StoppingModel>,
    revision: AtomicUsize,
    /// The share of their neighbors that recent searches of each kind have missed.
    missed_share_bits: [AtomicU32; SearchKind::ALL.len()],
    search_count: AtomicUsize,
    queues: [QueryQueue; SearchKind::ALL.len()],
    trainer: Mutex<Trainer>,
}

impl IndexCalibration {
    pub fn get_model(&self) -> Option<Arc<StoppingModel>> {
        self.model.load_full()
    }

    /// Returns how many models worth saving there have been since the index was created or restored.
    pub fn get_revision(&self) -> usize {
        self.revision.load(Ordering::Acquire)
    }

    /// Replaces the model. A routine refit is saved only along with changed rows.
    fn publish_model(&self, model: StoppingModel, is_routine: bool) {
        self.model.store(Some(Arc::new(model)));
        self.revision
            .fetch_add(usize::from(!is_routine), Ordering::Release);
    }

    /// Uses the saved `model` until new samples are as precise, or contradict it.
    pub fn restore_model(&self, model: StoppingModel) {
        self.trainer.lock().adopt_model(&model);
        self.model.store(Some(Arc::new(model)));
    }

    /// Returns whether there is a model for an index of `row_count` rows.
    pub fn is_calibrated(&self, row_count: usize) -> bool {
        let model = self.model.load();
        model
            .as_ref()
            .is_some_and(|model| !model.is_outgrown(row_count))
    }

    /// Returns the rule for searches among `row_count` rows, or `None` to scan them exactly.
    /// `can_scan` tells whether a scan is affordable while there is no model.
    pub fn get_rule(&self, row_count: usize, can_scan: bool) -> Option<SearchRule> {
        match self
            .get_model()
            .filter(|model| !model.is_outgrown(row_count))
        {
            Some(model) => {
                (!model.requires_exact_scan()).then(|| SearchRule::new(model, row_count))
            }
            None => (!can_scan).then_some(SearchRule::Reference { strictness: 1.0 }),
        }
    }

    /// Returns the recall of the samples of `kind`, or that of recent searches if it is lower.
    pub fn get_recall(&self, kind: SearchKind) -> Option<f32> {
        let bits = self.missed_share_bits[kind as usize].load(Ordering::Relaxed);
        Some(1.0 - self.get_model()?.missed_shares[kind as usize].max(f32::from_bits(bits)))
    }

    /// Counts a search. Searches pay for the samples that make later ones cheaper.
    #[inline]
    pub fn record_search(&self) {
        self.search_count.fetch_add(1, Ordering::Relaxed);
    }

    fn get_search_count(&self) -> usize {
        self.search_count.load(Ordering::Relaxed)
    }

    /// Offers a search as a sample. Its filter keeps `match_fraction` of the indexed rows.
    #[inline]
    pub fn offer_search(&self, hits: &TopHits<'_>, match_fraction: f32) {
        let kind = SearchKind::new(hits.get_objective(), hits.criteria.k, match_fraction < 1.0);
        self.queues[kind as usize].offer_query(|| SampledQuery::from_search(hits, match_fraction));
    }
}
