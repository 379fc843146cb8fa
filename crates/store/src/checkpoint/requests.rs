//! The files of a checkpoint that hold deduplication entries.

use std::io;
use std::path::Path;

use tidegate_core::ClusterVersion;

use super::load::read_frames;
use super::manifest::{FileId, FileKind, Manifest, RequestFileRecord, StoredFile};
use crate::StoreError;
use crate::deduplication::{
    DeduplicationWindow, RequestChunk, RequestRecord, RequestRecordV1, WindowSummary,
};
use crate::file::{FileFormat, FileWriter};

const REQUESTS_FORMAT: FileFormat = FileFormat {
    magic: *b"TGREQSTS",
    version: 2,
};

/// The format at cluster version 1.
const REQUESTS_FORMAT_V1: FileFormat = FileFormat {
    version: 1,
    ..REQUESTS_FORMAT
};

/// The files are rewritten when they exceed this multiple of the entries in memory. That happens
/// when ids from a clock that was far ahead keep them from expiring.
const MAX_SPACE_AMPLIFICATION: usize = 3;

/// Returns the files of the next checkpoint: those of `saved_files` that are still needed, and a
/// new one with `unsaved_chunks`.
pub(super) fn save_requests(
    saved_files: &[RequestFileRecord],
    unsaved_chunks: &[RequestChunk],
    window: &WindowSummary,
    cluster_version: ClusterVersion,
    directory: &Path,
) -> Result<Vec<RequestFileRecord>, StoreError> {
    let mut files = saved_files.to_vec();
    files.retain(|record| record.last_bucket_index >= window.first_bucket_index);
    let file_bytes: u64 = files
        .iter()
        .map(|record| record.file.summary.size_bytes)
        .sum();
    let max_bytes = MAX_SPACE_AMPLIFICATION * window.entry_count * size_of::<RequestRecord>();
    let mut rewritten_chunks = Vec::<RequestChunk>::new();
    if file_bytes > max_bytes as u64 {
        for file in files.drain(..) {
            read_requests(&file, directory, |records| {
                let needed = records.iter().filter(|record| window.is_needed(record));
                rewritten_chunks.push(needed.copied().collect());
            })?;
        }
        rewritten_chunks.retain(|chunk| !chunk.is_empty());
    }
    let chunks = Vec::from_iter(rewritten_chunks.iter().chain(unsaved_chunks));
    files.extend(write_requests(&chunks, cluster_version, directory)?);
    Ok(files)
}

pub(super) fn load_requests(
    directory: &Path,
    manifest: &Manifest,
) -> io::Result<DeduplicationWindow> {
    let mut window = DeduplicationWindow::default();
    for record in &manifest.request_files {
        read_requests(record, directory, |records| window.load(records))?;
    }
    window.finish_loading(manifest.timestamp, manifest.request_expiry.clone());
    Ok(window)
}

pub(super) fn read_format(path: &Path) -> io::Result<FileFormat> {
    REQUESTS_FORMAT.detect_version(path, REQUESTS_FORMAT_V1)
}

fn read_requests(
    record: &RequestFileRecord,
    directory: &Path,
    mut on_records: impl FnMut(&[RequestRecord]),
) -> io::Result<()> {
    let path = record.file.id.get_path(FileKind::Requests, directory);
    let format = read_format(&path)?;
    read_frames(&path, format, record.file.summary, false, |_, payload| {
        if format == REQUESTS_FORMAT_V1 {
            let records: &[RequestRecordV1] = bytemuck::try_cast_slice(payload).ok()?;
            on_records(&Vec::from_iter(records.iter().map(RequestRecord::from)));
        } else {
            on_records(bytemuck::try_cast_slice(payload).ok()?);
        }
        Some(())
    })
}

fn write_requests(
    chunks: &[&RequestChunk],
    cluster_version: ClusterVersion,
    directory: &Path,
) -> Result<Option<RequestFileRecord>, StoreError> {
    let Some(last_bucket_index) = chunks
        .iter()
        .copied()
        .flatten()
        .map(|record| record.bucket_index)
        .max()
    else {
        return Ok(None);
    };
    let id = FileId::generate();
    let format = match cluster_version {
        ClusterVersion::V1 => REQUESTS_FORMAT_V1,
        _ => REQUESTS_FORMAT,
    };
    let mut writer = FileWriter::create(&id.get_path(FileKind::Requests, directory), format)?;
    for records in chunks {
        if format == REQUESTS_FORMAT_V1 {
            let records: Vec<_> = records.iter().map(RequestRecordV1::from).collect();
            writer.write_frame(bytemuck::cast_slice(&records))?;
        } else {
            writer.write_frame(bytemuck::cast_slice(records))?;
        }
    }
    Ok(Some(RequestFileRecord {
        file: StoredFile {
            id,
            summary: writer.commit()?,
        },
        last_bucket_index,
    }))
}
