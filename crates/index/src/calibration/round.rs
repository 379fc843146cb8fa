//! One round of calibration: sample queries, find their true neighbors, choose the effort.

use std::time::Instant;

use rand::prelude::*;
use tidegate_core::Timestamp;
use tidegate_filter::Filter;
use tidegate_kernels::ExactQuery;
use tidegate_store::TableView;

use super::ladder::RecallSample;
use super::reference::Sample;
use super::{
    Calibration, CalibrationResult, MAX_EXTRA_ROUNDS, MAX_SAMPLE_GROWTH, PROMISED_K,
    UNCALIBRATED_EFFORT,
};
use crate::engine::EngineState;
use crate::read::search::Structure;
use crate::read::top_hits::{Criteria, TopHits};
use crate::read::{ReadTarget, ReadView};
use crate::slot_set::SlotSet;

/// An index needs more rows than this for a meaningful sample.
pub(super) const MIN_ROW_COUNT: usize = 256;
/// The stored rows in a round without real queries.
const STORED_SAMPLE_SIZE: usize = 128;
/// With real queries, there is one stored row for this many of them, and at least the minimum.
const QUERIES_PER_STORED_ROW: usize = 4;
const MIN_STORED_SAMPLE_SIZE: usize = 48;

/// Calibrates the partial index of `filter`, or else the vector index, of the collection `name`. It
/// does nothing and returns `None` if the index cannot serve now or holds too few of the rows.
pub(super) fn run_round(engine: &EngineState, name: &str, filter: Option<&Filter>) -> Option<()> {
    let start_time = Instant::now();
    let target = ReadTarget::Search {
        collection: name,
        has_filter: filter.is_some(),
    };
    let view = ReadView::open(engine, target, Timestamp::ZERO).ok()?;
    let (table, indexes) = (view.get_table().ok()?, view.get_indexes()?);
    let managed = &indexes.vectors.structure;
    // The name may have passed to another collection since the round became due.
    let partial = match filter {
        Some(filter) => Some(managed.partial_indexes.find_index(filter)?),
        None => None,
    };
    let (structure, calibration, change_count) = match &partial {
        Some(partial) => (
            Structure::Partial(partial, 1.0),
            &partial.calibration,
            partial.get_change_count(),
        ),
        None => (
            Structure::UNFILTERED,
            &managed.calibration,
            managed.get_change_count(),
        ),
    };
    let visible_slots: SlotSet = table.scan_slots().collect();
    let visible_row_count = visible_slots.count_slots();
    let slots: SlotSet = match filter {
        Some(filter) => {
            let candidates = view.read_attributes()?.select(filter).to_slot_set()?;
            let matches = table
                .read_rows(candidates.iter())
                .filter(|(_, row)| filter.matches(row.attributes));
            matches.map(|(slot, _)| slot).collect()
        }
        None => visible_slots.clone(),
    };
    // Rows in the tail are always found, and say nothing about the main structure.
    let mut tail = indexes.vectors.backlog.copy_tail(table.get_timestamp());
    tail.retain(|&slot| slots.contains(slot));
    let visible_count = slots.count_slots();
    let row_count = visible_count - tail.len();
    if row_count < MIN_ROW_COUNT.max(visible_count / 2) {
        return None;
    }

    // Queries of a partial index can come from anywhere, and those from outside are the hardest.
    let rng = &mut {
        let mut history = calibration.history.lock();
        history.round_count += 1;
        SmallRng::seed_from_u64(history.round_count)
    };
    let queries = sample_queries(calibration, table, &visible_slots, rng);
    let queries = queries.iter().map(|(query, excluded_slot)| Criteria {
        table,
        query,
        k: PROMISED_K,
        filter,
        excluded_slot: *excluded_slot,
    });
    let is_stopping = || engine.context.is_stopping();
    let sample = Sample {
        table,
        slots: &slots,
        queries: &queries.collect::<Vec<_>>(),
        search: &|effort, hits| structure.search(indexes, &tail, effort, hits),
        is_cancelled: &is_stopping,
    };
    let previous = calibration.get_result();
    let references = sample.find_references(previous.effort, rng)?;

    let miss_weight = visible_count as f64 / row_count as f64;
    let measure = |effort| {
        let mut samples = [RecallSample::default(); 2];
        let queries = sample.queries.iter().zip(&references);
        for (&criteria, reference) in queries.take_while(|_| !is_stopping()) {
            let mut hits = TopHits::new(criteria);
            (sample.search)(effort, &mut hits);
            // A row as near as the true k-th neighbor counts, whichever of several ties it is.
            let found_count = hits
                .into_neighbors()
                .partition_point(|hit| hit.distance <= reference.distance_bound);
            let is_real_query = criteria.excluded_slot.is_none();
            samples[usize::from(is_real_query)].add_recall(
                1.0 - miss_weight * (PROMISED_K - found_count) as f64 / PROMISED_K as f64,
                miss_weight * reference.missed_fraction,
            );
        }
        samples
    };
    let mut history = calibration.history.lock();
    let has_real_queries = (sample.queries.iter()).any(|query| query.excluded_slot.is_none());
    if row_count as f32 > previous.row_count as f32 * MAX_SAMPLE_GROWTH {
        history.ladder.clear_samples();
        history.remaining_extra_rounds = MAX_EXTRA_ROUNDS;
    }
    if has_real_queries {
        history.remaining_extra_rounds = history.remaining_extra_rounds.saturating_sub(1);
    }
    history.ladder.extra_recall = engine.context.options.extra_recall;
    let (mut effort, recall) = history.ladder.choose_effort(measure);
    // Rows that were indexed during the round are invisible to its searches and make them look hard.
    if table.get_row_count() > visible_row_count + visible_row_count / 2 {
        effort = effort.min(UNCALIBRATED_EFFORT.max(previous.effort));
    }
    if is_stopping() {
        return None;
    }
    let has_real_queries = previous.has_real_queries || has_real_queries;
    calibration.set_result(CalibrationResult {
        effort,
        recall,
        row_count,
        has_real_queries,
    });

    history.change_count = change_count;
    let duration = start_time.elapsed();
    history.last_round = Some((Instant::now(), duration));
    tracing::debug!(
        collection = name,
        is_partial = partial.is_some(),
        row_count,
        effort,
        recall,
        ?duration,
        "calibrated the search effort"
    );
    Some(())
}

/// Returns a uniform sample of the rows in `slots`, each with its slot, and the sampled real queries.
fn sample_queries(
    calibration: &Calibration,
    table: TableView<'_>,
    slots: &SlotSet,
    rng: &mut SmallRng,
) -> Vec<(ExactQuery, Option<u32>)> {
    let metric = table.get_collection().settings.metric;
    let real_queries = calibration.take_queries();
    let sample_size = match real_queries.len() {
        0 => STORED_SAMPLE_SIZE,
        count => (count / QUERIES_PER_STORED_ROW).max(MIN_STORED_SAMPLE_SIZE),
    };
    let mut ranks = rand::seq::index::sample(rng, slots.count_slots(), sample_size).into_vec();
    ranks.sort_unstable();
    let mut ranked_slots = slots.iter().enumerate();
    let stored_queries = ranks.into_iter().filter_map(|rank| {
        let (_, slot) = ranked_slots.find(|&(index, _)| index == rank)?;
        Some((ExactQuery::new(metric, table.get_vector(slot)?), Some(slot)))
    });
    let real_queries = real_queries
        .into_iter()
        .map(|vector| (ExactQuery::new(metric, &vector), None));
    stored_queries.chain(real_queries).collect()
}
