//! Divides the store's changes among the shards of one layout.

use std::sync::Arc;

use serde::Serialize;
use tidegate_core::{RowKey, Timestamp};
use tidegate_placement::RowShards;
use tidegate_store::difference::append_record;
use tidegate_store::disk::DamagedRow;
use tidegate_store::{
    CatalogChange, ChangeBatch, Effect, ResolvedChange, Row, Snapshot, Subscription, TableChanges,
    TableView,
};

use super::assignment::{LayoutAssignment, TableAssignment};
use super::ring::{Buffer, Segment};
use crate::Placement;
use crate::overlap::OverlapChange;
use crate::sketches::{SketchEncoder, SketchRecord};

/// A buffer that grew beyond this in a burst is freed.
const MAX_IDLE_BUFFER_BYTES: usize = 256 << 10;

/// Collects the next [`Segment`] of one layout.
pub(super) struct Encoder {
    pub assignment: Arc<LayoutAssignment>,
    /// By [`Buffer::get_index`].
    buffers: Vec<Vec<u8>>,
    sketch_encoder: SketchEncoder,
    size_bytes: usize,
    max_size_bytes: usize,
    /// Whether changes were left out.
    is_incomplete: bool,
}

impl Encoder {
    pub fn new(assignment: Arc<LayoutAssignment>, max_size_bytes: usize) -> Self {
        Self {
            buffers: vec![Vec::new(); Buffer::count_buffers(assignment.layout.get_shard_count())],
            sketch_encoder: SketchEncoder::default(),
            assignment,
            size_bytes: 0,
            max_size_bytes,
            is_incomplete: false,
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Gives up the current segment, which makes the following batches nearly free.
    pub fn abandon_segment(&mut self) {
        self.is_incomplete = true;
    }

    /// Adds `batch`, at whose timestamp `snapshot` retains every unreleased version. Its tables must
    /// have been prepared in the assignment. Returns `None` if the subscription has ended.
    pub fn add_batch(
        &mut self,
        batch: &ChangeBatch,
        snapshot: &Snapshot,
        subscription: &Subscription,
    ) -> Option<()> {
        for event in &batch.catalog_events {
            let effect = match &event.change {
                CatalogChange::Defined
                | CatalogChange::Renamed
                | CatalogChange::AliasesSet
                | CatalogChange::TextAttributesSet => {
                    Effect::Define(Box::new((*event.collection).clone()))
                }
                CatalogChange::Dropped(changes) => {
                    if let Some(changes) = changes {
                        let last_timestamp = Timestamp(event.timestamp.0 - 1);
                        let snapshot = subscription.pin_retained_at(last_timestamp)?;
                        let table = snapshot.get_table(changes.collection)?;
                        self.assignment
                            .get_table(table)
                            .clear_slots(&changes.inserted);
                        self.add_rows(changes, &snapshot);
                    }
                    self.assignment.remove_table(event.collection.id);
                    Effect::Drop
                }
            };
            let change = ResolvedChange {
                timestamp: event.timestamp,
                collection: event.collection.id,
                effect,
            };
            (0..self.assignment.layout.get_shard_count())
                .for_each(|shard| self.append(Buffer::Changes(shard), &change));
        }
        batch
            .tables
            .iter()
            .for_each(|changes| self.add_rows(changes, snapshot));
        Some(())
    }

    /// Merges the new and the expired versions by timestamp. An overwrite becomes a delete for the
    /// old version's shards, followed by an upsert.
    fn add_rows(&mut self, changes: &TableChanges, snapshot: &Snapshot) {
        const RETAINED: &str = "the subscription retains what it has not released";
        let collection = changes.collection;
        let table = snapshot.get_table(collection).expect(RETAINED);
        let assignment = self.assignment.get_table(table);
        let expired_slots = changes.expired.iter().copied();
        let mut expired_rows = table
            .read_rows(expired_slots.inspect(|&slot| assignment.prefetch_slot(slot)))
            .map(|(slot, row)| {
                (
                    table.get_lifetime(slot).expect(RETAINED).expiry_timestamp,
                    slot,
                    row,
                )
            })
            .peekable();
        let mut add_deletes = |encoder: &mut Self, last_timestamp: Timestamp| {
            while !encoder.is_incomplete
                && let Some((timestamp, slot, row)) =
                    expired_rows.next_if(|&(timestamp, ..)| timestamp <= last_timestamp)
            {
                let change = ResolvedChange {
                    timestamp,
                    collection,
                    effect: Effect::Delete(row.id),
                };
                match assignment.get_shards(slot, &row) {
                    Ok(shards) => encoder.add_row_change(shards, &row, &change),
                    // A snapshot removes the row from the copies without knowing its shards.
                    Err(DamagedRow) => encoder.abandon_segment(),
                }
            }
        };
        for (slot, row) in table.read_rows_with_vectors(changes.inserted.iter().copied()) {
            add_deletes(self, row.commit_timestamp);
            if self.is_incomplete {
                break;
            }
            let Ok(shards) = assignment.get_shards(slot, &row) else {
                return self.abandon_segment();
            };
            row.visit_change(collection, |change| {
                self.add_row_change(shards, &row, change)
            });
        }
        add_deletes(self, Timestamp::MAX);
        if !self.is_incomplete && !changes.inserted.is_empty() {
            self.add_sketches(changes, table, &assignment);
        }
    }

    fn add_sketches(
        &mut self,
        changes: &TableChanges,
        table: TableView<'_>,
        assignment: &TableAssignment,
    ) {
        let Placement::Neighborhood(neighborhoods) =
            self.assignment.layout.get_placement(changes.collection)
        else {
            return;
        };
        let keys: Vec<_> = table
            .read_rows(changes.inserted.iter().copied())
            .map(|(_, row)| RowKey::from_id(row.id))
            .inspect(|&key| table.prefetch_key(key))
            .collect();
        // A row that was live beside a new one has expired in this batch, or is still live.
        let mut expired_ids: Vec<_> = table
            .read_rows(changes.expired.iter().copied())
            .map(|(_, row)| (RowKey::from_id(row.id), row.id))
            .collect();
        expired_ids.sort_unstable();
        expired_ids.dedup();
        let buffer = &mut self.buffers[Buffer::Sketches.get_index()];
        let old_length = buffer.len();
        for ((slot, row), key) in table
            .read_rows_with_vectors(changes.inserted.iter().copied())
            .zip(keys)
        {
            let mut is_ambiguous = expired_ids
                [expired_ids.partition_point(|other| other.0 < key)..]
                .iter()
                .take_while(|other| other.0 == key)
                .any(|other| other.1 != row.id);
            table.visit_by_key(key, |other| {
                is_ambiguous |=
                    other != slot && table.get_row(other).is_some_and(|other| other.id != row.id);
            });
            let record = SketchRecord {
                key,
                collection: changes.collection,
                timestamp: row.commit_timestamp,
                shards: assignment
                    .get_shards(slot, &row)
                    .ok()
                    .filter(|_| !is_ambiguous),
                sketch: self
                    .sketch_encoder
                    .encode_vector(&neighborhoods.projection, &row.vector.read()),
            };
            append_record(buffer, &record);
        }
        self.size_bytes += buffer.len() - old_length;
    }

    /// Adds `change`, which inserts or deletes `row`, to each of its `shards`.
    #[inline]
    fn add_row_change(&mut self, shards: RowShards, row: &Row<'_>, change: &ResolvedChange<'_>) {
        self.append(Buffer::Changes(shards.get_home()), change);
        for shard in shards.iter().skip(1) {
            let term = row.compute_checksum_term(change.collection);
            let overlap_change = OverlapChange {
                timestamp: change.timestamp,
                collection: change.collection,
                term: match change.effect {
                    Effect::Delete(_) => term.wrapping_neg(),
                    _ => term,
                },
            };
            self.append(Buffer::Changes(shard), change);
            self.append(Buffer::OverlapChanges(shard), &overlap_change);
        }
    }

    #[inline]
    fn append(&mut self, buffer: Buffer, change: &impl Serialize) {
        let buffer = &mut self.buffers[buffer.get_index()];
        let old_length = buffer.len();
        append_record(buffer, change);
        self.size_bytes += buffer.len() - old_length;
        self.is_incomplete |= self.size_bytes > self.max_size_bytes;
    }

    /// Ends the segment at `timestamp`. Returns `None` if it is incomplete.
    pub fn finish_segment(&mut self, timestamp: Timestamp) -> Option<Segment> {
        let segment = (!self.is_incomplete).then(|| Segment::new(timestamp, &self.buffers));
        for buffer in &mut self.buffers {
            buffer.clear();
            buffer.shrink_to(MAX_IDLE_BUFFER_BYTES);
        }
        (self.size_bytes, self.is_incomplete) = (0, false);
        segment
    }
}
