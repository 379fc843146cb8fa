//! Command builders and readers shared by the tests.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use tidegate_core::command::{Operation, Upsert, Write};
use tidegate_core::{CollectionSettings, Command, Metric, Result, Timestamp};
use tidegate_store::{
    ChangeBatch, ChangeListener, Checkpoint, Snapshot, Store, StoreOptions, StoreWriter,
};

pub const COLLECTION: &str = "notes";
pub const START_MS: u64 = 1_800_000_000_000;
pub const START: Timestamp = Timestamp::from_unix_millis(START_MS);

/// One dimension whose vectors stay in memory, and one whose vectors are served from files.
pub const DIMENSIONS: [usize; 2] = [4, 260];

pub fn create_request_id(unix_millis: u64, sequence: u64) -> [u8; 16] {
    let mut random_bytes = [0; 10];
    random_bytes[3..].copy_from_slice(&sequence.to_be_bytes()[1..]);
    uuid::Builder::from_unix_timestamp_millis(unix_millis, &random_bytes)
        .into_uuid()
        .into_bytes()
}

pub fn encode(operation: Operation<'_>) -> Vec<u8> {
    Command {
        request_id: None,
        collection: COLLECTION,
        operation,
    }
    .encode()
}

pub fn add_request_id(command: &[u8], request_id: [u8; 16]) -> Vec<u8> {
    Command {
        request_id: Some(request_id),
        ..Command::decode(command).unwrap()
    }
    .encode()
}

pub fn encode_creation(dimension: usize) -> Vec<u8> {
    encode(Operation::from_settings(CollectionSettings::new(
        dimension,
        Metric::L2,
    )))
}

/// Encodes an upsert whose vector components and attribute `value` all equal `value`.
pub fn encode_upsert(id: &str, value: u32, dimension: usize) -> Vec<u8> {
    let (vector, attributes) = (
        vec![value as f32; dimension],
        format!(r#"{{"value":{value}}}"#),
    );
    encode(Operation::from_write(Write {
        upserts: [Upsert::new(id, &vector, &attributes)].into(),
        ..Write::default()
    }))
}

pub fn encode_delete(id: &str) -> Vec<u8> {
    encode(Operation::from_write(Write {
        deletes: [id].into(),
        ..Write::default()
    }))
}

pub fn apply(writer: &mut StoreWriter, command: &[u8]) -> Result<Timestamp> {
    writer.apply_batch(START, &[command]).remove(0)
}

/// Writes `value` to the rows `ids`, 100 commands a batch.
pub fn upsert_rows(
    writer: &mut StoreWriter,
    ids: impl Iterator<Item = u32>,
    value: u32,
    dimension: usize,
) {
    let commands: Vec<_> = ids
        .map(|id| encode_upsert(&id.to_string(), value, dimension))
        .collect();
    for batch in commands.chunks(100) {
        assert!(writer.apply_batch(START, batch).iter().all(Result::is_ok));
    }
}

/// Returns the value of a row from [`encode_upsert`], after checking that the row is not torn.
pub fn find_value(snapshot: &Snapshot, id: &str) -> Option<u32> {
    let table = snapshot.find_table(COLLECTION)?;
    let row = table.get_row(table.find_by_id(id)?).unwrap();
    let value = row.vector.read()[0];
    assert_eq!(row.id, id);
    assert!(
        row.vector
            .read()
            .iter()
            .all(|&component| component == value)
    );
    assert_eq!(row.attributes.read(), format!(r#"{{"value":{value}}}"#));
    Some(value as u32)
}

pub fn get_slot_count(store: &Store) -> u32 {
    store
        .pin_latest()
        .find_table(COLLECTION)
        .unwrap()
        .get_slot_count()
}

pub fn open_store(directory: &Path) -> (Arc<Store>, StoreWriter) {
    Store::open(directory, StoreOptions::default()).unwrap()
}

pub fn copy_checkpoint(checkpoint: &Checkpoint, directory: &Path) {
    for file in &checkpoint.files {
        let content = fs::read(&file.path).unwrap();
        fs::write(directory.join(&file.name), &content[..file.size as usize]).unwrap();
    }
}

/// Writes checkpoints until none is due, with a tick before each.
pub fn write_due_checkpoints(writer: &mut StoreWriter) {
    for _ in 0..4 {
        if writer.is_checkpoint_due() {
            writer.apply_tick(START);
            writer.write_checkpoint(Vec::new()).unwrap();
        }
    }
    assert!(!writer.is_checkpoint_due());
}

/// Flips one bit of the file in place.
pub fn flip_bit(path: &Path, offset: u64) {
    let (file, mut byte) = (
        fs::File::options()
            .read(true)
            .write(true)
            .open(path)
            .unwrap(),
        [0],
    );
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
}

pub fn copy_files(source: &Path, destination: &Path) {
    for entry in fs::read_dir(source).unwrap().map(std::io::Result::unwrap) {
        fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
    }
}

/// Records the change stream. A reset is recorded as `None`.
#[derive(Default)]
pub struct RecordingListener(pub Mutex<Vec<Option<ChangeBatch>>>);

impl ChangeListener for RecordingListener {
    fn on_changes(&self, batch: &ChangeBatch) {
        self.0.lock().push(Some(batch.clone()));
    }

    fn on_reset(&self) {
        self.0.lock().push(None);
    }
}
