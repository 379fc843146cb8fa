//! Signals, resource limits and directory locks.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail};
use rustix::process::{Resource, getrlimit, setrlimit};
use tidegate_log::LOCK_NAME;
use tidegate_store::file::create_directory;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::Instant;

/// A killed process keeps its locks until the kernel has freed its memory.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// Receives SIGINT and SIGTERM from its creation on.
pub struct StopSignals {
    interrupt: Signal,
    terminate: Signal,
    has_received_interrupt: bool,
}

impl StopSignals {
    pub fn install() -> io::Result<Self> {
        Ok(Self {
            interrupt: signal(SignalKind::interrupt())?,
            terminate: signal(SignalKind::terminate())?,
            has_received_interrupt: false,
        })
    }

    pub async fn receive(&mut self) {
        tokio::select! {
            _ = self.interrupt.recv() => self.has_received_interrupt = true,
            _ = self.terminate.recv() => {}
        }
    }

    /// Waits for the second SIGINT. SIGTERM does not count, because a supervisor sends it beside
    /// the signal that its process group has received.
    pub async fn receive_repeated_interrupt(&mut self) {
        while !self.has_received_interrupt {
            self.receive().await;
        }
        self.interrupt.recv().await;
    }
}

/// Keeps the process running on SIGHUP, which a closed terminal or a log rotation sends.
pub fn ignore_hangup_signals() -> io::Result<()> {
    let mut hangups = signal(SignalKind::hangup())?;
    tokio::spawn(async move {
        while hangups.recv().await.is_some() {
            tracing::warn!(
                "ignoring SIGHUP; seeds and certificates are reread every second, and other settings need a restart"
            );
        }
    });
    Ok(())
}

/// Runs before `main`, because the standard library allocates before it calls that.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "the section holds only function pointers")]
#[unsafe(link_section = ".init_array")]
#[used]
static CONFIGURE_ALLOCATOR: extern "C" fn() = configure_allocator;

/// Keeps the allocator from reserving unused address space if an rlimit counts it.
#[cfg(target_os = "linux")]
extern "C" fn configure_allocator() {
    let is_limited = |resource| getrlimit(resource).current.is_some();
    if is_limited(Resource::Data) || is_limited(Resource::As) {
        tidegate_kernels::use_small_arenas();
    }
}

/// Raises the soft limit on open files, often 1,024, to the hard limit.
pub fn raise_open_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    // Some systems refuse an unlimited value. The old limit then stays.
    setrlimit(Resource::Nofile, limit).ok();
}

/// Creates `directory` durably if needed, and locks it until the returned files are closed.
///
/// Release 0.1 locks only the file [`LOCK_NAME`], which a higher cluster version replaces.
pub async fn lock_directory(directory: &Path) -> anyhow::Result<Vec<File>> {
    let describe_failure = || format!("cannot write to the data directory {directory:?}");
    let handle = create_directory(directory).and_then(|()| File::open(directory));
    let mut locks = vec![lock_file(handle.with_context(describe_failure)?, directory).await?];
    let lock_path = directory.join(LOCK_NAME);
    if !lock_path.is_dir() {
        let file = File::create(lock_path).with_context(describe_failure)?;
        locks.push(lock_file(file, directory).await?);
    }
    Ok(locks)
}

async fn lock_file(file: File, directory: &Path) -> anyhow::Result<File> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                tokio::time::sleep(LOCK_RETRY_INTERVAL).await;
            }
            Err(TryLockError::WouldBlock) => {
                bail!("the data directory {directory:?} is in use by another process")
            }
            Err(TryLockError::Error(error)) => {
                return Err(error).with_context(|| format!("cannot lock {directory:?}"));
            }
        }
    }
}
