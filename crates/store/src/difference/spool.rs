//! The receiver's files, which outlast a failed attempt, a crash and a power loss.
//!
//! | File | Content |
//! |---|---|
//! | `ID-header` | The header with that [`HeaderId`] |
//! | `ID-page-N` | The result of comparing page N |
//! | `ID-deletes-N` | Deletes, which the pages name |
//! | `rows-N` | Fetched versions, in commit order. They are valid under any header that lists them. |
//! | `plan` | The files to apply, once nothing is missing |
//!
//! A file gets its name only once it is durable.

use std::collections::VecDeque;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::{fs, io, mem};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidegate_core::Timestamp;

use super::{
    Cursor, Header, HeaderId, ListedVersion, Page, PageDifference, SourceState, VersionBatch,
    VersionId, append_record, read_records, read_versions, take_record,
};
use crate::file::{
    FileFormat, FileWriter, TEMPORARY_SUFFIX, add_path, create_corruption_error, create_directory,
    read_file,
};
use crate::{Effect, ResolvedChange, Snapshot, Store};

pub(super) const SPOOL_FORMAT: FileFormat = FileFormat {
    magic: *b"TGSPOOLF",
    version: 1,
};
pub(super) const PLAN_FILE_NAME: &str = "plan";
const ROWS_PREFIX: &str = "rows-";
/// The largest size of a [`VersionBatch`] and of a file, apart from one row.
const MAX_BATCH_BYTES: u64 = 1 << 20;
/// A small difference still has this many batches, so that several peers can serve it.
const MIN_BATCH_COUNT: u64 = 16;
/// The most bytes of rows that are applied between two checkpoints. Until then they are on the heap.
const MAX_CHECKPOINT_BYTES: u64 = 128 << 20;
/// A small difference still has this many checkpoints, because the rows of each are on the disk twice.
const MIN_CHECKPOINT_COUNT: u64 = 4;

/// A file of encoded [`ResolvedChange`]s in timestamp order.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SpoolFile {
    pub name: String,
    pub first_timestamp: Timestamp,
    pub last_timestamp: Timestamp,
    /// The ascending indexes of the records that the header does not list.
    pub obsolete_indexes: Vec<usize>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Plan {
    pub header_id: HeaderId,
    pub checkpoint_bytes: u64,
    /// Ordered by their first timestamp.
    pub files: Vec<SpoolFile>,
}

/// Collects the difference to one header. Its methods block, and after an error it must be opened again.
pub struct Spool {
    directory: PathBuf,
    header_id: HeaderId,
    header: Header,
    cursor: Option<Cursor>,
    page_count: usize,
    is_listing_finished: bool,
    checksum_sum: u64,
    missing_versions: VecDeque<ListedVersion>,
    /// Also counts the versions of the batches that have been taken.
    missing_count: usize,
    files: Vec<SpoolFile>,
    received_bytes: u64,
    total_bytes: u64,
}

pub(super) fn get_header_path(directory: &Path, header_id: HeaderId) -> PathBuf {
    directory.join(format!("{header_id}-header"))
}

/// The pages stay cached, because the file is usually applied soon.
fn write_content(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut writer = FileWriter::create(path, SPOOL_FORMAT)?;
    writer.retain_cache();
    writer.write_all(content)?;
    writer.commit().map(drop)
}

fn write_value(path: &Path, value: &impl Serialize) -> io::Result<()> {
    write_content(path, &postcard::to_stdvec(value).map_err(io::Error::other)?)
}

pub(super) fn read_value<T: DeserializeOwned>(path: &Path) -> io::Result<T> {
    let content = read_file(path, SPOOL_FORMAT)?;
    postcard::from_bytes(&content).map_err(|error| create_corruption_error(path, error))
}

fn list_file_names(directory: &Path) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(directory).map_err(add_path(directory))? {
        let entry = entry?;
        if entry.file_type()?.is_file() {
            names.push(entry.file_name().to_string_lossy().into_owned());
        }
    }
    names.sort();
    Ok(names)
}

impl Spool {
    /// Starts the difference to the encoded `header` in `directory`. Of the files there, it keeps
    /// only the fetched rows.
    pub fn create(directory: &Path, header: &[u8]) -> io::Result<Self> {
        create_directory(directory)?;
        for name in list_file_names(directory)? {
            if !name.starts_with(ROWS_PREFIX) {
                fs::remove_file(directory.join(name))?;
            }
        }
        let header_id = HeaderId::from_header(header);
        write_content(&get_header_path(directory, header_id), header)?;
        Self::open(directory, header_id)
    }

    /// Continues the difference to the header `header_id` after its last intact page.
    pub fn open(directory: &Path, header_id: HeaderId) -> io::Result<Self> {
        let mut spool = Self {
            directory: directory.to_owned(),
            header_id,
            header: read_value(&get_header_path(directory, header_id))?,
            cursor: Some(Cursor::default()),
            page_count: 0,
            is_listing_finished: false,
            checksum_sum: 0,
            missing_versions: VecDeque::new(),
            missing_count: 0,
            files: Vec::new(),
            received_bytes: 0,
            total_bytes: 0,
        };
        let is_intact =
            |file: &SpoolFile| read_file(&directory.join(&file.name), SPOOL_FORMAT).is_ok();
        while let Ok((difference, files)) = read_value::<(_, Vec<_>)>(&spool.get_page_path())
            && files.iter().all(is_intact)
        {
            spool.record_page(difference, files);
        }
        Ok(spool)
    }

    /// Writes the complete spool from `receiver` to a `source` in this process.
    pub fn write_difference(
        directory: &Path,
        source: &SourceState,
        receiver: &Store,
    ) -> io::Result<()> {
        const PAGE_ROW_COUNT: usize = 32_768;
        let mut spool = Self::create(
            directory,
            &source.encode_header().map_err(io::Error::other)?,
        )?;
        while let Some(cursor) = spool.cursor {
            spool.add_page(
                receiver,
                &Page::list_rows(&source.snapshot, source.base, cursor, PAGE_ROW_COUNT),
            )?;
        }
        if !spool.finish_listing(receiver)? {
            return Err(io::Error::other(
                "the receiver lacks rows from before its base",
            ));
        }
        while let Some(mut batch) = spool.take_batch() {
            let rows = read_versions(&source.snapshot, &batch.list_missing_versions());
            batch.add_rows(&rows).map_err(io::Error::other)?;
            if !batch.list_missing_versions().is_empty() {
                return Err(io::Error::other(
                    "a row of the source does not match its id",
                ));
            }
            Self::save_batch(directory, &mut batch)?;
            spool.return_batch(batch);
        }
        spool.write_plan(receiver)
    }

    /// Returns the timestamp through which the receiver keeps its own rows.
    pub fn get_base(&self) -> Timestamp {
        self.header.base
    }

    /// Returns the bytes that the source passed when it pinned its state.
    pub fn get_log_state(&self) -> &[u8] {
        &self.header.log_state
    }

    /// Returns the start of the next page, or `None` if all pages have been added.
    pub fn get_cursor(&self) -> Option<Cursor> {
        self.cursor
    }

    /// Returns the size of the fetched rows, and that of all listed rows that differ.
    pub fn get_received_and_total_bytes(&self) -> (u64, u64) {
        (self.received_bytes, self.total_bytes)
    }

    /// Returns the free disk space that fetching and applying the rest of the listed rows need.
    pub fn estimate_needed_disk_bytes(&self) -> u64 {
        self.total_bytes - self.received_bytes + self.get_checkpoint_bytes()
    }

    fn get_checkpoint_bytes(&self) -> u64 {
        MAX_CHECKPOINT_BYTES.min(self.total_bytes / MIN_CHECKPOINT_COUNT)
    }

    fn get_page_path(&self) -> PathBuf {
        let name = format!("{}-page-{}", self.header_id, self.page_count);
        self.directory.join(name)
    }

    fn record_page(&mut self, difference: PageDifference, delete_files: Vec<SpoolFile>) {
        let versions = difference.missing_versions;
        self.total_bytes += versions
            .iter()
            .map(|version| u64::from(version.size_bytes))
            .sum::<u64>();
        self.missing_count += versions.len();
        self.missing_versions.extend(versions);
        self.checksum_sum = self.checksum_sum.wrapping_add(difference.checksum_sum);
        self.files.extend(delete_files);
        self.cursor = difference.next;
        self.page_count += 1;
    }

    /// Returns the rows of `store` that the difference builds on, which the base zero has none of.
    fn pin_base(&self, store: &Store) -> io::Result<Option<Snapshot>> {
        let snapshot = store.pin_latest();
        self.header.check_base(snapshot.get_timestamp())?;
        Ok((self.header.base > Timestamp::ZERO).then_some(snapshot))
    }

    /// Compares the `page` at [`get_cursor`](Self::get_cursor) with `store`, and saves the result.
    pub fn add_page(&mut self, store: &Store, page: &Page) -> io::Result<()> {
        let (mut files, mut deletes) = (Vec::new(), Vec::new());
        // Each file of deletes takes one of the first timestamps, and so forms a batch.
        let get_timestamp = |files: &[SpoolFile]| {
            let offset = (self.files.len() + files.len()) as u64;
            Timestamp(self.header.base.next().0 + offset).min(self.header.timestamp)
        };
        let write_deletes = |files: &mut Vec<SpoolFile>, deletes: Vec<u8>| {
            let name = format!(
                "{}-deletes-{}",
                self.header_id,
                self.files.len() + files.len()
            );
            write_content(&self.directory.join(&name), &deletes)?;
            files.push(SpoolFile {
                name,
                first_timestamp: get_timestamp(files),
                last_timestamp: get_timestamp(files),
                obsolete_indexes: Vec::new(),
            });
            io::Result::Ok(())
        };
        let difference = page.compare_rows(self.pin_base(store)?.as_ref(), |collection, id| {
            let change = ResolvedChange {
                timestamp: get_timestamp(&files),
                collection,
                effect: Effect::Delete(id),
            };
            append_record(&mut deletes, &change);
            if deletes.len() as u64 >= MAX_BATCH_BYTES {
                write_deletes(&mut files, mem::take(&mut deletes))?;
            }
            Ok(())
        })?;
        if !deletes.is_empty() {
            write_deletes(&mut files, deletes)?;
        }
        write_value(&self.get_page_path(), &(&difference, &files))?;
        self.record_page(difference, files);
        Ok(())
    }

    /// Ends the listing, and finds the missing versions that earlier attempts have fetched. Returns
    /// false if the difference would not give `store` the source's checksum.
    pub fn finish_listing(&mut self, store: &Store) -> io::Result<bool> {
        let snapshot = self.pin_base(store)?;
        if self.is_listing_finished {
            return Ok(true);
        }
        let has_other_settings = self.header.collections.iter().any(|collection| {
            let table = snapshot
                .as_ref()
                .and_then(|own| own.get_table(collection.id));
            table.is_some_and(|table| table.get_collection().settings != collection.settings)
        });
        if has_other_settings || self.checksum_sum != self.header.checksum.rows {
            return Ok(false);
        }
        self.missing_versions.make_contiguous().sort_unstable();
        let mut is_fetched = vec![false; self.missing_versions.len()];
        for name in list_file_names(&self.directory)? {
            if name.starts_with(ROWS_PREFIX) {
                match self.match_fetched_rows(&name, &mut is_fetched) {
                    Some(file) => self.files.push(file),
                    None => fs::remove_file(self.directory.join(name))?,
                }
            }
        }
        let mut is_fetched = is_fetched.into_iter();
        self.missing_versions
            .retain(|_| is_fetched.next() == Some(false));
        self.missing_count = self.missing_versions.len();
        self.is_listing_finished = true;
        Ok(true)
    }

    /// Marks the missing versions that the file `name` has. Returns `None` if it is damaged or has none.
    fn match_fetched_rows(&mut self, name: &str, is_fetched: &mut [bool]) -> Option<SpoolFile> {
        if name.ends_with(TEMPORARY_SUFFIX) {
            // It can be complete without being durable.
            return None;
        }
        let content = read_file(&self.directory.join(name), SPOOL_FORMAT).ok()?;
        let (mut ids, mut timestamps, mut obsolete_indexes) = (Vec::new(), Vec::new(), Vec::new());
        read_records(&content, |change| ids.push(VersionId::from_change(&change))).ok()?;
        let versions = &self.missing_versions;
        for (record_index, id) in ids.into_iter().enumerate() {
            match versions.binary_search_by_key(&id, |version| Some(version.id)) {
                Ok(index) if !mem::replace(&mut is_fetched[index], true) => {
                    timestamps.push(versions[index].id.timestamp);
                    self.received_bytes += u64::from(versions[index].size_bytes);
                }
                _ => obsolete_indexes.push(record_index),
            }
        }
        Some(SpoolFile {
            name: name.to_owned(),
            first_timestamp: *timestamps.first()?,
            last_timestamp: *timestamps.last()?,
            obsolete_indexes,
        })
    }

    /// Takes the next missing versions, which must come back through [`return_batch`](Self::return_batch).
    pub fn take_batch(&mut self) -> Option<VersionBatch> {
        let (mut versions, mut size_bytes) = (Vec::new(), 0);
        let batch_bytes = MAX_BATCH_BYTES.min(self.total_bytes.div_ceil(MIN_BATCH_COUNT));
        while size_bytes < batch_bytes
            && let Some(version) = self.missing_versions.pop_front()
        {
            size_bytes += u64::from(version.size_bytes) + size_of::<VersionId>() as u64;
            versions.push((version, None));
        }
        versions.sort_unstable();
        (!versions.is_empty()).then_some(VersionBatch {
            versions,
            file: None,
        })
    }

    /// Writes the versions of `batch` that have arrived to the spool in `directory`. Calls for
    /// different batches may run concurrently.
    pub fn save_batch(directory: &Path, batch: &mut VersionBatch) -> io::Result<()> {
        let (mut content, mut timestamps) = (Vec::new(), Vec::new());
        for (version, record) in &batch.versions {
            if let Some(record) = record {
                content.extend_from_slice(record);
                timestamps.push(version.id.timestamp);
            }
        }
        if let Some((&first_timestamp, &last_timestamp)) = timestamps.first().zip(timestamps.last())
        {
            let name = format!("{ROWS_PREFIX}{:016x}", rand::random::<u64>());
            write_content(&directory.join(&name), &content)?;
            batch.file = Some(SpoolFile {
                name,
                first_timestamp,
                last_timestamp,
                obsolete_indexes: Vec::new(),
            });
        }
        Ok(())
    }

    /// Records the saved versions of `batch`. The others are missing again.
    pub fn return_batch(&mut self, batch: VersionBatch) {
        for (version, record) in batch.versions.into_iter().rev() {
            if batch.file.is_some() && record.is_some() {
                self.received_bytes += u64::from(version.size_bytes);
                self.missing_count -= 1;
            } else {
                self.missing_versions.push_front(version);
            }
        }
        self.files.extend(batch.file);
    }

    /// Prepares the complete spool for [`apply_spool`](crate::StoreWriter::apply_spool).
    pub fn write_plan(&mut self, store: &Store) -> io::Result<()> {
        assert!(
            self.is_listing_finished && self.missing_count == 0,
            "the spool lacks pages or versions"
        );
        self.header.check_base(store.get_applied_timestamp())?;
        self.missing_versions.shrink_to_fit();
        self.files.sort_by_key(|file| file.first_timestamp);
        let plan = Plan {
            header_id: self.header_id,
            checkpoint_bytes: self.get_checkpoint_bytes(),
            files: self.files.clone(),
        };
        write_value(&self.directory.join(PLAN_FILE_NAME), &plan)
    }
}

/// A spool file in memory.
pub(super) struct LoadedFile {
    pub content: Vec<u8>,
    /// The timestamp and offset of each change that is yet to be applied.
    pub records: VecDeque<(Timestamp, usize)>,
    /// The size of the rows that those insert.
    pub row_bytes: u64,
}

impl SpoolFile {
    /// Reads the listed changes after `applied`.
    pub(super) fn load_changes(
        &self,
        directory: &Path,
        applied: Timestamp,
    ) -> io::Result<LoadedFile> {
        let path = directory.join(&self.name);
        let content = read_file(&path, SPOOL_FORMAT)?;
        let (mut records, mut offset, mut index, mut row_bytes) = (VecDeque::new(), 0, 0, 0);
        while offset < content.len() {
            let (change, rest) = take_record::<ResolvedChange<'_>>(&content[offset..])
                .map_err(|error| create_corruption_error(&path, error))?;
            if change.timestamp > applied && self.obsolete_indexes.binary_search(&index).is_err() {
                records.push_back((change.timestamp, offset));
                if let Effect::Upsert(row) = change.effect {
                    row_bytes += row.get_size_bytes() as u64;
                }
            }
            (offset, index) = (content.len() - rest.len(), index + 1);
        }
        Ok(LoadedFile {
            content,
            records,
            row_bytes,
        })
    }
}
