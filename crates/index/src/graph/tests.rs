use std::sync::atomic::AtomicBool;

use rand::prelude::*;
use tidegate_dataset::Generator;
use tidegate_kernels::ExactQuery;

use super::*;
use crate::vector_index::{REMOVED_SLOT, VectorSource};

const K: usize = 10;
const QUERY_COUNT: usize = 100;

struct Vectors(Vec<Vec<f32>>);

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
    hits: Vec<(f32, u32)>,
}

impl Reranker for BestHits<'_> {
    fn rerank(&mut self, slots: &[u32]) {
        for &slot in slots {
            let is_new = self.hits.iter().all(|hit| hit.1 != slot);
            if let Some(distance) = self.compute_distance(slot).filter(|_| is_new) {
                let rank = self.hits.partition_point(|hit| hit.0 <= distance);
                self.hits.insert(rank, (distance, slot));
                self.hits.truncate(K);
            }
        }
    }

    fn get_distance_bound(&self) -> f32 {
        self.hits.get(K - 1).map_or(f32::INFINITY, |hit| hit.0)
    }

    fn compute_distance(&self, slot: u32) -> Option<f32> {
        let is_visible = self.visible.contains(slot);
        is_visible.then(|| self.query.compute_distance(self.vectors.get_vector(slot)))
    }
}

struct Fixture {
    graph: GraphIndex,
    metric: Metric,
    vectors: Vectors,
    visible: SlotSet,
}

impl Fixture {
    fn new(metric: Metric, vectors: Vec<Vec<f32>>) -> Self {
        let graph = GraphIndex::new(vectors[0].len(), metric);
        Self {
            graph,
            metric,
            vectors: Vectors(vectors),
            visible: SlotSet::default(),
        }
    }

    fn build(metric: Metric, vectors: Vec<Vec<f32>>) -> Self {
        let slots: Vec<u32> = (0..vectors.len() as u32).collect();
        let mut fixture = Self::new(metric, vectors);
        // A first batch of one row gives the least useful center.
        fixture.insert(&slots[..1]);
        fixture.insert(&slots[1..]);
        fixture
    }

    fn get_context(&self) -> UpdateContext<'_> {
        UpdateContext {
            vectors: &self.vectors,
            thread_pool: None,
        }
    }

    fn insert(&mut self, slots: &[u32]) {
        self.graph.insert(slots, self.get_context());
        self.visible.extend(slots.iter().copied());
    }

    fn remove(&mut self, slots: &[u32]) {
        self.graph.remove(slots, self.get_context());
        self.hide(slots);
    }

    fn hide(&mut self, slots: &[u32]) {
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
        }
    }

    fn search(
        &self,
        vector: &[f32],
        effort: f32,
        allowed_slots: Option<&SlotSet>,
    ) -> Vec<(f32, u32)> {
        let mut reranker = self.create_reranker(vector);
        let vector = reranker.query.get_vector().to_vec();
        let query = IndexQuery {
            vector: &vector,
            k: K,
            effort,
            allowed_slots,
            match_fraction: 1.0,
        };
        self.graph.search(&query, &mut reranker);
        reranker.hits
    }

    /// Returns the tie-aware recall among the visible slots.
    fn measure_recall(&self, queries: &[Vec<f32>]) -> f64 {
        let slots: Vec<u32> = self.visible.iter().collect();
        let count_correct_hits = |query: &Vec<f32>| {
            let mut exact = self.create_reranker(query);
            exact.rerank(&slots);
            let hits = self.search(query, 1.0, None);
            hits.iter()
                .filter(|hit| hit.0 <= exact.get_distance_bound())
                .count()
        };
        queries.iter().map(count_correct_hits).sum::<usize>() as f64 / (queries.len() * K) as f64
    }

    #[track_caller]
    fn assert_recall(&self, queries: &[Vec<f32>]) {
        let recall = self.measure_recall(queries);
        assert!(recall >= 0.95, "recall under {:?} is {recall}", self.metric);
    }

    /// Asserts that every edge joins two nodes of its layer and is listed once at each end.
    #[track_caller]
    fn assert_undirected(&self) {
        let nodes = self.graph.node_slots.lock();
        for node in nodes.iter() {
            assert!(self.visible.contains(node));
            for layer in self.graph.get_node_layers(node) {
                for neighbor in layer.iter_neighbors(node) {
                    assert!(nodes.contains(neighbor) && neighbor != node);
                    assert!(layer::get_level(neighbor) >= layer.get_level());
                    assert_eq!(
                        layer
                            .iter_neighbors(neighbor)
                            .filter(|&slot| slot == node)
                            .count(),
                        1
                    );
                }
            }
        }
    }
}

/// Returns `row_count` rows and [`QUERY_COUNT`] queries, each passed through `transform`.
fn generate_data(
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

fn scale_vector(vector: &mut [f32], factor: f32) {
    vector.iter_mut().for_each(|value| *value *= factor);
}

#[test]
fn reaches_recall_under_every_metric_and_dimension() {
    for (dimension, row_count) in [(1, 1000), (2, 3000), (65, 3000), (4096, 300)] {
        for metric in [Metric::Cosine, Metric::Dot, Metric::L2] {
            let mut rng = StdRng::seed_from_u64(1);
            let (rows, queries) = generate_data(dimension, row_count, |_, vector| {
                scale_vector(vector, rng.random_range(0.7..1.4));
            });
            let fixture = Fixture::build(metric, rows);
            fixture.assert_recall(&queries[..30]);
            fixture.assert_undirected();
        }
    }
}

#[test]
fn dot_handles_norms_over_eight_orders_of_magnitude() {
    let mut rng = StdRng::seed_from_u64(2);
    let (mut rows, queries) = generate_data(32, 5000, |_, vector| {
        scale_vector(vector, 10f32.powf(rng.random_range(-4.0..4.0)));
    });
    rows.iter_mut().step_by(100).for_each(|row| row.fill(0.0));
    let mut fixture = Fixture::build(Metric::Dot, rows);
    fixture.assert_recall(&queries);

    // Short vectors must be reachable too, once the long ones are gone.
    let is_long = |slot: &u32| {
        fixture
            .vectors
            .get_vector(*slot)
            .iter()
            .any(|value| value.abs() > 0.1)
    };
    let long_slots: Vec<u32> = fixture.visible.iter().filter(is_long).collect();
    fixture.remove(&long_slots);
    fixture.assert_recall(&queries);
}

#[test]
fn l2_handles_clusters_far_from_the_origin_and_each_other() {
    let (rows, queries) = generate_data(32, 5000, |index, vector| {
        let offset = [1000.0, -3000.0, 0.0][index % 3];
        vector.iter_mut().for_each(|value| *value += offset);
    });
    Fixture::build(Metric::L2, rows).assert_recall(&queries);
}

#[test]
fn handles_many_tight_clusters() {
    let (centers, _) = generate_data(48, 60, |_, _| {});
    let (rows, queries) = generate_data(48, 6000, |index, vector| {
        let center = &centers[if index < 6000 {
            index / 100
        } else {
            index % 60
        }];
        vector
            .iter_mut()
            .zip(center)
            .for_each(|(value, center)| *value = center + 0.01 * *value);
    });
    Fixture::build(Metric::Cosine, rows).assert_recall(&queries);
}

#[test]
fn identical_vectors_neither_trap_searches_nor_get_lost() {
    let (mut rows, queries) = generate_data(32, 6000, |_, _| {});
    let copy = rows[0].clone();
    rows[..1000].fill(copy.clone());
    let mut fixture = Fixture::build(Metric::Cosine, rows);
    assert_eq!(fixture.graph.node_slots.lock().count_slots(), 5001);
    for removed in [0..0, 0..1, 1..500] {
        fixture.remove(&removed.collect::<Vec<_>>());
        fixture.assert_recall(&queries);
        fixture.assert_undirected();
        for slot in [500, 777, 999] {
            let hits = fixture.search(&copy, 1.0, Some(&SlotSet::from_iter([slot])));
            assert_eq!(hits[0].1, slot);
        }
    }
}

#[test]
fn every_row_is_found_by_its_own_vector_at_the_lowest_effort() {
    for metric in [Metric::Cosine, Metric::L2] {
        let (rows, _) = generate_data(64, 5000, |_, vector| scale_vector(vector, 3.0));
        let fixture = Fixture::build(metric, rows);
        for slot in fixture.visible.iter() {
            assert_eq!(
                fixture.search(fixture.vectors.get_vector(slot), 0.125, None)[0].1,
                slot
            );
        }
    }
}

#[test]
fn searches_past_the_1000_nearest_rows_when_they_are_invisible_or_removed() {
    let (rows, queries) = generate_data(32, 5000, |_, _| {});
    let mut fixture = Fixture::build(Metric::L2, rows);
    let query = ExactQuery::new(Metric::L2, &queries[0]);
    let get_distance = |slot: u32| query.compute_distance(fixture.vectors.get_vector(slot));
    let mut slots: Vec<u32> = fixture.visible.iter().collect();
    slots.sort_by(|&a, &b| get_distance(a).total_cmp(&get_distance(b)));

    fixture.hide(&slots[..1000]);
    fixture.assert_recall(&queries[..1]);
    fixture.graph.remove(&slots[..1000], fixture.get_context());
    assert!(fixture.measure_recall(&queries[..1]) >= 0.9);
    fixture.assert_recall(&queries);
}

#[test]
fn recall_holds_under_selective_filters() {
    let (rows, queries) = generate_data(32, 5000, |_, _| {});
    let mut fixture = Fixture::build(Metric::Cosine, rows);
    for stride in [2, 10, 100] {
        fixture.visible = (0..5000).step_by(stride).collect();
        fixture.assert_recall(&queries);
    }
}

#[test]
fn recall_and_memory_hold_under_churn() {
    const ROW_COUNT: usize = 3000;
    let (mut rows, queries) = generate_data(32, 6 * ROW_COUNT, |_, _| {});
    let replacements = rows.split_off(ROW_COUNT);
    let mut fixture = Fixture::build(Metric::Cosine, rows);
    let memory_bytes = fixture.graph.get_memory_bytes();
    let mut rng = StdRng::seed_from_u64(3);
    for vectors in replacements.chunks(100) {
        let slots = (0..ROW_COUNT as u32).choose_multiple(&mut rng, vectors.len());
        fixture.remove(&slots);
        for (&slot, vector) in slots.iter().zip(vectors) {
            fixture.vectors.0[slot as usize].clone_from(vector);
        }
        fixture.insert(&slots);
    }
    fixture.assert_recall(&queries);
    fixture.assert_undirected();
    assert!(fixture.graph.get_memory_bytes() <= memory_bytes * 11 / 10);
}

#[test]
fn can_be_emptied_and_refilled() {
    let (rows, queries) = generate_data(16, 2000, |_, _| {});
    let mut fixture = Fixture::build(Metric::L2, rows);
    let slots: Vec<u32> = fixture.visible.iter().collect();
    fixture.remove(&slots[50..]);
    fixture.assert_recall(&queries);
    fixture.remove(&slots[..50]);
    assert_eq!(fixture.graph.get_entry_point(), None);
    assert_eq!(fixture.search(&queries[0], 1.0, None), []);
    fixture.insert(&slots[1000..]);
    fixture.assert_recall(&queries);
    fixture.assert_undirected();
}

#[test]
fn searches_and_saves_work_during_parallel_updates() {
    let (rows, queries) = generate_data(32, 5000, |_, _| {});
    let mut fixture = Fixture::new(Metric::Cosine, rows);
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(4)
        .build()
        .unwrap();
    let (stable, changing): (Vec<u32>, Vec<u32>) = (0..5000).partition(|slot| slot % 2 == 0);
    fixture.visible.extend(stable.iter().copied());
    let context = UpdateContext {
        vectors: &fixture.vectors,
        thread_pool: Some(&pool),
    };
    fixture.graph.insert(&stable, context);

    let is_done = AtomicBool::new(false);
    let mut saved = Vec::new();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for _ in 0..3 {
                fixture.graph.insert(&changing, context);
                fixture.graph.remove(&changing, context);
            }
            is_done.store(true, Ordering::Release);
        });
        while saved.is_empty() || !is_done.load(Ordering::Acquire) {
            saved.clear();
            fixture.graph.save(&mut saved).unwrap();
            fixture.assert_recall(&queries);
        }
    });
    fixture.assert_undirected();

    let slot_map: Vec<u32> = (0..5000)
        .map(|slot| if slot % 2 == 0 { slot } else { REMOVED_SLOT })
        .collect();
    fixture.graph = GraphIndex::new(32, Metric::Cosine);
    let loaded = fixture
        .graph
        .load(&mut &saved[..], &slot_map, fixture.get_context())
        .unwrap();
    assert!(loaded.iter().eq(stable));
    fixture.assert_recall(&queries);
    fixture.assert_undirected();
}

#[test]
fn loads_into_other_slots_and_rejects_truncated_input() {
    let (mut rows, queries) = generate_data(32, 3000, |_, _| {});
    rows[..100].fill(queries[0].clone());
    let mut saved = Vec::new();
    Fixture::build(Metric::L2, rows.clone())
        .graph
        .save(&mut saved)
        .unwrap();

    rows.reverse();
    let mut fixture = Fixture::new(Metric::L2, rows);
    let slot_map: Vec<u32> = (0..3000).rev().collect();
    fixture.visible = fixture
        .graph
        .load(&mut &saved[..], &slot_map, fixture.get_context())
        .unwrap();
    assert_eq!(fixture.visible.count_slots(), 3000);
    fixture.assert_recall(&queries);
    fixture.assert_undirected();

    let mut truncated = &saved[..saved.len() - 4];
    let result =
        GraphIndex::new(32, Metric::L2).load(&mut truncated, &slot_map, fixture.get_context());
    assert_eq!(result.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
}
