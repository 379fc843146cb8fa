//! A set of positions in one list.

use super::layer::MAX_CAPACITY;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct PositionSet([u128; MAX_CAPACITY / 128]);

impl PositionSet {
    pub fn contains(&self, position: usize) -> bool {
        self.0[position / 128] >> (position % 128) & 1 == 1
    }

    pub fn insert(&mut self, position: usize) {
        self.0[position / 128] |= 1 << (position % 128);
    }

    pub fn remove(&mut self, position: usize) {
        self.0[position / 128] &= !(1 << (position % 128));
    }

    /// Returns the lowest position that is not in the set.
    pub fn find_first_absent(&self) -> usize {
        let [low, high] = self.0;
        (low.trailing_ones()
            + if low == u128::MAX {
                high.trailing_ones()
            } else {
                0
            }) as usize
    }

    /// Returns one past the highest position, or zero for the empty set.
    pub fn get_end(&self) -> usize {
        let [low, high] = self.0;
        MAX_CAPACITY
            - (high.leading_zeros() + if high == 0 { low.leading_zeros() } else { 0 }) as usize
    }
}
