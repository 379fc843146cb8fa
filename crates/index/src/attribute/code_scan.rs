//! Finds the nearest rows of a selection from their [codes](super::codes).
//!
//! Every code gives a lower bound of its row's distance, and every row whose bound beats the result
//! is scored exactly. So recall does not depend on how the filter correlates with the vectors.
//!
//! The rows of a tight cluster share one error, which can exceed the margin of their bounds. Their
//! estimates still agree, so a row whose bound beats the `k` best estimates is scored too.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};

use tidegate_kernels::{AtomicLine, Candidates, prefetch};
use tidegate_store::Slot;

use super::codes::SCAN_ALIGNMENT;
use super::conjunction::ConjunctionFilter;
use super::quantizer::CodeQuery;
use super::selection::Postings;
use crate::slot_filter::{SlotFilter, TestedBatch};
use crate::vector_index::Reranker;

/// The entries in one call of the kernel.
pub(crate) const CHUNK_LENGTH: usize = 256;
/// The chunks whose memory is requested ahead of the one being scanned.
const PREFETCH_CHUNK_COUNT: usize = 2;
/// A shorter list is scored exactly, which reads no more than one aligned group of codes.
const MIN_LIST_LENGTH: usize = 3;
/// The best candidates are scored, to tighten the bound, once there are this many for each of them.
const PENDING_RATIO: usize = 32;
const MIN_BATCH_LENGTH: usize = 16;

/// Consecutive entries of one list, from an aligned position on.
pub(crate) struct Chunk<'a, S> {
    pub lines: &'a [AtomicLine],
    /// The positions in `lines` that belong to the list.
    pub positions: Range<usize>,
    /// The slots of `positions`.
    pub slots: &'a [S],
}

/// Holds the slot of an entry.
pub(crate) trait SlotCell {
    fn get_slot(&self) -> Slot;
}

impl SlotCell for Slot {
    #[inline]
    fn get_slot(&self) -> Slot {
        *self
    }
}

impl SlotCell for AtomicU32 {
    #[inline]
    fn get_slot(&self) -> Slot {
        Slot(self.load(Ordering::Acquire))
    }
}

/// The conditions that the rows of a scan must pass besides being in its lists.
pub(crate) trait ScanFilter: SlotFilter {
    /// Returns the estimated share of rows that pass. It is positive.
    fn get_pass_fraction(&self) -> f32;

    /// Scores `slots`, which have passed. It may drop some first.
    fn submit(&mut self, slots: &mut Vec<Slot>, reranker: &mut dyn Reranker);
}

#[derive(Default)]
struct Scratch {
    /// Candidates that are not yet scored, as a chunk's index times its length plus a position.
    pending: Candidates,
    batch: TestedBatch,
    /// The `k` best estimates of the batches that improved the result, in ascending order.
    best_estimates: Vec<f32>,
}

thread_local! {
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

/// Submits those rows of `lists` that can be among the `k` nearest to `query`.
pub(super) fn scan_codes(
    lists: &[Postings<'_>],
    (query, k): (CodeQuery, usize),
    filter: &mut ConjunctionFilter<'_>,
    reranker: &mut dyn Reranker,
) {
    let mut uncoded_slots = Vec::new();
    let chunks = split_lists(lists, &mut uncoded_slots);
    prefetch_chunks(&chunks);
    filter.submit(&mut uncoded_slots, reranker);
    scan_chunks(&chunks, (query, k), filter, reranker);
}

/// Starts loading the chunks that [`scan_chunks`] does not prefetch.
pub(crate) fn prefetch_chunks<S>(chunks: &[Chunk<'_, S>]) {
    (chunks.iter().take(PREFETCH_CHUNK_COUNT)).for_each(|chunk| prefetch(chunk.lines));
}

/// Submits those rows of `chunks` that can be among the `k` nearest to `query`.
pub(crate) fn scan_chunks(
    chunks: &[Chunk<'_, impl SlotCell>],
    (query, k): (CodeQuery, usize),
    filter: &mut impl ScanFilter,
    reranker: &mut dyn Reranker,
) {
    SCRATCH.with_borrow_mut(|scratch| {
        scratch.best_estimates.clear();
        let mut scan = CodeScan {
            query,
            k,
            chunks,
            filter,
            reranker,
            scratch,
        };
        scan.run();
    });
}

/// Divides the lists that have codes into chunks, and adds the slots of the others to `uncoded_slots`.
fn split_lists<'a>(lists: &[Postings<'a>], uncoded_slots: &mut Vec<Slot>) -> Vec<Chunk<'a, Slot>> {
    let mut chunks = Vec::new();
    for list in lists {
        let mut slots = list.get_slots();
        let Some(codes) = list.codes.filter(|_| slots.len() >= MIN_LIST_LENGTH) else {
            uncoded_slots.extend_from_slice(slots);
            continue;
        };
        let mut entry = list.range.start - codes.first_posting;
        while !slots.is_empty() {
            let offset = entry % SCAN_ALIGNMENT;
            let length = slots.len().min(CHUNK_LENGTH - offset);
            chunks.push(Chunk {
                lines: codes.get_lines(entry - offset..entry + length),
                positions: offset..offset + length,
                slots: &slots[..length],
            });
            (slots, entry) = (&slots[length..], entry + length);
        }
    }
    chunks
}

#[inline]
fn get_slot_cell<'a, S>(chunks: &[Chunk<'a, S>], item: u32) -> &'a S {
    let chunk = &chunks[item as usize / CHUNK_LENGTH];
    &chunk.slots[item as usize % CHUNK_LENGTH - chunk.positions.start]
}

struct CodeScan<'a, S, F> {
    query: CodeQuery,
    k: usize,
    chunks: &'a [Chunk<'a, S>],
    filter: &'a mut F,
    reranker: &'a mut dyn Reranker,
    scratch: &'a mut Scratch,
}

impl<S: SlotCell, F: ScanFilter> CodeScan<'_, S, F> {
    fn run(&mut self) {
        let (chunks, k) = (self.chunks, self.k);
        let bound = self.query.compute_limit(self.reranker.get_distance_bound());
        let mut batch_length = MIN_BATCH_LENGTH.max(k + k / 2);
        self.scratch.pending.reset(bound);
        for (index, chunk) in chunks.iter().enumerate() {
            let pending = &mut self.scratch.pending;
            let start = pending.get_items().len();
            let upcoming = chunks
                .get(index + PREFETCH_CHUNK_COUNT)
                .map_or(&[][..], |chunk| chunk.lines);
            let first_item = (index * CHUNK_LENGTH) as u32;
            self.query
                .scan((chunk.lines, upcoming), first_item, pending);
            if chunk.positions.len() < CHUNK_LENGTH {
                pending.retain_from(start, |item| {
                    chunk.positions.contains(&(item as usize % CHUNK_LENGTH))
                });
            }
            while self.count_pending_rows() >= PENDING_RATIO * batch_length {
                self.submit_best(batch_length);
                // Many rows fail the filter, or lie within the error of the codes.
                if self.count_pending_rows() > PENDING_RATIO * batch_length / 2 {
                    batch_length *= 2;
                }
            }
        }
        while !self.scratch.pending.get_items().is_empty() {
            self.submit_best(batch_length);
            batch_length *= 2;
        }
    }

    /// Estimates how many pending candidates pass the filter.
    fn count_pending_rows(&self) -> usize {
        let count = self.scratch.pending.get_items().len();
        (count as f32 * self.filter.get_pass_fraction()) as usize
    }

    /// Scores about `count` of the best pending candidates, and drops those that then cannot win.
    fn submit_best(&mut self, count: usize) {
        let Scratch {
            pending,
            batch,
            best_estimates,
        } = &mut *self.scratch;
        let get_slots = |items: &[u32], slots: &mut Vec<Slot>| {
            let iter_cells = || items.iter().map(|&item| get_slot_cell(self.chunks, item));
            iter_cells().for_each(|cell| prefetch(std::slice::from_ref(cell)));
            slots.extend(iter_cells().map(S::get_slot));
        };
        let tested_count = (count as f32 / self.filter.get_pass_fraction()) as usize;
        batch.take_best(pending, tested_count, self.filter, get_slots);
        let previous_bound = self.reranker.get_distance_bound();
        self.filter.submit(&mut batch.slots, self.reranker);
        let bound = self.reranker.get_distance_bound();
        if bound < previous_bound {
            let best = &batch.candidates;
            for (&lower_bound, &item) in best.get_scores().iter().zip(best.get_items()) {
                let lines = self.chunks[item as usize / CHUNK_LENGTH].lines;
                let position = item as usize % CHUNK_LENGTH;
                best_estimates.push(self.query.compute_estimate(lower_bound, lines, position));
            }
            best_estimates.sort_unstable_by(f32::total_cmp);
            best_estimates.truncate(self.k);
        }

        let limit = self.query.compute_limit(bound);
        let limit = best_estimates
            .last()
            .map_or(limit, |estimate| estimate.max(limit));
        pending.lower_limit(limit);
    }
}
