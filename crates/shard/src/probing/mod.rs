//! Decides which shards a search asks.

use std::sync::Arc;

use smallvec::SmallVec;
use tidegate_core::CollectionId;
use tidegate_filter::Filter;

use crate::Layout;

/// The shards that a search asks in parallel.
pub type ShardList = SmallVec<[u32; 16]>;

/// What decides the shards of a search.
#[derive(Clone, Copy, Debug)]
pub struct ProbeQuery<'a> {
    /// The searched collection.
    pub collection: CollectionId,
    /// The query vector, already validated against the collection.
    pub vector: &'a [f32],
    /// The number of hits.
    pub k: usize,
    /// The condition that hits must satisfy.
    pub filter: Option<&'a Filter>,
    /// Requires the true nearest rows.
    pub is_exact: bool,
}

/// A layout with the calibration of its searches. A node keeps one for each layout.
pub struct Prober {
    layout: Arc<Layout>,
}

impl Prober {
    /// Creates an uncalibrated prober.
    pub fn new(layout: Arc<Layout>) -> Self {
        Self { layout }
    }

    /// Returns the layout.
    pub fn get_layout(&self) -> &Arc<Layout> {
        &self.layout
    }

    /// Ranks the shards for `query`.
    pub fn start_probe(&self, _query: ProbeQuery<'_>) -> Probe {
        Probe {
            remaining: (0..self.layout.get_shard_count()).collect(),
        }
    }
}

/// The progress of one search through the shards.
///
/// Ask the shards of [`Self::take_next_round`] and merge their hits until it returns none, then
/// call [`Self::finish`]. Drop the probe instead if the search fails.
pub struct Probe {
    remaining: ShardList,
}

impl Probe {
    /// Returns the shards to ask next, best first. None means that the search is complete.
    ///
    /// `score_bound` is the score that a further hit must beat: that of the k-th hit so far, or
    /// with fewer hits the search's `score_threshold`. Without one, the rounds cover every shard.
    pub fn take_next_round(&mut self, _score_bound: Option<f32>) -> ShardList {
        std::mem::take(&mut self.remaining)
    }

    /// Feeds the calibration with the shard of each final hit that a shard returned.
    pub fn finish(self, _hit_shards: impl IntoIterator<Item = u32>) {}
}
