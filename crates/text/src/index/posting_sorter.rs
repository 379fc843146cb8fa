//! Orders the postings of a term in a merge whose inputs interleave, as those with tenants do.

use super::dense_list::iter_bits;
use super::postings::Posting;

/// The ordinals that one word of [`PostingSorter::summary`] covers.
const ORDINALS_PER_SUMMARY_WORD: usize = 64 * 64;
/// A comparison sort is faster for fewer postings.
const MIN_SCATTERED_POSTINGS: usize = 32;

/// Sorts in linear time, by setting the bit of each ordinal. The buffers are allocated on first use.
#[derive(Default)]
pub(super) struct PostingSorter {
    document_count: usize,
    /// By ordinal.
    frequencies: Vec<u8>,
    /// A bitmap of ordinals, and one of its nonzero words. Both are zero between uses.
    words: Vec<u64>,
    summary: Vec<u64>,
}

impl PostingSorter {
    pub fn new(document_count: usize) -> Self {
        Self {
            document_count,
            ..Self::default()
        }
    }

    /// Sorts `postings`, whose ordinals must be distinct.
    pub fn sort_postings(&mut self, postings: &mut Vec<Posting>) {
        let summary_length = self.document_count.div_ceil(ORDINALS_PER_SUMMARY_WORD);
        if postings.len() < MIN_SCATTERED_POSTINGS.max(summary_length / 8) {
            return postings.sort_unstable();
        }
        self.frequencies.resize(self.document_count, 0);
        self.words.resize(self.document_count.div_ceil(64), 0);
        self.summary.resize(summary_length, 0);
        for posting in postings.drain(..) {
            let ordinal = posting.get_ordinal() as usize;
            self.frequencies[ordinal] = posting.get_frequency() as u8;
            self.words[ordinal / 64] |= 1 << (ordinal % 64);
            self.summary[ordinal / ORDINALS_PER_SUMMARY_WORD] |= 1 << (ordinal / 64 % 64);
        }
        for (start, summary_bits) in (0..).step_by(64).zip(&mut self.summary) {
            for word_index in iter_bits(start, std::mem::take(summary_bits)) {
                let bits = std::mem::take(&mut self.words[word_index as usize]);
                for ordinal in iter_bits(64 * word_index, bits) {
                    let frequency = self.frequencies[ordinal as usize];
                    postings.push(Posting::new(ordinal, frequency.into()));
                }
            }
        }
    }
}
