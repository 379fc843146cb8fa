//! The state of a source at one timestamp.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidegate_core::{CollectionId, Error, Result, Timestamp};
use xxhash_rust::xxh3::xxh3_64;

use super::{append_record, take_record};
use crate::deduplication::{Expiry, RequestRecord};
use crate::{Checksum, Collection, Snapshot, Store, StoreWriter};

/// A source's state without its rows. In its encoding, the deduplication entries after the base
/// follow it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Header {
    pub base: Timestamp,
    pub timestamp: Timestamp,
    pub checksum: Checksum,
    pub log_state: Vec<u8>,
    pub collections: Vec<Collection>,
    pub rebuild_timestamps: Vec<(CollectionId, Timestamp)>,
    /// The key, timestamp and value of each entry.
    pub metadata: Vec<(String, Timestamp, Vec<u8>)>,
    pub request_expiry: Option<Expiry>,
}

impl Header {
    pub(super) fn decode(bytes: &[u8]) -> Result<(Self, Vec<RequestRecord>)> {
        let (header, records) = take_record(bytes)?;
        let records = records.chunks_exact(size_of::<RequestRecord>());
        Ok((header, records.map(bytemuck::pod_read_unaligned).collect()))
    }
}

/// The hash of an encoded header, which identifies one difference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeaderId(u64);

impl HeaderId {
    /// Returns the id of the encoded `header`.
    pub fn from_header(header: &[u8]) -> Self {
        Self(xxh3_64(header))
    }
}

impl fmt::Display for HeaderId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// The pinned state of a source.
pub struct SourceState {
    /// The rows.
    pub snapshot: Snapshot,
    /// The timestamp through which the receiver has the rows.
    pub base: Timestamp,
    store: Arc<Store>,
    checksum: Checksum,
    log_state: Vec<u8>,
    request_expiry: Option<Expiry>,
    bucket_indexes: Vec<u64>,
}

impl StoreWriter {
    /// Pins the applied state, together with `log_state`, for a receiver at `base`. It visits no
    /// row. The base becomes zero unless it is below the applied timestamp.
    pub fn pin_source_state(&self, base: Timestamp, log_state: Vec<u8>) -> SourceState {
        let requests = self.state.requests.lock();
        let is_receiver_behind = base < self.state.timestamp;
        SourceState {
            snapshot: self.get_store().pin_latest(),
            base: if is_receiver_behind {
                base
            } else {
                Timestamp::ZERO
            },
            store: Arc::clone(self.get_store()),
            checksum: self.compute_checksum(),
            log_state,
            request_expiry: requests.create_summary().expiry,
            bucket_indexes: requests.list_bucket_indexes(),
        }
    }
}

impl SourceState {
    /// Returns the header for [`Spool::create`](super::Spool::create). Call it soon after pinning.
    ///
    /// # Errors
    ///
    /// `UNAVAILABLE` if deduplication entries have expired since then.
    pub fn encode_header(&self) -> Result<Vec<u8>> {
        let mut records = Vec::new();
        let timestamp = self.snapshot.get_timestamp();
        // The writer needs the lock for each command, so it is held for one bucket at a time.
        for &index in &self.bucket_indexes {
            let timestamps = self.base.next()..=timestamp;
            let bucket = self.store.requests.lock().copy_records(index, timestamps);
            records.extend(bucket.ok_or_else(|| {
                Error::unavailable(format!("deduplication bucket {index} has expired"))
            })?);
        }
        let (tables, metadata) = (self.snapshot.list_tables(), self.snapshot.list_metadata());
        let header = Header {
            base: self.base,
            timestamp,
            checksum: self.checksum,
            log_state: self.log_state.clone(),
            collections: tables
                .map(|table| (**table.get_collection()).clone())
                .collect(),
            rebuild_timestamps: self.snapshot.list_rebuild_timestamps().collect(),
            metadata: metadata
                .map(|(key, entry)| (key.to_owned(), entry.timestamp, entry.value.to_vec()))
                .collect(),
            request_expiry: self.request_expiry.clone(),
        };
        let mut bytes = Vec::new();
        append_record(&mut bytes, &header);
        bytes.extend_from_slice(bytemuck::cast_slice(&records));
        Ok(bytes)
    }
}
