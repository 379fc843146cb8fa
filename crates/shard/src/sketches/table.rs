//! The newest sketches of a change stream, in a ring buffer with hash chains.
//!
//! The ring always holds every upsert after its oldest one. So the newest record of a key at or before
//! a watermark describes the version that is live at that watermark, unless the row was deleted.

use bytes::Bytes;
use parking_lot::RwLock;
use smallvec::SmallVec;
use tidegate_core::limits::MAX_OWN_ROWS;
use tidegate_core::{ClusterIdentity, CollectionId, Metric, Result, RowKey, Timestamp};
use tidegate_kernels::prefetch;
use tidegate_placement::RowShards;
use tidegate_store::difference::take_record;

use super::SketchRecord;
use super::code::CenteredQuery;
use crate::{Layout, LayoutId, Placement};

/// Each record starts with the position of the previous one in its bucket.
const LINK_BYTES: usize = size_of::<u64>();
/// A bucket then has one or two records of 64 dimensions.
const RING_BYTES_PER_BUCKET: usize = 128;
/// Holds a few records of the longest vectors.
const MIN_RING_BYTES: usize = 8 << 10;
/// A lookup gives up after this many records, such as those of a frequently written key in its bucket.
const MAX_CHAIN_LENGTH: usize = 256;

/// The own rows of one search.
#[derive(Clone, Copy)]
pub struct SketchQuery<'a> {
    /// The history of `watermark`.
    pub identity: ClusterIdentity,
    /// The timestamp of the search.
    pub watermark: Timestamp,
    /// The layout that the search uses.
    pub layout: &'a Layout,
    /// The searched collection.
    pub collection: CollectionId,
    /// The query vector, already validated against the collection.
    pub vector: &'a [f32],
    /// The rows that the token names.
    pub keys: &'a [RowKey],
}

/// What holds for the only live row with a key, if there is one.
#[derive(Clone, Copy, Debug)]
pub struct RowBound {
    /// The row's key.
    pub key: RowKey,
    /// The shards that store it.
    pub shards: RowShards,
    /// Its score is no better than this.
    pub best_score: f64,
}

/// The bounds of a token's rows.
pub type RowBounds = SmallVec<[RowBound; MAX_OWN_ROWS]>;

impl RowBound {
    /// Returns whether the row's score can be as good as `score`.
    pub fn can_reach(&self, metric: Metric, score: f32) -> bool {
        match metric {
            Metric::L2 => self.best_score <= f64::from(score),
            Metric::Cosine | Metric::Dot => self.best_score >= f64::from(score),
        }
    }
}

/// The sketches of the most recent upserts in all shards of one layout.
pub struct SketchTable {
    layout: LayoutId,
    capacity_bytes: usize,
    /// Absent while the stream carries no sketches.
    ring: RwLock<Option<Ring>>,
}

#[derive(Default)]
struct Ring {
    identity: ClusterIdentity,
    /// No upsert through this timestamp is still to come.
    timestamp: Timestamp,
    /// Allocated for the first record.
    bytes: Vec<u8>,
    /// The position of each bucket's newest record.
    buckets: Vec<u64>,
    /// Positions never wrap. They start above the length of `bytes`, so 0 counts as overwritten.
    end_position: u64,
}

impl SketchTable {
    pub(crate) fn new(layout: LayoutId, capacity_bytes: usize) -> Self {
        Self {
            layout,
            capacity_bytes: capacity_bytes.max(MIN_RING_BYTES),
            ring: RwLock::default(),
        }
    }

    /// Forgets all sketches, because the stream has left some out.
    pub(crate) fn clear(&self) {
        *self.ring.write() = None;
    }

    /// Adds the records of `segments` that are newer than the table, and thereby reaches `timestamp`.
    pub(crate) fn append(
        &self,
        identity: ClusterIdentity,
        timestamp: Timestamp,
        segments: &[Bytes],
    ) -> Result<()> {
        let mut ring = self.ring.write();
        let ring = ring.get_or_insert_default();
        let mut records = Vec::new();
        for mut bytes in segments.iter().map(|segment| &segment[..]) {
            while !bytes.is_empty() {
                if ring.bytes.is_empty() {
                    ring.bytes = vec![0; self.capacity_bytes];
                    ring.buckets = vec![0; self.capacity_bytes / RING_BYTES_PER_BUCKET];
                    ring.end_position = 2 * self.capacity_bytes as u64;
                }
                let (record, rest) = take_record::<SketchRecord<'_>>(bytes)?;
                if record.timestamp > ring.timestamp {
                    records.push((
                        ring.prefetch_bucket(record.key),
                        &bytes[..bytes.len() - rest.len()],
                    ));
                }
                bytes = rest;
            }
        }
        records
            .into_iter()
            .for_each(|(bucket, record)| ring.push_record(bucket, record));
        (ring.identity, ring.timestamp) = (identity, timestamp);
        Ok(())
    }

    /// Returns a bound for each of `query.keys`, or `None` if any has none.
    pub fn bound_rows(&self, query: SketchQuery<'_>) -> Option<RowBounds> {
        let Placement::Neighborhood(neighborhoods) = query.layout.get_placement(query.collection)
        else {
            return None;
        };
        let ring = self.ring.read();
        let ring = ring.as_ref().filter(|ring| {
            (self.layout, ring.identity) == (query.layout.get_id(), query.identity)
                && ring.timestamp >= query.watermark
                && !ring.bytes.is_empty()
        })?;
        let buckets: SmallVec<[usize; MAX_OWN_ROWS]> = query
            .keys
            .iter()
            .map(|&key| ring.prefetch_bucket(key))
            .collect();
        let centered = CenteredQuery::new(&neighborhoods.projection, query.vector);
        for bytes in buckets
            .iter()
            .filter_map(|&bucket| ring.read_from(ring.buckets[bucket]))
        {
            prefetch(&bytes[..bytes.len().min(RING_BYTES_PER_BUCKET)]);
        }
        let bounds = query.keys.iter().zip(buckets).map(|(&key, bucket)| {
            let record = ring
                .iter_bucket(bucket)
                .take(MAX_CHAIN_LENGTH)
                .find(|record| {
                    (record.key, record.collection) == (key, query.collection)
                        && record.timestamp <= query.watermark
                })?;
            Some(RowBound {
                key,
                shards: record.shards?,
                best_score: centered.bound_score(&record.sketch),
            })
        });
        bounds.collect()
    }
}

impl Ring {
    /// Returns the bucket of `key`, and starts loading it.
    fn prefetch_bucket(&self, key: RowKey) -> usize {
        let bucket = ((u128::from(key.0) * self.buckets.len() as u128) >> 64) as usize;
        prefetch(&self.buckets[bucket..=bucket]);
        bucket
    }

    fn get_offset(&self, position: u64) -> usize {
        (position % self.bytes.len() as u64) as usize
    }

    fn push_record(&mut self, bucket: usize, record: &[u8]) {
        let size_bytes = LINK_BYTES + record.len();
        let mut offset = self.get_offset(self.end_position);
        if offset + size_bytes > self.bytes.len() {
            self.end_position += (self.bytes.len() - std::mem::take(&mut offset)) as u64;
        }
        let previous = std::mem::replace(&mut self.buckets[bucket], self.end_position);
        self.bytes[offset..][..LINK_BYTES].copy_from_slice(&previous.to_le_bytes());
        self.bytes[offset..][LINK_BYTES..size_bytes].copy_from_slice(record);
        self.end_position += size_bytes as u64;
    }

    /// Returns the bytes from `position` on, unless they have been overwritten.
    fn read_from(&self, position: u64) -> Option<&[u8]> {
        (position + self.bytes.len() as u64 >= self.end_position)
            .then(|| &self.bytes[self.get_offset(position)..])
    }

    /// Returns the records of `bucket`, newest first.
    fn iter_bucket(&self, bucket: usize) -> impl Iterator<Item = SketchRecord<'_>> {
        let mut position = self.buckets[bucket];
        std::iter::from_fn(move || {
            let (link, bytes) = self.read_from(position)?.split_first_chunk()?;
            position = u64::from_le_bytes(*link);
            Some(take_record(bytes).expect("the record was decoded before").0)
        })
    }
}
