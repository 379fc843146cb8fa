//! Differences between two stores. `model` also applies them under random histories.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tempfile::TempDir;
use tidegate_core::Timestamp;
use tidegate_store::difference::{HeaderId, Page, SourceState, Spool, read_versions};
use tidegate_store::file::simulate_full_disk;
use tidegate_store::{ChangeBatch, ChangeListener, Store, StoreWriter};

use crate::support::*;

pub const INCOMPLETE: &[u8] = b"incomplete";
const PAGE_ROW_COUNT: usize = 30;

/// Returns `None` if `receiver` has diverged.
fn compare_rows(mut spool: Spool, source: &SourceState, receiver: &Store) -> Option<Spool> {
    while let Some(cursor) = spool.get_cursor() {
        let page = Page::list_rows(&source.snapshot, source.base, cursor, PAGE_ROW_COUNT);
        spool.add_page(receiver, &page).unwrap();
    }
    spool.finish_listing(receiver).unwrap().then_some(spool)
}

pub fn list_difference(source: &SourceState, receiver: &Store, directory: &Path) -> Option<Spool> {
    let spool = Spool::create(directory, &source.encode_header().unwrap());
    compare_rows(spool.unwrap(), source, receiver)
}

/// Fetches at most `batch_count` batches, and returns the number of their rows.
pub fn fetch_batches(
    spool: &mut Spool,
    source: &SourceState,
    directory: &Path,
    batch_count: usize,
) -> usize {
    let mut row_count = 0;
    for _ in 0..batch_count {
        let Some(mut batch) = spool.take_batch() else {
            break;
        };
        let versions = batch.list_missing_versions();
        row_count += versions.len();
        batch
            .add_rows(&read_versions(&source.snapshot, &versions))
            .unwrap();
        assert_eq!(batch.list_missing_versions(), []);
        Spool::save_batch(directory, &mut batch).unwrap();
        spool.return_batch(batch);
    }
    row_count
}

/// Completes a spool, and returns the number of fetched rows.
pub fn fetch_difference(source: &SourceState, receiver: &Store, directory: &Path) -> usize {
    let mut spool = list_difference(source, receiver, directory).unwrap();
    let row_count = fetch_batches(&mut spool, source, directory, usize::MAX);
    spool.write_plan(receiver).unwrap();
    row_count
}

/// Fills the disk of a store after a number of batches.
struct DiskFiller(Arc<Store>, AtomicUsize);

impl ChangeListener for DiskFiller {
    fn on_changes(&self, _: &ChangeBatch) {
        if self.1.fetch_sub(1, Ordering::Relaxed) == 1 {
            simulate_full_disk(self.0.get_directory().unwrap(), true);
        }
    }

    fn on_reset(&self) {}
}

/// Applies a spool on a disk that is full after `batch_count` batches. Returns whether it succeeded.
pub fn apply_until_disk_is_full(
    writer: &mut StoreWriter,
    directory: &Path,
    batch_count: usize,
) -> bool {
    let store = writer.get_store().clone();
    let (subscription, _) =
        store.subscribe(Arc::new(DiskFiller(store.clone(), batch_count.into())));
    let result = writer.apply_spool(directory, INCOMPLETE, |_, _| {});
    simulate_full_disk(store.get_directory().unwrap(), false);
    assert!(
        !result.as_ref().is_err_and(|error| error.is_corruption()),
        "{result:?}"
    );
    let can_pin = subscription.pin(store.get_applied_timestamp()).is_some();
    assert_eq!(
        [
            store.is_complete(),
            store.pin_latest().is_complete(),
            can_pin
        ],
        [result.is_ok(); 3]
    );
    result.is_ok()
}

/// A source and a receiver with the same 300 rows.
struct Fixture {
    root: TempDir,
    source: StoreWriter,
    receiver: StoreWriter,
}

impl Fixture {
    fn new(dimension: usize) -> Self {
        let root = tempfile::tempdir().unwrap();
        let (mut source, mut receiver) = (
            Store::open_in_memory().1,
            open_store(&root.path().join("rows")).1,
        );
        for writer in [&mut source, &mut receiver] {
            apply(writer, &encode_creation(dimension)).unwrap();
            upsert_rows(writer, 0..300, 1, dimension);
        }
        receiver.write_checkpoint(Vec::new()).unwrap();
        Self {
            root,
            source,
            receiver,
        }
    }

    fn pin_source(&self) -> SourceState {
        let base = self.receiver.get_store().get_applied_timestamp();
        self.source.pin_source_state(base, b"source".to_vec())
    }

    fn apply_and_compare(&mut self, directory: &Path) {
        let checkpoint = self
            .receiver
            .apply_spool(directory, INCOMPLETE, |_, _| {})
            .unwrap();
        assert_eq!(checkpoint.log_state, b"source");
        let [actual, expected] = [&self.receiver, &self.source].map(|writer| {
            let snapshot = writer.get_store().pin_latest();
            (
                snapshot.get_timestamp(),
                snapshot.compute_digest(),
                snapshot.is_complete(),
            )
        });
        assert_eq!(actual, expected);
        assert!(!directory.exists());
    }
}

fn list_row_files(directory: &Path) -> Vec<std::path::PathBuf> {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    let files = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("rows-"));
    files.map(|entry| entry.path()).collect()
}

#[test]
fn only_the_changed_rows_are_fetched_and_reported_to_subscribers() {
    for dimension in DIMENSIONS {
        let mut fixture = Fixture::new(dimension);
        let (store, directory) = (
            fixture.receiver.get_store().clone(),
            fixture.root.path().join("spool"),
        );
        for value in 2..5 {
            upsert_rows(&mut fixture.source, 280..310, value, dimension);
        }
        apply(&mut fixture.source, &encode_delete("7")).unwrap();
        assert_eq!(
            fetch_difference(&fixture.pin_source(), &store, &directory),
            30
        );

        let listener = Arc::new(RecordingListener::default());
        let (_subscription, old_snapshot) = store.subscribe(listener.clone());
        fixture.apply_and_compare(&directory);
        let batches = std::mem::take(&mut *listener.0.lock());
        let tables = batches.into_iter().flat_map(|batch| batch.unwrap().tables);
        let counts = tables.fold((0, 0), |counts, table| {
            (
                counts.0 + table.inserted.len(),
                counts.1 + table.expired.len(),
            )
        });
        assert_eq!(counts, (30, 21));
        assert_eq!(
            [&old_snapshot, &store.pin_latest()].map(|snapshot| find_value(snapshot, "7")),
            [Some(1), None]
        );
    }
}

#[test]
fn a_later_source_keeps_the_fetched_rows_that_it_lists_and_revives_no_other() {
    let mut fixture = Fixture::new(4);
    let (store, directory) = (
        fixture.receiver.get_store().clone(),
        fixture.root.path().join("spool"),
    );
    upsert_rows(&mut fixture.source, 200..400, 2, 4);
    apply(&mut fixture.source, &encode_delete("7")).unwrap();
    assert_eq!(
        fetch_difference(&fixture.pin_source(), &store, &directory),
        200
    );

    for id in ["250", "350"] {
        apply(&mut fixture.source, &encode_delete(id)).unwrap();
    }
    upsert_rows(&mut fixture.source, [7, 251, 351].into_iter(), 3, 4);
    assert_eq!(
        fetch_difference(&fixture.pin_source(), &store, &directory),
        3
    );
    fixture.apply_and_compare(&directory);
}

#[test]
fn a_spool_does_not_rely_on_a_file_that_was_never_synchronized() {
    let mut fixture = Fixture::new(4);
    let (store, directory) = (
        fixture.receiver.get_store().clone(),
        fixture.root.path().join("spool"),
    );
    upsert_rows(&mut fixture.source, 200..400, 2, 4);
    let source = fixture.pin_source();
    fetch_difference(&source, &store, &directory);
    // A kill during the synchronization leaves a complete file under its temporary name.
    let path = list_row_files(&directory).remove(0);
    let temporary_path = path.with_extension("tmp");
    fs::rename(path, &temporary_path).unwrap();
    fetch_difference(&source, &store, &directory);
    // A power loss then empties it.
    fs::write(temporary_path, "").unwrap();
    fixture.apply_and_compare(&directory);
}

#[test]
fn subscribers_get_the_rows_of_overlapping_files_in_commit_order() {
    let mut fixture = Fixture::new(4);
    let (store, directory) = (
        fixture.receiver.get_store().clone(),
        fixture.root.path().join("spool"),
    );
    for id in 200..400 {
        upsert_rows(&mut fixture.source, id..id + 1, 2, 4);
    }
    fetch_difference(&fixture.pin_source(), &store, &directory);
    // An interrupted download has gaps, and one file of the next attempt spans several of them.
    for path in list_row_files(&directory).iter().step_by(2) {
        fs::remove_file(path).unwrap();
    }
    upsert_rows(&mut fixture.source, 400..2400, 2, 4);
    fetch_difference(&fixture.pin_source(), &store, &directory);
    let listener = Arc::new(RecordingListener::default());
    let _subscription = store.subscribe(listener.clone());
    fixture.apply_and_compare(&directory);

    let (snapshot, batches) = (store.pin_latest(), listener.0.lock());
    let tables = batches.iter().flatten().flat_map(|batch| &batch.tables);
    let timestamps = Vec::from_iter(tables.flat_map(|changes| {
        let table = snapshot.get_table(changes.collection).unwrap();
        let slots = changes.inserted.iter();
        slots.map(move |&slot| table.get_row(slot).unwrap().commit_timestamp)
    }));
    assert_eq!(timestamps.len(), 2200);
    assert!(timestamps.is_sorted());
}

#[test]
fn a_reopened_spool_needs_no_page_and_only_the_rows_of_a_damaged_file() {
    let mut fixture = Fixture::new(4);
    let (store, directory) = (
        fixture.receiver.get_store().clone(),
        fixture.root.path().join("spool"),
    );
    upsert_rows(&mut fixture.source, 200..400, 2, 4);
    apply(&mut fixture.source, &encode_delete("7")).unwrap();
    let source = fixture.pin_source();
    fetch_difference(&source, &store, &directory);
    fs::write(&list_row_files(&directory)[0], "damaged").unwrap();

    let header_id = HeaderId::from_header(&source.encode_header().unwrap());
    let spool = Spool::open(&directory, header_id).unwrap();
    assert_eq!(spool.get_cursor(), None);
    let mut spool = compare_rows(spool, &source, &store).unwrap();
    assert!(fetch_batches(&mut spool, &source, &directory, 1) > 0);
    spool.write_plan(&store).unwrap();
    fixture.apply_and_compare(&directory);
}

#[test]
fn a_source_omits_a_row_that_was_damaged_on_its_disk() {
    let mut fixture = Fixture::new(260);
    apply(&mut fixture.receiver, &encode_upsert("7", 77, 260)).unwrap();
    fixture.receiver.write_checkpoint(Vec::new()).unwrap();
    drop(fixture.receiver);
    let (_, damaged) = open_store(&fixture.root.path().join("rows"));
    let vector = [77_f32.to_le_bytes(); 260].concat();
    for entry in fs::read_dir(fixture.root.path().join("rows")).unwrap() {
        let path = entry.unwrap().path();
        if let Some(offset) = memchr::memmem::find(&fs::read(&path).unwrap(), &vector) {
            let file = fs::File::options().write(true).open(path).unwrap();
            file.write_all_at(&[1], offset as u64).unwrap();
        }
    }
    let source = damaged.pin_source_state(Timestamp::ZERO, Vec::new());
    let result = Spool::write_difference(
        &fixture.root.path().join("spool"),
        &source,
        &Store::open_in_memory().0,
    );
    assert!(
        result
            .unwrap_err()
            .to_string()
            .contains("does not match its id")
    );
}

#[test]
fn a_divergent_store_is_detected_before_it_changes_and_none_of_its_wrong_rows_is_kept() {
    for dimension in DIMENSIONS {
        let mut fixture = Fixture::new(dimension);
        let (store, directory) = (
            fixture.receiver.get_store().clone(),
            fixture.root.path().join("spool"),
        );
        apply(&mut fixture.source, &encode_upsert("7", 2, dimension)).unwrap();
        apply(&mut fixture.receiver, &encode_upsert("7", 3, dimension)).unwrap();
        apply(&mut fixture.source, &encode_delete("8")).unwrap();
        assert!(list_difference(&fixture.pin_source(), &store, &directory).is_none());

        let source = fixture
            .source
            .pin_source_state(Timestamp::ZERO, b"source".to_vec());
        let mut spool = list_difference(&source, &store, &directory).unwrap();
        let batches = Vec::from_iter(std::iter::from_fn(|| spool.take_batch()));
        for mut batch in batches {
            batch
                .add_rows(&read_versions(
                    &store.pin_latest(),
                    &batch.list_missing_versions(),
                ))
                .unwrap();
            Spool::save_batch(&directory, &mut batch).unwrap();
            spool.return_batch(batch);
        }
        assert_eq!(
            fetch_batches(&mut spool, &source, &directory, usize::MAX),
            1
        );
        spool.write_plan(&store).unwrap();
        fixture.apply_and_compare(&directory);
    }
}

#[test]
fn an_interrupted_application_has_released_its_saved_files_and_needs_the_others() {
    for is_damaged in [false, true] {
        let mut fixture = Fixture::new(260);
        let directory = fixture.root.path().join("spool");
        upsert_rows(&mut fixture.source, 100..400, 2, 260);
        fetch_difference(
            &fixture.pin_source(),
            fixture.receiver.get_store(),
            &directory,
        );
        let file_count = list_row_files(&directory).len();
        assert!(!apply_until_disk_is_full(
            &mut fixture.receiver,
            &directory,
            file_count - 1
        ));
        let files = list_row_files(&directory);
        assert!(files.len() < file_count);

        drop(fixture.receiver);
        let store;
        (store, fixture.receiver) = open_store(&fixture.root.path().join("rows"));
        assert_eq!(store.get_checkpoint().unwrap().log_state, INCOMPLETE);
        fixture.receiver.mark_incomplete();
        if is_damaged {
            fs::remove_file(&files[0]).unwrap();
            let result = fixture
                .receiver
                .apply_spool(&directory, INCOMPLETE, |_, _| {});
            assert!(result.unwrap_err().is_corruption() && !store.is_complete());
        } else {
            fixture.apply_and_compare(&directory);
        }
    }
}
