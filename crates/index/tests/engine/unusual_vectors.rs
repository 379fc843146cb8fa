//! Recall on vectors whose estimated distances underflow or are biased.

use std::borrow::Cow;

use rand::prelude::*;
use tempfile::TempDir;
use tidegate_core::{IndexKind, Metric, VectorType};
use tidegate_filter::Filter;
use tidegate_index::SearchQuery;
use tidegate_index::partition::PartitionIndex;
use tidegate_index::stopping::FixedWork;
use tidegate_index::vector_index::{
    IndexQuery, Reranker, UpdateContext, VectorIndex, VectorSource,
};
use tidegate_store::Slot;

use crate::fixture::*;

#[test]
fn recall_holds_on_tiny_vectors_alone_or_beside_ordinary_ones() {
    for ordinary_count in [0, 500] {
        let mut fixture = Fixture::new(IndexKind::default(), Metric::L2);
        let mut rows = generate_rows(0..6_100);
        let tiny_values = rows[ordinary_count..]
            .iter_mut()
            .flat_map(|row| &mut row.vector);
        tiny_values.for_each(|value| *value *= 1e-27);
        let queries = Vec::from_iter(rows.drain(6_000..).map(|row| row.vector));
        fixture.load(&rows);
        fixture.wait_until_indexed();
        fixture.assert_recall(&queries, build_query(&[], 10));
        fixture.wait_for_calibration();
        fixture.assert_recall(&queries, build_query(&[], 10));
    }
}

fn generate_vectors(
    count: usize,
    generate_vector: impl Fn(&mut StdRng) -> Vec<f32>,
) -> Vec<Vec<f32>> {
    let rng = &mut StdRng::seed_from_u64(1);
    (0..count).map(|_| generate_vector(rng)).collect()
}

/// Loads `vectors`, with the attribute `group` that `get_group` returns for each index.
fn load_vectors(
    metric: Metric,
    vectors: &[Vec<f32>],
    get_group: impl Fn(usize) -> usize,
) -> Fixture {
    let mut fixture = Fixture::open(TempDir::new().unwrap());
    fixture.create_from_vectors(metric, vectors, |index| {
        format!(r#"{{"group":{}}}"#, get_group(index))
    });
    fixture
}

/// Searches group 0 until the attribute has codes, and returns the filter.
///
/// It also returns once calibration has chosen exact scans, since those request no codes.
fn wait_for_codes(fixture: &Fixture, vector: &[f32]) -> Filter {
    let filter = Filter::parse(r#"{"group":0}"#).unwrap();
    let row_count = fixture.open_view().get_collection().unwrap().row_count;
    wait_until("the attribute has codes", || {
        let query = SearchQuery {
            filter: Some(&filter),
            ..build_query(vector, 10)
        };
        search_numbers(&fixture.open_view(), &query);
        let indexes = fixture.engine.get_status().indexes;
        let has_codes = indexes[1].memory_bytes as usize >= row_count * (vector.len() / 8).max(18);
        (has_codes || indexes[0].search_effort == Some(f32::INFINITY)).then_some(())
    });
    filter
}

fn assert_code_scan_recall(fixture: &Fixture, queries: &[Vec<f32>]) {
    let filter = wait_for_codes(fixture, &queries[0]);
    fixture.assert_recall(
        queries,
        SearchQuery {
            filter: Some(&filter),
            ..build_query(&[], 10)
        },
    );
}

#[test]
fn code_scans_keep_the_recall_on_zero_padded_vectors() {
    let vectors = generate_vectors(4_100, |rng| {
        let mut vector = Vec::from_iter((0..384).map(|_| rng.random_range(-1.0..1.0)));
        vector.resize(992, 0.0);
        vector
    });
    let (queries, rows) = vectors.split_at(100);
    assert_code_scan_recall(
        &load_vectors(Metric::Cosine, rows, |index| index % 3),
        queries,
    );
}

/// Returns a point of the unit square, padded with zeros to `dimension`.
fn generate_point(rng: &mut StdRng, dimension: usize) -> Vec<f32> {
    let mut vector = vec![rng.random(), rng.random()];
    vector.resize(dimension, 0.0);
    vector
}

/// Loads `rows`, of which those in a corner of the unit square form group 0.
fn load_regions(rows: &[Vec<f32>]) -> Fixture {
    let is_outside = |value: &f32| !(0.0..0.25).contains(value);
    load_vectors(Metric::L2, rows, |index| {
        usize::from(rows[index].iter().any(is_outside))
    })
}

#[test]
fn code_scans_keep_the_recall_on_a_region_of_a_plane() {
    for dimension in [2, 16] {
        let vectors = generate_vectors(30_300, |rng| generate_point(rng, dimension));
        let (queries, rows) = vectors.split_at(300);
        assert_code_scan_recall(&load_regions(rows), queries);
    }
}

#[test]
fn sampling_reports_and_restores_the_recall_of_code_scans() {
    let mut vectors = generate_vectors(1_000 + 512 * 60, |rng| generate_point(rng, 16));
    let (queries, rows) = vectors.split_at_mut(1_000);
    // The quantizer samples these rows, which hide that the others lie in a plane.
    for (index, row) in rows.iter_mut().step_by(60).enumerate() {
        row[2 + index / 2 % 14] = [1.0, -1.0][index % 2];
    }
    let fixture = load_regions(rows);
    let filter = wait_for_codes(&fixture, &queries[0]);
    let template = SearchQuery {
        filter: Some(&filter),
        ..build_query(&[], 10)
    };
    wait_until("the recall is reported and reaches 0.95", || {
        let view = fixture.open_view();
        let recalls = queries
            .iter()
            .map(|vector| measure_recall(&view, &SearchQuery { vector, ..template }));
        let recall = recalls.sum::<f64>() / queries.len() as f64;
        fixture.engine.get_status().indexes[0]
            .sampled_filtered_recall
            .filter(|_| recall >= 0.95)
    });
}

#[test]
fn code_scans_keep_the_recall_on_tiny_rows_or_queries() {
    for (metric, row_scale, query_scale) in [
        (Metric::Dot, 1e-25, 1.0),
        (Metric::Dot, 1.0, 1e-25),
        (Metric::L2, 1e-25, 1e-25),
    ] {
        let mut vectors = generate_vectors(6_100, |rng| generate_uniform_vector(rng, 0.0));
        let (queries, rows) = vectors.split_at_mut(100);
        rows.iter_mut()
            .flatten()
            .for_each(|value| *value *= row_scale);
        queries
            .iter_mut()
            .flatten()
            .for_each(|value| *value *= query_scale);
        assert_code_scan_recall(&load_vectors(metric, rows, |index| index % 4), queries);
    }
}

struct Rows(Vec<Vec<f32>>);

impl VectorSource for Rows {
    fn read_vector(&self, slot: Slot) -> Cow<'_, [f32]> {
        self.0[slot.to_index()].as_slice().into()
    }
}

/// Has one hit at a tiny distance, and records the submitted slots.
struct SubmittedSlots<'a> {
    rounded_query: Option<&'a [f32]>,
    slots: Vec<Slot>,
}

impl Reranker for SubmittedSlots<'_> {
    fn rerank(&mut self, slots: &[Slot]) {
        self.slots.extend(slots);
    }

    fn get_distance_bound(&self) -> f32 {
        1e-6
    }

    fn get_rounded_query(&self) -> Option<&[f32]> {
        self.rounded_query
    }

    fn list_distances(&self, distances: &mut Vec<f64>) {
        distances.push(1e-6);
    }

    fn compute_distance(&self, _: Slot) -> Option<f32> {
        Some(1.0)
    }
}

#[test]
fn a_search_scores_the_row_that_equals_its_rounded_query() {
    let rounded = VectorType::Float16.round_vector(&[0.1, 1.0]);
    assert_eq!(rounded, Some(vec![1638.0 / 16384.0, 1.0]));
    for vector in [[0.5, 1.0], [1e-9, 0.0], [0.1, 1e9]] {
        assert_eq!(VectorType::Float16.round_vector(&vector), None);
    }

    let mut rows = Rows(Vec::from_iter((0..500).map(generate_vector)));
    // The lists do not propose a distant row, which stands for one that they miss.
    rows.0[499].iter_mut().for_each(|value| *value += 3.0);
    let index = PartitionIndex::new(rows.0[0].len(), Metric::L2);
    let context = UpdateContext {
        vectors: &rows,
        thread_pool: None,
    };
    index.insert(&Vec::from_iter((0..500).map(Slot)), context);
    let query = IndexQuery {
        vector: &rows.0[0],
        k: 1,
        allowed_slots: None,
        match_fraction: 1.0,
    };
    for rounded_query in [None, Some(&rows.0[499][..])] {
        let mut reranker = SubmittedSlots {
            rounded_query,
            slots: Vec::new(),
        };
        index.search(&query, &mut FixedWork(1.0), &mut reranker);
        assert_eq!(reranker.slots.contains(&Slot(499)), rounded_query.is_some());
    }
}
