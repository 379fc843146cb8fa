//! Searches of a tail of long vectors, which sketches shorten.

use rand::prelude::*;
use tidegate_core::Metric;
use tidegate_index::{SearchCost, SearchQuery};

use crate::fixture::*;

const INDEXED_ROW_COUNT: u64 = 3_000;
const TAIL_ROW_COUNT: u64 = 1_000;
const CLUSTER_COUNT: u64 = 50;

/// Returns the center of a cluster plus noise of half its length.
fn generate_long_vector(index: u64) -> Vec<f32> {
    let [mut center, mut noise] =
        [index % CLUSTER_COUNT, CLUSTER_COUNT + index].map(StdRng::seed_from_u64);
    Vec::from_iter((0..384).map(|_| center.random_range(-1.0..1.0) + noise.random_range(-0.5..0.5)))
}

#[test]
fn sketches_spare_most_of_a_tail_and_none_of_its_hits_when_slots_are_reused() {
    for metric in [Metric::Cosine, Metric::Dot, Metric::L2] {
        let mut fixture = Fixture::open(tempfile::tempdir().unwrap());
        let vectors = Vec::from_iter((0..INDEXED_ROW_COUNT).map(generate_long_vector));
        fixture.create_from_vectors(metric, &vectors, |_| "{}".into());
        let numbers = INDEXED_ROW_COUNT..INDEXED_ROW_COUNT + TAIL_ROW_COUNT;
        for round in 0..3 {
            fixture.engine.set_paused(true);
            let create_row = |number| {
                TestRow::new(
                    number,
                    generate_long_vector(number + round * (TAIL_ROW_COUNT + 1)),
                )
            };
            let rows = Vec::from_iter(numbers.clone().map(create_row));
            fixture.write(&rows, &[]);
            let view = fixture.open_view();
            let mut scored_counts = Vec::new();
            for row in rows.iter().step_by(51) {
                let query = build_query(&row.vector, 10);
                SearchCost::take_from_thread();
                let hits = search_numbers(&view, &query);
                scored_counts.push(SearchCost::take_from_thread().row_count as u64);
                let exact_query = SearchQuery {
                    is_exact: true,
                    ..query
                };
                let expected = search_numbers(&view, &exact_query);
                assert!(
                    (expected.iter())
                        .all(|number| !numbers.contains(number) || hits.contains(number)),
                    "{metric:?}, round {round}: got {hits:?}, expected {expected:?}"
                );
            }
            assert!(
                scored_counts
                    .iter()
                    .any(|&count| count < TAIL_ROW_COUNT / 2),
                "{metric:?}, round {round}: searches scored {scored_counts:?} rows"
            );
            drop(view);
            fixture.engine.set_paused(false);
            fixture.wait_until_indexed();
        }
    }
}
