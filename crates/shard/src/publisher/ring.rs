//! The recent changes of one layout, encoded once for all copies of each shard.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidegate_core::Timestamp;
use tidegate_proto::{PullChangesRequest, PullChangesResponse};

/// A copy that was away for longer takes a snapshot, so a light load does not fill the ring.
const MAX_SEGMENT_AGE: Duration = Duration::from_secs(60);

/// One sequence of records in a segment.
#[derive(Clone, Copy)]
pub(super) enum Buffer {
    Sketches,
    Changes(u32),
    OverlapChanges(u32),
}

impl Buffer {
    pub fn count_buffers(shard_count: u32) -> usize {
        Self::Changes(shard_count).get_index()
    }

    #[inline]
    pub fn get_index(self) -> usize {
        match self {
            Self::Sketches => 0,
            Self::Changes(shard) => 2 * shard as usize + 1,
            Self::OverlapChanges(shard) => 2 * shard as usize + 2,
        }
    }
}

/// The changes of consecutive store batches, in one allocation.
pub(super) struct Segment {
    /// The end of the last batch.
    timestamp: Timestamp,
    creation_time: Instant,
    bytes: Bytes,
    /// Buffer `i` has the bytes from `offsets[i]` to `offsets[i + 1]`.
    offsets: Box<[usize]>,
}

impl Segment {
    /// `buffers` are in the order of [`Buffer::get_index`].
    pub fn new(timestamp: Timestamp, buffers: &[Vec<u8>]) -> Self {
        let ends = buffers.iter().scan(0, |end, buffer| {
            *end += buffer.len();
            Some(*end)
        });
        Self {
            timestamp,
            creation_time: Instant::now(),
            bytes: buffers.concat().into(),
            offsets: std::iter::once(0).chain(ends).collect(),
        }
    }

    /// Adds `buffer` to `slices` unless it is empty, and returns its size.
    fn copy_buffer(&self, buffer: Buffer, slices: &mut Vec<Bytes>) -> usize {
        let index = buffer.get_index();
        let range = self.offsets[index]..self.offsets[index + 1];
        slices.extend((!range.is_empty()).then(|| self.bytes.slice(range.clone())));
        range.len()
    }

    fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.len() + size_of_val(&*self.offsets)
    }
}

pub(super) struct Ring {
    /// The segments hold every change after this timestamp.
    floor: Timestamp,
    segments: VecDeque<Segment>,
    memory_bytes: usize,
}

impl Ring {
    pub fn new(floor: Timestamp) -> Self {
        Self {
            floor,
            segments: VecDeque::new(),
            memory_bytes: 0,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// Appends `segment`, and evicts the oldest ones beyond `capacity_bytes`. With `catch_up`, the
    /// segments after its timestamp stay, whatever their age, within its further bytes.
    pub fn push(
        &mut self,
        segment: Segment,
        capacity_bytes: usize,
        catch_up: Option<(Timestamp, usize)>,
    ) {
        let now = segment.creation_time;
        if !segment.bytes.is_empty() {
            self.memory_bytes += segment.get_memory_bytes();
            self.segments.push_back(segment);
        }
        while let Some(oldest) = self.segments.pop_front_if(|oldest| {
            match catch_up.filter(|&(position, _)| position < oldest.timestamp) {
                Some((_, extra_bytes)) => self.memory_bytes > capacity_bytes + extra_bytes,
                None => {
                    self.memory_bytes > capacity_bytes
                        || now - oldest.creation_time > MAX_SEGMENT_AGE
                }
            }
        }) {
            self.memory_bytes -= oldest.get_memory_bytes();
            self.floor = oldest.timestamp;
        }
    }

    /// Returns the changes that `request` asks for, toward `newest`, the published timestamp: whole
    /// segments, until they reach `max_bytes`. Returns `None` if some were evicted.
    pub fn read(
        &self,
        request: &PullChangesRequest,
        newest: Timestamp,
        max_bytes: usize,
    ) -> Option<PullChangesResponse> {
        let after = Timestamp(request.after_timestamp);
        if after < self.floor {
            return None;
        }
        let mut response = PullChangesResponse {
            timestamp: newest.0,
            has_sketches: request.needs_sketches,
            ..Default::default()
        };
        let mut size_bytes = 0;
        let start = self
            .segments
            .partition_point(|segment| segment.timestamp <= after);
        for segment in self.segments.range(start..) {
            size_bytes +=
                segment.copy_buffer(Buffer::Changes(request.shard), &mut response.changes);
            segment.copy_buffer(
                Buffer::OverlapChanges(request.shard),
                &mut response.overlap_changes,
            );
            if request.needs_sketches {
                size_bytes += segment.copy_buffer(Buffer::Sketches, &mut response.sketches);
            }
            if size_bytes >= max_bytes && segment.timestamp < newest {
                (response.timestamp, response.has_more) = (segment.timestamp.0, true);
                break;
            }
        }
        Some(response)
    }
}
