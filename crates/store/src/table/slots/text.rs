//! The heap block with the id and the attributes of one row version.
//!
//! A block is an 8-byte header with both lengths and the row's checksum, followed by both strings.

use std::ptr::NonNull;
use std::{slice, str};

use tidegate_core::command::Upsert;
use tidegate_core::limits::{MAX_ATTRIBUTES_BYTES, MAX_ID_BYTES};

use super::allocation::Allocation;
use crate::checksum::compute_content_checksum;

const HEADER_BYTES: usize = size_of::<[u32; 2]>();
const ID_LENGTH_BITS: u32 = 12;

const _: () = assert!(
    MAX_ID_BYTES < 1 << ID_LENGTH_BITS && MAX_ATTRIBUTES_BYTES < 1 << (32 - ID_LENGTH_BITS)
);

/// Block sizes are multiples of this, as those of the allocator are.
const SIZE_STEP_BYTES: usize = 16;
const MAX_POOLED_BYTES: usize = 256;
const MAX_POOLED_BLOCKS_PER_SIZE: usize = 8192;

#[inline]
fn get_block_bytes(id: &str, attributes: &str) -> usize {
    (HEADER_BYTES + id.len() + attributes.len()).next_multiple_of(SIZE_STEP_BYTES)
}

/// Returns the id and the attributes.
///
/// # Safety
///
/// `block` must come from [`TextPool::create`] and stay allocated for `'a`.
#[inline]
pub(super) unsafe fn read_text<'a>(block: *const u8) -> (&'a str, &'a str) {
    // SAFETY: the block is aligned and holds the header, followed by two valid strings.
    unsafe {
        let header = block.cast::<u32>().read() as usize;
        let (id_bytes, attribute_bytes) =
            (header % (1 << ID_LENGTH_BITS), header >> ID_LENGTH_BITS);
        let bytes = slice::from_raw_parts(block.add(HEADER_BYTES), id_bytes + attribute_bytes);
        let (id, attributes) = bytes.split_at(id_bytes);
        (
            str::from_utf8_unchecked(id),
            str::from_utf8_unchecked(attributes),
        )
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
        Allocation::from_raw(block, get_block_bytes(id, attributes))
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
    pub fn create(&mut self, row: Upsert<'_>) -> *mut u8 {
        let Upsert { id, attributes, .. } = row;
        assert!(id.len() <= MAX_ID_BYTES && attributes.len() <= MAX_ATTRIBUTES_BYTES);
        let lengths = (attributes.len() << ID_LENGTH_BITS | id.len()) as u32;
        let header = [lengths, compute_content_checksum(row)];
        let size_bytes = get_block_bytes(id, attributes);
        let block = self
            .find_stack(size_bytes)
            .and_then(Vec::pop)
            .unwrap_or_else(|| Allocation::new(size_bytes));
        block.fill([
            bytemuck::bytes_of(&header),
            id.as_bytes(),
            attributes.as_bytes(),
        ])
    }

    #[inline]
    pub fn recycle(&mut self, block: Allocation) {
        let stack = self.find_stack(block.get_size_bytes());
        if let Some(stack) = stack.filter(|stack| stack.len() < MAX_POOLED_BLOCKS_PER_SIZE) {
            stack.push(block);
        }
    }
}
