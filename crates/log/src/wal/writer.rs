//! The thread that writes and flushes frames, and deletes purged segments.

use std::collections::VecDeque;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io, mem};

use openraft::LogIdOptionExt;
use tidegate_scheduler::WorkClass;
use tidegate_store::file::{close_removed_file, sync_directory};

use super::end_file::{EndFile, FlushedEnd};
use super::frame::{Frame, MAGIC};
use super::segment::Segment;
use super::{FlushCallback, Shared, WalOptions, summarize_state};
use crate::TIMING_TARGET;
use crate::faults::check_disk_space;
use crate::host::Simulator;
use crate::raft_types::to_position;

/// A larger buffer is released after its frame is written.
const RETAINED_BUFFER_BYTES: usize = 4 << 20;
/// After a frame of at most this size, the file is extended with zeros if it has no room for another.
const SMALL_FRAME_BYTES: u64 = 16 << 10;
const EXTENSION_BYTES: u64 = 1 << 20;
/// At a high write rate, each checkpoint releases about this many segments at once.
const MAX_REUSABLE_COUNT: usize = 4;
const FAULT_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A segment that is no longer written.
pub(super) struct SealedSegment {
    pub(super) segment: Arc<Segment>,
    /// One past the highest entry index in the segment.
    pub(super) end_index: u64,
}

pub(super) struct Writer {
    shared: Arc<Shared>,
    options: WalOptions,
    end_file: EndFile,
    flushed_end: Option<FlushedEnd>,
    sealed: VecDeque<SealedSegment>,
    active: Arc<Segment>,
    active_length: u64,
    active_end_index: u64,
    /// The active file has at least this length.
    allocated_length: u64,
    /// Purged segments, kept for the next ones to reuse.
    reusable: Vec<Segment>,
    /// Older segments are deleted instead, because a reused file keeps some of its content.
    first_reusable_sequence: u64,
    buffer: Vec<u8>,
    failure: Option<io::Error>,
}

impl Writer {
    /// Starts a new segment after `sealed` and writes a first frame, which proves that the disk
    /// accepts writes.
    pub(super) fn create(
        shared: Arc<Shared>,
        options: WalOptions,
        mut sealed: Vec<SealedSegment>,
    ) -> io::Result<Self> {
        let sequence = sealed.last().map_or(0, |last| last.segment.sequence + 1);
        // Each failed attempt on a full disk leaves an empty file.
        let reusable = sealed
            .pop_if(|last| last.segment.file.metadata().is_ok_and(|m| m.len() == 0))
            .and_then(|last| Arc::into_inner(last.segment));
        // Creating the segment also makes this file's directory entry durable.
        let end_file = EndFile::open(&options.directory)?;
        let active = Arc::new(Segment::create(&options.directory, sequence, reusable)?);
        let mut writer = Self {
            shared,
            end_file,
            flushed_end: None,
            options,
            sealed: sealed.into(),
            allocated_length: active.file.metadata()?.len(),
            active,
            active_length: 0,
            active_end_index: 0,
            reusable: Vec::new(),
            first_reusable_sequence: sequence,
            buffer: Vec::new(),
            failure: None,
        };
        writer.write_frame()?;
        Ok(writer)
    }

    /// Flushes on request until the log is closed.
    pub(super) fn run(mut self) {
        loop {
            let mut state = self.shared.state.lock();
            let flush_requested = &self.shared.flush_requested;
            flush_requested.wait_while(&mut state, |s| s.callbacks.is_empty() && !s.is_closed);
            let callbacks = mem::take(&mut state.callbacks);
            drop(state);
            if callbacks.is_empty() {
                if let Err(error) = self.mark_final_end() {
                    tracing::debug!(%error, "cannot record the end of the closed log");
                }
                return;
            }
            while self.is_stalled() && !self.shared.state.lock().is_closed {
                std::thread::sleep(FAULT_POLL_INTERVAL);
            }
            self.flush(callbacks);
            self.failure = self.failure.take().or_else(|| self.extend_segment().err());
        }
    }

    /// Does the work of [`Self::run`] as a task. Closing the log discards the requested flushes.
    pub(super) async fn run_simulated(mut self, simulator: &dyn Simulator) {
        loop {
            tokio::time::sleep(simulator.draw_flush_delay()).await;
            let mut state = self.shared.state.lock();
            if state.is_closed {
                return;
            }
            if self.is_stalled() {
                continue;
            }
            let callbacks = mem::take(&mut state.callbacks);
            drop(state);
            if !callbacks.is_empty() {
                self.flush(callbacks);
            }
        }
    }

    /// Lets the next start ignore unreadable blocks after the last frame.
    fn mark_final_end(&self) -> io::Result<()> {
        let (Some(end), None) = (self.flushed_end, &self.failure) else {
            return Ok(());
        };
        self.end_file.write_end(FlushedEnd {
            is_final: true,
            ..end
        })?;
        self.end_file.sync()
    }

    fn is_stalled(&self) -> bool {
        self.options.faults.borrow().is_disk_stalled
    }

    /// After one failure every request fails, because a later fsync can succeed although the
    /// failed write's data is gone.
    fn flush(&mut self, callbacks: Vec<FlushCallback>) {
        self.failure = self.failure.take().or_else(|| self.write_frame().err());
        self.shared.state.lock().completed_flush_count += callbacks.len() as u64;
        for callback in callbacks {
            callback(match &self.failure {
                Some(error) => Err(io::Error::new(error.kind(), error.to_string())),
                None => Ok(()),
            });
        }
        if self.failure.is_none() {
            self.failure = self.remove_purged_segments().err();
        }
    }

    /// Makes the current state durable with one write and one fsync.
    fn write_frame(&mut self) -> io::Result<()> {
        check_disk_space(&self.options.faults.borrow(), &self.options.directory)?;
        self.answer_seal_requests()?;
        if self.active_length >= self.options.segment_bytes {
            self.start_segment()?;
        }
        let mut state = self.shared.state.lock();
        let rewritten_index = state.first_rewritten_index.take();
        if let Some(index) = rewritten_index {
            state.index.mark_unflushed(index)?;
        }
        let (hard_state, fence, is_sole_voter) =
            (state.hard_state, state.fence, state.is_sole_voter);
        let (previous, entries) = state.index.get_unflushed();
        drop(state);
        let salt = self.active.salt;
        let (frame, start) = Frame::encode(&mut self.buffer, salt, hard_state, previous, &entries)?;
        let offset = self.active_length;
        let started_at = Instant::now();
        let write_durably = |bytes, offset| {
            self.active.file.write_all_at(bytes, offset)?;
            self.active.sync()
        };
        let written = if rewritten_index.is_some() {
            // A torn frame would truncate the flushed entries that it repeats. Recovery ignores this
            // one until it has its magic.
            let (magic, rest) = self.buffer[start..].split_at(MAGIC.len());
            write_durably(rest, offset + MAGIC.len() as u64)
                .and_then(|()| write_durably(magic, offset))
        } else {
            write_durably(&self.buffer[start..], offset)
        };
        if written.is_err() && offset == 0 {
            // The next attempt reuses an empty segment instead of adding one.
            let _ = self.active.file.set_len(0);
        }
        written?;
        let last_log_id = frame.get_last_log_id();
        self.end_file
            .write_end(*self.flushed_end.insert(FlushedEnd {
                frame_location: (self.active.sequence, offset),
                last_log: last_log_id.map(to_position),
                is_final: false,
            }))?;
        if is_sole_voter {
            self.end_file.sync()?;
        }
        if let Some(record_file) = &self.options.record_file {
            record_file.record_flush(summarize_state(hard_state, last_log_id), fence)?;
        }
        let (bytes, flush_us) = (self.buffer.len(), started_at.elapsed().as_micros());
        tracing::trace!(target: TIMING_TARGET, bytes, flush_us);
        self.shared
            .state
            .lock()
            .index
            .mark_flushed(&frame, &self.active, offset);

        if rewritten_index.is_some() {
            self.release_sealed_entries(previous.next_index());
        }
        self.active_length += frame.get_length();
        let end_index = previous.next_index() + entries.len() as u64;
        self.active_end_index = self.active_end_index.max(end_index);
        if self.buffer.capacity() > RETAINED_BUFFER_BYTES {
            self.buffer = Vec::new();
        }
        Ok(())
    }

    /// Writes zeros ahead of small frames, between flushes. Flushing a write over existing blocks
    /// needs no commit of the file system's journal, which is half of a small flush's latency.
    fn extend_segment(&mut self) -> io::Result<()> {
        let file = &self.active.file;
        if self.buffer.len() as u64 > SMALL_FRAME_BYTES {
            return Ok(());
        }
        self.allocated_length = self.allocated_length.max(self.active_length);
        let end = (self.active_length + EXTENSION_BYTES).min(self.options.segment_bytes);
        if self.allocated_length < end.min(self.active_length + SMALL_FRAME_BYTES) {
            let zeros = vec![0; (end - self.allocated_length) as usize];
            file.write_all_at(&zeros, self.allocated_length)?;
            self.active.sync()?;
            self.allocated_length = end;
        }
        Ok(())
    }

    fn answer_seal_requests(&mut self) -> io::Result<()> {
        let mut state = self.shared.state.lock();
        let (requests, last) = (mem::take(&mut state.seal_requests), state.index.get_last());
        drop(state);
        if requests.is_empty() {
            return Ok(());
        }
        remove_segments(mem::take(&mut self.reusable))?;
        self.start_segment()?;
        self.first_reusable_sequence = self.active.sequence;
        // Entries that were truncated must not keep their segment.
        self.release_sealed_entries(last.next_index());
        for request in requests {
            let describe = |sealed: &SealedSegment| (sealed.segment.path.clone(), sealed.end_index);
            drop(request.send(self.sealed.iter().map(describe).collect()));
        }
        Ok(())
    }

    /// Records that the sealed segments are not needed for the entries from `first_index` on.
    fn release_sealed_entries(&mut self, first_index: u64) {
        for sealed in &mut self.sealed {
            sealed.end_index = sealed.end_index.min(first_index);
        }
    }

    fn start_segment(&mut self) -> io::Result<()> {
        let sequence = self.active.sequence + 1;
        let segment = Segment::create(&self.options.directory, sequence, self.reusable.pop())?;
        self.allocated_length = segment.file.metadata()?.len();
        self.sealed.push_back(SealedSegment {
            segment: mem::replace(&mut self.active, Arc::new(segment)),
            end_index: mem::take(&mut self.active_end_index),
        });
        self.active_length = 0;
        Ok(())
    }

    fn remove_purged_segments(&mut self) -> io::Result<()> {
        let first_index = self.shared.state.lock().index.get_purged().next_index();
        let mut removed = Vec::new();
        while let Some(sealed) = self.sealed.pop_front_if(|s| s.end_index <= first_index) {
            let path = sealed.segment.path.clone();
            // A segment that a reader still has open must not be overwritten.
            match Arc::into_inner(sealed.segment) {
                Some(segment)
                    if self.reusable.len() < MAX_REUSABLE_COUNT
                        && segment.sequence >= self.first_reusable_sequence =>
                {
                    self.reusable.push(segment)
                }
                Some(segment) => removed.push(segment),
                None => fs::remove_file(path)?,
            }
        }
        remove_segments(removed)
    }
}

/// Closing a removed file frees its cached pages and its blocks, which takes about 25 ms for a full
/// segment. Every write would wait for that, so another thread does it.
fn remove_segments(segments: Vec<Segment>) -> io::Result<()> {
    (segments.iter()).try_for_each(|segment| fs::remove_file(&segment.path))?;
    if let Some(directory) = segments.first().and_then(|segment| segment.path.parent()) {
        let directory = directory.to_owned();
        // If no thread can start, this one closes them.
        let _ = WorkClass::Ingest.spawn_thread("log-removal", move || {
            // A power loss must not restore a shortened segment.
            if sync_directory(&directory).is_ok() {
                (segments.into_iter()).for_each(|segment| close_removed_file(segment.file));
            }
        });
    }
    Ok(())
}
