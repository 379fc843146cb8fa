//! Passes a copy's recent change stream on to other copies of its shard, so that a log node feeds
//! only a few of them. It forwards each response as it arrives, so a level of the tree adds one hop.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tidegate_core::{Error, ErrorCode, Result};
use tidegate_proto::{PullChangesRequest, PullChangesResponse};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::publisher::MAX_PULL_WAIT;
use crate::{CopyState, IndexNode, ShardCopy, ShardKey, ShardMap};

/// This many copies of a shard in each replica pull from a log node.
const ROOT_COUNT: usize = 4;
/// Three levels then hold 52 copies.
const CHILDREN_PER_COPY: usize = 3;
const MAX_AGE: Duration = Duration::from_secs(1);
const MAX_BYTES: usize = 16 << 20;

impl ShardMap {
    /// Returns the node from which `node_id` pulls the changes of `key`, or `None` for a log node.
    /// The serving copies of a replica form trees, in the order of the map. Each copy that is being built
    /// starts from another serving one, unless the trees lack a root.
    pub fn find_relay(&self, node_id: &str, key: ShardKey) -> Option<&IndexNode> {
        let replica = self.find_node(node_id)?.replica;
        let list_siblings = |state| {
            let is_match = move |copy: &ShardCopy| copy.key == key && copy.state == state;
            self.nodes.iter().filter(move |node| {
                node.replica == replica && !node.is_down && node.copies.iter().any(is_match)
            })
        };
        let find_position = |state| list_siblings(state).position(|node| node.id == node_id);
        let serving = Vec::from_iter(list_siblings(CopyState::Serving));
        if let Some(position) = find_position(CopyState::Serving) {
            return Some(serving[position.checked_sub(ROOT_COUNT)? / CHILDREN_PER_COPY]);
        }
        // The last copies have no children.
        let turn = (serving.len() + find_position(CopyState::Building)?)
            .checked_sub(ROOT_COUNT.max(serving.len()))?;
        serving.into_iter().rev().cycle().nth(turn)
    }
}

struct Received {
    after_timestamp: u64,
    response: PullChangesResponse,
    size_bytes: usize,
    time: Instant,
}

#[derive(Default)]
pub(super) struct Relay {
    /// Consecutive responses of one history, oldest first.
    queue: watch::Sender<VecDeque<Received>>,
    pulled_at: Mutex<Option<Instant>>,
}

impl Relay {
    /// Returns whether another copy has pulled recently.
    pub fn has_children(&self) -> bool {
        self.pulled_at
            .lock()
            .is_some_and(|time| time.elapsed() < MAX_AGE)
    }

    /// Keeps `response`, which holds the changes after `after_timestamp`.
    pub fn record_response(&self, after_timestamp: u64, response: &PullChangesResponse) {
        self.queue.send_modify(|queue| {
            let is_continuation =
                queue.back().is_some_and(|Received { response: last, .. }| {
                    (last.timestamp, last.epoch, last.has_sketches)
                        == (after_timestamp, response.epoch, response.has_sketches)
                });
            if !is_continuation || response.snapshot.is_some() {
                queue.clear();
            }
            let mut total_bytes: usize = queue.iter().map(|item| item.size_bytes).sum();
            while let Some(oldest) = queue
                .pop_front_if(|oldest| total_bytes > MAX_BYTES || oldest.time.elapsed() > MAX_AGE)
            {
                total_bytes -= oldest.size_bytes;
            }
            let buffers = response
                .changes
                .iter()
                .chain(&response.sketches)
                .chain(&response.overlap_changes);
            queue.extend(response.snapshot.is_none().then(|| Received {
                after_timestamp,
                response: response.clone(),
                size_bytes: buffers.map(|bytes| bytes.len()).sum(),
                time: Instant::now(),
            }));
        });
    }

    /// Answers `request`. If there is nothing new, it waits for this copy's next pull.
    pub async fn pull_changes(&self, request: PullChangesRequest) -> Result<PullChangesResponse> {
        *self.pulled_at.lock() = Some(Instant::now());
        let (mut receiver, deadline) = (self.queue.subscribe(), Instant::now() + 2 * MAX_PULL_WAIT);
        let mut min_timestamp = request.after_timestamp.saturating_add(1);
        loop {
            if let Some(response) =
                read_changes(&receiver.borrow_and_update(), request, min_timestamp)?
            {
                return Ok(response);
            }
            if timeout_at(deadline, receiver.changed()).await.is_err() {
                return Err(build_refusal(request));
            }
            min_timestamp = request.after_timestamp;
        }
    }
}

/// Returns `None` if `queue` ends before `min_timestamp`.
fn read_changes(
    queue: &VecDeque<Received>,
    request: PullChangesRequest,
    min_timestamp: u64,
) -> Result<Option<PullChangesResponse>> {
    let after = request.after_timestamp;
    let can_serve = queue.front().is_some_and(|first| {
        let response = &first.response;
        first.after_timestamp.max(request.snapshot_timestamp) <= after
            && (response.cluster_id, response.epoch, 0)
                == (request.cluster_id, request.epoch, request.cursor)
            && (response.has_sketches || !request.needs_sketches)
    });
    // Only a log node can decide whether another interval belongs to the same log.
    let has_interval = queue.iter().any(|Received { response, .. }| {
        (response.term, response.membership_version) == (request.term, request.membership_version)
    });
    let newest = queue
        .back()
        .filter(|_| can_serve && has_interval)
        .filter(|item| item.response.membership_version >= request.min_membership_version)
        .ok_or_else(|| build_refusal(request))?;
    if newest.response.timestamp < min_timestamp {
        return Ok(None);
    }
    let copy_response = |item: &Received| {
        let mut response = item.response.clone();
        response.relay_depth += 1;
        response.has_sketches = request.needs_sketches;
        response.sketches.retain(|_| request.needs_sketches);
        response
    };
    let earlier = queue
        .range(..queue.len() - 1)
        .filter(|item| item.response.timestamp > after);
    Ok(Some(PullChangesResponse {
        earlier: Vec::from_iter(earlier.map(|item| PullChangesResponse {
            has_more: true,
            ..copy_response(item)
        })),
        ..copy_response(newest)
    }))
}

pub(super) fn build_refusal(request: PullChangesRequest) -> Error {
    let message = format!(
        "the copy cannot relay the changes after {}",
        request.after_timestamp
    );
    Error::new(ErrorCode::NotReady, message)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn record(relay: &Relay, after_timestamp: u64, timestamp: u64, epoch: u32) {
        relay.record_response(
            after_timestamp,
            &PullChangesResponse {
                timestamp,
                epoch,
                ..Default::default()
            },
        );
    }

    async fn pull_timestamps(relay: &Relay, after_timestamp: u64) -> Option<Vec<u64>> {
        let request = PullChangesRequest {
            after_timestamp,
            ..Default::default()
        };
        let response = relay.pull_changes(request).await.ok()?;
        Some(
            response
                .earlier
                .iter()
                .chain([&response])
                .map(|part| part.timestamp)
                .collect(),
        )
    }

    /// Returns the relay of each of 42 copies, of which the first `serving_count` serve.
    fn list_relays(serving_count: usize) -> Vec<Option<usize>> {
        let key = ShardKey {
            layout: 1,
            shard: 0,
        };
        let create_node = |index: usize| IndexNode {
            id: format!("{index:02}"),
            copies: vec![ShardCopy {
                key,
                state: if index < serving_count {
                    CopyState::Serving
                } else {
                    CopyState::Building
                },
                is_outgoing: false,
            }],
            ..IndexNode::default()
        };
        let map = ShardMap {
            nodes: (0..42).map(create_node).collect(),
            ..ShardMap::default()
        };
        let relays = map.nodes.iter().map(|node| map.find_relay(&node.id, key));
        relays.map(|relay| relay?.id.parse().ok()).collect()
    }

    #[test]
    fn serving_copies_form_three_levels_and_new_ones_start_from_different_leaves() {
        let relays = list_relays(42);
        let count_levels =
            |index| std::iter::successors(Some(index), |&index| relays[index]).count();
        assert_eq!((0..42).map(count_levels).max(), Some(3));
        assert_eq!(list_relays(0), [None; 42]);
        assert_eq!(
            list_relays(2)[2..7],
            [None, None, Some(1), Some(0), Some(1)]
        );
        assert_eq!(list_relays(39)[39..], [Some(38), Some(37), Some(36)]);
    }

    #[test]
    fn relays_nothing_between_a_fork_and_its_cluster() {
        let relay = Relay::default();
        let response = PullChangesResponse {
            timestamp: 20,
            term: 3,
            membership_version: 5,
            ..Default::default()
        };
        relay.record_response(10, &response);
        for (term, membership_version, min_membership_version, expected) in [
            (3, 5, 5, true),
            (900, 5, 5, false),
            (3, 1, 5, false),
            (3, 5, 9, false),
        ] {
            let request = PullChangesRequest {
                after_timestamp: 15,
                term,
                membership_version,
                min_membership_version,
                ..Default::default()
            };
            let result = read_changes(&relay.queue.borrow(), request, 16);
            assert_eq!(result.is_ok(), expected, "{request:?}");
        }
    }

    #[tokio::test]
    async fn relays_only_a_gapless_stream_of_the_requested_epoch() {
        let relay = Relay::default();
        for timestamp in [20, 30, 40] {
            record(&relay, timestamp - 10, timestamp, 0);
        }
        assert_eq!(pull_timestamps(&relay, 9).await, None);
        assert_eq!(pull_timestamps(&relay, 25).await, Some(vec![30, 40]));
        let mut waiting = pull_timestamps(&relay, 45).boxed();
        assert_eq!((&mut waiting).now_or_never(), None);
        record(&relay, 40, 50, 0);
        assert_eq!(waiting.await, Some(vec![50]));
        record(&relay, 60, 70, 0);
        assert_eq!(pull_timestamps(&relay, 50).await, None);
        record(&relay, 70, 80, 1);
        assert_eq!(pull_timestamps(&relay, 70).await, None);
    }
}
