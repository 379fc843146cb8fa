//! The list of a checkpoint's files and of the rows in them that are live.

use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidegate_core::{CollectionId, Timestamp};

use crate::Collection;
use crate::deduplication::Expiry;
use crate::file::{FileFormat, FileSummary, create_corruption_error, read_file, write_file};

pub(super) const MANIFEST_FORMAT: FileFormat = FileFormat {
    magic: *b"TGMANIFE",
    version: 1,
};

/// The kinds of immutable files in a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FileKind {
    Manifest,
    Rows,
    Requests,
}

impl FileKind {
    fn get_extension(self) -> &'static str {
        match self {
            Self::Manifest => "manifest",
            Self::Rows => "rows",
            Self::Requests => "requests",
        }
    }

    /// Returns the kind and the id of the file `name`.
    pub fn parse_name(name: &str) -> Option<(Self, FileId)> {
        let (id, _) = name.split_once('.')?;
        let id = FileId(u128::from_str_radix(id, 16).ok()?);
        let kind = [Self::Manifest, Self::Rows, Self::Requests]
            .into_iter()
            .find(|&kind| id.get_name(kind) == name)?;
        Some((kind, id))
    }
}

/// Random, so a name denotes the same content on every replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct FileId(u128);

impl FileId {
    pub fn generate() -> Self {
        Self(rand::random())
    }

    pub fn get_name(self, kind: FileKind) -> String {
        format!("{:032x}.{}", self.0, kind.get_extension())
    }

    pub fn get_path(self, kind: FileKind, directory: &Path) -> PathBuf {
        directory.join(self.get_name(kind))
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct StoredFile {
    pub id: FileId,
    pub summary: FileSummary,
}

#[derive(Serialize, Deserialize)]
pub(super) struct BlockRecord {
    pub collection: CollectionId,
    pub row_count: u32,
    /// One bit for each row, least significant first.
    pub live_rows: Vec<u8>,
}

impl BlockRecord {
    pub fn is_live(&self, row_index: usize) -> bool {
        self.live_rows
            .get(row_index / 8)
            .is_some_and(|bits| bits >> (row_index % 8) & 1 == 1)
    }

    pub fn count_live_rows(&self) -> usize {
        (0..self.row_count as usize)
            .filter(|&row_index| self.is_live(row_index))
            .count()
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct SegmentRecord {
    pub file: StoredFile,
    pub blocks: Vec<BlockRecord>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct RequestFileRecord {
    pub file: StoredFile,
    /// The file is obsolete once this deduplication bucket has expired.
    pub last_bucket_index: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Manifest {
    pub timestamp: Timestamp,
    pub log_state: Vec<u8>,
    pub collections: Vec<Collection>,
    pub segments: Vec<SegmentRecord>,
    pub request_files: Vec<RequestFileRecord>,
    /// Follows the other fields in the file, unless it is empty.
    #[serde(skip)]
    pub metadata: Vec<MetadataRecord>,
    /// Follows the metadata in the file, from cluster version 2 on.
    #[serde(skip)]
    pub request_expiry: Option<Expiry>,
    /// Follows `request_expiry` in the file, from cluster version 3 on, unless it is empty.
    #[serde(skip)]
    pub rebuild_timestamps: Vec<(CollectionId, Timestamp)>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct MetadataRecord {
    pub key: String,
    pub timestamp: Timestamp,
    pub value: Vec<u8>,
}

impl Manifest {
    pub fn write(&self, path: &Path) -> io::Result<FileSummary> {
        let content = match (&self.metadata[..], &self.request_expiry) {
            (metadata, Some(expiry)) if !self.rebuild_timestamps.is_empty() => {
                postcard::to_stdvec(&(self, metadata, expiry, &self.rebuild_timestamps))
            }
            (metadata, Some(expiry)) => postcard::to_stdvec(&(self, metadata, expiry)),
            ([], None) => postcard::to_stdvec(self),
            (metadata, None) => postcard::to_stdvec(&(self, metadata)),
        };
        write_file(path, MANIFEST_FORMAT, &content.map_err(io::Error::other)?)
    }

    pub fn read(path: &Path) -> io::Result<Self> {
        let content = read_file(path, MANIFEST_FORMAT)?;
        let create_error = |error| create_corruption_error(path, error);
        let (mut manifest, mut rest): (Self, _) =
            postcard::take_from_bytes(&content).map_err(create_error)?;
        if !rest.is_empty() {
            (manifest.metadata, rest) = postcard::take_from_bytes(rest).map_err(create_error)?;
        }
        if !rest.is_empty() {
            let expiry;
            (expiry, rest) = postcard::take_from_bytes(rest).map_err(create_error)?;
            manifest.request_expiry = Some(expiry);
        }
        if !rest.is_empty() {
            manifest.rebuild_timestamps = postcard::from_bytes(rest).map_err(create_error)?;
        }
        Ok(manifest)
    }

    /// Returns every file that the manifest refers to.
    pub fn list_files(&self) -> impl Iterator<Item = (FileKind, StoredFile)> {
        let segments = self
            .segments
            .iter()
            .map(|segment| (FileKind::Rows, segment.file));
        segments.chain(
            self.request_files
                .iter()
                .map(|record| (FileKind::Requests, record.file)),
        )
    }
}
