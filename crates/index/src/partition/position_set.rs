//! A set of positions in one list.

use super::layer::MAX_LIST_LENGTH;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct PositionSet([u64; MAX_LIST_LENGTH / 64]);

impl PositionSet {
    /// Returns the set of all positions below `end`.
    pub fn from_end(end: usize) -> Self {
        Self(std::array::from_fn(|index| {
            !u64::MAX.unbounded_shl(end.saturating_sub(64 * index) as u32)
        }))
    }

    pub fn contains(&self, position: usize) -> bool {
        self.0[position / 64] >> (position % 64) & 1 == 1
    }

    pub fn insert(&mut self, position: usize) {
        self.0[position / 64] |= 1 << (position % 64);
    }

    pub fn remove(&mut self, position: usize) {
        self.0[position / 64] &= !(1 << (position % 64));
    }

    /// Returns one bit for each word that differs from `value`. It has no branch to mispredict.
    fn compare_words(&self, value: u64) -> u32 {
        self.0
            .iter()
            .rev()
            .fold(0, |mask, &word| mask << 1 | u32::from(word != value))
    }

    /// Returns the lowest position that is not in the set.
    pub fn find_first_absent(&self) -> usize {
        let index = self.compare_words(u64::MAX).trailing_zeros() as usize;
        self.0.get(index).map_or(MAX_LIST_LENGTH, |word| {
            index * 64 + word.trailing_ones() as usize
        })
    }

    /// Returns one past the highest position, or zero for the empty set.
    pub fn get_end(&self) -> usize {
        let index = (self.compare_words(0) | 1).ilog2() as usize;
        (index + 1) * 64 - self.0[index].leading_zeros() as usize
    }
}
