//! A dense bitmap of slots or other 32-bit numbers.

use std::marker::PhantomData;
use std::ops::Range;

use rayon::iter::Either;
use serde::{Deserialize, Serialize};
use tidegate_store::Slot;

/// A set of slots.
pub type SlotSet = BitSet<Slot>;

/// A set with one bit for each possible member. It grows on insertion.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BitSet<T> {
    words: Vec<u64>,
    member_type: PhantomData<T>,
}

impl<T: Copy + From<u32> + Into<u32>> BitSet<T> {
    /// Creates an empty set that need not grow for members below `capacity`.
    pub fn with_capacity(capacity: usize) -> Self {
        Self {
            words: vec![0; capacity.div_ceil(64)],
            member_type: PhantomData,
        }
    }

    /// Returns whether `member` is in the set.
    #[inline]
    pub fn contains(&self, member: T) -> bool {
        let member: u32 = member.into();
        self.words
            .get(member as usize / 64)
            .is_some_and(|word| word >> (member % 64) & 1 != 0)
    }

    /// Adds `member` and returns whether it was absent.
    #[inline]
    pub fn insert(&mut self, member: T) -> bool {
        let member: u32 = member.into();
        let word_index = member as usize / 64;
        if word_index >= self.words.len() {
            self.words.resize(word_index + 1, 0);
        }
        let word = &mut self.words[word_index];
        let was_absent = *word >> (member % 64) & 1 == 0;
        *word |= 1 << (member % 64);
        was_absent
    }

    /// Adds `members`, growing at most once.
    pub fn insert_all(&mut self, members: &[T]) {
        let members = members.iter().map(|&member| -> u32 { member.into() });
        let word_count = members.clone().fold(0, u32::max) as usize / 64 + 1;
        self.words.resize(word_count.max(self.words.len()), 0);
        let words = &mut self.words[..];
        for member in members {
            words[member as usize / 64] |= 1 << (member % 64);
        }
    }

    /// Removes `member` and returns whether it was present.
    #[inline]
    pub fn remove(&mut self, member: T) -> bool {
        let was_present = self.contains(member);
        if was_present {
            let member: u32 = member.into();
            self.words[member as usize / 64] &= !(1 << (member % 64));
        }
        was_present
    }

    /// Removes every member and keeps the allocation.
    pub fn clear(&mut self) {
        self.words.fill(0);
    }

    /// Removes the members that are not in `other`.
    pub fn intersect_with(&mut self, other: &Self) {
        self.words.truncate(other.words.len());
        for (word, other_word) in self.words.iter_mut().zip(&other.words) {
            *word &= other_word;
        }
    }

    /// Removes the members of `other`.
    pub fn subtract(&mut self, other: &Self) {
        for (word, other_word) in self.words.iter_mut().zip(&other.words) {
            *word &= !other_word;
        }
    }

    /// Returns a function that gives the number of members below a member, in constant time.
    pub fn build_rank_finder(&self) -> impl Fn(T) -> Option<u32> {
        let mut total = 0;
        let ends = Vec::from_iter(self.words.iter().map(|word| {
            total += word.count_ones();
            total
        }));
        move |member| {
            let (index, bit) = (member.into() as usize / 64, member.into() % 64);
            let higher_bits = self.words.get(index)? >> bit;
            (higher_bits & 1 != 0).then(|| ends[index] - higher_bits.count_ones())
        }
    }

    /// Adds the members of `other`.
    pub fn unite_with(&mut self, other: &Self) {
        self.words
            .resize(self.words.len().max(other.words.len()), 0);
        for (word, other_word) in self.words.iter_mut().zip(&other.words) {
            *word |= other_word;
        }
    }

    /// Counts the members in the set, in time proportional to the largest member ever inserted.
    pub fn count_slots(&self) -> usize {
        self.words
            .iter()
            .map(|word| word.count_ones() as usize)
            .sum()
    }

    /// Returns one past the highest member, or zero for the empty set.
    pub fn find_end(&self) -> usize {
        let last_index = self.words.iter().rposition(|&word| word != 0);
        last_index.map_or(0, |index| {
            64 * (index + 1) - self.words[index].leading_zeros() as usize
        })
    }

    /// Iterates over the members in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = T> + '_ {
        self.iter_words(0..self.words.len()).map(T::from)
    }

    /// Returns the members within `range` in ascending order.
    pub fn list_range(&self, range: Range<u32>) -> Vec<T> {
        let end = self.words.len().min((range.end as usize).div_ceil(64));
        let mut members = Vec::new();
        self.iter_words(end.min(range.start as usize / 64)..end)
            .filter(|member| range.contains(member))
            .for_each(|member| members.push(T::from(member)));
        members
    }

    fn iter_words(&self, indexes: Range<usize>) -> impl Iterator<Item = u32> + '_ {
        indexes.flat_map(|index| {
            let clear_lowest_bit = |bits: &u64| Some(bits & (bits - 1)).filter(|&bits| bits != 0);
            std::iter::successors(
                Some(self.words[index]).filter(|&bits| bits != 0),
                clear_lowest_bit,
            )
            .map(move |bits| index as u32 * 64 + bits.trailing_zeros())
        })
    }
}

impl<T: Copy + From<u32> + Into<u32>> Extend<T> for BitSet<T> {
    fn extend<I: IntoIterator<Item = T>>(&mut self, members: I) {
        for member in members {
            self.insert(member);
        }
    }
}

impl<T: Copy + From<u32> + Into<u32>> FromIterator<T> for BitSet<T> {
    fn from_iter<I: IntoIterator<Item = T>>(members: I) -> Self {
        let mut set = Self::with_capacity(0);
        set.extend(members);
        set
    }
}

/// A set of slots whose size follows their number, however few of a table's slots they are.
pub(crate) enum DistinctSlots {
    /// In ascending order.
    Sparse(Vec<Slot>),
    Dense(SlotSet),
}

impl DistinctSlots {
    pub fn count_slots(&self) -> usize {
        match self {
            Self::Sparse(slots) => slots.len(),
            Self::Dense(slots) => slots.count_slots(),
        }
    }

    #[inline]
    pub fn contains(&self, slot: Slot) -> bool {
        match self {
            Self::Sparse(slots) => slots.binary_search(&slot).is_ok(),
            Self::Dense(slots) => slots.contains(slot),
        }
    }

    /// Iterates over the slots in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = Slot> + '_ {
        match self {
            Self::Sparse(slots) => Either::Left(slots.iter().copied()),
            Self::Dense(slots) => Either::Right(slots.iter()),
        }
    }

    /// Returns the length of a range that [`list_positions`](Self::list_positions) maps to all slots.
    pub fn count_positions(&self) -> usize {
        match self {
            Self::Sparse(slots) => slots.len(),
            Self::Dense(slots) => slots.find_end(),
        }
    }

    /// Returns the slots at `positions`, each of which has at most one.
    pub fn list_positions(&self, positions: Range<usize>) -> Vec<Slot> {
        match self {
            Self::Sparse(slots) => slots[positions].to_vec(),
            Self::Dense(slots) => slots.list_range(positions.start as u32..positions.end as u32),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inserts_removes_and_iterates_across_word_boundaries() {
        let mut set: BitSet<u32> = [200, 0, 63, 64].into_iter().collect();
        assert!(!set.insert(63));
        assert!(set.remove(0));
        assert!(!set.remove(1_000));
        assert_eq!(set.iter().collect::<Vec<_>>(), [63, 64, 200]);
        assert_eq!(set.list_range(64..1_000), [64, 200]);
        assert_eq!(set.list_range(1..64), [63]);
        assert_eq!(set.count_slots(), 3);
        set.clear();
        assert_eq!(set.iter().next(), None);
    }
}
