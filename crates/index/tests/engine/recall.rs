//! Recall on data that is hard for an approximate index.

use rand::prelude::*;
use tidegate_core::{IndexKind, Metric};
use tidegate_filter::Filter;
use tidegate_index::SearchQuery;

use crate::fixture::*;

#[test]
fn holds_right_after_a_bulk_load_and_finds_rows_by_their_own_vector() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
    let rows = generate_rows(0..15_000);
    fixture.load(&rows);
    fixture.assert_recall(&generate_queries(200), build_query(&[], 10));
    fixture.wait_for_calibration();
    fixture.assert_recall(&generate_queries(500), build_query(&[], 10));
    fixture.assert_recall(&generate_queries(200), build_query(&[], 1));
    fixture.assert_recall(&generate_queries(20), build_query(&[], 1_000));
    fixture.assert_rows_are_found(&rows);
}

#[test]
fn holds_on_unclustered_rows_far_from_the_origin() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut fixture = Fixture::new(IndexKind::default(), Metric::L2);
    let rows: Vec<_> = (0..10_000)
        .map(|number| TestRow::new(number, generate_uniform_vector(rng, 1_000.0)))
        .collect();
    fixture.load(&rows);
    fixture.wait_for_calibration();
    let queries: Vec<_> = (0..500)
        .map(|_| generate_uniform_vector(rng, 1_000.0))
        .collect();
    fixture.assert_recall(&queries, build_query(&[], 10));
    fixture.assert_rows_are_found(&rows[..3_000]);
}

#[test]
fn holds_with_widely_varying_norms_under_dot() {
    let rng = &mut StdRng::seed_from_u64(2);
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Dot);
    let mut rows = generate_rows(0..10_000);
    for row in &mut rows {
        let scale = 10f32.powf(rng.random_range(-3.0..3.0));
        row.vector.iter_mut().for_each(|value| *value *= scale);
    }
    rows[0].vector.fill(0.0);
    fixture.load(&rows);
    fixture.wait_for_calibration();
    fixture.assert_recall(&generate_queries(500), build_query(&[], 10));
}

#[test]
fn holds_beside_a_mass_of_identical_vectors() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
    let repeated_vector = generate_vector(0);
    fixture.load(&Vec::from_iter(
        (0..1_000).map(|number| TestRow::new(number, repeated_vector.clone())),
    ));
    let other_rows = generate_rows(1_000..6_000);
    fixture.load(&other_rows);
    fixture.write(&[], &[0]);
    fixture.wait_for_calibration();
    fixture.assert_recall(&generate_queries(500), build_query(&[], 10));
    fixture.assert_rows_are_found(&other_rows);

    let view = fixture.open_view();
    let copies = search_numbers(&view, &build_query(&repeated_vector, 500));
    assert!(copies.len() == 500 && copies.iter().all(|number| (1..1_000).contains(number)));
    for number in [1, 500, 999] {
        let filter = Filter::parse(&format!(r#"{{"number": {number}}}"#)).unwrap();
        let query = SearchQuery {
            filter: Some(&filter),
            ..build_query(&repeated_vector, 10)
        };
        assert_eq!(search_numbers(&view, &query), [number]);
    }
}

#[test]
fn holds_after_the_nearest_thousand_rows_are_deleted() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
    fixture.load(&generate_rows(0..10_000));
    fixture.wait_for_calibration();
    let rng = &mut StdRng::seed_from_u64(4);
    let mut recalls = Vec::new();
    for center in &generate_queries(5) {
        // The open view keeps the deleted rows in the index during the searches.
        let old_view = fixture.open_view();
        let nearest = search_numbers(
            &old_view,
            &SearchQuery {
                is_exact: true,
                ..build_query(center, 1_000)
            },
        );
        fixture.write(&[], &nearest);
        let view = fixture.open_view();
        for noise_scale in (0..20).map(|step| step as f32 * 0.001) {
            let noise = generate_uniform_vector(rng, 0.0);
            let vector: Vec<f32> = center
                .iter()
                .zip(noise)
                .map(|(value, noise)| value + noise_scale * noise)
                .collect();
            let query = build_query(&vector, 10);
            assert!(
                search_numbers(&view, &query)
                    .iter()
                    .all(|number| !nearest.contains(number))
            );
            recalls.push(measure_recall(&view, &query));
        }
    }
    let recall = recalls.iter().sum::<f64>() / recalls.len() as f64;
    assert!(recall >= 0.95, "recall {recall}");
    fixture.assert_recall(&generate_queries(500), build_query(&[], 10));
}

#[test]
fn calibration_adapts_to_queries_from_another_distribution() {
    let rng = &mut StdRng::seed_from_u64(3);
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
    // Rows in tight clusters are trivial queries, unlike vectors between the clusters.
    let centers: Vec<_> = (0..800)
        .map(|_| generate_uniform_vector(rng, 0.0))
        .collect();
    let build_row = |number| {
        let noise = generate_uniform_vector(rng, 0.0);
        let center = &centers[number as usize % centers.len()];
        TestRow::new(
            number,
            center
                .iter()
                .zip(noise)
                .map(|(value, noise)| value + 0.2 * noise)
                .collect(),
        )
    };
    fixture.load(&Vec::from_iter((0..12_000).map(build_row)));
    fixture.wait_for_calibration();
    let queries: Vec<_> = (0..500)
        .map(|_| generate_uniform_vector(rng, 0.0))
        .collect();
    wait_until("recall on the new queries is 0.95", || {
        let view = fixture.open_view();
        let recalls = queries
            .iter()
            .map(|vector| measure_recall(&view, &build_query(vector, 10)));
        (recalls.sum::<f64>() >= 0.95 * queries.len() as f64).then_some(())
    });
}

#[test]
fn a_large_collection_is_calibrated_only_once_its_rows_have_been_sampled() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
    fixture.engine.set_paused(true);
    fixture.load(&generate_rows(0..2_000));
    assert!(!fixture.engine.is_calibrated());
    fixture.engine.set_paused(false);
    wait_until("the engine is calibrated", || {
        fixture.engine.is_calibrated().then_some(())
    });
    assert!(fixture.engine.get_status().indexes[0].sampled_recall >= Some(0.95));
}

/// Returns 20,000 rows in clusters of 25, like the chunks of documents, and `query_count` queries.
fn generate_small_clusters(query_count: usize) -> (Vec<TestRow>, Vec<Vec<f32>>) {
    let rng = &mut StdRng::seed_from_u64(5);
    let centers = Vec::from_iter((0..800).map(|_| generate_uniform_vector(rng, 0.0)));
    let mut vectors = std::iter::repeat_with(|| {
        let center = centers.choose(rng).unwrap();
        Vec::from_iter(
            center
                .iter()
                .map(|value| value + rng.random_range(-0.3..0.3)),
        )
    });
    let rows = (0..20_000).zip(&mut vectors);
    let rows = rows
        .map(|(number, vector)| TestRow::new(number, vector))
        .collect();
    (rows, vectors.take(query_count).collect())
}

#[test]
fn holds_for_each_k_and_selectivity_on_small_clusters_after_a_load_and_a_restart() {
    let (rows, queries) = generate_small_clusters(1_000);
    let (checked_queries, other_queries) = queries.split_at(100);
    let filters = [9, 6, 2]
        .map(|bound| Filter::parse(&format!(r#"{{"group": {{"$lt": {bound}}}}}"#)).unwrap());
    let templates = Vec::from_iter(filters.iter().map(Some).chain([None]).flat_map(|filter| {
        [10, 30, 100].map(|k| SearchQuery {
            filter,
            ..build_query(&[], k)
        })
    }));
    let assert_recalls = |fixture: &Fixture| {
        templates
            .iter()
            .for_each(|&template| fixture.assert_recall(checked_queries, template));
    };
    for metric in [Metric::Cosine, Metric::L2, Metric::Dot] {
        let mut fixture = Fixture::new(IndexKind::default(), metric);
        fixture.load(&rows);
        assert_recalls(&fixture);

        let mut searches = other_queries.iter().cycle().zip(templates.iter().cycle());
        let sampled_recalls = wait_until("each class of searches reports its recall", || {
            for (vector, &template) in searches.by_ref().take(100) {
                search_numbers(&fixture.open_view(), &SearchQuery { vector, ..template });
            }
            get_sampled_recalls(&fixture)
        });
        assert!(
            sampled_recalls
                .iter()
                .all(|&recall| recall >= sampled_recalls[0].max(0.95)),
            "{sampled_recalls:?}"
        );
        assert_recalls(&fixture);

        let fixture = Fixture::open(fixture.close());
        fixture.wait_until_indexed();
        let status = fixture.engine.get_status();
        assert!(status.indexes[0].sampled_large_k_recall.is_some());
        assert_recalls(&fixture);
    }
}

fn get_sampled_recalls(fixture: &Fixture) -> Option<[f32; 3]> {
    let status = &fixture.engine.get_status().indexes[0];
    Some([
        status.sampled_recall?,
        status.sampled_large_k_recall?,
        status.sampled_filtered_recall?,
    ])
}
