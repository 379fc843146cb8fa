//! The request that the calling thread serves, which decides how mapped bytes are read.

use std::cell::{Cell, RefCell};
use std::sync::atomic::{AtomicU64, Ordering};

use tidegate_core::{Error, ErrorCode};

use super::background::update_background_batch;
use super::batch::{PageBatch, ReadCounts};
use super::pages::Pages;
use super::read_ahead;

/// A read has met bytes that are unreadable or fail their checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DamagedRow;

impl DamagedRow {
    /// Returns the error of a write in a cluster. A repair or a later write can end its cause.
    pub fn to_replica_error(self) -> Error {
        Error::unavailable(
            "the write was not applied: one of its rows is damaged on a node; retry it, and if that \
             keeps failing, delete or overwrite the row that the node's log names",
        )
    }

    /// Returns the error of a request for a row that no peer can repair.
    pub fn to_sole_member_error(self) -> Error {
        let message = "a row is damaged, and no peer has an intact copy; delete or overwrite the row \
                       that the node's log names";
        Error::new(ErrorCode::FailedPrecondition, message)
    }
}

#[derive(Clone, Copy, Default)]
struct Scope {
    may_wait: bool,
    has_used_batch: bool,
    is_cancelled: bool,
    is_damaged: bool,
}

thread_local! {
    static SCOPE: Cell<Option<Scope>> = const { Cell::new(None) };
    /// It stays borrowed while a copy is visited. An access within that visit uses the mapping.
    pub(super) static BATCH: RefCell<PageBatch> = RefCell::default();
}

static READ_COUNT: AtomicU64 = AtomicU64::new(0);
static OWN_ROW_READ_COUNT: AtomicU64 = AtomicU64::new(0);
static BATCH_COUNT: AtomicU64 = AtomicU64::new(0);
static BYTE_COUNT: AtomicU64 = AtomicU64::new(0);

/// What the requests of this process have read from the disk.
#[derive(Clone, Copy, Debug)]
pub struct DiskStatistics {
    /// The vectors and attributes that were not cached.
    pub read_count: u64,
    /// Those of them that belong to rows which a session token names.
    pub own_row_read_count: u64,
    /// The times that a request has waited for the disk.
    pub batch_count: u64,
    /// The size of the pages that were read.
    pub byte_count: u64,
}

/// Returns the totals since the process started.
pub fn get_disk_statistics() -> DiskStatistics {
    DiskStatistics {
        read_count: READ_COUNT.load(Ordering::Relaxed),
        own_row_read_count: OWN_ROW_READ_COUNT.load(Ordering::Relaxed),
        batch_count: BATCH_COUNT.load(Ordering::Relaxed),
        byte_count: BYTE_COUNT.load(Ordering::Relaxed),
    }
}

/// Runs `read` without a wait for the disk, and returns `None` if it needs one. In that case
/// [`has_read_ended`] becomes true, and `read` gets zeros for all further mapped bytes.
#[inline]
pub fn run_cached_read<T>(read: impl FnOnce() -> T) -> Result<Option<T>, DamagedRow> {
    let (output, scope, _) = run_in_scope(false, read)?;
    Ok((!scope.is_cancelled).then_some(output))
}

/// Runs `read`, which may wait for the disk. Also returns whether it has.
#[inline]
pub fn run_disk_read<T>(read: impl FnOnce() -> T) -> Result<(T, bool), DamagedRow> {
    let (output, _, counts) = run_in_scope(true, read)?;
    if counts.batch_count > 0 {
        READ_COUNT.fetch_add(counts.miss_count, Ordering::Relaxed);
        BATCH_COUNT.fetch_add(counts.batch_count, Ordering::Relaxed);
        BYTE_COUNT.fetch_add(counts.byte_count, Ordering::Relaxed);
    }
    Ok((output, counts.batch_count > 0))
}

#[inline]
fn run_in_scope<T>(
    may_wait: bool,
    read: impl FnOnce() -> T,
) -> Result<(T, Scope, ReadCounts), DamagedRow> {
    let outer_scope = SCOPE.replace(Some(Scope {
        may_wait,
        ..Scope::default()
    }));
    let output = read();
    let scope = SCOPE.replace(outer_scope).expect("the scope was set");
    let counts = match scope.has_used_batch {
        true => BATCH.with_borrow_mut(PageBatch::finish_read),
        false => ReadCounts::default(),
    };
    if scope.is_damaged {
        return Err(DamagedRow);
    }
    Ok((output, scope, counts))
}

/// Makes the read on this thread end with [`DamagedRow`].
///
/// # Panics
///
/// Panics if the thread serves no read, since its work would store or send the wrong bytes. That
/// stops the node, whose next start replaces the rows from a peer.
pub fn fail_read(DamagedRow: DamagedRow) {
    let scope = SCOPE.get().expect("a row checkpoint file is damaged");
    SCOPE.set(Some(Scope {
        is_damaged: true,
        ..scope
    }));
}

/// Returns whether the read on this thread is cancelled or has failed. It should then stop, because
/// its output will be discarded.
#[inline]
pub fn has_read_ended() -> bool {
    SCOPE
        .get()
        .is_some_and(|scope| scope.is_cancelled | scope.is_damaged)
}

/// Returns whether this thread serves a request.
pub(super) fn is_in_read() -> bool {
    SCOPE.get().is_some()
}

/// Runs `score_rows`, and counts its disk reads as those of own rows.
#[inline]
pub fn count_as_own_rows(score_rows: impl FnOnce()) {
    let count_misses = || match SCOPE.get() {
        Some(scope) if scope.has_used_batch => BATCH.with_borrow(|batch| batch.counts.miss_count),
        _ => 0,
    };
    let previous_count = count_misses();
    score_rows();
    if let miss_count @ 1.. = count_misses() - previous_count {
        OWN_ROW_READ_COUNT.fetch_add(miss_count, Ordering::Relaxed);
    }
}

/// Announces an access to the mapped `size_bytes` at `address`, which may have been unmapped since.
pub(crate) fn request_bytes(address: usize, size_bytes: usize) {
    let request = |batch: &mut PageBatch| {
        batch.request_pages(Pages::from_addresses(address..address + size_bytes));
    };
    match SCOPE.get() {
        None => update_background_batch(request)
            .unwrap_or_else(|| read_ahead::request_pages(address, size_bytes)),
        Some(Scope {
            may_wait: false, ..
        }) => {}
        Some(scope) => {
            update_batch(scope, request);
        }
    }
}

/// On whose behalf mapped bytes are accessed.
pub(super) enum Access {
    Background,
    Request,
    /// A request whose output will be discarded. It must not access the bytes.
    Ended,
}

/// Reads `pages` from the disk or cancels the request, if they are not available.
pub(super) fn prepare_access(pages: Pages) -> Access {
    let read = |batch: &mut PageBatch| batch.request_pages(pages).then(|| batch.read_pending());
    let Some(scope) = SCOPE.get() else {
        update_background_batch(read);
        return Access::Background;
    };
    if has_read_ended() {
        return Access::Ended;
    }
    if scope.may_wait {
        update_batch(scope, read);
        return Access::Request;
    }
    let is_cancelled = update_batch(scope, |batch| batch.test_pages(pages)) == Some(false);
    if is_cancelled {
        SCOPE.set(SCOPE.get().map(|scope| Scope {
            is_cancelled,
            ..scope
        }));
        return Access::Ended;
    }
    Access::Request
}

fn update_batch<T>(scope: Scope, update: impl FnOnce(&mut PageBatch) -> T) -> Option<T> {
    SCOPE.set(Some(Scope {
        has_used_batch: true,
        ..scope
    }));
    BATCH.with(|batch| Some(update(&mut *batch.try_borrow_mut().ok()?)))
}
