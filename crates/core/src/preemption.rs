//! Lets the executor of a read suspend or cancel it inside a long loop.
//!
//! The cost of a read depends on data that its request does not show, such as the size of the
//! attributes that its filter parses. So it is measured while the read runs.

use std::cell::Cell;

use crate::{Error, Result};

/// The read must stop. Its executor discards whatever it returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cancelled;

impl From<Cancelled> for Error {
    fn from(Cancelled: Cancelled) -> Self {
        Self::overloaded("the read was cancelled", 0)
    }
}

/// Decides whether the read on its thread continues. It may block.
pub type Scheduler = fn() -> Result<(), Cancelled>;

thread_local! {
    static SCHEDULER: Cell<Option<Scheduler>> = const { Cell::new(None) };
}

/// Makes [`yield_thread`] call `scheduler` on this thread.
pub fn set_scheduler(scheduler: Scheduler) {
    SCHEDULER.set(Some(scheduler));
}

/// Waits until the calling read may continue. Call it about once a millisecond, with no lock held.
pub fn yield_thread() -> Result<(), Cancelled> {
    SCHEDULER.get().map_or(Ok(()), |scheduler| scheduler())
}
