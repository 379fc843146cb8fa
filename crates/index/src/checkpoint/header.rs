//! The file that lists the parts of an image.

use std::io::{self, Read, Write};
use std::path::Path;

use prost::Message;
use tidegate_core::{CollectionSettings, IndexKind, Timestamp};
use tidegate_store::file::{FileFormat, FileReader, FileWriter, create_corruption_error};

use crate::calibration::model::StoppingModel;
use crate::legacy;

/// The version also covers the arrays of the parts, and so the codes of vectors and all terms.
pub(crate) const FORMAT: FileFormat = FileFormat {
    magic: *b"TGVECIDX",
    version: 4,
};

/// A new field takes an unused tag, and has its default value in older files.
#[derive(Clone, Message)]
#[prost(skip_debug)]
pub(crate) struct Header {
    /// The applied timestamp when the save began. While a `rebuild` is pending, it does not advance.
    #[prost(message, required, tag = 1)]
    pub timestamp: Timestamp,
    #[prost(message, required, tag = 2)]
    pub kind: IndexKind,
    #[prost(message, required, tag = 3)]
    pub settings: CollectionSettings,
    /// Present in a [`legacy`] file, which has no parts.
    #[prost(uint32, optional, tag = 4)]
    pub legacy_slot_count: Option<u32>,
    // Tag 5 is retired.
    #[prost(message, optional, tag = 6)]
    pub stopping_model: Option<StoppingModel>,
    /// What the index needs to interpret its parts.
    #[prost(bytes, tag = 7)]
    pub index_state: Vec<u8>,
    /// Oldest first.
    #[prost(fixed64, repeated, tag = 8)]
    pub part_ids: Vec<u64>,
    /// The size of all parts.
    #[prost(uint64, tag = 9)]
    pub size_bytes: u64,
    #[prost(message, required, tag = 10)]
    pub base: BaseRecord,
}

/// Describes the last save that wrote the whole index.
#[derive(Clone, Copy, Message)]
pub(crate) struct BaseRecord {
    #[prost(uint64, tag = 1)]
    pub size_bytes: u64,
    #[prost(uint64, tag = 2)]
    pub row_count: u64,
    #[prost(uint64, tag = 3)]
    pub later_save_count: u64,
}

/// Replaces the file at `path`, atomically and durably.
pub(super) fn write_header(path: &Path, header: &Header) -> io::Result<()> {
    let mut writer = FileWriter::create(path, FORMAT)?;
    writer.write_all(&header.encode_to_vec())?;
    writer.commit().map(drop)
}

/// Opens a file of any release, and reads its header.
pub(crate) fn open_file(path: &Path) -> io::Result<(FileReader, Header)> {
    let format = FORMAT.detect_version(path, legacy::FORMAT_V2)?;
    let mut reader = FileReader::open(path, format)?;
    let header = if format == FORMAT {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes)?;
        Header::decode(&bytes[..]).ok()
    } else {
        let frame = reader.read_frame()?;
        frame.and_then(|(_, payload)| legacy::decode_header(payload))
    };
    let header = header.ok_or_else(|| create_corruption_error(path, "the header is malformed"))?;
    Ok((reader, header))
}
