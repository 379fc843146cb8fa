//! Recall of searches that are unlike those from which the effort was calibrated.

use rand::prelude::*;
use tempfile::TempDir;
use tidegate_core::command::Operation;
use tidegate_core::{IndexKind, Metric};
use tidegate_filter::Filter;
use tidegate_index::{EngineOptions, IndexStatus, SearchCost, SearchQuery};

use crate::fixture::*;

const TOPIC_COUNT: usize = 1_000;

fn generate_wide_vector(rng: &mut StdRng) -> Vec<f32> {
    (0..64).map(|_| rng.random_range(-1.0..1.0)).collect()
}

/// Generates vectors around random centers.
struct Topics {
    centers: Vec<Vec<f32>>,
    rng: StdRng,
}

impl Topics {
    fn new() -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        let centers = (0..TOPIC_COUNT).map(|_| generate_wide_vector(&mut rng));
        Self {
            centers: centers.collect(),
            rng,
        }
    }

    /// Returns `count` vectors, of which number `i` is in topic `i % TOPIC_COUNT`.
    fn generate_vectors(&mut self, count: usize, noise: f32) -> Vec<Vec<f32>> {
        let mut add_noise = |value: &f32| value + self.rng.random_range(-noise..noise);
        self.centers
            .iter()
            .cycle()
            .take(count)
            .map(|center| center.iter().map(&mut add_noise).collect())
            .collect()
    }

    fn generate_unrelated_vectors(&mut self, count: usize) -> Vec<Vec<f32>> {
        (0..count)
            .map(|_| generate_wide_vector(&mut self.rng))
            .collect()
    }
}

/// Opens an engine that calibrates a small collection only once it has real queries.
fn open_fixture(directory: TempDir) -> Fixture {
    let options = EngineOptions {
        exact_scan_bytes: 2_000 * 64 * size_of::<f32>(),
        ..get_test_options()
    };
    Fixture::open_with_options(directory, options)
}

fn load_vectors(metric: Metric, vectors: &[Vec<f32>]) -> Fixture {
    let mut fixture = open_fixture(TempDir::new().unwrap());
    fixture.create_from_vectors(metric, vectors, |index| {
        format!(
            r#"{{"topic":{},"group":{}}}"#,
            index % TOPIC_COUNT,
            index % 7
        )
    });
    fixture
}

/// Repeats `queries` until `get_recall` returns the result of their class.
fn calibrate_effort(
    fixture: &Fixture,
    queries: &[Vec<f32>],
    template: SearchQuery<'_>,
    get_recall: fn(&IndexStatus) -> Option<f32>,
) {
    wait_until("the effort is calibrated", || {
        let view = fixture.open_view();
        for vector in queries {
            search_numbers(&view, &SearchQuery { vector, ..template });
        }
        get_recall(&fixture.engine.get_status().indexes[0])
    });
}

#[test]
fn off_topic_queries_keep_their_recall_after_easy_traffic_and_a_restart() {
    for metric in [Metric::Cosine, Metric::L2, Metric::Dot] {
        let mut topics = Topics::new();
        let fixture = load_vectors(metric, &topics.generate_vectors(40_000, 0.5));
        let easy_queries = topics.generate_vectors(300, 0.5);
        calibrate_effort(&fixture, &easy_queries, build_query(&[], 10), |status| {
            status.sampled_recall
        });
        let queries = topics.generate_unrelated_vectors(100);
        fixture.assert_recall(&queries[..50], build_query(&[], 10));
        let fixture = open_fixture(fixture.close());
        fixture.wait_until_indexed();
        fixture.assert_recall(&queries[50..], build_query(&[], 10));
    }
}

#[test]
fn a_correlated_filter_keeps_its_recall_after_searches_with_an_easy_one() {
    let mut topics = Topics::new();
    let fixture = load_vectors(Metric::L2, &topics.generate_vectors(60_000, 0.5));
    let [easy_filter, correlated_filter] = [r#"{"group":{"$lt":6}}"#, r#"{"topic":{"$gte":400}}"#]
        .map(|text| Filter::parse(text).unwrap());
    let operands = Vec::from_iter(400..3_000);
    let long_filter = Filter::parse(&format!(r#"{{"topic":{{"$in":{operands:?}}}}}"#)).unwrap();
    let queries = topics.generate_vectors(300, 0.5);
    let build_template = |filter, k| SearchQuery {
        filter,
        ..build_query(&[], k)
    };
    wait_until("each class is calibrated", || {
        let view = fixture.open_view();
        for vector in &queries {
            for (filter, k) in [(None, 10), (None, 100), (Some(&easy_filter), 10)] {
                search_numbers(
                    &view,
                    &SearchQuery {
                        vector,
                        ..build_template(filter, k)
                    },
                );
            }
        }
        let status = &fixture.engine.get_status().indexes[0];
        status
            .sampled_large_k_recall
            .and(status.sampled_filtered_recall)
    });
    fixture.assert_recall(
        &queries[..100],
        build_template(Some(&correlated_filter), 10),
    );
    fixture.assert_recall(&queries[100..200], build_template(Some(&long_filter), 10));
}

#[test]
fn recall_holds_right_after_most_rows_are_deleted() {
    let mut topics = Topics::new();
    let mut fixture = load_vectors(Metric::Cosine, &topics.generate_vectors(50_000, 0.5));
    let queries = topics.generate_vectors(300, 0.5);
    calibrate_effort(&fixture, &queries, build_query(&[], 10), |status| {
        status.sampled_recall
    });
    fixture.write(&[], &Vec::from_iter(3_000..50_000));
    fixture.assert_recall(&queries[..100], build_query(&[], 10));
}

#[test]
fn the_best_hit_is_found_although_it_lies_apart_from_the_next_nine() {
    let [rows, queries] = generate_isolated_hits(TOPIC_COUNT, 0.9);
    let fixture = load_calibrated_fixture(&rows, &queries[..300]);
    fixture.assert_recall(&queries[300..], build_query(&[], 1));
}

#[test]
fn a_small_collection_is_scanned_exactly_after_overwrites_and_deletes() {
    let mut topics = Topics::new();
    let mut fixture = load_vectors(Metric::Cosine, &topics.generate_unrelated_vectors(3_000));
    let queries = topics.generate_unrelated_vectors(1_000);
    calibrate_effort(&fixture, &queries, build_query(&[], 10), |status| {
        status.sampled_recall
    });
    for extra_numbers in [2_000..3_000, 2_000..40_000] {
        let create_row = |number| TestRow::new(number, generate_wide_vector(&mut topics.rng));
        fixture.load(&Vec::from_iter(extra_numbers.clone().map(create_row)));
        fixture.write(&[], &Vec::from_iter(extra_numbers));
        let view = fixture.open_view();
        for vector in &queries {
            assert_eq!(measure_recall(&view, &build_query(vector, 10)), 1.0);
        }
    }
}

#[test]
fn off_topic_queries_keep_their_recall_although_wide_topics_have_equally_distant_hits() {
    let mut topics = Topics::new();
    let vectors = Vec::from_iter((0..60_600).map(|index| {
        let noise = 0.2 + 0.1 * (index % 10) as f32;
        let center = topics.centers[index % 400].iter();
        Vec::from_iter(center.map(|value| value + topics.rng.random_range(-noise..noise)))
    }));
    let (queries, rows) = vectors.split_at(600);
    let fixture = load_vectors(Metric::L2, rows);
    calibrate_effort(&fixture, queries, build_query(&[], 10), |status| {
        status.sampled_recall
    });
    calibrate_effort(&fixture, queries, build_query(&[], 100), |status| {
        status.sampled_large_k_recall
    });
    for k in [15, 10] {
        fixture.assert_recall(&topics.generate_unrelated_vectors(100), build_query(&[], k));
    }
}

/// Returns rows, and 1,000 queries whose best hit lies apart from the topic of their next nine.
fn generate_isolated_hits(topic_count: usize, topic_weight: f32) -> [Vec<Vec<f32>>; 2] {
    let mut topics = Topics::new();
    topics.centers.truncate(topic_count);
    let centers = topics
        .centers
        .iter()
        .cycle()
        .take(1_000)
        .cloned()
        .collect::<Vec<_>>();
    let mut rows = topics.generate_unrelated_vectors(30_000);
    let queries = Vec::from_iter(rows.iter().zip(&centers).map(|(row, center)| {
        Vec::from_iter(row.iter().zip(center).map(|(a, b)| a + topic_weight * b))
    }));
    rows.extend(topics.generate_vectors(30_000, 0.1));
    [rows, queries]
}

fn load_calibrated_fixture(rows: &[Vec<f32>], queries: &[Vec<f32>]) -> Fixture {
    let fixture = load_vectors(Metric::Cosine, rows);
    calibrate_effort(&fixture, queries, build_query(&[], 10), |status| {
        status.sampled_recall
    });
    fixture
}

#[test]
fn an_isolated_hit_is_found_if_a_score_threshold_excludes_the_others() {
    let [rows, queries] = generate_isolated_hits(30, 0.9);
    let fixture = load_calibrated_fixture(&rows, &queries[..300]);
    let view = fixture.open_view();
    let recalls = queries[300..].iter().map(|vector| {
        let mut query = build_query(vector, 10);
        query.is_exact = true;
        query.score_threshold = view.search(&query).unwrap().next().map(|hit| hit.score);
        query.is_exact = false;
        view.search(&query).unwrap().len() as f64
    });
    let recall = recalls.sum::<f64>() / 700.0;
    assert!(recall >= 0.95, "recall {recall}");
}

#[test]
fn an_isolated_best_hit_is_found_after_queries_near_stored_rows() {
    let [rows, queries] = generate_isolated_hits(30, 0.9);
    // The first 300 queries replace their isolated hits.
    let fixture =
        load_calibrated_fixture(&[&queries[..300], &rows[300..]].concat(), &queries[..300]);
    fixture.assert_recall(&queries[300..], build_query(&[], 1));
}

#[test]
fn an_isolated_best_hit_is_found_although_such_rows_are_too_rare_to_sample() {
    let mut topics = Topics::new();
    topics.centers.truncate(100);
    let mut rows = topics.generate_unrelated_vectors(100);
    let pairs = rows.iter().zip(&topics.centers);
    let queries = Vec::from_iter(
        pairs.map(|(row, center)| Vec::from_iter(row.iter().zip(center).map(|(a, b)| a + 0.9 * b))),
    );
    rows.extend(topics.generate_vectors(100_000, 0.1));
    let fixture = load_calibrated_fixture(&rows, &topics.generate_vectors(300, 0.1));
    fixture.assert_recall(&queries, build_query(&[], 1));
}

#[test]
fn an_isolated_second_hit_is_found_if_the_query_is_a_stored_row() {
    let [rows, queries] = generate_isolated_hits(10, 1.0);
    let fixture = load_calibrated_fixture(&[rows, queries.clone()].concat(), &queries[..300]);
    fixture.assert_recall(&queries[300..], build_query(&[], 2));
}

/// Returns a graph that has just replaced another index, and two queries whose hits no effort reaches.
///
/// The even and the odd rows are two clusters, each larger than any beam. A query scores one cluster
/// high, but its hits are ten rows of the other.
fn create_two_cluster_graph() -> (Fixture, [Vec<f32>; 2]) {
    let mut rows = Topics::new().generate_unrelated_vectors(24_000);
    for (index, row) in rows.iter_mut().enumerate() {
        // A few rows stand out, which keeps the beam from widening.
        let offset = if index % 1_000 >= 998 { 8.0 } else { 4.0 };
        row[0] += if index % 2 == 1 { offset } else { -offset };
        row[1] = f32::from(index % 2_400 == 1_000);
        row[2] = f32::from(index % 2_400 == 1_001);
    }
    let mut fixture = Fixture::open(TempDir::new().unwrap());
    fixture.create_from_vectors(Metric::Dot, &rows, |index| {
        format!(r#"{{"group":{}}}"#, index % 7)
    });
    fixture.apply(Operation::SetIndexKind(Some(IndexKind::Graph)));
    fixture.wait_until_indexed();
    assert_eq!(fixture.engine.get_status().indexes[0].name, "graph");
    let queries = [[1.0, 16.0, 0.0], [-1.0, 0.0, 16.0]];
    (
        fixture,
        queries.map(|start| [&start[..], &[0.0; 61]].concat()),
    )
}

#[test]
fn a_rebuilt_graph_keeps_the_recall_before_it_is_calibrated() {
    let (fixture, queries) = create_two_cluster_graph();
    fixture.assert_recall(&queries, build_query(&[], 10));
}

#[test]
fn off_topic_queries_keep_their_recall_on_a_calibrated_graph() {
    let (fixture, queries) = create_two_cluster_graph();
    fixture.wait_for_calibration();
    let filter = Filter::parse(r#"{"group":{"$lt":6}}"#).unwrap();
    for (filter, k) in [(Some(&filter), 10), (None, 10), (None, 1), (None, 15)] {
        fixture.assert_recall(
            &queries,
            SearchQuery {
                filter,
                ..build_query(&[], k)
            },
        );
    }
}

#[test]
fn a_search_keeps_its_recall_while_many_deleted_rows_precede_its_hits() {
    let mut topics = Topics::new();
    let mut vectors = topics.generate_unrelated_vectors(8_000);
    for value in vectors[..300].iter_mut().flatten() {
        *value *= 0.1;
    }
    let mut fixture = load_vectors(Metric::L2, &vectors);
    fixture.apply(Operation::SetIndexKind(Some(IndexKind::Graph)));
    fixture.wait_until_indexed();
    let queries = topics.generate_unrelated_vectors(300);
    calibrate_effort(&fixture, &queries, build_query(&[], 10), |status| {
        status.sampled_recall
    });
    // This view prevents the removal of the rows.
    let _old_view = fixture.open_view();
    fixture.write(&[], &Vec::from_iter(0..300));
    fixture.assert_recall(&queries, build_query(&[], 10));
}

#[test]
fn a_new_row_near_the_mean_is_found_at_once_and_after_a_restart() {
    for (metric, offset) in [(Metric::L2, 0.0), (Metric::Cosine, 3.0)] {
        let mut topics = Topics::new();
        topics.centers.truncate(100);
        let mut vectors = topics.generate_vectors(40_100, 1.6);
        vectors
            .iter_mut()
            .flatten()
            .for_each(|value| *value += offset);
        let (queries, rows) = vectors.split_at(100);
        let mut fixture = load_vectors(metric, rows);
        calibrate_effort(&fixture, queries, build_query(&[], 10), |status| {
            status.sampled_recall
        });
        let central_number = rows.len() as u64;
        fixture.write(&[TestRow::new(central_number, vec![offset; 64])], &[]);
        for _ in 0..2 {
            fixture.wait_until_indexed();
            let view = fixture.open_view();
            let [expected, actual] = [true, false].map(|is_exact| {
                let is_hit = |vector: &&Vec<f32>| {
                    let query = SearchQuery {
                        is_exact,
                        ..build_query(vector, 10)
                    };
                    search_numbers(&view, &query).contains(&central_number)
                };
                queries.iter().filter(is_hit).count()
            });
            assert!(
                expected >= 30 && actual >= expected,
                "{metric}: {actual} of {expected} searches found the row"
            );
            drop(view);
            fixture = open_fixture(fixture.close());
        }
    }
}

#[test]
fn few_matches_are_scored_exactly_although_the_index_lists_many_candidates() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::L2);
    let (mut rows, long_name) = (generate_rows(0..20_000), "x".repeat(300));
    for row in &mut rows {
        let (start, end) = (row.number, row.number + 200);
        let tags = Vec::from_iter((0..40).filter(|_| start % 100 == 0));
        row.attributes =
            format!(r#"{{"start":{start},"end":{end},"tags":{tags:?},"{long_name}":{start}}}"#);
    }
    fixture.load(&rows);
    fixture.wait_until_indexed();
    let view = fixture.open_view();
    for filter in [
        r#"{"start": {"$lte": 10000}, "end": {"$gt": 10000}}"#.to_owned(),
        r#"{"tags": {"$gte": 0}}"#.to_owned(),
        format!(r#"{{"{long_name}": {{"$lt": 200}}}}"#),
    ] {
        let filter = Filter::parse(&filter).unwrap();
        assert_eq!(view.count_rows(Some(&filter)), Ok(200));
        for vector in &generate_queries(20) {
            let query = SearchQuery {
                filter: Some(&filter),
                ..build_query(vector, 10)
            };
            SearchCost::take_from_thread();
            assert_eq!(measure_recall(&view, &query), 1.0, "{filter:?}");
            assert_eq!(SearchCost::take_from_thread().entry_count, 0, "{filter:?}");
        }
    }
}
