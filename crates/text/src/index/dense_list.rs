//! A bitmap of a posting list, which finds the posting of a document without decoding a block.

use super::postings::PostingList;

/// Costs an eighth of the bitmap's size.
const WORDS_PER_RANK: usize = 4;

/// Returns whether the bitmap `words`, which continues with zeros, has `ordinal`.
#[inline]
pub(super) fn has_bit(words: &[u64], ordinal: u32) -> bool {
    let word = words.get(ordinal as usize / 64);
    word.is_some_and(|word| word >> (ordinal % 64) & 1 != 0)
}

/// Returns the index of each of the set `bits`, plus `start`.
#[inline]
pub(super) fn iter_bits(start: u32, mut bits: u64) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let index = (bits != 0).then(|| start + bits.trailing_zeros());
        bits &= bits.wrapping_sub(1);
        index
    })
}

pub(super) struct DenseList {
    pub words: Vec<u64>,
    /// The number of postings before each group of [`WORDS_PER_RANK`] words.
    ranks: Vec<u32>,
}

impl DenseList {
    pub fn new(list: PostingList<'_>, document_count: usize) -> Self {
        let mut words = vec![0_u64; document_count.div_ceil(64)];
        list.visit_ordinals(|ordinals| {
            for &ordinal in ordinals {
                words[ordinal as usize / 64] |= 1 << (ordinal % 64);
            }
        });
        let mut total = 0;
        let ranks = Vec::from_iter(words.chunks(WORDS_PER_RANK).map(|group| {
            let rank = total;
            total += group.iter().map(|word| word.count_ones()).sum::<u32>();
            rank
        }));
        Self { words, ranks }
    }

    /// Replaces `output` by the index and the frequency of each of `targets` that `list` has.
    pub fn find_postings(
        &self,
        list: PostingList<'_>,
        targets: &[u32],
        output: &mut Vec<(u32, u32)>,
    ) {
        // Each pass is short and has no unpredictable branch, so that its cache misses overlap.
        let mut count = 0;
        output.resize(targets.len(), (0, 0));
        for (index, &target) in (0..).zip(targets) {
            output[count].0 = index;
            count += usize::from(has_bit(&self.words, target));
        }
        output.truncate(count);
        for (index, value) in &mut *output {
            *value = self.count_earlier_postings(targets[*index as usize] as usize);
            list.prefetch_block(*value as usize);
        }
        for (_, value) in output {
            *value = list.read_frequency(*value as usize);
        }
    }

    #[inline]
    fn count_earlier_postings(&self, ordinal: usize) -> u32 {
        let (word_index, group_index) = (ordinal / 64, ordinal / 64 / WORDS_PER_RANK);
        let mut count = self.ranks[group_index]
            + (self.words[word_index] & ((1 << (ordinal % 64)) - 1)).count_ones();
        for index in group_index * WORDS_PER_RANK..(group_index + 1) * WORDS_PER_RANK - 1 {
            count += self.words[index.min(word_index)].count_ones() * u32::from(index < word_index);
        }
        count
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.words) + size_of_val(&*self.ranks)
    }
}
