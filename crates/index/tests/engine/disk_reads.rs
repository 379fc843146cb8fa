//! Searches whose rows are costly or impossible to read.

use tidegate_core::{IndexKind, Metric};
use tidegate_dataset::TextLikeGenerator;
use tidegate_filter::Filter;
use tidegate_index::{SearchCost, SearchQuery};
use tidegate_store::disk::{DamagedRow, fail_read, run_disk_read};

use crate::fixture::*;

#[test]
fn a_failed_search_ends_after_its_first_round() {
    const ROW_COUNT: u64 = 20_000;
    let mut fixture = Fixture::new(IndexKind::Partitioned, Metric::Cosine);
    fixture.load(&generate_rows(0..ROW_COUNT));
    fixture.wait_for_calibration();
    let (view, vector) = (fixture.open_view(), generate_vector(ROW_COUNT));
    SearchCost::take_from_thread();
    let result = run_disk_read(|| {
        fail_read(DamagedRow);
        search_numbers(&view, &build_query(&vector, 10))
    });
    assert_eq!(result, Err(DamagedRow));
    let entry_count = SearchCost::take_from_thread().entry_count;
    assert!(
        entry_count > 0 && entry_count < ROW_COUNT as _,
        "{entry_count}"
    );
}

#[test]
fn searches_of_a_cold_table_keep_their_recall() {
    const ROW_COUNT: usize = 4_000;
    let rows = TextLikeGenerator::new(512, 1).generate_rows(0, ROW_COUNT + 150);
    let vectors = Vec::from_iter(rows.values.chunks(rows.dimension).map(<[f32]>::to_vec));
    let (vectors, queries) = vectors.split_at(ROW_COUNT);
    let mut fixture = Fixture::open(tempfile::tempdir().unwrap());
    fixture.create_from_vectors(Metric::Cosine, vectors, |index| {
        format!(r#"{{"group":{}}}"#, index % 4)
    });
    fixture.wait_for_calibration();
    let view = fixture.open_view();
    // A cold table keeps larger searches off the bulk threads.
    let count_interactive_k = |is_cold| {
        while view.is_cold() != is_cold {
            view.record_disk_use(is_cold);
        }
        (1..=1000)
            .filter(|&k| !view.is_bulk(&build_query(&queries[0], k)))
            .count()
    };
    let counts = [false, true].map(count_interactive_k);
    assert!(counts[0] < counts[1], "{counts:?}");
    let filter = Filter::parse(r#"{"group": {"$ne": 0}}"#).unwrap();
    for (k, filter) in [(10, None), (100, None), (10, Some(&filter))] {
        fixture.assert_recall(
            queries,
            SearchQuery {
                k,
                filter,
                ..SearchQuery::default()
            },
        );
    }
}
