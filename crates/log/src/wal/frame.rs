//! The stored format of the log.
//!
//! A segment file is a sequence of frames, one for each flush. A frame starts on a 4 KiB boundary,
//! so a torn write cannot damage an earlier one.
//!
//! ```text
//! magic (4) | version (4) | salt (8) | table length (4) | CRC-32 of the rest and the table (4)
//! table: hard state, previous log id, and each entry's id, length and CRC-32
//! entries
//! zeros up to the next boundary
//! ```
//!
//! A frame means "the log up to `previous`, then these entries", which expresses truncation too.
//! The salt is random and is in the file's name; it invalidates the frames left in a reused file.

use std::io;

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

use crate::raft_types::{Entry, LogId, Vote};

pub(super) const BLOCK_BYTES: usize = 4096;
pub(super) const MAGIC: [u8; 4] = *b"TGWL";
const FORMAT_VERSION: u32 = 1;
const HEADER_BYTES: usize = 24;
/// Upper bounds on the header with an empty table, and on one encoded [`EntryRecord`].
const MAX_FIXED_PREFIX_BYTES: usize = 256;
const MAX_RECORD_BYTES: usize = 32;
const CHECKED_HEADER_BYTES: usize = HEADER_BYTES - size_of::<u32>();

/// The state besides entries. Every frame repeats it, so any prefix of segments can be deleted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct HardState {
    pub(super) cluster_id: Option<u64>,
    pub(super) vote: Option<Vote>,
    /// The highest term of any rejoin fence that this node has had.
    pub(super) fence_term: u64,
    pub(super) committed: Option<LogId>,
}

/// Describes one stored entry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct EntryRecord {
    pub(super) log_id: LogId,
    pub(super) length: u32,
    checksum: u32,
}

impl EntryRecord {
    pub(super) fn matches(&self, bytes: &[u8]) -> bool {
        crc32fast::hash(bytes) == self.checksum
    }

    pub(super) fn decode(&self, bytes: &[u8]) -> io::Result<Entry> {
        if !self.matches(bytes) {
            let message = format!("log entry {} fails its checksum", self.log_id);
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        postcard::from_bytes(bytes).map_err(io::Error::other)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct FrameTable {
    pub(super) hard_state: HardState,
    pub(super) previous: Option<LogId>,
    pub(super) records: Vec<EntryRecord>,
}

/// The table of a frame and the position of its entries.
#[derive(Debug)]
pub(super) struct Frame {
    pub(super) table: FrameTable,
    /// The offset of the first entry from the start of the frame.
    entries_offset: usize,
}

impl Frame {
    /// Encodes a frame at the end of `buffer`, and also returns the offset of its start.
    pub(super) fn encode(
        buffer: &mut Vec<u8>,
        salt: u64,
        hard_state: HardState,
        previous: Option<LogId>,
        entries: &[Entry],
    ) -> io::Result<(Self, usize)> {
        let mut records = Vec::with_capacity(entries.len());
        // Room for the header and the table, so that the entries need not move afterwards.
        let reserved_bytes = MAX_FIXED_PREFIX_BYTES + MAX_RECORD_BYTES * entries.len();
        buffer.clear();
        buffer.resize(reserved_bytes, 0);
        for entry in entries {
            let start = buffer.len();
            postcard::to_io(entry, &mut *buffer).map_err(io::Error::other)?;
            records.push(EntryRecord {
                log_id: entry.log_id,
                length: (buffer.len() - start) as u32,
                checksum: crc32fast::hash(&buffer[start..]),
            });
        }
        let table = FrameTable {
            hard_state,
            previous,
            records,
        };
        let table_bytes = postcard::to_stdvec(&table).map_err(io::Error::other)?;
        let mut prefix = MAGIC.to_vec();
        prefix.put_u32_le(FORMAT_VERSION);
        prefix.put_u64_le(salt);
        prefix.put_u32_le(table_bytes.len() as u32);
        prefix.put_u32_le(compute_checksum(&prefix, &table_bytes));
        prefix.extend(table_bytes);
        let entries_offset = prefix.len();
        let start = reserved_bytes - entries_offset;
        buffer[start..reserved_bytes].copy_from_slice(&prefix);
        buffer.resize(
            start + (buffer.len() - start).next_multiple_of(BLOCK_BYTES),
            0,
        );
        Ok((
            Self {
                table,
                entries_offset,
            },
            start,
        ))
    }

    /// Returns the length of the header and table if `block` may start a frame with `salt`.
    pub(super) fn peek_prefix_length(mut block: &[u8], salt: u64) -> Option<usize> {
        let magic = block.split_off(..MAGIC.len())?;
        block.try_get_u32_le().ok()?;
        let is_frame = magic == MAGIC && block.try_get_u64_le().ok()? == salt;
        is_frame.then_some(HEADER_BYTES + block.try_get_u32_le().ok()? as usize)
    }

    /// Decodes the header and table in `prefix`. Returns `None` if they are damaged, and an error
    /// if they are intact but of another format version.
    pub(super) fn decode(prefix: &[u8]) -> io::Result<Option<Self>> {
        let (header, table_bytes) = prefix.split_at(HEADER_BYTES);
        let (checked_header, mut checksum) = header.split_at(CHECKED_HEADER_BYTES);
        if checksum.get_u32_le() != compute_checksum(checked_header, table_bytes) {
            return Ok(None);
        }
        let version = (&header[MAGIC.len()..]).get_u32_le();
        if version != FORMAT_VERSION {
            return Err(io::Error::new(
                io::ErrorKind::Unsupported,
                format!("the log has format version {version}; expected {FORMAT_VERSION}"),
            ));
        }
        Ok(Some(Self {
            table: postcard::from_bytes(table_bytes).map_err(io::Error::other)?,
            entries_offset: prefix.len(),
        }))
    }

    /// Returns each entry's record with its offset from the start of the frame.
    pub(super) fn iter_records(&self) -> impl Iterator<Item = (EntryRecord, u64)> {
        let first_offset = self.entries_offset as u64;
        self.table
            .records
            .iter()
            .scan(first_offset, |next_offset, record| {
                let offset = *next_offset;
                *next_offset += u64::from(record.length);
                Some((*record, offset))
            })
    }

    /// Returns the end of the log that the frame describes.
    pub(super) fn get_last_log_id(&self) -> Option<LogId> {
        self.table
            .records
            .last()
            .map(|record| record.log_id)
            .or(self.table.previous)
    }

    /// Returns the length of the frame with its padding.
    pub(super) fn get_length(&self) -> u64 {
        let entry_bytes: usize = self.table.records.iter().map(|r| r.length as usize).sum();
        (self.entries_offset + entry_bytes).next_multiple_of(BLOCK_BYTES) as u64
    }
}

fn compute_checksum(header: &[u8], table: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(header);
    hasher.update(table);
    hasher.finalize()
}
