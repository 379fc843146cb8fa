//! The shards that store one row.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

const SHARD_BITS: u32 = 10;
const COUNT_SHIFT: u32 = 30;

/// A row's home shard, and up to two others in which it is a guest. Its encoding is part of the
/// change stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowShards(NonZeroU32);

impl RowShards {
    /// Every shard must be below this.
    pub const SHARD_LIMIT: u32 = 1 << SHARD_BITS;
    pub(crate) const MAX_GUEST_COUNT: usize = 2;

    /// Creates the set of a row that only `home` stores.
    pub fn new(home: u32) -> Self {
        Self::from_bits(1 << COUNT_SHIFT | home).expect("the count is not zero")
    }

    pub(crate) fn add_guest(self, shard: u32) -> Self {
        Self((self.0).saturating_add(1 << COUNT_SHIFT | shard << (self.get_count() * SHARD_BITS)))
    }

    /// Returns `None` for 0, and otherwise inverts [`Self::to_bits`].
    #[inline]
    pub fn from_bits(bits: u32) -> Option<Self> {
        NonZeroU32::new(bits).map(Self)
    }

    /// Returns a representation that is not 0.
    pub fn to_bits(self) -> u32 {
        self.0.get()
    }

    /// Returns the shard that would store the row without overlap.
    #[inline]
    pub fn get_home(self) -> u32 {
        self.0.get() % Self::SHARD_LIMIT
    }

    /// Returns the number of shards.
    #[inline]
    pub fn get_count(self) -> u32 {
        self.0.get() >> COUNT_SHIFT
    }

    /// Returns the shards, the home first.
    #[inline]
    pub fn iter(self) -> impl Iterator<Item = u32> {
        (0..self.get_count())
            .map(move |index| (self.0.get() >> (index * SHARD_BITS)) % Self::SHARD_LIMIT)
    }

    /// Returns whether `shard` stores the row.
    #[inline]
    pub fn contains(self, shard: u32) -> bool {
        self.iter().any(|other| other == shard)
    }
}
