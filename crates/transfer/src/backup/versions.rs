//! Proves that a backup already has the rows that its next segment or increment leaves out.
//!
//! A node selects those rows by their commit timestamps. After its history has been undone, as by a
//! return to older directories, they can include versions that the backup has replaced or never had.

use std::collections::BTreeMap;
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use tempfile::SpooledTempFile;
use tidegate_core::validation::quote;
use tidegate_proto::{DumpHeader, DumpResponse, VERSION_FINGERPRINT_BYTES, VersionListing};

use super::BackupInput;
use crate::dump::{Dump, copy_messages};
use crate::dump_message::DumpValidator;
use crate::progress::create_progress_bar;

/// A larger list moves to a temporary file.
const MAX_MEMORY_BYTES: usize = 64 << 20;
const FINGERPRINTS_PER_MESSAGE: u64 = 1 << 17;

type Fingerprint = [u8; VERSION_FINGERPRINT_BYTES];

/// The fingerprints of all rows of one dump, by collection and then by row key.
pub(super) struct VersionList {
    pub header: DumpHeader,
    file: SpooledTempFile,
    missing_bytes: u64,
}

fn compute_size_bytes(row_count: u64) -> u64 {
    row_count * VERSION_FINGERPRINT_BYTES as u64
}

impl VersionList {
    fn new(header: DumpHeader) -> Self {
        let row_counts = header
            .collections
            .iter()
            .map(|collection| collection.row_count);
        Self {
            missing_bytes: compute_size_bytes(row_counts.sum()),
            file: SpooledTempFile::new(MAX_MEMORY_BYTES),
            header,
        }
    }

    fn append_listing(&mut self, listing: &VersionListing) -> Result<()> {
        self.missing_bytes = self
            .missing_bytes
            .checked_sub(listing.fingerprints.len() as u64)
            .context("more row versions are listed than announced")?;
        self.file
            .write_all(&listing.fingerprints)
            .context("cannot store the row versions in a temporary file; set TMPDIR")
    }

    /// Verifies the backup `input`, and returns the list of its last segment.
    pub fn read_from_backup(input: BackupInput) -> Result<Self> {
        let mut reader = input.read_header()?;
        let outdated_message = format!(
            "{} is from a release that lists no row versions; take a full backup",
            reader.name.display()
        );
        ensure!(reader.header.has_versions, outdated_message);
        let mut list = Self::new(reader.header.clone());
        copy_messages(
            create_progress_bar(Some(
                DumpValidator::new(&list.header).count_remaining_rows(),
            )),
            || reader.read_message(),
            |message| {
                if let Some(header) = message.outline.header {
                    list = Self::new(header);
                }
                let listing = message.outline.versions;
                listing.map_or(Ok(()), |listing| list.append_listing(&listing))
            },
        )?;
        ensure!(list.missing_bytes == 0, outdated_message);
        Ok(list)
    }

    /// Receives the list that starts `dump`. Fails unless `earlier` has each row that it leaves out.
    pub fn receive_from_dump(dump: &mut Dump<'_>, earlier: &mut Self) -> Result<Self> {
        let (mut list, mut ranges) = (Self::new(dump.header.clone()), earlier.compute_ranges());
        while list.missing_bytes > 0 {
            let outline = dump.receive_message()?.map(|message| message.outline);
            let (index, listing) = outline
                .and_then(|outline| Some((outline.collection_index, outline.versions?)))
                .context("fewer row versions are listed than announced")?;
            let collection = &dump.header.collections[index as usize];
            let range = ranges.entry(collection.id).or_default();
            ensure!(
                earlier.match_subsequence(range, listing.omitted_fingerprints.as_chunks().0)?,
                "collection {} has old rows that the earlier backup lacks, as after a return to \
                 older data directories; start a full backup",
                quote(&collection.name)
            );
            list.append_listing(&listing)?;
        }
        Ok(list)
    }

    /// Returns the position of each collection's fingerprints in `file`, by collection id.
    fn compute_ranges(&self) -> BTreeMap<u64, Range<u64>> {
        let mut end = 0;
        let ranges = self.header.collections.iter().map(|collection| {
            let start = end;
            end += compute_size_bytes(collection.row_count);
            (collection.id, start..end)
        });
        ranges.collect()
    }

    /// Returns whether `range` has `fingerprints` in their order, and moves its start past them.
    fn match_subsequence(
        &mut self,
        range: &mut Range<u64>,
        fingerprints: &[Fingerprint],
    ) -> io::Result<bool> {
        self.file.seek(SeekFrom::Start(range.start))?;
        let mut reader = BufReader::new(&mut self.file);
        let (mut unmatched, mut stored) = (fingerprints, Fingerprint::default());
        while !unmatched.is_empty() && !range.is_empty() {
            reader.read_exact(&mut stored)?;
            range.start += compute_size_bytes(1);
            unmatched = unmatched.strip_prefix(&[stored]).unwrap_or(unmatched);
        }
        Ok(unmatched.is_empty())
    }

    /// Passes the list to `write_message`, in the messages that end a segment.
    pub fn write_messages(
        &mut self,
        mut write_message: impl FnMut(&DumpResponse) -> Result<()>,
    ) -> Result<()> {
        self.file.rewind()?;
        for (collection_index, collection) in (0..).zip(&self.header.collections) {
            for start in (0..collection.row_count).step_by(FINGERPRINTS_PER_MESSAGE as usize) {
                let count = FINGERPRINTS_PER_MESSAGE.min(collection.row_count - start);
                let mut fingerprints = vec![0; compute_size_bytes(count) as usize];
                self.file.read_exact(&mut fingerprints)?;
                write_message(&DumpResponse {
                    collection_index,
                    versions: Some(VersionListing {
                        fingerprints,
                        ..VersionListing::default()
                    }),
                    ..DumpResponse::default()
                })?;
            }
        }
        Ok(())
    }
}

impl Default for VersionList {
    fn default() -> Self {
        Self::new(DumpHeader::default())
    }
}
