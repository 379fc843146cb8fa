//! The memory of row versions. This is the only module of the crate with `unsafe` code, which lets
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
//! 5. An external vector that was replaced by an equal copy is freed only after every pin that
//!    could have loaded its address is dropped.

#![allow(unsafe_code)]

mod allocation;
mod external;
mod lifetime;
mod read_ahead;
mod text;

use std::ptr::{self, NonNull};
use std::sync::Arc;
use std::sync::atomic::{AtomicPtr, AtomicU32, AtomicU64, Ordering};
use std::{slice, thread};

use allocation::Allocation;
use bytemuck::Zeroable;
use external::{ExternalMemory, Garbage, MAPPED_FLAG};
pub(crate) use external::{MappedFile, MappedVector};
use lifetime::AtomicLifetime;
use parking_lot::Mutex;
use text::{TextPool, read_checksum, read_text, take_text};
use tidegate_core::Timestamp;
use tidegate_core::command::Upsert;
use tidegate_kernels::{SegmentedArray, prefetch, prefetch_address, prefetch_pages};

use super::stored_vector::compute_checksum;
use super::{Lifetime, Row, StoredVector};
use crate::pins::{Holder, Pin, PinRegistry, Protection};

/// Vectors up to this dimension stay in memory, addressed by slot. Longer ones are read from
/// checkpoint files, so the kernel decides how many of them are resident.
const MAX_INLINE_DIMENSION: usize = 256;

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

#[derive(Zeroable)]
struct ExternalVector {
    address: AtomicPtr<f32>,
    /// The kernel can read a mapped page again at any time, so every use verifies the vector.
    checksum: AtomicU32,
}

enum Vectors {
    Inline(SegmentedArray<u8>),
    /// A vector is on the heap until a checkpoint has written it.
    External(SegmentedArray<ExternalVector>),
}

struct SlotMemory {
    dimension: usize,
    versions: SegmentedArray<Version>,
    vectors: Vectors,
}

impl SlotMemory {
    fn new(dimension: usize) -> Self {
        let vectors = if has_external_vectors(dimension) {
            Vectors::External(SegmentedArray::new(1))
        } else {
            Vectors::Inline(SegmentedArray::new(dimension * size_of::<f32>()))
        };
        Self {
            dimension,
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
            Vectors::Inline(vectors) => vectors.reserve_rows(slot_count),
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

    /// Fills `slot` with `text` and `vector`. An external vector is copied unless `mapped_vector`
    /// has its address.
    ///
    /// # Safety
    ///
    /// `slot` must be vacant, no other thread may write it, and `text` must be a new block.
    #[inline]
    unsafe fn write(
        &self,
        slot: u32,
        text: *mut u8,
        vector: &[u8],
        mapped_vector: Option<*mut f32>,
    ) {
        assert_eq!(vector.len(), self.dimension * size_of::<f32>());
        let version = self.get_version(slot);
        version.text.store(text, Ordering::Release);
        match &self.vectors {
            // SAFETY: no pin covers a vacant slot, and no other thread writes it.
            Vectors::Inline(vectors) => unsafe { vectors.write_row(slot as usize, vector) },
            Vectors::External(vectors) => {
                let address = mapped_vector
                    .unwrap_or_else(|| Allocation::new(vector.len()).fill([vector]).cast());
                let external = &vectors.get_row(slot as usize)[0];
                external
                    .checksum
                    .store(compute_checksum(vector), Ordering::Relaxed);
                external.address.store(address, Ordering::Release);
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
        let (address, checksum): (*const f32, _) = match &self.vectors {
            Vectors::Inline(vectors) => (vectors.get_row_pointer(slot as usize).cast(), None),
            Vectors::External(vectors) => {
                let external = &vectors.get_row(slot as usize)[0];
                let address = external.address.load(Ordering::Acquire);
                let is_mapped = address.addr() & MAPPED_FLAG != 0;
                (
                    address.map_addr(|address| address & !MAPPED_FLAG),
                    is_mapped.then(|| external.checksum.load(Ordering::Relaxed)),
                )
            }
        };
        // SAFETY: guaranteed by the caller.
        let components = unsafe { slice::from_raw_parts(address, self.dimension) };
        StoredVector::new(components, checksum)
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

    /// Takes ownership of an external vector that was removed from its slot, if it is on the heap.
    ///
    /// # Safety
    ///
    /// `vector` must have no other owner.
    unsafe fn take_heap_vector(&self, vector: *mut f32) -> Option<Allocation> {
        let address = NonNull::new(vector.cast()).filter(|_| vector.addr() & MAPPED_FLAG == 0)?;
        // SAFETY: `write` allocated the block with this size.
        Some(unsafe { Allocation::from_raw(address, self.dimension * size_of::<f32>()) })
    }

    /// Makes `slot` vacant. Returns its text block, and the address of its vector if that is mapped.
    ///
    /// # Safety
    ///
    /// No other thread may use the data of `slot`.
    #[inline]
    unsafe fn free(&self, slot: u32) -> Option<(Allocation, Option<*mut f32>)> {
        let version = self.get_version(slot);
        let text = NonNull::new(version.text.load(Ordering::Acquire))?;
        version.text.store(ptr::null_mut(), Ordering::Release);
        let mapped_vector = match &self.vectors {
            Vectors::Inline(_) => None,
            Vectors::External(vectors) => {
                let vector = vectors.get_row(slot as usize)[0]
                    .address
                    .swap(ptr::null_mut(), Ordering::AcqRel);
                // SAFETY: the slot was the only owner.
                unsafe { self.take_heap_vector(vector) }
                    .is_none()
                    .then_some(vector)
            }
        };
        // SAFETY: as above.
        Some((unsafe { take_text(text) }, mapped_vector))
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
    external: Mutex<ExternalMemory>,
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

    #[inline]
    pub fn get_vector<'a>(&'a self, slot: u32, pin: &'a Pin) -> Option<&'a [f32]> {
        self.find_covered_version(slot, pin)?;
        // SAFETY: `pin` covers the version for `'a`.
        Some(unsafe { self.memory.get_vector(slot) }.read())
    }

    #[inline]
    pub fn get_row<'a>(&'a self, slot: u32, pin: &'a Pin) -> Option<Row<'a>> {
        let version = self.find_covered_version(slot, pin)?;
        // SAFETY: `pin` covers the version for `'a`.
        Some(unsafe { self.memory.read_row(slot, version) })
    }

    #[inline]
    pub fn prefetch_version(&self, slot: u32) {
        if let Some(version) = self.memory.find_version(slot) {
            prefetch(slice::from_ref(version));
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
        let size_bytes = self.memory.dimension * size_of::<f32>();
        match &self.memory.vectors {
            Vectors::Inline(vectors) => {
                prefetch(vectors.get_row_pointer(slot as usize), size_bytes)
            }
            Vectors::External(vectors) => {
                let address = vectors.get_row(slot as usize)[0]
                    .address
                    .load(Ordering::Relaxed);
                if should_read_file && address.addr() & MAPPED_FLAG != 0 {
                    read_ahead::request_pages(address.cast(), size_bytes);
                }
                prefetch(address.cast(), size_bytes);
            }
        }
    }

    /// Each kind of cache miss has its own short loop, in which the misses overlap.
    pub fn prefetch_vector_pages(&self, slots: &[u32]) {
        let (slot_count, size_bytes) = (
            self.get_slot_count(),
            self.memory.dimension * size_of::<f32>(),
        );
        let rows = (slots.iter().filter(|&&slot| slot < slot_count)).map(|&slot| slot as usize);
        match &self.memory.vectors {
            Vectors::Inline(vectors) => {
                (rows.clone())
                    .for_each(|row| prefetch_pages(vectors.get_row_pointer(row), size_bytes));
            }
            Vectors::External(vectors) => {
                rows.clone().for_each(|row| vectors.prefetch_row_start(row));
                let addresses = (rows.clone())
                    .map(|row| vectors.get_row(row)[0].address.load(Ordering::Relaxed));
                (addresses.clone()).for_each(|address| prefetch_pages(address.cast(), size_bytes));
                for address in addresses.filter(|address| address.addr() & MAPPED_FLAG != 0) {
                    read_ahead::request_pages(address.cast(), size_bytes);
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
            let memory = std::mem::replace(&mut self.memory, SlotMemory::new(1));
            let external = std::mem::take(self.external.get_mut());
            // If no thread can start, the closure is dropped here.
            let _ = thread::Builder::new()
                .name("table-drop".into())
                .spawn(move || drop((memory, external)));
        }
    }
}

/// Fills a table from several threads before any reader exists.
pub(crate) struct SlotLoader(Slots);

impl SlotLoader {
    pub fn new(dimension: usize, slot_count: usize) -> Self {
        let memory = SlotMemory::new(dimension);
        memory.reserve(slot_count);
        Self(Slots {
            memory,
            external: Mutex::default(),
        })
    }

    /// Fills the vacant `slot`. `location` holds a copy of the vector.
    pub fn write(
        &self,
        slot: u32,
        row: Upsert<'_>,
        timestamp: Timestamp,
        location: Option<MappedVector<'_>>,
    ) {
        let dimension = self.0.memory.dimension;
        let vector = location.filter(|_| has_external_vectors(dimension)).map(
            |MappedVector { file, offset }| {
                self.0.external.lock().add_reference(file);
                file.locate_vector(offset, dimension)
            },
        );
        let text = TextPool::default().create(row);
        let previous_text = self
            .0
            .memory
            .get_version(slot)
            .text
            .swap(text, Ordering::AcqRel);
        assert!(previous_text.is_null(), "slot {slot} is not vacant");
        // SAFETY: the swap claimed the slot for this thread.
        unsafe { self.0.memory.write(slot, text, row.vector, vector) };
        self.0.memory.start_lifetime(slot, timestamp);
    }

    pub(super) fn finish(self) -> SlotWriter {
        SlotWriter {
            slots: Arc::new(self.0),
            text_pool: TextPool::default(),
        }
    }
}

/// A filled slot that no pin covers, until it is committed or cleared.
pub(crate) struct StagedSlot {
    pub(super) slot: u32,
    /// The size of the row.
    pub size_bytes: usize,
}

/// The only handle that changes a published table.
pub(super) struct SlotWriter {
    slots: Arc<Slots>,
    text_pool: TextPool,
}

impl SlotWriter {
    #[inline]
    pub fn get_shared(&self) -> &Arc<Slots> {
        &self.slots
    }

    /// Adds `count` vacant slots at the end.
    pub fn grow(&mut self, count: u32) {
        self.slots
            .memory
            .reserve(self.slots.get_slot_count() as usize + count as usize);
    }

    /// Fills the vacant `slot`, and leaves its lifetime empty.
    #[inline]
    pub fn stage(&mut self, slot: u32, row: Upsert<'_>) -> StagedSlot {
        assert!(self.get_row(slot).is_none(), "slot {slot} is not vacant");
        let text = self.text_pool.create(row);
        let memory = &self.slots.memory;
        // `move_vectors` recognizes a reused slot by its commit timestamp.
        memory.get_version(slot).lifetime.stage();
        // SAFETY: the slot is vacant, and `&mut self` is the only writer.
        unsafe { memory.write(slot, text, row.vector, None) };
        StagedSlot {
            slot,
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
        if let Some((text, mapped_vector)) = unsafe { self.slots.memory.free(slot) } {
            self.text_pool.recycle(text);
            if let Some(vector) = mapped_vector {
                self.slots.external.lock().remove_reference(vector);
            }
        }
        Ok(())
    }

    /// Returns to the operating system the pages of vectors around `slots` that are entirely vacant.
    pub fn discard_vacant_vectors(&mut self, mut slots: Vec<u32>) {
        /// The slots in this many bytes on each side are examined.
        const SCAN_BYTES: usize = 64 << 10;
        let Vectors::Inline(vectors) = &self.slots.memory.vectors else {
            return;
        };
        let is_vacant = |slot: &u32| self.get_row(*slot).is_none();
        let scan_count = SCAN_BYTES / vectors.get_row_length();
        slots.sort_unstable();
        let mut end = 0;
        for slot in slots {
            if slot as usize >= end {
                let (before, after) = ((0..slot).rev(), slot..self.slots.get_slot_count());
                let start = slot as usize - before.take(scan_count).take_while(is_vacant).count();
                end = slot as usize + after.take(scan_count).take_while(is_vacant).count();
                // SAFETY: no pin covers a vacant slot, and `&mut self` is the only writer.
                unsafe { vectors.discard_rows(start..end) };
            }
        }
    }

    /// Serves each vector of `moves` from its equal copy in a checkpoint taken at `timestamp`.
    /// Slots that were cleared or reused since then are skipped.
    pub fn move_vectors<'a>(
        &mut self,
        moves: impl Iterator<Item = (u32, MappedVector<'a>)>,
        timestamp: Timestamp,
        registry: &PinRegistry,
    ) {
        let memory = &self.slots.memory;
        let Vectors::External(addresses) = &memory.vectors else {
            return;
        };
        let mut external = self.slots.external.lock();
        let (mut vectors, mut files, mut min_commit_timestamp) =
            (Vec::new(), Vec::new(), Timestamp::MAX);
        for (slot, MappedVector { file, offset }) in moves {
            let address = &addresses.get_row(slot as usize)[0].address;
            let commit_timestamp = self.slots.get_lifetime(slot).commit_timestamp;
            if commit_timestamp > timestamp || address.load(Ordering::Relaxed).is_null() {
                continue;
            }
            external.add_reference(file);
            let old_vector = address.swap(
                file.locate_vector(offset, memory.dimension),
                Ordering::AcqRel,
            );
            min_commit_timestamp = min_commit_timestamp.min(commit_timestamp);
            // SAFETY: the slot was the only owner, and the garbage list outlives all readers of it.
            match unsafe { memory.take_heap_vector(old_vector) } {
                Some(allocation) => vectors.push(allocation),
                None => files.extend(external.remove_reference(old_vector)),
            }
        }
        let pin_id = registry.get_next_pin_id();
        external.garbage.push(Garbage {
            pin_id,
            min_commit_timestamp,
            _vectors: vectors,
            _files: files,
        });
    }

    /// Frees moved vectors that no reader can reach, and returns whether any are left.
    pub fn collect_garbage(&mut self, protection: &Protection) -> bool {
        if matches!(self.slots.memory.vectors, Vectors::Inline(_)) {
            return false;
        }
        let garbage = &mut self.slots.external.lock().garbage;
        garbage.retain(|garbage| {
            protection.has_older_pin(garbage.pin_id, garbage.min_commit_timestamp)
        });
        !garbage.is_empty()
    }
}
