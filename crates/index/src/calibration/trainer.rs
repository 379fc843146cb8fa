//! What the calibrator knows of one index: which query to sample next, how urgent that is, and when
//! the samples support a new model.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use rand::prelude::*;

use super::IndexCalibration;
use super::alarm::RecallMonitor;
use super::audit::{Audit, Reference};
use super::fitting::{fit_model, requires_more_strictness};
use super::model::{MAX_STRICTNESS, SearchRule, StoppingModel, compute_size_ratio};
use super::queries::{MAX_QUEUED_QUERIES, Origin, SampledQuery, SearchKind};
use super::sampler::Sampler;
use super::synthetic::draw_query;
use super::trace::{Sample, SampledIndex, Tracer, compute_missed_share, list_distances};
use crate::pipeline::tracked_index::BATCH_ROWS;
use crate::read::top_hits::Neighbor;

/// An index needs more rows than this for a meaningful sample.
pub(super) const MIN_ROW_COUNT: usize = 256;
/// A fit needs this many new samples, and a quarter of all samples.
const MIN_SAMPLE_COUNT: usize = 256;
/// An index keeps one sample for this many rows, within the range of capacities.
const ROWS_PER_SAMPLE: usize = 16;
const MIN_CAPACITY: usize = 512;
const MAX_CAPACITY: usize = 3_600;
const MAX_PRECISE_SAMPLE_COUNT: usize = 900;
/// Until its model is precise, an index is sampled once for this many rows or this many searches. A
/// sample costs about as much as inserting 300 rows, or as 40 searches.
const ROWS_PER_EARLY_SAMPLE: usize = 1_000;
const SEARCHES_PER_EARLY_SAMPLE: usize = 16;
/// One in this many samples is a real query, if there is one.
const REAL_QUERY_INTERVAL: usize = 3;
/// A real query is sampled for this many searches of its kind.
const SEARCHES_PER_SAMPLE: usize = 512;
/// Under an imprecise model, this many searches in each poll pay for a thread that samples.
const SEARCHES_PER_SAMPLING_THREAD: usize = 192;
/// This many queries are sampled while all rows are inserted or removed.
const SAMPLES_PER_TURNOVER: u64 = 512;
/// Samples and models are outdated once the index has grown or shrunk by this factor.
const OUTDATED_SIZE_RATIO: f32 = 1.4;

/// How much CPU the next step of an index deserves.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Urgency {
    /// Searches waste more than the samples cost, because there is no model or an imprecise one.
    Uncalibrated,
    /// A share of the full rate, which is for a wide margin, a bulk load or a suspected fall in recall.
    /// Zero is the routine rate.
    Rate(f64),
}

/// The state that only the calibrator uses.
#[derive(Default)]
pub(super) struct Trainer {
    pub last_step_time: Option<Instant>,
    /// That of the next model. Values below 1 stand for 1.
    strictness: f32,
    /// See [`StoppingModel::min_strictness`].
    min_strictness: f32,
    /// The latest samples, oldest first.
    samples: VecDeque<Sample>,
    /// The samples since the last fit.
    new_sample_count: usize,
    step_count: usize,
    /// Whether the model has missed the recall, and awaits its replacement.
    is_refuted: bool,
    audit: Audit,
    monitors: [RecallMonitor; SearchKind::ALL.len()],
    polled_row_count: usize,
    polled_search_count: usize,
    /// The threads that the searches between the last two polls pay for.
    pub paid_thread_count: usize,
    /// Whether searches are kept away until the model is precise.
    pub is_awaited: bool,
    is_loading: bool,
    /// The index's change count at the last sample.
    sampled_change_count: u64,
    /// The same when repeated queries last became new samples.
    repeat_change_count: u64,
}

fn get_capacity(row_count: usize) -> usize {
    (row_count / ROWS_PER_SAMPLE).clamp(MIN_CAPACITY, MAX_CAPACITY)
}

/// Returns the count from which more samples make searches only a little cheaper.
fn get_precise_sample_count(row_count: usize) -> usize {
    (get_capacity(row_count) / 2).min(MAX_PRECISE_SAMPLE_COUNT)
}

fn is_outdated(sampled_row_count: usize, row_count: usize) -> bool {
    compute_size_ratio(sampled_row_count, row_count) > OUTDATED_SIZE_RATIO
}

/// Returns the samples that an index of `row_count` rows gets before any search has paid for one.
fn get_early_sample_count(row_count: usize) -> usize {
    (row_count / ROWS_PER_EARLY_SAMPLE).min(get_precise_sample_count(row_count))
}

/// Returns whether the first model of an index of `row_count` rows has only a part of its early samples.
pub(super) fn needs_several_fits(row_count: usize) -> bool {
    get_early_sample_count(row_count) > MIN_SAMPLE_COUNT
}

/// Returns whether `model` has the early samples of an index of `row_count` rows.
pub(super) fn is_precise(model: &StoppingModel, row_count: usize) -> bool {
    !is_outdated(model.row_count, row_count)
        && model.sample_count >= get_early_sample_count(row_count)
}

impl Trainer {
    /// Continues from the saved `model`.
    pub fn adopt_model(&mut self, model: &StoppingModel) {
        (self.strictness, self.min_strictness) = (model.strictness, model.min_strictness);
    }

    /// Notes the `row_count` of the index and its total `search_count`, once in each poll.
    pub fn record_poll(&mut self, row_count: usize, search_count: usize) {
        let previous_search_count = std::mem::replace(&mut self.polled_search_count, search_count);
        self.paid_thread_count =
            (search_count - previous_search_count) / SEARCHES_PER_SAMPLING_THREAD;
        let previous_count = std::mem::replace(&mut self.polled_row_count, row_count);
        self.is_loading = row_count > previous_count + previous_count / 500 + BATCH_ROWS;
        // The newest samples stay, or else a quickly growing index would never get a model.
        while self.samples.len() > self.new_sample_count.min(MIN_SAMPLE_COUNT)
            && is_outdated(self.samples[0].row_count, row_count)
        {
            self.samples.pop_front();
            self.min_strictness = 1.0;
        }
    }

    fn get_strictness(&self) -> f32 {
        self.strictness.max(1.0)
    }

    /// Returns the model of `calibration`, unless it must be replaced soon.
    fn find_valid_model(
        &self,
        calibration: &IndexCalibration,
        row_count: usize,
    ) -> Option<Arc<StoppingModel>> {
        calibration
            .get_model()
            .filter(|model| !self.is_refuted && !is_outdated(model.row_count, row_count))
    }

    /// Returns how urgent a step is for an index of `row_count` rows after `change_count` changes,
    /// or `None` if none is due. See [`super::is_calibrated_eagerly`] for `is_eager`.
    pub fn find_urgency(
        &mut self,
        calibration: &IndexCalibration,
        row_count: usize,
        change_count: u64,
        is_eager: bool,
    ) -> Option<Urgency> {
        // Until a small index has been searched often, its searches cost less than the samples.
        if row_count <= MIN_ROW_COUNT
            || !is_eager && calibration.get_search_count() < MAX_QUEUED_QUERIES
        {
            return None;
        }
        if change_count > self.repeat_change_count + row_count as u64 / 2 {
            self.repeat_change_count = change_count;
            calibration
                .queues
                .iter()
                .for_each(|queue| queue.forget_repeats());
        }
        let rates = calibration
            .queues
            .iter()
            .zip(&self.monitors)
            .filter_map(|(queue, monitor)| {
                let is_due =
                    monitor.needs_samples() || queue.get_surplus_count() >= SEARCHES_PER_SAMPLE;
                (queue.request_queries() && is_due).then(|| monitor.alarm.get_sampling_rate())
            });
        let query_rate = rates.reduce(f64::max);
        let model = self.find_valid_model(calibration, row_count);
        let is_imprecise = model.is_none_or(|model| {
            let is_paid = model.sample_count < row_count / ROWS_PER_EARLY_SAMPLE
                || self.step_count < calibration.get_search_count() / SEARCHES_PER_EARLY_SAMPLE;
            is_paid && model.sample_count < get_precise_sample_count(row_count)
        });
        let is_busy = self.paid_thread_count > 0 || self.is_awaited;
        if !is_imprecise {
            let unsampled_count = change_count.saturating_sub(self.sampled_change_count);
            let has_changed = unsampled_count * SAMPLES_PER_TURNOVER > row_count as u64;
            query_rate.or(has_changed.then_some(0.0)).map(Urgency::Rate)
        } else if !self.is_loading && (is_busy || !calibration.is_calibrated(row_count)) {
            Some(Urgency::Uncalibrated)
        } else {
            Some(Urgency::Rate(1.0))
        }
    }

    /// Samples one query of an index that has had `change_count` changes. Its reference search and
    /// its traces hold no lock, so several threads can sample at once.
    pub fn sample_query(calibration: &IndexCalibration, sampler: Sampler<'_>, change_count: u64) {
        let mut trainer = calibration.trainer.lock();
        trainer.step_count += 1;
        trainer.sampled_change_count = change_count;
        let rng = &mut SmallRng::seed_from_u64(trainer.step_count as u64);
        let real_query = trainer.take_real_query(calibration, rng);
        let (strictness, row_count) = (trainer.get_strictness(), sampler.row_count);
        let model = calibration
            .get_model()
            .filter(|model| !model.is_outgrown(row_count));
        let tracer = Tracer {
            index: &sampler,
            // A refuted model would end the traces too early.
            model: model.as_deref().filter(|_| !trainer.is_refuted),
            strictness,
        };
        drop(trainer);
        let Some(query) = real_query.or_else(|| draw_query(&sampler, rng)) else {
            return;
        };
        let expected = sampler.find_reference(&query, strictness);
        let sample = tracer.record_sample(&query, &expected, rng);

        let trainer = &mut *calibration.trainer.lock();
        if trainer.get_strictness() != strictness {
            return;
        }
        trainer.samples.push_back(sample);
        let excess_count = trainer
            .samples
            .len()
            .saturating_sub(get_capacity(row_count));
        trainer.samples.drain(..excess_count);
        trainer.new_sample_count += 1;
        if let Some(model) = model.filter(|_| query.origin == Origin::Real) {
            let rule = SearchRule::new(model, row_count);
            trainer.audit_search(calibration, sampler, &rule, query, &expected);
        }
    }

    /// Returns a real query if one is due. Each kind has the same chance, however rare its searches are.
    fn take_real_query(
        &self,
        calibration: &IndexCalibration,
        rng: &mut SmallRng,
    ) -> Option<SampledQuery> {
        if !self.step_count.is_multiple_of(REAL_QUERY_INTERVAL) {
            return None;
        }
        let mut queues = calibration.queues.each_ref();
        queues.shuffle(rng);
        queues.into_iter().find_map(|queue| queue.take_query())
    }

    /// Measures the recall of the real `query` under `rule`, which was fitted without it.
    fn audit_search(
        &mut self,
        calibration: &IndexCalibration,
        sampler: Sampler<'_>,
        rule: &SearchRule,
        query: SampledQuery,
        expected: &[Neighbor],
    ) {
        let (table, kind) = (sampler.table, query.get_kind());
        let is_best_hit = kind == SearchKind::SmallK;
        let rule = &mut rule.for_search(query.objective, query.k, query.match_fraction < 1.0);
        let hits = sampler.search(&query, rule, &[]);
        let k = if is_best_hit { 1 } else { query.k };
        let missed_share = compute_missed_share(expected, k, &list_distances(&hits));
        if expected.len() == query.k {
            self.audit
                .add_reference(table, Reference::new(table, query, expected));
            self.audit.audit_block(table, sampler.get_index_filter());
        }
        let recall = 1.0 - f64::from(missed_share) - self.audit.estimate_missed_share(is_best_hit);
        let monitor = &mut self.monitors[kind as usize];
        monitor.add_recall(is_best_hit, recall);
        calibration.missed_share_bits[kind as usize]
            .store(monitor.get_missed_share().to_bits(), Ordering::Relaxed);
        if monitor.alarm.is_raised() {
            let collection = &table.get_collection().name;
            tracing::info!(%collection, ?kind, "recall fell: tightening the stopping rule");
            self.tighten_rule(calibration);
        } else if self.strictness > self.min_strictness.max(1.0)
            && RecallMonitor::have_slack(&self.monitors)
        {
            self.set_strictness(calibration, self.strictness / 2.0);
        }
    }

    /// Doubles the strictness at once, and starts to sample for a new model.
    fn tighten_rule(&mut self, calibration: &IndexCalibration) {
        if self.strictness < MAX_STRICTNESS {
            (self.samples, self.new_sample_count, self.audit) = Default::default();
            self.is_refuted = true;
            calibration
                .queues
                .iter()
                .for_each(|queue| queue.forget_repeats());
        }
        self.set_strictness(
            calibration,
            (2.0 * self.get_strictness()).min(MAX_STRICTNESS),
        );
    }

    fn set_strictness(&mut self, calibration: &IndexCalibration, strictness: f32) {
        (self.strictness, self.monitors) = (strictness, Default::default());
        if let Some(model) = calibration.get_model() {
            calibration.publish_model(
                StoppingModel {
                    strictness,
                    ..StoppingModel::clone(&model)
                },
                false,
            );
        }
    }

    /// Replaces the model of an index of `row_count` rows, if there are enough new samples.
    pub fn update_model(
        &mut self,
        calibration: &IndexCalibration,
        row_count: usize,
        extra_recall: f64,
    ) {
        let (sample_count, precise_count) =
            (self.samples.len(), get_precise_sample_count(row_count));
        // A saved model is more precise than the first samples after a restart.
        let min_sample_count = self
            .find_valid_model(calibration, row_count)
            .map_or(0, |model| model.sample_count.min(precise_count));
        if self.new_sample_count < MIN_SAMPLE_COUNT.max(sample_count / 4)
            || sample_count < min_sample_count
        {
            return;
        }
        self.new_sample_count = 0;
        let strictness = self.get_strictness();
        let mut model = fit_model(self.samples.make_contiguous(), strictness, extra_recall);
        if requires_more_strictness(&model, self.samples.make_contiguous()) {
            self.tighten_rule(calibration);
            self.min_strictness = self.strictness;
            return;
        }
        model.min_strictness = self.min_strictness;
        if std::mem::take(&mut self.is_refuted) {
            calibration
                .missed_share_bits
                .iter()
                .for_each(|bits| bits.store(0, Ordering::Relaxed));
        }
        calibration.publish_model(model, min_sample_count == precise_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_awaited_index_is_sampled_urgently_until_its_model_is_precise() {
        for (row_count, model_row_count, sample_count, expected) in [
            (100_000, 100_000, 256, true),
            (500_000, 500_000, 256, false),
            (500_000, 500_000, 512, true),
            (2_000_000, 2_000_000, 768, false),
            (2_000_000, 1_000_000, 1_024, false),
            (2_000_000, 2_000_000, 1_024, true),
        ] {
            let model = StoppingModel {
                row_count: model_row_count,
                sample_count,
                ..StoppingModel::default()
            };
            assert_eq!(is_precise(&model, row_count), expected);
            let calibration = IndexCalibration::default();
            calibration.publish_model(model, false);
            let is_urgent = |is_awaited| {
                let mut trainer = Trainer {
                    is_awaited,
                    ..Trainer::default()
                };
                trainer.find_urgency(&calibration, row_count, 0, true)
                    == Some(Urgency::Uncalibrated)
            };
            assert_eq!([false, true].map(is_urgent), [false, !expected]);
        }
    }
}
