//! The record files, which checkpoints and purges overwrite in place.

use tidegate_core::command::{Operation, Upsert, Write};
use tidegate_core::{CollectionSettings, Command, Metric, Timestamp};
use tidegate_store::{Store, StoreOptions, StoreWriter};

use crate::disk::DiskRecorder;

const DIMENSION: usize = 300;

fn apply_operation(writer: &mut StoreWriter, operation: Operation<'_>) {
    let command = Command {
        request_id: None,
        collection: "notes",
        operation,
    };
    writer
        .apply_batch(Timestamp(1), &[command.encode()])
        .remove(0)
        .unwrap();
}

/// Writes `text` to the rows `ids`, or deletes them if it is empty. Even ids take a cell, and odd ones
/// also a run of pages.
fn write_notes(writer: &mut StoreWriter, ids: impl Iterator<Item = usize>, text: &str) {
    for id in ids {
        let attributes = format!(r#"{{"text":"{}"}}"#, text.repeat([60, 11_000][id % 2]));
        let (vector, id, mut write) = ([id as f32; DIMENSION], id.to_string(), Write::default());
        match text {
            "" => write.deletes.push(&id),
            _ => write.upserts.push(Upsert::new(&id, &vector, &attributes)),
        }
        apply_operation(writer, Operation::from_write(write));
    }
}

#[test]
fn reuse_moves_and_erasure_of_records_keep_a_whole_checkpoint_and_hide_nothing_from_a_purge() {
    let [parent, restored] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let directory = parent.path().join("rows");
    let recorder = DiskRecorder::start(&directory);
    let (store, mut writer) = Store::open(&directory, StoreOptions::default()).unwrap();
    let mut old_digest = store.pin_latest().compute_digest();
    let settings = CollectionSettings::new(DIMENSION, Metric::L2);
    apply_operation(&mut writer, Operation::from_settings(settings));
    let mut sizes = Vec::new();
    for (step, (ids, text)) in [
        (0..50, "first"),
        (45..50, "again"),
        (43..48, "third"),
        (0..43, ""),
        (0..0, ""),
        (0..0, ""),
        (47..49, ""),
    ]
    .into_iter()
    .enumerate()
    {
        write_notes(&mut writer, ids, text);
        writer.apply_tick(Timestamp(1));
        let checkpoint = writer.write_checkpoint(Vec::new()).unwrap();
        sizes.push(checkpoint.files.iter().map(|file| file.size).sum::<u64>());
        drop(checkpoint);
        if step == 6 {
            store
                .purge_expired_rows(store.get_applied_timestamp())
                .unwrap();
        }
        let (new_digest, synced) = (
            store.pin_latest().compute_digest(),
            recorder.build_synced_image(),
        );
        for image in recorder.take_images() {
            image.restore_files(restored.path());
            let (store, mut writer) =
                Store::open(restored.path(), StoreOptions::default()).unwrap();
            let digest = store.pin_latest().compute_digest();
            assert!(
                digest == new_digest || (digest == old_digest && image != synced),
                "step {step}"
            );
            if text == "third" && digest == old_digest {
                // No checkpoint knows the records that the interrupted one has written.
                let timestamp = writer.write_checkpoint(Vec::new()).unwrap().timestamp;
                store.purge_expired_rows(timestamp).unwrap();
                for entry in std::fs::read_dir(restored.path()).unwrap() {
                    let content = std::fs::read(entry.unwrap().path()).unwrap();
                    assert!(!String::from_utf8_lossy(&content).contains(text));
                }
            }
        }
        old_digest = new_digest;
    }
    assert!(sizes[5] < sizes[0] / 4, "{sizes:?}");
    assert!(!crate::contains_text(
        &recorder.build_synced_image(),
        "first"
    ));
}
