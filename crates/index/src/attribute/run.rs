//! Runs: immutable, sorted maps from terms to slots.

use std::cmp::Ordering;
use std::ops::Range;

use bytemuck::{Pod, Zeroable, cast_slice};
use tidegate_kernels::prefetch;
use tidegate_store::Slot;

use super::MAX_MERGED_RUNS;
use super::term::{SHAPE_PREFIX, Term, get_field_number};
use crate::image::decode_array;
use crate::slot_set::SlotSet;

const KEY_BYTES: usize = size_of::<u128>();
const FENCE_SPACING: usize = 32;
/// Sorting takes about 80 bytes for each term, and a run as little as 4.
const MAX_UNSORTED_TERMS: usize = 1 << 18;

/// The terms of a batch of rows in ascending order, each with the slots of the rows that have it.
///
/// A *posting* is one slot of one term. Those of consecutive terms are adjacent, so a range of terms
/// yields one slice.
pub(super) struct Run {
    /// Ends with [`KEY_BYTES`] of padding.
    term_bytes: Vec<u8>,
    /// Where each term starts in `term_bytes` and in `slots`, and where the last one ends.
    offsets: Vec<Offsets>,
    slots: Vec<Slot>,
    /// The key of one term in [`FENCE_SPACING`]. Searching these first saves most cache misses.
    fence_keys: Vec<u128>,
}

#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
struct Offsets {
    term: u32,
    slot: u32,
}

impl Run {
    /// The size up to which runs may be merged, well within the range of the offsets.
    pub const MAX_BYTES: usize = 1 << 30;

    fn with_capacity(term_byte_count: usize, term_count: usize, slot_count: usize) -> Self {
        let mut offsets = Vec::with_capacity(term_count + 1);
        offsets.push(Offsets::default());
        Self {
            term_bytes: Vec::with_capacity(term_byte_count + KEY_BYTES),
            offsets,
            slots: Vec::with_capacity(slot_count),
            fence_keys: Vec::new(),
        }
    }

    /// Assigns the slots pushed since the previous term to `term`. A term without slots is dropped.
    #[inline(always)]
    fn finish_term(&mut self, term: SortedTerm<'_>) {
        if self.offsets[self.get_term_count()].slot as usize == self.slots.len() {
            return;
        }
        if term.is_short() {
            // A copy of constant length is much faster than a call to `memcpy`.
            let end = self.term_bytes.len() + term.bytes.len();
            self.term_bytes.extend_from_slice(&term.key.to_be_bytes());
            self.term_bytes.truncate(end);
        } else {
            self.term_bytes.extend_from_slice(term.bytes);
        }
        self.offsets.push(Offsets {
            term: self.term_bytes.len() as u32,
            slot: self.slots.len() as u32,
        });
    }

    fn finish(mut self) -> Self {
        self.term_bytes.extend_from_slice(&[0; KEY_BYTES]);
        let fences = (0..self.get_term_count()).step_by(FENCE_SPACING);
        self.fence_keys = fences
            .filter_map(|index| Some(self.get_sorted_term(index)?.key))
            .collect();
        self.term_bytes.shrink_to_fit();
        self.offsets.shrink_to_fit();
        self.slots.shrink_to_fit();
        self
    }

    /// Merges a few runs, leaving out the slots in the set that accompanies each. In the
    /// order of the result, `on_postings` receives each term with an input's index and its postings
    /// there.
    pub fn merge(
        inputs: &[(&Run, &SlotSet)],
        on_postings: impl FnMut(&[u8], usize, Range<usize>),
    ) -> Self {
        let runs = Vec::from_iter(inputs.iter().map(|(run, _)| *run));
        let map_slot = |input: usize, slot| (!inputs[input].1.contains(slot)).then_some(slot);
        Self::merge_mapped(&runs, map_slot, on_postings)
    }

    /// Does the same, but `map_slot` replaces or drops each slot of the input at an index.
    pub fn merge_mapped(
        inputs: &[&Run],
        map_slot: impl Fn(usize, Slot) -> Option<Slot>,
        mut on_postings: impl FnMut(&[u8], usize, Range<usize>),
    ) -> Self {
        let sum = |get_size: fn(&Run) -> usize| inputs.iter().map(|run| get_size(run)).sum();
        let mut merged = Self::with_capacity(
            sum(|run| run.term_bytes.len()),
            sum(Run::get_term_count),
            sum(|run| run.slots.len()),
        );
        // Each input's next term, with the least first.
        let mut cursors: Vec<_> = inputs
            .iter()
            .enumerate()
            .filter_map(|(input, run)| Some((run.get_sorted_term(0)?, 0, input)))
            .collect();
        cursors.sort_unstable_by_key(|(term, ..)| *term);
        let mut cursors = &mut cursors[..];
        while let [(term, index, input), ..] = *cursors {
            let run = inputs[input];
            let postings = run.get_postings(index..index + 1);
            on_postings(term.bytes, input, postings.clone());
            for &slot in &run.slots[postings] {
                if let Some(slot) = map_slot(input, slot) {
                    merged.slots.push(slot);
                }
            }
            if cursors
                .get(1)
                .is_none_or(|(next_term, ..)| *next_term != term)
            {
                merged.finish_term(term);
            }
            let Some(next_term) = run.get_sorted_term(index + 1) else {
                cursors = &mut cursors[1..];
                continue;
            };
            let mut position = 0;
            while cursors
                .get(position + 1)
                .is_some_and(|(other, ..)| *other < next_term)
            {
                cursors[position] = cursors[position + 1];
                position += 1;
            }
            cursors[position] = (next_term, index + 1, input);
        }
        merged.finish()
    }

    /// Returns the input of [`from_arrays`](Self::from_arrays).
    pub fn get_arrays(&self) -> [&[u8]; 3] {
        let term_bytes = &self.term_bytes[..self.term_bytes.len() - KEY_BYTES];
        [
            term_bytes,
            cast_slice(&self.offsets),
            cast_slice(&self.slots),
        ]
    }

    pub fn from_arrays(arrays: Vec<Vec<u8>>) -> Option<Self> {
        let [term_bytes, offsets, slots] = arrays.try_into().ok()?;
        let run = Self {
            term_bytes,
            offsets: decode_array(offsets),
            slots: decode_array(slots),
            fence_keys: Vec::new(),
        };
        Some(run.finish())
    }

    /// Returns the field numbers and the rows of each shape. Every row has one shape.
    pub fn iter_shapes(&self) -> impl Iterator<Item = (impl Iterator<Item = u32>, &[Slot])> {
        (self.find_term(&SHAPE_PREFIX)..self.get_term_count()).map(|index| {
            let (fields, _) = self.get_term(index)[SHAPE_PREFIX.len()..].as_chunks();
            let slots = &self.slots[self.get_postings(index..index + 1)];
            (fields.iter().copied().map(get_field_number), slots)
        })
    }

    #[inline(always)]
    fn get_sorted_term(&self, index: usize) -> Option<SortedTerm<'_>> {
        let [start, end] = self.offsets.get(index..)?.first_chunk()?;
        Some(SortedTerm::new(&self.term_bytes, start.term..end.term))
    }

    #[inline]
    pub fn get_term_count(&self) -> usize {
        self.offsets.len() - 1
    }

    #[inline]
    pub fn get_term(&self, index: usize) -> &[u8] {
        &self.term_bytes[self.offsets[index].term as usize..self.offsets[index + 1].term as usize]
    }

    /// Returns the slot of every posting.
    #[inline]
    pub fn get_all_slots(&self) -> &[Slot] {
        &self.slots
    }

    /// Returns the postings of the terms at `indexes`.
    #[inline]
    pub fn get_postings(&self, indexes: Range<usize>) -> Range<usize> {
        self.offsets[indexes.start].slot as usize..self.offsets[indexes.end].slot as usize
    }

    /// Returns the term that `posting` belongs to.
    pub fn find_term_of_posting(&self, posting: usize) -> &[u8] {
        self.get_term(
            self.offsets
                .partition_point(|offsets| offsets.slot as usize <= posting)
                - 1,
        )
    }

    /// Returns the postings of `terms`.
    pub fn find_postings(&self, terms: &Range<Term>) -> Range<usize> {
        self.get_postings(self.find_term(&terms.start)..self.find_term(&terms.end))
    }

    /// Returns the index of the first term that is not below `bound`.
    pub fn find_term(&self, bound: &[u8]) -> usize {
        let mut searches = [TermSearch::new(self, bound)];
        TermSearch::run_all(&mut searches);
        searches[0].get_result()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.term_bytes.len()
            + size_of_val(&self.offsets[..])
            + size_of_val(&self.slots[..])
            + size_of_val(&self.fence_keys[..])
    }
}

/// A binary search for the first term of a run that is not below a bound.
pub(super) struct TermSearch<'a> {
    run: &'a Run,
    bound: SortedTerm<'a>,
    /// The fences, and later the terms, among or just after which the result lies.
    start: usize,
    length: usize,
}

impl<'a> TermSearch<'a> {
    pub fn new(run: &'a Run, bound: &'a [u8]) -> Self {
        let mut padded_bound = [0; KEY_BYTES];
        let length = bound.len().min(KEY_BYTES);
        padded_bound[..length].copy_from_slice(&bound[..length]);
        let key = SortedTerm::new(&padded_bound, 0..length as u32).key;
        Self {
            run,
            bound: SortedTerm { key, bytes: bound },
            start: 0,
            length: run.fence_keys.len(),
        }
    }

    /// Advances all `searches` step by step, so that their cache misses overlap.
    pub fn run_all(searches: &mut [Self]) {
        let max_length = searches.iter().map(|search| search.length).max();
        for _ in 0..max_length.unwrap_or(0).next_power_of_two().ilog2() {
            for search in searches.iter_mut().filter(|search| search.length > 1) {
                let half = search.length / 2;
                let is_below = search.run.fence_keys[search.start + half] < search.bound.key;
                search.start += half * usize::from(is_below);
                search.length -= half;
            }
        }
        for search in &mut *searches {
            let Run {
                fence_keys,
                offsets,
                ..
            } = search.run;
            // Long terms can share a key, and then the next fence gives no upper limit.
            let is_limited = fence_keys.get(search.start + 1) != Some(&search.bound.key);
            search.start *= FENCE_SPACING;
            search.length = search.run.get_term_count() - search.start;
            if is_limited || search.bound.is_short() {
                search.length = search.length.min(FENCE_SPACING);
            }
            prefetch(&offsets[search.start..=search.start + search.length.min(FENCE_SPACING)]);
        }
        while searches.iter().any(|search| search.length > 0) {
            for search in searches.iter_mut().filter(|search| search.length > 0) {
                let half = search.length / 2;
                let is_below = search.run.get_sorted_term(search.start + half) < Some(search.bound);
                search.start += (search.length - half) * usize::from(is_below);
                search.length = half;
            }
        }
    }

    /// Returns the index of the term, once the search has run.
    pub fn get_result(&self) -> usize {
        self.start
    }
}

/// A term with an integer key that decides most comparisons.
#[derive(Clone, Copy, Eq)]
struct SortedTerm<'a> {
    /// The first 15 bytes, padded with zeros, and then the length up to 16.
    key: u128,
    bytes: &'a [u8],
}

impl<'a> SortedTerm<'a> {
    /// `buffer` must extend [`KEY_BYTES`] past the start of `range`.
    #[inline(always)]
    fn new(buffer: &'a [u8], range: Range<u32>) -> Self {
        let (rest, length) = (&buffer[range.start as usize..], range.len());
        let prefix = u128::from_be_bytes(*rest.first_chunk().expect("term bytes are padded"));
        let mask = !(u128::MAX >> (8 * length.min(KEY_BYTES - 1)));
        Self {
            key: prefix & mask | length.min(KEY_BYTES) as u128,
            bytes: &rest[..length],
        }
    }

    /// Returns whether the key holds the whole term.
    #[inline(always)]
    fn is_short(self) -> bool {
        self.bytes.len() < KEY_BYTES
    }
}

impl Ord for SortedTerm<'_> {
    #[inline(always)]
    fn cmp(&self, other: &Self) -> Ordering {
        if self.key != other.key || self.is_short() {
            self.key.cmp(&other.key)
        } else {
            self.bytes.cmp(other.bytes)
        }
    }
}

impl PartialOrd for SortedTerm<'_> {
    #[inline(always)]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for SortedTerm<'_> {
    #[inline(always)]
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

/// Collects the terms of a batch of rows.
#[derive(Default)]
pub(super) struct RunBuilder {
    term_bytes: Vec<u8>,
    /// Each term's range in `term_bytes`, and its slot.
    entries: Vec<(Range<u32>, Slot)>,
    /// The terms of the earlier rows.
    sorted_runs: Vec<Run>,
}

impl RunBuilder {
    #[inline]
    pub fn add_term(&mut self, term: &[u8], slot: Slot) {
        let start = self.term_bytes.len() as u32;
        self.term_bytes.extend_from_slice(term);
        self.entries
            .push((start..self.term_bytes.len() as u32, slot));
    }

    /// Drops the terms that were just added for `slot`.
    pub fn remove_last_row(&mut self, slot: Slot) {
        while self
            .entries
            .pop_if(|(_, last_slot)| *last_slot == slot)
            .is_some()
        {}
    }

    /// Must follow the terms of each row.
    #[inline]
    pub fn finish_row(&mut self) {
        if self.entries.len() >= MAX_UNSORTED_TERMS {
            self.sort_entries();
        }
    }

    pub fn build(mut self) -> Run {
        self.sort_entries();
        let (mut runs, removed_slots) = (self.sorted_runs, SlotSet::default());
        while runs.len() > 1 {
            let group = Vec::from_iter(runs.drain(..runs.len().min(MAX_MERGED_RUNS)));
            let inputs = Vec::from_iter(group.iter().map(|run| (run, &removed_slots)));
            runs.push(Run::merge(&inputs, |_, _, _| {}));
        }
        runs.remove(0)
    }

    fn sort_entries(&mut self) {
        let mut run = Run::with_capacity(
            self.term_bytes.len(),
            self.entries.len(),
            self.entries.len(),
        );
        self.term_bytes.extend_from_slice(&[0; KEY_BYTES]);
        let entries = self.entries.drain(..);
        let mut entries: Vec<_> = entries
            .map(|(range, slot)| (SortedTerm::new(&self.term_bytes, range), slot))
            .collect();
        entries.sort_unstable_by_key(|(term, _)| *term);
        for entries in entries.chunk_by(|left, right| left.0 == right.0) {
            run.slots.extend(entries.iter().map(|(_, slot)| slot));
            run.finish_term(entries[0].0);
        }
        self.sorted_runs.push(run.finish());
        self.term_bytes.clear();
    }
}
