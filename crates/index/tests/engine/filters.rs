//! Filtered searches, counts and scans.

use tidegate_core::{IndexKind, Metric};
use tidegate_filter::Filter;
use tidegate_index::{ReadTarget, ScanCursor, SearchQuery};

use crate::fixture::*;

test_each_kind!(
    recall_holds_at_every_selectivity,
    a_frequent_filter_gets_a_partial_index_that_follows_writes
);

fn recall_holds_at_every_selectivity(kind: IndexKind) {
    let mut fixture = Fixture::new(kind, Metric::Cosine);
    let mut rows = generate_rows(0..20_000);
    for row in &mut rows {
        row.attributes = format!(
            r#"{{"group":{},"number":{},"x":{}}}"#,
            row.number % 10,
            row.number,
            row.vector[0]
        );
    }
    fixture.load(&rows);
    fixture.wait_until_indexed();
    // Filters on `x` are correlated with the vectors: their matches are far from most queries.
    let queries = generate_queries(100);
    for text in [
        r#"{"number": {"$lt": 3}}"#,
        r#"{"number": {"$gte": 500, "$lt": 700}}"#,
        r#"{"group": 3}"#,
        r#"{"group": {"$lt": 6}}"#,
        r#"{"group": {"$ne": 0}}"#,
        r#"{"x": {"$gt": -0.05}}"#,
        r#"{"x": {"$lt": -0.2}}"#,
        r#"{"x": {"$gt": 0}, "number": {"$gt": 5000}}"#,
        r#"{"$or": [{"number": {"$lt": 5000}}, {"x": {"$gt": 0.2}}]}"#,
    ] {
        let filter = Filter::parse(text).unwrap();
        let template = SearchQuery {
            filter: Some(&filter),
            ..build_query(&[], 10)
        };
        fixture.assert_recall(&queries, template);
        let view = fixture.open_view();
        let match_count = rows
            .iter()
            .filter(|row| filter.matches(&row.attributes))
            .count();
        assert_eq!(view.count_rows(Some(&filter)), Ok(match_count), "{text}");
        let hits = view
            .search(&SearchQuery {
                vector: &queries[0],
                k: 300,
                ..template
            })
            .unwrap();
        assert_eq!(
            hits.filter(|hit| filter.matches(hit.attributes)).count(),
            match_count.min(300),
            "{text}"
        );
    }
}

#[test]
fn filters_see_the_version_at_the_watermark_with_and_without_the_index() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
    let mut rows = generate_rows(0..3_000);
    fixture.load(&rows);
    fixture.wait_until_indexed();
    let filter = Filter::parse(r#"{"group": 3, "number": {"$lt": 40}}"#).unwrap();
    let vector = generate_vector(0);
    let query = SearchQuery {
        filter: Some(&filter),
        ..build_query(&vector, 10)
    };
    let assert_matches = |view: &tidegate_index::ReadView, expected: &[u64]| {
        let mut numbers = search_numbers(view, &query);
        numbers.sort_unstable();
        assert_eq!(numbers, expected);
        assert_eq!(view.count_rows(Some(&filter)), Ok(expected.len()));
    };
    let old_view = fixture.open_view();
    assert_matches(&old_view, &[3, 13, 23, 33]);

    fixture.engine.set_indexing_delay(ENDLESS_DELAY);
    rows[3].attributes = "{}".to_owned();
    rows[4].attributes = r#"{"group":[1,3],"number":4}"#.to_owned();
    fixture.write(&rows, &[]);
    let timestamp = fixture.write(&[], &[13]);
    assert_matches(
        &fixture
            .engine
            .open_view(ReadTarget::Rows(COLLECTION), timestamp)
            .unwrap(),
        &[4, 23, 33],
    );

    fixture.engine.set_indexing_delay(std::time::Duration::ZERO);
    assert_matches(&fixture.open_view(), &[4, 23, 33]);
    fixture.wait_until_indexed();
    assert_matches(&fixture.open_view(), &[4, 23, 33]);
    assert_matches(&old_view, &[3, 13, 23, 33]);
    assert_eq!(fixture.open_view().count_rows(None), Ok(2_999));
}

#[test]
fn a_scan_returns_each_row_once_across_replicas_and_concurrent_writes() {
    let mut rows = generate_rows(0..2_000);
    let mut replicas = [(); 2].map(|()| {
        let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
        rows.reverse();
        fixture.load(&rows);
        fixture.wait_until_indexed();
        fixture
    });
    for text in [
        "{}",
        r#"{"group": {"$ne": 3}}"#,
        r#"{"number": {"$lt": 150}}"#,
        r#"{"group": 11}"#,
    ] {
        let filter = Filter::parse(text).unwrap();
        let (mut numbers, mut cursor) = (Vec::<u64>::new(), Some(ScanCursor::default()));
        while let Some(position) = cursor {
            replicas.reverse();
            replicas[0].write(&rows[numbers.len()..][..1], &[]);
            let view = replicas[0].open_view();
            let page = view.scan_rows(Some(&filter), position, 75).unwrap();
            assert!(page.rows.len() == 75 || page.rows.len() < 75 && page.next_cursor.is_none());
            numbers.extend(page.rows.iter().map(|row| row.id.parse::<u64>().unwrap()));
            cursor = page
                .next_cursor
                .map(|cursor| cursor.to_string().parse().unwrap());
        }
        numbers.sort_unstable();
        let matching_rows = rows.iter().filter(|row| filter.matches(&row.attributes));
        assert_eq!(
            numbers,
            matching_rows.map(|row| row.number).collect::<Vec<_>>(),
            "{text}"
        );
    }
    assert!("12".parse::<ScanCursor>().is_err());
    assert!(
        replicas[0]
            .open_view()
            .scan_rows(None, ScanCursor::default(), 0)
            .is_err()
    );
}

fn a_frequent_filter_gets_a_partial_index_that_follows_writes(kind: IndexKind) {
    let mut fixture = Fixture::new(kind, Metric::Cosine);
    let mut rows = generate_rows(0..8_000);
    fixture.load(&rows);
    fixture.wait_until_indexed();
    let filter = Filter::parse(r#"{"group": {"$in": [1, 2, 3]}}"#).unwrap();
    let template = SearchQuery {
        filter: Some(&filter),
        ..build_query(&[], 10)
    };
    let queries = generate_queries(200);
    let mut versions = 100_000..;
    // Each round moves rows into and out of the subset, the first ones during the build.
    let mut change_rows = |fixture: &mut Fixture, round: usize| {
        let changed_rows = &mut rows[round * 100 % 8_000..][..100];
        for (row, version) in changed_rows.iter_mut().zip(&mut versions) {
            *row = TestRow {
                number: row.number,
                ..TestRow::new(version + 1, generate_vector(version))
            };
        }
        fixture.write(changed_rows, &[]);
    };
    let mut rounds = 0..;
    wait_until("the partial index is built", || {
        change_rows(&mut fixture, rounds.next()?);
        fixture.assert_recall(&queries[..10], template);
        (fixture.engine.get_status().indexes[0].partial_index_count == 1).then_some(())
    });
    rounds
        .take(50)
        .for_each(|round| change_rows(&mut fixture, round));
    fixture.wait_until_indexed();

    fixture.assert_recall(&queries, template);
    let narrower_filter =
        Filter::parse(r#"{"group": {"$in": [1, 2, 3]}, "number": {"$gt": 6000}}"#).unwrap();
    fixture.assert_recall(
        &queries,
        SearchQuery {
            filter: Some(&narrower_filter),
            ..template
        },
    );
    assert_eq!(
        fixture.engine.get_status().indexes[0].partial_index_count,
        1
    );
    let view = fixture.open_view();
    for row in &rows[..3_000] {
        let numbers = search_numbers(
            &view,
            &SearchQuery {
                vector: &row.vector,
                k: 1,
                ..template
            },
        );
        assert_eq!(
            numbers == [row.number],
            filter.matches(&row.attributes),
            "row {}",
            row.number
        );
    }
}
