//! Measures the recall of scans of codes, and widens their error margin if it is too low.
//!
//! The margin assumes independent errors, which rows with few degrees of freedom do not have.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use tidegate_kernels::ExactQuery;
use tidegate_store::TableView;

use super::alarm::RecallAlarm;
use super::queries::{QueryQueue, SampledQuery};
use crate::attribute::AttributeReader;
use crate::read::tenant::{Conditions, find_tenant, scan_flat_index};
use crate::read::top_hits::TopHits;
use crate::tenant::{Codes, TenantIndex};
use crate::vector_index::Reranker;

/// The recall is reported from this many samples on, and is the mean of about the latest maximum.
const MIN_SAMPLE_COUNT: f64 = 16.0;
const MAX_SAMPLE_COUNT: f64 = 256.0;
/// The factor of the error margin after each number of alarms. The last scores every match.
const MARGIN_FACTORS: [f32; 3] = [1.0, 2.0, f32::INFINITY];

/// The calibration of the scans of codes in one collection.
#[derive(Default)]
pub(crate) struct CodeScanCalibration {
    queries: QueryQueue,
    alarm_count: AtomicU32,
    samples: Mutex<Samples>,
}

/// The samples with the present margin.
#[derive(Default)]
struct Samples {
    count: f64,
    mean_recall: f64,
    alarm: RecallAlarm,
    last_step_time: Option<Instant>,
}

impl CodeScanCalibration {
    pub fn get_margin_factor(&self) -> f32 {
        let alarm_count = self.alarm_count.load(Ordering::Relaxed) as usize;
        MARGIN_FACTORS[alarm_count.min(MARGIN_FACTORS.len() - 1)]
    }

    pub fn get_recall(&self) -> Option<f32> {
        let samples = self.samples.lock();
        (samples.count >= MIN_SAMPLE_COUNT).then_some(samples.mean_recall as f32)
    }

    /// Offers a search that has scanned the codes of all its matches as a sample.
    pub fn offer_search(&self, hits: &TopHits<'_>) {
        self.queries
            .offer_query(|| SampledQuery::from_search(hits, 1.0));
    }

    pub(super) fn get_last_step_time(&self) -> Option<Instant> {
        self.samples.lock().last_step_time
    }

    /// Returns the share of the full sampling rate, or `None` if there is nothing to sample.
    pub(super) fn find_sampling_rate(&self) -> Option<f64> {
        let samples = self.samples.lock();
        let is_new = samples.count < MIN_SAMPLE_COUNT;
        let rate = if is_new {
            1.0
        } else {
            samples.alarm.get_sampling_rate()
        };
        self.queries.request_queries().then_some(rate)
    }

    /// Compares the scan of one queued query with the exact scores of its matches. With `tenants`, the codes
    /// are those of its tenant.
    pub(super) fn run_step(
        &self,
        table: TableView<'_>,
        reader: &AttributeReader,
        tenants: Option<&TenantIndex>,
    ) -> Option<()> {
        let sample = self.queries.take_query()?;
        let query = ExactQuery::new(table.get_collection().settings.metric, &sample.vector);
        let [mut scanned, mut expected] =
            [(); 2].map(|()| TopHits::new(sample.create_criteria(table, &query)));
        let margin_factor = self.get_margin_factor();
        if let Some(tenants) = tenants {
            let structure = tenants.find_structure(&find_tenant(sample.filter.as_ref(), table)?)?;
            let Codes::Flat(flat) = &structure.codes else {
                return None;
            };
            // First, so that a row which is inserted meanwhile is no miss.
            expected.rerank(&flat.list_slots());
            scan_flat_index(flat, margin_factor, &Conditions::default(), &mut scanned);
        } else {
            let candidates = reader.select(sample.filter.as_ref()?);
            candidates.measure_code_scan()?;
            candidates.scan_codes(query.get_vector(), sample.k, margin_factor, &mut scanned);
            expected.rerank(&candidates.to_list());
        }
        let expected = expected.into_neighbors();
        let distance_bound = expected.last()?.distance;
        let found_count = scanned
            .into_neighbors()
            .partition_point(|hit| hit.distance <= distance_bound);
        let recall = found_count.min(expected.len()) as f64 / expected.len() as f64;

        let samples = &mut *self.samples.lock();
        samples.last_step_time = Some(Instant::now());
        samples.count = (samples.count + 1.0).min(MAX_SAMPLE_COUNT);
        samples.mean_recall += (recall - samples.mean_recall) / samples.count;
        samples.alarm.add_recall(recall);
        if samples.alarm.is_raised() {
            let (collection, recall) = (&table.get_collection().name, samples.mean_recall);
            tracing::info!(%collection, recall, "recall fell: widening the error margin of filter codes");
            self.alarm_count.fetch_add(1, Ordering::Relaxed);
            *samples = Samples::default();
        }
        Some(())
    }
}
