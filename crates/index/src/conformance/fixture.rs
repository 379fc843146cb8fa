//! An index with its vectors and a reference reranker.

use rand::prelude::*;
use tidegate_core::Metric;
use tidegate_dataset::Generator;
use tidegate_kernels::ExactQuery;

use crate::slot_filter::SlotFilter;
use crate::slot_set::SlotSet;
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
const QUERY_COUNT: usize = 100;

pub struct Vectors(pub Vec<Vec<f32>>);

impl VectorSource for Vectors {
    fn get_vector(&self, slot: u32) -> &[f32] {
        &self.0[slot as usize]
    }
}

/// Keeps the best `K` of the `visible` slots.
struct BestHits<'a> {
    query: ExactQuery,
    vectors: &'a Vectors,
    visible: &'a SlotSet,
    hits: Vec<(f64, u32)>,
    scored_count: usize,
}

impl Reranker for BestHits<'_> {
    fn rerank(&mut self, slots: &[u32]) {
        for &slot in slots {
            let is_new = self.hits.iter().all(|hit| hit.1 != slot);
            if is_new && self.visible.contains(slot) {
                self.scored_count += 1;
                let distance = self
                    .query
                    .compute_precise_distance(self.vectors.get_vector(slot));
                let rank = self.hits.partition_point(|hit| hit.0 <= distance);
                self.hits.insert(rank, (distance, slot));
                self.hits.truncate(K);
            }
        }
    }

    fn get_distance_bound(&self) -> f32 {
        self.get_precise_distance_bound() as f32
    }

    fn get_precise_distance_bound(&self) -> f64 {
        self.hits.get(K - 1).map_or(f64::INFINITY, |hit| hit.0)
    }

    fn get_last_hit_vector(&self) -> Option<&[f32]> {
        Some(self.vectors.get_vector(self.hits.last()?.1))
    }

    fn compute_distance(&self, slot: u32) -> Option<f32> {
        let is_visible = self.visible.contains(slot);
        is_visible.then(|| self.query.compute_distance(self.vectors.get_vector(slot)))
    }
}

pub struct Fixture<I> {
    pub index: I,
    metric: Metric,
    pub vectors: Vectors,
    pub visible: SlotSet,
}

impl<I: TestedIndex> Fixture<I> {
    pub fn new(metric: Metric, vectors: Vec<Vec<f32>>) -> Self {
        let index = I::create(vectors[0].len(), metric);
        Self {
            index,
            metric,
            vectors: Vectors(vectors),
            visible: SlotSet::default(),
        }
    }

    pub fn build(metric: Metric, vectors: Vec<Vec<f32>>) -> Self {
        let slots: Vec<u32> = (0..vectors.len() as u32).collect();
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

    pub fn insert(&mut self, slots: &[u32]) {
        self.index.insert(slots, self.get_context());
        self.maintain();
        self.visible.extend(slots.iter().copied());
    }

    pub fn remove(&mut self, slots: &[u32]) {
        self.index.remove(slots, self.get_context());
        self.maintain();
        self.hide(slots);
    }

    fn maintain(&self) {
        while self.index.maintain(self.get_context()) || self.index.train(self.get_context()) {}
    }

    pub fn hide(&mut self, slots: &[u32]) {
        for &slot in slots {
            assert!(self.visible.remove(slot));
        }
    }

    fn create_reranker(&self, vector: &[f32]) -> BestHits<'_> {
        let query = ExactQuery::new(self.metric, vector);
        BestHits {
            query,
            vectors: &self.vectors,
            visible: &self.visible,
            hits: Vec::new(),
            scored_count: 0,
        }
    }

    pub fn search(
        &self,
        vector: &[f32],
        effort: f32,
        allowed_slots: Option<&dyn SlotFilter>,
    ) -> Vec<(f32, u32)> {
        let hits = self.run_search(vector, effort, allowed_slots).hits;
        Vec::from_iter(hits.into_iter().map(|hit| (hit.0 as f32, hit.1)))
    }

    /// Returns the mean number of rows that a search scores exactly.
    pub fn count_scored_rows(&self, queries: &[Vec<f32>]) -> usize {
        let counts = queries
            .iter()
            .map(|query| self.run_search(query, 1.0, None).scored_count);
        counts.sum::<usize>() / queries.len()
    }

    fn run_search(
        &self,
        vector: &[f32],
        effort: f32,
        allowed_slots: Option<&dyn SlotFilter>,
    ) -> BestHits<'_> {
        let mut reranker = self.create_reranker(vector);
        let vector = reranker.query.get_vector().to_vec();
        let query = IndexQuery {
            vector: &vector,
            k: K,
            effort,
            allowed_slots,
            match_fraction: 1.0,
        };
        self.index.search(&query, &mut reranker);
        reranker
    }

    /// Returns the visible slots, nearest to `vector` first.
    pub fn sort_slots_by_distance(&self, vector: &[f32]) -> Vec<u32> {
        let query = ExactQuery::new(self.metric, vector);
        let get_distance = |slot| query.compute_distance(self.vectors.get_vector(slot));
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
        self.measure_recall_at_effort(queries, 1.0)
    }

    pub fn measure_recall_at_effort(&self, queries: &[Vec<f32>], effort: f32) -> f64 {
        let slots: Vec<u32> = self.visible.iter().collect();
        let count_correct_hits = |query: &Vec<f32>| {
            let mut exact = self.create_reranker(query);
            exact.rerank(&slots);
            let hits = self.run_search(query, effort, None).hits;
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
