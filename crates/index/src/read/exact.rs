//! Exact scans, on all cores when they are long.

use std::ops::Range;

use tidegate_store::Slot;

use super::parallel::{visit_chunks, visit_chunks_in_parallel};
use super::top_hits::TopHits;
use crate::vector_index::Reranker;

/// Fewer vector bytes, about a millisecond of work, are scanned on the calling thread.
const MIN_PARALLEL_BYTES: usize = 16 << 20;

/// The slots that a scan visits.
#[derive(Clone, Copy)]
pub(crate) enum ScanInput<'a> {
    AllSlots,
    Slots(&'a [Slot]),
}

/// Submits every row of `input` to `hits`, unless the executor cancels the read.
pub(crate) fn scan_exactly(input: ScanInput<'_>, hits: &mut TopHits<'_>) {
    let criteria = hits.criteria;
    let scan_range = |hits: &mut TopHits<'_>, range: Range<usize>| match input {
        ScanInput::AllSlots => {
            hits.submit_range(Slot::from_index(range.start)..Slot::from_index(range.end))
        }
        ScanInput::Slots(slots) => hits.rerank(&slots[range]),
    };
    let length = match input {
        ScanInput::AllSlots => criteria.table.get_slot_count() as usize,
        ScanInput::Slots(slots) => slots.len(),
    };
    // The executor discards the hits of a read that it has cancelled.
    let _ = if length <= MIN_PARALLEL_BYTES / size_of_val(criteria.query.get_vector()).max(256) {
        visit_chunks(length, criteria.filter, |range| scan_range(hits, range))
    } else {
        visit_chunks_in_parallel(
            length,
            criteria.filter,
            || TopHits::new(criteria),
            scan_range,
        )
        .map(|results| results.into_iter().for_each(|partial| hits.merge(partial)))
    };
}
