//! The heap block with the id and the attributes of one row version.
//!
//! A block is an 8-byte header with both lengths and the row's checksum, followed by both strings. If the
//! attributes are elided, a [`LongAttributes`] precedes the strings.

use std::ptr::NonNull;
use std::{slice, str};

use tidegate_core::limits::{MAX_ATTRIBUTES_BYTES, MAX_STORED_ID_BYTES};

use super::RowContent;
use super::allocation::Allocation;
use super::external::{FileReferences, LongAttributes};
use crate::StoredAttributes;

const HEADER_BYTES: usize = size_of::<[u32; 2]>();
const ID_LENGTH_BITS: u32 = 12;
const LONG_FLAG: usize = 1 << 31;

const _: () = assert!(
    MAX_STORED_ID_BYTES < 1 << ID_LENGTH_BITS && MAX_ATTRIBUTES_BYTES < 1 << (31 - ID_LENGTH_BITS)
);

/// Block sizes are multiples of this, as those of the allocator are.
const SIZE_STEP_BYTES: usize = 16;
const MAX_POOLED_BYTES: usize = 256;
const MAX_POOLED_BLOCKS_PER_SIZE: usize = 8192;

#[inline]
pub(super) fn get_block_bytes(id: &str, attributes: &str, is_long: bool) -> usize {
    (HEADER_BYTES + get_field_bytes(is_long) + id.len() + attributes.len())
        .next_multiple_of(SIZE_STEP_BYTES)
}

#[inline]
fn get_field_bytes(is_long: bool) -> usize {
    usize::from(is_long) * size_of::<LongAttributes>()
}

/// Returns the id and the attributes.
///
/// # Safety
///
/// `block` must come from [`TextPool::create`] and stay allocated for `'a`.
#[inline]
pub(super) unsafe fn read_text<'a>(block: *const u8) -> (&'a str, StoredAttributes<'a>) {
    // SAFETY: the block is aligned and holds the header, the field if flagged, and two valid strings.
    unsafe {
        let (header, field) = (block.cast::<u32>().read() as usize, block.add(HEADER_BYTES));
        let (is_long, lengths) = (header >= LONG_FLAG, header % LONG_FLAG);
        let (id_bytes, attribute_bytes) =
            (lengths % (1 << ID_LENGTH_BITS), lengths >> ID_LENGTH_BITS);
        let strings = field.add(get_field_bytes(is_long));
        let (id, elided) =
            slice::from_raw_parts(strings, id_bytes + attribute_bytes).split_at(id_bytes);
        let attributes = StoredAttributes {
            elided: str::from_utf8_unchecked(elided),
            long: is_long.then(|| &*field.cast()),
        };
        (str::from_utf8_unchecked(id), attributes)
    }
}

/// Returns the row's checksum.
///
/// # Safety
///
/// `block` must come from [`TextPool::create`] and be allocated.
#[inline]
pub(super) unsafe fn read_checksum(block: *const u8) -> u32 {
    // SAFETY: the block is aligned and begins with the header.
    unsafe { block.cast::<u32>().add(1).read() }
}

/// Takes ownership of `block`.
///
/// # Safety
///
/// `block` must come from [`TextPool::create`], and nothing else may use it afterwards.
#[inline]
pub(super) unsafe fn take_text(block: NonNull<u8>) -> Allocation {
    // SAFETY: guaranteed by the caller; the size is the one that `create` computed.
    unsafe {
        let (id, attributes) = read_text(block.as_ptr());
        Allocation::from_raw(
            block,
            get_block_bytes(id, attributes.elided, attributes.has_long_strings()),
        )
    }
}

/// Recently freed blocks, by size. They are still cached, whereas the allocator would take cache
/// misses on its page metadata and free lists.
#[derive(Default)]
pub(super) struct TextPool([Vec<Allocation>; MAX_POOLED_BYTES / SIZE_STEP_BYTES]);

impl TextPool {
    #[inline]
    fn find_stack(&mut self, size_bytes: usize) -> Option<&mut Vec<Allocation>> {
        self.0.get_mut(size_bytes / SIZE_STEP_BYTES - 1)
    }

    /// Returns a new block. Panics if a string is longer than its limit.
    #[inline]
    pub fn create(&mut self, row: &RowContent<'_>, files: &mut FileReferences) -> *mut u8 {
        let (id, attributes, is_long) =
            (row.id, row.elided_attributes, row.long_attributes.is_some());
        assert!(id.len() <= MAX_STORED_ID_BYTES && attributes.len() <= MAX_ATTRIBUTES_BYTES);
        let lengths = attributes.len() << ID_LENGTH_BITS | id.len();
        let header = [
            (lengths + usize::from(is_long) * LONG_FLAG) as u32,
            row.checksum,
        ];
        let size_bytes = get_block_bytes(id, attributes, is_long);
        let block = self
            .find_stack(size_bytes)
            .and_then(Vec::pop)
            .unwrap_or_else(|| Allocation::new(size_bytes));
        let block = block.fill([
            bytemuck::bytes_of(&header),
            &[0; size_of::<LongAttributes>()][..get_field_bytes(is_long)],
            id.as_bytes(),
            attributes.as_bytes(),
        ]);
        if let Some(content) = row.long_attributes {
            // SAFETY: the block is aligned, and zeros are an empty field.
            let long = unsafe { &*block.add(HEADER_BYTES).cast::<LongAttributes>() };
            long.0.fill(content, files);
        }
        block
    }

    #[inline]
    pub fn recycle(&mut self, block: Allocation) {
        let stack = self.find_stack(block.get_size_bytes());
        if let Some(stack) = stack.filter(|stack| stack.len() < MAX_POOLED_BLOCKS_PER_SIZE) {
            stack.push(block);
        }
    }
}
