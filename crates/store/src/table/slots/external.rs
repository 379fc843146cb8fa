//! Long vectors and long attributes, which are on the heap until a checkpoint has written them.

use std::collections::BTreeMap;
use std::ptr::{self, NonNull};
use std::slice;
use std::sync::atomic::{AtomicPtr, AtomicU32, Ordering};
use std::sync::{Arc, Weak};

use bytemuck::Zeroable;
use parking_lot::MutexGuard;
use tidegate_core::Timestamp;
use tidegate_kernels::prefetch_address;

use super::allocation::Allocation;
use super::{Slots, Vectors};
use crate::Slot;
pub(crate) use crate::disk::MappedFile;
use crate::disk::{StoredBytes, request_bytes};
use crate::pins::{Pin, PinId, Protection};

/// Set in an address that lies in a [`MappedFile`] instead of the heap.
pub(super) const MAPPED_FLAG: usize = 1;

/// The writer frees the memory of one [`Redirection`] at once, so it should have at most this many rows.
pub(crate) const REDIRECTION_ROW_COUNT: usize = 1024;

/// An even offset in a checkpoint file.
#[derive(Clone, Copy)]
pub(crate) struct FileLocation<'a> {
    pub file: &'a Arc<MappedFile>,
    pub offset: usize,
}

/// A vector or an attribute object in a checkpoint file.
#[derive(Clone, Copy)]
pub(crate) struct FileCopy<'a> {
    pub location: FileLocation<'a>,
    pub checksum: u32,
}

/// The content of a new [`ExternalField`].
#[derive(Clone, Copy)]
pub(crate) enum FieldContent<'a> {
    Bytes(&'a [u8]),
    /// With its size.
    File(FileCopy<'a>, usize),
}

impl FieldContent<'_> {
    #[inline]
    pub fn get_size_bytes(self) -> usize {
        match self {
            Self::Bytes(bytes) => bytes.len(),
            Self::File(_, size_bytes) => size_bytes,
        }
    }
}

/// Refers to a vector or an attribute object. The address changes only to that of an equal copy.
#[derive(Zeroable)]
pub(super) struct ExternalField {
    pub address: AtomicPtr<u8>,
    /// The kernel can read a mapped page again at any time, so every use verifies it. The checksum is
    /// stored before a mapped address.
    checksum: AtomicU32,
    size_bytes: AtomicU32,
}

impl ExternalField {
    #[inline]
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes.load(Ordering::Relaxed) as usize
    }

    /// Returns the previous address, which is null in an empty field. `files` must become part of the table's.
    #[inline]
    pub fn fill(&self, content: FieldContent<'_>, files: &mut FileReferences) -> *mut u8 {
        self.size_bytes
            .store(content.get_size_bytes() as u32, Ordering::Relaxed);
        let address = match content {
            FieldContent::Bytes(bytes) => Allocation::new(bytes.len()).fill([bytes]),
            FieldContent::File(copy, size_bytes) => {
                let FileLocation { file, offset } = copy.location;
                assert!(offset & MAPPED_FLAG == 0, "offset {offset} is odd");
                let address = file.get_bytes()[offset..][..size_bytes].as_ptr();
                files.add(file, 1);
                self.checksum.store(copy.checksum, Ordering::Relaxed);
                address.map_addr(|address| address | MAPPED_FLAG).cast_mut()
            }
        };
        // Writers of one field exclude each other, and a swap would wait for the copy's stores.
        let previous = self.address.load(Ordering::Relaxed);
        self.address.store(address, Ordering::Release);
        previous
    }

    /// Returns the checksum of a field that has been in a file.
    pub fn get_checksum(&self) -> u32 {
        self.checksum.load(Ordering::Relaxed)
    }

    /// # Safety
    ///
    /// The field must be filled, and what it refers to must stay allocated for `'a`.
    #[inline]
    pub unsafe fn get_bytes<'a>(&self) -> StoredBytes<'a> {
        let address = self.address.load(Ordering::Acquire);
        let checksum = (address.addr() & MAPPED_FLAG != 0).then(|| self.get_checksum());
        let address = address.map_addr(|address| address & !MAPPED_FLAG);
        // SAFETY: guaranteed by the caller.
        let bytes = unsafe { slice::from_raw_parts(address, self.get_size_bytes()) };
        StoredBytes::new(bytes, checksum)
    }

    /// Empties the field. Returns its address if that is mapped.
    ///
    /// # Safety
    ///
    /// No other thread may use what the field refers to.
    #[inline]
    pub unsafe fn clear(&self) -> Option<*mut u8> {
        let address = self.address.swap(ptr::null_mut(), Ordering::AcqRel);
        // SAFETY: the field was the only owner.
        unsafe { self.take_allocation(address) }
            .is_none()
            .then_some(address)
    }

    /// # Safety
    ///
    /// `address` must have been removed from this field, and have no other owner.
    unsafe fn take_allocation(&self, address: *mut u8) -> Option<Allocation> {
        let address = NonNull::new(address).filter(|_| address.addr() & MAPPED_FLAG == 0)?;
        // SAFETY: `fill` allocated the block with this size.
        Some(unsafe { Allocation::from_raw(address, self.get_size_bytes()) })
    }
}

/// The attribute object of a version with long strings. It is borrowed only through a pin that covers
/// the version, or from the writer.
#[repr(transparent)]
pub(in crate::table) struct LongAttributes(pub(super) ExternalField);

impl LongAttributes {
    #[inline]
    pub fn get_size_bytes(&self) -> usize {
        self.0.get_size_bytes()
    }

    #[inline]
    pub fn get_bytes(&self) -> StoredBytes<'_> {
        // SAFETY: the borrow of the version keeps every copy of its attributes allocated.
        unsafe { self.0.get_bytes() }
    }

    pub fn prefetch(&self) {
        /// The hardware prefetcher follows the rest.
        const MAX_PREFETCHED_BYTES: usize = 1024;
        let address = self.0.address.load(Ordering::Relaxed);
        if address.addr() & MAPPED_FLAG != 0 {
            request_bytes(address.addr() & !MAPPED_FLAG, self.get_size_bytes());
        }
        prefetch_address(address, self.get_size_bytes().min(MAX_PREFETCHED_BYTES));
    }
}

/// Each mapped file by its address, with the number of fields that refer to it.
#[derive(Default)]
pub(super) struct FileReferences(BTreeMap<usize, (Arc<MappedFile>, usize)>);

impl FileReferences {
    fn add(&mut self, file: &Arc<MappedFile>, count: usize) {
        let entry = self.0.entry(file.get_bytes().as_ptr().addr());
        entry.or_insert_with(|| (Arc::clone(file), 0)).1 += count;
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the file that contains `address`, and the offset in it.
    pub fn locate(&self, address: usize) -> Option<(Arc<MappedFile>, usize)> {
        let (start, (file, _)) = self.0.range(..=address).next_back()?;
        (address - start < file.get_bytes().len()).then(|| (Arc::clone(file), address - start))
    }

    pub fn add_all(&mut self, other: &Self) {
        other
            .0
            .values()
            .for_each(|(file, count)| self.add(file, *count));
    }

    /// Removes the reference of the flagged `address` to its file, and returns the file.
    pub fn remove(&mut self, address: *mut u8) -> Arc<MappedFile> {
        let entry = self.0.range_mut(..address.addr()).next_back();
        let (&start, (file, count)) = entry.expect("a mapped address has a file");
        let file = Arc::clone(file);
        *count -= 1;
        if *count == 0 {
            self.0.remove(&start);
        }
        file
    }
}

/// Memory that pins older than `pin_id` may still read.
struct Garbage {
    pin_id: PinId,
    min_commit_timestamp: Timestamp,
    allocations: Vec<Allocation>,
    files: Vec<Arc<MappedFile>>,
    guard: Arc<()>,
}

impl Garbage {
    fn new() -> Self {
        Self {
            pin_id: PinId::MAX,
            min_commit_timestamp: Timestamp::MAX,
            allocations: Vec::new(),
            files: Vec::new(),
            guard: Arc::default(),
        }
    }
}

/// The owners of what the fields of a table refer to. Readers do not use them.
#[derive(Default)]
pub(super) struct ExternalMemory {
    pub files: FileReferences,
    garbage: Vec<Garbage>,
}

impl ExternalMemory {
    /// Frees about `budget` replaced copies that no reader can reach, and returns whether any are left.
    /// Only the writer may call it, because it reads without a pin.
    pub fn collect_garbage(&mut self, protection: &Protection, budget: &mut usize) -> bool {
        self.garbage.retain(|garbage| {
            let is_retained = *budget == 0
                || protection.has_older_pin(garbage.pin_id, garbage.min_commit_timestamp);
            if !is_retained {
                *budget = budget.saturating_sub(garbage.allocations.len());
            }
            is_retained
        });
        !self.garbage.is_empty()
    }
}

/// Lets a table read fields from equal copies. Each slot must be visible to `pin`,
/// so the writer does not clear it meanwhile. The writer must collect the table's garbage afterwards.
pub(crate) struct Redirection<'a> {
    slots: &'a Slots,
    pin: &'a Pin,
    garbage: Garbage,
    /// The table counts these at the end, and the pin keeps their slots until then.
    new_references: FileReferences,
    replaced_references: Vec<*mut u8>,
    _exclusion: MutexGuard<'a, ()>,
}

impl<'a> Redirection<'a> {
    pub fn new(slots: &'a Slots, pin: &'a Pin) -> Self {
        let garbage = Garbage::new();
        Self {
            slots,
            pin,
            garbage,
            new_references: FileReferences::default(),
            replaced_references: Vec::new(),
            _exclusion: slots.redirection_lock.lock(),
        }
    }

    pub fn redirect_vector(&mut self, slot: Slot, copy: FileCopy<'_>) {
        let Vectors::External(vectors) = &self.slots.memory.vectors else {
            panic!("the vector of {slot:?} is inline");
        };
        self.redirect_field(
            slot,
            &vectors.get_row(slot.to_index())[0],
            FieldContent::File(copy, self.slots.memory.vector_bytes),
        );
    }

    pub fn redirect_attributes(&mut self, slot: Slot, copy: FileCopy<'_>) {
        let row = self.slots.get_row(slot.0, self.pin);
        let long = row.and_then(|row| row.attributes.long);
        let field = &long.expect("the row has long attributes").0;
        self.redirect_field(
            slot,
            field,
            FieldContent::File(copy, field.get_size_bytes()),
        );
    }

    /// `contents` are the vector and the attributes.
    pub fn redirect_to_heap(&mut self, slot: Slot, contents: [&[u8]; 2]) {
        let row = self
            .slots
            .get_row(slot.0, self.pin)
            .expect("the slot is visible");
        let fields = self.slots.memory.list_fields(slot.0, row.attributes.long);
        for (field, bytes) in fields.into_iter().zip(contents) {
            if let Some(field) = field {
                self.redirect_field(slot, field, FieldContent::Bytes(bytes));
            }
        }
    }

    fn redirect_field(&mut self, slot: Slot, field: &ExternalField, content: FieldContent<'_>) {
        let (lifetime, garbage) = (self.slots.get_lifetime(slot.0), &mut self.garbage);
        assert!(self.pin.covers(lifetime), "{slot:?} is not pinned");
        garbage.min_commit_timestamp = garbage.min_commit_timestamp.min(lifetime.commit_timestamp);
        assert_eq!(content.get_size_bytes(), field.get_size_bytes());
        let old_address = field.fill(content, &mut self.new_references);
        // SAFETY: the field was the only owner, and the garbage outlives all readers of the address.
        match unsafe { field.take_allocation(old_address) } {
            Some(allocation) => garbage.allocations.push(allocation),
            None => self.replaced_references.push(old_address),
        }
    }

    /// Returns a reference that ends once no reader can use a replaced address.
    pub fn watch_readers(&self) -> Weak<()> {
        Arc::downgrade(&self.garbage.guard)
    }
}

impl Drop for Redirection<'_> {
    fn drop(&mut self) {
        let mut garbage = std::mem::replace(&mut self.garbage, Garbage::new());
        garbage.pin_id = self.pin.get_registry().get_next_pin_id();
        let external = &mut *self.slots.external.lock();
        external.files.add_all(&self.new_references);
        garbage.files.extend(
            self.replaced_references
                .iter()
                .map(|&address| external.files.remove(address)),
        );
        external.garbage.push(garbage);
    }
}
