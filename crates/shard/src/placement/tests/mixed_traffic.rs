//! Searches that need more shards than the traffic before them.

use super::*;

const DIMENSION: usize = 32;

/// Returns a row for each of `topics`, around a center that depends only on its topic.
fn generate_rows(rng: &mut SmallRng, topics: impl Iterator<Item = usize>, noise: f32) -> Matrix {
    let mut values = Vec::new();
    for topic in topics {
        let mut center_rng = SmallRng::seed_from_u64(topic as u64);
        values.extend(
            (0..DIMENSION)
                .map(|_| center_rng.random_range(-1.0..1.0) + rng.random_range(-noise..noise)),
        );
    }
    Matrix {
        dimension: DIMENSION,
        values,
    }
}

fn repeat_rows(rows: &Matrix, count: usize) -> Matrix {
    Matrix {
        dimension: rows.dimension,
        values: rows.values.repeat(count),
    }
}

#[test]
fn searches_near_a_deleted_topic_keep_their_recall() {
    const ROW_COUNT: usize = 8000;
    const LIVE_TOPIC_COUNT: usize = 60;
    let rng = &mut SmallRng::seed_from_u64(1);
    let draw_topics = |count| (0..LIVE_TOPIC_COUNT).cycle().take(count);
    let deleted_topics = (LIVE_TOPIC_COUNT..LIVE_TOPIC_COUNT + 4).cycle();
    let mut rows = generate_rows(rng, draw_topics(ROW_COUNT), 0.5);
    // Rows without a topic raise `max_prior_radius` above the distance between topics.
    let outliers = generate_rows(rng, 1000..1200, 0.5);
    rows.values.extend(outliers.values);
    let live_count = rows.get_row_count();
    let deleted_rows = generate_rows(rng, deleted_topics.clone().take(500), 0.5);
    rows.values.extend(deleted_rows.values);
    let mut fixture = Fixture::train(Metric::Cosine, rows);
    fixture.row_shards.truncate(live_count);

    let mut recall_sum = 0.0;
    for _ in 0..10 {
        fixture.run_searches(&generate_rows(rng, draw_topics(400), 0.5), None);
        let queries = generate_rows(rng, deleted_topics.clone().take(4), 0.5);
        recall_sum += fixture.run_searches(&queries, None).1;
    }
    let recall = recall_sum / 10.0;
    assert!(recall >= 0.98, "recall {recall}");
    let queries = generate_rows(rng, draw_topics(400), 0.5);
    let (shard_count, _) = fixture.run_searches(&queries, None);
    assert!(shard_count < 3.0, "{shard_count} shards");
}

#[test]
fn searches_under_dot_keep_their_recall_after_their_hits_are_deleted_or_shortened() {
    const UNCHANGED_ROW_COUNT: usize = 8000;
    let rng = &mut SmallRng::seed_from_u64(2);
    let mut generate_scaled_rows = |topics: std::ops::Range<usize>, count| {
        let mut rows = generate_rows(rng, topics.cycle().take(count), 0.6);
        for row in rows.values.chunks_mut(DIMENSION) {
            let exponent: f32 = (0..12).map(|_| rng.random_range(-0.25..0.25)).sum();
            row.iter_mut().for_each(|value| *value *= exponent.exp());
        }
        rows
    };
    let mut rows = generate_scaled_rows(0..40, UNCHANGED_ROW_COUNT);
    let changed_rows = generate_scaled_rows(40..80, UNCHANGED_ROW_COUNT);
    rows.values.extend(changed_rows.values);
    let mut fixture = Fixture::train(Metric::Dot, rows);
    let (trained_rows, layout) = (
        fixture.rows.clone(),
        Arc::clone(fixture.prober.get_layout()),
    );
    let mut recalls = Vec::new();
    for (kept_row_count, scale) in [(100, 1.0), (600, 1.0), (UNCHANGED_ROW_COUNT, 0.4)] {
        fixture.prober = Prober::new(Arc::clone(&layout));
        fixture.rows = trained_rows.clone();
        fixture.row_shards = assign_rows(&layout, fixture.collection, &fixture.rows);
        fixture.run_searches(&generate_scaled_rows(0..80, 2000), None);

        let values = &mut fixture.rows.values;
        values.truncate((UNCHANGED_ROW_COUNT + kept_row_count) * DIMENSION);
        let kept_values = values[UNCHANGED_ROW_COUNT * DIMENSION..].iter_mut();
        kept_values.for_each(|value| *value *= scale);
        fixture.row_shards = assign_rows(&layout, fixture.collection, &fixture.rows);
        let queries = generate_scaled_rows(40..80, 300);
        recalls.push(fixture.run_searches(&queries, None).1);
    }
    assert!(recalls.iter().all(|&recall| recall >= 0.98), "{recalls:?}");
}

#[test]
fn a_filter_does_not_inherit_the_limit_of_another() {
    const TOPIC_COUNT: usize = 8;
    const NOISE: f32 = 1.6;
    /// The team of most rows is their topic.
    fn is_in_first_team(row: usize) -> bool {
        row.is_multiple_of(TOPIC_COUNT) && !row.is_multiple_of(5)
    }
    let rng = &mut SmallRng::seed_from_u64(1);
    let rows = generate_rows(rng, (0..TOPIC_COUNT).cycle().take(8000), NOISE);
    let mut fixture = Fixture::train(Metric::Cosine, rows);
    let mut generate_queries = |count| generate_rows(rng, std::iter::repeat_n(0, count), NOISE);
    let mut recall_sum = 0.0;
    for _ in 0..10 {
        fixture.filter = r#"{"team":0}"#;
        fixture.run_searches(&generate_queries(3000), Some(is_in_first_team));
        fixture.filter = r#"{"team":{"$ne":0}}"#;
        recall_sum += fixture
            .run_searches(&generate_queries(20), Some(|row| !is_in_first_team(row)))
            .1;
    }
    let recall = recall_sum / 10.0;
    assert!(recall >= 0.98, "recall {recall}");
}

#[test]
fn varied_queries_do_not_inherit_the_limit_of_a_repeated_one() {
    let mut fixture = Fixture::train(Metric::L2, generate_uniform_rows(8, 4000));
    let queries = generate_uniform_rows(8, 100);
    for (k, is_match) in [
        (10, Some((|row| row % 10 > 0) as fn(usize) -> bool)),
        (20, None),
    ] {
        for vector in generate_uniform_rows(8, 8).values.chunks(8) {
            fixture.k = k;
            fixture.prober = Prober::new(Arc::clone(fixture.prober.get_layout()));
            let repeated_query = Matrix {
                dimension: 8,
                values: vector.to_vec(),
            };
            fixture.run_searches(&repeat_rows(&repeated_query, 400), is_match);
            let (_, recall) = fixture.run_searches(&queries, is_match);
            assert!(recall >= 0.98, "k {k}: recall {recall} after {vector:?}");
        }
    }
}

#[test]
fn queries_outside_all_topics_miss_no_row_outside_them() {
    let rng = &mut SmallRng::seed_from_u64(1);
    let rows = generate_rows(rng, (0..50).cycle().take(8000), 0.7);
    let mut fixture = Fixture::train(Metric::Cosine, rows);
    let outlier_topics = 1000..1300;
    let outliers = generate_rows(rng, outlier_topics.clone(), 0.1);
    fixture.rows.values.extend(outliers.values);
    let layout = fixture.prober.get_layout();
    fixture.row_shards = assign_rows(layout, fixture.collection, &fixture.rows);
    let queries = generate_rows(rng, outlier_topics.cycle().take(2400), 1.2);
    assert_eq!(fixture.run_searches(&queries, None).1, 1.0);
}
