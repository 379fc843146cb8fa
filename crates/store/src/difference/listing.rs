//! Lists the rows of a source by collection and key, and compares them with a receiver's.
//!
//! Both sides hold one page at a time, and neither reads a vector.

use std::collections::HashSet;
use std::io;

use serde::{Deserialize, Serialize};
use tidegate_core::{CollectionId, RowKey, Timestamp};
use tidegate_scheduler::yield_cpu;

use super::VersionId;
use super::versions::compute_fingerprint;
use crate::checksum::compute_checksum_term;
use crate::{Row, Snapshot, TableView};

/// The position at which a page starts. The default is that of the first page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    collection: CollectionId,
    key: u64,
}

/// A version that the receiver lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ListedVersion {
    /// Its id.
    pub id: VersionId,
    /// The size of its row id, vector and attributes.
    pub size_bytes: u32,
}

/// A row that was committed after the base.
#[derive(Debug, Serialize, Deserialize)]
struct NewRow {
    #[serde(with = "postcard::fixint::le")]
    key: u64,
    #[serde(with = "postcard::fixint::le")]
    fingerprint: u64,
    #[serde(with = "postcard::fixint::le")]
    content_checksum: u32,
    timestamp: Timestamp,
    size_bytes: u32,
}

/// All rows of one collection from the key of `start` through `last_key`.
#[derive(Debug, Serialize, Deserialize)]
struct KeyRange {
    start: Cursor,
    last_key: u64,
    /// The little-endian fingerprints of the rows that were committed through the base.
    old_rows: Vec<[u8; 8]>,
    /// In key order.
    new_rows: Vec<NewRow>,
}

impl KeyRange {
    fn has_new_version(&self, key: u64, id: &str) -> bool {
        let start = self.new_rows.partition_point(|row| row.key < key);
        self.new_rows[start..]
            .iter()
            .take_while(|row| row.key == key)
            .any(|row| {
                row.fingerprint == compute_fingerprint(id, row.timestamp, row.content_checksum)
            })
    }
}

/// A part of the list of a source's rows.
#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    ranges: Vec<KeyRange>,
    next: Option<Cursor>,
}

/// What a receiver learns from a [`Page`], besides its deleted rows.
#[derive(Default, Serialize, Deserialize)]
pub struct PageDifference {
    /// The versions to fetch.
    pub missing_versions: Vec<ListedVersion>,
    /// The wrapping sum of the checksum terms of those versions and of the retained rows.
    pub checksum_sum: u64,
    /// The start of the next page, if there is one.
    pub next: Option<Cursor>,
}

/// Returns the visible rows from `first_key` on with their keys, in key order.
fn scan_rows(table: TableView<'_>, first_key: u64) -> impl Iterator<Item = (u64, Row<'_>)> {
    table
        .scan_by_key(RowKey(first_key))
        .filter_map(move |(key, slot)| {
            yield_cpu();
            Some((key.0, table.get_row(slot)?))
        })
}

impl Page {
    /// Lists about `max_row_count` rows of `source` from `cursor` on, for a receiver at `base`.
    pub fn list_rows(
        source: &Snapshot,
        base: Timestamp,
        cursor: Cursor,
        max_row_count: usize,
    ) -> Self {
        let mut tables = Vec::from_iter(source.list_tables());
        tables.retain(|table| table.get_collection().id >= cursor.collection);
        tables.sort_by_key(|table| table.get_collection().id);
        let (mut ranges, mut next, mut row_count) = (Vec::new(), None, 0);
        for table in tables {
            let collection = table.get_collection().id;
            let key = if collection == cursor.collection {
                cursor.key
            } else {
                0
            };
            let range = ranges.push_mut(KeyRange {
                start: Cursor { collection, key },
                last_key: u64::MAX,
                old_rows: Vec::new(),
                new_rows: Vec::new(),
            });
            let mut previous_key = key;
            for (key, row) in scan_rows(table, key) {
                if row_count >= max_row_count && key > previous_key {
                    (range.last_key, next) = (key - 1, Some(Cursor { collection, key }));
                    break;
                }
                (previous_key, row_count) = (key, row_count + 1);
                let fingerprint = row.compute_fingerprint();
                if row.commit_timestamp <= base {
                    range.old_rows.push(fingerprint.to_le_bytes());
                    continue;
                }
                range.new_rows.push(NewRow {
                    key,
                    fingerprint,
                    content_checksum: row.content_checksum,
                    timestamp: row.commit_timestamp,
                    size_bytes: (row.id.len()
                        + row.vector.get_size_bytes()
                        + row.attributes.get_size_bytes()) as u32,
                });
            }
            if next.is_some() {
                break;
            }
        }
        Self { ranges, next }
    }

    /// Returns the start of the next page, if there is one.
    pub fn get_next_cursor(&self) -> Option<Cursor> {
        self.next
    }

    /// Compares the page with the rows of `receiver`, which is at the base or else empty. Passes each
    /// row id of which the source has no version to `on_deleted`.
    pub fn compare_rows(
        &self,
        receiver: Option<&Snapshot>,
        mut on_deleted: impl FnMut(CollectionId, &str) -> io::Result<()>,
    ) -> io::Result<PageDifference> {
        let (mut missing_versions, mut checksum_sum) = (Vec::new(), 0_u64);
        for range in &self.ranges {
            let collection = range.start.collection;
            let old_rows: HashSet<_> = range
                .old_rows
                .iter()
                .copied()
                .map(u64::from_le_bytes)
                .collect();
            let table = receiver.and_then(|receiver| receiver.get_table(collection));
            let rows = table
                .into_iter()
                .flat_map(|table| scan_rows(table, range.start.key));
            for (key, row) in rows.take_while(|&(key, _)| key <= range.last_key) {
                if old_rows.contains(&row.compute_fingerprint()) {
                    checksum_sum = checksum_sum.wrapping_add(row.compute_checksum_term(collection));
                } else if !range.has_new_version(key, row.id) {
                    on_deleted(collection, row.id)?;
                }
            }
            for row in &range.new_rows {
                let term = compute_checksum_term(collection, row.timestamp, row.content_checksum);
                checksum_sum = checksum_sum.wrapping_add(term);
                missing_versions.push(ListedVersion {
                    id: VersionId {
                        timestamp: row.timestamp,
                        collection,
                        key: row.key,
                        fingerprint: row.fingerprint,
                    },
                    size_bytes: row.size_bytes,
                });
            }
        }
        Ok(PageDifference {
            missing_versions,
            checksum_sum,
            next: self.next,
        })
    }
}
