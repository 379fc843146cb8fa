//! The shards that store one row.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

const SHARD_BITS: u32 = 10;
const COUNT_SHIFT: u32 = 30;

/// A row's home shard, and the others in which it is an overlap row: up to two, or all for a hub.
///
/// Its encoding is part of the change stream. The top two bits count the shards that the others list.
/// For a hub they are 0, and the layout's shard count follows the home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowShards(NonZeroU32);

impl RowShards {
    /// Every shard must be below this.
    pub const SHARD_LIMIT: u32 = 1 << SHARD_BITS;
    pub(crate) const MAX_OVERLAP_COUNT: usize = 2;

    /// Creates the set of a row that only `home` stores.
    pub fn new(home: u32) -> Self {
        Self::from_bits(1 << COUNT_SHIFT | home).expect("the count is not zero")
    }

    /// Creates the set of all `shard_count` shards.
    pub(crate) fn new_hub(home: u32, shard_count: u32) -> Self {
        Self::from_bits(shard_count << SHARD_BITS | home).expect("shard_count is not zero")
    }

    pub(crate) fn add_overlap_row(self, shard: u32) -> Self {
        Self(
            self.0
                .saturating_add(1 << COUNT_SHIFT | shard << (self.get_count() * SHARD_BITS)),
        )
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
        match self.is_hub() {
            true => self.0.get() >> SHARD_BITS,
            false => self.0.get() >> COUNT_SHIFT,
        }
    }

    /// Returns whether the row is a hub, which every shard stores.
    #[inline]
    pub fn is_hub(self) -> bool {
        self.0.get() >> COUNT_SHIFT == 0
    }

    /// Returns the shards, the home first.
    #[inline]
    pub fn iter(self) -> impl Iterator<Item = u32> {
        (0..self.get_count()).map(move |index| match self.is_hub() {
            true => (self.get_home() + index) % self.get_count(),
            false => (self.0.get() >> (index * SHARD_BITS)) % Self::SHARD_LIMIT,
        })
    }

    /// Returns whether `shard` stores the row.
    #[inline]
    pub fn contains(self, shard: u32) -> bool {
        self.is_hub() || self.iter().any(|other| other == shard)
    }
}
