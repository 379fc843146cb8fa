//! Counts the work of searches. Unlike their time, it does not depend on the load of the machine.

use std::cell::Cell;

thread_local! {
    static ENTRY_COUNT: Cell<usize> = const { Cell::new(0) };
    static ROW_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// The work of the searches of one thread.
#[derive(Clone, Copy, Debug)]
pub struct SearchCost {
    /// The entries of rows that were scanned in partitioned indexes.
    pub entry_count: usize,
    /// The rows that were scored from their stored vectors. A parallel scan counts on other threads.
    pub row_count: usize,
}

impl SearchCost {
    /// Returns the work of the calling thread since its last call.
    pub fn take_from_thread() -> Self {
        Self {
            entry_count: ENTRY_COUNT.take(),
            row_count: ROW_COUNT.take(),
        }
    }
}

pub(crate) fn record_entries(count: usize) {
    ENTRY_COUNT.set(ENTRY_COUNT.get().wrapping_add(count));
}

pub(crate) fn record_rows(count: usize) {
    ROW_COUNT.set(ROW_COUNT.get().wrapping_add(count));
}
