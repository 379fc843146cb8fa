//! Runs several file reads concurrently: by io_uring, or where that is not permitted by `pread`.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

/// A file that is open for random reads.
pub(super) struct Descriptors {
    buffered: File,
    /// Bypasses the page cache. Some file systems have none.
    #[cfg(target_os = "linux")]
    direct: Option<File>,
}

impl Descriptors {
    pub fn open(path: &Path) -> io::Result<Self> {
        let buffered = File::open(path)?;
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&buffered, 0, None, rustix::fs::Advice::Random)?;
        Ok(Self {
            buffered,
            #[cfg(target_os = "linux")]
            direct: ring::open_direct(path).ok(),
        })
    }
}

/// One read of whole pages. After a failure or a short read, `buffer` has any content, so the caller
/// must verify what it uses.
pub(super) struct Transfer<'a> {
    pub descriptors: &'a Descriptors,
    pub offset: u64,
    pub buffer: &'a mut [u8],
    /// Whether the page cache should keep the pages, which doubles the CPU time of the read.
    #[cfg_attr(not(target_os = "linux"), expect(dead_code))]
    pub should_cache: bool,
}

/// The most transfers in one call.
pub(super) const MAX_TRANSFER_COUNT: usize = 128;

/// Calls its argument once, which waits for the disk.
pub type WaitHandler = Box<dyn Fn(&mut dyn FnMut())>;

thread_local! {
    /// With the duration of its calls.
    static WAIT_HANDLER: RefCell<Option<(WaitHandler, Duration)>> = const { RefCell::new(None) };
}

/// Runs `run`, whose batches of disk reads go through `handler`. Returns the time that those took.
pub fn run_with_wait_handler(handler: WaitHandler, run: impl FnOnce()) -> Duration {
    let outer_handler = WAIT_HANDLER.replace(Some((handler, Duration::ZERO)));
    run();
    let (_, wait_time) = (WAIT_HANDLER.replace(outer_handler)).expect("the handler was set");
    wait_time
}

/// Returns when all of `transfers` have ended.
pub(super) fn run_transfers(transfers: &mut [Transfer<'_>]) {
    if transfers.is_empty() {
        return;
    }
    WAIT_HANDLER.with_borrow_mut(|handler| match handler {
        Some((handler, wait_time)) => {
            let started_at = Instant::now();
            handler(&mut || submit_and_wait(transfers));
            *wait_time += started_at.elapsed();
        }
        None => submit_and_wait(transfers),
    });
}

fn submit_and_wait(transfers: &mut [Transfer<'_>]) {
    #[cfg(target_os = "linux")]
    {
        if ring::try_run_transfers(transfers) {
            return;
        }
        for transfer in &*transfers {
            let length = std::num::NonZero::new(transfer.buffer.len() as u64);
            let _ = rustix::fs::fadvise(
                &transfer.descriptors.buffered,
                transfer.offset,
                length,
                rustix::fs::Advice::WillNeed,
            );
        }
    }
    for transfer in transfers {
        let _ = transfer
            .descriptors
            .buffered
            .read_at(transfer.buffer, transfer.offset);
    }
}

#[cfg(target_os = "linux")]
pub(super) mod ring {
    use std::os::fd::AsRawFd;
    use std::os::unix::fs::OpenOptionsExt;
    use std::sync::Once;

    use io_uring::{IoUring, opcode, types};

    use super::*;

    thread_local! {
        pub(in crate::disk) static RING: RefCell<Option<IoUring>> = RefCell::new(create_ring());
    }

    pub(super) fn open_direct(path: &Path) -> io::Result<File> {
        File::options()
            .read(true)
            .custom_flags(libc::O_DIRECT)
            .open(path)
    }

    fn create_ring() -> Option<IoUring> {
        static LOG_ONCE: Once = Once::new();
        let length = MAX_TRANSFER_COUNT as u32;
        // From Linux 6.1, these flags wake the thread once for all completions.
        let ring = IoUring::builder()
            .setup_single_issuer()
            .setup_defer_taskrun()
            .build(length);
        ring.or_else(|_| IoUring::new(length))
            .inspect_err(|error| LOG_ONCE.call_once(|| tracing::info!(%error, "io_uring is unavailable, so uncached rows are read with pread")))
            .ok()
    }

    /// Returns false, with no transfer in flight, if this thread cannot use a ring.
    pub(super) fn try_run_transfers(transfers: &mut [Transfer<'_>]) -> bool {
        RING.with_borrow_mut(|ring| {
            ring.take_if(|ring| run_on_ring(ring, transfers).is_err());
            ring.is_some()
        })
    }

    /// After an error, `ring` has unsubmitted entries and must be dropped.
    fn run_on_ring(ring: &mut IoUring, transfers: &mut [Transfer<'_>]) -> io::Result<()> {
        for transfer in &mut *transfers {
            let Descriptors { buffered, direct } = transfer.descriptors;
            let file = direct
                .as_ref()
                .filter(|_| !transfer.should_cache)
                .unwrap_or(buffered);
            let (address, length) = (transfer.buffer.as_mut_ptr(), transfer.buffer.len() as u32);
            let entry = opcode::Read::new(types::Fd(file.as_raw_fd()), address, length)
                .offset(transfer.offset)
                .build();
            // SAFETY: the file and the buffer outlive this call, which leaves no read in flight.
            unsafe { ring.submission().push(&entry) }
                .expect("the queue holds MAX_TRANSFER_COUNT entries");
        }
        let mut remaining_count = transfers.len();
        while remaining_count > 0 {
            let result = ring.submit_and_wait(remaining_count);
            remaining_count -= ring.completion().count();
            if let Err(error) = result
                && error.kind() != io::ErrorKind::Interrupted
                && ring.submission().len() == remaining_count
            {
                return Err(error);
            }
        }
        Ok(())
    }
}
