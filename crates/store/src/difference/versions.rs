//! Identifies row versions across replicas, and moves them between stores.

use std::hash::Hasher;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use tidegate_core::command::Upsert;
use tidegate_core::{CollectionId, Error, Result, RowKey, Timestamp};
use tidegate_scheduler::yield_cpu;

use super::spool::SpoolFile;
use super::{ListedVersion, append_record, read_records, take_record};
use crate::checksum::compute_content_checksum;
use crate::disk::run_disk_read;
use crate::table::PREFETCH_GROUP_SIZE;
use crate::{Effect, ResolvedChange, Row, Snapshot, VersionContent};

/// The message with which [`read_live_version`] fails for a damaged row. Peers match it.
pub const DAMAGED_VERSION_MESSAGE: &str = "the row is damaged on this node too";

/// Names a row version on every replica. Ids sort in commit order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VersionId {
    pub(super) timestamp: Timestamp,
    pub(super) collection: CollectionId,
    #[serde(with = "postcard::fixint::le")]
    pub(super) key: u64,
    #[serde(with = "postcard::fixint::le")]
    pub(super) fingerprint: u64,
}

impl VersionId {
    /// Returns the id of `row` in `collection`. It reads no file.
    pub fn from_row(collection: CollectionId, row: &Row<'_>) -> Self {
        Self {
            timestamp: row.commit_timestamp,
            collection,
            key: RowKey::from_id(row.id).0,
            fingerprint: row.compute_fingerprint(),
        }
    }

    /// Returns the id of the version that `change` inserts, computed from its content.
    pub(super) fn from_change(change: &ResolvedChange<'_>) -> Option<Self> {
        let Effect::Upsert(row) = change.effect else {
            return None;
        };
        Some(Self {
            timestamp: change.timestamp,
            collection: change.collection,
            key: RowKey::from_id(row.id).0,
            fingerprint: compute_fingerprint(
                row.id,
                change.timestamp,
                compute_content_checksum(row),
            ),
        })
    }
}

/// Tells the versions in one collection apart. Ids with one key and one checksum term are easy to
/// construct, so it uses another hash function than those.
pub fn compute_fingerprint(id: &str, timestamp: Timestamp, content_checksum: u32) -> u64 {
    let mut hasher = SipHasher13::new_with_keys(timestamp.0, content_checksum.into());
    hasher.write(id.as_bytes());
    hasher.finish()
}

impl Row<'_> {
    /// Returns a hash of the id, the commit timestamp and the content. It reads no vector.
    pub fn compute_fingerprint(&self) -> u64 {
        compute_fingerprint(self.id, self.commit_timestamp, self.content_checksum)
    }

    /// Passes the change that inserts this row into `collection` to `visit`.
    #[inline]
    pub fn visit_change(&self, collection: CollectionId, visit: impl FnOnce(&ResolvedChange<'_>)) {
        visit(&ResolvedChange {
            timestamp: self.commit_timestamp,
            collection,
            effect: Effect::Upsert(Upsert {
                id: self.id,
                vector: &self.vector.read_bytes(),
                vector_type: self.vector.get_type(),
                attributes: &self.attributes.read(),
            }),
        });
    }
}

/// Returns those of `versions` that are visible in `snapshot`, for [`VersionBatch::add_rows`].
/// It omits damaged rows and a few around them, which another peer can serve.
pub fn read_versions(snapshot: &Snapshot, versions: &[VersionId]) -> Vec<u8> {
    let mut bytes = Vec::new();
    let is_same_version =
        |version: &VersionId, row: &Row<'_>| row.compute_fingerprint() == version.fingerprint;
    for group in versions.chunks(PREFETCH_GROUP_SIZE) {
        let intact_length = bytes.len();
        if run_disk_read(|| append_versions(snapshot, group, is_same_version, &mut bytes)).is_err()
        {
            bytes.truncate(intact_length);
        }
        yield_cpu();
    }
    bytes
}

/// Appends the visible rows that have the key of one of `versions`, and pass `is_match` with it.
fn append_versions(
    snapshot: &Snapshot,
    versions: &[VersionId],
    is_match: impl Fn(&VersionId, &Row<'_>) -> bool,
    bytes: &mut Vec<u8>,
) {
    let mut rows = Vec::with_capacity(versions.len());
    for version in versions {
        let Some(table) = snapshot.get_table(version.collection) else {
            continue;
        };
        table.visit_by_key(RowKey(version.key), |slot| {
            if let Some(row) = table.get_row(slot).filter(|row| is_match(version, row)) {
                table.prefetch_vector(slot);
                rows.push((version.collection, row));
            }
        });
    }
    for (collection, row) in rows {
        row.visit_change(collection, |change| append_record(bytes, change));
    }
}

/// Returns the row of `version` as `snapshot` has it, for [`find_live_version`]: that version, a
/// later one, or nothing if the row was deleted.
///
/// # Errors
///
/// `UNAVAILABLE` if `snapshot` is incomplete or older than `version`, or if the row is damaged.
pub fn read_live_version(snapshot: &Snapshot, version: VersionId) -> Result<Vec<u8>> {
    if !snapshot.is_complete() || snapshot.get_timestamp() < version.timestamp {
        let message = format!("the node lacks the rows at timestamp {}", version.timestamp);
        return Err(Error::unavailable(message));
    }
    let (mut bytes, create_error) = (Vec::new(), || Error::unavailable(DAMAGED_VERSION_MESSAGE));
    // A failed read would start a repair, whose request would start the caller's next one.
    if is_row_damaged(snapshot, version) {
        return Err(create_error());
    }
    run_disk_read(|| append_versions(snapshot, &[version], |_, _| true, &mut bytes))
        .map_err(|_| create_error())?;
    Ok(bytes)
}

/// Returns whether a visible row with the key of `version` has a damaged record. It starts no repair.
fn is_row_damaged(snapshot: &Snapshot, version: VersionId) -> bool {
    let mut is_damaged = false;
    if let Some(table) = snapshot.get_table(version.collection) {
        table.visit_by_key(RowKey(version.key), |slot| {
            is_damaged |= table.verify_content(slot).is_err();
        });
    }
    is_damaged
}

/// Returns the commit timestamp and the content of the row `id` in the result of [`read_live_version`].
pub fn find_live_version(rows: &[u8], id: &str) -> Result<Option<(Timestamp, VersionContent)>> {
    let mut version = None;
    read_records(rows, |change: ResolvedChange<'_>| {
        if let Effect::Upsert(row) = change.effect
            && row.id == id
        {
            version = Some((
                change.timestamp,
                (row.vector.to_vec(), row.attributes.to_owned()),
            ));
        }
    })?;
    Ok(version)
}

/// Missing versions that are fetched together, and those of them that have arrived.
#[derive(Default)]
pub struct VersionBatch {
    /// In commit order, each with its encoded change once that has arrived.
    pub(super) versions: Vec<(ListedVersion, Option<Box<[u8]>>)>,
    /// The file that holds the versions that have arrived, once it is durable.
    pub(super) file: Option<SpoolFile>,
}

impl VersionBatch {
    /// Returns the versions that have not arrived.
    pub fn list_missing_versions(&self) -> Vec<VersionId> {
        let missing = self.versions.iter().filter(|(_, record)| record.is_none());
        missing.map(|(version, _)| version.id).collect()
    }

    /// Returns the size of all its rows.
    pub fn get_size_bytes(&self) -> u64 {
        let sizes = self.versions.iter().map(|(version, _)| version.size_bytes);
        sizes.map(u64::from).sum()
    }

    /// Adds the result of [`read_versions`]. It ignores a row whose content does not match its id.
    ///
    /// # Errors
    ///
    /// `INVALID_ARGUMENT` if `bytes` are malformed.
    pub fn add_rows(&mut self, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            let (change, rest) = take_record(bytes)?;
            let find_index = |id| {
                let index = self
                    .versions
                    .binary_search_by_key(&id, |(version, _)| version.id);
                index.ok()
            };
            if let Some(index) = VersionId::from_change(&change).and_then(find_index) {
                self.versions[index].1 = Some(bytes[..bytes.len() - rest.len()].into());
            }
            bytes = rest;
        }
        Ok(())
    }
}
