//! Wakes a worker thread.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// A wake-up flag for one worker, which distinguishes urgent work from work that can wait for the
/// worker's own timer. No wake-up is lost.
#[derive(Default)]
pub(crate) struct Signal {
    state: Mutex<State>,
    condition: Condvar,
}

#[derive(Default)]
struct State {
    has_urgent_work: bool,
    has_work: bool,
    is_idle: bool,
}

impl Signal {
    /// Ends the worker's current or next wait.
    pub fn wake(&self) {
        self.state.lock().has_urgent_work = true;
        self.condition.notify_one();
    }

    /// Ends the worker's current or next [`wait_idle`](Self::wait_idle).
    pub fn wake_if_idle(&self) {
        let mut state = self.state.lock();
        state.has_work = true;
        if state.is_idle {
            self.condition.notify_one();
        }
    }

    /// Waits for urgent work, for at most `timeout`.
    pub fn wait_for(&self, timeout: Duration) {
        let mut state = self.state.lock();
        self.condition
            .wait_while_for(&mut state, |state| !state.has_urgent_work, timeout);
        *state = State::default();
    }

    /// Waits for any work.
    pub fn wait_idle(&self) {
        let mut state = self.state.lock();
        state.is_idle = true;
        self.condition.wait_while(&mut state, |state| {
            !state.has_urgent_work && !state.has_work
        });
        *state = State::default();
    }
}
