//! What the calibrator knows of one index: which step comes next, how urgent it is, and when the
//! samples support a new result.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use rand::prelude::*;

use super::alarm::{RecallAlarm, ShiftDetector};
use super::audit::Audit;
use super::curve::MAX_EFFORT;
use super::ladder::{CONVERGED_WEIGHT, EffortLadder};
use super::queries::MAX_QUEUED_QUERIES;
use super::sampler::{Measurement, Sampler};
use super::served_recall::ServedRecall;
use super::strata::{MIN_CAPACITY, Strata};
use super::{Calibration, CalibrationResult, SearchClass};
use crate::pipeline::tracked_index::BATCH_ROWS;

/// An index needs more rows than this for a meaningful sample.
pub(super) const MIN_ROW_COUNT: usize = 256;
/// One stored row is sampled for this many real queries.
const QUERIES_PER_STORED_ROW: usize = 4;
/// Without real queries, this many stored rows are sampled while all rows are inserted or removed.
const STORED_ROWS_PER_TURNOVER: u64 = 512;
/// Up to this weight of real queries, samples of a large collection are taken at the full rate.
const FULL_RATE_WEIGHT: f64 = 512.0;
/// The weight that earlier real queries keep when the distances shift.
const SHIFTED_WEIGHT: f64 = 192.0;
/// Each time an index grows by this factor, its samples fade by the power below of the growth.
const GROWTH_STEP: f64 = 1.03;
const FADING_EXPONENT: i32 = 6;

/// The effort of a reference search over the calibrated one, and the factor that raises it when
/// references miss more than the maximum. Otherwise their misses could keep every effort from passing.
const REFERENCE_EFFORT_RATIO: f32 = 8.0;
const REFERENCE_BOOST: f32 = 4.0;
const MAX_MISS_RATE: f64 = 0.015;
/// A result needs an audit that is worth this many exact answers. Until then, each sample is followed
/// by several steps of the audit instead of one.
const MIN_EXPOSURE: f64 = 32.0;
const INITIAL_AUDIT_STEP_COUNT: usize = 7;
/// After an alarm, the effort is raised by this factor until there are enough new samples.
const ALARM_EFFORT_RATIO: f32 = 2.0;
/// A class with several values of `k` or several filters aims this far above the promised recall, so
/// that the hardest of them reach it too.
const MIXED_CLASS_EXTRA_RECALL: f64 = 0.015;
/// The strata and groups of a graph aim this far above it. Its beam does not widen for distant hits,
/// so the recall varies more within each of them.
const MIN_GRAPH_EXTRA_RECALL: f64 = 0.02;
/// The weight of the latest real query in the share of outliers.
const OUTLIER_SMOOTHING: f64 = 0.2;

/// Returns the least effort of a reference search in a class with `effort`.
pub(crate) fn compute_reference_effort(effort: f32) -> f32 {
    (REFERENCE_EFFORT_RATIO * effort.max(1.0)).min(MAX_EFFORT)
}

/// How much CPU the next step of an index deserves.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Urgency {
    /// The effort is unknown, and searches cost several times the usual.
    Uncalibrated,
    /// A bulk load will soon outdate the samples.
    Loading,
    /// A share of the full rate, which is for a wide margin or a suspected fall in recall. Zero is
    /// the routine rate.
    Rate(f64),
}

/// Where the result in use comes from.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Source {
    /// There is none, or it is known to be outdated.
    #[default]
    None,
    /// A checkpoint, which is more precise than the first new samples.
    Checkpoint,
    Samples,
}

/// The state that only the calibrator thread uses.
#[derive(Default)]
pub(super) struct Progress {
    pub last_step_time: Option<Instant>,
    source: Source,
    ladder: EffortLadder,
    strata: Strata,
    /// The share of recent real queries that are more distant than the strata cover. Such searches
    /// are costly until they have been sampled.
    outlier_share: f64,
    audit: Audit,
    alarm: RecallAlarm,
    served: ServedRecall,
    distances: ShiftDetector,
    sample_count: usize,
    remaining_audit_steps: usize,
    /// The reference effort has been multiplied by [`REFERENCE_BOOST`] this many times.
    boost_count: i32,
    /// The least row count since samples last faded.
    base_row_count: usize,
    polled_row_count: usize,
    is_loading: bool,
    /// The index's change count at the last sample of a stored row.
    sampled_change_count: u64,
    /// The same when repeated queries last became new samples.
    repeat_change_count: u64,
}

impl Progress {
    /// Notes that the result in use was restored for an index of `row_count` rows.
    pub fn adopt_checkpoint(&mut self, row_count: usize) {
        (self.source, self.base_row_count) = (Source::Checkpoint, row_count);
    }

    /// Notes the `row_count` of the index, once in each poll.
    pub fn record_poll(&mut self, row_count: usize) {
        let previous_count = std::mem::replace(&mut self.polled_row_count, row_count);
        self.is_loading = row_count > previous_count + previous_count / 500 + BATCH_ROWS;
    }

    /// Returns how urgent a step is for an index of `row_count` rows after `change_count` changes,
    /// or `None` if there is nothing to sample. See [`super::is_calibrated_eagerly`] for `is_eager`.
    pub fn find_urgency(
        &mut self,
        calibration: &Calibration,
        class: SearchClass,
        row_count: usize,
        change_count: u64,
        is_eager: bool,
    ) -> Option<Urgency> {
        let is_started = self.sample_count > 0 || self.source == Source::Checkpoint;
        // Until a small index has been searched often, its searches cost less than the samples.
        let min_search_count = match class {
            _ if !is_eager => MAX_QUEUED_QUERIES,
            SearchClass::Top10 => 0,
            SearchClass::LargeK | SearchClass::Filtered => 1,
        };
        let search_count = calibration.search_count.load(Ordering::Relaxed);
        if row_count <= MIN_ROW_COUNT || !is_started && search_count < min_search_count {
            return None;
        }
        self.fade_samples(calibration, row_count);
        if change_count > self.repeat_change_count + row_count as u64 / 2 {
            self.repeat_change_count = change_count;
            calibration.queries.forget_repeats();
        }
        let weight = self.ladder.real.weight;
        let is_precise =
            self.source == Source::Checkpoint || !is_eager && weight >= MAX_QUEUED_QUERIES as f64;
        let rate = if is_precise {
            0.0
        } else {
            (FULL_RATE_WEIGHT / weight).powi(2).min(1.0)
        };
        let has_query = calibration.queries.request_queries();
        let unsampled_change_count = change_count.saturating_sub(self.sampled_change_count);
        if self.source != Source::Checkpoint && !self.has_enough_evidence() {
            Some(if self.is_loading && !has_query {
                Urgency::Loading
            } else if !self.is_loading && calibration.get_result().is_outgrown(row_count) {
                Urgency::Uncalibrated
            } else {
                Urgency::Rate(1.0)
            })
        } else if has_query {
            let rate = rate.max(self.outlier_share.powi(2));
            Some(Urgency::Rate(
                self.iter_alarms()
                    .map(RecallAlarm::get_sampling_rate)
                    .fold(rate, f64::max),
            ))
        } else {
            (unsampled_change_count * STORED_ROWS_PER_TURNOVER > row_count as u64)
                .then_some(Urgency::Rate(0.0))
        }
    }

    fn iter_alarms(&self) -> impl Iterator<Item = &RecallAlarm> {
        self.served.alarms.iter().chain([&self.alarm])
    }

    fn has_enough_evidence(&self) -> bool {
        self.ladder.has_enough_samples() && self.audit.get_exposure() >= MIN_EXPOSURE
    }

    /// Lowers the weight of the samples if the index has grown.
    fn fade_samples(&mut self, calibration: &Calibration, row_count: usize) {
        self.base_row_count = self.base_row_count.min(row_count);
        let growth = row_count as f64 / self.base_row_count as f64;
        if growth >= GROWTH_STEP {
            let factor = growth.powi(-FADING_EXPONENT);
            let had_real_queries = self.ladder.has_real_queries();
            self.ladder.scale_weight(factor);
            if had_real_queries && !self.ladder.has_real_queries() {
                calibration.queries.clear();
            }
            self.audit.scale_weight(factor);
            let sample_count = self.strata.get_sample_count() as f64 * factor;
            self.strata.retain_latest(sample_count as usize);
            self.base_row_count = row_count;
            if self.source == Source::Checkpoint {
                self.source = Source::None;
            }
        }
    }

    fn discard_samples(&mut self, calibration: &Calibration) {
        (self.ladder, self.audit, self.alarm, self.distances) = Default::default();
        self.strata = Strata::default();
        self.served.alarms = Default::default();
        self.source = Source::None;
        calibration.queries.clear();
    }

    fn get_reference_effort(&self, effort: f32) -> f32 {
        let ratio = REFERENCE_EFFORT_RATIO * REFERENCE_BOOST.powi(self.boost_count);
        (ratio * effort.max(1.0)).min(MAX_EFFORT)
    }

    /// Samples one query or audits one block, and updates the result.
    pub fn run_step(
        &mut self,
        calibration: &Calibration,
        sampler: Sampler<'_>,
        change_count: u64,
        extra_recall: f64,
    ) {
        if self.remaining_audit_steps > 0 {
            self.remaining_audit_steps -= 1;
            self.audit
                .audit_block(sampler.table, sampler.get_index_filter());
        } else {
            self.sample_query(calibration, sampler, change_count);
            self.remaining_audit_steps = if self.audit.get_exposure() < MIN_EXPOSURE {
                INITIAL_AUDIT_STEP_COUNT
            } else {
                1
            };
        }
        if self.has_enough_evidence()
            && (self.source != Source::Checkpoint
                || self.strata.get_sample_count() >= MIN_CAPACITY
                || change_count > sampler.row_count as u64)
        {
            self.update_result(calibration, sampler, change_count, extra_recall);
        }
    }

    fn sample_query(&mut self, calibration: &Calibration, sampler: Sampler<'_>, change_count: u64) {
        self.sample_count += 1;
        let is_stored_row_due = self.sample_count.is_multiple_of(QUERIES_PER_STORED_ROW + 1);
        let real_query = (!is_stored_row_due).then(|| calibration.queries.take_query());
        let real_query = real_query.flatten();
        let is_real_query = real_query.is_some();
        let Some(query) = real_query.or_else(|| {
            self.sampled_change_count = change_count;
            sampler.draw_row(&mut SmallRng::seed_from_u64(self.sample_count as u64))
        }) else {
            return;
        };
        let result = calibration.get_result();
        let efforts = [result.effort, self.get_reference_effort(result.effort)];
        let stratum_efforts = calibration.stratum_efforts.load_full();
        if is_stored_row_due
            && sampler.class != SearchClass::LargeK
            && self.source != Source::None
            && let Some(mixture) =
                sampler.draw_mixture(&mut SmallRng::seed_from_u64(self.sample_count as u64))
        {
            let measurement = sampler.measure_query(mixture, efforts, &stratum_efforts);
            self.strata
                .add_mixture(measurement.difficulties, measurement.curves);
        }
        let is_small_k = query.is_small_k;
        let Measurement {
            reference,
            curves,
            difficulties,
            required_effort,
            is_outlier,
        } = sampler.measure_query(query, efforts, &stratum_efforts);
        let (curve, distance) = (curves[0], reference.distance_bounds[0]);
        self.strata
            .add_sample(difficulties, curves, sampler.row_count);
        let class_effort = result.compute_effort(sampler.row_count);
        if is_real_query {
            let recall =
                class_effort
                    .filter(|_| required_effort.is_finite())
                    .map_or(1.0, |effort| {
                        let prefix = usize::from(is_small_k);
                        let is_audited = self.audit.get_exposure() >= MIN_EXPOSURE;
                        let miss_rate = if is_audited {
                            self.audit.get_miss_rates()[prefix]
                                .compute_lower_bound(1.0)
                                .max(0.0)
                        } else {
                            0.0
                        };
                        curves[prefix].interpolate(effort.max(required_effort)) - miss_rate
                    });
            self.served.add_recall(is_small_k, recall);
            (calibration.missed_share_bits)
                .store(self.served.get_missed_share().to_bits(), Ordering::Relaxed);
            self.outlier_share += OUTLIER_SMOOTHING * (f64::from(is_outlier) - self.outlier_share);
        }
        // Easy stored rows would dilute the miss rate of the real queries, which decide.
        if !(is_stored_row_due && self.ladder.has_real_queries()) {
            self.audit.add_reference(sampler.table, reference);
        }
        self.ladder
            .add_curve(is_real_query, &curve, sampler.row_count);
        if is_real_query
            && self.source != Source::None
            && let Some(effort) = class_effort
        {
            self.alarm.add_recall(curve.interpolate(effort));
            if self.distances.add_distance(distance as f32) {
                // The samples describe other queries. Their lower weight also raises the rate.
                self.ladder
                    .scale_weight((SHIFTED_WEIGHT / self.ladder.real.weight).min(1.0));
                self.audit
                    .scale_weight((MIN_EXPOSURE / self.audit.get_exposure()).min(1.0));
            }
            if self.iter_alarms().any(RecallAlarm::is_raised) {
                let collection = &sampler.table.get_collection().name;
                tracing::info!(%collection, effort, "recall fell: recalibrating the search effort");
                calibration.set_result(CalibrationResult {
                    effort: (result.effort * ALARM_EFFORT_RATIO).min(MAX_EFFORT),
                    ..result
                });
                self.discard_samples(calibration);
            }
        }
    }

    fn update_result(
        &mut self,
        calibration: &Calibration,
        sampler: Sampler<'_>,
        change_count: u64,
        extra_recall: f64,
    ) {
        let miss_rates = self.audit.get_miss_rates();
        let is_mixed = sampler.class != SearchClass::Top10 || sampler.partial.is_some();
        let class_extra_recall = extra_recall + f64::from(is_mixed) * MIXED_CLASS_EXTRA_RECALL;
        let choice = self.ladder.choose_effort(miss_rates[0], class_extra_recall);
        let miss_rate = (miss_rates[1..].iter())
            .map(|rate| rate.compute_lower_bound(1.0))
            .fold(miss_rates[0].mean, f64::max);
        if (miss_rate > MAX_MISS_RATE || choice.effort.is_infinite())
            && self.get_reference_effort(calibration.get_result().effort) < MAX_EFFORT
        {
            self.boost_count += 1;
            return self.discard_samples(calibration);
        }
        if miss_rate < MAX_MISS_RATE / 16.0 && self.audit.get_exposure() > 6.0 * MIN_EXPOSURE {
            self.boost_count = 0;
        }
        let keeps_checkpoint = self.source == Source::Checkpoint
            && self.ladder.real.weight < CONVERGED_WEIGHT
            && change_count <= sampler.row_count as u64;
        let effort = if keeps_checkpoint {
            calibration.get_result().effort
        } else {
            choice.effort
        };
        let extra_recall = extra_recall.max(
            f64::from(sampler.get_structure(1.0).is_graph(sampler.indexes))
                * MIN_GRAPH_EXTRA_RECALL,
        );
        let efforts = [effort, self.get_reference_effort(effort)];
        if let Some(efforts) = self
            .strata
            .choose_efforts(miss_rates, extra_recall, efforts)
        {
            calibration.stratum_efforts.store(Arc::new(efforts));
        }
        if keeps_checkpoint {
            return;
        }
        self.source = Source::Samples;
        self.alarm.recall_deviation = choice.recall_deviation;
        calibration.set_result(CalibrationResult {
            effort: choice.effort,
            recall: choice.recall as f32,
            row_count: choice.row_count,
            has_real_queries: self.ladder.has_real_queries(),
        });
    }
}

#[cfg(test)]
mod tests {
    use tidegate_core::command::{Operation, Upsert, Write};
    use tidegate_core::{CollectionSettings, Command, IndexKind, Metric, Timestamp};
    use tidegate_store::{Collection, Store};

    use super::super::coverage::{Coverage, create_groups};
    use super::super::queries::SampledQuery;
    use super::super::{PREFIX_COUNT, StratumEfforts};
    use super::*;
    use crate::EngineOptions;
    use crate::collection::CollectionIndexes;
    use crate::context::EngineContext;
    use crate::pipeline::tracked_index::DerivedIndex;

    const ROW_COUNT: usize = 30_000;
    const DIMENSION: usize = 64;

    fn draw_vector(rng: &mut StdRng) -> Vec<f32> {
        Vec::from_iter((0..DIMENSION).map(|_| rng.random_range(-1.0_f32..1.0)))
    }

    /// Calls `run_test` with an index of `index_kind` whose rows lie in `topic_count` topics.
    fn run_with_sampler(
        index_kind: IndexKind,
        topic_count: usize,
        run_test: impl FnOnce(Sampler<'_>, &mut StdRng),
    ) {
        let (dimension, metric) = (DIMENSION, Metric::Cosine);
        let rng = &mut StdRng::seed_from_u64(1);
        let topics = Vec::from_iter((0..topic_count).map(|_| draw_vector(rng)));
        let rows = Vec::from_iter((0..ROW_COUNT).map(|row| {
            let pairs = topics[row % topics.len()].iter().zip(draw_vector(rng));
            (
                row.to_string(),
                Vec::from_iter(pairs.map(|(value, noise)| value + 0.3 * noise)),
            )
        }));
        let upserts = rows
            .iter()
            .map(|(id, vector)| Upsert::new(id, vector, "{}"));
        let commands = [
            Operation::CreateCollection(CollectionSettings { dimension, metric }),
            Operation::Write(Write {
                upserts: upserts.collect(),
                ..Write::default()
            }),
        ]
        .map(|operation| {
            Command {
                request_id: None,
                collection: "rows",
                operation,
            }
            .encode()
        });
        let (store, mut writer) = Store::open_in_memory();
        writer.apply_batch(Timestamp(1), &commands);
        let (snapshot, directory) = (store.pin_latest(), tempfile::tempdir().unwrap());
        let table = snapshot.find_table("rows").unwrap();
        let context = EngineContext::new(
            EngineOptions::default(),
            directory.path().into(),
            Default::default(),
        );
        let indexes = &CollectionIndexes::new(
            &Arc::new(context),
            &Collection {
                index_kind: Some(index_kind),
                ..Collection::clone(table.get_collection())
            },
            Timestamp::ZERO,
            None,
            None,
        );
        (indexes.vectors.structure).insert(&Vec::from_iter(table.scan_slots()), table, None);
        run_test(
            Sampler {
                table,
                indexes,
                partial: None,
                class: SearchClass::Top10,
                row_count: ROW_COUNT,
            },
            rng,
        );
    }

    #[test]
    fn on_topic_searches_of_a_graph_take_a_similar_effort_at_a_small_k() {
        run_with_sampler(IndexKind::Graph, 100, |sampler, rng| {
            let calibration = Calibration::default();
            for _ in 0..3_000 {
                calibration
                    .queries
                    .offer_query(|| sampler.draw_row(rng).unwrap());
                calibration
                    .progress
                    .lock()
                    .run_step(&calibration, sampler, 0, 0.0);
            }
            let effort = calibration.get_result().effort;
            let stratum_efforts = calibration.stratum_efforts.load_full();
            let [top_10_effort, small_k_effort] = [false, true].map(|is_small_k| {
                let mut required_efforts = [(); 21].map(|()| {
                    let query = SampledQuery {
                        is_small_k,
                        ..sampler.draw_row(rng).unwrap()
                    };
                    sampler
                        .measure_query(query, [effort, MAX_EFFORT], &stratum_efforts)
                        .required_effort
                });
                *required_efforts
                    .select_nth_unstable_by(10, f32::total_cmp)
                    .1
            });
            assert!(
                small_k_effort < 4.0 * top_10_effort,
                "median effort {small_k_effort} at a small k, {top_10_effort} at k 10"
            );
        });
    }

    #[test]
    fn the_reported_recall_falls_while_searches_have_too_little_effort() {
        run_with_sampler(IndexKind::Partitioned, 3_000, assert_reported_recall_falls);
    }

    fn assert_reported_recall_falls(sampler: Sampler<'_>, rng: &mut StdRng) {
        for is_small_k in [false, true] {
            // A saved result by which the least effort suffices for any search.
            let calibration = Calibration::default();
            calibration.restore_result(CalibrationResult {
                effort: 0.125,
                recall: 0.99,
                row_count: ROW_COUNT,
                has_real_queries: true,
            });
            let values = Vec::from_iter((-50..50).rev().map(|value| (f64::from(value), ())));
            let mut efforts = StratumEfforts::default();
            efforts.coverage = Some(Coverage {
                groups: [(); 3].map(|()| create_groups(&values, |_| [0.0; PREFIX_COUNT])),
                mixture_groups: Default::default(),
                max_distance: 50.0,
            });
            calibration.stratum_efforts.store(Arc::new(efforts));
            let has_miss = |query: &SampledQuery| {
                let query = SampledQuery {
                    vector: query.vector.clone(),
                    filter: None,
                    ..*query
                };
                let measurement = sampler.measure_query(query, [0.125, 8.0], &Default::default());
                measurement.curves[usize::from(is_small_k)].interpolate(0.125) < 0.75
            };
            let recalls = (0..200).map(|index| {
                let mut queries = std::iter::repeat_with(|| SampledQuery {
                    vector: draw_vector(rng).into(),
                    k: 10,
                    is_small_k,
                    match_fraction: 1.0,
                    ..SampledQuery::default()
                });
                // Most random queries reach the recall even at the least effort.
                let query = queries.find(|query| index % 3 != 0 || has_miss(query));
                calibration.queries.offer_query(|| query.unwrap());
                calibration
                    .progress
                    .lock()
                    .sample_query(&calibration, sampler, 0);
                calibration.get_recall().unwrap()
            });
            let recall = recalls.fold(1.0, f32::min);
            assert!(recall < 0.93, "is_small_k {is_small_k}: recall {recall}");
        }
    }

    #[test]
    fn only_a_large_or_often_searched_index_is_sampled() {
        let find_urgency = |class: SearchClass, is_eager: bool, search_count: usize| {
            let calibration = Calibration::default();
            (0..search_count).for_each(|_| calibration.record_search());
            Progress::default().find_urgency(&calibration, class, 100_000, 0, is_eager)
        };
        let expected = Some(Urgency::Uncalibrated);
        assert_eq!(find_urgency(SearchClass::Top10, true, 0), expected);
        assert_eq!(find_urgency(SearchClass::Filtered, true, 0), None);
        assert_eq!(find_urgency(SearchClass::Filtered, true, 1), expected);
        assert_eq!(find_urgency(SearchClass::Top10, false, 100), None);
        assert_eq!(find_urgency(SearchClass::Top10, false, 1_000), expected);
    }
}
