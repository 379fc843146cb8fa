//! The unit of work of the executor: reads that arrived together.

use std::time::{Duration, Instant};

use tokio::sync::oneshot;

use super::{Flow, ViewCache};

/// A worker delays no socket, so a read has this long on it before its time slice starts.
const WORKER_EXTRA_TIME: Duration = Duration::from_millis(10);

/// Reads that are queued as one. A job sends its output when it is dropped, and sheds the reads that
/// remain then.
pub(crate) trait Job: Send {
    /// Returns the number of reads that have not been executed. A new job has at least one.
    fn get_remaining_count(&self) -> usize;

    /// Executes or sheds one read.
    fn execute_next(&mut self, context: &mut BatchContext);
}

/// A job that waits for a thread.
pub(super) struct QueuedJob {
    pub job: Box<dyn Job>,
    pub flow: Flow,
    pub arrived_at: Instant,
}

impl QueuedJob {
    pub(super) fn new(flow: Flow, job: Box<dyn Job>) -> Self {
        Self {
            job,
            flow,
            arrived_at: Instant::now(),
        }
    }
}

/// The kinds of thread that run jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ThreadKind {
    /// It also serves sockets, so it never waits for the disk.
    Io,
    /// It only runs reads.
    Worker,
}

/// What the reads of one batch share. A batch is the jobs that a thread runs without a pause.
pub(crate) struct BatchContext {
    /// When the current read started.
    pub(crate) now: Instant,
    /// Whether the current job has waited too long in a standing queue.
    pub(crate) should_shed: bool,
    pub(crate) thread_kind: ThreadKind,
    /// The reads that have ended within their time slice.
    pub(crate) answered_count: usize,
    /// The reads that have left for a worker because they need the disk. That measures their cost.
    pub(crate) cold_count: usize,
    pub(crate) views: ViewCache,
}

impl BatchContext {
    pub(super) fn new(thread_kind: ThreadKind, now: Instant) -> Self {
        Self {
            now,
            should_shed: false,
            thread_kind,
            answered_count: 0,
            cold_count: 0,
            views: ViewCache::default(),
        }
    }

    /// Returns when the time slice of the current read starts.
    pub(crate) fn get_slice_start(&self) -> Instant {
        match self.thread_kind {
            ThreadKind::Io => self.now,
            ThreadKind::Worker => self.now + WORKER_EXTRA_TIME,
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
