//! Accounts for large responses that have not been sent, so that a client that reads slowly or
//! not at all cannot exhaust the process's memory.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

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

/// The part of [`UNSENT_BYTES`] of each account.
static ACCOUNT_BYTES: Mutex<BTreeMap<ResponseAccount, usize>> = Mutex::new(BTreeMap::new());

tokio::task_local! {
    static CURRENT_ACCOUNT: ResponseAccount;
}

/// The API key to which responses are charged. The default stands for no key, and has no share.
///
/// Code that continues a request in another task or thread must pass its account on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ResponseAccount {
    /// Identifies the key.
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
        share_bytes.is_some_and(|bytes| *ACCOUNT_BYTES.lock().entry(self).or_default() <= bytes)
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
        let [previous, current] = [self.byte_count, byte_count]
            .map(|count| if count >= MIN_CHARGED_BYTES { count } else { 0 });
        self.byte_count = byte_count;
        if current != previous {
            UNSENT_BYTES.fetch_add(current.wrapping_sub(previous), Ordering::Relaxed);
            let mut accounts = ACCOUNT_BYTES.lock();
            let account_bytes = accounts.entry(self.account).or_default();
            *account_bytes = *account_bytes + current - previous;
        }
    }

    /// Counts `byte_count` more bytes, also if it fails. Returns `INVALID_ARGUMENT` if the response
    /// can never fit, and `OVERLOADED` if it exceeds both the limit and the account's share.
    pub fn add_bytes(&mut self, byte_count: usize) -> Result<()> {
        self.set_size(self.byte_count + byte_count);
        let byte_count = self.byte_count;
        if byte_count < MIN_CHARGED_BYTES {
            return Ok(());
        }
        check_size(byte_count, 2 * *MAX_UNSENT_BYTES)?;
        let max_bytes = byte_count.max(*MAX_UNSENT_BYTES);
        if UNSENT_BYTES.load(Ordering::Relaxed) > max_bytes && !self.account.is_within_share() {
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
#[derive(Default)]
pub(crate) struct CoordinatorCharge(Mutex<ResponseCharge>);

impl HitMemory for CoordinatorCharge {
    fn add_bytes(&self, byte_count: usize) -> Result<()> {
        self.0.lock().add_bytes(byte_count)
    }

    fn remove_bytes(&self, byte_count: usize) {
        let charge = &mut *self.0.lock();
        charge.set_size(charge.byte_count - byte_count);
    }

    fn check_response_size(&self, byte_count: usize) -> Result<()> {
        check_response_size(byte_count)
    }
}

#[cfg(test)]
mod tests {
    use tidegate_core::ErrorCode;

    use super::*;

    #[test]
    fn large_responses_are_refused_until_unsent_ones_are_dropped() {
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
