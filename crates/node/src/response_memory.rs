//! Accounts for large responses that have not been sent, so that a client that reads slowly or
//! not at all cannot exhaust the process's memory.

use std::num::NonZeroUsize;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use tidegate_core::limits::MAX_RESPONSE_BYTES;
use tidegate_core::{Error, Result};

use crate::space::measure_memory;

/// Smaller responses are not counted, so ordinary searches touch no shared counter.
const MIN_CHARGED_BYTES: usize = 64 << 10;
const RETRY_AFTER_MS: u32 = 200;

/// At most an eighth of the memory limit, of which the space alarm leaves a fifth.
static MAX_UNSENT_BYTES: LazyLock<usize> = LazyLock::new(|| {
    let share_bytes = NonZeroUsize::new((measure_memory(None).limit_bytes / 8) as usize);
    (share_bytes.map_or(usize::MAX, NonZeroUsize::get)).min(4 * MAX_RESPONSE_BYTES)
});

/// Memory belongs to the process, so all of its nodes share this count.
static UNSENT_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Counts the bytes of one response until it is dropped.
#[derive(Debug)]
pub struct ResponseCharge(usize);

impl ResponseCharge {
    /// Counts `byte_count` bytes that exist already. Returns `None` if they are too few to count.
    pub fn record(byte_count: usize) -> Option<Self> {
        (byte_count >= MIN_CHARGED_BYTES).then(|| {
            UNSENT_BYTES.fetch_add(byte_count, Ordering::Relaxed);
            Self(byte_count)
        })
    }

    /// Returns whether unsent responses take more than half of their limit.
    pub fn is_memory_low() -> bool {
        UNSENT_BYTES.load(Ordering::Relaxed) > *MAX_UNSENT_BYTES / 2
    }

    /// Like [`Self::record`], but returns `OVERLOADED` if that exceeds the limit.
    pub(crate) fn admit(byte_count: usize) -> Result<Option<Self>> {
        let charge = Self::record(byte_count);
        // Any valid response fits while it is the only one.
        let max_bytes = byte_count.max(*MAX_UNSENT_BYTES);
        if charge.is_some() && UNSENT_BYTES.load(Ordering::Relaxed) > max_bytes {
            return Err(Error::overloaded(
                format!(
                    "a response of {byte_count} bytes would exceed the limit of {max_bytes} unsent bytes"
                ),
                RETRY_AFTER_MS,
            ));
        }
        Ok(charge)
    }
}

impl Drop for ResponseCharge {
    fn drop(&mut self) {
        UNSENT_BYTES.fetch_sub(self.0, Ordering::Relaxed);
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
