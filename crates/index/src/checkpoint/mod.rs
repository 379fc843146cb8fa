//! Keeps the [image](crate::image) of each index in local files, so that a start indexes only the
//! rows that changed.
//!
//! An image is a header file and a directory of parts. A save writes its parts, replaces the header
//! atomically, and then removes the parts that the header does not list. Loading matches the
//! identity of each saved row against the row store, so losing any file costs only time.

pub(crate) mod checkpointer;
mod erasure;
pub(crate) mod header;
pub(crate) mod parts;
pub(crate) mod rebuilds;
mod schedule;

use std::collections::HashSet;
use std::mem::take;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;
use std::{fs, io};

use parking_lot::Mutex;
use rayon::ThreadPool;
use rustc_hash::FxHashMap;
use tidegate_core::{CollectionId, Timestamp};
use tidegate_scheduler::{can_finish_before_purge, run_disk_job};
use tidegate_store::file::{TEMPORARY_SUFFIX, create_directory, remove_large_file, sync_directory};
use tidegate_store::{Slot, Snapshot, TableView};

use self::erasure::Erasure;
use self::header::{BaseRecord, Header, open_file, write_header};
use self::parts::{ImageReader, ImageWriter};
use self::schedule::{MIN_SAVED_ROWS, SaveSchedule, is_base_due};
use crate::pipeline::tracked_index::DerivedIndex;
use crate::slot_set::SlotSet;

/// The extensions of the header files.
pub(crate) const VECTOR_EXTENSION: &str = "index";
pub(crate) const ATTRIBUTE_EXTENSION: &str = "attributes";
pub(crate) const TEXT_EXTENSION: &str = "text";

pub(crate) fn get_path(directory: &Path, id: CollectionId, extension: &str) -> PathBuf {
    directory.join(format!("{id}.{extension}"))
}

fn parse_collection_id(path: &Path) -> Option<CollectionId> {
    let number = path.file_stem()?.to_str()?.parse().ok()?;
    Some(CollectionId(Timestamp(number)))
}

fn is_index_file(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let name = name.strip_suffix(TEMPORARY_SUFFIX).unwrap_or(&name);
    let name = Path::new(name.strip_suffix(parts::DIRECTORY_SUFFIX).unwrap_or(name));
    let extensions = [
        VECTOR_EXTENSION,
        ATTRIBUTE_EXTENSION,
        TEXT_EXTENSION,
        rebuilds::EXTENSION,
    ];
    parse_collection_id(name).is_some()
        && extensions
            .iter()
            .any(|extension| name.extension() == Some(extension.as_ref()))
}

/// Returns the engine's entries of `directory`, which can be a link to one that has other files too.
fn list_index_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = match fs::read_dir(directory) {
        // An engine that started on a full disk has no directory.
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?,
    };
    let paths = entries.map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| is_index_file(path));
    Ok(paths)
}

/// Returns the size of the parts of all images in `directory`. It omits what a save removes meanwhile.
fn measure_part_bytes(directory: &Path) -> io::Result<u64> {
    let directories = list_index_files(directory)?
        .into_iter()
        .flat_map(fs::read_dir);
    let files = directories.flatten().flat_map(|entry| entry?.metadata());
    Ok(files.map(|metadata| metadata.len()).sum())
}

pub(crate) fn remove_all_files(directory: &Path) -> io::Result<()> {
    (list_index_files(directory)?.iter()).try_for_each(|path| remove_path(path))
}

/// Returns when the image with the header at `path` was saved, if that is readable.
pub(crate) fn read_timestamp(path: &Path) -> Option<Timestamp> {
    Some(open_file(path).ok()?.1.timestamp)
}

/// Returns when each vector index in `directory` was saved.
pub(crate) fn read_timestamps(directory: &Path) -> io::Result<FxHashMap<CollectionId, Timestamp>> {
    Ok(fs::read_dir(directory)?
        .filter_map(|entry| Some(entry.ok()?.path()))
        .filter(|path| path.extension() == Some(VECTOR_EXTENSION.as_ref()))
        .filter_map(|path| Some((parse_collection_id(&path)?, read_timestamp(&path)?)))
        .collect())
}

/// Why an index is asked to update its image.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SaveReason {
    /// The index is saved if it has changed enough.
    Interval,
    /// The index is saved if it has changed.
    Shutdown,
    /// No file may describe an expired row afterwards.
    Purge,
}

/// What [`ImageFiles::update`] works with.
struct SaveRequest<'a> {
    reason: SaveReason,
    collection: CollectionId,
    /// The rows in the index.
    row_count: u64,
    /// No row of the collection has expired after this timestamp.
    last_expiry_timestamp: Timestamp,
    /// The index reflects every `rebuild` request through this timestamp. `None` keeps that of the
    /// saved image.
    timestamp: Option<Timestamp>,
    /// Fails with [`io::ErrorKind::Interrupted`] once the index no longer follows the collection.
    pin_snapshot: &'a dyn Fn() -> io::Result<Snapshot>,
}

/// The files of one index, and how the index differs from them.
pub(crate) struct ImageFiles {
    pub header_path: PathBuf,
    /// Whether the index has yet to load the files, which a save must not replace until then.
    is_load_pending: AtomicBool,
    /// The rows that were inserted since the last save began, and their number.
    unsaved_rows: Mutex<(SlotSet, u64)>,
    /// Held during a save.
    saved: Mutex<SavedImage>,
}

#[derive(Default)]
struct SavedImage {
    /// Present if the next save may append to the files.
    header: Option<Header>,
    /// No row that the files describe had expired by this timestamp. `None` if that is not known.
    live_timestamp: Option<Timestamp>,
    /// See [`DerivedIndex::get_revision`].
    revision: usize,
    schedule: SaveSchedule,
}

impl ImageFiles {
    pub fn new(header_path: PathBuf, is_load_pending: bool) -> Self {
        Self {
            header_path,
            is_load_pending: is_load_pending.into(),
            unsaved_rows: Mutex::default(),
            saved: Mutex::default(),
        }
    }

    /// Notes rows that the index has inserted.
    pub fn record_insertion(&self, slots: &[Slot]) {
        let (unsaved_slots, count) = &mut *self.unsaved_rows.lock();
        unsaved_slots.insert_all(slots);
        *count += slots.len() as u64;
    }

    /// Makes the shutdown save the index, because a removal can have moved entries to another row.
    pub fn record_removal(&self) {
        let count = &mut self.unsaved_rows.lock().1;
        *count = (*count).max(1);
    }

    /// Fills the empty `index` with the saved rows that are visible in `table` and were committed
    /// through `start_timestamp`, and returns their slots.
    pub fn load(
        &self,
        index: &(impl DerivedIndex + ?Sized),
        table: TableView<'_>,
        start_timestamp: Timestamp,
        thread_pool: &ThreadPool,
    ) -> SlotSet {
        if !self.is_load_pending.load(Ordering::Acquire) {
            return SlotSet::default();
        }
        let (collection, start_time) = (table.get_collection(), Instant::now());
        let result = open_file(&self.header_path).and_then(|(_, mut header)| {
            if header.settings != collection.settings {
                return Err(io::Error::other("it has other settings"));
            }
            let reader = ImageReader {
                header: &header,
                header_path: &self.header_path,
                table,
                start_timestamp,
                has_removed_rows: header.legacy_slot_count.is_some().into(),
                lost_part_ids: Mutex::default(),
            };
            let slots = index.load(&reader, thread_pool)?;
            let has_removed_rows = reader.has_removed_rows.into_inner();
            let lost_part_ids = reader.lost_part_ids.into_inner();
            header.part_ids.retain(|id| !lost_part_ids.contains(id));
            let saved = &mut *self.saved.lock();
            saved.header = header.legacy_slot_count.is_none().then_some(header);
            saved.live_timestamp = (!has_removed_rows).then_some(table.get_timestamp());
            saved.revision = index.get_revision();
            Ok(slots)
        });
        self.is_load_pending.store(false, Ordering::Release);
        let (collection, index) = (&collection.name, index.get_name());
        match &result {
            Ok(slots) => {
                let (rows, duration) = (slots.count_slots(), start_time.elapsed());
                tracing::info!(%collection, index, rows, ?duration, "loaded a saved index");
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => {
                tracing::warn!(%collection, index, %error, "rebuilding the index: its checkpoint is unusable");
            }
        }
        result.unwrap_or_default()
    }

    /// Saves `index` if that is due, and returns whether it did. A purge removes an outdated image
    /// that it does not replace, and only that can fail.
    fn update(&self, index: &dyn DerivedIndex, request: &SaveRequest<'_>) -> io::Result<bool> {
        let is_load_pending = self.is_load_pending.load(Ordering::Acquire);
        let (saved, row_count) = (&mut *self.saved.lock(), request.row_count);
        let may_save = !is_load_pending && row_count >= MIN_SAVED_ROWS;
        let unsaved_count = self.unsaved_rows.lock().1;
        let is_outdated = saved.header.is_none() || index.get_revision() > saved.revision;
        let mut replaced_header = None;
        let is_due = match request.reason {
            SaveReason::Interval => {
                let schedule = &mut saved.schedule;
                let is_due =
                    schedule.is_save_due(unsaved_count, row_count, is_outdated, Instant::now());
                replaced_header = saved.header.take_if(|header| {
                    is_due
                        && is_base_due(header, row_count)
                        && can_finish_before_purge(header.size_bytes)
                });
                is_due
            }
            SaveReason::Shutdown => is_outdated || unsaved_count > 0,
            SaveReason::Purge => {
                saved
                    .header
                    .take_if(|header| may_save && is_base_due(header, row_count));
                // The index can hold an expired row for much longer, for the sake of its readers.
                if saved.live_timestamp < Some(request.last_expiry_timestamp)
                    && let Err(error) = self.erase_rows(index, request, saved)
                {
                    tracing::debug!(%error, "cannot purge single parts of a saved index");
                }
                saved.header.is_none() && self.header_path.exists()
            }
        };
        let mut attempt_save = || may_save && is_due && self.attempt_save(index, request, saved);
        // A first image and appended rows shorten the next start, so they are not paced.
        let is_saved = match replaced_header {
            Some(header) => run_disk_job(header.size_bytes, attempt_save),
            None => attempt_save(),
        };
        match (request.reason, &saved.header) {
            (SaveReason::Purge, None) => self.remove_files()?,
            (SaveReason::Purge, Some(header)) => self.retain_parts(&header.part_ids)?,
            _ => {}
        }
        Ok(is_saved)
    }

    /// Removes the expired rows from the parts that have any, or else takes the header from `saved`.
    fn erase_rows(
        &self,
        index: &dyn DerivedIndex,
        request: &SaveRequest<'_>,
        saved: &mut SavedImage,
    ) -> io::Result<()> {
        let Some(header) = saved.header.take() else {
            return Ok(());
        };
        let snapshot = (request.pin_snapshot)()?;
        let (timestamp, table) = (
            snapshot.get_timestamp(),
            snapshot.get_table(request.collection),
        );
        if table.is_some_and(|table| index.is_state_outdated(&header.index_state, table)) {
            return Ok(());
        }
        drop(snapshot);
        let erasure = Erasure {
            directory: &parts::get_directory(&self.header_path),
            collection: request.collection,
            pin_snapshot: request.pin_snapshot,
        };
        if let Some(header) = erasure.erase_rows(index, header)? {
            write_header(&self.header_path, &header)?;
            (saved.header, saved.live_timestamp) = (Some(header), Some(timestamp));
        }
        Ok(())
    }

    /// Appends to the image if `saved` has its header, and otherwise writes a base.
    fn attempt_save(
        &self,
        index: &dyn DerivedIndex,
        request: &SaveRequest<'_>,
        saved: &mut SavedImage,
    ) -> bool {
        let start_time = Instant::now();
        saved.revision = index.get_revision();
        let result = self.save(index, request, saved);
        saved.schedule.record_attempt(start_time, Instant::now());
        if let Err(error) = &result {
            if !matches!(
                error.kind(),
                io::ErrorKind::Interrupted | io::ErrorKind::Unsupported
            ) {
                tracing::warn!(%error, "could not save an index");
            }
            // The parts of this attempt may have filled the disk. A purge reports any that remain.
            let part_ids = open_file(&self.header_path).map(|(_, header)| header.part_ids);
            let _ = self.retain_parts(&part_ids.unwrap_or_default());
        }
        saved.header = result.ok();
        saved.header.is_some()
    }

    fn save(
        &self,
        index: &dyn DerivedIndex,
        request: &SaveRequest<'_>,
        saved: &mut SavedImage,
    ) -> io::Result<Header> {
        let header = saved.header.take();
        // The rows that are inserted from here on may be newer than the snapshot, and stay unsaved.
        let (unsaved_slots, _) = take(&mut *self.unsaved_rows.lock());
        let mut writer = ImageWriter {
            unsaved_slots: header.is_some().then_some(unsaved_slots),
            header: header.unwrap_or_default(),
            directory: parts::get_directory(&self.header_path),
            collection: request.collection,
            snapshot: (request.pin_snapshot)()?,
            pin_snapshot: request.pin_snapshot,
            renews_snapshot: false,
        };
        writer.header.settings = writer.get_table().get_collection().settings;
        writer.header.timestamp = match request.timestamp {
            Some(timestamp) => timestamp,
            None => open_file(&self.header_path)?.1.timestamp,
        };
        if !writer.directory.exists() {
            create_directory(&writer.directory)?;
        }
        let first_timestamp = writer.snapshot.get_timestamp();
        index.save(&mut writer)?;
        // The indexer can have substituted a row since the last pin.
        (request.pin_snapshot)()?;
        let mut header = writer.header;
        header.base.later_save_count += 1;
        if writer.unsaved_slots.is_none() {
            header.base = BaseRecord {
                size_bytes: header.size_bytes,
                row_count: request.row_count,
                later_save_count: 0,
            };
        }
        write_header(&self.header_path, &header)?;
        if writer.unsaved_slots.is_none() {
            self.retain_parts(&header.part_ids)?;
            saved.live_timestamp = Some(first_timestamp);
        }
        Ok(header)
    }

    /// Durably removes all files of parts but those of `part_ids`.
    fn retain_parts(&self, part_ids: &[u64]) -> io::Result<()> {
        let directory = parts::get_directory(&self.header_path);
        let names: HashSet<_> = part_ids
            .iter()
            .map(|&id| parts::format_file_name(id))
            .collect();
        let mut is_changed = false;
        for entry in fs::read_dir(&directory)? {
            let entry = entry?;
            if !names.contains(&*entry.file_name().to_string_lossy()) {
                remove_large_file(&entry.path())?;
                is_changed = true;
            }
        }
        if is_changed {
            sync_directory(&directory)?;
        }
        Ok(())
    }

    fn remove_files(&self) -> io::Result<()> {
        remove_path(&self.header_path)?;
        remove_path(&parts::get_directory(&self.header_path))
    }
}

/// Durably removes the file or the directory at `path`, if there is one.
fn remove_path(path: &Path) -> io::Result<()> {
    let result = match path.is_dir() {
        true => fs::remove_dir_all(path),
        false => fs::remove_file(path),
    };
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.and_then(|()| sync_directory(path.parent().unwrap_or(path))),
    }
}
