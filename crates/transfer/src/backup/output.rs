//! Encodes the messages of a backup as checksummed frames, and passes them to a sink.

use anyhow::Result;
use prost::Message;
use tidegate_core::limits::{MAX_ATTRIBUTES_BYTES, MAX_STORED_ID_BYTES};
use tidegate_proto::{DumpHeader, DumpResponse, DumpedCollection};
use tidegate_store::file::FileSummary;

use super::BACKUP_FORMAT;
use super::sink::Sink;
use super::versions::VersionList;

const FRAME_BYTES: usize = 2 << 20;
/// Covers the encoding of a row, its version and its id in the listings of all segments.
const ROW_OVERHEAD_BYTES: u64 = 256;

/// Returns the size of a backup that starts with `header` if all its rows have the largest size,
/// and later segments repeat all of them.
pub(super) fn compute_max_backup_bytes(header: &DumpHeader) -> u64 {
    let compute_bytes = |collection: &DumpedCollection| {
        let vector_bytes = collection.dimension as usize * size_of::<f32>();
        let row_bytes = (MAX_STORED_ID_BYTES + vector_bytes + MAX_ATTRIBUTES_BYTES) as u64;
        let sent_count = (collection.row_count).saturating_sub(collection.omitted_row_count);
        2 * sent_count * row_bytes + collection.row_count * ROW_OVERHEAD_BYTES
    };
    header.collections.iter().map(compute_bytes).sum()
}

pub(super) struct BackupOutput {
    pub sink: Box<dyn Sink>,
    /// Covers `chunk` too.
    pub summary: FileSummary,
    /// The bytes that `sink` has yet to take.
    chunk: Vec<u8>,
}

impl BackupOutput {
    /// `summary` is that of the bytes which `sink` already has, if any.
    pub fn new(sink: Box<dyn Sink>, summary: Option<FileSummary>) -> Self {
        let mut chunk = Vec::new();
        Self {
            sink,
            summary: summary
                .unwrap_or_else(|| FileSummary::encode_header(BACKUP_FORMAT, &mut chunk)),
            chunk,
        }
    }

    /// Appends an encoded `DumpResponse`.
    pub fn write_message(&mut self, bytes: &[u8]) -> Result<()> {
        let length = (bytes.len() as u32).to_le_bytes();
        for payload in [&length[..]].into_iter().chain(bytes.chunks(FRAME_BYTES)) {
            self.summary.encode_frame(payload, &mut self.chunk);
        }
        self.sink.write_chunk(&self.chunk)?;
        self.chunk.clear();
        Ok(())
    }

    pub fn write_header(&mut self, header: DumpHeader) -> Result<()> {
        self.sink.announce_size(compute_max_backup_bytes(&header));
        let message = DumpResponse {
            header: Some(header),
            ..DumpResponse::default()
        };
        self.write_message(&message.encode_to_vec())
    }

    pub fn write_versions(&mut self, versions: &mut VersionList) -> Result<()> {
        versions.write_messages(|message| self.write_message(&message.encode_to_vec()))
    }

    /// Returns the size of the backup.
    pub fn commit(mut self) -> Result<u64> {
        self.summary.encode_frame(&[], &mut self.chunk);
        self.sink.write_chunk(&self.chunk)?;
        self.sink.commit()?;
        Ok(self.summary.size_bytes)
    }
}
