//! The documents that were removed from a segment.
//!
//! A search tests the current bitmap. Statistics need the removals of one moment, which a reader gets as
//! a shared [`Checkpoint`] and the few removals after it. A long posting list remembers how many of its
//! documents the last checkpoint had, and corrects that count from the log of removals.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use parking_lot::Mutex;

use super::dense_list::has_bit;

/// A new checkpoint is due after one removal for this many documents, so it copies 512 bytes for each.
const DOCUMENTS_PER_LOGGED_REMOVAL: usize = 4_096;

/// The bitmap after the first `removal_count` removals.
#[derive(Default)]
pub(super) struct Checkpoint {
    bits: Vec<u64>,
    pub removal_count: usize,
}

impl Checkpoint {
    #[inline]
    pub fn contains(&self, ordinal: u32) -> bool {
        has_bit(&self.bits, ordinal)
    }

    pub fn count_common_bits(&self, words: &[u64]) -> usize {
        let pairs = self.bits.iter().zip(words);
        pairs
            .map(|(left, right)| (left & right).count_ones() as usize)
            .sum()
    }
}

/// The sums over some documents that BM25 needs.
#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    /// The number of documents that have a term.
    pub nonempty_count: usize,
    pub length: u64,
}

impl Totals {
    pub fn from_lengths(lengths: impl IntoIterator<Item = u16>) -> Self {
        let mut totals = Self::default();
        for length in lengths {
            totals.nonempty_count += usize::from(length > 0);
            totals.length += u64::from(length);
        }
        totals
    }

    pub fn add(&mut self, other: Self) {
        self.nonempty_count += other.nonempty_count;
        self.length += other.length;
    }

    pub fn subtract(&mut self, other: Self) {
        self.nonempty_count -= other.nonempty_count;
        self.length -= other.length;
    }
}

#[derive(Default)]
struct Log {
    ordinals: Vec<u32>,
    checkpoint: Arc<Checkpoint>,
    /// Of the documents in `checkpoint`.
    totals: Totals,
}

/// One thread at a time changes it.
#[derive(Default)]
pub(super) struct Removals {
    bits: Vec<AtomicU64>,
    count: AtomicUsize,
    log: Mutex<Log>,
}

impl Removals {
    pub fn new(document_count: usize) -> Self {
        Self {
            bits: Vec::from_iter((0..document_count.div_ceil(64)).map(|_| AtomicU64::new(0))),
            ..Self::default()
        }
    }

    #[inline]
    pub fn contains(&self, ordinal: u32) -> bool {
        self.get_word(ordinal / 64) >> (ordinal % 64) & 1 != 0
    }

    /// Returns the bits of the 64 documents from the ordinal `64 * index`.
    #[inline]
    pub fn get_word(&self, index: u32) -> u64 {
        self.bits[index as usize].load(Ordering::Acquire)
    }

    pub fn get_count(&self) -> usize {
        self.count.load(Ordering::Relaxed)
    }

    /// Adds `ordinals`, which must be absent. `lengths` has those of all documents.
    pub fn insert_all(&self, ordinals: &[u32], lengths: &[u16]) {
        if ordinals.is_empty() {
            return;
        }
        // A reader that has seen one of these bits finds its ordinal in the log.
        let log = &mut *self.log.lock();
        for &ordinal in ordinals {
            let mask = 1 << (ordinal % 64);
            let word = self.bits[ordinal as usize / 64].fetch_or(mask, Ordering::Release);
            assert_eq!(word & mask, 0, "document {ordinal} is removed twice");
        }
        self.count.fetch_add(ordinals.len(), Ordering::Relaxed);
        log.ordinals.extend_from_slice(ordinals);
        let recent_ordinals = &log.ordinals[log.checkpoint.removal_count..];
        if recent_ordinals.len() * DOCUMENTS_PER_LOGGED_REMOVAL >= lengths.len() {
            let recent_lengths = recent_ordinals.iter().map(|&index| lengths[index as usize]);
            log.totals.add(Totals::from_lengths(recent_lengths));
            log.checkpoint = Arc::new(Checkpoint {
                bits: Vec::from_iter(self.bits.iter().map(|word| word.load(Ordering::Relaxed))),
                removal_count: log.ordinals.len(),
            });
        }
    }

    /// Returns the latest checkpoint, the totals of its documents, and the removals after it.
    pub fn read_checkpoint(&self) -> (Arc<Checkpoint>, Totals, Vec<u32>) {
        let log = self.log.lock();
        let recent_ordinals = log.ordinals[log.checkpoint.removal_count..].to_vec();
        (Arc::clone(&log.checkpoint), log.totals, recent_ordinals)
    }

    /// Returns the ordinals of the removals between two checkpoints, given by their `removal_count`.
    pub fn copy_log(&self, range: Range<usize>) -> Vec<u32> {
        self.log.lock().ordinals[range].to_vec()
    }

    pub fn get_memory_bytes(&self) -> usize {
        let log = self.log.lock();
        size_of_val(&*self.bits)
            + size_of_val(&*log.checkpoint.bits)
            + log.ordinals.capacity() * size_of::<u32>()
    }
}
