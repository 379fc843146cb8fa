//! The vector indexes of a collection with tenants. Under the test options, a flat index has up to 2,048 rows.

use std::fs;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use rand::prelude::*;
use tempfile::TempDir;
use tidegate_core::command::{CollectionDefinition, Operation, Upsert, Write};
use tidegate_core::tenant::{decode_id, encode_id};
use tidegate_core::{CollectionSettings, IndexKind, Metric, RowKey, Timestamp};
use tidegate_dataset::TextLikeGenerator;
use tidegate_filter::Filter;
use tidegate_index::{ReadView, ScanCursor, SearchCost, SearchQuery};

use crate::fixture::*;
use crate::images::{Files, read_images};

/// A list, a flat index and two trees, with the numbers of their rows.
const TENANTS: [(&str, Range<u64>); 4] = [
    ("list", 0..30),
    ("flat", 100..1_600),
    ("tree", 1_600..5_000),
    ("large-tree", 5_000..15_000),
];
const LISTED_ROW_COUNT: u64 = 30;
/// The least dimension at which a tree learns a subspace.
const LONG_DIMENSION: usize = 768;

fn create_empty_fixture(metric: Metric) -> Fixture {
    create_collection(CollectionSettings::new(DIMENSION, metric))
}

fn create_collection(settings: CollectionSettings) -> Fixture {
    let mut fixture = Fixture::open(TempDir::new().unwrap());
    fixture.apply(Operation::DefineCollection(CollectionDefinition {
        settings: Some(settings),
        tenant_attribute: Some("tenant".into()),
        ..CollectionDefinition::default()
    }));
    fixture
}

fn create_fixture(metric: Metric) -> Fixture {
    let mut fixture = create_empty_fixture(metric);
    for (tenant, numbers) in TENANTS {
        upsert_rows(&mut fixture, tenant, &generate_rows(numbers));
    }
    wait_for_trees(&fixture);
    fixture
}

fn generate_long_rows(numbers: Range<u64>) -> Vec<TestRow> {
    let generator = TextLikeGenerator::new(LONG_DIMENSION, 1);
    let rows = generator.generate_rows(numbers.start, numbers.clone().count());
    let vectors = rows.values.chunks(LONG_DIMENSION).map(<[f32]>::to_vec);
    Vec::from_iter((numbers.zip(vectors)).map(|(number, vector)| TestRow::new(number, vector)))
}

fn format_id(tenant: &str, number: u64) -> String {
    encode_id(tenant, &number.to_string())
}

fn upsert_rows(fixture: &mut Fixture, tenant: &str, rows: &[TestRow]) {
    for rows in rows.chunks(500) {
        let texts = Vec::from_iter(rows.iter().map(|row| {
            let attributes = format!(r#"{{"tenant":"{tenant}",{}"#, &row.attributes[1..]);
            (format_id(tenant, row.number), attributes)
        }));
        let upserts = (rows.iter().zip(&texts))
            .map(|(row, (id, attributes))| Upsert::new(id, &row.vector, attributes));
        let write = Write {
            upserts: upserts.collect(),
            ..Write::default()
        };
        fixture.apply(Operation::from_tenant_write(Some("tenant"), write));
    }
}

fn delete_rows(fixture: &mut Fixture, tenant: &str, numbers: Range<u64>) {
    let ids = Vec::from_iter(numbers.map(|number| format_id(tenant, number)));
    let write = Write {
        deletes: ids.iter().map(String::as_str).collect(),
        ..Write::default()
    };
    fixture.apply(Operation::from_tenant_write(Some("tenant"), write));
}

/// Returns the filter of `tenant` and the JSON members in `conditions`, each of which follows a comma.
fn create_filter(tenant: &str, conditions: &str) -> Filter {
    Filter::parse(&format!(r#"{{"tenant":"{tenant}"{conditions}}}"#)).unwrap()
}

fn filter_query<'a>(vector: &'a [f32], k: usize, filter: &'a Filter) -> SearchQuery<'a> {
    SearchQuery {
        filter: Some(filter),
        ..build_query(vector, k)
    }
}

fn search_ids(view: &ReadView, query: &SearchQuery<'_>) -> Vec<String> {
    Vec::from_iter(view.search(query).unwrap().map(|hit| hit.id.to_owned()))
}

/// Returns the mean cost of the searches of `tenant` for `queries`.
fn measure_cost(fixture: &Fixture, tenant: &str, queries: &[Vec<f32>]) -> SearchCost {
    let (view, filter) = (fixture.open_view(), create_filter(tenant, ""));
    SearchCost::take_from_thread();
    for vector in queries {
        search_ids(&view, &filter_query(vector, 10, &filter));
    }
    let cost = SearchCost::take_from_thread();
    SearchCost {
        entry_count: cost.entry_count / queries.len(),
        row_count: cost.row_count / queries.len(),
    }
}

fn get_memory_bytes(fixture: &Fixture) -> u64 {
    fixture.engine.get_status().indexes[0].memory_bytes
}

/// Waits until `tenant` has a tree, whose searches differ in their entries, unlike those of a flat index.
fn wait_for_tree(fixture: &Fixture, tenant: &str) {
    wait_for_tree_search(fixture, tenant, &generate_queries(8));
}

/// Like [`wait_for_tree`], for the dimension of `queries`.
fn wait_for_tree_search(fixture: &Fixture, tenant: &str, queries: &[Vec<f32>]) {
    fixture.wait_until_indexed();
    wait_until("the tenant has a calibrated tree", || {
        let costs = queries
            .chunks(1)
            .map(|query| measure_cost(fixture, tenant, query));
        let counts = Vec::from_iter(costs.map(|cost| cost.entry_count));
        (fixture.engine.get_status().indexes[0].search_effort)
            .filter(|_| counts.iter().any(|&count| count != counts[0]))
    });
}

fn wait_for_trees(fixture: &Fixture) {
    wait_for_tree(fixture, "tree");
    wait_for_tree(fixture, "large-tree");
}

#[track_caller]
fn assert_rows_are_found(view: &ReadView, tenant: &str, rows: &[TestRow]) {
    let filter = create_filter(tenant, "");
    for row in rows {
        let actual = search_ids(view, &filter_query(&row.vector, 1, &filter));
        assert_eq!(actual, [format_id(tenant, row.number)]);
    }
}

#[track_caller]
fn assert_all_tenants_serve(fixture: &Fixture) {
    for (tenant, numbers) in TENANTS {
        let rows = Vec::from_iter(generate_rows(numbers).into_iter().step_by(13));
        assert_rows_are_found(&fixture.open_view(), tenant, &rows);
        let filter = create_filter(tenant, "");
        fixture.assert_recall(&generate_queries(200), filter_query(&[], 10, &filter));
    }
}

fn read_vector_files(directory: &TempDir) -> Files {
    let mut files = read_images(directory);
    files.retain(|path, _| path.to_string_lossy().contains(".index"));
    files
}

fn sum_bytes(files: &Files) -> usize {
    files.values().map(Vec::len).sum()
}

fn has_marker(files: &Files, marker: &[u8]) -> bool {
    (files.values()).any(|bytes| bytes.windows(marker.len()).any(|window| window == marker))
}

#[test]
fn every_structure_keeps_the_recall_under_every_metric() {
    for metric in [Metric::Cosine, Metric::L2, Metric::Dot] {
        let (fixture, queries) = (create_fixture(metric), generate_queries(100));
        for (tenant, _) in TENANTS {
            let filter = create_filter(tenant, "");
            for k in [1, 10, 100] {
                fixture.assert_recall(&queries, filter_query(&[], k, &filter));
            }
        }
        fixture.assert_recall(&queries, build_query(&[], 10));
        let filter = create_filter("absent", "");
        assert!(
            search_ids(
                &fixture.open_view(),
                &filter_query(&queries[0], 10, &filter)
            )
            .is_empty()
        );
    }
}

#[test]
fn further_conditions_keep_the_recall_and_the_hit_count() {
    let (mut fixture, queries) = (create_fixture(Metric::Cosine), generate_queries(60));
    // The searches of the first round demand columns, and the second round has rows in both tails.
    for is_paused in [false, true] {
        fixture.engine.set_paused(is_paused);
        for (index, (tenant, _)) in (0..).zip(TENANTS) {
            let start = 20_000 + 1_000 * u64::from(is_paused) + 100 * index;
            upsert_rows(&mut fixture, tenant, &generate_rows(start..start + 100));
        }
        for conditions in [
            r#""group":{"$lt":5}"#,
            r#""group":3"#,
            r#""group":3,"number":{"$gte":4000}"#,
            r#""number":{"$in":[5,500,2000,9000,21050,21350]}"#,
            r#""number":{"$gte":14990}"#,
            r#""$or":[{"group":1},{"number":{"$lt":1700}}]"#,
            r#""absent":1"#,
        ] {
            let filters =
                TENANTS.map(|(tenant, _)| create_filter(tenant, &format!(",{conditions}")));
            let all_tenants = Filter::parse(&format!("{{{conditions}}}")).unwrap();
            for filter in filters.iter().chain([&all_tenants]) {
                let view = fixture.open_view();
                let match_count = view.count_rows(Some(filter)).unwrap();
                for is_exact in [false, true] {
                    let query = SearchQuery {
                        is_exact,
                        ..filter_query(&queries[0], 1_000, filter)
                    };
                    assert_eq!(search_ids(&view, &query).len(), match_count.min(1_000));
                }
                if match_count > 0 {
                    fixture.assert_recall(&queries, filter_query(&[], 10, filter));
                }
            }
        }
    }
}

#[test]
fn a_search_for_several_tenants_visits_only_their_structures() {
    let (fixture, queries) = (create_fixture(Metric::Cosine), generate_queries(100));
    let filter = Filter::parse(r#"{"tenant":{"$in":["flat","tree"]}}"#).unwrap();
    fixture.assert_recall(&queries, filter_query(&[], 10, &filter));
    let filter = Filter::parse(r#"{"tenant":{"$in":["absent","flat","list"]}}"#).unwrap();
    fixture.assert_recall(&queries, filter_query(&[], 10, &filter));
    SearchCost::take_from_thread();
    search_ids(
        &fixture.open_view(),
        &filter_query(&queries[0], 10, &filter),
    );
    assert_eq!(SearchCost::take_from_thread().entry_count, 1_500);
}

#[test]
fn a_search_scores_only_the_rows_of_its_tenant_in_the_tails() {
    let mut fixture = create_fixture(Metric::Cosine);
    fixture.engine.set_paused(true);
    upsert_rows(&mut fixture, "tree", &generate_rows(20_000..21_000));
    let new_rows = generate_rows(21_000..21_005);
    upsert_rows(&mut fixture, "list", &new_rows);
    let (view, queries) = (fixture.open_view(), generate_queries(10));
    assert_rows_are_found(&view, "list", &new_rows);
    // A step of the indexer that began before the pause can hold a row in both.
    let max_row_count = LISTED_ROW_COUNT as usize + 2 * new_rows.len();
    assert!(measure_cost(&fixture, "list", &queries).row_count <= max_row_count);
    let cost = measure_cost(&fixture, "flat", &queries);
    assert!(
        cost.entry_count == 1_500 && cost.row_count < 100,
        "{cost:?}"
    );

    let filter = create_filter("list", "");
    let query = SearchQuery {
        is_exact: true,
        ..filter_query(&queries[0], 10, &filter)
    };
    search_ids(&view, &query);
    assert!(SearchCost::take_from_thread().row_count <= max_row_count);
}

#[test]
fn a_count_and_a_scan_of_a_sparse_tenant_have_each_live_row_once() {
    let mut fixture = create_fixture(Metric::Cosine);
    for numbers in [0..20, 5..25, 10..20] {
        upsert_rows(&mut fixture, "sparse", &generate_rows(numbers));
        fixture.wait_until_indexed();
    }
    delete_rows(&mut fixture, "sparse", 0..3);
    upsert_rows(&mut fixture, "sparse", &generate_rows(24..26));
    let (view, filter) = (fixture.open_view(), create_filter("sparse", ""));
    assert_eq!(view.count_rows(Some(&filter)), Ok(23));
    let (mut cursor, mut numbers) = (Some(ScanCursor::default()), Vec::<u64>::new());
    while let Some(position) = cursor {
        let page = view.scan_rows(Some(&filter), position, 7).unwrap();
        numbers.extend(
            (page.rows.iter()).map(|row| decode_id(row.id).unwrap().1.parse::<u64>().unwrap()),
        );
        cursor = page.next_cursor;
    }
    numbers.sort_unstable();
    assert_eq!(numbers, Vec::from_iter(3..26));
}

#[test]
fn no_row_is_missed_while_a_tenant_grows_and_shrinks() {
    let mut fixture = create_empty_fixture(Metric::L2);
    let kept_rows = generate_rows(0..30);
    upsert_rows(&mut fixture, "a", &kept_rows);
    fixture.wait_until_indexed();
    let (engine, minimum) = (
        fixture.engine.clone(),
        fixture.store.get_applied_timestamp(),
    );
    let (initial_bytes, is_finished) = (get_memory_bytes(&fixture), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                if let Ok(view) = engine.open_view(SEARCH, minimum) {
                    assert_rows_are_found(&view, "a", &kept_rows[..5]);
                }
                std::thread::yield_now();
            }
        });
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            // Each write also replaces earlier rows, so conversions see insertions and removals.
            for start in (30..6_030).step_by(100) {
                let rows = generate_rows(start.max(80) - 50..start + 100);
                upsert_rows(&mut fixture, "a", &rows);
                assert_rows_are_found(&fixture.open_view(), "a", &rows[140.min(rows.len())..]);
            }
            wait_for_tree(&fixture, "a");
            assert_rows_are_found(&fixture.open_view(), "a", &generate_rows(0..6_030));
            let queries = generate_queries(4);
            for (numbers, entry_count) in [(1_000..6_030, 1_000), (30..1_000, 0)] {
                delete_rows(&mut fixture, "a", numbers.clone());
                wait_until("the tenant has a smaller structure", || {
                    let cost = measure_cost(&fixture, "a", &queries);
                    (cost.entry_count == entry_count).then_some(())
                });
                assert_rows_are_found(&fixture.open_view(), "a", &generate_rows(0..numbers.start));
            }
        }));
        is_finished.store(true, Ordering::Relaxed);
        result.unwrap();
    });
    for (numbers, expected) in [(30..30, initial_bytes), (0..30, 0)] {
        delete_rows(&mut fixture, "a", numbers);
        wait_until("the memory is freed", || {
            (get_memory_bytes(&fixture) == expected).then_some(())
        });
    }
}

#[test]
fn each_flat_index_has_a_centroid_that_follows_its_own_rows() {
    let (mut fixture, rng) = (
        create_empty_fixture(Metric::L2),
        &mut StdRng::seed_from_u64(1),
    );
    for (tenant, offset) in [("a", 0.0), ("b", 1_000.0), ("a", -1_000.0)] {
        let mut create_vector = || generate_uniform_vector(rng, offset);
        let mut rows = Vec::from_iter((0..600).map(|number| TestRow::new(number, create_vector())));
        // One huge row must not move the centroid.
        rows[0].vector.fill(1e9);
        let queries = Vec::from_iter((0..40).map(|_| create_vector()));
        wait_until("the codes rule out most rows", || {
            // The centroid is reviewed once for each turnover.
            upsert_rows(&mut fixture, tenant, &rows);
            fixture.wait_until_indexed();
            (measure_cost(&fixture, tenant, &queries).row_count < 150).then_some(())
        });
        fixture.assert_recall(&queries, filter_query(&[], 10, &create_filter(tenant, "")));
    }
}

#[test]
fn a_start_inserts_only_listed_rows_and_saves_append() {
    let directory = create_fixture(Metric::Cosine).close();
    // A base from the middle of the load would soon be replaced.
    fs::remove_dir_all(directory.path().join("indexes")).unwrap();
    let fixture = Fixture::open(directory);
    wait_for_trees(&fixture);
    let mut directory = fixture.close();
    for round in 0..3 {
        let old_files = read_vector_files(&directory);
        let mut fixture = Fixture::open(directory);
        fixture.open_view();
        let status = fixture.engine.get_status();
        assert_eq!(status.inserted_rows, LISTED_ROW_COUNT);
        assert!(status.indexes[0].search_effort.is_some());
        assert_all_tenants_serve(&fixture);
        for (tenant, numbers) in TENANTS {
            let start = numbers.start + 10 * round;
            upsert_rows(&mut fixture, tenant, &generate_rows(start..start + 10));
        }
        fixture.wait_until_indexed();
        directory = fixture.close();
        let files = read_vector_files(&directory);
        assert!(old_files.keys().all(|path| files.contains_key(path)));
        let added_bytes = sum_bytes(&files) - sum_bytes(&old_files);
        assert!(added_bytes > 0, "no row was appended");
    }
}

#[test]
fn lost_and_stale_files_cost_no_row() {
    let rng = &mut StdRng::seed_from_u64(2);
    let (mut directory, mut versions) = (create_fixture(Metric::Cosine).close(), Vec::new());
    for round in 0..5 {
        versions.push(read_vector_files(&directory));
        for (path, bytes) in versions.choose(rng).unwrap() {
            fs::write(path, bytes).unwrap();
        }
        let mut paths = Vec::from_iter(read_vector_files(&directory).into_keys());
        paths.retain(|path| path.extension() == Some("part".as_ref()));
        if round % 2 == 1 {
            fs::remove_file(paths.choose(rng).unwrap()).unwrap();
        }
        let mut fixture = Fixture::open(directory);
        assert_all_tenants_serve(&fixture);
        // Loaded rows are removed, and the rows of other tenants reuse their slots.
        for (tenant, numbers) in TENANTS {
            let mut rows = generate_rows(numbers);
            rows.retain(|_| rng.random_ratio(1, 5));
            upsert_rows(&mut fixture, tenant, &rows);
            fixture.wait_until_indexed();
        }
        assert_all_tenants_serve(&fixture);
        directory = fixture.close();
    }
}

#[test]
fn a_purge_erases_the_rows_and_the_centroids_of_deleted_tenants() {
    let mut directory = create_fixture(Metric::Cosine).close();
    let initial_bytes = sum_bytes(&read_vector_files(&directory));
    // The first purge replaces one part, and the second one all of them.
    for (tenant, numbers) in [("private-flat", 0..300), ("private-tree", 0..20_000)] {
        let mut fixture = Fixture::open(directory);
        upsert_rows(&mut fixture, tenant, &generate_rows(numbers.clone()));
        fixture.wait_until_indexed();
        if numbers.end > 2_048 {
            wait_for_tree(&fixture, tenant);
        }
        directory = fixture.close();
        let key = RowKey::from_id(&format_id(tenant, 7)).0.to_ne_bytes();
        let files = read_vector_files(&directory);
        assert!(has_marker(&files, &key) && !has_marker(&files, tenant.as_bytes()));

        let mut fixture = Fixture::open(directory);
        // The index keeps the deleted rows for this view.
        let view = fixture.open_view();
        for start in numbers.clone().step_by(5_000) {
            delete_rows(&mut fixture, tenant, start..numbers.end.min(start + 5_000));
        }
        fixture.engine.purge_files().unwrap();
        fixture.engine.shutdown();
        drop(view);
        directory = fixture.close();
        let files = read_vector_files(&directory);
        assert!(!has_marker(&files, &key));
        assert!(sum_bytes(&files) < initial_bytes * 5 / 4);
    }
    let fixture = Fixture::open(directory);
    assert_all_tenants_serve(&fixture);
    assert_eq!(fixture.engine.get_status().inserted_rows, LISTED_ROW_COUNT);
}

#[test]
fn a_rebuild_and_a_start_without_files_serve_only_once_every_tenant_has_its_structure() {
    let mut fixture = create_fixture(Metric::Cosine);
    // This tenant is large enough for a bulk build.
    upsert_rows(&mut fixture, "bulk", &generate_rows(20_000..50_000));
    fixture.apply(Operation::SetIndexKind(Some(IndexKind::Partitioned)));
    let new_rows = generate_rows(50_000..52_000);
    for (index, rows) in (0..).zip(new_rows.chunks(100)) {
        upsert_rows(&mut fixture, "bulk", rows);
        delete_rows(
            &mut fixture,
            "bulk",
            20_000 + 50 * index..20_050 + 50 * index,
        );
        assert_rows_are_found(&fixture.open_view(), "bulk", &rows[..3]);
    }
    wait_for_tree(&fixture, "bulk");
    assert_all_tenants_serve(&fixture);
    assert_rows_are_found(&fixture.open_view(), "bulk", &new_rows);

    let directory = fixture.close();
    fs::remove_dir_all(directory.path().join("indexes")).unwrap();
    let fixture = Fixture::open(directory);
    wait_until("the index serves", || {
        fixture.engine.open_view(SEARCH, Timestamp::ZERO).ok()
    });
    for tenant in ["flat", "tree", "bulk"] {
        let cost = measure_cost(&fixture, tenant, &generate_queries(10));
        assert!(
            cost.entry_count > 0 && cost.row_count < 500,
            "{tenant}: {cost:?}"
        );
    }
    assert_all_tenants_serve(&fixture);
    let filter = create_filter("bulk", "");
    fixture.assert_recall(&generate_queries(60), filter_query(&[], 10, &filter));
}

#[test]
fn a_tenant_with_a_subspace_keeps_its_recall_and_a_purge_erases_its_axes() {
    const AXIS_BYTES: usize = 256 * LONG_DIMENSION;
    let count_subspaces = |files: &Files| {
        let headers = (files.iter()).filter(|file| file.0.extension() != Some("part".as_ref()));
        headers.map(|file| file.1.len()).sum::<usize>() / AXIS_BYTES
    };
    let tenants = [
        ("flat", 0..1_000),
        ("tree", 1_000..5_000),
        ("projected", 5_000..22_000),
    ]
    .map(|(tenant, numbers)| (tenant, generate_long_rows(numbers)));
    let queries = generate_long_rows(30_000..30_100).into_iter();
    let queries = Vec::from_iter(queries.map(|row| row.vector));
    let assert_tenants_serve = |fixture: &Fixture, tenants: &[(&str, Vec<TestRow>)]| {
        for (tenant, rows) in tenants {
            let rows = &rows[rows.len() - 100..];
            assert_rows_are_found(&fixture.open_view(), tenant, rows);
            fixture.assert_recall(&queries, filter_query(&[], 10, &create_filter(tenant, "")));
        }
    };

    let mut fixture = create_collection(CollectionSettings::new(LONG_DIMENSION, Metric::Cosine));
    fixture.engine.set_paused(true);
    for (tenant, rows) in &tenants {
        upsert_rows(&mut fixture, tenant, rows);
    }
    // A build learns the axes before the first row, and a stream only some time after the last.
    let directory = fixture.close();
    fs::remove_dir_all(directory.path().join("indexes")).unwrap();
    let fixture = Fixture::open(directory);
    fixture.open_view();
    wait_for_tree_search(&fixture, "projected", &queries[..8]);
    assert_tenants_serve(&fixture, &tenants);
    let mut directory = fixture.close();

    // The first purge follows the deletion of one row, and the second one that of the tenant.
    for (numbers, tenant_count, subspace_count) in [(5_000..5_001, 3, 1), (5_001..22_000, 2, 0)] {
        let key = RowKey::from_id(&format_id("projected", numbers.start)).0;
        let files = read_vector_files(&directory);
        assert!(has_marker(&files, &key.to_ne_bytes()));
        assert_eq!(count_subspaces(&files), 1);
        let mut fixture = Fixture::open(directory);
        // The index keeps the deleted rows for this view.
        let view = fixture.open_view();
        for start in numbers.clone().step_by(5_000) {
            delete_rows(
                &mut fixture,
                "projected",
                start..numbers.end.min(start + 5_000),
            );
        }
        fixture.engine.purge_files().unwrap();
        let files = read_vector_files(&fixture.directory);
        assert!(!has_marker(&files, &key.to_ne_bytes()));
        assert_eq!(count_subspaces(&files), subspace_count);
        drop(view);

        let fixture = Fixture::open(fixture.close());
        assert_tenants_serve(&fixture, &tenants[..tenant_count]);
        directory = fixture.close();
    }
}

/// See `journal/bugs/noise-queries-are-slow-in-large-tenants.md`.
#[test]
#[should_panic(expected = "a search for noise scans")]
fn a_search_for_noise_scans_no_more_entries_than_flat_codes_have() {
    let mut fixture = create_collection(CollectionSettings::new(LONG_DIMENSION, Metric::Cosine));
    let (rows, rng) = (generate_long_rows(0..4_000), &mut StdRng::seed_from_u64(1));
    upsert_rows(&mut fixture, "tree", &rows);
    let queries = Vec::from_iter(rows[..8].iter().map(|row| row.vector.clone()));
    wait_for_tree_search(&fixture, "tree", &queries);
    let mut draw_noise =
        || Vec::from_iter((0..LONG_DIMENSION).map(|_| rng.random_range(-1.0..1.0)));
    let queries = Vec::from_iter((0..20).map(|_| draw_noise()));
    let entry_count = measure_cost(&fixture, "tree", &queries).entry_count;
    assert!(
        entry_count <= rows.len(),
        "a search for noise scans {entry_count} entries"
    );
}
