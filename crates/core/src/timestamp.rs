//! Hybrid logical clock values.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Number of low bits that hold the logical counter.
const COUNTER_BITS: u32 = 20;

/// A position in the commit order: Unix milliseconds in the high 44 bits, a counter in the low 20.
///
/// The physical part is an estimate. Only the order of timestamps carries a guarantee.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// Precedes every commit.
    pub const ZERO: Self = Self(0);
    /// Follows every commit.
    pub const MAX: Self = Self(u64::MAX);

    /// Returns the first timestamp of the millisecond `unix_millis`, saturating at [`Self::MAX`].
    pub const fn from_unix_millis(unix_millis: u64) -> Self {
        Self(unix_millis.saturating_mul(1 << COUNTER_BITS))
    }

    /// Returns the physical part.
    pub const fn to_unix_millis(self) -> u64 {
        self.0 >> COUNTER_BITS
    }

    /// Returns the smallest timestamp above this one.
    #[must_use]
    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// Moves the physical part back by the whole milliseconds of `duration`, stopping at zero.
    #[must_use]
    pub const fn saturating_sub(self, duration: Duration) -> Self {
        let distance = Self::from_unix_millis(duration.as_millis() as u64);
        Self(self.0.saturating_sub(distance.0))
    }

    /// Returns the difference of the physical parts, or zero if `earlier` is the later timestamp.
    pub const fn saturating_duration_since(self, earlier: Self) -> Duration {
        Duration::from_millis(
            self.to_unix_millis()
                .saturating_sub(earlier.to_unix_millis()),
        )
    }
}

impl fmt::Display for Timestamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The timestamp through which an index or a response reflects every commit.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Watermark(pub Timestamp);

impl Watermark {
    /// Returns whether a commit at `timestamp` is reflected at this watermark.
    pub fn covers(self, timestamp: Timestamp) -> bool {
        self.0 >= timestamp
    }

    /// Returns the wire representation.
    pub const fn to_u64(self) -> u64 {
        self.0.0
    }
}

impl fmt::Display for Watermark {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counter_overflow_carries_into_the_physical_part() {
        let last = Timestamp(Timestamp::from_unix_millis(8).0 - 1);
        assert_eq!(last.to_unix_millis(), 7);
        assert_eq!(last.next(), Timestamp::from_unix_millis(8));
    }

    #[test]
    fn watermark_covers_its_own_timestamp_and_no_later_one() {
        let watermark = Watermark(Timestamp(5));
        assert!(watermark.covers(Timestamp(5)));
        assert!(!watermark.covers(Timestamp(6)));
    }
}
