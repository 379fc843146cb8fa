//! The leader's choice of the links that bring each entry to each follower.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::fragment::{Fragment, Layout, StripedAppend};
use super::pull::RelayedAppend;
use crate::config::ReplicaId;
use crate::context::Context;
use crate::raft_types::{AppendRequest, Entry, LogId, get_batch, get_batch_mut};
use crate::transport::{Lane, Request};

/// Smaller entries travel inside their appends: the extra messages would cost more than the copies.
const MIN_STRIPED_BYTES: usize = 64 << 10;
const MAX_FRAGMENT_BYTES: usize = 128 << 10;
/// Fragments also go to the followers whose appends are at most this many entries behind.
const MAX_RECIPIENT_ENTRY_LAG: u64 = 8;
/// A follower pulls from other zones only if it is this many entries behind them.
const MIN_CATCH_UP_ENTRY_LAG: u64 = 32;
/// A follower that is behind gets one relay for each such rate of what it has to receive: the log's
/// growth, and its backlog within [`CATCH_UP_TIME`].
const PULL_BYTES_PER_SECOND: f64 = 15e6;
const CATCH_UP_TIME: Duration = Duration::from_secs(5);
/// A follower that has owed a response for this long is no relay.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(100);
/// How long a relay is avoided after it has failed a follower.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Follower {
    /// As of its last append.
    is_standby: bool,
    /// Whether its stream of appends is open and has had a match.
    is_streaming: bool,
    /// The index after the last entry that was sent to it.
    sent_index: u64,
    /// The index after the last entry that it has acknowledged.
    acknowledged_index: u64,
    /// Since when it has owed a response and given none.
    unanswered_since: Option<Instant>,
    /// The entries whose fragments were pushed to it ahead of their appends.
    pushed_layouts: BTreeMap<LogId, Layout>,
    /// The relays that have failed it, and when.
    failed_relays: BTreeMap<ReplicaId, Instant>,
    pull_failed_at: Option<Instant>,
    /// Rotates the relays from which it pulls.
    pull_count: usize,
}

impl Follower {
    fn is_responsive(&self) -> bool {
        self.is_streaming
            && self
                .unanswered_since
                .is_none_or(|time| time.elapsed() < RESPONSE_TIMEOUT)
    }

    /// A follower that several relays have failed is more likely at fault itself, and blames none.
    fn find_blamed_relay(&self) -> Option<ReplicaId> {
        let mut failures = self
            .failed_relays
            .iter()
            .filter(|(_, time)| time.elapsed() < AVOIDANCE_PERIOD);
        let (&relay, _) = failures.next()?;
        failures.next().is_none().then_some(relay)
    }
}

#[derive(Default)]
struct State {
    followers: BTreeMap<ReplicaId, Follower>,
}

#[derive(Default)]
pub(crate) struct ReplicationRouter {
    state: Mutex<State>,
}

impl ReplicationRouter {
    pub(crate) fn record_match(&self, replica: ReplicaId, matched: Option<LogId>, is_idle: bool) {
        let mut state = self.state.lock();
        let follower = state.get_follower(replica);
        follower.is_streaming = true;
        follower.acknowledged_index = matched.next_index();
        follower.unanswered_since = (!is_idle).then(Instant::now);
    }

    pub(crate) fn record_stream_end(&self, replica: ReplicaId) {
        let mut state = self.state.lock();
        let follower = state.get_follower(replica);
        follower.is_streaming = false;
        follower.pushed_layouts.clear();
    }

    pub(crate) fn record_failed_pull(&self, replica: ReplicaId) {
        self.state.lock().get_follower(replica).pull_failed_at = Some(Instant::now());
    }

    pub(super) fn record_late_fragment(&self, replica: ReplicaId, relay: ReplicaId) {
        self.state
            .lock()
            .get_follower(replica)
            .failed_relays
            .insert(relay, Instant::now());
    }

    /// Returns the message that brings `request`, with `entry_bytes` of entries, to `target`, and
    /// pushes the fragments that it refers to.
    pub(crate) fn route_append(
        &self,
        context: &Context,
        target: ReplicaId,
        mut request: AppendRequest,
        entry_bytes: usize,
    ) -> Request {
        let is_standby = context.view.borrow().is_standby(target);
        let mut state = self.state.lock();
        let first_index = request.prev_log_id.next_index();
        let follower = state.get_follower(target);
        follower.is_standby = is_standby;
        follower.sent_index = first_index + request.entries.len() as u64;
        follower.unanswered_since.get_or_insert_with(Instant::now);
        // An extended interval doubles the entries' size, but not the load on the leader's link.
        let min_striped_bytes = MIN_STRIPED_BYTES << u8::from(context.pacer.is_extended());
        if entry_bytes < min_striped_bytes || !follower.is_streaming {
            return Request::Append(request);
        }
        let neighbors = state.list_neighbors(context, target);
        let newest_index = state.followers.values().map(|other| other.sent_index).max();
        let lag_bytes = (newest_index.unwrap_or(0) - first_index) as usize * entry_bytes
            / request.entries.len();
        let link_count = count_pull_links(context.pacer.get_bytes_per_second(), lag_bytes);
        if let Some(relay) = state.select_pull_relay(target, &neighbors, link_count)
            && let Some(last_entry) = std::mem::take(&mut request.entries).pop()
        {
            let last_log_id = last_entry.log_id;
            return Request::RelayedAppend(RelayedAppend {
                request,
                last_log_id,
                relay,
            });
        }
        let stripe_entry = |entry: &mut Entry| {
            let layout = state
                .get_follower(target)
                .pushed_layouts
                .remove(&entry.log_id)
                .or_else(|| {
                    state.push_fragments(context, target, &neighbors, first_index, entry)
                })?;
            get_batch_mut(entry)?.bytes = Bytes::new();
            Some(layout)
        };
        let layouts = Vec::from_iter(request.entries.iter_mut().map(stripe_entry));
        match layouts.iter().any(Option::is_some) {
            true => Request::StripedAppend(StripedAppend { request, layouts }),
            false => Request::Append(request),
        }
    }
}

impl State {
    fn get_follower(&mut self, replica: ReplicaId) -> &mut Follower {
        self.followers.entry(replica).or_default()
    }

    /// Returns the other streaming followers with the zone and the role of `target`. A voter that got
    /// its fragments through a standby would let that delay commits.
    fn list_neighbors(&self, context: &Context, target: ReplicaId) -> Vec<ReplicaId> {
        let view = context.view.borrow();
        let get_zone = |replica| view.get_member(replica).map(|member| &member.zone);
        let neighbors = self.followers.iter().filter(|&(&replica, follower)| {
            context.config.is_zone_relay_enabled
                && follower.is_streaming
                && replica != target
                && get_zone(replica) == get_zone(target)
                && follower.is_standby == self.followers[&target].is_standby
        });
        neighbors.map(|(&replica, _)| replica).collect()
    }

    /// Returns a neighbor that has acknowledged all that is being sent to `target`. If the whole zone
    /// is far behind, one follower pulls from other zones and the rest from it, which spares the leader.
    /// Other zones also make up for too few neighbors, or a follower could stay behind for good.
    fn select_pull_relay(
        &mut self,
        target: ReplicaId,
        neighbors: &[ReplicaId],
        link_count: usize,
    ) -> Option<ReplicaId> {
        let follower = &self.followers[&target];
        let end_index = follower.sent_index;
        let list_relays = |is_any_zone: bool, has_entries: &dyn Fn(&Follower) -> bool| {
            let relays = self.followers.iter().filter(|(replica, relay)| {
                (is_any_zone || neighbors.contains(replica))
                    && (follower.is_standby || !relay.is_standby)
                    && relay.is_responsive()
                    && has_entries(relay)
            });
            Vec::from_iter(relays.map(|(&replica, _)| replica))
        };
        let mut relays = list_relays(false, &|relay| relay.acknowledged_index >= end_index);
        let mut others = list_relays(true, &|relay| {
            relay.acknowledged_index >= end_index + MIN_CATCH_UP_ENTRY_LAG
        });
        if relays.is_empty() && !others.is_empty() {
            relays = list_relays(false, &|relay| relay.sent_index >= end_index);
        }
        others.retain(|replica| !relays.contains(replica));
        let missing_count = link_count.saturating_sub(relays.len()).min(others.len());
        relays.extend(
            others
                .iter()
                .cycle()
                .skip(target as usize % (others.len() + 1))
                .take(missing_count),
        );
        if relays.is_empty()
            || follower
                .pushed_layouts
                .keys()
                .any(|log_id| log_id.index < follower.sent_index)
            || follower
                .pull_failed_at
                .is_some_and(|time| time.elapsed() < AVOIDANCE_PERIOD)
        {
            return None;
        }
        let follower = self.get_follower(target);
        follower.pull_count += 1;
        Some(relays[follower.pull_count % relays.len()])
    }

    /// Pushes `entry` to `target`, whose append starts at `first_index`, and to the neighbors that
    /// will need it soon.
    fn push_fragments(
        &mut self,
        context: &Context,
        target: ReplicaId,
        neighbors: &[ReplicaId],
        first_index: u64,
        entry: &Entry,
    ) -> Option<Layout> {
        let log_id = entry.log_id;
        let bytes =
            Some(&get_batch(entry)?.bytes).filter(|bytes| bytes.len() >= MIN_STRIPED_BYTES)?;
        let find_connection =
            |replica| Some((replica, context.find_connection(replica, Lane::Fragments)?));
        let mut connections = BTreeMap::from([find_connection(target)?]);
        let sent_indexes = first_index.saturating_sub(MAX_RECIPIENT_ENTRY_LAG)..=log_id.index;
        let needs_entry = |replica: &ReplicaId| {
            let neighbor = &self.followers[replica];
            sent_indexes.contains(&neighbor.sent_index)
                && !neighbor.pushed_layouts.contains_key(&log_id)
        };
        connections.extend(
            neighbors
                .iter()
                .copied()
                .filter(needs_entry)
                .filter_map(find_connection),
        );
        let recipients = Vec::from_iter(connections.keys().copied());
        let layout = plan_layout(log_id.index, bytes.len(), &self.select_relays(&recipients));
        for (relay, range) in layout.iter_fragments() {
            connections[&relay].send(Request::Fragment(Fragment {
                log_id,
                offset: range.start,
                recipients: recipients
                    .iter()
                    .copied()
                    .filter(|&replica| replica != relay)
                    .collect(),
                bytes: bytes.slice(range),
            }));
        }
        for replica in recipients.into_iter().filter(|&replica| replica != target) {
            self.get_follower(replica)
                .pushed_layouts
                .insert(log_id, layout.clone());
        }
        Some(layout)
    }

    /// Returns the responsive `recipients` except the most blamed one, or all if none would remain.
    fn select_relays(&self, recipients: &[ReplicaId]) -> Vec<ReplicaId> {
        let mut relays = recipients.to_vec();
        relays.retain(|replica| self.followers[replica].is_responsive());
        let blamed = Vec::from_iter(
            relays
                .iter()
                .filter_map(|replica| self.followers[replica].find_blamed_relay()),
        );
        let count_blames =
            |relay: &&ReplicaId| blamed.iter().filter(|other| other == relay).count();
        let most_blamed = blamed.iter().max_by_key(count_blames);
        relays.retain(|relay| Some(relay) != most_blamed);
        if relays.is_empty() {
            recipients.to_vec()
        } else {
            relays
        }
    }
}

fn count_pull_links(log_bytes_per_second: f64, lag_bytes: usize) -> usize {
    let bytes_per_second = log_bytes_per_second + lag_bytes as f64 / CATCH_UP_TIME.as_secs_f64();
    (bytes_per_second / PULL_BYTES_PER_SECOND).ceil() as usize
}

/// Divides an entry evenly among as many of `relays` as its size justifies, starting with another
/// one for each `entry_index`.
fn plan_layout(entry_index: u64, size_bytes: usize, relays: &[ReplicaId]) -> Layout {
    let relay_count = (size_bytes / MIN_STRIPED_BYTES).min(relays.len());
    let fragment_count = size_bytes
        .div_ceil(MAX_FRAGMENT_BYTES)
        .next_multiple_of(relay_count);
    let get_relay = |index| relays[(entry_index as usize + index % relay_count) % relays.len()];
    Layout {
        size_bytes,
        relays: (0..fragment_count).map(get_relay).collect(),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_voter_pulls_from_no_standby() {
        let mut state = State::default();
        for (replica, index, is_standby) in [(0, 10, false), (1, 100, true), (2, 10, true)] {
            *state.get_follower(replica) = Follower {
                is_standby,
                is_streaming: true,
                sent_index: index + 1,
                acknowledged_index: index,
                ..Follower::default()
            };
        }
        assert_eq!(state.select_pull_relay(0, &[], 1), None);
        assert_eq!(state.select_pull_relay(2, &[1], 1), Some(1));
    }

    /// Of the zone of followers 0 to 3, only 3 is current.
    #[test]
    fn a_follower_pulls_from_other_zones_only_if_its_own_has_too_few_links() {
        let mut state = State::default();
        for replica in 0..11 {
            let index = if replica < 3 { 10 } else { 100 };
            *state.get_follower(replica) = Follower {
                is_streaming: true,
                sent_index: index + 1,
                acknowledged_index: index,
                ..Follower::default()
            };
        }
        for (log_bytes_per_second, expected_count) in [(8e6, 1), (70e6, 5)] {
            let link_count = count_pull_links(log_bytes_per_second, 10 << 20);
            let relays = (0..20).flat_map(|_| state.select_pull_relay(0, &[1, 2, 3], link_count));
            let relays = BTreeSet::from_iter(relays);
            assert!(
                relays.contains(&3) && relays.len() == expected_count,
                "{relays:?}"
            );
        }
    }
}
