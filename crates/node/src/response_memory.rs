//! Accounts for large responses that have not been sent, so that a client that reads slowly or
//! not at all cannot exhaust the process's memory.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use parking_lot::Mutex;
use tidegate_core::limits::MAX_RESPONSE_BYTES;
use tidegate_core::{Error, Result};
use tidegate_shard::coordinator::HitMemory;
use tokio::task::futures::TaskLocalFuture;

use crate::space::measure_memory;

/// Smaller responses are not counted, so interactive searches touch no shared counter.
pub(crate) const MIN_CHARGED_BYTES: usize = 64 << 10;
pub(crate) const RETRY_AFTER_MS: u32 = 200;
/// The shares of all API keys together are [`MAX_UNSENT_BYTES`] divided by this, in addition to it.
const RESERVE_DIVISOR: usize = 4;

/// An eighth of the memory limit, of which the space alarm leaves a fifth.
pub(crate) static MEMORY_SHARE_BYTES: LazyLock<usize> = LazyLock::new(|| {
    let share_bytes = NonZeroUsize::new((measure_memory(None).limit_bytes / 8) as usize);
    share_bytes.map_or(usize::MAX, NonZeroUsize::get)
});

/// The limit on all unsent responses, and on the rows or hits of one. A response that is the only
/// one may take twice as much while it is merged or encoded.
static MAX_UNSENT_BYTES: LazyLock<usize> =
    LazyLock::new(|| (*MEMORY_SHARE_BYTES).min(4 * MAX_RESPONSE_BYTES));

/// Memory belongs to the process, so all of its nodes share this count.
static UNSENT_BYTES: AtomicUsize = AtomicUsize::new(0);

/// The part of [`UNSENT_BYTES`] of all [`CoordinatorCharge`]s.
static COORDINATOR_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Whether a [`CoordinatorCharge`] has priority over the others.
static IS_PRIORITY_TAKEN: AtomicBool = AtomicBool::new(false);

/// The part of [`UNSENT_BYTES`] of each [`ResponseAccount::key_index`].
static ACCOUNT_BYTES: Mutex<BTreeMap<usize, usize>> = Mutex::new(BTreeMap::new());

tokio::task_local! {
    static CURRENT_ACCOUNT: ResponseAccount;
}

/// The API key to which responses are charged. The default stands for no key, and has no share.
///
/// Code that continues a request in another task or thread must pass its account on.
#[derive(Clone, Copy, Debug, Default)]
pub struct ResponseAccount {
    /// Identifies the key, for its share of the CPU.
    pub key_hash: u64,
    /// Identifies its share of the memory, which stored keys can have in common.
    pub key_index: usize,
    /// The number of keys that the node accepts.
    pub key_count: usize,
}

impl ResponseAccount {
    /// Returns the account of the running request.
    pub fn get_current() -> Self {
        CURRENT_ACCOUNT
            .try_with(|account| *account)
            .unwrap_or_default()
    }

    /// Calls `function` with this account as the current one.
    pub fn run_function<T>(self, function: impl FnOnce() -> T) -> T {
        CURRENT_ACCOUNT.sync_scope(self, function)
    }

    /// Makes this account the current one whenever `future` is polled.
    pub fn wrap_future<F: Future>(self, future: F) -> TaskLocalFuture<Self, F> {
        CURRENT_ACCOUNT.scope(self, future)
    }

    /// Returns whether the account has no more unsent bytes than are reserved for it.
    fn is_within_share(self) -> bool {
        let share_bytes = MAX_UNSENT_BYTES.checked_div(RESERVE_DIVISOR * self.key_count);
        share_bytes
            .is_some_and(|bytes| *ACCOUNT_BYTES.lock().entry(self.key_index).or_default() <= bytes)
    }
}

/// Counts the bytes of one response for the current [`ResponseAccount`] until it is dropped.
#[derive(Debug)]
pub struct ResponseCharge {
    byte_count: usize,
    account: ResponseAccount,
}

impl Default for ResponseCharge {
    fn default() -> Self {
        Self {
            byte_count: 0,
            account: ResponseAccount::get_current(),
        }
    }
}

/// Returns `INVALID_ARGUMENT` if a response of `byte_count` bytes exceeds `max_bytes`.
fn check_size(byte_count: usize, max_bytes: usize) -> Result<()> {
    if byte_count <= max_bytes {
        return Ok(());
    }
    Err(Error::invalid_argument(format!(
        "the response would take {byte_count} bytes or more, and this node's memory allows \
         {max_bytes}; request fewer rows"
    )))
}

/// Returns `INVALID_ARGUMENT` if this node never sends rows or hits of `byte_count` bytes.
#[inline]
pub(crate) fn check_response_size(byte_count: usize) -> Result<()> {
    match byte_count {
        ..MIN_CHARGED_BYTES => Ok(()),
        MIN_CHARGED_BYTES..=MAX_RESPONSE_BYTES => check_size(byte_count, *MAX_UNSENT_BYTES),
        _ => Err(Error::response_too_large()),
    }
}

fn get_charged_bytes(byte_count: usize) -> usize {
    if byte_count >= MIN_CHARGED_BYTES {
        byte_count
    } else {
        0
    }
}

impl ResponseCharge {
    /// Counts `byte_count` bytes that exist already. Returns `None` if they are too few to count.
    pub fn record(byte_count: usize) -> Option<Self> {
        (byte_count >= MIN_CHARGED_BYTES).then(|| {
            let mut charge = Self::default();
            charge.set_size(byte_count);
            charge
        })
    }

    fn set_size(&mut self, byte_count: usize) {
        let [previous, current] = [self.byte_count, byte_count].map(get_charged_bytes);
        self.byte_count = byte_count;
        if current != previous {
            UNSENT_BYTES.fetch_add(current.wrapping_sub(previous), Ordering::Relaxed);
            let mut accounts = ACCOUNT_BYTES.lock();
            let account_bytes = accounts.entry(self.account.key_index).or_default();
            *account_bytes = *account_bytes + current - previous;
        }
    }

    /// Counts `byte_count` more bytes. Returns `INVALID_ARGUMENT` if the response can never fit, and
    /// `OVERLOADED` if it exceeds both the limit and the account's share. A failure releases the whole
    /// charge, so the caller must drop the response.
    pub fn add_bytes(&mut self, byte_count: usize) -> Result<()> {
        self.set_size(self.byte_count + byte_count);
        self.check_limits(|| COORDINATOR_BYTES.load(Ordering::Relaxed))
            .inspect_err(|_| self.set_size(0))
    }

    /// `get_preemptible_bytes` returns the bytes of requests with a lower priority, which are refused
    /// when they next grow. They are ignored while the total is within twice the limit.
    fn check_limits(&self, get_preemptible_bytes: impl FnOnce() -> usize) -> Result<()> {
        let byte_count = self.byte_count;
        if byte_count < MIN_CHARGED_BYTES {
            return Ok(());
        }
        check_size(byte_count, 2 * *MAX_UNSENT_BYTES)?;
        let max_bytes = byte_count.max(*MAX_UNSENT_BYTES);
        let total_bytes = UNSENT_BYTES.load(Ordering::Relaxed);
        if total_bytes > max_bytes
            && !self.account.is_within_share()
            && (total_bytes > 2 * *MAX_UNSENT_BYTES
                || total_bytes - max_bytes > get_preemptible_bytes())
        {
            return Err(Error::overloaded(
                format!(
                    "a response of {byte_count} bytes would exceed the limit of {max_bytes} unsent bytes"
                ),
                RETRY_AFTER_MS,
            ));
        }
        Ok(())
    }

    /// Returns whether unsent responses take more than half of their limit.
    pub fn is_memory_low() -> bool {
        UNSENT_BYTES.load(Ordering::Relaxed) > *MAX_UNSENT_BYTES / 2
    }

    /// Like [`Self::record`], but fails like [`Self::add_bytes`].
    pub(crate) fn admit(byte_count: usize) -> Result<Option<Self>> {
        let mut charge = Self::record(byte_count);
        charge
            .iter_mut()
            .try_for_each(|charge| charge.add_bytes(0))?;
        Ok(charge)
    }
}

impl Drop for ResponseCharge {
    fn drop(&mut self) {
        self.set_size(0);
    }
}

/// The charge of the hits that a coordinator holds for one request.
///
/// The first one that reaches the limit has priority over the others until it is dropped, so that one
/// request finishes. Every other [`ResponseCharge`] has priority over all of them.
#[derive(Default)]
pub(crate) struct CoordinatorCharge(Mutex<CoordinatorState>);

#[derive(Default)]
struct CoordinatorState {
    charge: ResponseCharge,
    has_priority: bool,
}

impl CoordinatorState {
    fn set_size(&mut self, byte_count: usize) {
        let [previous, current] = [self.charge.byte_count, byte_count].map(get_charged_bytes);
        if current != previous {
            COORDINATOR_BYTES.fetch_add(current.wrapping_sub(previous), Ordering::Relaxed);
        }
        self.charge.set_size(byte_count);
    }
}

impl Drop for CoordinatorState {
    fn drop(&mut self) {
        self.set_size(0);
        if self.has_priority {
            IS_PRIORITY_TAKEN.store(false, Ordering::Relaxed);
        }
    }
}

impl HitMemory for CoordinatorCharge {
    fn add_bytes(&self, byte_count: usize) -> Result<()> {
        let state = &mut *self.0.lock();
        state.set_size(state.charge.byte_count + byte_count);
        state.charge.check_limits(|| {
            state.has_priority =
                state.has_priority || !IS_PRIORITY_TAKEN.swap(true, Ordering::Relaxed);
            if state.has_priority {
                COORDINATOR_BYTES
                    .load(Ordering::Relaxed)
                    .saturating_sub(state.charge.byte_count)
            } else {
                0
            }
        })
    }

    fn remove_bytes(&self, byte_count: usize) {
        let state = &mut *self.0.lock();
        state.set_size(state.charge.byte_count - byte_count);
    }

    fn check_response_size(&self, byte_count: usize) -> Result<()> {
        check_response_size(byte_count)
    }
}

#[cfg(test)]
mod tests {
    use tidegate_core::ErrorCode;

    use super::*;

    /// The counters belong to the process.
    static PROCESS_LOCK: Mutex<()> = Mutex::new(());

    #[test]
    fn one_of_two_competing_requests_finishes() {
        let _guard = PROCESS_LOCK.lock();
        let tenth = *MAX_UNSENT_BYTES / 10;
        // The second iteration needs the priority that the first one released.
        for _ in 0..2 {
            let [first, second] = [(); 2].map(|()| CoordinatorCharge::default());
            first.add_bytes(4 * tenth).unwrap();
            second.add_bytes(4 * tenth).unwrap();
            first.add_bytes(3 * tenth).unwrap();
            assert_eq!(second.add_bytes(0).unwrap_err().code, ErrorCode::Overloaded);
            first.add_bytes(0).unwrap();

            // Unsent responses refuse a request with priority too.
            let unsent = ResponseCharge::record(4 * tenth);
            assert_eq!(first.add_bytes(0).unwrap_err().code, ErrorCode::Overloaded);
            drop((unsent, first));

            let mut response = ResponseCharge::admit(7 * tenth).unwrap().unwrap();
            response.add_bytes(7 * tenth).unwrap();
            // The total never exceeds twice the limit.
            let error = response.add_bytes(3 * tenth).unwrap_err();
            assert_eq!(error.code, ErrorCode::Overloaded);
            assert_eq!(response.byte_count, 0);
        }
    }

    #[test]
    fn large_responses_are_refused_until_unsent_ones_are_dropped() {
        let _guard = PROCESS_LOCK.lock();
        let unsent = ResponseCharge::record(*MAX_UNSENT_BYTES);
        let error = ResponseCharge::admit(MIN_CHARGED_BYTES).unwrap_err();
        assert_eq!(error.code, ErrorCode::Overloaded);
        assert!(
            ResponseCharge::admit(MIN_CHARGED_BYTES - 1)
                .unwrap()
                .is_none()
        );
        drop(unsent);
        assert!(ResponseCharge::admit(*MAX_UNSENT_BYTES).unwrap().is_some());
    }
}
