//! The codes and the columns that searches have demanded, after a restart.

use std::fs;

use tempfile::TempDir;
use tidegate_core::command::{MetadataUpdate, Operation};
use tidegate_core::{ClusterVersion, CollectionSettings, IndexKind, Metric};
use tidegate_filter::Filter;
use tidegate_index::{SearchCost, SearchQuery};

use crate::fixture::*;
use crate::images::{Files, read_images};
use crate::recovery::transfer_state;

const ROW_COUNT: u64 = 10_000;
/// Too few rows for a partial index, and too many to be scored exactly once they have codes.
const TENANT_ROW_COUNT: usize = 1_000;
const TENANT_COUNT: u64 = ROW_COUNT / TENANT_ROW_COUNT as u64;
/// The size of one saved code at [`DIMENSION`].
const ENTRY_BYTES: usize = 20;

/// The vector and the tenant depend on `version`.
fn create_row(number: u64, version: u64) -> TestRow {
    let (tenant, rank) = (version % TENANT_COUNT, version % 100);
    TestRow {
        number,
        vector: generate_vector(version),
        attributes: format!(r#"{{"tenants":[{tenant}],"rank":{rank}}}"#),
    }
}

fn create_rows(first_version: u64) -> Vec<TestRow> {
    Vec::from_iter((0..ROW_COUNT).map(|number| create_row(number, first_version + number)))
}

/// Returns the nearest row that passes `filter`, and the number of rows that the search has scored.
fn search_nearest(fixture: &Fixture, filter: &Filter, vector: &[f32]) -> (u64, usize) {
    let view = fixture.open_view();
    let query = SearchQuery {
        filter: Some(filter),
        ..build_query(vector, 1)
    };
    SearchCost::take_from_thread();
    let number = search_numbers(&view, &query)[0];
    (number, SearchCost::take_from_thread().row_count)
}

/// Returns whether a search in the tenant of `row` uses codes, and asserts that it finds the row.
#[track_caller]
fn is_coded(fixture: &Fixture, row: &TestRow) -> bool {
    let tenant = row.attributes.split(['[', ']']).nth(1).unwrap();
    let filter = Filter::parse(&format!(r#"{{"tenants":{tenant}}}"#)).unwrap();
    let (number, scored_count) = search_nearest(fixture, &filter, &row.vector);
    assert_eq!(number, row.number);
    scored_count < TENANT_ROW_COUNT / 4
}

/// Asserts that the first search, which cannot have requested codes, uses them. So must later ones.
#[track_caller]
fn assert_codes_serve(fixture: &Fixture, rows: &[TestRow]) {
    for row in rows.iter().step_by(37) {
        assert!(is_coded(fixture, row), "row {}", row.number);
    }
}

/// Searches until all `rows` have codes, which take 18 bytes each.
fn wait_for_codes(fixture: &Fixture, rows: &[TestRow]) {
    fixture.wait_until_indexed();
    let initial_bytes = get_attribute_bytes(fixture);
    assert!(!is_coded(fixture, &rows[1]));
    wait_until("all rows have codes", || {
        is_coded(fixture, &rows[1]);
        (get_attribute_bytes(fixture) >= initial_bytes + 18 * ROW_COUNT).then_some(())
    });
}

/// Returns a fixture whose attribute index is one loaded run, so that no merge changes its size.
fn create_uncoded_fixture(rows: &[TestRow]) -> Fixture {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::L2);
    // The rows of one write share a run.
    fixture.write(rows, &[]);
    fixture.wait_until_indexed();
    Fixture::open(fixture.close())
}

fn create_fixture(rows: &[TestRow]) -> Fixture {
    let fixture = create_uncoded_fixture(rows);
    wait_for_codes(&fixture, rows);
    fixture
}

fn get_attribute_bytes(fixture: &Fixture) -> u64 {
    fixture.engine.get_status().indexes[1].memory_bytes
}

fn read_attribute_files(directory: &TempDir) -> Files {
    let mut files = read_images(directory);
    files.retain(|path, _| path.to_string_lossy().contains(".attributes"));
    files
}

fn read_header_size(directory: &TempDir) -> usize {
    let mut files = read_attribute_files(directory).into_iter();
    let header = files.find(|(path, _)| path.extension() != Some("part".as_ref()));
    header.unwrap().1.len()
}

fn has_bytes(files: &Files, marker: &[u8]) -> bool {
    (files.values()).any(|bytes| bytes.windows(marker.len()).any(|window| window == marker))
}

#[test]
fn a_start_loads_the_codes_and_encodes_no_row() {
    let mut rows = create_rows(0);
    let mut directory = create_fixture(&rows).close();
    for round in 1..=3 {
        let old_files = read_attribute_files(&directory);
        let fixture = Fixture::open(directory);
        assert_codes_serve(&fixture, &rows);
        // An encoded row would be saved again.
        let directory_after_reads = fixture.close();
        assert!(read_attribute_files(&directory_after_reads) == old_files);

        let mut fixture = Fixture::open(directory_after_reads);
        fixture.wait_until_indexed();
        rows[..200].clone_from_slice(&create_rows(round * 100_003)[..200]);
        fixture.write(&rows[..200], &[]);
        fixture.wait_until_indexed();
        directory = fixture.close();
        let files = read_attribute_files(&directory);
        assert!(old_files.keys().all(|path| files.contains_key(path)));
    }
}

#[test]
fn a_start_builds_the_demanded_columns() {
    let rows = create_rows(0);
    let fixture = create_uncoded_fixture(&rows);
    fixture.wait_until_indexed();
    let initial_bytes = get_attribute_bytes(&fixture);
    // It matches too many rows for codes.
    let filter = Filter::parse(r#"{"rank":{"$lt":60}}"#).unwrap();
    let has_column = |fixture: &Fixture| get_attribute_bytes(fixture) > initial_bytes + ROW_COUNT;
    wait_until("the column is built", || {
        search_nearest(&fixture, &filter, &rows[0].vector);
        has_column(&fixture).then_some(())
    });
    let fixture = Fixture::open(fixture.close());
    fixture.open_view();
    assert!(has_column(&fixture));
    assert_eq!(fixture.open_view().count_rows(Some(&filter)), Ok(6_000));
}

#[test]
fn the_rows_that_a_stale_or_damaged_image_lacks_have_codes_once_it_serves() {
    let mut rows = create_rows(0);
    let mut directory = create_fixture(&rows).close();
    let first_files = read_attribute_files(&directory);
    for round in 1..=4 {
        let mut fixture = Fixture::open(directory);
        fixture.wait_until_indexed();
        // The later rows reuse the slots of the earlier ones, with other vectors and tenants.
        let changed_rows = &mut rows[..round as usize * 2_000];
        changed_rows.clone_from_slice(&create_rows(round * 100_003)[..changed_rows.len()]);
        for chunk in changed_rows.chunks(1_000) {
            fixture.write(chunk, &[]);
            fixture.wait_until_indexed();
        }
        directory = fixture.close();
        let files = read_attribute_files(&directory);
        let parts = files
            .keys()
            .filter(|path| path.extension() == Some("part".as_ref()));
        match round {
            // As after a kill, or after the restoration of an old disk.
            1 | 4 => (first_files.iter()).for_each(|(path, bytes)| fs::write(path, bytes).unwrap()),
            2 => parts.step_by(2).for_each(|path| {
                let mut bytes = files[path].clone();
                bytes[files[path].len() * 3 / 4] ^= 1;
                fs::write(path, bytes).unwrap();
            }),
            _ => parts.for_each(|path| fs::remove_file(path).unwrap()),
        }
        let fixture = Fixture::open(directory);
        assert_codes_serve(&fixture, &rows);
        directory = fixture.close();
    }
}

#[test]
fn a_refilled_replica_has_codes_once_it_serves() {
    let mut follower = Fixture::open(create_fixture(&create_rows(0)).close());
    let mut source = Fixture::new(IndexKind::default(), Metric::L2);
    let rows = create_rows(100_003);
    source.load(&create_rows(0));
    source.load(&rows);
    transfer_state(&mut source, &mut follower);
    assert_codes_serve(&follower, &rows);
}

#[test]
fn a_purge_erases_the_code_of_a_deleted_row() {
    let rows = create_rows(0);
    let mut directory = create_fixture(&rows).close();
    // The first purge replaces one part, and the second one all of them.
    for deleted_row_count in [0, 2_000] {
        let mut fixture = Fixture::open(directory);
        fixture.wait_until_indexed();
        // Each element has a posting, so the row's code is repeated.
        let tenants = Vec::from_iter(100..164);
        let private_row = TestRow {
            attributes: format!(r#"{{"tenants":{tenants:?}}}"#),
            ..create_row(ROW_COUNT, 500_000 + deleted_row_count)
        };
        let kept_row = create_row(ROW_COUNT + 1, 600_000 + deleted_row_count);
        fixture.write(&[private_row, kept_row.clone()], &[]);
        fixture.wait_until_indexed();
        directory = fixture.close();
        let files = read_attribute_files(&directory);
        let code = (files
            .values()
            .flat_map(|bytes| bytes.windows(32 * ENTRY_BYTES)))
        .find(|window| {
            window[ENTRY_BYTES..] == window[..31 * ENTRY_BYTES] && window[..4] != window[4..8]
        })
        .map(|window| &window[ENTRY_BYTES..3 * ENTRY_BYTES])
        .expect("the image has the code");

        let mut fixture = Fixture::open(directory);
        fixture.wait_until_indexed();
        // The index keeps the deleted row for this view.
        let view = fixture.open_view();
        let deleted_numbers = Vec::from_iter(ROW_COUNT - deleted_row_count..=ROW_COUNT);
        fixture.write(&[], &deleted_numbers);
        fixture.engine.purge_files().unwrap();
        fixture.engine.shutdown();
        drop(view);
        directory = fixture.close();
        let purged_files = read_attribute_files(&directory);
        assert!(!has_bytes(&purged_files, &code[..ENTRY_BYTES]));

        let fixture = Fixture::open(directory);
        assert_codes_serve(&fixture, &[kept_row]);
        assert_codes_serve(&fixture, &rows[..8_000]);
        directory = fixture.close();
        assert!(read_attribute_files(&directory) == purged_files);
    }
}

#[test]
fn a_purge_erases_a_centroid_that_a_deleted_outlier_has_determined() {
    let mut rows = create_rows(0);
    rows[0].vector.iter_mut().for_each(|value| *value *= 1e6);
    // The sample of the centroid includes the first slot.
    let directory = create_uncoded_fixture(&rows).close();
    // The list of parts makes a header vary by much less.
    let centroid_bytes = DIMENSION * size_of::<f32>();
    let max_plain_size = read_header_size(&directory) + centroid_bytes / 2;
    let fixture = Fixture::open(directory);
    wait_for_codes(&fixture, &rows);
    let directory = fixture.close();
    assert!(read_header_size(&directory) > max_plain_size);

    let mut fixture = Fixture::open(directory);
    fixture.wait_until_indexed();
    fixture.write(&[], &[0]);
    fixture.engine.purge_files().unwrap();
    let directory = fixture.close();
    assert!(read_header_size(&directory) < max_plain_size);
    // The image has only the demand for codes now.
    assert_codes_serve(&Fixture::open(directory), &rows[1..]);
}

#[test]
fn a_purge_that_could_replace_one_part_erases_an_outdated_centroid() {
    let mut fixture = Fixture::open(create_fixture(&create_rows(0)).close());
    fixture.wait_until_indexed();
    // They move the mean, and their parts are less than half of the image.
    let mut distant_rows = Vec::from_iter((ROW_COUNT..17_000).map(|row| create_row(row, row)));
    distant_rows.iter_mut().for_each(|row| row.vector[0] += 1e3);
    fixture.write(&distant_rows, &[]);
    fixture.wait_until_indexed();
    let directory = fixture.close();
    let initial_size = read_header_size(&directory);

    let mut fixture = Fixture::open(directory);
    fixture.wait_until_indexed();
    fixture.write(&[], &[ROW_COUNT]);
    fixture.engine.purge_files().unwrap();
    let centroid_bytes = DIMENSION * size_of::<f32>();
    assert!(read_header_size(&fixture.close()) + centroid_bytes / 2 < initial_size);
}

#[cfg(target_os = "linux")]
#[test]
fn a_start_caches_the_vectors_that_scans_of_codes_score() {
    let extend_vector = |row: TestRow| TestRow {
        vector: row.vector.repeat(9),
        ..row
    };
    let rows = Vec::from_iter(create_rows(0).into_iter().map(extend_vector));
    let mut fixture = Fixture::open(TempDir::new().unwrap());
    fixture.apply(Operation::SetMetadata(MetadataUpdate {
        key: ClusterVersion::METADATA_KEY,
        expected_timestamp: Default::default(),
        value: Some(&ClusterVersion::V4.to_number().to_le_bytes()),
    }));
    let settings = CollectionSettings::new(rows[0].vector.len(), Metric::L2);
    fixture.apply(Operation::from_settings(settings));
    fixture.write(&rows, &[]);
    wait_for_codes(&fixture, &rows);
    let directory = fixture.close();
    for entry in fs::read_dir(directory.path().join("rows")).unwrap() {
        let file = fs::File::open(entry.unwrap().path()).unwrap();
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    }
    let fixture = Fixture::open(directory);
    fixture.open_view();
    let snapshot = fixture.store.pin_latest();
    assert!(
        snapshot
            .find_table(COLLECTION)
            .unwrap()
            .list_uncached_regions()
            .is_empty()
    );
}
