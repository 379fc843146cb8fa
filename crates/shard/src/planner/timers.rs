//! How long conditions have held.

use std::collections::HashMap;
use std::time::Duration;

use crate::{LayoutId, ShardKey};

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum Condition {
    /// The replica has this many live nodes.
    ReplicaSize(u32, usize),
    /// The cluster has this many nodes.
    ClusterSize(usize),
    /// No copy is being added to or removed from the replica.
    ReplicaStable(u32),
    Draining(String, ShardKey),
    Building(LayoutId),
    /// Every shard of the layout has half of its copies.
    HalfBuilt(LayoutId),
    /// The layout has all the copies that a switch waits for.
    SwitchDue(LayoutId),
    /// The logarithm of the rows that the node has built is in this bucket.
    BuildProgress(String, u32),
    /// The shard of the active layout has no searches.
    IdleShard(u32),
    /// The layout is active, whether or not another is being built.
    Observed(LayoutId),
    Active(LayoutId),
    Retired(LayoutId),
    /// A collection has outgrown its placement.
    TrainingDue,
    /// The logarithm of the row count is in this bucket.
    RowCount(u32),
}

/// A condition holds for as long as every round measures it.
#[derive(Default)]
pub(super) struct Timers {
    now: Duration,
    previous_starts: HashMap<Condition, Duration>,
    starts: HashMap<Condition, Duration>,
}

impl Timers {
    /// Begins a round.
    pub(super) fn advance(&mut self, now: Duration) {
        self.now = now;
        self.previous_starts = std::mem::take(&mut self.starts);
    }

    /// Returns the time since this node became the leader.
    pub(super) fn get_now(&self) -> Duration {
        self.now
    }

    /// Records that `condition` holds, and returns for how long it has.
    pub(super) fn measure(&mut self, condition: Condition) -> Duration {
        let start = self.previous_starts.get(&condition).copied();
        self.now
            - *self
                .starts
                .entry(condition)
                .or_insert(start.unwrap_or(self.now))
    }
}
