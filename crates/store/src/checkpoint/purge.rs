//! Removes deleted and overwritten rows from the store's files.

use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;
use tidegate_core::{CollectionId, Timestamp};
use tidegate_scheduler::{run_disk_job, yield_cpu, yield_disk};

use super::erasure::{Erasure, finish_erasure};
use super::manifest::{BlockRecord, Manifest, SegmentRecord};
use super::{Checkpoint, Shared, Storage};
use crate::state::is_staged_part;
use crate::{Store, has_external_vectors};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The pages of record files that are erased while checkpoints wait.
const ERASURE_STEP_PAGE_COUNT: usize = 8192;

/// The readers' access to the files, which ends when the writer is dropped.
#[derive(Default)]
pub(crate) struct StorageHandle(pub(super) Weak<Shared>);

impl StorageHandle {
    /// Like [`poll_until_timeout`], but fails once the writer is dropped.
    fn wait_for<T>(
        &self,
        cause: &str,
        mut poll: impl FnMut(Arc<Shared>) -> Option<T>,
    ) -> io::Result<T> {
        poll_until_timeout(cause, || match self.0.upgrade() {
            Some(shared) => poll(shared).map(Ok),
            None => Some(Err(io::Error::other("the row store is closed"))),
        })?
    }
}

/// Calls `poll` until it returns a value. `cause` says why it might not.
fn poll_until_timeout<T>(cause: &str, mut poll: impl FnMut() -> Option<T>) -> io::Result<T> {
    let deadline = Instant::now() + Store::PURGE_WAIT_TIMEOUT;
    while Instant::now() < deadline {
        match poll() {
            Some(value) => return Ok(value),
            None => std::thread::sleep(POLL_INTERVAL),
        }
    }
    let message = format!("timeout after {:?}: {cause}", Store::PURGE_WAIT_TIMEOUT);
    Err(io::Error::new(io::ErrorKind::TimedOut, message))
}

fn has_dead_rows(block: &BlockRecord) -> bool {
    block.count_live_rows() < block.row_count as usize
}

impl Store {
    /// How long a purge waits for each of its preconditions. It outlasts a finished transfer's lease.
    pub const PURGE_WAIT_TIMEOUT: Duration = Duration::from_secs(45);

    /// Makes [`is_checkpoint_due`](crate::StoreWriter::is_checkpoint_due) true until one starts.
    pub fn request_checkpoint(&self) {
        if let Some(shared) = self.storage.0.upgrade() {
            shared.is_requested.store(true, Ordering::Relaxed);
            shared.end_pacing();
        }
    }

    /// Declares the free space of the disk while that is scarce. Checkpoints then compact as much as
    /// fits into it.
    pub fn set_scarce_disk_bytes(&self, free_bytes: Option<u64>) {
        if let Some(shared) = self.storage.0.upgrade() {
            *shared.scarce_disk_bytes.lock() = free_bytes;
        }
    }

    /// Removes from the files every row version that expired at or before `timestamp`, and the parts
    /// that were staged by then, which can hold the same rows. It blocks.
    ///
    /// The writer must write a checkpoint when one is due.
    pub fn purge_expired_rows(&self, timestamp: Timestamp) -> io::Result<()> {
        if self.get_directory().is_none() {
            // The caller's saved indexes can be purged only after the deletes are applied.
            let poll = || (self.get_applied_timestamp() >= timestamp).then_some(());
            return poll_until_timeout("the deletes have not been applied", poll);
        }
        let is_old_part = |key: &str, stored_at| is_staged_part(key) && stored_at <= timestamp;
        let metadata = self.erase_expired_rows(timestamp)?.metadata;
        if metadata
            .into_iter()
            .any(|record| is_old_part(&record.key, record.timestamp))
        {
            let removed_at = self.storage.wait_for("a staged write has not ended", |_| {
                let snapshot = self.pin_latest();
                let has_old_part = snapshot
                    .list_metadata()
                    .any(|(key, part)| is_old_part(key, part.timestamp));
                (!has_old_part).then(|| snapshot.get_timestamp())
            })?;
            self.erase_expired_rows(removed_at)?;
        }
        Ok(())
    }

    /// Requests a checkpoint that covers `timestamp`, and returns it.
    pub(crate) fn wait_for_checkpoint(&self, timestamp: Timestamp) -> io::Result<Arc<Checkpoint>> {
        self.storage.wait_for("no row checkpoint was written", |_| {
            let checkpoint = self.get_checkpoint();
            let checkpoint = checkpoint.filter(|checkpoint| checkpoint.timestamp >= timestamp);
            if checkpoint.is_none() && self.get_applied_timestamp() >= timestamp {
                self.request_checkpoint();
            }
            checkpoint
        })
    }

    /// Erases the dead rows of a checkpoint that covers `timestamp`, and returns its manifest.
    fn erase_expired_rows(&self, timestamp: Timestamp) -> io::Result<Manifest> {
        let checkpoint = self.wait_for_checkpoint(timestamp)?;
        let manifest = Manifest::read(checkpoint.get_manifest_path())?;
        drop(checkpoint);
        let record_bytes = self.run_erasure_step(|storage| {
            storage.release_extents(&self.registry);
            Ok(storage.saved_state.records.get_unerased_bytes())
        })?;
        let segments = manifest
            .segments
            .iter()
            .filter(|segment| segment.blocks.iter().any(has_dead_rows));
        let segment_bytes: u64 = segments
            .map(|segment| segment.file.summary.size_bytes)
            .sum();
        run_disk_job(segment_bytes + record_bytes, || {
            self.erase_checkpoint(manifest)
        })
    }

    fn erase_checkpoint(&self, manifest: Manifest) -> io::Result<Manifest> {
        // A record can be retired with a later expiry than its own, up to its checkpoint's timestamp.
        let timestamp = manifest.timestamp;
        let pinned = self.find_pinned_collections(&manifest);
        let mut damage = None;
        self.erase_segments(&manifest, &pinned, &mut damage)?;
        let has_pinned_records = self.erase_records(timestamp)?;
        if !pinned.is_empty() || has_pinned_records {
            let cause = "a backup, an export or an index still reads deleted rows";
            let mut pinned = pinned;
            let released = self.storage.wait_for(cause, |shared| {
                self.retain_pinned(&mut pinned, manifest.timestamp);
                let has_pinned_records = shared.lock_storage().release_records(self, timestamp);
                (pinned.is_empty() && !has_pinned_records).then_some(())
            });
            self.erase_segments(&manifest, &pinned, &mut damage)?;
            self.erase_records(timestamp)?;
            released?;
        }
        damage.map_or(Ok(manifest), Err)
    }

    /// Returns the collections with dead rows in `manifest` that a reader may still get from the
    /// segments. Only long vectors in the legacy format are read from there.
    fn find_pinned_collections(&self, manifest: &Manifest) -> HashSet<CollectionId> {
        let mut collections: HashSet<_> = manifest
            .segments
            .iter()
            .flat_map(|segment| &segment.blocks)
            .filter(|block| has_dead_rows(block))
            .filter(|block| !block.has_vector_records)
            .map(|block| block.collection)
            .collect();
        for collection in &manifest.collections {
            if !has_external_vectors(collection.settings.dimension) {
                collections.remove(&collection.id);
            }
        }
        self.retain_pinned(&mut collections, manifest.timestamp);
        collections
    }

    /// Keeps the `collections` in which a reader may reach a version that expired by `timestamp`.
    fn retain_pinned(&self, collections: &mut HashSet<CollectionId>, timestamp: Timestamp) {
        if let Some(shared) = self.storage.0.upgrade() {
            // A subscriber releases timestamps only as far as rows have expired.
            let last_expiry = Timestamp(shared.last_expiry_timestamp.load(Ordering::Acquire));
            let protection = self.registry.get_protection();
            collections
                .retain(|&id| protection.get_oldest_timestamp(id) < timestamp.min(last_expiry));
        }
    }

    /// Erases the dead rows of `manifest` outside the `pinned` collections, and removes obsolete files.
    /// It skips a damaged segment, sets `damage`, and requests the checkpoint that replaces it.
    fn erase_segments(
        &self,
        manifest: &Manifest,
        pinned: &HashSet<CollectionId>,
        damage: &mut Option<io::Error>,
    ) -> io::Result<()> {
        let vector_bytes = manifest
            .collections
            .iter()
            .map(|collection| (collection.id, collection.settings.get_vector_bytes()))
            .collect();
        for record in &manifest.segments {
            let erase_rows =
                |storage: &mut Storage| storage.erase_dead_rows(record, &vector_bytes, pinned);
            match self.run_erasure_step(erase_rows)? {
                SegmentErasure::Done { size_bytes } => yield_disk(size_bytes),
                SegmentErasure::Damaged(error) => {
                    self.request_checkpoint();
                    let message =
                        format!("{error}; it is being written again, so repeat the purge");
                    *damage = Some(io::Error::new(error.kind(), message));
                }
            }
        }
        self.run_erasure_step(Storage::remove_unused_space)
    }

    /// Erases the free space of the record files. Returns whether readers keep records of versions
    /// that expired by `timestamp`.
    fn erase_records(&self, timestamp: Timestamp) -> io::Result<bool> {
        let has_pinned_records =
            self.run_erasure_step(|storage| Ok(storage.release_records(self, timestamp)))?;
        let mut next_page = Some(0);
        while let Some(page) = next_page {
            let erased_bytes;
            (next_page, erased_bytes) = self.run_erasure_step(|storage| {
                let records = &mut storage.saved_state.records;
                let unerased_bytes = records.get_unerased_bytes();
                let next_page = records.erase_free_space(
                    &storage.directory.path,
                    page,
                    ERASURE_STEP_PAGE_COUNT,
                )?;
                Ok((next_page, unerased_bytes - records.get_unerased_bytes()))
            })?;
            yield_disk(erased_bytes);
        }
        Ok(has_pinned_records)
    }

    /// Calls `run_step` once no transfer reads the files. Checkpoints continue between two steps.
    fn run_erasure_step<T>(
        &self,
        run_step: impl Fn(&mut Storage) -> io::Result<T>,
    ) -> io::Result<T> {
        yield_cpu();
        self.storage
            .wait_for("a peer is downloading the row checkpoint", |shared| {
                let mut storage = shared.lock_storage();
                if storage.directory.is_any_checkpoint_held() {
                    return None;
                }
                let result =
                    finish_erasure(&storage.directory.path).and_then(|()| run_step(&mut storage));
                MutexGuard::unlock_fair(storage);
                Some(result)
            })?
    }
}

enum SegmentErasure {
    /// With the size of the changed blocks.
    Done { size_bytes: u64 },
    /// Nothing was erased.
    Damaged(io::Error),
}

impl Storage {
    /// Frees retired extents. Returns whether some may still hold a version that expired by `timestamp`.
    fn release_records(&mut self, store: &Store, timestamp: Timestamp) -> bool {
        self.release_extents(&store.registry);
        self.saved_state
            .records
            .retirements
            .has_versions_expired_by(timestamp)
    }

    fn erase_dead_rows(
        &mut self,
        record: &SegmentRecord,
        vector_bytes: &HashMap<CollectionId, usize>,
        pinned: &HashSet<CollectionId>,
    ) -> io::Result<SegmentErasure> {
        let mut segments = self
            .saved_state
            .segments
            .iter_mut()
            .map(|(_, segment)| segment);
        let Some(segment) = segments.find(|segment| segment.file.id == record.file.id) else {
            return Ok(SegmentErasure::Done { size_bytes: 0 });
        };
        let dead_row_counts: Vec<_> = (segment.blocks.iter().zip(&record.blocks).enumerate())
            .filter(|(_, (block, _))| !pinned.contains(&block.collection))
            .map(|(index, (block, record))| (index, block.slots.len() - record.count_live_rows()))
            .filter(|&(index, count)| count > segment.blocks[index].erased_row_count)
            .collect();
        if dead_row_counts.is_empty() {
            return Ok(SegmentErasure::Done { size_bytes: 0 });
        }
        let mut erasure = Erasure::open(&self.directory.path, record.file.id)?;
        let result = dead_row_counts.iter().try_for_each(|&(index, _)| {
            erasure.verify_block(&segment.blocks, index)?;
            let block = &segment.blocks[index];
            let vector_bytes = vector_bytes.get(&block.collection).copied();
            erasure.add_block(block, &record.blocks[index], vector_bytes)
        });
        if let Err(error) = result {
            segment.is_damaged = true;
            return Ok(SegmentErasure::Damaged(error));
        }
        erasure.commit()?;
        let mut size_bytes = 0;
        for (index, dead_row_count) in dead_row_counts {
            size_bytes += segment.blocks[index].size_bytes as u64;
            segment.blocks[index].erased_row_count = dead_row_count;
        }
        Ok(SegmentErasure::Done { size_bytes })
    }
}
