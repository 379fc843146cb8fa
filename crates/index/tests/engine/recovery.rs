//! Restarts, damaged index files and state transfer.

use std::sync::Arc;

use tidegate_core::command::{MetadataUpdate, Operation};
use tidegate_core::{ClusterVersion, IndexKind, Metric, Timestamp};
use tidegate_filter::Filter;
use tidegate_index::{IndexEngine, ReadTarget, SearchQuery};
use tidegate_store::difference::Spool;
use tidegate_store::{ChangeBatch, ChangeListener, Store};

use crate::fixture::*;

fn create_loaded_fixture(kind: IndexKind, rows: &[TestRow]) -> Fixture {
    let mut fixture = Fixture::new(kind, Metric::Cosine);
    fixture.load(rows);
    fixture.wait_until_indexed();
    fixture
}

/// Searches for a deleted row from the start on, then checks that exactly `rows` are served.
fn assert_recovery(fixture: &Fixture, rows: &[TestRow], deleted_row: &TestRow) {
    wait_until("the engine is ready", || {
        let is_ready = fixture.engine.is_ready();
        let view = fixture.engine.open_view(SEARCH, Timestamp::ZERO);
        assert!(view.is_ok() || !is_ready, "a ready engine refused a search");
        let view = view.ok()?;
        assert!(
            !search_numbers(&view, &build_query(&deleted_row.vector, 10))
                .contains(&deleted_row.number)
        );
        assert_eq!(
            search_numbers(&view, &build_query(&rows[0].vector, 1)),
            [rows[0].number]
        );
        is_ready.then_some(())
    });
    fixture.wait_until_indexed();
    fixture.assert_rows_are_found(rows);
    let filter = Filter::parse(r#"{"group": 3}"#).unwrap();
    let match_count = rows
        .iter()
        .filter(|row| filter.matches(&row.attributes))
        .count();
    assert_eq!(
        fixture.open_view().count_rows(Some(&filter)),
        Ok(match_count)
    );
}

#[test]
fn a_restart_inserts_only_the_changed_rows() {
    let mut rows = generate_rows(0..5_000);
    let mut fixture = create_loaded_fixture(IndexKind::default(), &rows);
    fixture.engine.shutdown();
    rows[1_000..1_200]
        .iter_mut()
        .for_each(|row| row.vector = generate_vector(100_000 + row.number));
    fixture.write(&rows[1_000..1_200], &Vec::from_iter(0..1_000));

    let mut fixture = Fixture::open(fixture.close());
    assert_recovery(&fixture, &rows[1_000..], &rows[0]);
    let inserted_rows = fixture.engine.get_status().inserted_rows;
    // A file that was saved during the load may lack up to 1,024 rows.
    assert!(
        (200..1_300).contains(&inserted_rows),
        "{inserted_rows} rows were inserted"
    );

    // Loaded rows can be removed, and their slots reused.
    fixture.write(&[], &Vec::from_iter(3_000..5_000));
    fixture.load(&rows[1..1_000]);
    assert_recovery(&fixture, &rows[1..3_000], &rows[4_000]);
}

#[test]
fn a_saved_index_is_used_when_the_log_replays_its_rows() {
    let rows = generate_rows(0..5_000);
    let fixture = create_loaded_fixture(IndexKind::default(), &rows);
    let mut fixture = Fixture::open(fixture.close_without_row_checkpoint());
    fixture.apply_creation(IndexKind::default(), Metric::Cosine);
    assert!(!fixture.engine.is_ready());
    fixture.load(&rows);
    fixture.write(&[], &[0]);
    assert_recovery(&fixture, &rows[1..], &rows[0]);
    let inserted_rows = fixture.engine.get_status().inserted_rows;
    assert!(inserted_rows < 1_024, "{inserted_rows} rows were inserted");
}

/// The restored vector index lacks the versions that expired before its restore, and the attribute
/// index is still at a timestamp at which they were live.
#[test]
fn a_filtered_search_is_not_served_from_before_the_restore_of_the_vector_index() {
    let kind = IndexKind::default();
    let rows = generate_rows(0..40_000);
    let apply_history = |fixture: &mut Fixture| {
        fixture.load(&rows);
        fixture.write(&[], &[0])
    };
    let mut fixture = Fixture::new(kind, Metric::Cosine);
    apply_history(&mut fixture);
    fixture.wait_until_indexed();

    let mut fixture = Fixture::open(fixture.close_without_row_checkpoint());
    fixture.engine.set_paused(true);
    fixture.apply_creation(kind, Metric::Cosine);
    let deletion_timestamp = apply_history(&mut fixture);
    fixture.engine.set_paused(false);
    let filter = Filter::parse(r#"{"number": {"$gte": 0}}"#).unwrap();
    let query = SearchQuery {
        filter: Some(&filter),
        ..build_query(&rows[0].vector, 1)
    };
    wait_until("a view covers the deletion", || {
        let view = fixture.engine.open_view(SEARCH, Timestamp::ZERO).ok()?;
        let is_deleted = view.get_watermark().covers(deletion_timestamp);
        assert_eq!(search_numbers(&view, &query) != [0], is_deleted);
        is_deleted.then_some(())
    });
}

#[test]
fn a_damaged_index_file_is_rebuilt() {
    let rows = generate_rows(0..2_000);
    let mut fixture = create_loaded_fixture(IndexKind::default(), &rows);
    fixture.write(&[], &[0]);
    let damages: [fn(&mut Vec<u8>); 3] = [
        |bytes| bytes.truncate(bytes.len() - 1),
        |bytes| *bytes.iter_mut().nth_back(20).unwrap() ^= 1,
        Vec::clear,
    ];
    for damage in damages {
        fixture.engine.shutdown();
        let mut paths = fixture.list_index_files();
        paths.retain(|path| path.extension() == Some("index".as_ref()));
        let path = paths.pop().unwrap();
        let mut bytes = std::fs::read(&path).unwrap();
        damage(&mut bytes);
        std::fs::write(&path, bytes).unwrap();
        fixture = Fixture::open(fixture.close());
        assert_recovery(&fixture, &rows[1..], &rows[0]);
        assert_eq!(fixture.engine.get_status().inserted_rows, 1_999);
    }
}

#[test]
fn a_state_transfer_replaces_the_indexes() {
    let rows = generate_rows(0..5_000);
    let mut follower = create_loaded_fixture(IndexKind::default(), &rows[..3_000]);
    let old_view = follower.open_view();
    let mut source = Fixture::new(IndexKind::default(), Metric::Cosine);
    source.engine.shutdown();
    source.load(&rows);
    source.write(&[], &Vec::from_iter(0..500));

    transfer_state(&mut source, &mut follower);
    assert_recovery(&follower, &rows[500..], &rows[0]);
    assert_eq!(
        search_numbers(&old_view, &build_query(&rows[0].vector, 1)),
        [0]
    );
    follower.write(&rows[..1], &[]);
    follower.assert_rows_are_found(&rows[..1]);
}

/// Asserts that an engine serves nothing while the rows of its store are incomplete.
struct EarlyReader(Arc<IndexEngine>, Arc<Store>);

impl ChangeListener for EarlyReader {
    fn on_changes(&self, batch: &ChangeBatch) {
        if !self.1.is_complete() {
            let target = ReadTarget::Rows(COLLECTION);
            assert!(!self.0.is_ready());
            assert!(self.0.open_view(target, Timestamp::ZERO).is_err());
            assert!(self.0.open_view_at(target, batch.timestamp).is_err());
        }
    }

    fn on_reset(&self) {}
}

#[test]
fn a_difference_inserts_only_the_changed_rows_and_serves_none_early() {
    let (kind, rows) = (IndexKind::default(), generate_rows(0..3_300));
    let [mut follower, mut source] = [(); 2].map(|()| create_loaded_fixture(kind, &rows[..3_000]));
    for rows in rows[3_000..].chunks(30) {
        source.write(rows, &[]);
    }
    source.write(&[], &Vec::from_iter(0..500));
    let reader = EarlyReader(follower.engine.clone(), follower.store.clone());
    let (subscription, _) = follower.store.subscribe(Arc::new(reader));
    transfer_difference(&mut source, &mut follower);
    drop(subscription);
    assert_recovery(&follower, &rows[500..], &rows[0]);
    follower.wait_until_indexed();
    assert_eq!(follower.engine.get_status().inserted_rows, 3_300);
}

fn transfer_difference(source: &mut Fixture, follower: &mut Fixture) {
    let directory = follower.directory.path().join("spool");
    let source = source
        .writer
        .pin_source_state(follower.store.get_applied_timestamp(), Vec::new());
    Spool::write_difference(&directory, &source, &follower.store).unwrap();
    follower
        .writer
        .apply_spool(&directory, &[], |_, _| {})
        .unwrap();
}

pub fn transfer_state(source: &mut Fixture, follower: &mut Fixture) {
    let staging_directory = follower.directory.path().join("staging");
    std::fs::create_dir(&staging_directory).unwrap();
    for file in &source.writer.write_checkpoint(Vec::new()).unwrap().files {
        std::fs::copy(&file.path, staging_directory.join(&file.name)).unwrap();
    }
    follower
        .writer
        .install_checkpoint(&staging_directory)
        .unwrap();
}

#[test]
fn a_rebuild_that_a_state_transfer_skips_is_carried_out_once() {
    for transfer in [transfer_state, transfer_difference] {
        check_skipped_rebuild(transfer, ClusterVersion::V4, &[true, false]);
    }
}

/// No image is saved at this version, so a later start cannot load the result.
#[test]
fn a_rebuild_that_a_state_transfer_skips_is_carried_out_at_cluster_version_3() {
    for transfer in [transfer_state, transfer_difference] {
        check_skipped_rebuild(transfer, ClusterVersion::V3, &[true]);
    }
}

/// `expected_rebuilds` has one element for the transfer, and one for each restart after it.
fn check_skipped_rebuild(
    transfer_state: fn(&mut Fixture, &mut Fixture),
    version: ClusterVersion,
    expected_rebuilds: &[bool],
) {
    let (kind, rows) = (IndexKind::default(), generate_rows(0..3_000));
    let [mut follower, mut source] =
        [(); 2].map(|()| Fixture::open(create_loaded_fixture(kind, &rows).close()));
    source.apply(Operation::SetMetadata(MetadataUpdate {
        key: ClusterVersion::METADATA_KEY,
        expected_timestamp: Timestamp::ZERO,
        value: Some(&version.to_number().to_le_bytes()),
    }));
    source.apply(Operation::SetIndexKind(Some(kind)));
    transfer_state(&mut Fixture::open(source.close()), &mut follower);
    for &is_rebuild_expected in expected_rebuilds {
        follower.open_view();
        follower.wait_until_indexed();
        let status = follower.engine.get_status();
        assert_eq!(
            status.inserted_rows >= 3_000,
            is_rebuild_expected,
            "{status:?}"
        );
        follower = Fixture::open(follower.close());
    }
}

#[test]
fn a_rebuild_that_a_restart_interrupts_starts_again_once() {
    let kind = IndexKind::default();
    let mut fixture = Fixture::open(create_loaded_fixture(kind, &generate_rows(0..3_000)).close());
    // These rows make another save of the old index due.
    fixture.load(&generate_rows(3_000..5_000));
    fixture.wait_until_indexed();
    fixture.engine.set_paused(true);
    fixture.apply(Operation::SetIndexKind(Some(kind)));
    for expected in [5_000..=7_000, 0..=0] {
        fixture = Fixture::open(fixture.close());
        fixture.wait_until_indexed();
        let inserted_rows = fixture.engine.get_status().inserted_rows;
        assert!(
            expected.contains(&inserted_rows),
            "{inserted_rows} rows were inserted"
        );
    }
}

#[test]
fn a_restart_during_a_rebuild_to_another_kind_builds_only_the_replacement() {
    let rows = generate_rows(0..3_000);
    let mut fixture = Fixture::open(create_loaded_fixture(IndexKind::Partitioned, &rows).close());
    fixture.wait_until_indexed();
    fixture.engine.set_paused(true);
    fixture.apply(Operation::SetIndexKind(Some(IndexKind::Graph)));
    let fixture = Fixture::open(fixture.close());
    fixture.wait_until_indexed();
    let status = fixture.engine.get_status();
    assert_eq!(status.indexes[0].name, "graph");
    // A file that was saved during the load may lack up to 1,024 rows.
    assert!((3_000..4_100).contains(&status.inserted_rows), "{status:?}");
}

#[test]
fn a_replayed_rebuild_keeps_its_saved_result_although_its_marker_remains() {
    let rows = generate_rows(0..3_000);
    let mut fixture = Fixture::open(create_loaded_fixture(IndexKind::Partitioned, &rows).close());
    fixture.wait_until_indexed();
    fixture.engine.set_paused(true);
    fixture.apply(Operation::SetIndexKind(Some(IndexKind::Graph)));
    let mut markers = fixture.list_index_files();
    markers.retain(|path| path.extension() == Some("rebuild".as_ref()));
    fixture.engine.set_paused(false);
    fixture.wait_until_indexed();
    let directory = fixture.close_without_row_checkpoint();
    // A crash can follow the save and precede the removal of the marker.
    std::fs::write(&markers[0], []).unwrap();

    let mut fixture = Fixture::open(directory);
    fixture.apply(Operation::SetIndexKind(Some(IndexKind::Graph)));
    fixture.wait_until_indexed();
    assert_eq!(fixture.engine.get_status().indexes[0].name, "graph");
}

#[test]
fn a_purge_during_a_rebuild_keeps_both_the_saved_index_and_the_request() {
    let kind = IndexKind::default();
    let purge_during_rebuild = || {
        let mut fixture =
            Fixture::open(create_loaded_fixture(kind, &generate_rows(0..3_000)).close());
        fixture.wait_until_indexed();
        fixture.engine.set_paused(true);
        fixture.apply(Operation::SetIndexKind(Some(kind)));
        fixture.engine.purge_files().unwrap();
        fixture
    };
    let count_inserted_rows = |fixture: &Fixture| {
        fixture.wait_until_indexed();
        fixture.engine.get_status().inserted_rows
    };

    // Without the request, every row comes from the saved index.
    let fixture = purge_during_rebuild();
    let mut markers = fixture.list_index_files();
    markers.retain(|path| path.extension() == Some("rebuild".as_ref()));
    let directory = fixture.close();
    std::fs::remove_file(&markers[0]).unwrap();
    assert_eq!(count_inserted_rows(&Fixture::open(directory)), 0);

    // With it, only the replacement is built.
    let fixture = Fixture::open(purge_during_rebuild().close());
    assert_eq!(count_inserted_rows(&fixture), 3_000);

    // A replayed request starts the replacement again, which may have any number of rows by then.
    let mut fixture = Fixture::open(purge_during_rebuild().close_without_row_checkpoint());
    fixture.apply(Operation::SetIndexKind(Some(kind)));
    let row_count = count_inserted_rows(&fixture);
    assert!((3_000..=6_000).contains(&row_count), "{row_count} rows");
}

/// Saves the indexes of an engine during the next change batch.
#[derive(Default)]
struct SavingListener(std::sync::Mutex<Option<Arc<IndexEngine>>>);

impl ChangeListener for SavingListener {
    fn on_changes(&self, _: &ChangeBatch) {
        if let Some(engine) = self.0.lock().unwrap().take() {
            engine.purge_files().unwrap();
        }
    }

    fn on_reset(&self) {}
}

#[test]
fn an_index_saved_before_the_engine_receives_a_rebuild_request_is_not_its_result() {
    let kind = IndexKind::default();
    let directory = create_loaded_fixture(kind, &generate_rows(0..3_000)).close();
    let (store, writer) = Store::open(&directory.path().join("rows"), Default::default()).unwrap();
    // This listener precedes that of the engine.
    let listener = Arc::new(SavingListener::default());
    let subscription = store.subscribe(Arc::clone(&listener) as _).0;
    let index_directory = directory.path().join("indexes");
    let engine = Arc::new(
        IndexEngine::start(Arc::clone(&store), &index_directory, get_test_options()).unwrap(),
    );
    let mut fixture = Fixture {
        engine,
        store,
        writer,
        directory,
    };
    fixture.wait_until_indexed();
    fixture.engine.set_paused(true);
    *listener.0.lock().unwrap() = Some(Arc::clone(&fixture.engine));
    fixture.apply(Operation::SetIndexKind(Some(kind)));
    drop(subscription);
    // The timestamp of a save decides whether it removes the marker, so it must suffice by itself.
    for path in fixture.list_index_files() {
        if path.extension() == Some("rebuild".as_ref()) {
            std::fs::remove_file(path).unwrap();
        }
    }

    let mut fixture = Fixture::open(fixture.close_without_row_checkpoint());
    fixture.apply(Operation::SetIndexKind(Some(kind)));
    fixture.wait_until_indexed();
    assert!(fixture.engine.get_status().inserted_rows >= 3_000);
}
