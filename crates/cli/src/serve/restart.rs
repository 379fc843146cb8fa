//! Replaces the process by a new run of its command line when the row store requests a restart.
//!
//! The process id stays the same, so no supervisor is needed. For the node's files, this equals a
//! start after SIGKILL.

use std::os::unix::process::CommandExt;
use std::process::{self, Command};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{env, io, thread};

/// Names the running binary, also after its file was replaced.
const OWN_BINARY_PATH: &str = "/proc/self/exe";

pub struct Restarter {
    is_enabled: Arc<AtomicBool>,
}

impl Restarter {
    /// Starts a thread that waits for a request. The new run inherits that thread's priority and
    /// CPU affinity, which are those of the caller.
    pub fn start() -> io::Result<Self> {
        // A restart names the process after the last component of `OWN_BINARY_PATH`.
        rustix::thread::set_name(c"tidegate")?;
        let requests = tidegate_store::subscribe_to_restart_requests();
        let is_enabled = Arc::new(AtomicBool::new(true));
        let restarter = Self {
            is_enabled: Arc::clone(&is_enabled),
        };
        let wait_for_request = move || {
            let Ok(cause) = requests.recv() else { return };
            if is_enabled.load(Ordering::Acquire) {
                tracing::error!(cause, "restarting the process");
                let error = replace_process();
                tracing::error!(%error, "cannot restart the process");
            }
            tracing::error!(cause, "stopping the process");
            process::exit(1);
        };
        thread::Builder::new()
            .name("restarter".into())
            .spawn(wait_for_request)?;
        Ok(restarter)
    }

    /// Makes a later request end the process, because it has received a stop signal.
    pub fn disable(&self) {
        self.is_enabled.store(false, Ordering::Release);
    }
}

/// Returns only if it fails.
fn replace_process() -> io::Error {
    let mut arguments = env::args_os();
    let name = arguments.next().unwrap_or_default();
    Command::new(OWN_BINARY_PATH)
        .arg0(name)
        .args(arguments)
        .exec()
}
