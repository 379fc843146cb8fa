//! Scoring and reading the vectors of a snapshot.
//!
//! Callers see distances and float32 values, never the stored type or its location. They pass all
//! slots that they need in one call, so that the loads overlap.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::atomic::Ordering;

use tidegate_kernels::{ExactQuery, prefetch_address, prefetch_ahead};

use crate::disk::{
    BACKGROUND_BATCH_LENGTH, DamageHandling, FileRegion, StoredBytes, get_damage_handling,
    get_substitute_count, list_uncached_regions, read_in_batch, should_read_in_batches,
};
use crate::{Slot, StoredVector, TableView, has_external_vectors};

/// The slots of a scan whose disk reads overlap.
const SCAN_BATCH_LENGTH: u32 = 32;

/// Background work tests one in this many vectors, to choose between batches and the mapping.
const CACHE_TEST_INTERVAL: usize = 32;

/// After a read has waited for the disk, this many of the next ones are expected to. A read that
/// is wrongly expected to costs about a tenth of one that is cancelled for it.
const COLD_READ_COUNT: u32 = 32;

impl<'a> TableView<'a> {
    /// Returns each readable slot of `slots` with its exact distance from `query`, in their order.
    #[inline]
    pub fn score_batch(
        self,
        query: &ExactQuery,
        slots: &[Slot],
    ) -> impl Iterator<Item = (Slot, f64)> {
        self.load_ahead(slots)
            .filter_map(move |slot| Some((slot, self.score_slot(query, slot)?)))
    }

    /// Sets each of `distances` to the exact distance of its slot from `query` if that slot is readable,
    /// and otherwise to any value, NaN included.
    ///
    /// It reads no timestamps, whose TLB misses cost as much as those of short vectors. So the caller
    /// tests only the slots that it would keep. Panics if the table [`has_external_vectors`], or on more
    /// than [`SPECULATIVE_BATCH_LENGTH`](crate::SPECULATIVE_BATCH_LENGTH) slots.
    #[inline]
    pub fn score_speculatively(self, query: &ExactQuery, slots: &[Slot], distances: &mut [f64]) {
        self.slots
            .score_speculatively(query, Slot::as_numbers(slots), self.pin, distances);
    }

    /// Like [`score_batch`](Self::score_batch), for the consecutive `slots` of a scan.
    #[inline]
    pub fn score_range(
        self,
        query: &ExactQuery,
        slots: Range<Slot>,
    ) -> impl Iterator<Item = (Slot, f64)> {
        let (start, end) = (slots.start.0, slots.end.0);
        let is_external = has_external_vectors(self.get_collection().settings.dimension);
        (start..end)
            .inspect(move |&slot| {
                if is_external && (slot - start).is_multiple_of(SCAN_BATCH_LENGTH) {
                    let batch = Vec::from_iter(slot..end.min(slot + SCAN_BATCH_LENGTH));
                    self.slots.prefetch_vector_pages(&batch);
                }
            })
            .map(Slot)
            .filter_map(move |slot| Some((slot, self.score_slot(query, slot)?)))
    }

    /// Returns the exact distance of a readable `slot` from `query`. It overlaps no loads.
    #[inline(always)]
    pub fn score_slot(self, query: &ExactQuery, slot: Slot) -> Option<f64> {
        Some(self.find_vector(slot)?.compute_distance(query))
    }

    /// Returns the vector of each of `slots`, or `None` if the slot is not readable.
    #[inline]
    pub fn read_vectors(self, slots: &[Slot]) -> impl Iterator<Item = Option<Cow<'a, [f32]>>> {
        let sample = slots.iter().step_by(CACHE_TEST_INTERVAL);
        let is_batched = has_external_vectors(self.get_collection().settings.dimension)
            && should_read_in_batches(self.list_stored_bytes(sample));
        let (batched_slots, other_slots) = slots.split_at(usize::from(is_batched) * slots.len());
        let batches = batched_slots
            .chunks(BACKGROUND_BATCH_LENGTH)
            .map(move |slots| {
                let read = || Vec::from_iter(slots.iter().map(|&slot| self.read_vector(slot)));
                read_in_batch(self.list_stored_bytes(slots.iter()), read)
            });
        let others = self
            .load_ahead(other_slots)
            .map(move |slot| self.read_vector(slot));
        batches.flatten().chain(others)
    }

    /// Returns a number that orders the vectors of readable slots by their file and their offset in it.
    pub fn get_vector_address(self, slot: Slot) -> Option<usize> {
        Some(self.find_vector(slot)?.get_stored_bytes().get_address())
    }

    /// Returns the regions of the row files in which a sample of the vectors is uncached. There are none
    /// unless the page cache can hold all row files.
    pub fn list_uncached_regions(self) -> Vec<FileRegion> {
        let slots = (0..self.get_slot_count()).step_by(CACHE_TEST_INTERVAL);
        let vectors = slots.filter_map(|slot| self.find_vector(Slot(slot)));
        list_uncached_regions(vectors.map(StoredVector::get_stored_bytes))
    }

    fn list_stored_bytes<'s>(
        self,
        slots: impl Iterator<Item = &'s Slot>,
    ) -> impl Iterator<Item = StoredBytes<'a>> {
        slots.filter_map(move |&slot| Some(self.find_vector(slot)?.get_stored_bytes()))
    }

    /// Returns the vector of a readable `slot`. It overlaps no loads.
    #[inline]
    pub fn read_vector(self, slot: Slot) -> Option<Cow<'a, [f32]>> {
        let substitute_count = get_substitute_count();
        let vector = self.find_vector(slot)?.read();
        if get_substitute_count() != substitute_count
            && get_damage_handling() == DamageHandling::RecordedSubstitute
        {
            self.record_substitution(slot);
        }
        Some(vector)
    }

    /// Returns whether a recent read of this table has needed the disk.
    #[inline]
    pub fn is_cold(self) -> bool {
        self.table.cold_read_count.load(Ordering::Relaxed) > 0
    }

    /// Records whether a read has needed the disk. Concurrent calls may count as one.
    pub fn record_disk_use(self, needs_disk: bool) {
        let count = &self.table.cold_read_count;
        let old_count = count.load(Ordering::Relaxed);
        let new_count = match needs_disk {
            true => COLD_READ_COUNT,
            false => old_count.saturating_sub(1),
        };
        // A store would take the cache line from every other reader.
        if new_count != old_count {
            count.store(new_count, Ordering::Relaxed);
        }
    }

    #[inline(always)]
    fn find_vector(self, slot: Slot) -> Option<StoredVector<'a>> {
        self.slots.get_vector(slot.0, self.pin)
    }

    /// Returns `slots`, and starts loading the vectors of those that follow.
    #[inline]
    fn load_ahead(self, slots: &[Slot]) -> impl Iterator<Item = Slot> {
        let memory = self.slots;
        prefetch_ahead(
            slots,
            self.get_collection().settings.get_vector_bytes(),
            move |slots| memory.prefetch_vector_pages(Slot::as_numbers(slots)),
            move |Slot(slot)| {
                memory.prefetch_version(slot);
                memory.prefetch_vector(slot, false, prefetch_address);
            },
        )
    }
}
