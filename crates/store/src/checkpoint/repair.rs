//! Lets the next checkpoint replace what is [damaged](crate::damage).

use std::sync::atomic::Ordering;

use tidegate_core::CollectionId;

use super::StorageHandle;
use crate::Slot;

impl StorageHandle {
    /// Returns whether the calling thread is the one that writes the checkpoints.
    pub fn is_checkpoint_thread(&self) -> bool {
        (self.0.upgrade()).is_some_and(|shared| shared.thread_id == std::thread::current().id())
    }

    /// Requests a checkpoint that replaces the damaged copy of the row in `slot`.
    pub fn record_repair(&self, collection: CollectionId, slot: Slot) {
        if let Some(shared) = self.0.upgrade() {
            shared.repaired_slots.lock().push((collection, slot));
            shared.is_requested.store(true, Ordering::Relaxed);
        }
    }

    /// Verifies the first segment whose key is at least `first_key`, and returns the next key. The rows
    /// of a damaged one are written again from memory.
    pub fn scrub_segment(&self, first_key: usize) -> Option<usize> {
        let shared = self.0.upgrade()?;
        let storage = &mut *shared.lock_storage();
        let mut segments = storage.saved_state.segments.iter_mut();
        let (key, segment) = segments.find(|&(key, _)| key >= first_key)?;
        if let Err(error) = segment.verify(&storage.directory.path) {
            tracing::error!(%error, "scrubbing has found a damaged row file; writing it again");
            segment.is_damaged = true;
            shared.is_requested.store(true, Ordering::Relaxed);
        }
        Some(key + 1)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tidegate_core::command::{Operation, Upsert, Write};
    use tidegate_core::{CollectionSettings, Metric};

    use crate::Store;

    #[test]
    fn scrubbing_or_a_purge_makes_a_checkpoint_replace_a_damaged_segment() {
        let directory = tempfile::tempdir().unwrap();
        let open_store = || Store::open(directory.path(), Default::default()).unwrap();
        let ids = Vec::from_iter((0..5000).map(|id| id.to_string()));
        let upserts = ids
            .iter()
            .map(|id| Upsert::new(id, &[1.0; 64], "{}"))
            .collect();
        let (mut store, mut writer) = open_store();
        writer.apply_operation(Operation::from_settings(CollectionSettings::new(
            64,
            Metric::L2,
        )));
        writer.apply_operation(Operation::from_write(Write {
            upserts,
            ..Write::default()
        }));
        for (id, is_scrubbed) in [("0", true), ("1", false)] {
            let segment = writer.write_checkpoint(Vec::new()).unwrap().files[0].clone();
            let deletes = [id].into();
            writer.apply_operation(Operation::from_write(Write {
                deletes,
                ..Write::default()
            }));
            let timestamp = writer.write_checkpoint(Vec::new()).unwrap().timestamp;
            assert!(segment.path.exists());
            fs::write(&segment.path, vec![0xff; segment.size as usize]).unwrap();
            if is_scrubbed {
                store.storage.scrub_segment(0).unwrap();
            } else {
                store.purge_expired_rows(timestamp).unwrap_err();
            }
            writer.write_checkpoint(Vec::new()).unwrap();
            let expected = writer.compute_checksum();
            drop(writer);
            (store, writer) = open_store();
            assert_eq!(writer.compute_checksum(), expected);
        }
    }

    #[test]
    fn a_purge_neither_trusts_nor_keeps_a_block_with_a_flipped_bit() {
        let directory = tempfile::tempdir().unwrap();
        let (store, mut writer) = Store::open(directory.path(), Default::default()).unwrap();
        let settings = CollectionSettings::new(64, Metric::L2);
        writer.apply_operation(Operation::from_settings(settings));
        let mut damaged_path = None;
        let attributes = format!(r#"{{"text":"{}secret"}}"#, "x".repeat(64));
        for name in ["first", "second"] {
            let ids = Vec::from_iter((0..5000).map(|index| format!("{name}-{index}")));
            let mut upserts =
                Vec::from_iter(ids.iter().map(|id| Upsert::new(id, &[1.0; 64], "{}")));
            upserts[4999].attributes = &attributes;
            writer.apply_operation(Operation::from_write(Write {
                upserts: upserts.into_iter().collect(),
                ..Write::default()
            }));
            let checkpoint = writer.write_checkpoint(Vec::new()).unwrap();
            damaged_path.get_or_insert(checkpoint.files[0].path.clone());
        }
        writer.apply_operation(Operation::from_write(Write {
            deletes: ["first-4999", "second-4999"].into_iter().collect(),
            ..Write::default()
        }));
        let timestamp = writer.write_checkpoint(Vec::new()).unwrap().timestamp;
        // The length of the attributes precedes the id. It becomes 64 bytes shorter.
        let damaged_path = damaged_path.unwrap();
        let mut content = fs::read(&damaged_path).unwrap();
        let id_offset = memchr::memmem::find(&content, b"first-4999").unwrap();
        assert_ne!(content[id_offset - 4] & 0x40, 0);
        content[id_offset - 4] ^= 0x40;
        fs::write(&damaged_path, content).unwrap();
        let list_files_with_secret = || {
            let paths = fs::read_dir(directory.path()).unwrap();
            let paths = paths.map(|entry| entry.unwrap().path());
            Vec::from_iter(paths.filter(|path| {
                memchr::memmem::find(&fs::read(path).unwrap_or_default(), b"secret").is_some()
            }))
        };

        store.purge_expired_rows(timestamp).unwrap_err();
        assert_eq!(list_files_with_secret(), [damaged_path]);
        assert!(writer.is_checkpoint_due());
        writer.write_checkpoint(Vec::new()).unwrap();
        store.purge_expired_rows(timestamp).unwrap();
        assert_eq!(list_files_with_secret().len(), 0);
    }
}
