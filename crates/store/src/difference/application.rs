//! Applies a complete spool to the store, as a redo log.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::{fs, io};

use tidegate_core::Timestamp;

use super::spool::{
    LoadedFile, PLAN_FILE_NAME, Plan, SPOOL_FORMAT, SpoolFile, get_header_path, read_value,
};
use super::{Header, list_catalog_changes, take_record};
use crate::deduplication::RequestRecord;
use crate::file::{add_path, create_corruption_error, read_file};
use crate::{Checkpoint, Store, StoreError, StoreOptions, StoreWriter};

/// Holds the checkpoint of an empty store, whose installation clears the rows.
const EMPTY_STORE_DIRECTORY_NAME: &str = "empty";

type CheckpointResult = Result<Arc<Checkpoint>, StoreError>;

impl Header {
    /// Fails unless the difference applies to a complete store at `timestamp`.
    pub(super) fn check_base(&self, timestamp: Timestamp) -> io::Result<()> {
        if self.base == Timestamp::ZERO || self.base == timestamp {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "the difference has base {}, but the applied timestamp is {timestamp}",
            self.base
        )))
    }
}

impl StoreWriter {
    /// Declares that the store was opened from a checkpoint with an `incomplete_log_state`.
    pub fn mark_incomplete(&mut self) {
        self.get_store()
            .registry
            .set_complete_timestamp(Timestamp::MAX);
    }

    /// Applies and removes the spool in `directory`, and returns a checkpoint with the source's state
    /// and log state. If the store is incomplete, it continues an earlier call.
    ///
    /// The checkpoints until then have `incomplete_log_state`. `on_start` gets the source's timestamp
    /// and log state once the store is incomplete, before a row changes.
    ///
    /// # Errors
    ///
    /// If the store is still complete, it is unchanged. Otherwise the writer accepts no other change
    /// until a later call succeeds, which after [`StoreError::Corrupt`] none will.
    pub fn apply_spool(
        &mut self,
        directory: &Path,
        incomplete_log_state: &[u8],
        on_start: impl FnOnce(Timestamp, &[u8]),
    ) -> CheckpointResult {
        let _batch = self.get_store().running_batches.enter();
        let mut plan: Plan = read_value(&directory.join(PLAN_FILE_NAME))?;
        let header_path = get_header_path(directory, plan.header_id);
        let (header, requests) = Header::decode(&read_file(&header_path, SPOOL_FORMAT)?)
            .map_err(|error| create_corruption_error(&header_path, error))?;
        if self.get_store().is_complete() {
            header.check_base(self.state.timestamp)?;
            for path in plan.files.iter().map(|file| directory.join(&file.name)) {
                fs::metadata(&path).map_err(add_path(&path))?;
            }
            if header.base < self.state.timestamp {
                self.clear_state(directory, incomplete_log_state)?;
            }
            self.mark_incomplete();
        }
        on_start(header.timestamp, &header.log_state);
        let mut application = Application {
            writer: self,
            directory,
            incomplete_log_state,
            header,
            requests,
            loaded_files: Vec::new(),
            unreleased_files: Vec::new(),
            running_checkpoint: None,
        };
        application.resume(&mut plan.files)?;
        let result = application.apply_files(plan);
        // A checkpoint must not outlast a failure, because the next call relies on the current one.
        result.and(application.finish_checkpoint())?;
        let Header {
            checksum,
            log_state,
            ..
        } = application.header;
        let actual = self.compute_checksum();
        if actual != checksum {
            let cause = format!("it yields checksum {actual}, expected {checksum}");
            return Err(create_corruption_error(directory, cause).into());
        }
        let checkpoint = self.write_checkpoint(log_state)?;
        self.get_store()
            .registry
            .set_complete_timestamp(checkpoint.timestamp);
        // Subscribers learn from this empty batch that they can pin again.
        self.apply_resolved(checkpoint.timestamp, &[], 0)
            .expect("the applied timestamp is valid");
        if let Err(error) = fs::remove_dir_all(directory) {
            tracing::warn!(%error, ?directory, "cannot remove an applied spool");
        }
        Ok(checkpoint)
    }

    /// Replaces the state by an empty, incomplete one.
    fn clear_state(
        &mut self,
        directory: &Path,
        incomplete_log_state: &[u8],
    ) -> Result<(), StoreError> {
        let staging_directory = directory.join(EMPTY_STORE_DIRECTORY_NAME);
        if staging_directory.exists() {
            fs::remove_dir_all(&staging_directory)?;
        }
        let (_, mut empty) = Store::open(&staging_directory, StoreOptions::default())?;
        empty.write_checkpoint(incomplete_log_state.to_vec())?;
        drop(empty);
        let registry = Arc::clone(&self.get_store().registry);
        let on_installed = |_: &Checkpoint| registry.set_complete_timestamp(Timestamp::MAX);
        self.install_verified_checkpoint(&staging_directory, |_, _| Ok(()), on_installed)
            .map(drop)
    }
}

struct Application<'a> {
    writer: &'a mut StoreWriter,
    directory: &'a Path,
    incomplete_log_state: &'a [u8],
    header: Header,
    requests: Vec<RequestRecord>,
    /// The files with changes on both sides of the applied timestamp.
    loaded_files: Vec<LoadedFile>,
    /// The files that have been read, and that no checkpoint covers.
    unreleased_files: Vec<SpoolFile>,
    running_checkpoint: Option<mpsc::Receiver<CheckpointResult>>,
}

impl Application<'_> {
    /// Saves what an earlier call has applied, so that repeated failures do not fill the memory,
    /// and removes those of `files`.
    fn resume(&mut self, files: &mut Vec<SpoolFile>) -> Result<(), StoreError> {
        let applied = self.writer.state.timestamp;
        if !(self.header.base..=self.header.timestamp).contains(&applied) {
            let cause = format!("it does not cover the applied timestamp {applied}");
            return Err(create_corruption_error(self.directory, cause).into());
        }
        if applied > self.header.base {
            let applied_files = files.extract_if(.., |file| file.last_timestamp <= applied);
            self.unreleased_files.extend(applied_files);
            self.release_files();
            self.start_checkpoint();
        }
        self.finish_checkpoint()
    }

    /// Merges the files by timestamp. The changes of one timestamp form one batch, as in the log.
    fn apply_files(&mut self, plan: Plan) -> Result<(), StoreError> {
        let mut unsaved_bytes = 0;
        for file in plan.files {
            let timestamp = Timestamp(file.first_timestamp.0 - 1);
            if timestamp > self.writer.state.timestamp {
                self.apply_through(timestamp)?;
                let has_backlog = self.writer.get_store().check_checkpoint_backlog().is_err();
                if unsaved_bytes > plan.checkpoint_bytes || has_backlog {
                    self.finish_checkpoint()?;
                    self.start_checkpoint();
                    unsaved_bytes = 0;
                }
            }
            let loaded = file.load_changes(self.directory, self.writer.state.timestamp)?;
            unsaved_bytes += loaded.row_bytes;
            self.loaded_files.push(loaded);
            self.unreleased_files.push(file);
        }
        Ok(self.apply_through(self.header.timestamp)?)
    }

    /// Applies the loaded changes through `timestamp`. The first batch also applies the header.
    fn apply_through(&mut self, timestamp: Timestamp) -> io::Result<()> {
        let create_error = |error| create_corruption_error(self.directory, error);
        let (writer, header) = (&mut *self.writer, &self.header);
        let is_first_batch = writer.state.timestamp == header.base;
        let (mut changes, mut size_bytes) = (Vec::new(), 0);
        if is_first_batch {
            let get_rebuild_timestamp = |id| {
                let mut rebuilds = header.rebuild_timestamps.iter();
                rebuilds.find_map(|&(other, timestamp)| (other == id).then_some(timestamp))
            };
            let (receiver, collections) =
                (writer.get_store().pin_latest(), header.collections.clone());
            changes = list_catalog_changes(&receiver, collections, get_rebuild_timestamp);
        }
        for LoadedFile {
            content, records, ..
        } in &mut self.loaded_files
        {
            while let Some((_, offset)) = records.pop_front_if(|record| record.0 <= timestamp) {
                let (change, rest) = take_record(&content[offset..]).map_err(create_error)?;
                size_bytes += content.len() - offset - rest.len();
                changes.push(change);
            }
        }
        // The files of a resumed download overlap. The catalog's changes stay first.
        changes.sort_by_key(|change| change.timestamp);
        writer.reclaim_memory(false);
        let mut effects = writer
            .state
            .apply_resolved(timestamp, &changes)
            .map_err(create_error)?;
        if is_first_batch {
            let requests = std::mem::take(&mut self.requests);
            writer.state.apply_header(header, &requests, &mut effects);
        }
        writer.publish(effects, size_bytes);
        drop(changes);
        self.loaded_files.retain(|file| !file.records.is_empty());
        Ok(())
    }

    fn start_checkpoint(&mut self) {
        let (sender, receiver) = mpsc::channel();
        let on_done = move |result| drop(sender.send(result));
        self.writer
            .start_checkpoint(self.incomplete_log_state.to_vec(), on_done);
        self.running_checkpoint = Some(receiver);
    }

    /// Waits for the running checkpoint, if there is one.
    fn finish_checkpoint(&mut self) -> Result<(), StoreError> {
        if let Some(receiver) = self.running_checkpoint.take() {
            receiver.recv().unwrap_or(Err(StoreError::Cancelled))?;
            self.release_files();
        }
        Ok(())
    }

    /// Removes the files that the current checkpoint covers.
    fn release_files(&mut self) {
        let checkpoint = self.writer.get_store().get_checkpoint();
        let saved = checkpoint.map(|checkpoint| checkpoint.timestamp);
        let is_saved = |file: &mut SpoolFile| Some(file.last_timestamp) <= saved;
        for file in self.unreleased_files.extract_if(.., is_saved) {
            // The owner of the directory removes what remains.
            let _ = fs::remove_file(self.directory.join(file.name));
        }
    }
}
