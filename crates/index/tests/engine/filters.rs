//! Filtered searches, counts and scans.

use tidegate_core::command::{Operation, RowChanges, Upsert, Write};
use tidegate_core::{IndexKind, Metric};
use tidegate_filter::Filter;
use tidegate_index::{ReadTarget, ScanCursor, SearchQuery};

use crate::fixture::*;

#[test]
fn recall_holds_at_every_selectivity() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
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
            hits.filter(|hit| filter.matches(&hit.attributes.read()))
                .count(),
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

#[test]
fn a_frequent_filter_gets_a_partial_index_that_follows_writes() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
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

#[test]
fn a_delete_by_filter_removes_indexed_queued_and_same_batch_rows() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
    fixture.load(&generate_rows(0..6_000));
    fixture.wait_until_indexed();
    fixture.engine.set_indexing_delay(ENDLESS_DELAY);
    fixture.load(&generate_rows(6_000..8_500));
    let vector = generate_vector(0);
    let delete_group = |fixture: &mut Fixture, group: u64| {
        let (filter, id) = (format!(r#"{{"group":{group}}}"#), format!("new-{group}"));
        fixture.apply_batch([
            Operation::from_write(Write {
                upserts: [Upsert::new(&id, &vector, &filter)].into_iter().collect(),
                ..Write::default()
            }),
            Operation::ChangeRows(RowChanges {
                delete_filter: Some(&filter),
                ..RowChanges::default()
            }),
        ]);
        let snapshot = fixture.store.pin_latest();
        snapshot.find_table(COLLECTION).unwrap().get_row_count()
    };
    assert_eq!(delete_group(&mut fixture, 3), 7_650);

    // After a restart the attribute index is empty at first.
    let mut fixture = Fixture::open(fixture.close());
    assert_eq!(delete_group(&mut fixture, 4), 6_800);
    fixture.wait_until_indexed();
    assert_eq!(delete_group(&mut fixture, 5), 5_950);
}

#[test]
fn new_filters_keep_their_recall_once_an_attribute_has_codes() {
    for metric in [Metric::Cosine, Metric::Dot, Metric::L2] {
        let mut fixture = Fixture::new(IndexKind::default(), metric);
        // The rows lie far from the origin, and their norms differ.
        let transform = |index: u64, vector: &mut Vec<f32>| {
            let scale = 1.0 + (index % 7) as f32 / 4.0;
            vector
                .iter_mut()
                .for_each(|value| *value = *value * scale + 0.5);
        };
        let generate_version = |number: u64, version: u64| {
            let mut vector = generate_vector(version);
            transform(version, &mut vector);
            let (x, group) = (vector[0], version % 10);
            TestRow {
                number,
                attributes: format!(r#"{{"group":{group},"tags":[{},9],"x":{x}}}"#, version % 7),
                vector,
            }
        };
        let mut rows: Vec<_> = (0..8_000)
            .map(|number| generate_version(number, number))
            .collect();
        fixture.load(&rows);
        fixture.wait_until_indexed();
        let mut queries = generate_queries(60);
        queries.iter_mut().for_each(|vector| transform(0, vector));

        let mut limits = (0..).map(|step| 0.4 + f64::from(step) * 1e-7);
        let mut assert_recalls = |fixture: &Fixture, queries: &[Vec<f32>]| {
            let limit = limits.next().unwrap();
            for text in [
                format!(r#"{{"x": {{"$lt": {limit}}}}}"#),
                format!(r#"{{"x": {{"$lt": {limit}}}, "group": {{"$lt": 5}}}}"#),
                format!(r#"{{"tags": {{"$in": [1, {limit}]}}, "x": {{"$lt": 0.45}}}}"#),
                format!(r#"{{"$or": [{{"tags": 2}}, {{"x": {{"$lt": {limit}}}}}]}}"#),
            ] {
                let filter = Filter::parse(&text).unwrap();
                let template = SearchQuery {
                    filter: Some(&filter),
                    ..build_query(&[], 10)
                };
                fixture.assert_recall(queries, template);
            }
        };
        let get_bytes = |fixture: &Fixture| fixture.engine.get_status().indexes[1].memory_bytes;
        let initial_bytes = get_bytes(&fixture);
        // The codes of `x` and `tags` take 18 bytes for each of 3 values a row.
        wait_until("both attributes have codes", || {
            assert_recalls(&fixture, &queries);
            (get_bytes(&fixture) > initial_bytes + 8_000 * 45).then_some(())
        });
        // Slots are reused, and compaction copies the codes.
        for (round, changed_rows) in rows.chunks_mut(400).enumerate() {
            for row in &mut *changed_rows {
                *row = generate_version(row.number, 100_000 + row.number);
            }
            fixture.write(changed_rows, &[]);
            if round % 6 == 0 {
                assert_recalls(&fixture, &queries);
            }
            fixture.wait_until_indexed();
        }
        assert_recalls(&fixture, &queries);
    }
}

#[test]
fn a_moving_range_gets_one_partial_index_and_finds_the_rows_outside_it() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
    let rows = generate_rows(0..10_000);
    fixture.load(&rows);
    fixture.wait_until_indexed();
    let parse_range = |start: f64| {
        let end = start + 3_000.0;
        Filter::parse(&format!(r#"{{"number":{{"$gte":{start},"$lt":{end}}}}}"#)).unwrap()
    };
    let assert_recall = |filter: &Filter, queries: &[Vec<f32>]| {
        let template = SearchQuery {
            filter: Some(filter),
            ..build_query(&[], 10)
        };
        fixture.assert_recall(queries, template);
    };
    let count_indexes = || fixture.engine.get_status().indexes[0].partial_index_count;
    let queries = generate_queries(100);
    let mut starts = (0..).map(|step| 1_000.0 + f64::from(step) * 1e-3);
    wait_until("the partial index is built", || {
        let filter = parse_range(starts.next()?);
        let query = SearchQuery {
            filter: Some(&filter),
            ..build_query(&queries[0], 10)
        };
        search_numbers(&fixture.open_view(), &query);
        (count_indexes() > 0).then_some(())
    });
    for start in [200, 1_800] {
        let filter = parse_range(start as f64);
        assert_recall(&filter, &queries);
        let view = fixture.open_view();
        for row in rows[..5_000].iter().step_by(10) {
            let query = SearchQuery {
                filter: Some(&filter),
                ..build_query(&row.vector, 1)
            };
            let is_found = search_numbers(&view, &query) == [row.number];
            assert_eq!(is_found, (start..start + 3_000).contains(&row.number));
        }
    }
    assert_eq!(count_indexes(), 1);
}

#[test]
fn codes_find_the_neighbors_within_every_tight_cluster() {
    for metric in [Metric::L2, Metric::Cosine, Metric::Dot] {
        check_recall_in_tight_clusters(metric);
    }
}

fn check_recall_in_tight_clusters(metric: Metric) {
    const CLUSTER_COUNT: u64 = 300;
    let generate_member = |index: u64| -> Vec<f32> {
        let center = generate_vector(index % CLUSTER_COUNT);
        let offset = generate_vector(1_000 + index);
        center
            .iter()
            .zip(offset)
            .map(|(center, offset)| center + 0.002 * offset)
            .collect()
    };
    let mut fixture = Fixture::new(IndexKind::default(), metric);
    let rows: Vec<_> = (0..100 * CLUSTER_COUNT)
        .map(|number| TestRow::new(number, generate_member(number)))
        .collect();
    fixture.load(&rows);
    fixture.wait_until_indexed();
    let get_bytes = || fixture.engine.get_status().indexes[1].memory_bytes;
    let initial_bytes = get_bytes();
    let mut steps = 0..;
    wait_until("the attribute has codes", || {
        let step = steps.next()?;
        let has_codes = get_bytes() > initial_bytes + 15 * rows.len() as u64;
        // It matches too many rows for a partial index.
        let filter = Filter::parse(&format!(r#"{{"number":{{"$lt":14000.{step}}}}}"#)).unwrap();
        let view = fixture.open_view();
        for cluster in 0..CLUSTER_COUNT {
            let vector = generate_member(1_000 * CLUSTER_COUNT + cluster);
            let query = SearchQuery {
                filter: Some(&filter),
                ..build_query(&vector, 10)
            };
            let recall = measure_recall(&view, &query);
            assert!(
                !has_codes || recall >= 0.9,
                "{metric:?}, cluster {cluster}: {recall}"
            );
        }
        has_codes.then_some(())
    });
}

#[test]
fn columns_follow_updates_and_keep_the_recall_of_distant_matches() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
    let generate_version = |number: u64, version: u64| {
        let vector = generate_vector(version);
        TestRow {
            number,
            attributes: format!(r#"{{"group":{},"x":{}}}"#, version % 10, vector[0]),
            vector,
        }
    };
    let mut rows: Vec<_> = (0..12_000)
        .map(|number| generate_version(number, number))
        .collect();
    fixture.load(&rows);
    fixture.wait_until_indexed();
    // Each condition matches too many rows for a scan of codes.
    let filter = Filter::parse(r#"{"x": {"$lt": 0.02}, "group": {"$lt": 6}}"#).unwrap();
    let template = SearchQuery {
        filter: Some(&filter),
        ..build_query(&[], 10)
    };
    let mut distant_queries = generate_queries(600);
    distant_queries.retain(|vector| vector[0] > 0.1);
    let get_bytes = |fixture: &Fixture| fixture.engine.get_status().indexes[1].memory_bytes;
    let initial_bytes = get_bytes(&fixture);
    wait_until("both attributes have columns", || {
        fixture.assert_recall(&distant_queries, template);
        (get_bytes(&fixture) > initial_bytes + 2 * 12_000).then_some(())
    });
    // Slots are reused, and each new version is searched for while it may be in a tail.
    let count_matches = |rows: &[TestRow]| {
        rows.iter()
            .filter(|row| filter.matches(&row.attributes))
            .count()
    };
    let mut match_count = count_matches(&rows);
    for changed_rows in rows.chunks_mut(400) {
        match_count -= count_matches(changed_rows);
        for row in &mut *changed_rows {
            *row = generate_version(row.number, 100_003 + row.number);
        }
        fixture.write(changed_rows, &[]);
        let view = fixture.open_view();
        match_count += count_matches(changed_rows);
        assert_eq!(view.count_rows(Some(&filter)), Ok(match_count));
        for row in changed_rows.iter().step_by(9) {
            let query = SearchQuery {
                vector: &row.vector,
                k: 1,
                ..template
            };
            let is_found = search_numbers(&view, &query) == [row.number];
            assert_eq!(
                is_found,
                filter.matches(&row.attributes),
                "row {}",
                row.number
            );
        }
    }
    fixture.assert_recall(&distant_queries, template);
}

#[test]
fn reads_with_a_costly_filter_check_for_cancellation_every_few_rows() {
    const ROW_COUNT: usize = 2_000;
    thread_local!(static YIELD_COUNT: std::cell::Cell<usize> = const { std::cell::Cell::new(0) });
    let mut fixture = Fixture::new(IndexKind::default(), Metric::L2);
    fixture.load(&generate_rows(0..ROW_COUNT as u64));
    fixture.wait_until_indexed();
    let list = Vec::from_iter(100..30_000);
    let conditions = vec![format!(r#"{{"group":{{"$nin":{list:?}}}}}"#); 8];
    let filter = Filter::parse(&format!(r#"{{"$and":[{}]}}"#, conditions.join(","))).unwrap();
    let (view, vector) = (fixture.open_view(), generate_vector(0));
    let query = SearchQuery {
        filter: Some(&filter),
        is_exact: true,
        ..build_query(&vector, 1_000)
    };

    tidegate_core::preemption::set_scheduler(|| {
        YIELD_COUNT.set(YIELD_COUNT.get() + 1);
        Ok(())
    });
    assert_eq!(view.count_rows(Some(&filter)), Ok(ROW_COUNT));
    let count_yields = YIELD_COUNT.take();
    let page = view.scan_rows(Some(&filter), ScanCursor::default(), ROW_COUNT);
    assert_eq!(page.unwrap().rows.len(), ROW_COUNT);
    let scan_yields = YIELD_COUNT.take();
    assert_eq!(search_numbers(&view, &query).len(), 1_000);
    let yield_counts = [count_yields, scan_yields, YIELD_COUNT.take()];
    assert!(
        yield_counts.iter().all(|&count| count >= ROW_COUNT / 16),
        "{yield_counts:?}"
    );
}
