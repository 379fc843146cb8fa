//! Exact scans, on all cores when they are long.

use std::ops::Range;

use rayon::prelude::*;
use tidegate_store::TableView;

use super::top_hits::TopHits;
use crate::vector_index::Reranker;

/// The vector bytes that one task scans, about half a millisecond of work.
const TASK_BYTES: usize = 8 << 20;

/// The slots that a scan visits.
#[derive(Clone, Copy)]
pub(crate) enum ScanInput<'a> {
    AllSlots,
    Slots(&'a [u32]),
}

impl ScanInput<'_> {
    fn get_length(self, table: TableView<'_>) -> usize {
        match self {
            Self::AllSlots => table.get_slot_count() as usize,
            Self::Slots(slots) => slots.len(),
        }
    }

    /// Divides the input into ranges of `task_length`.
    fn split(
        self,
        table: TableView<'_>,
        task_length: usize,
    ) -> impl IndexedParallelIterator<Item = Range<usize>> {
        let length = self.get_length(table);
        (0..length.div_ceil(task_length))
            .into_par_iter()
            .map(move |index| index * task_length..length.min((index + 1) * task_length))
    }
}

/// Submits every row of `input` to `hits`.
pub(crate) fn scan_exactly(input: ScanInput<'_>, hits: &mut TopHits<'_>) {
    let criteria = hits.criteria;
    let scan_range = |range: Range<usize>, hits: &mut TopHits<'_>| match input {
        ScanInput::AllSlots => range.for_each(|slot| hits.submit(slot as u32)),
        ScanInput::Slots(slots) => hits.rerank(&slots[range]),
    };
    let length = input.get_length(criteria.table);
    let task_length = TASK_BYTES / size_of_val(criteria.query.get_vector()).max(256);
    if length <= 2 * task_length {
        return scan_range(0..length, hits);
    }
    let partial_results: Vec<_> = input
        .split(criteria.table, task_length)
        .fold(
            || TopHits::new(criteria),
            |mut hits, range| {
                scan_range(range, &mut hits);
                hits
            },
        )
        .collect();
    partial_results
        .into_iter()
        .for_each(|partial| hits.merge(partial));
}
