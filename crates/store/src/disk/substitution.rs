//! Lets background work continue with a substitute for a damaged field that no peer has.

use std::cell::Cell;

use super::DamagedRow;

/// A small positive component in float16 and in float32, so a vector of it suits every metric. It is
/// also valid UTF-8.
pub(crate) const PLACEHOLDER_BYTE: u8 = 0x3c;

/// What a thread that serves no request gets for a damaged field that no peer has.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DamageHandling {
    /// Nothing: it waits until the row is deleted, and then restarts the process.
    Wait,
    /// A substitute.
    Substitute,
    /// A substitute. The row of a vector is [recorded](crate::TableView::record_substitution).
    RecordedSubstitute,
}

thread_local! {
    static HANDLING: Cell<DamageHandling> = const { Cell::new(DamageHandling::Wait) };
    static SUBSTITUTE_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Sets the handling for the calling thread. The default is [`DamageHandling::Wait`].
pub fn set_damage_handling(handling: DamageHandling) {
    HANDLING.set(handling);
}

pub(crate) fn get_damage_handling() -> DamageHandling {
    HANDLING.get()
}

/// Returns the number of substitutes that the calling thread has got.
#[inline]
pub(crate) fn get_substitute_count() -> u64 {
    SUBSTITUTE_COUNT.get()
}

pub(crate) fn create_substitute(size_bytes: usize) -> Vec<u8> {
    SUBSTITUTE_COUNT.set(SUBSTITUTE_COUNT.get() + 1);
    vec![PLACEHOLDER_BYTE; size_bytes]
}

/// Like [`try_background_read`], for a caller that discards a substitute and can do without the field.
/// A failure therefore does not fail an enclosing call.
pub(crate) fn try_optional_read<T>(read: impl FnOnce() -> T) -> Result<T, DamagedRow> {
    let count = get_substitute_count();
    try_background_read(read).inspect_err(|_| SUBSTITUTE_COUNT.set(count))
}

/// Runs `read`, which serves no request, and fails if it needs a damaged field that no peer has.
#[inline]
pub fn try_background_read<T>(read: impl FnOnce() -> T) -> Result<T, DamagedRow> {
    let (handling, count) = (
        HANDLING.replace(DamageHandling::Substitute),
        get_substitute_count(),
    );
    let output = read();
    HANDLING.set(handling);
    (get_substitute_count() == count)
        .then_some(output)
        .ok_or(DamagedRow)
}
