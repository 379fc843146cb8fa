//! Training, assignment and probing together, with shards that answer exactly.

mod mixed_traffic;
mod varied_norms;

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidegate_core::command::{Operation, Upsert, Write};
use tidegate_core::{CollectionId, CollectionSettings, Command, Metric, Timestamp};
use tidegate_dataset::{Generator, Matrix};
use tidegate_filter::Filter;
use tidegate_kernels::ExactQuery;
use tidegate_placement::RowShards;
use tidegate_store::{Snapshot, Store};

use crate::{Layout, LayoutChoices, PlacementPolicy, ProbeQuery, Prober};

const SHARD_COUNT: u32 = 8;
const K: usize = 10;

/// Returns a store in which row `i` has the id `i`, and the collection's id.
pub(crate) fn load_rows(metric: Metric, rows: &Matrix) -> (Snapshot, CollectionId) {
    load_collections(metric, rows, &["rows"])
}

/// Stores `rows` in each of the collections `names`, and returns the id of the first.
fn load_collections(metric: Metric, rows: &Matrix, names: &[&str]) -> (Snapshot, CollectionId) {
    let ids = Vec::from_iter((0..rows.get_row_count()).map(|row| row.to_string()));
    let upserts = ids
        .iter()
        .enumerate()
        .map(|(row, id)| Upsert::new(id, rows.get_row(row), "{}"));
    let dimension = rows.dimension;
    let create_operations = || {
        [
            Operation::from_settings(CollectionSettings::new(dimension, metric)),
            Operation::from_write(Write {
                upserts: upserts.clone().collect(),
                ..Write::default()
            }),
        ]
    };
    let commands = Vec::from_iter(names.iter().flat_map(|collection| {
        create_operations().map(|operation| {
            let command = Command {
                request_id: None,
                collection,
                operation,
            };
            command.encode()
        })
    }));
    let (store, mut writer) = Store::open_in_memory();
    let results = writer.apply_batch(Timestamp(1), &commands);
    assert!(results.iter().all(Result::is_ok), "{results:?}");
    (
        store.pin_latest(),
        CollectionId(results[0].clone().unwrap()),
    )
}

/// Returns rows around 40 centers that `seed` selects, with lengths that differ by a factor of 2.
fn generate_clusters(seed: u64, row_count: usize, offset: f32) -> Matrix {
    let centers = Generator::new(16, seed).generate_rows(0, 40);
    let mut rng = SmallRng::seed_from_u64(seed + row_count as u64);
    let mut values = Vec::new();
    for _ in 0..row_count {
        let (center, length) = (
            centers.get_row(rng.random_range(0..40)),
            rng.random_range(1.0..2.0),
        );
        values.extend(
            center
                .iter()
                .map(|value| offset + length * (value + rng.random_range(-0.2..0.2))),
        );
    }
    Matrix {
        dimension: 16,
        values,
    }
}

struct Fixture {
    metric: Metric,
    rows: Matrix,
    collection: CollectionId,
    row_shards: Vec<RowShards>,
    prober: Arc<Prober>,
    k: usize,
    /// The text of the filter of filtered searches.
    filter: &'static str,
}

impl Fixture {
    /// Trains a layout, and checks that its stored form assigns the same shards.
    fn train(metric: Metric, rows: Matrix) -> Self {
        let (snapshot, collection) = load_rows(metric, &rows);
        let (layout, trained) = Layout::train(
            &snapshot,
            LayoutChoices::new(SHARD_COUNT, PlacementPolicy::Neighborhood),
        );
        assert!(trained[&collection].has_trained_placement);
        let decoded = Layout::decode(&layout.encode()).unwrap();
        let row_shards = assign_rows(&layout, collection, &rows);
        assert_eq!(row_shards, assign_rows(&decoded, collection, &rows));
        Self {
            metric,
            rows,
            collection,
            row_shards,
            prober: Prober::new(Arc::new(decoded)),
            k: K,
            filter: r#"{"a":1}"#,
        }
    }

    /// Returns the mean shards asked and the recall, among the rows that `is_match` accepts.
    fn run_searches(&self, queries: &Matrix, is_match: Option<fn(usize) -> bool>) -> (f32, f32) {
        let filter = is_match.map(|_| Filter::parse(self.filter).unwrap());
        let (mut asked_count, mut found_count) = (0, 0);
        for vector in queries.values.chunks_exact(queries.dimension) {
            let query = ExactQuery::new(self.metric, vector);
            let rows =
                (0..self.row_shards.len()).filter(|&row| is_match.is_none_or(|accept| accept(row)));
            let mut ranked: Vec<_> = rows
                .map(|row| {
                    (
                        query.compute_distance(self.rows.get_row(row)),
                        self.row_shards[row],
                    )
                })
                .collect();
            ranked.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
            let mut probe = self.prober.start_probe(ProbeQuery {
                tenant: "",
                collection: self.collection,
                vector,
                k: self.k,
                filter: filter.as_ref(),
                is_exact: false,
            });
            let (mut asked, mut hits) = (Vec::new(), Vec::<(f32, u32)>::new());
            loop {
                let round =
                    probe.take_next_round(hits.get(self.k - 1).map(|hit| match self.metric {
                        Metric::L2 => hit.0.sqrt(),
                        _ => -hit.0,
                    }));
                if round.is_empty() {
                    break;
                }
                assert!(round.iter().all(|shard| !asked.contains(shard)));
                asked.extend(round);
                hits = ranked
                    .iter()
                    .filter_map(|hit| {
                        Some((hit.0, *asked.iter().find(|&&shard| hit.1.contains(shard))?))
                    })
                    .take(self.k)
                    .collect();
            }
            assert_eq!(hits.len(), ranked.len().min(self.k));
            asked_count += asked.len();
            found_count += hits
                .iter()
                .filter(|hit| hit.0 <= ranked[hits.len() - 1].0)
                .count();
            probe.finish(hits.iter().map(|hit| hit.1));
        }
        let query_count = queries.get_row_count() as f32;
        (
            asked_count as f32 / query_count,
            found_count as f32 / (self.k as f32 * query_count),
        )
    }
}

fn assign_rows(layout: &Layout, collection: CollectionId, rows: &Matrix) -> Vec<RowShards> {
    (0..rows.get_row_count())
        .map(|row| layout.assign_row(collection, &row.to_string(), || rows.get_row(row)))
        .collect()
}

#[track_caller]
fn assert_balanced(row_shards: &[RowShards]) {
    for shard in 0..SHARD_COUNT {
        let count = row_shards
            .iter()
            .filter(|other| other.get_home() == shard)
            .count();
        let ratio = (count * SHARD_COUNT as usize) as f32 / row_shards.len() as f32;
        assert!(
            (0.7..1.3).contains(&ratio),
            "shard {shard} has {ratio} of the mean"
        );
    }
}

#[test]
fn every_metric_gives_even_shards_of_which_a_search_needs_few() {
    for (metric, offset) in [
        (Metric::Cosine, 0.0),
        (Metric::Dot, 0.0),
        (Metric::L2, 1000.0),
    ] {
        let fixture = Fixture::train(metric, generate_clusters(1, 4000, offset));
        assert_balanced(&fixture.row_shards);
        let (shard_count, recall) = fixture.run_searches(&generate_clusters(1, 500, offset), None);
        assert!(
            shard_count < 4.0 && recall >= 0.98,
            "{metric}: {shard_count} shards, {recall}"
        );
    }
}

#[test]
fn filters_and_foreign_queries_widen_the_search() {
    let fixture = Fixture::train(Metric::Cosine, generate_clusters(2, 4000, 0.0));
    let queries = generate_clusters(2, 1500, 0.0);
    let weak = fixture.run_searches(&queries, Some(|row| row % 4 == 0));
    let selective = fixture.run_searches(&queries, Some(|row| row % 30 == 0));
    assert!(
        weak.0 < selective.0 && weak.1.min(selective.1) >= 0.98,
        "{weak:?}, {selective:?}"
    );
    assert_eq!(fixture.run_searches(&queries, Some(|row| row < 3)).0, 8.0);
    let (_, recall) = fixture.run_searches(&generate_clusters(3, 1000, 0.0), None);
    assert!(recall >= 0.98, "{recall}");
}

const TOPIC_COUNT: usize = 32;

/// Returns rows of which number `i` is in topic `i % TOPIC_COUNT`, except for the first `outlier_count`.
fn generate_topics(rng: &mut SmallRng, row_count: usize, outlier_count: usize) -> Matrix {
    const DIMENSION: usize = 32;
    let mut center_rng = SmallRng::seed_from_u64(0);
    let centers =
        Vec::from_iter((0..TOPIC_COUNT * DIMENSION).map(|_| center_rng.random_range(-1.0..1.0)));
    let values = (0..row_count * DIMENSION).map(|index| {
        let noise: f32 = if index < outlier_count * DIMENSION {
            4.0
        } else {
            0.8
        };
        centers[index % centers.len()] + rng.random_range(-noise..noise)
    });
    Matrix {
        dimension: DIMENSION,
        values: values.collect(),
    }
}

#[test]
fn a_rare_scattered_filter_does_not_inherit_the_limit_of_a_frequent_local_one() {
    // Outliers raise `max_prior_radius` above the radius of any filtered search.
    for outlier_count in [0, 200] {
        let rng = &mut SmallRng::seed_from_u64(1);
        let fixture = Fixture::train(Metric::L2, generate_topics(rng, 4000, outlier_count));
        let mut recall_sum = 0.0;
        for _ in 0..4 {
            fixture.run_searches(
                &generate_topics(rng, 8000, 0),
                Some(|row| row % TOPIC_COUNT == 0),
            );
            recall_sum += fixture
                .run_searches(&generate_topics(rng, 16, 0), Some(|row| row % 23 == 0))
                .1;
        }
        let recall = recall_sum / 4.0;
        assert!(recall >= 0.98, "{outlier_count} outliers: recall {recall}");
    }
}

#[test]
fn off_topic_queries_do_not_inherit_the_limit_of_the_others() {
    let rng = &mut SmallRng::seed_from_u64(1);
    let mut fixture = Fixture::train(Metric::Cosine, generate_topics(rng, 4000, 0));
    fixture.k = 100;
    fixture.run_searches(&generate_topics(rng, 3000, 0), None);
    let (_, recall) = fixture.run_searches(&generate_topics(rng, 10, 10), None);
    assert!(recall >= 0.98, "recall {recall}");
}

#[test]
fn queries_between_two_topics_do_not_inherit_the_limit_of_the_others() {
    let rng = &mut SmallRng::seed_from_u64(1);
    let fixture = Fixture::train(Metric::L2, generate_topics(rng, 4000, 200));
    let mut recall_sum = 0.0;
    for _ in 0..10 {
        fixture.run_searches(&generate_topics(rng, 1000, 0), None);
        let mut queries = generate_topics(rng, 20, 0);
        let others = generate_topics(rng, 20 + TOPIC_COUNT, 0);
        let offset = rng.random_range(1..TOPIC_COUNT) * others.dimension;
        for (value, other) in queries.values.iter_mut().zip(&others.values[offset..]) {
            *value = value.midpoint(*other);
        }
        recall_sum += fixture.run_searches(&queries, None).1;
    }
    let recall = recall_sum / 10.0;
    assert!(recall >= 0.98, "two-topic queries have recall {recall}");
}

#[test]
fn rare_sums_of_two_rows_keep_their_recall_at_other_values_of_k() {
    for (metric, k) in [(Metric::Dot, 30), (Metric::L2, 5)] {
        let mut fixture = Fixture::train(metric, generate_clusters(5, 4000, 0.0));
        fixture.k = k;
        let mut recall_sum = 0.0;
        for round in 0..10 {
            fixture.run_searches(&generate_clusters(5, 1000 + round, 0.0), None);
            let mut queries = generate_clusters(5, 10 + round, 0.0);
            let others = generate_clusters(5, 100 + round, 0.0);
            for (value, other) in queries.values.iter_mut().zip(&others.values) {
                *value = 0.55 * *value + 0.45 * other;
            }
            recall_sum += fixture.run_searches(&queries, None).1;
        }
        let recall = recall_sum / 10.0;
        assert!(recall >= 0.98, "{metric}, k {k}: recall {recall}");
    }
}

#[test]
fn duplicates_are_spread_over_shards_and_all_of_them_are_asked() {
    for duplicate_count in [1000, 2000] {
        let mut rows = generate_clusters(4, 2000, 0.0);
        let duplicate = rows.get_row(0).to_vec();
        rows.values[..duplicate_count * 16].copy_from_slice(&duplicate.repeat(duplicate_count));
        let fixture = Fixture::train(Metric::Cosine, rows);
        assert_balanced(&fixture.row_shards);
        let mut probe = fixture.prober.start_probe(ProbeQuery {
            tenant: "",
            collection: fixture.collection,
            vector: &duplicate,
            k: K,
            filter: None,
            is_exact: false,
        });
        let asked = [
            probe.take_next_round(None),
            probe.take_next_round(Some(1.0)),
        ]
        .concat();
        assert!(
            fixture.row_shards[..duplicate_count]
                .iter()
                .all(|shards| shards.iter().any(|shard| asked.contains(&shard)))
        );
    }
}

#[test]
fn extreme_vectors_get_a_shard() {
    let values = (0..200).map(|row| row as f32 * 1e-12).collect();
    let fixture = Fixture::train(
        Metric::L2,
        Matrix {
            dimension: 1,
            values,
        },
    );
    let values = vec![1e17, -1e17, 0.0];
    assert_eq!(
        fixture
            .run_searches(
                &Matrix {
                    dimension: 1,
                    values
                },
                Some(|_| true)
            )
            .1,
        1.0
    );
}

#[test]
fn small_collections_and_those_without_structure_are_hashed() {
    let mut rng = SmallRng::seed_from_u64(5);
    let values = (0..10_000 * 64)
        .map(|_| rng.random_range(-1.0..1.0))
        .collect();
    for (rows, policy, is_trained) in [
        (
            generate_clusters(5, 0, 0.0),
            PlacementPolicy::Neighborhood,
            false,
        ),
        (
            generate_clusters(5, 4000, 0.0),
            PlacementPolicy::Auto,
            false,
        ),
        (
            generate_clusters(5, 4000, 0.0),
            PlacementPolicy::Hash,
            false,
        ),
        (
            Matrix {
                dimension: 64,
                values,
            },
            PlacementPolicy::Auto,
            true,
        ),
    ] {
        let (snapshot, collection) = load_rows(Metric::Cosine, &rows);
        let (layout, trained) = Layout::train(&snapshot, LayoutChoices::new(SHARD_COUNT, policy));
        assert_eq!(trained.contains_key(&collection), is_trained);
        assert!(!layout.get_placement(collection).depends_on_vector());
        if rows.get_row_count() > 0 {
            assert_balanced(&assign_rows(&layout, collection, &rows));
        }
    }
}

#[test]
fn new_topics_count_as_drift_and_new_rows_of_old_topics_do_not() {
    let (snapshot, collection) = load_rows(Metric::Cosine, &generate_clusters(6, 25_000, 0.0));
    let (layout, _) = Layout::train(&snapshot, LayoutChoices::new(2, PlacementPolicy::Auto));
    for (seed, expected) in [(6, vec![]), (7, vec![collection])] {
        let (snapshot, _) = load_rows(Metric::Cosine, &generate_clusters(seed, 24_000, 0.0));
        assert_eq!(layout.find_drifted_collections(&snapshot), expected);
    }
}

fn generate_uniform_rows(dimension: usize, row_count: usize) -> Matrix {
    let mut rng = SmallRng::seed_from_u64(row_count as u64);
    let values = (0..dimension * row_count)
        .map(|_| rng.random_range(-1.0..1.0))
        .collect();
    Matrix { dimension, values }
}

#[test]
fn overlap_spares_shards_where_neighbors_cross_boundaries() {
    let fixture = Fixture::train(Metric::L2, generate_uniform_rows(3, 20_000));
    let layout = fixture.prober.get_layout();
    assert!(layout.get_placement(fixture.collection).has_overlap());
    let (shard_count, recall) = fixture.run_searches(&generate_uniform_rows(3, 300), None);
    assert!(recall >= 0.98, "{recall}");

    let (snapshot, collection) = load_rows(Metric::L2, &fixture.rows);
    let choices = LayoutChoices {
        allows_overlap: false,
        allows_hubs: false,
        ..LayoutChoices::new(SHARD_COUNT, PlacementPolicy::Neighborhood)
    };
    let layout = Layout::train(&snapshot, choices).0;
    let disjoint = Fixture {
        row_shards: assign_rows(&layout, collection, &fixture.rows),
        prober: Prober::new(Arc::new(layout)),
        ..fixture
    };
    assert!(
        disjoint
            .row_shards
            .iter()
            .all(|shards| shards.get_count() == 1)
    );
    assert!(
        shard_count
            < disjoint
                .run_searches(&generate_uniform_rows(3, 300), None)
                .0
    );
}

#[test]
fn every_large_collection_counts_as_trained_even_if_it_is_hashed() {
    let rows = generate_uniform_rows(64, 10_000);
    let (snapshot, _) = load_collections(Metric::L2, &rows, &["first", "second"]);
    let (_, trained) = Layout::train(&snapshot, LayoutChoices::new(2, PlacementPolicy::Auto));
    let kinds = trained
        .values()
        .map(|collection| collection.has_trained_placement);
    assert_eq!(Vec::from_iter(kinds), [false; 2]);
}

#[test]
fn tiny_vectors_are_divided_evenly() {
    let mut rows = generate_clusters(1, 10_000, 0.0);
    rows.values.iter_mut().for_each(|value| *value *= 1e-30);
    let (snapshot, collection) = load_rows(Metric::L2, &rows);
    for policy in [PlacementPolicy::Auto, PlacementPolicy::Neighborhood] {
        let (layout, _) = Layout::train(&snapshot, LayoutChoices::new(SHARD_COUNT, policy));
        let mut row_counts = [0; SHARD_COUNT as usize];
        for shards in assign_rows(&layout, collection, &rows) {
            row_counts[shards.get_home() as usize] += 1;
        }
        assert!(
            row_counts.iter().all(|&count| count < 1400),
            "{row_counts:?}"
        );
    }
}

#[test]
fn a_small_collection_of_tiny_vectors_is_divided() {
    let mut rows = generate_clusters(1, 4000, 0.0);
    rows.values.iter_mut().for_each(|value| *value *= 1e-30);
    let (snapshot, collection) = load_rows(Metric::L2, &rows);
    let choices = LayoutChoices::new(SHARD_COUNT, PlacementPolicy::Neighborhood);
    let row_shards = assign_rows(&Layout::train(&snapshot, choices).0, collection, &rows);
    assert!(
        row_shards.iter().any(|shards| *shards != row_shards[0]),
        "all rows are in one shard"
    );
}
