//! Indexes over records that are damaged, and that no peer has.

use std::sync::Arc;
use std::{fs, io};

use rand::prelude::*;
use tempfile::TempDir;
use tidegate_core::command::{MetadataUpdate, Operation};
use tidegate_core::{ClusterVersion, CollectionSettings, Metric};
use tidegate_filter::Filter;
use tidegate_index::{IndexEngine, IndexSet, ReadTarget, ReadView, SearchQuery, TextQuery};
use tidegate_store::disk::{DamagedRow, run_disk_read};
use tidegate_store::{Row, Store};

use crate::fixture::*;
use crate::text::set_text_attributes;

const LONG_DIMENSION: usize = 260;
/// Enough for the indexes to be saved.
const ROW_COUNT: u64 = 2_000;
const DAMAGED_NUMBER: u64 = 7;

fn create_row(number: u64) -> TestRow {
    let mut rng = StdRng::seed_from_u64(number);
    let text = format!("word{number} ").repeat(60);
    TestRow {
        number,
        vector: Vec::from_iter((0..LONG_DIMENSION).map(|_| rng.random())),
        attributes: format!(r#"{{"group":{},"text":"{text}"}}"#, number % 2),
    }
}

/// Returns the files of a store without saved indexes, in which `content` has a flipped bit.
fn create_damaged_directory(content: &[u8]) -> TempDir {
    let mut fixture = Fixture::open(TempDir::new().unwrap());
    fixture.apply(Operation::SetMetadata(MetadataUpdate {
        key: ClusterVersion::METADATA_KEY,
        expected_timestamp: Default::default(),
        value: Some(&ClusterVersion::V4.to_number().to_le_bytes()),
    }));
    let settings = CollectionSettings::new(LONG_DIMENSION, Metric::L2);
    fixture.apply(Operation::from_settings(settings));
    set_text_attributes(&mut fixture, &["text"]);
    fixture.load(&Vec::from_iter((0..ROW_COUNT).map(create_row)));
    let directory = fixture.close();
    fs::remove_dir_all(directory.path().join("indexes")).unwrap();
    for entry in fs::read_dir(directory.path().join("rows")).unwrap() {
        let path = entry.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        if let Some(offset) = (bytes.windows(content.len())).position(|bytes| bytes == content) {
            bytes[offset] ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }
    directory
}

fn open_without_peers(directory: TempDir) -> Fixture {
    let (store, writer) = Store::open(&directory.path().join("rows"), Default::default()).unwrap();
    let source = |_, _: &Row<'_>| Err(io::ErrorKind::NotFound.into());
    store.start_scrubbing(Box::new(source)).unwrap();
    let path = directory.path().join("indexes");
    let engine = IndexEngine::start(Arc::clone(&store), &path, get_test_options());
    let fixture = Fixture {
        engine: Arc::new(engine.unwrap()),
        store,
        writer,
        directory,
    };
    fixture.wait_for_calibration();
    fixture
}

fn open_text_view(fixture: &Fixture) -> ReadView {
    let target = ReadTarget::Search {
        collection: COLLECTION,
        indexes: IndexSet::for_text_search(true) | IndexSet::for_vector_search(true),
    };
    let minimum = fixture.store.get_applied_timestamp();
    wait_until("a view", || fixture.engine.open_view(target, minimum).ok())
}

fn count_hits(fixture: &Fixture, query: SearchQuery<'_>) -> Result<usize, DamagedRow> {
    let view = open_text_view(fixture);
    run_disk_read(|| search_numbers(&view, &query).len()).map(|(hit_count, _)| hit_count)
}

#[test]
fn a_damaged_vector_fails_only_the_searches_that_could_return_it() {
    let vector = create_row(DAMAGED_NUMBER).vector;
    let directory = create_damaged_directory(bytemuck::cast_slice(&vector));
    // A saved index must not hide the row.
    let mut fixture = open_without_peers(open_without_peers(directory).close());
    fixture.load(&Vec::from_iter((ROW_COUNT..2 * ROW_COUNT).map(create_row)));
    fixture.wait_until_indexed();
    let intact_vector = create_row(0).vector;
    for vector in [&vector, &intact_vector] {
        assert_eq!(
            count_hits(&fixture, build_query(vector, 1)),
            Err(DamagedRow)
        );
    }
    let filter = Filter::parse(r#"{"text":{"$match":"word0"}}"#).unwrap();
    let filtered = SearchQuery {
        filter: Some(&filter),
        ..build_query(&intact_vector, 1)
    };
    assert_eq!(count_hits(&fixture, filtered), Ok(1));
    fixture.write(&[create_row(DAMAGED_NUMBER)], &[]);
    assert_eq!(count_hits(&fixture, build_query(&vector, 1)), Ok(1));
}

#[test]
fn a_damaged_vector_does_not_stop_the_encoding_of_codes() {
    const TOTAL_ROW_COUNT: u64 = 6 * ROW_COUNT;
    let vector = create_row(DAMAGED_NUMBER).vector;
    let mut fixture = open_without_peers(create_damaged_directory(bytemuck::cast_slice(&vector)));
    // The merged run is large enough for several threads.
    let rows = Vec::from_iter((ROW_COUNT..TOTAL_ROW_COUNT).map(create_row));
    fixture.write(&rows, &[]);
    fixture.wait_until_indexed();
    let get_bytes = || fixture.engine.get_status().indexes[1].memory_bytes;
    let (initial_bytes, filter) = (get_bytes(), Filter::parse(r#"{"group":0}"#).unwrap());
    let query = SearchQuery {
        filter: Some(&filter),
        ..build_query(&rows[0].vector, 10)
    };
    wait_until("all rows have codes", || {
        assert_eq!(count_hits(&fixture, query), Ok(10));
        (get_bytes() > initial_bytes + TOTAL_ROW_COUNT * LONG_DIMENSION as u64 / 8).then_some(())
    });
}

#[test]
fn a_damaged_string_fails_text_searches_and_filters_until_its_row_is_overwritten() {
    let word = format!("word{DAMAGED_NUMBER} ");
    let directory = create_damaged_directory(word.as_bytes());
    let mut fixture = open_without_peers(open_without_peers(directory).close());
    let text = TextQuery::parse(&word, None).unwrap();
    let query = SearchQuery {
        text: Some(&text),
        ..build_query(&[], 5)
    };
    let filter = Filter::parse(&format!(r#"{{"text":{{"$match":"{word}"}}}}"#)).unwrap();
    let count_matches = |fixture: &Fixture| {
        let view = open_text_view(fixture);
        run_disk_read(|| view.count_rows(Some(&filter))).map(|(count, _)| count.unwrap())
    };
    assert_eq!(count_hits(&fixture, query), Err(DamagedRow));
    assert_eq!(count_matches(&fixture), Err(DamagedRow));
    let vector = create_row(0).vector;
    assert_eq!(count_hits(&fixture, build_query(&vector, 1)), Ok(1));
    fixture.write(&[create_row(DAMAGED_NUMBER)], &[]);
    assert_eq!(count_hits(&fixture, query), Ok(1));
    assert_eq!(count_matches(&fixture), Ok(1));
}
