//! The memory of row versions. Its `unsafe` code lets
//! readers borrow a row while the writer reuses other slots.
//!
//! # Safety argument
//!
//! 1. A slot's data is written before its timestamps, and does not change until the slot is cleared.
//! 2. A reader touches the data only if its pin covers the slot's lifetime.
//! 3. [`SlotWriter::clear`] frees only a version that no pin covers, and no later pin can cover it
//!    (see [`crate::pins`]).
//! 4. The writer stores the commit timestamp before the expiry, and a reader loads them in the
//!    opposite order. So a reader that sees a new version's expiry also sees its commit timestamp,
//!    which is above every existing pin.
//! 5. An external field or an inline vector that was replaced by an equal copy is freed only after
//!    every pin that could have loaded its address is dropped.
//!
//! [`Slots::score_speculatively`] is the one exception to rule 2. Like the reader of a sequence lock, it
//! reads cells that the writer may be changing, and its result counts only for a slot that is then found
//! to be covered. Such a slot has not changed since the pin was created.

#![allow(unsafe_code)]

mod allocation;
mod external;
mod inline;
mod lifetime;
mod loader;
mod text;
mod vacancies;
mod verification;

use std::ptr::{self, NonNull};
use std::sync::Arc;
use std::sync::atomic::{AtomicPtr, AtomicU32, AtomicU64, Ordering};
use std::{slice, thread};

use allocation::Allocation;
use bytemuck::Zeroable;
pub(super) use external::LongAttributes;
use external::{ExternalField, ExternalMemory, FileReferences, MAPPED_FLAG};
pub(crate) use external::{
    FieldContent, FileCopy, FileLocation, MappedFile, REDIRECTION_ROW_COUNT, Redirection,
};
use inline::InlineVectors;
use lifetime::AtomicLifetime;
pub(crate) use loader::SlotLoader;
use parking_lot::Mutex;
use text::{TextPool, get_block_bytes, read_checksum, read_text, take_text};
use tidegate_core::command::Upsert;
use tidegate_core::{CollectionSettings, Metric, Timestamp, VectorType};
use tidegate_filter::elision::elide_long_strings;
use tidegate_kernels::{
    ExactQuery, SegmentedArray, prefetch, prefetch_address, prefetch_ahead, prefetch_pages,
};
use vacancies::Vacancies;

use super::{Lifetime, Row, StoredVector};
use crate::checksum::compute_content_checksum;
use crate::disk::{StoredBytes, request_bytes};
use crate::pins::{Holder, Pin, Protection};

/// Vectors up to this dimension stay in memory, addressed by slot. Longer ones are read from
/// checkpoint files, so the kernel decides how many of them are resident.
const MAX_INLINE_DIMENSION: usize = 256;

/// The most slots in a call to [`TableView::score_speculatively`](crate::TableView::score_speculatively).
pub const SPECULATIVE_BATCH_LENGTH: usize = 128;

/// Slots that a full table adds at once.
const GROWTH_SLOT_COUNT: u32 = 16;

/// A table with more slots is freed on its own thread, so that no reader or writer pauses. A slot
/// can hold 80 KiB.
const MAX_SLOTS_FREED_INLINE: usize = 256;

/// Returns whether vectors of `dimension` are served from checkpoint files.
pub fn has_external_vectors(dimension: usize) -> bool {
    dimension > MAX_INLINE_DIMENSION
}

/// Half a cache line for each slot.
#[derive(Zeroable)]
#[repr(C, align(32))]
struct Version {
    lifetime: AtomicLifetime,
    /// Header, id and attributes. It is null in a vacant slot.
    text: AtomicPtr<u8>,
    links: Links,
}

impl Row<'_> {
    /// Returns about how much memory the store needs for this row once a checkpoint has written it.
    pub fn estimate_memory_bytes(&self) -> usize {
        /// The means of arrays that grow in steps.
        const ID_INDEX_BYTES: usize = 16;
        const CHECKPOINT_BYTES: usize = 14;
        const EXTENT_BYTES: usize = 6;
        let is_long = self.attributes.has_long_strings();
        let dimension = self.vector.get_float32_size_bytes() / size_of::<f32>();
        let vector_bytes = match has_external_vectors(dimension) {
            true => size_of::<ExternalField>() + EXTENT_BYTES,
            false => self.vector.get_size_bytes() + usize::from(is_long) * EXTENT_BYTES,
        };
        let text_bytes = get_block_bytes(self.id, self.attributes.get_elided(), is_long);
        size_of::<Version>() + ID_INDEX_BYTES + CHECKPOINT_BYTES + vector_bytes + text_bytes
    }
}

/// The neighbors of a version among those of the same id.
#[derive(Zeroable)]
pub(super) struct Links {
    pub older: Link,
    pub newer: Link,
}

/// An optional slot.
#[derive(Zeroable)]
pub(super) struct Link(AtomicU32);

impl Link {
    #[inline]
    pub fn get(&self) -> Option<u32> {
        self.0.load(Ordering::Acquire).checked_sub(1)
    }

    #[inline]
    pub fn set(&self, slot: Option<u32>) {
        self.0
            .store(slot.map_or(0, |slot| slot + 1), Ordering::Release);
    }
}

// SAFETY: it consists of two atomic integers.
unsafe impl Zeroable for AtomicLifetime {}

/// The data of a new version.
pub(crate) struct RowContent<'a> {
    pub id: &'a str,
    /// Only a table with external vectors accepts one in a file.
    pub vector: FieldContent<'a>,
    pub elided_attributes: &'a str,
    /// Absent if the attributes equal their elided form.
    pub long_attributes: Option<FieldContent<'a>>,
    /// See [`Row::content_checksum`].
    pub checksum: u32,
}

impl<'a> RowContent<'a> {
    /// `buffer` receives the elided attributes.
    #[inline]
    pub fn from_upsert(row: Upsert<'a>, buffer: &'a mut String) -> Self {
        let is_long = elide_long_strings(row.attributes, buffer);
        Self {
            id: row.id,
            vector: FieldContent::Bytes(row.vector),
            elided_attributes: if is_long { buffer } else { row.attributes },
            long_attributes: is_long.then_some(FieldContent::Bytes(row.attributes.as_bytes())),
            checksum: compute_content_checksum(row),
        }
    }
}

enum Vectors {
    Inline(InlineVectors),
    /// A vector is on the heap until a checkpoint has written it.
    External(SegmentedArray<ExternalField>),
}

struct SlotMemory {
    vector_bytes: usize,
    vector_type: VectorType,
    versions: SegmentedArray<Version>,
    vectors: Vectors,
}

impl SlotMemory {
    fn new(settings: CollectionSettings) -> Self {
        let vector_bytes = settings.get_vector_bytes();
        let vectors = if has_external_vectors(settings.dimension) {
            Vectors::External(SegmentedArray::new(1))
        } else {
            Vectors::Inline(InlineVectors::new(vector_bytes))
        };
        Self {
            vector_bytes,
            vector_type: settings.vector_type,
            versions: SegmentedArray::new(1),
            vectors,
        }
    }

    /// Readers see the new slots only after their vectors exist.
    fn reserve(&self, slot_count: usize) {
        assert!(
            slot_count < u32::MAX as usize,
            "a table holds fewer than 2^32 row versions"
        );
        match &self.vectors {
            Vectors::Inline(vectors) => vectors.reserve_slots(slot_count),
            Vectors::External(vectors) => vectors.reserve_rows(slot_count),
        }
        self.versions.reserve_rows(slot_count);
    }

    #[inline]
    fn find_version(&self, slot: u32) -> Option<&Version> {
        ((slot as usize) < self.versions.get_row_count()).then(|| self.get_version(slot))
    }

    #[inline]
    fn get_version(&self, slot: u32) -> &Version {
        &self.versions.get_row(slot as usize)[0]
    }

    /// Fills `slot` with `text` and `vector`.
    ///
    /// # Safety
    ///
    /// `slot` must be vacant, no other thread may write it, and `text` must be a new block.
    #[inline]
    unsafe fn write(
        &self,
        slot: u32,
        text: *mut u8,
        vector: FieldContent<'_>,
        files: &mut FileReferences,
    ) {
        assert_eq!(vector.get_size_bytes(), self.vector_bytes);
        self.get_version(slot).text.store(text, Ordering::Release);
        match (&self.vectors, vector) {
            // SAFETY: no pin covers a vacant slot, and no other thread writes it.
            (Vectors::Inline(vectors), FieldContent::Bytes(bytes)) => unsafe {
                vectors.write_vector(slot, bytes)
            },
            (Vectors::Inline(_), FieldContent::File(..)) => {
                panic!("slot {slot} needs an inline vector")
            }
            (Vectors::External(vectors), _) => {
                vectors.get_row(slot as usize)[0].fill(vector, files);
            }
        }
    }

    /// Makes the data in `slot` a live version from `timestamp` on.
    #[inline]
    fn start_lifetime(&self, slot: u32, timestamp: Timestamp) {
        self.get_version(slot).lifetime.start(timestamp);
    }

    /// # Safety
    ///
    /// `slot` must hold a version whose memory stays allocated and unchanged for `'a`.
    #[inline]
    unsafe fn get_vector<'a>(&self, slot: u32) -> StoredVector<'a> {
        // SAFETY: guaranteed by the caller.
        let bytes = unsafe {
            match &self.vectors {
                Vectors::Inline(vectors) => {
                    let address = vectors.get_address(slot);
                    StoredBytes::new(slice::from_raw_parts(address, self.vector_bytes), None)
                }
                Vectors::External(vectors) => vectors.get_row(slot as usize)[0].get_bytes(),
            }
        };
        StoredVector::new(bytes, self.vector_type)
    }

    /// # Safety
    ///
    /// `slot` must hold a version whose memory stays allocated and unchanged for `'a`.
    #[inline]
    unsafe fn read_row<'a>(&self, slot: u32, version: &Version) -> Row<'a> {
        let text = version.text.load(Ordering::Acquire);
        // SAFETY: guaranteed by the caller.
        let ((id, attributes), content_checksum, vector) =
            unsafe { (read_text(text), read_checksum(text), self.get_vector(slot)) };
        let commit_timestamp = version.lifetime.load().commit_timestamp;
        Row {
            id,
            vector,
            attributes,
            commit_timestamp,
            content_checksum,
        }
    }

    /// Makes `slot` vacant. Returns its text block, and its mapped addresses.
    ///
    /// # Safety
    ///
    /// No other thread may use the data of `slot`.
    #[inline]
    unsafe fn free(&self, slot: u32) -> Option<(Allocation, [Option<*mut u8>; 2])> {
        let version = self.get_version(slot);
        let text = NonNull::new(version.text.load(Ordering::Acquire))?;
        version.text.store(ptr::null_mut(), Ordering::Release);
        // SAFETY: the slot was the only owner.
        unsafe {
            let fields = self.list_fields(slot, read_text(text.as_ptr()).1.long);
            let mapped_addresses = fields.map(|field| field?.clear());
            Some((take_text(text), mapped_addresses))
        }
    }

    /// Returns the external vector and attributes of `slot`.
    #[inline]
    fn list_fields<'a>(
        &'a self,
        slot: u32,
        long: Option<&'a LongAttributes>,
    ) -> [Option<&'a ExternalField>; 2] {
        let vector = match &self.vectors {
            Vectors::Inline(_) => None,
            Vectors::External(vectors) => Some(&vectors.get_row(slot as usize)[0]),
        };
        [vector, long.map(|long| &long.0)]
    }
}

impl Drop for SlotMemory {
    fn drop(&mut self) {
        for slot in 0..self.versions.get_row_count() as u32 {
            // SAFETY: `&mut self` is exclusive.
            unsafe { self.free(slot) };
        }
    }
}

/// The readers' side. `pin` parameters must come from the store that owns the table.
pub(crate) struct Slots {
    memory: SlotMemory,
    /// The writer takes this lock in every batch, so other threads hold it only briefly.
    external: Mutex<ExternalMemory>,
    /// Held by each [`Redirection`].
    redirection_lock: Mutex<()>,
}

impl Slots {
    #[inline]
    pub fn get_slot_count(&self) -> u32 {
        self.memory.versions.get_row_count() as u32
    }

    /// A slot that was never filled has an empty lifetime. A cleared one keeps its last lifetime.
    #[inline]
    pub fn get_lifetime(&self, slot: u32) -> Lifetime {
        self.memory
            .find_version(slot)
            .map_or(Lifetime::default(), |version| version.lifetime.load())
    }

    #[inline]
    pub(super) fn get_links(&self, slot: u32) -> &Links {
        &self.memory.get_version(slot).links
    }

    #[inline]
    fn find_covered_version(&self, slot: u32, pin: &Pin) -> Option<&Version> {
        self.memory
            .find_version(slot)
            .filter(|version| pin.covers(version.lifetime.load()))
    }

    #[inline(always)]
    pub fn get_vector<'a>(&'a self, slot: u32, pin: &'a Pin) -> Option<StoredVector<'a>> {
        self.find_covered_version(slot, pin)?;
        // SAFETY: `pin` covers the version for `'a`.
        Some(unsafe { self.memory.get_vector(slot) })
    }

    #[inline]
    pub fn get_row<'a>(&'a self, slot: u32, pin: &'a Pin) -> Option<Row<'a>> {
        let version = self.find_covered_version(slot, pin)?;
        // SAFETY: `pin` covers the version for `'a`.
        Some(unsafe { self.memory.read_row(slot, version) })
    }

    /// Sets each of `distances` to the distance of its slot from `query`, if `pin` covers that slot,
    /// and otherwise to any value. The vectors must be inline.
    pub fn score_speculatively(
        &self,
        query: &ExactQuery,
        slots: &[u32],
        _pin: &Pin,
        distances: &mut [f64],
    ) {
        let Vectors::Inline(vectors) = &self.memory.vectors else {
            panic!("speculative scores need inline vectors");
        };
        let Some(last_slot) = self.get_slot_count().checked_sub(1) else {
            return;
        };
        let (size_bytes, vector_type) = (self.memory.vector_bytes, self.memory.vector_type);
        let mut addresses = [ptr::null(); SPECULATIVE_BATCH_LENGTH];
        let addresses = &mut addresses[..slots.len()];
        for (address, &slot) in addresses.iter_mut().zip(slots) {
            *address = vectors.get_address(slot.min(last_slot));
        }
        let addresses = prefetch_ahead(
            addresses,
            size_bytes,
            |addresses| {
                for &address in addresses {
                    prefetch_pages(address, size_bytes);
                }
            },
            |address| prefetch_address(address, size_bytes),
        );
        for (address, distance) in addresses.zip(distances) {
            // SAFETY: a reserved cell stays mapped as long as `self`, and any bits are valid components.
            // Rust has no atomic vector load, so this stands for relaxed loads, which is what the
            // supported CPUs perform. No address or length is derived from a component.
            let bytes = unsafe { slice::from_raw_parts(address, size_bytes) };
            *distance = StoredVector::new(StoredBytes::new(bytes, None), vector_type)
                .compute_distance(query);
        }
    }

    /// Returns the checksums of the vector and the attributes of `row`, which is in `slot`, if they
    /// are external. They are valid once a checkpoint has written the row.
    #[inline]
    pub fn get_field_checksums(&self, slot: u32, row: &Row<'_>) -> [Option<u32>; 2] {
        let fields = self.memory.list_fields(slot, row.attributes.long);
        fields.map(|field| field.map(ExternalField::get_checksum))
    }

    #[inline]
    pub fn prefetch_version(&self, slot: u32) {
        if let Some(version) = self.memory.find_version(slot) {
            prefetch(slice::from_ref(version));
        }
    }

    /// Starts loading the address of the external vector in `slot`.
    #[inline]
    pub fn prefetch_vector_field(&self, slot: u32) {
        if let Vectors::External(vectors) = &self.memory.vectors {
            vectors.prefetch_row_start(slot as usize);
        }
    }

    /// Passes the address and the size of the vector in `slot` to `prefetch`. With `should_read_file`,
    /// it also starts reading a vector that is in a file.
    #[inline]
    pub fn prefetch_vector(
        &self,
        slot: u32,
        should_read_file: bool,
        prefetch: impl FnOnce(*const u8, usize),
    ) {
        if slot >= self.get_slot_count() {
            return;
        }
        let size_bytes = self.memory.vector_bytes;
        match &self.memory.vectors {
            Vectors::Inline(vectors) => prefetch(vectors.get_address(slot), size_bytes),
            Vectors::External(vectors) => {
                let address = vectors.get_row(slot as usize)[0]
                    .address
                    .load(Ordering::Relaxed);
                if should_read_file && address.addr() & MAPPED_FLAG != 0 {
                    request_bytes(address.addr() & !MAPPED_FLAG, size_bytes);
                }
                prefetch(address, size_bytes);
            }
        }
    }

    /// Each kind of cache miss has its own short loop, in which the misses overlap.
    pub fn prefetch_vector_pages(&self, slots: &[u32]) {
        let (slot_count, size_bytes) = (self.get_slot_count(), self.memory.vector_bytes);
        let rows = slots
            .iter()
            .filter(|&&slot| slot < slot_count)
            .map(|&slot| slot as usize);
        match &self.memory.vectors {
            Vectors::Inline(vectors) => {
                rows.clone()
                    .for_each(|row| prefetch_pages(vectors.get_address(row as u32), size_bytes));
            }
            Vectors::External(vectors) => {
                rows.clone().for_each(|row| vectors.prefetch_row_start(row));
                let addresses = rows
                    .clone()
                    .map(|row| vectors.get_row(row)[0].address.load(Ordering::Relaxed));
                addresses
                    .clone()
                    .for_each(|address| prefetch_pages(address, size_bytes));
                for address in addresses.filter(|address| address.addr() & MAPPED_FLAG != 0) {
                    request_bytes(address.addr() & !MAPPED_FLAG, size_bytes);
                }
            }
        }
        rows.for_each(|row| self.memory.versions.prefetch_row_start(row));
    }

    #[inline]
    pub fn prefetch_vector_start(&self, slot: u32) {
        // The hardware prefetcher follows the rest of a long vector.
        self.prefetch_vector(slot, true, |address, size_bytes| {
            prefetch_address(
                address,
                size_bytes.min(MAX_INLINE_DIMENSION * size_of::<f32>()),
            )
        });
    }

    #[inline]
    pub fn prefetch_text(&self, slot: u32) {
        /// Covers a short id and a few attributes.
        const TYPICAL_TEXT_BYTES: usize = 80;
        if let Some(version) = self.memory.find_version(slot) {
            prefetch_address(version.text.load(Ordering::Relaxed), TYPICAL_TEXT_BYTES);
        }
    }
}

impl Drop for Slots {
    fn drop(&mut self) {
        if self.memory.versions.get_row_count() > MAX_SLOTS_FREED_INLINE {
            let memory = std::mem::replace(
                &mut self.memory,
                SlotMemory::new(CollectionSettings::new(1, Metric::L2)),
            );
            let external = std::mem::take(self.external.get_mut());
            // If no thread can start, the closure is dropped here.
            let _ = thread::Builder::new()
                .name("table-drop".into())
                .spawn(move || drop((memory, external)));
        }
    }
}

/// A filled slot that no pin covers, until it is committed or cleared.
pub(crate) struct StagedSlot {
    pub(super) slot: u32,
    /// The size of the row.
    pub size_bytes: usize,
    /// The part of it that leaves the heap after a checkpoint.
    pub(super) external_bytes: u32,
}

/// The only handle that changes a published table.
pub(super) struct SlotWriter {
    slots: Arc<Slots>,
    vacancies: Vacancies,
    text_pool: TextPool,
    elided_attributes: String,
}

impl SlotWriter {
    #[inline]
    pub fn get_shared(&self) -> &Arc<Slots> {
        &self.slots
    }

    #[inline]
    fn allocate_slot(&mut self) -> u32 {
        /// The slot that is used this many upserts later is prefetched.
        const PREFETCH_DISTANCE: usize = 4;
        let slot = self.vacancies.take_slot().unwrap_or_else(|| {
            let (memory, first_slot) = (&self.slots.memory, self.slots.get_slot_count());
            memory.reserve(first_slot as usize + GROWTH_SLOT_COUNT as usize);
            for slot in (first_slot + 1..first_slot + GROWTH_SLOT_COUNT).rev() {
                self.vacancies.add_slot(memory, slot);
            }
            first_slot
        });
        if let Some(later_slot) = self.vacancies.peek_slot(PREFETCH_DISTANCE - 1) {
            self.slots.prefetch_version(later_slot);
            self.slots.prefetch_vector_start(later_slot);
        }
        slot
    }

    /// Fills a vacant slot, and leaves its lifetime empty.
    #[inline]
    pub fn stage(&mut self, row: Upsert<'_>) -> StagedSlot {
        let slot = self.allocate_slot();
        assert!(self.get_row(slot).is_none(), "slot {slot} is not vacant");
        let content = RowContent::from_upsert(row, &mut self.elided_attributes);
        let no_files = &mut FileReferences::default();
        let text = self.text_pool.create(&content, no_files);
        let memory = &self.slots.memory;
        memory.get_version(slot).lifetime.stage();
        // SAFETY: the slot is vacant, and `&mut self` is the only writer.
        unsafe { memory.write(slot, text, content.vector, no_files) };
        let is_external = matches!(memory.vectors, Vectors::External(_));
        let external_bytes = usize::from(is_external) * row.vector.len()
            + content.long_attributes.map_or(0, |_| row.attributes.len());
        StagedSlot {
            slot,
            external_bytes: external_bytes as u32,
            size_bytes: row.get_size_bytes(),
        }
    }

    /// Starts the lifetime of `staged`, and returns its slot. `timestamp` must be above the applied
    /// timestamp.
    #[inline]
    pub fn commit(&mut self, staged: StagedSlot, timestamp: Timestamp) -> u32 {
        let (memory, slot) = (&self.slots.memory, staged.slot);
        let text = memory.get_version(slot).text.load(Ordering::Relaxed);
        assert!(!text.is_null(), "slot {slot} is vacant");
        memory.start_lifetime(slot, timestamp);
        slot
    }

    /// Ends the lifetime of `slot`. `timestamp` must be above the applied timestamp.
    #[inline]
    pub fn expire(&mut self, slot: u32, timestamp: Timestamp) {
        self.slots
            .memory
            .get_version(slot)
            .lifetime
            .expire(timestamp);
    }

    /// Returns the version in `slot`, expired or not, unless the slot is vacant.
    #[inline]
    pub fn get_row(&self, slot: u32) -> Option<Row<'_>> {
        let version = self.slots.memory.get_version(slot);
        // SAFETY: the slot is filled, and every method that frees memory needs `&mut self`.
        (!version.text.load(Ordering::Relaxed).is_null())
            .then(|| unsafe { self.slots.memory.read_row(slot, version) })
    }

    /// Makes `slot` vacant, unless `protection` covers its version.
    #[inline]
    pub fn clear(&mut self, slot: u32, protection: &Protection) -> Result<(), Holder> {
        if let Some(holder) = protection.find_holder(self.slots.get_lifetime(slot)) {
            return Err(holder);
        }
        // SAFETY: no pin covers the version.
        if let Some((text, mapped_addresses)) = unsafe { self.slots.memory.free(slot) } {
            self.text_pool.recycle(text);
            self.vacancies.add_slot(&self.slots.memory, slot);
            for address in mapped_addresses.into_iter().flatten() {
                self.slots.external.lock().files.remove(address);
            }
        }
        Ok(())
    }

    /// Does a step of returning the memory of vacant slots, and returns whether another is due.
    pub fn compact_vectors(
        &mut self,
        row_count: usize,
        protection: &Protection,
        budget: usize,
    ) -> bool {
        self.vacancies
            .compact(&self.slots.memory, row_count, protection, budget)
    }

    /// Frees the copies that a [`Redirection`] has replaced, and returns whether any are left.
    pub fn collect_garbage(&mut self, protection: &Protection, budget: &mut usize) -> bool {
        self.slots
            .external
            .lock()
            .collect_garbage(protection, budget)
    }
}
