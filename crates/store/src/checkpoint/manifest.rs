//! The list of a checkpoint's files and of the rows in them that are live.

use std::io;
use std::path::{Path, PathBuf};

use prost::Message;
use serde::{Deserialize, Serialize, Serializer};
use tidegate_core::{ClusterVersion, CollectionId, Timestamp};

use super::inventory::load_inventory;
use crate::deduplication::Expiry;
use crate::file::{FileFormat, FileSummary, create_corruption_error, read_file, write_file};
use crate::{Collection, legacy};

pub(crate) const MANIFEST_FORMAT: FileFormat = FileFormat {
    magic: *b"TGMANIFE",
    version: 2,
};

/// The kinds of files in a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FileKind {
    Manifest,
    Rows,
    Requests,
    Inventory,
    Records,
}

impl FileKind {
    fn get_extension(self) -> &'static str {
        match self {
            Self::Manifest => "manifest",
            Self::Rows => "rows",
            Self::Requests => "requests",
            Self::Inventory => "inventory",
            Self::Records => "records",
        }
    }

    /// Returns the kind and the id of the file `name`.
    pub fn parse_name(name: &str) -> Option<(Self, FileId)> {
        let (id, _) = name.split_once('.')?;
        let id = FileId(u128::from_str_radix(id, 16).ok()?);
        let kind = [
            Self::Manifest,
            Self::Rows,
            Self::Requests,
            Self::Inventory,
            Self::Records,
        ]
        .into_iter()
        .find(|&kind| id.get_name(kind) == name)?;
        Some((kind, id))
    }
}

/// Random, so a name denotes the same content on every replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct FileId(u128);

impl FileId {
    pub fn generate() -> Self {
        Self(rand::random())
    }

    /// Returns the id of a copy of this record file for the checkpoint `manifest_id`. It differs for
    /// each checkpoint, because the file changes.
    pub(super) fn derive_copy_id(self, manifest_id: Self) -> Self {
        Self(self.0.wrapping_add(manifest_id.0))
    }

    pub(super) fn get_name(self, kind: FileKind) -> String {
        format!("{:032x}.{}", self.0, kind.get_extension())
    }

    pub(super) fn get_path(self, kind: FileKind, directory: &Path) -> PathBuf {
        directory.join(self.get_name(kind))
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct StoredFile {
    pub id: FileId,
    pub summary: FileSummary,
}

#[derive(Message)]
#[prost(skip_debug)]
pub(crate) struct BlockRecord {
    #[prost(message, required, tag = 1)]
    pub collection: CollectionId,
    #[prost(uint32, tag = 2)]
    pub row_count: u32,
    /// One bit for each row, least significant first.
    #[prost(bytes = "vec", tag = 3)]
    pub live_rows: Vec<u8>,
    /// Whether the vectors are in record files instead of the block.
    #[prost(bool, tag = 4)]
    pub has_vector_records: bool,
    /// Whether the attributes of any row have a record of their own.
    #[prost(bool, tag = 5)]
    pub has_attribute_records: bool,
}

#[derive(Clone, Copy, Message)]
pub(crate) struct RecordFileEntry {
    #[prost(message, required, tag = 1)]
    pub id: FileId,
    /// The number by which extents refer to the file.
    #[prost(uint32, tag = 2)]
    pub number: u32,
    /// The file has at least this many pages, and the checkpoint uses no others.
    #[prost(uint32, tag = 3)]
    pub page_count: u32,
    /// The id that the file has until its checkpoint is installed. No stored manifest has one.
    #[prost(message, optional, tag = 4)]
    pub staged_id: Option<FileId>,
}

impl BlockRecord {
    pub fn is_live(&self, row_index: usize) -> bool {
        self.live_rows
            .get(row_index / 8)
            .is_some_and(|bits| bits >> (row_index % 8) & 1 == 1)
    }

    pub fn count_live_rows(&self) -> usize {
        let bytes = self.live_rows.iter();
        bytes.map(|bits| bits.count_ones() as usize).sum()
    }
}

#[derive(Message)]
#[prost(skip_debug)]
pub(crate) struct SegmentRecord {
    #[prost(message, required, tag = 1)]
    pub file: StoredFile,
    #[prost(message, repeated, tag = 2)]
    pub blocks: Vec<BlockRecord>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct RequestFileRecord {
    pub file: StoredFile,
    /// The file is obsolete once this deduplication bucket has expired.
    pub last_bucket_index: u64,
}

/// A new field, also of a segment or a block, takes an unused tag. It has its default value in
/// older files, and in those that are written at cluster version 3.
#[derive(Message)]
#[prost(skip_debug)]
pub(crate) struct Manifest {
    #[prost(message, required, tag = 1)]
    pub timestamp: Timestamp,
    #[prost(bytes = "vec", tag = 2)]
    pub log_state: Vec<u8>,
    #[prost(message, repeated, tag = 3)]
    pub collections: Vec<Collection>,
    #[prost(message, repeated, tag = 4)]
    pub segments: Vec<SegmentRecord>,
    #[prost(message, repeated, tag = 5)]
    pub request_files: Vec<RequestFileRecord>,
    #[prost(message, repeated, tag = 6)]
    pub metadata: Vec<MetadataRecord>,
    /// Absent at cluster version 1.
    #[prost(message, optional, tag = 7)]
    pub request_expiry: Option<Expiry>,
    /// Empty below cluster version 3.
    #[prost(message, repeated, tag = 8)]
    pub rebuilds: Vec<RebuildRecord>,
    /// If there are any, they hold the blocks of `segments`. See [`super::inventory`].
    #[prost(message, repeated, tag = 9)]
    pub inventory_files: Vec<StoredFile>,
    #[prost(message, repeated, tag = 10)]
    pub record_files: Vec<RecordFileEntry>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct MetadataRecord {
    pub key: String,
    pub timestamp: Timestamp,
    #[serde(serialize_with = "serialize_bytes")]
    pub value: Vec<u8>,
}

/// In postcard this equals the encoding of a sequence, which visits each byte of a staged part.
fn serialize_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// A collection and the commit timestamp of its last `rebuild` request.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RebuildRecord(pub (CollectionId, Timestamp));

tidegate_core::impl_postcard_message!(
    FileId,
    StoredFile,
    RequestFileRecord,
    MetadataRecord,
    Expiry,
    RebuildRecord
);

pub(super) fn read_format(path: &Path) -> io::Result<FileFormat> {
    MANIFEST_FORMAT.detect_version(path, legacy::MANIFEST_FORMAT_V1)
}

/// Returns whether a store at `version` writes only what release 0.3 reads, which may receive the
/// files or open the directory again. Version 1 is mostly that of a shard, whose files can be rebuilt.
pub(super) fn has_legacy_format(version: ClusterVersion) -> bool {
    matches!(version, ClusterVersion::V2 | ClusterVersion::V3)
}

impl Manifest {
    /// Writes the manifest of a store at `version`.
    pub fn write(&self, path: &Path, version: ClusterVersion) -> io::Result<FileSummary> {
        if has_legacy_format(version) {
            let content = legacy::encode_manifest(self).map_err(io::Error::other)?;
            return write_file(path, legacy::MANIFEST_FORMAT_V1, &content);
        }
        write_file(path, MANIFEST_FORMAT, &self.encode_to_vec())
    }

    pub fn read(path: &Path) -> io::Result<Self> {
        let format = read_format(path)?;
        let content = read_file(path, format)?;
        if format == legacy::MANIFEST_FORMAT_V1 {
            return legacy::decode_manifest(&content)
                .map_err(|error| create_corruption_error(path, error));
        }
        let mut manifest =
            Self::decode(&content[..]).map_err(|error| create_corruption_error(path, error))?;
        load_inventory(&mut manifest, path.parent().unwrap_or(path))?;
        Ok(manifest)
    }

    /// Reads the manifest `id` of a copied checkpoint, and gives its record files ids of their own.
    pub(super) fn read_copy(directory: &Path, id: FileId) -> io::Result<Self> {
        let mut manifest = Self::read(&id.get_path(FileKind::Manifest, directory))?;
        for entry in &mut manifest.record_files {
            entry.staged_id = Some(entry.id.derive_copy_id(id));
            entry.id = FileId::generate();
        }
        Ok(manifest)
    }

    /// Returns the files that the manifest refers to, without the record files.
    pub(super) fn list_files(&self) -> impl Iterator<Item = (FileKind, StoredFile)> {
        let segments = self
            .segments
            .iter()
            .map(|segment| (FileKind::Rows, segment.file));
        let requests = self
            .request_files
            .iter()
            .map(|record| (FileKind::Requests, record.file));
        let inventory = self
            .inventory_files
            .iter()
            .map(|&file| (FileKind::Inventory, file));
        segments.chain(requests).chain(inventory)
    }
}
