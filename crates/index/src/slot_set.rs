//! A dense bitmap of slots.

use std::ops::Range;

/// A set of slots with one bit per slot. It grows on insertion.
#[derive(Clone, Debug, Default)]
pub struct SlotSet {
    words: Vec<u64>,
}

impl SlotSet {
    /// Creates an empty set that need not grow for slots below `slot_count`.
    pub fn with_capacity(slot_count: usize) -> Self {
        Self {
            words: vec![0; slot_count.div_ceil(64)],
        }
    }

    /// Returns whether `slot` is in the set.
    #[inline]
    pub fn contains(&self, slot: u32) -> bool {
        self.words
            .get(slot as usize / 64)
            .is_some_and(|word| word >> (slot % 64) & 1 != 0)
    }

    /// Adds `slot` and returns whether it was absent.
    #[inline]
    pub fn insert(&mut self, slot: u32) -> bool {
        let word_index = slot as usize / 64;
        if word_index >= self.words.len() {
            self.words.resize(word_index + 1, 0);
        }
        let word = &mut self.words[word_index];
        let was_absent = *word >> (slot % 64) & 1 == 0;
        *word |= 1 << (slot % 64);
        was_absent
    }

    /// Adds `slots`, growing at most once.
    pub fn insert_all(&mut self, slots: &[u32]) {
        let word_count = slots.iter().fold(0, |max, &slot| slot.max(max)) as usize / 64 + 1;
        self.words.resize(word_count.max(self.words.len()), 0);
        let words = &mut self.words[..];
        for &slot in slots {
            words[slot as usize / 64] |= 1 << (slot % 64);
        }
    }

    /// Removes `slot` and returns whether it was present.
    #[inline]
    pub fn remove(&mut self, slot: u32) -> bool {
        let was_present = self.contains(slot);
        if was_present {
            self.words[slot as usize / 64] &= !(1 << (slot % 64));
        }
        was_present
    }

    /// Removes every slot and keeps the allocation.
    pub fn clear(&mut self) {
        self.words.fill(0);
    }

    /// Removes the slots that are not in `other`.
    pub fn intersect_with(&mut self, other: &Self) {
        self.words.truncate(other.words.len());
        for (word, other_word) in self.words.iter_mut().zip(&other.words) {
            *word &= other_word;
        }
    }

    /// Adds the slots of `other`.
    pub fn unite_with(&mut self, other: &Self) {
        self.words
            .resize(self.words.len().max(other.words.len()), 0);
        for (word, other_word) in self.words.iter_mut().zip(&other.words) {
            *word |= other_word;
        }
    }

    /// Counts the slots in the set, in time proportional to the largest slot ever inserted.
    pub fn count_slots(&self) -> usize {
        self.words
            .iter()
            .map(|word| word.count_ones() as usize)
            .sum()
    }

    /// Iterates over the slots in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = u32> + '_ {
        self.iter_words(0..self.words.len())
    }

    /// Returns the slots within `range` in ascending order.
    pub fn list_range(&self, range: Range<u32>) -> Vec<u32> {
        let end = self.words.len().min((range.end as usize).div_ceil(64));
        let mut slots = Vec::new();
        (self.iter_words(end.min(range.start as usize / 64)..end))
            .filter(|slot| range.contains(slot))
            .for_each(|slot| slots.push(slot));
        slots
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

impl Extend<u32> for SlotSet {
    fn extend<I: IntoIterator<Item = u32>>(&mut self, slots: I) {
        for slot in slots {
            self.insert(slot);
        }
    }
}

impl FromIterator<u32> for SlotSet {
    fn from_iter<I: IntoIterator<Item = u32>>(slots: I) -> Self {
        let mut set = Self::default();
        set.extend(slots);
        set
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inserts_removes_and_iterates_across_word_boundaries() {
        let mut set: SlotSet = [200, 0, 63, 64].into_iter().collect();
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
