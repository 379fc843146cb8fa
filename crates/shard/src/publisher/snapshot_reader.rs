//! Reads the difference between an outdated copy and its shard, page by page.
//!
//! Rows are sent in commit order. The copy can therefore apply, index and checkpoint each page, and
//! continue from its applied timestamp on another log node.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidegate_core::{CollectionId, Timestamp};
use tidegate_proto::{PullChangesRequest, PullChangesResponse, SnapshotPage};
use tidegate_store::difference::append_record;
use tidegate_store::disk::{DamagedRow, try_background_read};
use tidegate_store::{Slot, Snapshot, TableView};

use super::assignment::{LayoutAssignment, SLOTS_PER_BLOCK, TableAssignment};
use crate::Layout;
use crate::overlap::{OverlapChange, OverlapChecksums};

/// Listing pauses after this long and returns an empty page, so the copy sees that it proceeds.
const MAX_LISTING_DURATION: Duration = Duration::from_millis(30);
const BLOCKS_PER_STEP: u32 = 32;
const PREFETCH_DISTANCE: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ListedRow {
    /// [`Timestamp::MAX`] for a row that the copy has.
    commit_timestamp: Timestamp,
    table_index: u32,
    slot: Slot,
}

struct ListedTable {
    collection: CollectionId,
    assignment: TableAssignment,
    block_count: u32,
    /// The checksum of the listed rows whose home is another shard.
    overlap_sum: u64,
}

pub(crate) struct SnapshotReader {
    snapshot: Snapshot,
    shard: u32,
    shard_count: u32,
    after_timestamp: Timestamp,
    tables: Vec<ListedTable>,
    /// The table and the step within it at which listing continues.
    listing_position: (usize, u32),
    rows: Vec<ListedRow>,
    sent_count: usize,
    /// The bytes sent since the last page that ended a batch.
    batch_bytes: usize,
}

impl SnapshotReader {
    /// `snapshot` must be a published one, and after the `after_timestamp` of `request`.
    pub(super) fn new(
        snapshot: Snapshot,
        assignment: &LayoutAssignment,
        request: &PullChangesRequest,
    ) -> Self {
        let list_table = |table: TableView<'_>| ListedTable {
            collection: table.get_collection().id,
            // The table can grow meanwhile, and the assignment must cover these blocks.
            block_count: table.get_slot_count().div_ceil(SLOTS_PER_BLOCK),
            assignment: assignment.get_table(table),
            overlap_sum: 0,
        };
        Self {
            tables: snapshot.list_tables().map(list_table).collect(),
            snapshot,
            shard: request.shard,
            shard_count: assignment.layout.get_shard_count(),
            after_timestamp: Timestamp(request.after_timestamp),
            listing_position: (0, 0),
            rows: Vec::new(),
            sent_count: 0,
            batch_bytes: 0,
        }
    }

    /// Reads all rows of `snapshot`, which is from a copy of the requested shard whose overlap rows
    /// have the checksums `overlap`.
    pub fn from_copy(
        snapshot: Snapshot,
        overlap: &OverlapChecksums,
        request: &PullChangesRequest,
    ) -> Self {
        let assignment = LayoutAssignment::new(Arc::new(Layout::new(request.layout, 1)));
        let mut reader = Self::new(
            snapshot,
            &assignment,
            &PullChangesRequest {
                shard: 0,
                ..*request
            },
        );
        for table in &mut reader.tables {
            table.overlap_sum = overlap.get_checksum(table.collection);
        }
        reader
    }

    /// Estimates the size of the list of rows, as if all shards were equally large.
    pub fn estimate_memory_bytes(&self) -> usize {
        let row_count: usize = self
            .snapshot
            .list_tables()
            .map(TableView::get_row_count)
            .sum();
        size_of::<Self>()
            + size_of_val(&self.tables[..])
            + row_count / self.shard_count as usize * size_of::<ListedRow>()
    }

    /// Returns the page with the collections, which takes no time.
    pub fn read_first_page(&self) -> PullChangesResponse {
        let mut collections = Vec::new();
        for table in self.snapshot.list_tables() {
            append_record(&mut collections, &**table.get_collection());
        }
        let rebuild_timestamps = self.snapshot.list_rebuild_timestamps();
        self.create_response(SnapshotPage {
            collections: collections.into(),
            rebuild_timestamps: rebuild_timestamps
                .map(|(id, timestamp)| (id.0.0, timestamp.0))
                .collect(),
            ..Default::default()
        })
    }

    /// Returns a page of about `page_bytes`. The last one has `has_more` unset. After an error, the
    /// reader must be dropped.
    pub fn read_page(&mut self, page_bytes: usize) -> Result<PullChangesResponse, DamagedRow> {
        if self.listing_position.0 < self.tables.len() {
            self.list_rows()?;
            return Ok(self.create_response(SnapshotPage::default()));
        }
        let snapshot_timestamp = self.snapshot.get_timestamp();
        let tables: Vec<_> = self.snapshot.list_tables().collect();
        let mut changes = Vec::new();
        let mut retained_fingerprints = Vec::new();
        let timestamp = loop {
            let Some(&listed) = self.rows.get(self.sent_count) else {
                break snapshot_timestamp;
            };
            prefetch_rows(&self.rows[self.sent_count..], &tables);
            let collection = self.tables[listed.table_index as usize].collection;
            let row = tables[listed.table_index as usize].get_row(listed.slot);
            let row = row.expect("a listed row is visible");
            match listed.commit_timestamp {
                Timestamp::MAX => retained_fingerprints.push(row.compute_fingerprint()),
                _ => try_background_read(|| {
                    row.visit_change(collection, |change| append_record(&mut changes, change))
                })?,
            }
            self.sent_count += 1;
            let size_bytes = changes.len() + size_of_val(&retained_fingerprints[..]);
            // A batch ends between two timestamps. The last one also deletes, at the snapshot's.
            let can_end_batch = listed.commit_timestamp < snapshot_timestamp
                && self
                    .rows
                    .get(self.sent_count)
                    .is_some_and(|next| next.commit_timestamp > listed.commit_timestamp);
            if can_end_batch && self.batch_bytes + size_bytes >= page_bytes {
                self.batch_bytes = 0;
                break listed.commit_timestamp;
            }
            if size_bytes >= 2 * page_bytes {
                self.batch_bytes += size_bytes;
                break Timestamp::ZERO;
            }
        };
        let page = SnapshotPage {
            retained_fingerprints,
            ..Default::default()
        };
        let overlap_tables = self
            .tables
            .iter()
            .filter(|table| timestamp == snapshot_timestamp && table.overlap_sum != 0);
        let overlap_changes = overlap_tables.map(|table| {
            let mut bytes = Vec::new();
            append_record(
                &mut bytes,
                &OverlapChange {
                    timestamp,
                    collection: table.collection,
                    term: table.overlap_sum,
                },
            );
            bytes.into()
        });
        Ok(PullChangesResponse {
            overlap_changes: overlap_changes.collect(),
            changes: vec![changes.into()],
            timestamp: timestamp.0,
            has_more: timestamp != snapshot_timestamp,
            ..self.create_response(page)
        })
    }

    fn create_response(&self, page: SnapshotPage) -> PullChangesResponse {
        let timestamp = self.snapshot.get_timestamp().0;
        PullChangesResponse {
            snapshot: Some(SnapshotPage { timestamp, ..page }),
            has_more: true,
            ..Default::default()
        }
    }

    fn list_rows(&mut self) -> Result<(), DamagedRow> {
        let deadline = Instant::now() + MAX_LISTING_DURATION;
        while let Some(table) = self.tables.get(self.listing_position.0) {
            let (table_index, step) = self.listing_position;
            let step_count = table.block_count.div_ceil(BLOCKS_PER_STEP);
            if step == step_count {
                self.listing_position = (table_index + 1, 0);
                continue;
            }
            if Instant::now() >= deadline {
                return Ok(());
            }
            // Each shard starts elsewhere, so concurrent readers share the work of assigning rows.
            let offset =
                u64::from(step_count) * u64::from(self.shard) / u64::from(self.shard_count);
            self.list_slots(
                table_index,
                (offset as u32 + step) % step_count * BLOCKS_PER_STEP,
            )?;
            self.listing_position.1 += 1;
        }
        self.rows.sort_unstable();
        Ok(())
    }

    /// Lists the shard's rows among the slots of one step.
    fn list_slots(&mut self, table_index: usize, first_block: u32) -> Result<(), DamagedRow> {
        let ListedTable {
            collection,
            assignment,
            block_count,
            overlap_sum,
        } = &mut self.tables[table_index];
        let table = self
            .snapshot
            .get_table(*collection)
            .expect("a listed table exists");
        let blocks = (first_block..*block_count).take(BLOCKS_PER_STEP as usize);
        let mut unassigned_slots = Vec::new();
        let mut shard_slots = Vec::new();
        for block in blocks {
            for (slot, shards) in assignment.scan_block(block) {
                if let Some(shards) = shards.filter(|shards| shards.contains(self.shard)) {
                    table.prefetch_version(slot);
                    shard_slots.push((slot, shards.get_home()));
                } else if shards.is_none() && table.is_visible(slot) {
                    unassigned_slots.push(slot);
                }
            }
        }
        for (slot, row) in assignment.read_rows(table, unassigned_slots.into_iter()) {
            let shards = assignment.assign_row(slot, &row)?;
            if shards.contains(self.shard) {
                shard_slots.push((slot, shards.get_home()));
            }
        }
        let overlap_slots = shard_slots
            .iter()
            .filter(|&&(slot, home)| home != self.shard && table.is_visible(slot));
        for (_, row) in table.read_rows(overlap_slots.map(|&(slot, _)| slot)) {
            *overlap_sum = overlap_sum.wrapping_add(row.compute_checksum_term(*collection));
        }
        self.rows
            .extend(shard_slots.into_iter().filter_map(|(slot, _)| {
                let commit_timestamp = table.get_lifetime(slot)?.commit_timestamp;
                let is_new = commit_timestamp > self.after_timestamp;
                Some(ListedRow {
                    commit_timestamp: if is_new {
                        commit_timestamp
                    } else {
                        Timestamp::MAX
                    },
                    table_index: table_index as u32,
                    slot,
                })
            }));
        Ok(())
    }
}

/// Prefetches for the rows that follow the first of `rows`.
#[inline]
fn prefetch_rows(rows: &[ListedRow], tables: &[TableView<'_>]) {
    if let Some(row) = rows.get(2 * PREFETCH_DISTANCE) {
        match row.commit_timestamp {
            Timestamp::MAX => tables[row.table_index as usize].prefetch_version(row.slot),
            _ => tables[row.table_index as usize].prefetch_vector(row.slot),
        }
    }
    if let Some(row) = rows.get(PREFETCH_DISTANCE) {
        tables[row.table_index as usize].prefetch_row(row.slot);
    }
}
