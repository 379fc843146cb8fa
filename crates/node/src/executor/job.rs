//! The unit of work of the executor: reads that arrived together.

use std::time::Instant;

use super::ViewCache;

/// Reads that are queued as one. A job that is dropped with reads remaining has been shed.
pub(crate) trait Job: Send {
    /// Returns the number of reads that have not been executed. A new job has at least one.
    fn get_remaining_count(&self) -> usize;

    /// Executes or sheds one read.
    fn execute_next(&mut self, context: &mut BatchContext);
}

/// What the reads of one batch share. A batch is the jobs that a thread runs without a pause.
pub(crate) struct BatchContext {
    /// When the current read started.
    pub(crate) now: Instant,
    /// Whether the current job has waited too long in a standing queue.
    pub(crate) should_shed: bool,
    pub(crate) views: ViewCache,
}

impl BatchContext {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            now,
            should_shed: false,
            views: ViewCache::default(),
        }
    }
}

/// A job of one read.
pub(super) struct SingleRead<F>(pub(super) Option<F>);

impl<F: FnOnce(&mut BatchContext) + Send> Job for SingleRead<F> {
    fn get_remaining_count(&self) -> usize {
        self.0.iter().len()
    }

    fn execute_next(&mut self, context: &mut BatchContext) {
        self.0.take().expect("the read has not run")(context);
    }
}
