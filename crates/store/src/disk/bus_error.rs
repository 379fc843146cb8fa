//! Turns the `SIGBUS` of an unreadable mapped page into a failed verification.
//!
//! The kernel sends that signal after an I/O error, or for a page beyond the end of a truncated file.
//! The handler counts it and maps zeros over the page, so the interrupted reader continues.

use std::ffi::{c_int, c_void};
use std::os::fd::AsRawFd;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering, fence};
use std::{mem, ptr};

use super::mapped_file::Source;
use super::pages::Pages;

static STARTED_REPLACEMENT_COUNT: AtomicU64 = AtomicU64::new(0);
static FINISHED_REPLACEMENT_COUNT: AtomicU64 = AtomicU64::new(0);
static PREVIOUS_ACTION: OnceLock<libc::sigaction> = OnceLock::new();

/// Returns the output of `access`, and whether any mapped page may have been replaced meanwhile.
#[inline]
pub(super) fn detect_replacement<T>(access: impl FnOnce() -> T) -> (T, bool) {
    let finished_count = FINISHED_REPLACEMENT_COUNT.load(Ordering::Acquire);
    let output = access();
    fence(Ordering::Acquire);
    (
        output,
        STARTED_REPLACEMENT_COUNT.load(Ordering::Relaxed) != finished_count,
    )
}

/// Maps the file again at the pages of `mapped`, because they can be rewritten after a repair.
pub(super) fn restore_pages(mapped: &[u8]) {
    let pages = Pages::from_bytes(mapped);
    if let Some((source, offset)) = Source::find(pages.start) {
        let (address, size_bytes) = (
            ptr::without_provenance_mut(pages.start),
            pages.get_size_bytes(),
        );
        let (flags, descriptor) = (libc::MAP_FIXED | libc::MAP_SHARED, source.file.as_raw_fd());
        // SAFETY: `mapped` borrows the `MappedFile`, which has mapped the same range of the file there.
        unsafe {
            libc::mmap(
                address,
                size_bytes,
                libc::PROT_READ,
                flags,
                descriptor,
                offset as libc::off_t,
            );
            libc::madvise(address, size_bytes, libc::MADV_RANDOM);
        }
    }
}

pub(super) fn install_handler() {
    // SAFETY: zeros are a valid `sigaction`, and the handler has the signature for `SA_SIGINFO`.
    PREVIOUS_ACTION.get_or_init(|| unsafe {
        let [mut action, mut previous_action]: [libc::sigaction; 2] = mem::zeroed();
        action.sa_sigaction = handle_signal as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO;
        libc::sigaction(libc::SIGBUS, &action, &mut previous_action);
        previous_action
    });
}

/// A fault interrupts a reader of mapped bytes, never the allocator or a holder of the lock that this takes.
extern "C" fn handle_signal(signal: c_int, info: *mut libc::siginfo_t, _context: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`.
    let address = unsafe { (*info).si_addr() }.addr();
    if Source::find(address).is_none() || !replace_page(address) {
        // SAFETY: the action was installed before. It gets the signal when the access is repeated.
        unsafe { libc::sigaction(signal, PREVIOUS_ACTION.wait(), ptr::null_mut()) };
    }
}

fn replace_page(address: usize) -> bool {
    STARTED_REPLACEMENT_COUNT.fetch_add(1, Ordering::SeqCst);
    let page = Pages::from_addresses(address..address + 1);
    let (address, flags) = (
        ptr::without_provenance_mut(page.start),
        libc::MAP_FIXED | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS,
    );
    // SAFETY: the page lies in a `MappedFile` that the interrupted reader borrows, and stays readable.
    let result = unsafe {
        libc::mmap(
            address,
            page.get_size_bytes(),
            libc::PROT_READ,
            flags,
            -1,
            0,
        )
    };
    FINISHED_REPLACEMENT_COUNT.fetch_add(1, Ordering::SeqCst);
    result != libc::MAP_FAILED
}
