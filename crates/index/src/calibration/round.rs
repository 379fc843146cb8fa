//! One round of calibration: sample queries, find their true neighbors, choose the effort.

use std::time::Instant;

use rand::prelude::*;
use tidegate_core::Timestamp;
use tidegate_kernels::ExactQuery;
use tidegate_store::TableView;

use super::ground_truth::find_true_neighbors;
use super::ladder::RecallSample;
use super::{CalibrationResult, MAX_IDLE_RATIO, MIN_IDLE_RATIO, MIN_ROUND_DURATION, SAMPLE_SIZE};
use crate::engine::EngineState;
use crate::read::search::VectorReader;
use crate::read::top_hits::{Criteria, TopHits};
use crate::read::{ReadTarget, ReadView};
use crate::vector_index::Reranker;

/// The `k` of the promised recall.
const K: usize = 10;
/// A collection needs more rows than this for a meaningful sample.
pub(super) const MIN_ROW_COUNT: usize = 2 * SAMPLE_SIZE;
/// An effort that changes by more than this factor is not stable.
const STABLE_EFFORT_RATIO: f32 = 1.5;

/// Calibrates the vector index of the collection `name`, unless it cannot serve now.
pub(super) fn run_round(engine: &EngineState, name: &str) -> Option<()> {
    let start_time = Instant::now();
    let target = ReadTarget::Search {
        collection: name,
        has_filter: false,
    };
    let view = ReadView::open(engine, target, Timestamp::ZERO).ok()?;
    let (table, index) = (view.get_table().ok()?, &*view.get_indexes()?.vectors);
    let watermark = view.get_watermark().0;
    let calibration = &index.structure.calibration;
    let change_count = index.structure.get_change_count();
    let metric = table.get_collection().settings.metric;

    let (visible_count, sampled_slots) =
        sample_slots(table, &mut calibration.history.lock().round_count)?;
    // Rows in the tail are always found, and say nothing about the main structure.
    let tail = index.backlog.copy_tail(watermark);
    let row_count = visible_count - tail.iter().filter(|&&slot| table.is_visible(slot)).count();
    if row_count < MIN_ROW_COUNT.max(visible_count / 2) {
        return None;
    }
    let stored_queries = sampled_slots
        .into_iter()
        .filter_map(|slot| Some((ExactQuery::new(metric, table.get_vector(slot)?), Some(slot))));
    let real_queries = calibration
        .take_queries()
        .into_iter()
        .map(|vector| (ExactQuery::new(metric, &vector), None));
    let queries: Vec<_> = stored_queries.chain(real_queries).collect();
    let build_criteria = |index: usize| {
        let (query, excluded_slot) = &queries[index];
        Criteria {
            table,
            query,
            k: K,
            filter: None,
            excluded_slot: *excluded_slot,
        }
    };
    let mut exact_searches: Vec<_> = (0..queries.len())
        .map(build_criteria)
        .map(TopHits::new)
        .collect();
    find_true_neighbors(table, &mut exact_searches, || engine.context.is_stopping())
        .then_some(())?;

    let miss_weight = visible_count as f64 / (row_count * K) as f64;
    let measure = |effort| {
        let mut samples = [RecallSample::default(); 2];
        for exact in exact_searches
            .iter()
            .take_while(|_| !engine.context.is_stopping())
        {
            let mut hits = TopHits::new(exact.criteria);
            VectorReader {
                index,
                watermark,
                effort,
            }
            .search(None, 1.0, &mut hits);
            // A row as near as the true k-th neighbor counts, whichever of several ties it is.
            let found_count = hits
                .into_neighbors()
                .partition_point(|hit| hit.distance <= exact.get_distance_bound());
            let is_real_query = exact.criteria.excluded_slot.is_none();
            samples[usize::from(is_real_query)]
                .add_recall(1.0 - (K - found_count) as f64 * miss_weight);
        }
        samples
    };
    let mut history = calibration.history.lock();
    let previous = calibration.get_result();
    let is_outgrown = row_count > previous.row_count + previous.row_count / 8;
    if is_outgrown {
        history.ladder.clear_samples();
    }
    let (effort, recall) = history.ladder.choose_effort(measure);
    if engine.context.is_stopping() {
        return None;
    }
    calibration.set_result(CalibrationResult {
        effort,
        recall,
        row_count,
    });

    let is_stable = !is_outgrown
        && effort.max(previous.effort) <= effort.min(previous.effort) * STABLE_EFFORT_RATIO;
    history.idle_ratio =
        if is_stable { history.idle_ratio * 2 } else { 0 }.clamp(MIN_IDLE_RATIO, MAX_IDLE_RATIO);
    history.change_count = change_count;
    let duration = start_time.elapsed();
    history.next_round_time =
        Some(Instant::now() + duration.max(MIN_ROUND_DURATION) * history.idle_ratio);
    tracing::debug!(
        collection = name,
        row_count,
        effort,
        recall,
        ?duration,
        "calibrated the search effort"
    );
    Some(())
}

/// Returns the number of visible rows and a uniform sample of them, if there are enough.
fn sample_slots(table: TableView<'_>, round_count: &mut u64) -> Option<(usize, Vec<u32>)> {
    let row_count = Some(table.scan_slots().count()).filter(|&count| count > MIN_ROW_COUNT)?;
    *round_count += 1;
    let mut rng = SmallRng::seed_from_u64(*round_count);
    let mut ranks = rand::seq::index::sample(&mut rng, row_count, SAMPLE_SIZE).into_vec();
    ranks.sort_unstable();
    let mut slots = table.scan_slots().enumerate();
    let sample = ranks
        .into_iter()
        .filter_map(|rank| slots.find(|&(index, _)| index == rank))
        .map(|(_, slot)| slot);
    Some((row_count, sample.collect()))
}
