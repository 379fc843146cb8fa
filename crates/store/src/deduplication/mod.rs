//! Remembers the first result of each `request_id`, for at-most-once writes.
//!
//! A UUIDv7 starts with its creation time, and an id outside the window is refused. So ids are
//! grouped into buckets by that time: only the newest buckets are written, which keeps them in the
//! cache, and a whole bucket expires at once. A bucket's index implies the high time bits, so the
//! rest of the id and the result fit into 24 bytes without loss. Older buckets are sorted arrays.
//!
//! Every decision depends only on the log, so it is the same on all replicas. The window is around
//! the commit timestamp. From cluster version 2 there is a second one around the leader's clock,
//! which differs only after that clock was set back.

mod clock;
mod difference;
mod expiry;

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use hashbrown::HashTable;
use serde::{Deserialize, Serialize};
use tidegate_core::{ClusterVersion, Error, ErrorCode, Result, Timestamp};
use uuid::Uuid;

pub(crate) use self::expiry::Expiry;

/// The largest accepted distance between the time in a `request_id` and the cluster's clock.
pub const DEDUPLICATION_WINDOW: Duration = Duration::from_secs(125);

const WINDOW_MS: u64 = DEDUPLICATION_WINDOW.as_millis() as u64;

/// An id that is refused for being up to this far ahead is remembered, so that a delayed copy does
/// not apply once the window has reached it.
const MAX_REMEMBERED_LEAD_MS: u64 = 30 * 60 * 1000;

/// A bucket spans 2^6 ms.
const BUCKET_SHIFT: u32 = 6;

/// A bucket of this age receives few new ids and is sorted.
const SORTING_AGE_MS: u64 = 1000;

/// The packed part of an entry is the id (82 bits), the error code (4) and the deleted count (42).
const COUNT_BITS: u32 = 42;
const COUNT_MASK: u64 = (1 << COUNT_BITS) - 1;
const OUTCOME_BITS: u32 = COUNT_BITS + 4;

/// The count of an outcome that has none.
const NO_COUNT: u64 = COUNT_MASK;

const _: () = assert!(
    Timestamp::from_unix_millis(MAX_REMEMBERED_LEAD_MS + WINDOW_MS + (2 << BUCKET_SHIFT)).0
        <= COUNT_MASK
        && ErrorCode::ALL.len() < 1 << (OUTCOME_BITS - COUNT_BITS)
);

/// The first result of a request. Its layout is part of the peer protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredOutcome {
    /// The timestamp of the first copy.
    pub timestamp: Timestamp,
    /// Present in a refusal.
    pub error_code: Option<ErrorCode>,
    /// Absent in a refusal, and in an outcome that was loaded from format version 1.
    pub deleted_count: Option<u32>,
}

/// A parsed `request_id`.
#[derive(Clone, Copy)]
pub(crate) struct RequestId {
    pub uuid: Uuid,
    unix_millis: u64,
}

impl RequestId {
    #[inline]
    pub fn parse(bytes: [u8; 16]) -> Result<Self> {
        let uuid = Uuid::from_bytes(bytes);
        if uuid.get_version_num() != 7 {
            return Err(Error::invalid_argument(format!(
                "request_id must be a UUIDv7, got {uuid}"
            )));
        }
        Ok(Self {
            uuid,
            unix_millis: (uuid.as_u128() >> 80) as u64,
        })
    }

    /// Refuses an id that is outside the window around `timestamp`.
    #[inline]
    fn check_window(self, timestamp: Timestamp) -> Result<()> {
        let now_ms = timestamp.to_unix_millis();
        if self.unix_millis.abs_diff(now_ms) <= WINDOW_MS {
            return Ok(());
        }
        let message = format!(
            "request_id {} has a time {} ms {} the cluster's clock, beyond the limit of {WINDOW_MS} ms",
            self.uuid,
            self.unix_millis.abs_diff(now_ms),
            if self.unix_millis < now_ms {
                "behind"
            } else {
                "ahead of"
            },
        );
        Err(Error::new(ErrorCode::RequestExpired, message))
    }

    /// Returns whether results for this id are stored and looked up at `timestamp`.
    #[inline]
    fn is_remembered(self, timestamp: Timestamp) -> bool {
        let now_ms = timestamp.to_unix_millis();
        (now_ms.saturating_sub(WINDOW_MS)..=now_ms + MAX_REMEMBERED_LEAD_MS)
            .contains(&self.unix_millis)
    }

    fn get_bucket_index(self) -> u64 {
        self.unix_millis >> BUCKET_SHIFT
    }

    /// Returns all bits except the version and those that the bucket index implies.
    fn get_key(self) -> u128 {
        let low_time_bits = u128::from(self.unix_millis % (1 << BUCKET_SHIFT));
        low_time_bits << 76 | self.uuid.as_u128() & ((1 << 76) - 1)
    }
}

/// Returns whether `request_id` is a UUIDv7 within [`DEDUPLICATION_WINDOW`] of `timestamp`.
pub fn is_request_id_in_window(request_id: [u8; 16], timestamp: Timestamp) -> bool {
    RequestId::parse(request_id).is_ok_and(|id| id.check_window(timestamp).is_ok())
}

/// A request's key and outcome. Its layout is part of the stored format.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
struct Entry {
    packed: [u8; 16],
    timestamp: u64,
}

impl Entry {
    #[inline]
    fn new(key: u128, outcome: StoredOutcome) -> Self {
        let code_number = outcome.error_code.map_or(0, |code| code as u64 + 1);
        let count = outcome.deleted_count.map_or(NO_COUNT, u64::from);
        let packed = key << OUTCOME_BITS | u128::from(code_number << COUNT_BITS | count);
        Self {
            packed: packed.to_le_bytes(),
            timestamp: outcome.timestamp.0,
        }
    }

    #[inline]
    fn get_key(&self) -> u128 {
        u128::from_le_bytes(self.packed) >> OUTCOME_BITS
    }

    fn get_outcome(&self) -> StoredOutcome {
        let bits = u128::from_le_bytes(self.packed) as u64 % (1 << OUTCOME_BITS);
        StoredOutcome {
            timestamp: Timestamp(self.timestamp),
            error_code: ErrorCode::ALL
                .into_iter()
                .find(|&code| code as u64 + 1 == bits >> COUNT_BITS),
            deleted_count: (bits & COUNT_MASK).try_into().ok(),
        }
    }
}

fn hash_key(key: u128) -> u64 {
    // The caller chooses the request ids, so the hash has a secret.
    static SEED: LazyLock<u64> = LazyLock::new(rand::random);
    xxhash_rust::xxh3::xxh3_64_with_seed(&key.to_le_bytes(), *SEED)
}

/// Returns the index of the oldest bucket that is still needed at `unix_millis`.
fn get_first_bucket_index(unix_millis: u64) -> u64 {
    unix_millis.saturating_sub(WINDOW_MS) >> BUCKET_SHIFT
}

/// An entry as a checkpoint stores it.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub(crate) struct RequestRecord {
    pub bucket_index: u64,
    entry: Entry,
}

/// An entry in format version 1, which has the commit timestamp's offset instead of the count.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub(crate) struct RequestRecordV1 {
    bucket_index: u64,
    packed: [u8; 16],
}

/// Returns a lower bound of the commit timestamps in a bucket, at cluster version 1.
fn get_base_timestamp(bucket_index: u64) -> u64 {
    let start_ms = bucket_index << BUCKET_SHIFT;
    Timestamp::from_unix_millis(start_ms.saturating_sub(MAX_REMEMBERED_LEAD_MS)).0
}

impl From<&RequestRecordV1> for RequestRecord {
    fn from(record: &RequestRecordV1) -> Self {
        let packed = u128::from_le_bytes(record.packed);
        let base_timestamp = get_base_timestamp(record.bucket_index);
        Self {
            bucket_index: record.bucket_index,
            entry: Entry {
                packed: (packed | u128::from(NO_COUNT)).to_le_bytes(),
                timestamp: base_timestamp.wrapping_add(packed as u64 & COUNT_MASK),
            },
        }
    }
}

impl From<&RequestRecord> for RequestRecordV1 {
    fn from(record: &RequestRecord) -> Self {
        let offset = record.entry.timestamp - get_base_timestamp(record.bucket_index);
        let packed = u128::from_le_bytes(record.entry.packed) & !u128::from(COUNT_MASK);
        Self {
            bucket_index: record.bucket_index,
            packed: (packed | u128::from(offset)).to_le_bytes(),
        }
    }
}

/// Up to [`RECORDS_PER_CHUNK`] records. One growing array would pause the writer to copy itself.
pub(crate) type RequestChunk = Vec<RequestRecord>;

const RECORDS_PER_CHUNK: usize = 2048;

#[derive(Default)]
struct Bucket {
    sorted: Vec<Entry>,
    unsorted: HashTable<Entry>,
}

impl Bucket {
    fn count_entries(&self) -> usize {
        self.sorted.len() + self.unsorted.len()
    }

    fn sort(&mut self) {
        self.sorted.reserve_exact(self.unsorted.len());
        self.sorted.extend(std::mem::take(&mut self.unsorted));
        self.sorted.sort_unstable_by_key(Entry::get_key);
        self.sorted.shrink_to_fit();
    }
}

/// What a checkpoint needs besides the new entries.
pub(crate) struct WindowSummary {
    pub first_bucket_index: u64,
    pub entry_count: usize,
    pub expiry: Option<Expiry>,
}

impl WindowSummary {
    pub fn is_needed(&self, record: &RequestRecord) -> bool {
        record.bucket_index >= self.first_bucket_index
            && self
                .expiry
                .as_ref()
                .is_none_or(|expiry| !expiry.is_dropped(record.bucket_index))
    }
}

#[derive(Default)]
pub(crate) struct DeduplicationWindow {
    /// Absent at cluster version 1, where buckets expire by the commit timestamp.
    expiry: Option<Expiry>,
    buckets: BTreeMap<u64, Bucket>,
    /// The buckets below this index have been sorted.
    first_unsorted_index: u64,
    /// The entries since the last checkpoint, if the store writes checkpoints.
    unsaved_records: Option<Vec<RequestChunk>>,
}

impl DeduplicationWindow {
    pub fn enable_checkpoints(&mut self) {
        self.unsaved_records.get_or_insert_default();
    }

    /// Adds saved entries. [`advance`](Self::advance) must not have been called yet.
    pub fn load(&mut self, records: &[RequestRecord]) {
        for group in records.chunk_by(|first, second| first.bucket_index == second.bucket_index) {
            let entries = group.iter().map(|record| record.entry);
            self.buckets
                .entry(group[0].bucket_index)
                .or_default()
                .sorted
                .extend(entries);
        }
    }

    /// Makes the loaded entries searchable.
    pub fn finish_loading(&mut self, timestamp: Timestamp, expiry: Option<Expiry>) {
        self.buckets.retain(|&index, _| match &expiry {
            Some(expiry) => !expiry.is_dropped(index),
            None => index >= get_first_bucket_index(timestamp.to_unix_millis()),
        });
        self.expiry = expiry;
        self.buckets.values_mut().for_each(Bucket::sort);
        self.first_unsorted_index = self.get_sorting_end_index(timestamp);
    }

    pub fn has_wall_clock(&self) -> bool {
        self.expiry.is_some()
    }

    /// Switches to the rules of cluster version 2. The last `advance` was to `timestamp`.
    pub fn enable_wall_clock(&mut self, timestamp: Timestamp) {
        self.expiry = Some(Expiry::new(timestamp, &mut self.buckets));
    }

    /// Returns the least timestamp of a batch that the leader has `proposed` after `applied`.
    #[inline]
    pub fn start_batch(
        &mut self,
        proposed: Timestamp,
        applied: Timestamp,
        version: ClusterVersion,
    ) -> Timestamp {
        match &mut self.expiry {
            Some(expiry) => expiry.record_proposal(proposed, applied, version, &mut self.buckets),
            None => proposed,
        }
    }

    /// Returns what [`start_batch`](Self::start_batch) would, without its effects.
    #[inline]
    pub fn predict_batch_start(
        &self,
        proposed: Timestamp,
        applied: Timestamp,
        version: ClusterVersion,
    ) -> Timestamp {
        let clock = self.expiry.as_ref().map(|expiry| expiry.clock);
        clock.map_or(proposed, |mut clock| {
            clock.record_proposal(proposed, applied, version)
        })
    }

    #[inline]
    fn read_clock(&self, timestamp: Timestamp) -> Timestamp {
        self.expiry.as_ref().map_or(timestamp, |expiry| {
            Timestamp::from_unix_millis(expiry.clock.unix_millis)
        })
    }

    fn get_sorting_end_index(&self, timestamp: Timestamp) -> u64 {
        self.read_clock(timestamp)
            .to_unix_millis()
            .saturating_sub(SORTING_AGE_MS)
            >> BUCKET_SHIFT
    }

    #[inline]
    pub fn is_dropped(&self, id: RequestId) -> bool {
        self.expiry
            .as_ref()
            .is_some_and(|expiry| expiry.is_dropped(id.get_bucket_index()))
    }

    /// Returns whether results for `id` are stored and looked up at `timestamp`.
    #[inline]
    pub fn is_remembered(&self, id: RequestId, timestamp: Timestamp) -> bool {
        (id.is_remembered(timestamp) || id.is_remembered(self.read_clock(timestamp)))
            && !self.is_dropped(id)
    }

    /// Refuses an `id` that is outside both windows, or whose first result may have been dropped.
    #[inline]
    pub fn check_window(&self, id: RequestId, timestamp: Timestamp) -> Result<()> {
        id.check_window(self.read_clock(timestamp))
            .or_else(|error| id.check_window(timestamp).map_err(|_| error))?;
        if self.is_dropped(id) {
            let message = format!(
                "request_id {} has a time whose results expired before the cluster's clock was set back",
                id.uuid
            );
            return Err(Error::new(ErrorCode::RequestExpired, message));
        }
        Ok(())
    }

    #[inline]
    pub fn find(&self, id: RequestId) -> Option<StoredOutcome> {
        let (bucket, key) = (self.buckets.get(&id.get_bucket_index())?, id.get_key());
        let entry = bucket
            .unsorted
            .find(hash_key(key), |entry| entry.get_key() == key)
            .or_else(|| {
                let index = bucket.sorted.binary_search_by_key(&key, Entry::get_key);
                bucket.sorted.get(index.ok()?)
            });
        entry.map(Entry::get_outcome)
    }

    /// Stores the outcome of a new `id`, which must be remembered at the outcome's timestamp.
    #[inline]
    pub fn insert(&mut self, id: RequestId, outcome: StoredOutcome) {
        debug_assert_eq!(self.find(id), None, "the window has the request id");
        let entry = Entry::new(id.get_key(), outcome);
        let bucket_index = id.get_bucket_index();
        let bucket = self.buckets.entry(bucket_index).or_default();
        let hash_entry = |entry: &Entry| hash_key(entry.get_key());
        bucket
            .unsorted
            .insert_unique(hash_entry(&entry), entry, hash_entry);
        // Clients with slow clocks keep writing to old buckets, which are then sorted again at
        // geometrically growing sizes.
        if bucket_index < self.first_unsorted_index
            && bucket.unsorted.len() > 64 + bucket.sorted.len() / 2
        {
            bucket.sort();
        }
        if let Some(chunks) = &mut self.unsaved_records {
            let records = match chunks.last_mut() {
                Some(records) if records.len() < RECORDS_PER_CHUNK => records,
                _ => chunks.push_mut(Vec::with_capacity(RECORDS_PER_CHUNK)),
            };
            records.push(RequestRecord {
                bucket_index,
                entry,
            });
        }
    }

    /// Drops and compacts buckets. No later command has a timestamp below `timestamp`.
    pub fn advance(&mut self, timestamp: Timestamp) {
        let end_index = self.get_sorting_end_index(timestamp);
        if end_index <= self.first_unsorted_index {
            self.first_unsorted_index = end_index;
            return;
        }
        if self.expiry.is_none() {
            let first_index = get_first_bucket_index(timestamp.to_unix_millis());
            self.buckets = self.buckets.split_off(&first_index);
        }
        self.buckets
            .range_mut(self.first_unsorted_index..end_index)
            .for_each(|(_, bucket)| bucket.sort());
        self.first_unsorted_index = end_index;
    }

    pub fn create_summary(&self) -> WindowSummary {
        WindowSummary {
            first_bucket_index: self.buckets.keys().next().copied().unwrap_or(u64::MAX),
            entry_count: self.buckets.values().map(Bucket::count_entries).sum(),
            expiry: self.expiry.clone(),
        }
    }

    pub fn take_unsaved_records(&mut self) -> Vec<RequestChunk> {
        self.unsaved_records
            .as_mut()
            .map(std::mem::take)
            .unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    const START_MS: u64 = 1_800_000_000_000;

    fn create_id(unix_millis: u64, random: &mut StdRng) -> RequestId {
        let uuid =
            uuid::Builder::from_unix_timestamp_millis(unix_millis, &random.random()).into_uuid();
        RequestId::parse(uuid.into_bytes()).unwrap()
    }

    #[test]
    fn outcomes_round_trip_at_the_extremes_of_the_window() {
        let mut random = StdRng::seed_from_u64(1);
        let mut window = DeduplicationWindow::default();
        for now_ms in START_MS..START_MS + 130 {
            let timestamp = Timestamp(Timestamp::from_unix_millis(now_ms + 1).0 - 1);
            for id_ms in [now_ms - WINDOW_MS, now_ms, now_ms + MAX_REMEMBERED_LEAD_MS] {
                for error_code in ErrorCode::ALL.map(Some).into_iter().chain([None]) {
                    let (id, outcome) = (
                        create_id(id_ms, &mut random),
                        StoredOutcome {
                            timestamp,
                            error_code,
                            deleted_count: *[None, Some(0), Some(u32::MAX)]
                                .choose(&mut random)
                                .unwrap(),
                        },
                    );
                    assert!(id.is_remembered(timestamp));
                    assert_eq!(window.find(id), None);
                    window.insert(id, outcome);
                    assert_eq!(window.find(id), Some(outcome));

                    let record = RequestRecord {
                        bucket_index: id.get_bucket_index(),
                        entry: Entry::new(id.get_key(), outcome),
                    };
                    let entry = RequestRecord::from(&RequestRecordV1::from(&record)).entry;
                    let expected = StoredOutcome {
                        deleted_count: None,
                        ..outcome
                    };
                    assert_eq!(
                        (entry.get_key(), entry.get_outcome()),
                        (id.get_key(), expected)
                    );
                }
            }
            window.advance(timestamp);
        }
    }

    #[test]
    fn ids_that_differ_in_one_bit_are_distinct() {
        let id = create_id(START_MS, &mut StdRng::seed_from_u64(2));
        let mut window = DeduplicationWindow::default();
        window.insert(
            id,
            StoredOutcome {
                timestamp: Timestamp::from_unix_millis(START_MS),
                error_code: None,
                deleted_count: None,
            },
        );
        let others = (0..128)
            .filter_map(|bit| RequestId::parse((id.uuid.as_u128() ^ 1 << bit).to_be_bytes()).ok());
        assert_eq!(
            others.filter(|&other| window.find(other).is_none()).count(),
            124
        );
    }

    #[test]
    fn entries_stay_for_the_whole_window_and_are_then_freed() {
        let mut random = StdRng::seed_from_u64(3);
        let mut window = DeduplicationWindow::default();
        let mut ids = Vec::new();
        let end_ms = START_MS + 3 * WINDOW_MS;
        for now_ms in (START_MS..=end_ms).step_by(5) {
            let timestamp = Timestamp::from_unix_millis(now_ms);
            let id = create_id(
                now_ms / 10_000 * 10_000 - random.random_range(0..100),
                &mut random,
            );
            window.insert(
                id,
                StoredOutcome {
                    timestamp,
                    error_code: None,
                    deleted_count: None,
                },
            );
            window.advance(timestamp);
            ids.push((id, timestamp));
        }
        for (id, timestamp) in ids {
            let found = window.find(id).map(|outcome| outcome.timestamp);
            if id.is_remembered(Timestamp::from_unix_millis(end_ms)) {
                assert_eq!(found, Some(timestamp));
            } else if id.unix_millis < end_ms - WINDOW_MS - 1000 {
                assert_eq!(found, None);
            }
        }
    }
}
