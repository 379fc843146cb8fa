//! The address of a row version.

use bytemuck::{Pod, Zeroable};

/// The position of a row version in its collection's table.
///
/// A slot is local: it differs between replicas and changes at a restart. Packed structures and
/// kernels hold its number, and convert at their interfaces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Pod, Zeroable)]
#[repr(transparent)]
pub struct Slot(pub u32);

impl Slot {
    /// A slot that no table has, so it is never readable.
    pub const NONE: Self = Self(u32::MAX);

    /// Returns the slot at `index` of an array that has one element for each slot.
    #[inline]
    pub const fn from_index(index: usize) -> Self {
        debug_assert!(index <= u32::MAX as usize);
        Self(index as u32)
    }

    /// Returns the index of this slot in an array that has one element for each slot.
    #[inline]
    pub const fn to_index(self) -> usize {
        self.0 as usize
    }

    /// Casts slot numbers to slots, without copying.
    #[inline]
    pub fn from_numbers(numbers: &[u32]) -> &[Self] {
        bytemuck::cast_slice(numbers)
    }

    /// Casts `slots` to their numbers, without copying.
    #[inline]
    pub fn as_numbers(slots: &[Self]) -> &[u32] {
        bytemuck::cast_slice(slots)
    }
}

impl From<u32> for Slot {
    #[inline]
    fn from(number: u32) -> Self {
        Self(number)
    }
}

impl From<Slot> for u32 {
    #[inline]
    fn from(slot: Slot) -> Self {
        slot.0
    }
}
