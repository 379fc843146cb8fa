//! A posting list together with what searches have learned about it.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use super::Segment;
use super::dense_list::{DenseList, has_bit};
use super::postings::{Cursor, PostingList};
use super::removals::Checkpoint;

/// A list with this many blocks has a [`ListCache`]. A shorter one is decoded in about 2 µs.
pub(super) const MIN_CACHED_BLOCKS: usize = 16;
/// A list that has one in this many documents is *dense*. Its bitmap is at most twice its size.
const DENSE_LIST_RATIO: usize = 16;
/// Sorting and seeking an ordinal costs about as much as decoding and testing this many postings.
const POSTINGS_PER_SOUGHT_ORDINAL: usize = 64;
/// Testing a bit costs about as much as intersecting this many words of two bitmaps.
const WORDS_PER_TESTED_BIT: usize = 4;

/// Searches fill it on demand, so it costs a write nothing.
#[derive(Default)]
pub(super) struct ListCache {
    /// The `removal_count` of a [`Checkpoint`] in the high half, and in the low half the number of the
    /// list's documents in that checkpoint.
    removed_count: AtomicU64,
    dense_list: OnceLock<Box<DenseList>>,
}

/// The postings of one query term in one segment.
#[derive(Clone, Copy)]
pub(super) struct TermList<'a> {
    pub postings: PostingList<'a>,
    pub segment: &'a Segment,
    pub cache: Option<&'a ListCache>,
}

impl<'a> TermList<'a> {
    /// Like [`load_dense_list`](Self::load_dense_list), for a search of `span_length` consecutive
    /// documents. The bitmap covers the whole segment, so a search of a small part does not build it.
    pub fn load_dense_list_for(self, span_length: usize) -> Option<&'a DenseList> {
        let is_long = span_length * DENSE_LIST_RATIO >= self.segment.get_document_count();
        is_long.then(|| self.load_dense_list())?
    }

    /// Returns `None` unless the list is dense.
    fn load_dense_list(self) -> Option<&'a DenseList> {
        let document_count = self.segment.get_document_count();
        let is_dense = self.postings.len() * DENSE_LIST_RATIO >= document_count;
        let cell = &self.cache.filter(|_| is_dense)?.dense_list;
        // `get_or_init` would make a search wait for one with a lower priority.
        if cell.get().is_none() {
            let dense_list = Box::new(DenseList::new(self.postings, document_count));
            let byte_count = dense_list.get_memory_bytes();
            if cell.set(dense_list).is_ok() {
                (self.segment.bitmap_bytes).fetch_add(byte_count, Ordering::Relaxed);
            }
        }
        cell.get().map(Box::as_ref)
    }

    fn load_bitmap(self) -> Option<&'a [u64]> {
        Some(&self.load_dense_list()?.words)
    }

    /// Returns how many of `ordinals` the list has. They must ascend, unless the list is dense.
    pub fn count_members(self, ordinals: &[u32]) -> usize {
        if ordinals.is_empty() {
            return 0;
        }
        let mut count = 0;
        match self.load_bitmap() {
            Some(words) => {
                (ordinals.iter()).for_each(|&ordinal| count += usize::from(has_bit(words, ordinal)))
            }
            None => Cursor::new(self.postings).visit_members(ordinals, |_, _| count += 1),
        }
        count
    }

    /// Returns how many documents of the list are in `checkpoint`.
    pub fn count_removed(self, checkpoint: &Checkpoint) -> usize {
        let position = checkpoint.removal_count;
        let cached = (self.cache).map_or(0, |cache| cache.removed_count.load(Ordering::Relaxed));
        let (cached_position, cached_count) = ((cached >> 32) as usize, cached as u32 as usize);
        if position == cached_position {
            return cached_count;
        }
        let range = position.min(cached_position)..position.max(cached_position);
        let bitmap = self.load_bitmap();
        let max_logged_count = bitmap
            .map_or(self.postings.len() / POSTINGS_PER_SOUGHT_ORDINAL, |words| {
                words.len() / WORDS_PER_TESTED_BIT
            });
        let mut count = 0;
        if range.len() <= max_logged_count {
            let mut ordinals = self.segment.removals.copy_log(range);
            if bitmap.is_none() {
                ordinals.sort_unstable();
            }
            let difference = self.count_members(&ordinals);
            count = match position > cached_position {
                true => cached_count + difference,
                false => cached_count - difference,
            };
        } else if let Some(words) = bitmap {
            count = checkpoint.count_common_bits(words);
        } else {
            self.postings.visit_ordinals(|ordinals| {
                count += (ordinals.iter())
                    .filter(|&&ordinal| checkpoint.contains(ordinal))
                    .count();
            });
        }
        if let Some(cache) = self.cache {
            let value = (position as u64) << 32 | count as u64;
            cache.removed_count.fetch_max(value, Ordering::Relaxed);
        }
        count
    }
}
