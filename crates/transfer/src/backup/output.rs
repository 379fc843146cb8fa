//! Encodes the messages of a backup as checksummed frames, and passes them to a sink.

use anyhow::Result;
use prost::Message;
use tidegate_proto::{DumpHeader, DumpResponse};
use tidegate_store::file::FileSummary;

use super::BACKUP_FORMAT;
use super::sink::Sink;
use super::versions::VersionList;

const FRAME_BYTES: usize = 2 << 20;

pub(super) struct BackupOutput {
    pub sink: Box<dyn Sink>,
    /// Covers `chunk` too.
    pub summary: FileSummary,
    /// The end of the backup, which `sink` has yet to take.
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

    /// Appends an encoded `DumpResponse`, and returns whether the sink now has all bytes.
    pub fn write_message(&mut self, bytes: &[u8]) -> Result<bool> {
        let length = (bytes.len() as u32).to_le_bytes();
        for payload in [&length[..]].into_iter().chain(bytes.chunks(FRAME_BYTES)) {
            self.summary.encode_frame(payload, &mut self.chunk);
        }
        if self.chunk.len() >= self.sink.get_chunk_bytes() {
            self.sink.write_chunk(&mut self.chunk)?;
        }
        Ok(self.chunk.is_empty())
    }

    pub fn write_header(&mut self, header: DumpHeader) -> Result<()> {
        let message = DumpResponse {
            header: Some(header),
            ..DumpResponse::default()
        };
        self.write_message(&message.encode_to_vec()).map(drop)
    }

    pub fn write_versions(&mut self, versions: &mut VersionList) -> Result<()> {
        versions.write_messages(|message| self.write_message(&message.encode_to_vec()).map(drop))
    }

    /// Returns the size of the backup.
    pub fn commit(mut self) -> Result<u64> {
        self.summary.encode_frame(&[], &mut self.chunk);
        self.sink.write_chunk(&mut self.chunk)?;
        self.sink.commit()?;
        Ok(self.summary.size_bytes)
    }
}
