//! The order in which a node's threads get a saturated CPU.
//!
//! The log and the indexer keep the process's priority. If they fall behind, every write waits and
//! every search scans a longer tail, which takes still more of the CPU. See `journal/overload.md`.

use std::cell::Cell;

thread_local! {
    static IS_BULK_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether the calling thread has the priority of one costly request, and so must not run
/// a task that other requests depend on.
pub fn is_bulk_thread() -> bool {
    IS_BULK_THREAD.get()
}

/// A priority below that of the process. The value is added to its main thread's nice value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ThreadPriority {
    /// Reads and answers requests, also those that it refuses.
    Connections = 4,
    /// Does work that can be shed or postponed.
    Deferrable = 8,
    /// Works on one costly request. Several such threads share a core, and together they must weigh
    /// less than one that serves ordinary requests. See `journal/read-isolation.md`.
    Bulk = 16,
    /// Does the same beside many ordinary requests. Linux treats the core of such a thread as idle
    /// when it places another that wakes. On a saturated machine the thread hardly runs.
    Idle = 19,
}

impl ThreadPriority {
    /// Lowers the calling thread. Only Linux has a nice value for each thread; elsewhere this does
    /// nothing.
    pub fn apply_to_current_thread(self) {
        IS_BULK_THREAD.set(matches!(self, Self::Bulk | Self::Idle));
        // The priority affects only speed, so a sandbox that refuses the call is no error.
        #[cfg(target_os = "linux")]
        let _ = rustix::process::getpriority_process(Some(rustix::process::getpid()))
            .and_then(|nice| rustix::process::setpriority_process(None, nice + self as i32));
        #[cfg(target_os = "linux")]
        #[expect(unsafe_code, reason = "rustix has no call for scheduling policies")]
        if self == Self::Idle {
            // SAFETY: the call only reads its parameters, which are integers that must be zero.
            unsafe {
                libc::pthread_setschedparam(
                    libc::pthread_self(),
                    libc::SCHED_IDLE,
                    &std::mem::zeroed(),
                );
            }
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn only_the_calling_thread_is_lowered() {
        let get_nice = || rustix::process::getpriority_process(None).unwrap();
        let initial_nice = get_nice();
        let thread = std::thread::spawn(move || {
            ThreadPriority::Connections.apply_to_current_thread();
            get_nice()
        });
        assert_eq!(thread.join().unwrap(), (initial_nice + 4).min(19));
        assert_eq!(get_nice(), initial_nice);
    }
}
