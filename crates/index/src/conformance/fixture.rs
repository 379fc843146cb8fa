//! An index with its vectors and a reference reranker.

use std::borrow::Cow;
use std::sync::{Arc, OnceLock};

use rand::prelude::*;
use tidegate_core::Metric;
use tidegate_dataset::Generator;
use tidegate_kernels::ExactQuery;
use tidegate_store::Slot;

use crate::calibration::fitting::{fit_model, requires_more_strictness};
use crate::calibration::model::{Objective, SearchRule, StoppingModel};
use crate::calibration::queries::SampledQuery;
use crate::calibration::synthetic::draw_query;
use crate::calibration::trace::{SampledIndex, Tracer};
use crate::read::top_hits::Neighbor;
use crate::slot_filter::SlotFilter;
use crate::slot_set::SlotSet;
use crate::stopping::{FixedWork, StoppingRule};
use crate::vector_index::{IndexQuery, Reranker, UpdateContext, VectorIndex, VectorSource};

/// A kind of index under test.
pub trait TestedIndex: VectorIndex {
    /// The factor by which churn at a constant row count may enlarge the index.
    const MAX_MEMORY_GROWTH: f64;

    fn create(dimension: usize, metric: Metric) -> Self;

    /// Asserts the invariants of an index that holds exactly `slots` and is not being updated.
    fn assert_structure(&self, slots: &SlotSet);
}

const K: usize = 10;
const SAMPLE_COUNT: usize = 256;
const QUERY_COUNT: usize = 100;

pub struct Vectors(pub Vec<Vec<f32>>);

impl VectorSource for Vectors {
    fn read_vector(&self, slot: Slot) -> Cow<'_, [f32]> {
        Cow::Borrowed(&self.0[slot.to_index()])
    }
}

/// Keeps the best of the `visible` slots for `sample`.
struct BestHits<'a> {
    sample: &'a SampledQuery,
    query: ExactQuery,
    vectors: &'a Vectors,
    visible: &'a SlotSet,
    hits: Vec<(f64, Slot)>,
    hit_slots: SlotSet,
    scored_count: usize,
}

impl Reranker for BestHits<'_> {
    fn rerank(&mut self, slots: &[Slot]) {
        for &slot in slots {
            if self.is_allowed(slot) && !self.is_hit(slot) {
                self.scored_count += 1;
                let distance = self
                    .query
                    .compute_precise_distance(&self.vectors.read_vector(slot));
                if distance >= self.get_precise_distance_bound() {
                    continue;
                }
                let rank = self.hits.partition_point(|hit| hit.0 <= distance);
                self.hits.insert(rank, (distance, slot));
                self.hit_slots.insert(slot);
                if self.hits.len() > self.sample.k {
                    self.hit_slots.remove(self.hits.pop().unwrap().1);
                }
            }
        }
    }

    fn get_distance_bound(&self) -> f32 {
        self.get_precise_distance_bound() as f32
    }

    fn get_precise_distance_bound(&self) -> f64 {
        let bound = self.sample.distance_bound.unwrap_or(f64::INFINITY);
        self.hits.get(self.sample.k - 1).map_or(bound, |hit| hit.0)
    }

    fn is_allowed(&self, slot: Slot) -> bool {
        self.visible.contains(slot)
            && self.sample.excluded_slot != Some(slot)
            && (self.sample.mask.as_ref()).is_none_or(|mask| mask.contains(slot))
    }

    fn is_hit(&self, slot: Slot) -> bool {
        self.hit_slots.contains(slot)
    }

    fn list_distances(&self, distances: &mut Vec<f64>) {
        distances.extend(self.hits.iter().map(|hit| hit.0));
    }

    fn get_last_hit_vector(&self) -> Option<Cow<'_, [f32]>> {
        Some(self.vectors.read_vector(self.hits.last()?.1))
    }

    fn compute_distance(&self, slot: Slot) -> Option<f32> {
        let is_visible = self.visible.contains(slot);
        is_visible.then(|| self.query.compute_distance(&self.vectors.read_vector(slot)))
    }
}

pub struct Fixture<I> {
    pub index: I,
    metric: Metric,
    pub vectors: Vectors,
    pub visible: SlotSet,
    /// The rows that justify an effort of 1, which is 60 lists. 11,000 rows have about twice as many.
    pub rows_per_effort: f32,
    /// Fitted for the first search. It outlasts later changes, as it does for a while in an engine.
    model: OnceLock<Arc<StoppingModel>>,
}

impl<I: TestedIndex> Fixture<I> {
    pub fn new(metric: Metric, vectors: Vec<Vec<f32>>) -> Self {
        let index = I::create(vectors[0].len(), metric);
        Self {
            index,
            metric,
            vectors: Vectors(vectors),
            visible: SlotSet::default(),
            rows_per_effort: 11_000.0,
            model: OnceLock::new(),
        }
    }

    pub fn build(metric: Metric, vectors: Vec<Vec<f32>>) -> Self {
        let slots: Vec<Slot> = (0..vectors.len()).map(Slot::from_index).collect();
        let mut fixture = Self::new(metric, vectors);
        // A first batch of one row gives the least useful center.
        fixture.insert(&slots[..1]);
        fixture.insert(&slots[1..]);
        fixture
    }

    pub fn get_context(&self) -> UpdateContext<'_> {
        UpdateContext {
            vectors: &self.vectors,
            thread_pool: None,
        }
    }

    pub fn insert(&mut self, slots: &[Slot]) {
        self.index.insert(slots, self.get_context());
        self.maintain();
        self.visible.extend(slots.iter().copied());
    }

    pub fn remove(&mut self, slots: &[Slot]) {
        self.index.remove(slots, self.get_context());
        self.maintain();
        self.hide(slots);
    }

    fn maintain(&self) {
        while self.index.maintain(self.get_context()) || self.index.train(self.get_context()) {}
    }

    pub fn hide(&mut self, slots: &[Slot]) {
        for &slot in slots {
            assert!(self.visible.remove(slot));
        }
    }

    fn create_reranker<'a>(&'a self, sample: &'a SampledQuery) -> BestHits<'a> {
        BestHits {
            sample,
            query: ExactQuery::new(self.metric, &sample.vector),
            vectors: &self.vectors,
            visible: &self.visible,
            hits: Vec::new(),
            hit_slots: SlotSet::default(),
            scored_count: 0,
        }
    }

    fn create_model(&self, strictness: f32) -> StoppingModel {
        let tracer = Tracer {
            index: self,
            model: None,
            strictness,
        };
        let rng = &mut SmallRng::seed_from_u64(1);
        let samples = (0..SAMPLE_COUNT).filter_map(|_| {
            let query = draw_query(self, rng)?;
            Some(tracer.record_sample(&query, &self.find_reference(&query, strictness), rng))
        });
        let samples = Vec::from_iter(samples);
        let model = fit_model(&samples, strictness, 0.0);
        // Without limits, the rule would hide a defective index behind long searches.
        let (effort, max_effort) = (
            model.estimate_effort(),
            (self.get_row_count() as f32 / self.rows_per_effort).max(2.0),
        );
        assert!(
            effort <= max_effort,
            "effort {effort}, expected at most {max_effort}"
        );
        match strictness < 2.0 && requires_more_strictness(&model, &samples) {
            true => self.create_model(2.0 * strictness),
            false => model,
        }
    }

    /// Searches with `work`, or else under the fitted rule.
    pub fn search(
        &self,
        vector: &[f32],
        work: Option<f32>,
        allowed_slots: Option<&dyn SlotFilter>,
    ) -> Vec<(f32, Slot)> {
        let hits = self
            .run_search(&create_query(vector), work, allowed_slots)
            .hits;
        Vec::from_iter(hits.into_iter().map(|hit| (hit.0 as f32, hit.1)))
    }

    /// Returns the mean number of rows that a search scores exactly.
    pub fn count_scored_rows(&self, queries: &[Vec<f32>]) -> usize {
        self.count_scored_rows_at_work(queries, None)
    }

    pub fn count_scored_rows_at_work(&self, queries: &[Vec<f32>], work: Option<f32>) -> usize {
        let counts = queries.iter().map(|query| {
            self.run_search(&create_query(query), work, None)
                .scored_count
        });
        counts.sum::<usize>() / queries.len()
    }

    fn run_search<'a>(
        &'a self,
        sample: &'a SampledQuery,
        work: Option<f32>,
        allowed_slots: Option<&dyn SlotFilter>,
    ) -> BestHits<'a> {
        if let Some(work) = work {
            return self.apply_rule(sample, &mut FixedWork(work), allowed_slots);
        }
        let model = Arc::clone(self.model.get_or_init(|| Arc::new(self.create_model(1.0))));
        let rule = SearchRule::Predicted { model, margin: 1.0 };
        self.apply_rule(
            sample,
            &mut rule.for_objective(Objective::All),
            allowed_slots,
        )
    }

    fn apply_rule<'a>(
        &'a self,
        sample: &'a SampledQuery,
        rule: &mut dyn StoppingRule,
        allowed_slots: Option<&dyn SlotFilter>,
    ) -> BestHits<'a> {
        let mut reranker = self.create_reranker(sample);
        let vector = reranker.query.get_vector().to_vec();
        let query = IndexQuery {
            vector: &vector,
            k: sample.k,
            allowed_slots,
            match_fraction: sample.match_fraction,
        };
        self.index.search(&query, rule, &mut reranker);
        reranker
    }

    /// Returns the visible slots, nearest to `vector` first.
    pub fn sort_slots_by_distance(&self, vector: &[f32]) -> Vec<Slot> {
        let query = ExactQuery::new(self.metric, vector);
        let get_distance = |slot| query.compute_distance(&self.vectors.read_vector(slot));
        let mut rows: Vec<_> = self
            .visible
            .iter()
            .map(|slot| (get_distance(slot), slot))
            .collect();
        rows.sort_by(|a, b| a.0.total_cmp(&b.0));
        rows.into_iter().map(|row| row.1).collect()
    }

    /// Returns the tie-aware recall among the visible slots.
    pub fn measure_recall(&self, queries: &[Vec<f32>]) -> f64 {
        self.measure_recall_at_work(queries, None)
    }

    pub fn measure_recall_at_work(&self, queries: &[Vec<f32>], work: Option<f32>) -> f64 {
        let slots: Vec<Slot> = self.visible.iter().collect();
        let count_correct_hits = |query: &Vec<f32>| {
            let query = &create_query(query);
            let mut exact = self.create_reranker(query);
            exact.rerank(&slots);
            let hits = self.run_search(query, work, None).hits;
            hits.iter()
                .filter(|hit| hit.0 <= exact.get_precise_distance_bound())
                .count()
        };
        queries.iter().map(count_correct_hits).sum::<usize>() as f64 / (queries.len() * K) as f64
    }

    #[track_caller]
    pub fn assert_recall(&self, queries: &[Vec<f32>]) {
        let recall = self.measure_recall(queries);
        assert!(recall >= 0.95, "recall under {:?} is {recall}", self.metric);
    }

    #[track_caller]
    pub fn assert_structure(&self) {
        self.index.assert_structure(&self.visible);
    }
}

impl<I: TestedIndex> SampledIndex for Fixture<I> {
    fn get_metric(&self) -> Metric {
        self.metric
    }

    fn get_row_count(&self) -> usize {
        self.visible.count_slots()
    }

    fn draw_row(&self, rng: &mut SmallRng) -> Option<(Slot, Vec<f32>)> {
        let slot_count = self.vectors.0.len();
        let mut slots = (0..slot_count).map(|_| Slot::from_index(rng.random_range(0..slot_count)));
        let slot = slots.find(|&slot| self.visible.contains(slot))?;
        Some((slot, self.vectors.read_vector(slot).into()))
    }

    fn search(
        &self,
        query: &SampledQuery,
        rule: &mut dyn StoppingRule,
        extra_slots: &[Slot],
    ) -> Vec<Neighbor> {
        let mut reranker = self.apply_rule(query, rule, None);
        reranker.rerank(extra_slots);
        let hits = reranker.hits.into_iter();
        hits.map(|(distance, slot)| Neighbor { distance, slot })
            .collect()
    }
}

fn create_query(vector: &[f32]) -> SampledQuery {
    SampledQuery {
        vector: vector.into(),
        k: K,
        match_fraction: 1.0,
        ..SampledQuery::default()
    }
}

/// Returns `row_count` rows and [`QUERY_COUNT`] queries, each passed through `transform`.
pub fn generate_data(
    dimension: usize,
    row_count: usize,
    mut transform: impl FnMut(usize, &mut [f32]),
) -> (Vec<Vec<f32>>, Vec<Vec<f32>>) {
    let generator = Generator::new(dimension, 7);
    let generate_vector = |index| {
        let mut vector = vec![0.0; dimension];
        generator.fill_vector(index as u64, &mut vector);
        transform(index, &mut vector);
        vector
    };
    let mut rows: Vec<_> = (0..row_count + QUERY_COUNT).map(generate_vector).collect();
    let queries = rows.split_off(row_count);
    (rows, queries)
}

pub fn scale_vector(vector: &mut [f32], factor: f32) {
    vector.iter_mut().for_each(|value| *value *= factor);
}

/// Returns `center` plus a uniform value of at most `noise` in each dimension.
pub fn add_noise(rng: &mut StdRng, center: &[f32], noise: f32) -> Vec<f32> {
    Vec::from_iter(
        center
            .iter()
            .map(|value| value + rng.random_range(-noise..noise)),
    )
}

/// Returns `count` vectors with uniform values of at most 1.
pub fn generate_centers(rng: &mut StdRng, dimension: usize, count: usize) -> Vec<Vec<f32>> {
    Vec::from_iter((0..count).map(|_| add_noise(rng, &vec![0.0; dimension], 1.0)))
}
