//! Runs: immutable, sorted maps from terms to slots.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;

use crate::slot_set::SlotSet;

/// The terms of a batch of rows in ascending order, each with the slots of the rows that have it.
///
/// The slots of consecutive terms are adjacent, so a range of terms yields one slice.
pub(super) struct Run {
    term_bytes: Vec<u8>,
    /// Where each term starts in `term_bytes` and in `slots`, and where the last one ends.
    offsets: Vec<Offsets>,
    slots: Vec<u32>,
}

#[derive(Clone, Copy, Default)]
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
            term_bytes: Vec::with_capacity(term_byte_count),
            offsets,
            slots: Vec::with_capacity(slot_count),
        }
    }

    /// Assigns the slots pushed since the previous term to `term`. A term without slots is dropped.
    #[inline]
    fn finish_term(&mut self, term: &[u8]) {
        if self.offsets[self.get_term_count()].slot as usize != self.slots.len() {
            self.term_bytes.extend_from_slice(term);
            self.offsets.push(Offsets {
                term: self.term_bytes.len() as u32,
                slot: self.slots.len() as u32,
            });
        }
    }

    fn shrink_to_fit(mut self) -> Self {
        self.term_bytes.shrink_to_fit();
        self.offsets.shrink_to_fit();
        self.slots.shrink_to_fit();
        self
    }

    /// Merges runs, leaving out the slots in the set that accompanies each.
    pub fn merge(inputs: &[(&Run, SlotSet)]) -> Self {
        let sum = |get_size: fn(&Run) -> usize| inputs.iter().map(|(run, _)| get_size(run)).sum();
        let mut merged = Self::with_capacity(
            sum(|run| run.term_bytes.len()),
            sum(Run::get_term_count),
            sum(|run| run.slots.len()),
        );
        let get_cursor = |input_index: usize, term_index: usize| {
            let run = inputs[input_index].0;
            (term_index < run.get_term_count()).then(|| {
                let term = run.get_term(term_index);
                Reverse((get_sort_prefix(term), term, input_index, term_index))
            })
        };
        let mut cursors: BinaryHeap<_> = (0..inputs.len())
            .filter_map(|input_index| get_cursor(input_index, 0))
            .collect();
        let mut current = (0, &[][..]);
        while let Some(mut cursor) = cursors.peek_mut() {
            let Reverse((prefix, term, input_index, term_index)) = *cursor;
            if (prefix, term) != current {
                merged.finish_term(current.1);
                current = (prefix, term);
            }
            let (run, removed_slots) = &inputs[input_index];
            let slots = run.get_slots(term_index..term_index + 1).iter();
            merged
                .slots
                .extend(slots.filter(|&&slot| !removed_slots.contains(slot)));
            match get_cursor(input_index, term_index + 1) {
                Some(next) => *cursor = next,
                None => drop(PeekMut::pop(cursor)),
            }
        }
        merged.finish_term(current.1);
        merged.shrink_to_fit()
    }

    #[inline]
    pub fn get_term_count(&self) -> usize {
        self.offsets.len() - 1
    }

    #[inline]
    pub fn get_term(&self, index: usize) -> &[u8] {
        &self.term_bytes[self.offsets[index].term as usize..self.offsets[index + 1].term as usize]
    }

    /// Returns the slots of the terms at `indexes`.
    #[inline]
    pub fn get_slots(&self, indexes: Range<usize>) -> &[u32] {
        &self.slots
            [self.offsets[indexes.start].slot as usize..self.offsets[indexes.end].slot as usize]
    }

    /// Returns the index of the first term that is not below `bound`, knowing that it is at least
    /// `start`. The search gallops from `start` if `is_near` is set.
    pub fn find_term(&self, bound: &[u8], mut start: usize, is_near: bool) -> usize {
        let mut end = self.get_term_count();
        let mut step = if is_near { 1 } else { usize::MAX };
        while start < end {
            let middle = start + (step - 1).min((end - start) / 2);
            if self.get_term(middle) < bound {
                start = middle + 1;
                step = step.saturating_mul(8);
            } else {
                end = middle;
            }
        }
        start
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.term_bytes.len() + size_of_val(&self.offsets[..]) + size_of_val(&self.slots[..])
    }
}

/// Returns the first 16 bytes of `term` as an integer, which decides most comparisons.
#[inline]
fn get_sort_prefix(term: &[u8]) -> u128 {
    let mut bytes = [0; 16];
    let length = term.len().min(16);
    bytes[..length].copy_from_slice(&term[..length]);
    u128::from_be_bytes(bytes)
}

/// Collects the terms of a batch of rows.
#[derive(Default)]
pub(super) struct RunBuilder {
    term_bytes: Vec<u8>,
    entries: Vec<Entry>,
}

struct Entry {
    prefix: u128,
    term: Range<u32>,
    slot: u32,
}

impl RunBuilder {
    #[inline]
    pub fn add_term(&mut self, term: &[u8], slot: u32) {
        let start = self.term_bytes.len() as u32;
        self.term_bytes.extend_from_slice(term);
        self.entries.push(Entry {
            prefix: get_sort_prefix(term),
            term: start..self.term_bytes.len() as u32,
            slot,
        });
    }

    /// Drops the terms that were just added for `slot`.
    pub fn remove_last_row(&mut self, slot: u32) {
        while self.entries.pop_if(|entry| entry.slot == slot).is_some() {}
    }

    pub fn build(mut self) -> Run {
        let get_term =
            |entry: &Entry| &self.term_bytes[entry.term.start as usize..entry.term.end as usize];
        let compare = |left: &Entry, right: &Entry| {
            left.prefix.cmp(&right.prefix).then_with(|| {
                if left.term.len().max(right.term.len()) <= 16 {
                    left.term.len().cmp(&right.term.len())
                } else {
                    get_term(left).cmp(get_term(right))
                }
            })
        };
        self.entries.sort_unstable_by(compare);
        let entry_count = self.entries.len();
        let mut run = Run::with_capacity(self.term_bytes.len(), entry_count, entry_count);
        for entries in self
            .entries
            .chunk_by(|left, right| compare(left, right).is_eq())
        {
            run.slots.extend(entries.iter().map(|entry| entry.slot));
            run.finish_term(get_term(&entries[0]));
        }
        run.shrink_to_fit()
    }
}
