//! The slots that have changed since the last checkpoint started.

use crate::Slot;

/// A set whose cost follows its members, not the size of the table.
#[derive(Default)]
pub(super) struct ChangedSlots {
    words: Vec<u64>,
    nonzero_indexes: Vec<u32>,
}

/// The nonzero words of a [`ChangedSlots`], each after its index.
pub(crate) struct SlotWords(Vec<(u32, u64)>);

impl ChangedSlots {
    #[inline]
    pub fn insert(&mut self, slot: Slot) {
        let index = slot.0 / u64::BITS;
        if self.words.len() <= index as usize {
            self.words.resize(index as usize + 1, 0);
        }
        let word = &mut self.words[index as usize];
        if *word == 0 {
            self.nonzero_indexes.push(index);
        }
        *word |= 1 << (slot.0 % u64::BITS);
    }

    /// Empties the set, and returns its members if it has any.
    pub fn take(&mut self) -> Option<SlotWords> {
        let take_word = |index| (index, std::mem::take(&mut self.words[index as usize]));
        let words = Vec::from_iter(self.nonzero_indexes.drain(..).map(take_word));
        (!words.is_empty()).then_some(SlotWords(words))
    }
}

impl SlotWords {
    /// Returns the slots in ascending order.
    pub fn into_slots(mut self) -> impl Iterator<Item = Slot> {
        self.0.sort_unstable();
        self.0.into_iter().flat_map(|(index, word)| {
            std::iter::successors(Some(word), |word| {
                Some(word & (word - 1)).filter(|&rest| rest != 0)
            })
            .map(move |word| Slot(index * u64::BITS + word.trailing_zeros()))
        })
    }
}
