//! Grace periods: the writer defers a step until every search that began earlier has ended.

use std::collections::VecDeque;
use std::sync::Arc;

use arc_swap::ArcSwap;

/// The current epoch. A reader holds a reference to the epoch in which it began.
#[derive(Default)]
pub(super) struct Epochs(ArcSwap<()>);

impl Epochs {
    /// Delays every step deferred from now on until the result is dropped.
    pub fn pin(&self) -> Arc<()> {
        self.0.load_full()
    }
}

/// Steps that wait for a grace period, in the order in which they were deferred.
pub(super) struct DeferredSteps<T> {
    open: Vec<T>,
    closed: VecDeque<(Arc<()>, Vec<T>)>,
}

impl<T> Default for DeferredSteps<T> {
    fn default() -> Self {
        Self {
            open: Vec::new(),
            closed: VecDeque::new(),
        }
    }
}

impl<T> DeferredSteps<T> {
    pub fn push(&mut self, step: T) {
        self.open.push(step);
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty() && self.closed.is_empty()
    }

    /// Returns the oldest steps if their grace period is over. It never waits.
    pub fn pop_ready(&mut self, epochs: &Epochs) -> Option<Vec<T>> {
        if !self.open.is_empty() {
            let epoch = epochs.0.swap(Arc::new(()));
            self.closed
                .push_back((epoch, std::mem::take(&mut self.open)));
        }
        Arc::get_mut(&mut self.closed.front_mut()?.0)?;
        self.closed.pop_front().map(|(_, steps)| steps)
    }
}
