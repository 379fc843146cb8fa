//! Rebuilds the log from its segment files, whatever state they are in.
//!
//! A frame is accepted only if it continues the log so far, or starts at or before the row
//! checkpoint. The result is therefore a log that some leader had, and it always connects to the
//! checkpoint. Damage shortens the log, which the rejoin rule makes safe.

use std::io;
use std::path::Path;
use std::sync::Arc;

use openraft::LogIdOptionExt;
use rustix::io::Errno;

use super::end_file::EndFile;
use super::frame::{BLOCK_BYTES, Frame, HardState};
use super::index::EntryIndex;
use super::segment::Segment;
use super::summarize_state;
use super::writer::SealedSegment;
use crate::markers::MissingEntries;
use crate::raft_types::{LogId, to_position};
use crate::rejoin::FlushedState;

#[derive(Default)]
pub(super) struct RecoveredLog {
    pub(super) hard_state: HardState,
    pub(super) index: EntryIndex,
    pub(super) segments: Vec<SealedSegment>,
    /// Whether flushed entries after the checkpoint were lost. A torn final write is not a loss.
    pub(super) has_lost_entries: bool,
    /// Whether the segments and the [`EndFile`] were all lost, so that no file names the log's end.
    pub(super) has_lost_all_files: bool,
    /// Whether the [`EndFile`] names flushed entries after the last intact frame.
    pub(super) has_lost_tail: bool,
    /// Whether the device cannot read a block that may hold a frame after the last intact one.
    pub(super) has_unreadable_tail: bool,
    /// Whether a release that keeps no [`EndFile`] may have written the last frames.
    pub(super) has_unrecorded_frames: bool,
    /// The newest entries that any file names, whether or not they were recovered.
    pub(super) named_entries: MissingEntries,
    /// The first failed read.
    pub(super) read_error: Option<String>,
    /// The states after the last two frames. Empty if the recovered log falls short of them.
    pub(super) recent_states: Vec<FlushedState>,
}

impl RecoveredLog {
    /// Skips and records a block that the device cannot read, and adds the path to any other error.
    fn accept_read_error<T: Default>(
        &mut self,
        segment: &Segment,
        result: io::Result<T>,
    ) -> io::Result<T> {
        result.or_else(|error| {
            let message = format!("cannot read {}: {error}", segment.path.display());
            if Errno::from_io_error(&error) != Some(Errno::IO) {
                return Err(io::Error::new(error.kind(), message));
            }
            self.read_error.get_or_insert(message);
            self.has_unreadable_tail = true;
            Ok(T::default())
        })
    }
}

/// Reads the log in `directory`. Entries up to `checkpoint` are needed only by peers, so their
/// checksums are verified now only if `is_verifying_all`, and otherwise when they are read.
pub(super) fn recover(
    directory: &Path,
    checkpoint: Option<LogId>,
    is_verifying_all: bool,
) -> io::Result<RecoveredLog> {
    let mut log = RecoveredLog::default();
    let mut buffer = Vec::new();
    let mut recent_states = [FlushedState::default(); 2];
    let flushed_end = EndFile::read_end(directory);
    let mut intact_location = None;
    // Whether the last frame is the one that the end file names, and a block of zeros follows it
    // or the log was closed there.
    let mut is_end_proven = false;
    for segment in Segment::open_all(directory)? {
        let segment = Arc::new(segment);
        // A killed process may have left frames that are readable but not durable.
        segment.sync()?;
        let file_length = segment.file.metadata()?.len();
        let mut end_index = 0;
        let mut offset = 0;
        let mut recorded_end_offset = None;
        is_end_proven = false;
        while offset + BLOCK_BYTES as u64 <= file_length {
            let frame = read_frame(&segment, offset, file_length, &mut buffer);
            is_end_proven |= recorded_end_offset == Some(offset)
                && frame.is_ok()
                && buffer.iter().all(|&byte| byte == 0);
            let Some(frame) = log.accept_read_error(&segment, frame)? else {
                offset += BLOCK_BYTES as u64;
                continue;
            };
            let previous = frame.table.previous;
            let frame_end_index = previous.next_index() + frame.table.records.len() as u64;
            let is_needed = frame_end_index > checkpoint.next_index();
            let is_intact = !(is_needed || is_verifying_all)
                || log.accept_read_error(
                    &segment,
                    verify_entries(&segment, offset, &frame, &mut buffer),
                )?;
            is_end_proven = false;
            if is_intact {
                intact_location = Some((segment.sequence, offset));
                if flushed_end.as_ref().map(|end| end.frame_location) == intact_location {
                    recorded_end_offset = Some(offset + frame.get_length());
                    is_end_proven = flushed_end.is_some_and(|end| {
                        end.is_final && end.last_log == frame.get_last_log_id().map(to_position)
                    });
                }
                log.has_unreadable_tail = false;
            }
            log.named_entries.last_log = frame.get_last_log_id().map(to_position);
            log.hard_state = frame.table.hard_state;
            if log.index.contains(previous) {
                log.index.truncate_after(previous);
            } else if previous.index() <= checkpoint.index() {
                log.index.reset(previous);
            }
            log.has_lost_entries = log.index.get_last() != previous;
            if is_intact && !log.has_lost_entries {
                log.index.append_stored(&frame, &segment, offset);
                end_index = end_index.max(frame_end_index);
            }
            let state = summarize_state(log.hard_state, log.index.get_last());
            recent_states = [recent_states[1], state];
            offset += frame.get_length();
        }
        log.segments.push(SealedSegment { segment, end_index });
    }
    // Frames are contiguous, so none was flushed behind that end.
    log.has_unreadable_tail &= !is_end_proven;
    // Every start writes a frame before any checkpoint, so the files have been removed.
    let has_lost_segments = log.segments.is_empty() && checkpoint.is_some();
    log.has_lost_entries |= has_lost_segments;
    log.has_lost_all_files = has_lost_segments && flushed_end.is_none();
    if !log.index.contains(checkpoint) {
        log.index.reset(checkpoint);
    }
    let last_log = log.index.get_last().map(to_position);
    if !log.has_lost_entries && last_log >= recent_states[1].last_log {
        log.recent_states = recent_states.into();
    }
    if let Some(end) = flushed_end {
        log.has_lost_tail = Some(end.frame_location) > intact_location && end.last_log > last_log;
        // Every start writes a frame to a new segment.
        log.has_unrecorded_frames =
            intact_location.is_some_and(|(sequence, _)| sequence > end.frame_location.0);
        if log.has_lost_tail {
            log.named_entries.last_log = end.last_log;
        }
    }
    log.named_entries.committed = log.hard_state.committed.map(to_position);
    if !log.index.contains(log.hard_state.committed) {
        log.hard_state.committed = None;
    }
    Ok(log)
}

/// Returns the frame at `offset` if its table is intact and it lies within the file.
fn read_frame(
    segment: &Segment,
    offset: u64,
    file_length: u64,
    buffer: &mut Vec<u8>,
) -> io::Result<Option<Frame>> {
    let is_within_file = |length: u64| offset + length <= file_length;
    segment.read(buffer, offset, BLOCK_BYTES)?;
    let Some(prefix_length) = Frame::peek_prefix_length(buffer, segment.salt)
        .filter(|&length| is_within_file(length as u64))
    else {
        return Ok(None);
    };
    if prefix_length > BLOCK_BYTES {
        segment.read(buffer, offset, prefix_length)?;
    }
    let frame = Frame::decode(&buffer[..prefix_length])?;
    Ok(frame.filter(|frame| is_within_file(frame.get_length())))
}

fn verify_entries(
    segment: &Segment,
    offset: u64,
    frame: &Frame,
    buffer: &mut Vec<u8>,
) -> io::Result<bool> {
    segment.read(buffer, offset, frame.get_length() as usize)?;
    Ok(frame.iter_records().all(|(record, record_offset)| {
        record.matches(&buffer[record_offset as usize..][..record.length as usize])
    }))
}
