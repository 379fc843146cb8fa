//! The client's view of the cluster: members, their connections and their reported state.
//!
//! Requests drive all updates, so an idle client sends nothing.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use smallvec::SmallVec;
use tidegate_core::retry::{RetryPolicy, TargetLatency};
use tidegate_core::{Result, Timestamp};
use tidegate_proto::MemberStatus;

use crate::router::{Report, Router};
use crate::subset::SearchShare;
use crate::write_admission::WriteAdmission;
use crate::{ClientOptions, ClientStatistics, Connection, NodeHealth, Route};

const ROUTER_UPDATE_INTERVAL: Duration = Duration::from_millis(1);
/// A node without traffic is pinged at an interval in this range: as often as possible while
/// pings remain a small fraction of the requests.
const PING_INTERVALS: (Duration, Duration) = (Duration::from_millis(20), Duration::from_secs(1));
const REQUESTS_PER_PING: u64 = 8;

/// The longest time in which connections open and pings are answered after an idle period.
const MAX_RESUMPTION_TIME: Duration = Duration::from_millis(300);

/// Determines which nodes suit a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RequestKind {
    /// A read that must cover the timestamp.
    Read(Timestamp),
    /// Such a read, which a copy of the shard can probably answer alone.
    ShardSearch(Timestamp, u32),
    /// A read that a node forwards. Only eligible nodes with credit may receive it.
    ForwardedRead(Timestamp),
    Write,
}

/// A node to which requests can be sent.
pub(crate) struct Node {
    pub connection: Connection,
    pub reads_in_flight: AtomicU32,
    /// When it last answered a read.
    newest_answered_at: Mutex<Option<Instant>>,
    latency: TargetLatency,
}

impl Node {
    /// Records that it has answered a read at `now`.
    pub fn record_answer(&self, now: Instant) {
        *self.newest_answered_at.lock() = Some(now);
    }

    /// Returns whether the node has answered a read after `time`.
    pub fn has_answered_after(&self, time: Instant) -> bool {
        *self.newest_answered_at.lock() > Some(time)
    }
}

impl AsRef<TargetLatency> for Node {
    fn as_ref(&self) -> &TargetLatency {
        &self.latency
    }
}

struct Member {
    node: Arc<Node>,
    /// Empty until the node or another member has reported it.
    node_id: String,
    zone: String,
    /// Whether the application named the URL. Such a member is never removed.
    is_seed: bool,
    /// Whether the last list of members had the node.
    is_listed: bool,
    forward_credit: u32,
    /// The shards whose searches it receives.
    shards: Vec<u32>,
    pinged_at: Instant,
    request_count_at_ping: u64,
}

/// The nodes that a request has already been sent to.
pub(crate) type NodeList = SmallVec<[Arc<Node>; 2]>;

pub(crate) struct Cluster {
    options: ClientOptions,
    members: Vec<Member>,
    /// The length of the last list of members, of which the client may use only some.
    listed_count: usize,
    router: Router,
    router_updated_at: Option<Instant>,
    rng: SmallRng,
    pub retry_policy: RetryPolicy,
    pub write_admission: WriteAdmission,
    pub statistics: ClientStatistics,
    pub next_discovery_time: Instant,
    /// The newest layout that a member has reported.
    pub newest_layout: u64,
    pub blocked_node_ids: Vec<String>,
    used_at: Instant,
    resumed_at: Instant,
}

impl Cluster {
    pub fn new(seed_urls: &[String], options: ClientOptions, now: Instant) -> Result<Self> {
        let mut cluster = Self {
            options,
            members: Vec::new(),
            listed_count: 0,
            router: Router::new(std::iter::empty(), now),
            router_updated_at: None,
            rng: SmallRng::from_rng(&mut rand::rng()),
            retry_policy: RetryPolicy::new(now),
            write_admission: WriteAdmission::new(now),
            statistics: ClientStatistics::default(),
            next_discovery_time: now,
            newest_layout: 0,
            blocked_node_ids: Vec::new(),
            used_at: now,
            resumed_at: now,
        };
        for url in seed_urls {
            cluster.add_member(url, true, now)?;
        }
        cluster.reset_router(now);
        Ok(cluster)
    }

    fn add_member(&mut self, url: &str, is_seed: bool, now: Instant) -> Result<&mut Member> {
        let connection = Connection::new(url.trim_end_matches('/'), &self.options.connection)?;
        connection.send_ping();
        Ok(self.members.push_mut(Member {
            node: Arc::new(Node {
                connection,
                reads_in_flight: AtomicU32::new(0),
                newest_answered_at: Mutex::default(),
                latency: TargetLatency::default(),
            }),
            node_id: String::new(),
            zone: String::new(),
            is_seed,
            is_listed: false,
            forward_credit: 0,
            shards: Vec::new(),
            pinged_at: now,
            request_count_at_ping: 0,
        }))
    }

    fn reset_router(&mut self, now: Instant) {
        let own_zone = self.options.zone.as_ref();
        let is_local = self
            .members
            .iter()
            .map(|member| Some(&member.zone) == own_zone);
        self.router = Router::new(is_local, now);
        self.router_updated_at = None;
    }

    /// Adds and removes members so that they match `statuses`. A connected seed takes precedence over
    /// the advertised URL of the same node, which the client may be unable to reach.
    ///
    /// A list that is not `is_current` removes no member.
    pub fn set_members(&mut self, statuses: &[MemberStatus], is_current: bool, now: Instant) {
        self.update_router(now);
        let describe_members = |members: &[Member]| -> Vec<_> {
            let describe = |member: &Member| {
                (
                    member.node.connection.get_url().to_owned(),
                    member.zone.clone(),
                )
            };
            members.iter().map(describe).collect()
        };
        let previous = describe_members(&self.members);
        for member in &mut self.members {
            member.is_listed &= !is_current;
            if self.options.discover_members && member.node.connection.get_health().report.is_none()
            {
                // The node may have moved to another URL.
                member.node_id.clear();
            }
        }
        let seeds = self
            .members
            .iter()
            .filter(|member| member.is_seed && !member.node_id.is_empty());
        let seed_ids: Vec<_> = seeds.map(|member| member.node_id.clone()).collect();
        self.members.retain(|member| {
            let url = member.node.connection.get_url();
            let is_listed = !is_current || statuses.iter().any(|status| status.url == url);
            member.is_seed || (is_listed && !seed_ids.contains(&member.node_id))
        });
        for status in statuses {
            let position = self.members.iter().position(|member| {
                member.node_id == status.node_id || member.node.connection.get_url() == status.url
            });
            let member = match position {
                Some(position) => Some(&mut self.members[position]),
                // A member whose advertised URL is unusable is skipped; the others serve.
                None if self.options.discover_members => {
                    self.add_member(&status.url, false, now).ok()
                }
                None => None,
            };
            if let Some(member) = member {
                member.node_id.clone_from(&status.node_id);
                member.zone.clone_from(&status.zone);
                member.is_listed = true;
            }
        }
        let listed = self.members.iter().filter(|member| member.is_listed);
        let previous_count = if is_current { 0 } else { self.listed_count };
        self.listed_count = statuses.len().max(listed.count()).max(previous_count);
        if describe_members(&self.members) != previous {
            self.reset_router(now);
        }
    }

    /// Like [`Self::set_members`], with the searches that each node receives.
    pub fn set_index_nodes(&mut self, nodes: Vec<(MemberStatus, SearchShare)>, now: Instant) {
        let (statuses, shares): (Vec<_>, Vec<_>) = nodes.into_iter().unzip();
        self.set_members(&statuses, true, now);
        for (status, share) in statuses.iter().zip(shares) {
            let mut members = self.members.iter();
            if let Some(index) = members.position(|member| member.node_id == status.node_id) {
                self.members[index].shards = share.shards;
                self.router.set_weight(index, share.weight);
            }
        }
    }

    pub fn get_nodes(&self) -> Vec<Arc<Node>> {
        let nodes = self.members.iter().map(|member| Arc::clone(&member.node));
        nodes.collect()
    }

    /// Returns the nodes to which no hedge is sent.
    pub fn iter_slow_nodes(&self, now: Instant) -> impl Iterator<Item = &Arc<Node>> {
        let nodes = self.members.iter().map(|member| &member.node);
        nodes.filter(move |node| node.latency.is_slow(now))
    }

    /// Returns the id and connection of each member whose id is known.
    pub fn list_members(&self) -> Vec<(String, Connection)> {
        self.members
            .iter()
            .filter(|member| !member.node_id.is_empty())
            .map(|member| (member.node_id.clone(), member.node.connection.clone()))
            .collect()
    }

    /// Makes the next selection read the connections' health, for example after a failure.
    pub fn invalidate_router(&mut self) {
        self.router_updated_at = None;
    }

    fn update_router_if_old(&mut self, now: Instant) {
        if self
            .router_updated_at
            .is_none_or(|time| now - time >= ROUTER_UPDATE_INTERVAL)
        {
            self.update_router(now);
        }
    }

    /// Returns the cluster that has replaced this one, as after a restore: it answers at a seed and
    /// at the URL of every member. A member that is silent may only be cut off.
    fn find_successor_cluster(&self) -> Option<u64> {
        let get_cluster_id = |member: &Member| member.node.connection.get_foreign_cluster_id();
        let mut seeds = self.members.iter().filter(|member| member.is_seed);
        let cluster_id = seeds.clone().find_map(get_cluster_id)?;
        let is_replaced = |member: &&Member| get_cluster_id(member) == Some(cluster_id);
        let is_ready = |member: &Member| {
            member
                .node
                .connection
                .get_health()
                .report
                .is_some_and(|(state, _)| state.is_ready)
        };
        let listed = self.members.iter().filter(|member| member.is_listed);
        let are_all_replaced = match self.listed_count {
            0 => seeds.clone().all(|seed| is_replaced(&seed)),
            count => listed.filter(is_replaced).count() == count,
        };
        (are_all_replaced && !seeds.any(is_ready)).then_some(cluster_id)
    }

    fn update_router(&mut self, now: Instant) {
        self.router_updated_at = Some(now);
        if let Some(binding) = &self.options.connection.cluster
            && let Some(cluster_id) = self.find_successor_cluster()
        {
            binding.replace_cluster(cluster_id);
        }
        if now - self.used_at >= PING_INTERVALS.1 {
            self.resumed_at = now;
        }
        self.used_at = now;
        let request_count = self.statistics.requests;
        let requests_per_ping = REQUESTS_PER_PING * self.members.len() as u64;
        let is_leader_silent = self.router.is_leader_silent();
        let mut healths = SmallVec::<[NodeHealth; 16]>::new();
        for member in &mut self.members {
            if self.blocked_node_ids.contains(&member.node_id) {
                healths.push(NodeHealth::default());
                continue;
            }
            let health = member.node.connection.get_health();
            let mut contacted_at = member.pinged_at;
            if let Some((state, received_at)) = &health.report {
                member.node_id.clone_from(&state.node_id);
                member.forward_credit = state.forward_credit;
                contacted_at = contacted_at.max(*received_at);
            }
            let is_busy = request_count - member.request_count_at_ping >= requests_per_ping;
            let (short, long) = PING_INTERVALS;
            // A slow request leaves a frame unanswered too. A ping tells it from a paused node.
            let is_suspect = health
                .unanswered_since
                .is_some_and(|time| time > member.pinged_at);
            let is_urgent = is_busy || is_suspect || is_leader_silent;
            // Only a ping that follows a pause can correct the round trip.
            let short = short.max(health.round_trip);
            if now - contacted_at >= if is_urgent { short } else { long } {
                member.node.connection.send_ping();
                member.pinged_at = now;
                member.request_count_at_ping = request_count;
            }
            healths.push(health);
        }
        let states = healths.iter().filter_map(|health| health.report.as_ref());
        self.newest_layout = states.fold(0, |layout, (state, _)| layout.max(state.active_layout));
        let members = &self.members;
        let reports = members.iter().zip(&healths).map(|(member, health)| {
            let (state, received_at) = health.report.as_ref()?;
            let reads_in_flight = member.node.reads_in_flight.load(Ordering::Relaxed);
            Some(Report {
                received_at: *received_at,
                silence: health
                    .unanswered_since
                    .map_or(Duration::ZERO, |time| now - time),
                round_trip: health.round_trip,
                is_ready: state.is_ready,
                watermark: Timestamp(state.watermark),
                reads_per_second: state.reads_per_second,
                cluster_writes_per_second: state.cluster_writes_per_second,
                pending_reads: state.pending_reads,
                queue_length: state.pending_reads.max(reads_in_flight),
                leader: state
                    .leader_id
                    .as_ref()
                    .and_then(|id| members.iter().position(|member| member.node_id == *id)),
            })
        });
        self.router.update(reports, now);
        for (index, member) in members.iter().enumerate() {
            self.router
                .record_cost_bytes(index, member.node.connection.take_cost_bytes());
        }
        self.router.is_leader_overloaded = self.write_admission.is_leader_overloaded(now);
    }

    /// Returns the id of the leader, if one is known and reachable.
    pub fn get_leader_id(&mut self, now: Instant) -> Option<String> {
        self.update_router_if_old(now);
        Some(self.members[self.router.get_leader()?].node_id.clone())
    }

    fn find_member_index(&self, node: &Arc<Node>) -> Option<usize> {
        self.members
            .iter()
            .position(|member| Arc::ptr_eq(&member.node, node))
    }

    /// Returns whether `node` is ready and answers.
    pub fn is_serving(&self, node: &Arc<Node>) -> bool {
        self.find_member_index(node)
            .is_some_and(|index| self.router.is_serving(index))
    }

    /// Returns whether `node` has answered recently enough to get writes.
    pub fn is_reachable(&self, node: &Arc<Node>) -> bool {
        self.find_member_index(node)
            .is_some_and(|index| self.router.is_reachable(index))
    }

    /// Returns whether `node` is the leader and is reachable.
    pub fn is_leader(&self, node: &Arc<Node>) -> bool {
        self.find_member_index(node)
            .is_some_and(|index| self.router.get_leader() == Some(index))
    }

    /// Returns whether a node that `route` names or does not avoid is reachable.
    fn has_reachable_node(&mut self, route: &Route, now: Instant) -> bool {
        self.update_router_if_old(now);
        self.members.iter().enumerate().any(|(index, member)| {
            route.permits(&member.node_id) && self.router.is_reachable(index)
        })
    }

    /// Returns whether such a node is also ready. A node that `route` names need not be.
    pub fn has_ready_node(&mut self, route: &Route, now: Instant) -> bool {
        if matches!(route, Route::Only(_)) {
            return self.has_reachable_node(route, now);
        }
        self.update_router_if_old(now);
        self.members
            .iter()
            .enumerate()
            .any(|(index, member)| route.permits(&member.node_id) && self.router.is_ready(index))
    }

    /// Selects a node that `route` permits and that is not in `excluded`.
    pub fn select_node(
        &mut self,
        kind: RequestKind,
        route: &Route,
        excluded: &[Arc<Node>],
        now: Instant,
    ) -> Option<Arc<Node>> {
        self.update_router_if_old(now);
        let route = match route {
            Route::Avoid(_) if !self.has_reachable_node(route, now) => &Route::Any,
            route => route,
        };
        let is_allowed = |(index, member): (usize, &Member)| {
            let accepts_request = match kind {
                RequestKind::ForwardedRead(minimum) => {
                    self.router.is_eligible(index, minimum)
                        && member.node.reads_in_flight.load(Ordering::Relaxed)
                            < member.forward_credit
                }
                _ => true,
            };
            route.permits(&member.node_id)
                && accepts_request
                && !self.blocked_node_ids.contains(&member.node_id)
                && !excluded.iter().any(|node| Arc::ptr_eq(node, &member.node))
        };
        let allowed: SmallVec<[bool; 64]> =
            self.members.iter().enumerate().map(is_allowed).collect();
        let is_allowed = |index: usize| allowed[index];
        let index = match kind {
            RequestKind::Read(minimum) | RequestKind::ForwardedRead(minimum) => self
                .router
                .select_for_read(minimum, is_allowed, &mut self.rng),
            RequestKind::ShardSearch(minimum, shard) => {
                let is_preferred = |(index, member): (usize, &Member)| {
                    member.shards.contains(&shard)
                        && self.router.is_serving(index)
                        && route.permits(&member.node_id)
                };
                let preferred: SmallVec<[bool; 64]> =
                    self.members.iter().enumerate().map(is_preferred).collect();
                // Another node would pass the search on, so it is no help while these copies are only busy.
                let has_copy = preferred.contains(&true);
                let is_candidate = |index| is_allowed(index) && (preferred[index] || !has_copy);
                self.router
                    .select_for_read(minimum, is_candidate, &mut self.rng)
            }
            RequestKind::Write if *route == Route::Balanced => {
                let count_in_flight = |&index: &usize| {
                    self.members[index]
                        .node
                        .reads_in_flight
                        .load(Ordering::Relaxed)
                };
                (0..self.members.len())
                    .filter(|&index| is_allowed(index) && self.router.can_forward_writes(index))
                    .min_by_key(|index| {
                        (
                            count_in_flight(index),
                            Some(*index) != self.router.get_leader(),
                        )
                    })
                    .or_else(|| self.router.select_for_write(is_allowed, &mut self.rng))
            }
            RequestKind::Write => self.router.select_for_write(is_allowed, &mut self.rng),
        };
        Some(Arc::clone(&self.members[index?].node))
    }

    /// Returns whether the cluster refuses the API key. One refusal may be another cluster's.
    pub fn is_key_refused(&self) -> bool {
        let mut connections = self.members.iter().map(|member| &member.node.connection);
        let codes = connections.clone().map(Connection::get_connect_error_code);
        if codes.clone().all(|code| code.is_some()) {
            return true;
        }
        let refusals = codes.filter(|code| code.is_some_and(|code| !code.is_retryable()));
        2 * refusals.count() > self.members.len()
            && connections.all(|connection| connection.get_health().report.is_none())
    }

    /// Returns whether the cluster has more members than `tried_nodes`.
    pub fn has_untried_node(&self, tried_nodes: &[Arc<Node>]) -> bool {
        self.members.len() > tried_nodes.len()
    }

    /// Returns whether the client was idle until recently, and most members have yet to report.
    pub fn is_resuming(&self, now: Instant) -> bool {
        now - self.resumed_at < MAX_RESUMPTION_TIME
            && 2 * self.router.count_reports_since(self.resumed_at) <= self.members.len()
    }

    /// Returns whether a write that is pending on `nodes` should also be sent elsewhere: either
    /// another node gets the writes now, or none of `nodes` is reachable.
    pub fn should_fail_over(&mut self, route: &Route, nodes: &[Arc<Node>], now: Instant) -> bool {
        self.update_router_if_old(now);
        let is_pending = |index: usize| {
            nodes
                .iter()
                .any(|node| Arc::ptr_eq(node, &self.members[index].node))
        };
        match self
            .router
            .get_write_target()
            .filter(|_| *route != Route::Balanced)
        {
            Some(target) => {
                !is_pending(target) && !self.router.get_leader().is_some_and(is_pending)
            }
            None => !(0..self.members.len())
                .any(|index| is_pending(index) && self.router.is_reachable(index)),
        }
    }
}
