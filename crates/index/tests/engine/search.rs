//! The contents of a response: scores, hit counts, options and errors.

use tidegate_core::command::Operation;
use tidegate_core::{ErrorCode, IndexKind, Metric, RowKey, Timestamp};
use tidegate_filter::GroupAttribute;
use tidegate_index::grouping::Grouping;
use tidegate_index::{ReadTarget, SearchQuery};

use crate::fixture::*;

fn compute_score(metric: Metric, left: &[f32], right: &[f32]) -> f64 {
    let dot = |left: &[f32], right: &[f32]| -> f64 {
        left.iter()
            .zip(right)
            .map(|(&a, &b)| f64::from(a) * f64::from(b))
            .sum()
    };
    match metric {
        Metric::Cosine => dot(left, right) / (dot(left, left) * dot(right, right)).sqrt(),
        Metric::Dot => dot(left, right),
        Metric::L2 => (dot(left, left) + dot(right, right) - 2.0 * dot(left, right)).sqrt(),
    }
}

#[test]
fn exact_search_equals_a_float64_scan_and_honors_the_score_threshold() {
    // Enough rows for the parallel scan. The delay keeps them out of the vector index.
    let mut rows = generate_rows(0..70_000);
    rows.iter_mut()
        .for_each(|row| row.vector[0] += (row.number % 3) as f32);
    let vector = &generate_queries(1)[0];
    for metric in [Metric::Cosine, Metric::Dot, Metric::L2] {
        let mut fixture = Fixture::new(IndexKind::default(), metric);
        fixture.engine.set_indexing_delay(ENDLESS_DELAY);
        fixture.load(&rows);
        let mut expected: Vec<_> = rows
            .iter()
            .map(|row| (compute_score(metric, vector, &row.vector), row.number))
            .collect();
        expected.sort_by(|left, right| right.0.total_cmp(&left.0));
        if metric == Metric::L2 {
            expected.reverse();
        }
        let view = fixture
            .engine
            .open_view(
                ReadTarget::Rows(COLLECTION),
                fixture.store.get_applied_timestamp(),
            )
            .unwrap();
        let query = SearchQuery {
            is_exact: true,
            ..build_query(vector, 20)
        };
        let hits: Vec<_> = view.search(&query).unwrap().collect();
        assert_eq!(hits.len(), 20);
        for (hit, (score, number)) in hits.iter().zip(expected) {
            assert_eq!(hit.id, number.to_string());
            assert_eq!(hit.attributes.read(), rows[number as usize].attributes);
            assert!(
                (f64::from(hit.score) - score).abs() < 1e-5,
                "{metric}: {hit:?}, expected {score}"
            );
        }
        let limited: Vec<_> = view
            .search(&SearchQuery {
                score_threshold: Some(hits[4].score),
                ..query
            })
            .unwrap()
            .collect();
        assert_eq!(limited, hits[..5]);
        let bounded = SearchQuery {
            score_threshold: Some(hits[4].score),
            has_score_bound: true,
            ..query
        };
        assert!(view.search(&bounded).unwrap().eq(limited));
        assert!(view.is_bulk(&query));
    }
}

#[test]
fn returns_every_row_when_there_are_fewer_than_k() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::L2);
    let vector = &generate_queries(1)[0];
    assert_eq!(
        search_numbers(&fixture.open_view(), &build_query(vector, 10)),
        [0; 0]
    );
    fixture.load(&generate_rows(0..3_000));
    fixture.wait_until_indexed();
    fixture.write(&[], &Vec::from_iter(700..3_000));
    let mut numbers = search_numbers(&fixture.open_view(), &build_query(vector, 1_000));
    numbers.sort_unstable();
    assert_eq!(numbers, Vec::from_iter(0..700));
    fixture.write(&[], &numbers);
    assert_eq!(
        search_numbers(&fixture.open_view(), &build_query(vector, 1)),
        [0; 0]
    );
}

#[test]
fn scores_own_rows_exactly() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
    let vector = generate_vector(0);
    fixture.load(&Vec::from_iter(
        (0..2_000).map(|number| TestRow::new(number, vector.clone())),
    ));
    fixture.write(&[TestRow::new(2_000, generate_vector(1))], &[1_500]);
    fixture.wait_until_indexed();
    // Among 2,000 equal rows, no index would pick these. One is deleted and one is far away.
    let own_rows = ["1234", "777", "1500", "2000", "absent"].map(RowKey::from_id);
    let query = SearchQuery {
        own_rows: &own_rows,
        ..build_query(&vector, 3)
    };
    let numbers = search_numbers(&fixture.open_view(), &query);
    assert!(
        numbers.contains(&1_234) && numbers.contains(&777),
        "{numbers:?}"
    );
    assert!(
        !numbers.contains(&1_500) && !numbers.contains(&2_000),
        "{numbers:?}"
    );
}

#[test]
fn search_by_id_leaves_that_row_out() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
    let rows = generate_rows(0..200);
    fixture.load(&rows);
    let view = fixture.open_view();
    let own_rows = [RowKey::from_id("7")];
    let query = SearchQuery {
        id: Some("7"),
        own_rows: &own_rows,
        is_exact: true,
        ..build_query(&[], 5)
    };
    let by_vector = search_numbers(
        &view,
        &SearchQuery {
            is_exact: true,
            ..build_query(&rows[7].vector, 6)
        },
    );
    assert_eq!(search_numbers(&view, &query), by_vector[1..]);
    assert_eq!(
        search_numbers(
            &view,
            &SearchQuery {
                k: 1_000,
                is_exact: false,
                ..query
            }
        )
        .len(),
        199
    );
}

#[test]
fn invalid_queries_are_refused() {
    let fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
    let view = fixture.open_view();
    let valid = build_query(&[1.0; DIMENSION], 1);
    for (query, code, text) in [
        (
            SearchQuery { k: 0, ..valid },
            ErrorCode::InvalidArgument,
            "k must",
        ),
        (
            SearchQuery { k: 1_001, ..valid },
            ErrorCode::InvalidArgument,
            "1001",
        ),
        (
            build_query(&[1.0; 3], 1),
            ErrorCode::InvalidArgument,
            "dimension 3",
        ),
        (
            build_query(&[0.0; DIMENSION], 1),
            ErrorCode::InvalidArgument,
            "zero vector",
        ),
        (
            build_query(&[f32::NAN; DIMENSION], 1),
            ErrorCode::InvalidArgument,
            "NaN",
        ),
        (
            SearchQuery {
                score_threshold: Some(f32::NAN),
                ..valid
            },
            ErrorCode::InvalidArgument,
            "score_threshold",
        ),
        (
            SearchQuery {
                id: Some("absent"),
                vector: &[],
                ..valid
            },
            ErrorCode::NotFound,
            "absent",
        ),
    ] {
        let error = view.search(&query).err().unwrap();
        assert!(
            error.code == code && error.message.contains(text),
            "{error}"
        );
    }
}

#[test]
fn a_recreated_collection_shares_nothing_with_its_predecessor() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
    let rows = generate_rows(0..2_000);
    fixture.load(&rows);
    let old_view = fixture.open_view();
    wait_until("the index is saved", || fixture.list_index_files().pop());

    let drop_timestamp = fixture.apply(Operation::DropCollection);
    let view = fixture.engine.open_view(SEARCH, drop_timestamp).unwrap();
    assert_eq!(view.get_collection().unwrap_err().code, ErrorCode::NotFound);
    assert!(view.list_collections().is_empty());
    assert!(fixture.engine.open_view(SEARCH, Timestamp::MAX).is_err());

    fixture.create_collection(IndexKind::default(), Metric::L2);
    fixture.write(&rows[5..6], &[]);
    let query = build_query(&rows[0].vector, 1);
    assert_eq!(search_numbers(&fixture.open_view(), &query), [5]);
    assert_eq!(search_numbers(&old_view, &query), [0]);
    assert_eq!(
        old_view.get_row("0").unwrap().unwrap().vector.read(),
        rows[0].vector
    );
    wait_until("the old index file is removed", || {
        fixture.list_index_files().is_empty().then_some(())
    });
}

#[test]
fn hits_keep_their_order_when_float32_products_underflow() {
    let scale = |vector: &[f32], factor| Vec::from_iter(vector.iter().map(|value| value * factor));
    for metric in [Metric::Dot, Metric::L2] {
        let [expected, actual] = [1.0, 2f32.powi(-90)].map(|factor| {
            let mut fixture = Fixture::new(IndexKind::default(), metric);
            let create_row = |number| TestRow::new(number, scale(&generate_vector(number), factor));
            fixture.load(&Vec::from_iter((0..200).map(create_row)));
            let vector = scale(&generate_queries(1)[0], factor);
            let query = SearchQuery {
                is_exact: true,
                ..build_query(&vector, 10)
            };
            search_numbers(&fixture.open_view(), &query)
        });
        assert_eq!(actual, expected, "{metric}");
    }
}

#[test]
fn a_grouped_search_fills_groups_whose_values_exceed_the_limit_of_a_filter() {
    const GROUP_COUNT: u64 = 70;
    let mut fixture = Fixture::new(IndexKind::default(), Metric::L2);
    let prefix = "x".repeat(62_000);
    // The rows in the middle have groups of their own, which fill the first round.
    let create_row = |number: u64| {
        let attributes = match (number / GROUP_COUNT, number % GROUP_COUNT) {
            (1, _) => format!(r#"{{"parent":"{number}"}}"#),
            (_, 0) => r#"{"parent":"short"}"#.to_owned(),
            (_, group) => format!(r#"{{"parent":"{prefix}{group}"}}"#),
        };
        TestRow {
            number,
            vector: vec![number as f32; DIMENSION],
            attributes,
        }
    };
    fixture.load(&Vec::from_iter((0..3 * GROUP_COUNT).map(create_row)));
    fixture.wait_until_indexed();
    let query = SearchQuery {
        grouping: Some(Grouping {
            attribute: &GroupAttribute::parse("parent").unwrap(),
            size: 2,
            is_fused: false,
        }),
        ..build_query(&[0.0; DIMENSION], GROUP_COUNT as usize)
    };
    let expected = (0..GROUP_COUNT).chain(2 * GROUP_COUNT..3 * GROUP_COUNT);
    assert_eq!(
        search_numbers(&fixture.open_view(), &query),
        Vec::from_iter(expected)
    );
}
