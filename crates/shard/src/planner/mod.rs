//! Decides the next shard map from the current one and the index nodes' reports.
//!
//! It does no I/O and reads no clock. Everything that a change in progress needs is in the map, so
//! a new leader resumes it; the planner's own state only delays decisions.

mod assignment;
mod balance;
mod layouts;
mod load;
mod membership;
mod observation;
mod pool;
mod staging;
#[cfg(test)]
mod tests;
mod timers;

use std::time::Duration;

pub use assignment::MEMORY_EXHAUSTED_RATIO;
pub(crate) use layouts::LayoutRequest;
pub(crate) use observation::{CollectionObservation, Observation};
pub use observation::{MEMORY_ALARM_RATIO, NodeObservation, ShardUsage, has_memory_alarm};

use self::load::LoadMeter;
use self::timers::Timers;
use crate::{CopyState, ShardMap, ShardSettings};

/// A node whose newest report is older counts as down. It exceeds the time that an index node
/// needs to switch to another log node.
pub(crate) const DOWN_TIMEOUT: Duration = Duration::from_secs(5);

/// What the leader must do.
#[derive(Debug)]
pub(crate) struct Decision {
    /// To be committed if it differs from the current map.
    pub map: ShardMap,
    /// To be trained, stored, and then named in the map.
    pub layout_request: Option<LayoutRequest>,
    /// What the cluster is doing or waiting for. `None` means that it has settled.
    pub activity: Option<String>,
    /// Whether the settings, rebalances and removals in the map have been carried out. Unlike the
    /// absence of `activity`, this stays true while a layout is trained again for the rows' sake.
    pub is_change_complete: bool,
}

/// The part of a map that operators change.
#[derive(PartialEq)]
struct RequestedState {
    settings: ShardSettings,
    rebalance_count: u32,
    /// The nodes that are not leaving.
    node_ids: Vec<String>,
}

impl RequestedState {
    fn from_map(map: &ShardMap) -> Self {
        let nodes = map.nodes.iter().filter(|node| !node.is_leaving);
        Self {
            settings: map.settings,
            rebalance_count: map.rebalance_count,
            node_ids: nodes.map(|node| node.id.clone()).collect(),
        }
    }
}

/// The state of one term of leadership.
#[derive(Default)]
pub(crate) struct Planner {
    timers: Timers,
    load: LoadMeter,
    /// The current request, once a round has found nothing left to do for it.
    completed_request: Option<RequestedState>,
}

/// One decision in the making.
struct Round<'a> {
    map: ShardMap,
    observation: &'a Observation,
    timers: &'a mut Timers,
    load: &'a LoadMeter,
    /// The estimated memory of one copy of every shard, with the attribute indexes.
    total_bytes: u64,
    /// The memory of one copy of the active layout that all reports confirm.
    confirmed_copy_bytes: u64,
    activity: Option<String>,
    /// Whether the round has any activity besides planning to train a layout again.
    has_pending_work: bool,
}

impl Planner {
    /// Decides at `now`, the time since this node became the leader.
    pub(crate) fn decide(
        &mut self,
        map: &ShardMap,
        observation: &Observation,
        now: Duration,
    ) -> Decision {
        self.timers.advance(now);
        self.load.update(map, observation, now);
        let mut round = Round {
            map: map.clone(),
            observation,
            timers: &mut self.timers,
            load: &self.load,
            total_bytes: observation.estimate_total_bytes(map),
            confirmed_copy_bytes: observation.estimate_confirmed_copy_bytes(map),
            activity: None,
            has_pending_work: false,
        };
        round.update_membership();
        round.drop_obsolete_layouts();
        let has_deferred_builds = round.assign_copies();
        // A replica balances its copies only in the round after it has released the outgoing ones.
        let active = round.map.active.as_ref();
        round.has_pending_work |= active.is_some_and(|active| round.has_outgoing_copies(active));
        round.release_copies();
        if round.map == *map && !has_deferred_builds {
            round.activate_next_layout();
        }
        let layout_request = round.request_layout();
        round.describe_copies();
        let request = RequestedState::from_map(&round.map);
        let is_change_complete =
            !round.has_pending_work || self.completed_request.as_ref() == Some(&request);
        self.completed_request = is_change_complete.then_some(request);
        if round.map != *map {
            round.set_activity(|| "changing the shard map".into());
        }
        Decision {
            map: round.map,
            layout_request,
            activity: round.activity,
            is_change_complete,
        }
    }
}

impl Round<'_> {
    /// Keeps the first activity of the round.
    fn set_activity(&mut self, describe: impl FnOnce() -> String) {
        self.has_pending_work = true;
        self.activity.get_or_insert_with(describe);
    }

    fn describe_copies(&mut self) {
        let live_nodes = self.map.nodes.iter().filter(|node| !node.is_down);
        let (mut building_count, mut outgoing_count) = (0, 0);
        for copy in live_nodes.flat_map(|node| &node.copies) {
            building_count += usize::from(copy.state == CopyState::Building);
            outgoing_count += usize::from(copy.is_outgoing);
        }
        if building_count > 0 {
            self.set_activity(|| format!("building {building_count} copies"));
        } else if outgoing_count > 0 {
            self.set_activity(|| format!("removing {outgoing_count} copies"));
        } else if self.map.next.is_some() || self.map.retired.is_some() {
            self.set_activity(|| "switching to the new layout".into());
        }
    }
}
