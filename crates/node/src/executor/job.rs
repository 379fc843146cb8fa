//! The unit of work of the executor: reads that arrived together.

use std::time::Instant;

use tokio::sync::oneshot;

use super::ViewCache;

/// Reads that are queued as one. A job sends its output when it is dropped, and sheds the reads that
/// remain then.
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
    /// Whether the thread may wait for the disk.
    pub(crate) may_wait_for_disk: bool,
    /// The reads that have ended within their time slice.
    pub(crate) answered_count: usize,
    pub(crate) views: ViewCache,
}

impl BatchContext {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            now,
            should_shed: false,
            may_wait_for_disk: false,
            answered_count: 0,
            views: ViewCache::default(),
        }
    }
}

/// A job of one read.
pub(super) struct SingleRead<F, T> {
    read: Option<F>,
    output: Option<T>,
    sender: Option<oneshot::Sender<T>>,
}

impl<F, T> SingleRead<F, T> {
    /// Also returns the receiver of the output. Dropping that cancels the read.
    pub(super) fn new(read: F) -> (Box<Self>, oneshot::Receiver<T>) {
        let (sender, receiver) = oneshot::channel();
        let job = Self {
            read: Some(read),
            output: None,
            sender: Some(sender),
        };
        (Box::new(job), receiver)
    }
}

impl<F: FnOnce(&mut BatchContext) -> T + Send, T: Send> Job for SingleRead<F, T> {
    fn get_remaining_count(&self) -> usize {
        self.read.iter().len()
    }

    fn execute_next(&mut self, context: &mut BatchContext) {
        self.sender.take_if(|sender| sender.is_closed());
        let read = self.read.take().filter(|_| self.sender.is_some());
        self.output = read.map(|read| read(context));
    }
}

impl<F, T> Drop for SingleRead<F, T> {
    fn drop(&mut self) {
        if let Some((sender, output)) = self.sender.take().zip(self.output.take()) {
            // The caller may have been cancelled since the read started.
            let _ = sender.send(output);
        }
    }
}
