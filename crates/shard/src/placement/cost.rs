//! Compares placements by the searches that an index node can answer. The constants are from
//! `journal/shard-overlap.md`.

/// The cores that one copy of all rows needs for the design load of 30,000 writes a second. A layout
/// outlasts any measurement of the writes, so it leaves room for that rate.
const INDEXING_CORES: f32 = 0.5;
/// Further shards gain little once indexing takes no more than this share of a node.
const MIN_INDEXING_SHARE: f32 = 0.125;
/// The cost of asking a shard on another node, relative to that of a local search.
const REMOTE_SEARCH_COST: f32 = 6.0;
/// A search costs the rows of its shard to this power.
const ROW_COUNT_EXPONENT: f32 = 0.23;
/// More shards or more overlap must raise the capacity by this factor.
const MIN_GAIN: f32 = 1.05;

/// What training has measured for one placement.
#[derive(Clone, Copy, Debug)]
pub(super) struct SearchProfile {
    pub shard_count: u32,
    /// The mean number of shards that store a row.
    pub overlap_factor: f32,
    /// The mean number of shards that a search asks.
    pub probe_count: f32,
}

impl SearchProfile {
    pub const UNSHARDED: Self = Self {
        shard_count: 1,
        overlap_factor: 1.0,
        probe_count: 1.0,
    };

    /// Returns whether it is worth replacing the `simpler` placement on nodes with `core_count` cores.
    pub fn is_better(self, simpler: Self, core_count: u32) -> bool {
        self.estimate_capacity(core_count) > MIN_GAIN * simpler.estimate_capacity(core_count)
    }

    fn estimate_capacity(self, core_count: u32) -> f32 {
        let row_share = self.overlap_factor / self.shard_count as f32;
        let search_cost = row_share.powf(ROW_COUNT_EXPONENT)
            * (1.0 + REMOTE_SEARCH_COST * (self.probe_count - 1.0));
        (core_count as f32 - INDEXING_CORES * row_share) / search_cost
    }
}

/// Returns the most shards among which nodes with `core_count` cores gain from dividing the indexing.
pub(crate) fn count_indexing_shards(core_count: u32) -> u32 {
    (INDEXING_CORES / (MIN_INDEXING_SHARE * core_count as f32)).ceil() as u32
}
