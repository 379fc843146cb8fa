//! A cache line that one thread updates by words while others scan it with vector loads.

use std::sync::atomic::{AtomicU32, Ordering};

use bytemuck::{Pod, Zeroable};

use crate::LANE_COUNT;

/// Sixteen words in one cache line. Accesses are unordered, so callers publish with their own fence.
#[derive(Debug, Default, Zeroable)]
#[repr(C, align(64))]
pub struct AtomicLine([AtomicU32; LANE_COUNT]);

impl AtomicLine {
    /// Returns the words of `lines`, one line after another.
    #[inline]
    pub fn flatten(lines: &[Self]) -> &[AtomicU32] {
        // SAFETY: a line is an array of words without padding.
        unsafe { std::slice::from_raw_parts(lines.as_ptr().cast(), lines.len() * LANE_COUNT) }
    }

    /// Returns word `lane`.
    #[inline]
    pub fn get_word(&self, lane: usize) -> u32 {
        self.0[lane].load(Ordering::Relaxed)
    }

    /// Replaces word `lane`.
    #[inline]
    pub fn set_word(&self, lane: usize, word: u32) {
        self.0[lane].store(word, Ordering::Relaxed);
    }

    /// Replaces all words by those of the 64-byte `value`, one after another.
    #[inline]
    pub(crate) fn store<T: Pod>(&self, value: T) {
        let words: [u32; LANE_COUNT] = bytemuck::cast(value);
        (0..LANE_COUNT).for_each(|lane| self.set_word(lane, words[lane]));
    }

    /// Returns one bit for each lane whose word has the value `bits` within `bit_mask`.
    #[inline]
    pub fn match_words(&self, bit_mask: u32, bits: u32) -> u32 {
        let words: [u32; LANE_COUNT] = self.load_as();
        (0..LANE_COUNT).fold(0, |mask, lane| {
            mask | u32::from(words[lane] & bit_mask == bits) << lane
        })
    }

    /// Returns the first lane that holds `word`.
    #[inline]
    pub fn find_word(&self, word: u32) -> Option<usize> {
        let mask = self.match_words(u32::MAX, word);
        (mask != 0).then(|| mask.trailing_zeros() as usize)
    }

    /// Starts loading the line into the cache.
    #[inline(always)]
    pub fn prefetch(&self) {
        super::prefetch_line(std::ptr::from_ref(self).cast());
    }

    /// Returns the bytes of quarter `index % 4` of the line, as [`Self::load_as`] does.
    #[inline(always)]
    pub(crate) fn load_quarter(&self, index: usize) -> [i8; LANE_COUNT] {
        let quarters = std::ptr::from_ref(self).cast::<[i8; LANE_COUNT]>();
        // SAFETY: as in `load_as`, and the quarter is within the line.
        unsafe { quarters.add(index % 4).read() }
    }

    /// Returns all words as a 64-byte value. Each word is either its old or its new value when
    /// another thread replaces it.
    #[inline(always)]
    pub(crate) fn load_as<T: Pod>(&self) -> T {
        const { assert!(size_of::<T>() == size_of::<Self>() && align_of::<T>() <= align_of::<Self>()) };
        // SAFETY: size and alignment fit, and any bits are a valid `T`. Rust has no atomic vector
        // load, so this stands for 16 relaxed loads, which is what the supported CPUs perform. No
        // address or length is derived from the result without a bounds check.
        unsafe { std::ptr::from_ref(self).cast::<T>().read() }
    }
}
