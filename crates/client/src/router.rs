//! Chooses the node for a request. Performs no I/O; time and randomness are arguments.
//!
//! Routing affects only latency and load. Each node's gate enforces the token whatever is chosen
//! here. See `journal/decisions/clients/client-routing.md`.
//!
//! A node is eligible for a read if it is ready and answers, and follows the most advanced node
//! closely. It may lag more if it already covers the token. The router picks the better of two
//! eligible nodes, and stays in the client's zone until that is busier than the others. Nodes get
//! even shares, less for the leader in proportion to its writes, and less for a node that reports a
//! queue. A node that is much farther than the nearest eligible one, such as a standby in another
//! region, gets no request.

use std::time::{Duration, Instant};

use rand::Rng;
use smallvec::SmallVec;
use tidegate_core::Timestamp;
use tidegate_core::limits::MAX_DIMENSION;
use tidegate_proto::request::Body;

use crate::write_share::WriteShare;

/// A node that has left a frame unanswered for this long gets no reads.
const READ_RESPONSE_TIMEOUT: Duration = Duration::from_millis(20);
/// A leader that has left a frame unanswered for this long gets no writes.
const WRITE_RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for a follower. It exceeds the time of a commit, and of a ping after that.
const FOLLOWER_RESPONSE_TIMEOUT: Duration = Duration::from_millis(60);
/// A node within this lag reaches any token soon enough to wait for it.
const CURRENT_LAG_MS: i64 = 20;
/// A node that has not reached another's watermark after this time gets only tokens that it covers.
const STALL_LIMIT: Duration = Duration::from_millis(20);
/// A node beyond this lag is avoided even for tokens that it covers.
const MAX_LAG_MS: i64 = 1000;
/// A follower beyond this lag gets no writes, because it is probably slow to pass them on.
const MAX_FOLLOWER_LAG_MS: i64 = 50;
/// A node is distant if its round trip exceeds another's by this much. Zones of one region differ less.
const MAX_EXTRA_ROUND_TRIP: Duration = Duration::from_millis(20);
/// A queue counts as longer than another if it exceeds twice its length by this many reads.
const QUEUE_MARGIN: u32 = 64;
/// Time constant of the decay of [`Node::recent_cost`].
const RECENT_COST_DECAY: Duration = Duration::from_millis(200);
/// Time constant of [`Node::mean_pending_reads`].
const PENDING_READS_SMOOTHING: Duration = Duration::from_millis(100);
/// A read costs one more for each multiple of this in a node's mean number of pending reads,
/// counted from the first multiple. Nodes with room therefore get even shares.
const PENDING_READS_PER_COST: f64 = 10.0;
/// A queue on the leader counts this many times, because a busy leader delays every write.
const LEADER_QUEUE_WEIGHT: f64 = 5.0;
/// With fewer ready nodes, the reads cannot spare even an overloaded leader.
const MIN_NODES_TO_EXCLUDE_LEADER: usize = 5;
/// Keeps a single burst from raising the mean for long.
const MAX_COUNTED_PENDING_READS: u32 = 80;
/// What a write costs the node that receives it beyond what it costs every node, in reads.
const WRITE_COST: f64 = 0.3;
/// The same for each of its bytes, which the leader sends on to every zone.
const WRITE_BYTE_COST: f64 = 1e-4;
/// A search costs one read up to this size, and beyond it in proportion, as its vector has more dimensions.
const SEARCH_BYTES_PER_READ: usize = 1_024;
/// Reads leave the client's zone while its nodes exceed the mean load by this factor.
const ZONE_LOAD_TOLERANCE: f64 = 1.05;
/// Below this rate per node, balance is not worth cross-zone traffic.
const MIN_BALANCED_READS_PER_SECOND: f64 = 500.0;
/// Change of the spill fraction per second and unit of relative excess load.
const SPILL_GAIN: f64 = 2.0;

/// Returns what a request of `size_bytes` costs beyond its fixed cost, in units of a byte of a write.
pub(crate) fn count_cost_bytes(body: &Body, size_bytes: usize) -> usize {
    match body {
        Body::Write(_) => size_bytes,
        Body::Search(_) => {
            let vector_bytes = size_bytes.min(MAX_DIMENSION * size_of::<f32>());
            let read_count = vector_bytes as f64 / SEARCH_BYTES_PER_READ as f64;
            ((read_count - 1.0).max(0.0) / WRITE_BYTE_COST) as usize
        }
        _ => 0,
    }
}

/// A node's last reported state.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Report {
    pub received_at: Instant,
    /// Time for which a frame has been unanswered.
    pub silence: Duration,
    /// Zero while unknown.
    pub round_trip: Duration,
    pub is_ready: bool,
    pub watermark: Timestamp,
    pub reads_per_second: u32,
    pub cluster_writes_per_second: u32,
    /// Reads of all clients that wait on the node for a worker or for the watermark.
    pub pending_reads: u32,
    /// `pending_reads` or the reads in flight from this client, whichever is larger.
    pub queue_length: u32,
    /// Index of the node that this one believes to be the leader.
    pub leader: Option<usize>,
}

#[derive(Clone, Debug, Default)]
struct Node {
    is_local: bool,
    /// `None` while disconnected.
    report: Option<Report>,
    /// Estimated distance behind the most advanced node.
    lag_ms: i64,
    /// A watermark of another node that this one has yet to reach, and when it was first seen.
    target: Option<(Timestamp, Instant)>,
    /// Exponentially decayed cost of the requests that this client assigned. The router keeps it
    /// equal on all nodes, so a node's share of the reads is inverse to its cost for one.
    recent_cost: f64,
    mean_pending_reads: f64,
    /// Its share of the reads, relative to that of other nodes with the same queue.
    weight: f64,
}

impl Node {
    fn get_serving_report(&self) -> Option<&Report> {
        self.report
            .as_ref()
            .filter(|report| report.is_ready && report.silence < READ_RESPONSE_TIMEOUT)
    }

    fn is_eligible(&self, minimum: Timestamp) -> bool {
        self.get_serving_report().is_some_and(|report| {
            // During an election all watermarks stop, at nearly equal but different values.
            let is_stalled = self
                .target
                .is_some_and(|(_, seen_at)| report.received_at >= seen_at + STALL_LIMIT);
            (self.lag_ms <= CURRENT_LAG_MS && !is_stalled)
                || (self.lag_ms <= MAX_LAG_MS && report.watermark >= minimum)
        })
    }

    fn get_round_trip(&self) -> Duration {
        self.report
            .map_or(Duration::ZERO, |report| report.round_trip)
    }

    fn is_distant(&self, nearest_round_trip: Duration) -> bool {
        !self.is_local && self.get_round_trip() > nearest_round_trip + MAX_EXTRA_ROUND_TRIP
    }

    fn has_longer_queue(&self, other: &Self) -> bool {
        let get_length = |node: &Self| node.report.map_or(0, |report| report.queue_length);
        get_length(self).saturating_sub(QUEUE_MARGIN) / 2 > get_length(other)
    }
}

type Candidates = SmallVec<[usize; 16]>;

#[derive(Debug)]
pub(crate) struct Router {
    nodes: Vec<Node>,
    leader: Option<usize>,
    /// Whether writes are late, so that the leader should get no reads.
    pub is_leader_overloaded: bool,
    /// Fraction of the reads that are routed without regard to the zone.
    spill_fraction: f64,
    write_share: WriteShare,
    /// The node that gets the writes instead of the leader, while `write_share` is small.
    write_follower: Option<usize>,
    updated_at: Instant,
}

impl Router {
    /// Creates a router. `is_local` tells for each node whether it is in the client's zone.
    pub fn new(is_local: impl Iterator<Item = bool>, now: Instant) -> Self {
        let create_node = |is_local| Node {
            is_local,
            weight: 1.0,
            ..Node::default()
        };
        Self {
            nodes: is_local.map(create_node).collect(),
            leader: None,
            is_leader_overloaded: false,
            spill_fraction: 0.0,
            write_share: WriteShare::default(),
            write_follower: None,
            updated_at: now,
        }
    }

    /// Replaces the reports, which are in the order of the nodes.
    pub fn update(&mut self, reports: impl Iterator<Item = Option<Report>>, now: Instant) {
        let elapsed = now - self.updated_at;
        self.updated_at = now;
        let [cost_decay, pending_decay] = [RECENT_COST_DECAY, PENDING_READS_SMOOTHING]
            .map(|time_constant| (-elapsed.div_duration_f64(time_constant)).exp());
        for (node, report) in self.nodes.iter_mut().zip(reports) {
            node.report = report;
            node.recent_cost *= cost_decay;
            let pending_reads = report.map_or(0, |report| report.pending_reads);
            let pending_reads = f64::from(pending_reads.min(MAX_COUNTED_PENDING_READS));
            node.mean_pending_reads =
                pending_reads + (node.mean_pending_reads - pending_reads) * pending_decay;
        }

        // Reports differ in age, so each watermark is extrapolated to now before the comparison.
        let extrapolate = |report: &Report| {
            report.watermark.to_unix_millis() as i64 + (now - report.received_at).as_millis() as i64
        };
        let serving = self.nodes.iter().filter_map(Node::get_serving_report);
        let newest_ms = serving.map(extrapolate).max().unwrap_or(0);
        let reports = self.nodes.iter().filter_map(Node::get_serving_report);
        let highest = reports
            .map(|report| report.watermark)
            .max()
            .unwrap_or_default();
        for node in &mut self.nodes {
            let is_ahead = |&(target, _): &(Timestamp, Instant)| {
                node.report
                    .is_some_and(|report| report.watermark < target && target <= highest)
            };
            node.target = node
                .target
                .filter(is_ahead)
                .or(Some((highest, now)).filter(is_ahead));
            node.lag_ms = node
                .report
                .map_or(0, |report| newest_ms - extrapolate(&report));
        }

        // A deposed leader that is cut off still names itself, but its watermark has stopped.
        let reports = self.nodes.iter().filter_map(|node| node.report);
        self.leader = reports
            .filter(|report| report.leader.is_some())
            .max_by_key(|report| (report.silence < READ_RESPONSE_TIMEOUT, report.watermark))
            .and_then(|report| report.leader);
        self.update_spill_fraction(elapsed);
        let leader_report = self.leader.and_then(|index| self.nodes[index].report);
        let cluster_rate = leader_report.map_or(0, |report| report.cluster_writes_per_second);
        self.write_share.update(cluster_rate, elapsed);
        self.write_follower = self
            .write_follower
            .filter(|&index| self.can_batch_writes(index));
    }

    /// Returns whether the client should send its writes through a follower, and the node is a current one.
    fn can_batch_writes(&self, index: usize) -> bool {
        let node = &self.nodes[index];
        self.write_share.is_small
            && self.leader != Some(index)
            && node.lag_ms <= MAX_FOLLOWER_LAG_MS
            && (self.leader)
                .is_none_or(|leader| !node.is_distant(self.nodes[leader].get_round_trip()))
            && node.report.is_some_and(|report| {
                report.is_ready
                    && report.leader == self.leader
                    && report.silence < FOLLOWER_RESPONSE_TIMEOUT
            })
    }

    /// Integrates the excess load of the client's zone. The nodes report smoothed rates, so
    /// choosing the less loaded node for each request would oscillate.
    fn update_spill_fraction(&mut self, elapsed: Duration) {
        let eligible = (self.nodes.iter()).filter(|node| node.is_eligible(Timestamp::MAX));
        let nearest_round_trip = eligible
            .clone()
            .map(Node::get_round_trip)
            .min()
            .unwrap_or_default();
        let get_mean_load = |only_local: bool| {
            let (sum, count) = eligible
                .clone()
                .filter(|node| {
                    !node.is_distant(nearest_round_trip) && (node.is_local || !only_local)
                })
                .filter_map(|node| node.report)
                .fold((0.0, 0.0), |(sum, count), report| {
                    (sum + f64::from(report.reads_per_second), count + 1.0)
                });
            (count > 0.0).then(|| sum / count)
        };
        if let (Some(local), Some(overall)) = (get_mean_load(true), get_mean_load(false)) {
            let limit = (overall * ZONE_LOAD_TOLERANCE).max(MIN_BALANCED_READS_PER_SECOND);
            let step = SPILL_GAIN * (local / limit - 1.0) * elapsed.as_secs_f64().min(0.1);
            self.spill_fraction = (self.spill_fraction + step).clamp(0.0, 1.0);
        }
    }

    /// Returns the better of two eligible nodes for a read at `minimum`. If no allowed node is
    /// eligible, returns the one most likely to answer, and `None` if no node is allowed.
    pub fn select_for_read(
        &mut self,
        minimum: Timestamp,
        is_allowed: impl Fn(usize) -> bool,
        rng: &mut impl Rng,
    ) -> Option<usize> {
        let allowed = (0..self.nodes.len()).filter(|&index| is_allowed(index));
        let is_ready = |&index: &usize| self.nodes[index].report.is_some_and(|r| r.is_ready);
        let excluded = self.leader.filter(|_| {
            self.is_leader_overloaded
                && allowed.clone().filter(is_ready).count() >= MIN_NODES_TO_EXCLUDE_LEADER
        });
        let allowed = allowed.filter(|&index| Some(index) != excluded);
        let mut eligible: Candidates = allowed
            .clone()
            .filter(|&index| self.nodes[index].is_eligible(minimum))
            .collect();
        let round_trips = eligible
            .iter()
            .map(|&index| self.nodes[index].get_round_trip());
        let nearest_round_trip = round_trips.min().unwrap_or_default();
        eligible.retain(|index| !self.nodes[*index].is_distant(nearest_round_trip));
        let selected = if eligible.is_empty() {
            self.select_fallback(allowed, rng)?
        } else {
            self.select_among(&eligible, rng)
        };
        self.add_cost(selected, 1.0);
        Some(selected)
    }

    /// Adds a request that costs as much as `read_count` reads. Requests cost more on a node that
    /// queues, which moves load from slow machines before they have to shed it.
    fn add_cost(&mut self, index: usize, read_count: f64) {
        let node = &mut self.nodes[index];
        let mut factor = node.mean_pending_reads / PENDING_READS_PER_COST;
        if self.leader == Some(index) {
            factor *= LEADER_QUEUE_WEIGHT;
        }
        node.recent_cost += read_count * factor.max(1.0) / node.weight;
    }

    fn select_among(&self, eligible: &[usize], rng: &mut impl Rng) -> usize {
        let in_any_zone = self.select_better_of_two(eligible, rng);
        let local: Candidates = eligible
            .iter()
            .copied()
            .filter(|&index| self.nodes[index].is_local)
            .collect();
        if local.is_empty() || rng.random_bool(self.spill_fraction) {
            return in_any_zone;
        }
        let in_own_zone = self.select_better_of_two(&local, rng);
        if self.nodes[in_own_zone].has_longer_queue(&self.nodes[in_any_zone]) {
            in_any_zone
        } else {
            in_own_zone
        }
    }

    /// Queue length decides only if the difference is large: it grows with the round-trip time,
    /// so comparing it directly would overload the nearest nodes.
    fn select_better_of_two(&self, candidates: &[usize], rng: &mut impl Rng) -> usize {
        let count = candidates.len();
        let position = rng.random_range(0..count);
        let other_position = (position + rng.random_range(1..count.max(2))) % count;
        let (first, second) = (candidates[position], candidates[other_position]);
        let (first_node, second_node) = (&self.nodes[first], &self.nodes[second]);
        let is_second_better = first_node.has_longer_queue(second_node)
            || (!second_node.has_longer_queue(first_node)
                && second_node.recent_cost < first_node.recent_cost);
        if is_second_better { second } else { first }
    }

    /// Prefers connected to disconnected nodes, then answering, then ready, then less lagging ones.
    fn select_fallback(
        &self,
        allowed: impl Iterator<Item = usize>,
        rng: &mut impl Rng,
    ) -> Option<usize> {
        allowed.min_by_key(|&index| {
            let node = &self.nodes[index];
            let rank = node.report.map(|report| {
                let silence_class =
                    report.silence.div_duration_f32(4 * READ_RESPONSE_TIMEOUT) as u32;
                (silence_class, !report.is_ready, node.lag_ms / MAX_LAG_MS)
            });
            (rank.is_none(), rank, rng.random::<u32>())
        })
    }

    /// Sets the node's relative share of the reads, which must be positive.
    pub fn set_weight(&mut self, index: usize, weight: f64) {
        self.nodes[index].weight = weight;
    }

    /// Returns whether the node is ready and answers, whatever its lag.
    pub fn is_serving(&self, index: usize) -> bool {
        self.nodes[index].get_serving_report().is_some()
    }

    /// Returns whether the node is eligible for a read at `minimum`.
    pub fn is_eligible(&self, index: usize, minimum: Timestamp) -> bool {
        self.nodes[index].is_eligible(minimum)
    }

    /// Returns the number of nodes whose report arrived at `time` or later.
    pub fn count_reports_since(&self, time: Instant) -> usize {
        let reports = self.nodes.iter().filter_map(|node| node.report);
        reports.filter(|report| report.received_at >= time).count()
    }

    /// Returns whether the node is connected and has answered recently enough to get writes.
    pub fn is_reachable(&self, index: usize) -> bool {
        self.nodes[index]
            .report
            .is_some_and(|report| report.silence < WRITE_RESPONSE_TIMEOUT)
    }

    /// Returns whether the node is reachable and ready.
    pub fn is_ready(&self, index: usize) -> bool {
        self.is_reachable(index)
            && self.nodes[index]
                .report
                .is_some_and(|report| report.is_ready)
    }

    /// Returns whether the known leader is disconnected or slow to answer, so that another node may
    /// be about to replace it.
    pub fn is_leader_silent(&self) -> bool {
        self.leader.is_some_and(|index| {
            self.nodes[index]
                .report
                .is_none_or(|report| report.silence >= READ_RESPONSE_TIMEOUT)
        })
    }

    /// Returns whether the node is reachable and ready, and knows a leader.
    pub fn can_forward_writes(&self, index: usize) -> bool {
        self.is_ready(index)
            && self.nodes[index]
                .report
                .is_some_and(|report| report.leader.is_some())
    }

    /// Adds the [`count_cost_bytes`] of requests that were sent to the node.
    pub fn record_cost_bytes(&mut self, index: usize, cost_bytes: usize) {
        self.add_cost(index, cost_bytes as f64 * WRITE_BYTE_COST);
    }

    /// Returns the leader if it is reachable.
    pub fn get_leader(&self) -> Option<usize> {
        self.leader.filter(|&index| self.is_reachable(index))
    }

    /// Returns the node that gets the next write unless that is not allowed: the leader or a follower.
    pub fn get_write_target(&self) -> Option<usize> {
        self.write_follower.or_else(|| self.get_leader())
    }

    /// Returns the client's follower or the leader or, failing that, an allowed node that can forward a write.
    pub fn select_for_write(
        &mut self,
        is_allowed: impl Fn(usize) -> bool,
        rng: &mut impl Rng,
    ) -> Option<usize> {
        let allowed = (0..self.nodes.len()).filter(|&index| is_allowed(index));
        self.write_share.record_write();
        if self.write_follower.is_none() {
            let followers = allowed
                .clone()
                .filter(|&index| self.can_batch_writes(index));
            self.write_follower =
                followers.max_by_key(|&index| (self.nodes[index].is_local, rng.random::<u32>()));
        }
        let selected = [self.write_follower, self.get_leader()]
            .into_iter()
            .flatten()
            .find(|&index| is_allowed(index))
            .or_else(|| self.select_fallback(allowed, rng))?;
        self.add_cost(selected, WRITE_COST);
        Some(selected)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    const NOW_MS: u64 = 1_000_000;
    const NEWEST: Timestamp = Timestamp::from_unix_millis(NOW_MS + 1);

    fn create_report(now: Instant, lag_ms: u64) -> Report {
        Report {
            received_at: now,
            silence: Duration::ZERO,
            round_trip: Duration::ZERO,
            is_ready: true,
            watermark: Timestamp::from_unix_millis(NOW_MS - lag_ms),
            reads_per_second: 0,
            cluster_writes_per_second: 0,
            pending_reads: 0,
            queue_length: 0,
            leader: Some(0),
        }
    }

    fn create_router(reports: &[Option<Report>], now: Instant) -> Router {
        let mut router = Router::new(reports.iter().map(|_| false), now);
        router.update(reports.iter().copied(), now);
        router
    }

    fn count_reads(router: &mut Router, minimum: Timestamp, read_count: usize) -> Vec<usize> {
        let mut rng = SmallRng::seed_from_u64(router.nodes[0].recent_cost.to_bits());
        let mut counts = vec![0; router.nodes.len()];
        for _ in 0..read_count {
            counts[router.select_for_read(minimum, |_| true, &mut rng).unwrap()] += 1;
        }
        counts
    }

    #[test]
    fn unhealthy_nodes_get_no_reads_and_the_others_get_even_shares() {
        let now = Instant::now();
        let healthy = create_report(now, 0);
        let mut reports = vec![Some(healthy); 12];
        reports[0] = Some(create_report(now, 2000));
        reports[1] = None;
        reports[2].as_mut().unwrap().silence = Duration::from_millis(30);
        reports[3].as_mut().unwrap().is_ready = false;
        reports[4].as_mut().unwrap().queue_length = 500;
        let counts = count_reads(&mut create_router(&reports, now), NEWEST, 7000);
        assert_eq!(counts[..5], [0; 5]);
        assert!(counts[5..].iter().all(|count| count.abs_diff(1000) < 10));
    }

    #[test]
    fn a_distant_node_gets_requests_only_if_no_nearer_one_is_eligible() {
        let now = Instant::now();
        let mut reports = [1, 5, 80].map(|round_trip_ms| Report {
            round_trip: Duration::from_millis(round_trip_ms),
            ..create_report(now, 0)
        });
        let mut router = create_router(&reports.map(Some), now);
        assert_eq!(count_reads(&mut router, NEWEST, 100), [50, 50, 0]);
        reports[1].is_ready = false;
        assert_eq!(list_write_targets(&mut router, &mut reports, 30_000), [0]);
        reports[0].is_ready = false;
        let mut router = create_router(&reports.map(Some), now);
        assert_eq!(count_reads(&mut router, NEWEST, 100), [0, 0, 100]);
    }

    #[test]
    fn leader_gets_fewer_reads_in_proportion_to_its_writes() {
        let now = Instant::now();
        let mut router = create_router(&[Some(create_report(now, 0)); 3], now);
        for _ in 0..1000 {
            router.select_for_write(|_| true, &mut SmallRng::seed_from_u64(1));
        }
        let counts = count_reads(&mut router, NEWEST, 3000);
        let deviations = counts.iter().zip([800, 1100, 1100]);
        assert!(
            deviations
                .map(|(count, expected)| count.abs_diff(expected))
                .max()
                < Some(5),
            "{counts:?}"
        );
    }

    #[test]
    fn writes_take_fewer_long_searches_from_the_leader_than_short_ones() {
        for (search_bytes, expected_leader_reads) in [(400, 800), (3_072, 933)] {
            let (now, rng) = (Instant::now(), &mut SmallRng::seed_from_u64(1));
            let mut router = create_router(&[Some(create_report(now, 0)); 3], now);
            router.record_cost_bytes(
                0,
                count_cost_bytes(&Body::Write(Default::default()), 3_000_000),
            );
            let cost_bytes = count_cost_bytes(&Body::Search(Default::default()), search_bytes);
            let mut counts = [0usize; 3];
            for _ in 0..3000 {
                let index = router.select_for_read(NEWEST, |_| true, rng).unwrap();
                router.record_cost_bytes(index, cost_bytes);
                counts[index] += 1;
            }
            assert!(counts[0].abs_diff(expected_leader_reads) < 5, "{counts:?}");
        }
    }

    /// Sends 100 writes a second for 3 s. Returns the nodes that get those of the last second.
    fn list_write_targets(
        router: &mut Router,
        reports: &mut [Report],
        cluster_writes_per_second: u32,
    ) -> Vec<usize> {
        let mut rng = SmallRng::seed_from_u64(1);
        let send_write = |_| {
            let now = router.updated_at + Duration::from_millis(10);
            for report in &mut *reports {
                (report.received_at, report.cluster_writes_per_second) =
                    (now, cluster_writes_per_second);
            }
            router.update(reports.iter().copied().map(Some), now);
            router.select_for_write(|_| true, &mut rng).unwrap()
        };
        let mut targets = Vec::from_iter((0..300).map(send_write)).split_off(200);
        targets.dedup();
        targets
    }

    #[test]
    fn few_writes_in_a_busy_cluster_go_through_one_healthy_follower() {
        let now = Instant::now();
        let mut router = Router::new([true, false, true].into_iter(), now);
        let mut reports = [create_report(now, 0); 3];
        assert_eq!(list_write_targets(&mut router, &mut reports, 3500), [0]);
        assert_eq!(list_write_targets(&mut router, &mut reports, 30_000), [2]);
        reports[2].silence = FOLLOWER_RESPONSE_TIMEOUT;
        assert_eq!(list_write_targets(&mut router, &mut reports, 30_000), [1]);
        reports[1] = create_report(now, 200);
        assert_eq!(list_write_targets(&mut router, &mut reports, 30_000), [0]);
        reports = [create_report(now, 0); 3];
        (0..20_000).for_each(|_| router.write_share.record_write());
        assert_eq!(list_write_targets(&mut router, &mut reports, 30_000), [0]);
    }

    #[test]
    fn overloaded_leader_gets_no_reads_unless_the_cluster_is_small() {
        let now = Instant::now();
        for (node_count, expected_leader_reads) in [(12, 0), (3, 1100)] {
            let mut router = create_router(&vec![Some(create_report(now, 0)); node_count], now);
            router.is_leader_overloaded = true;
            let counts = count_reads(&mut router, NEWEST, 3300);
            assert!(counts[0].abs_diff(expected_leader_reads) < 5, "{counts:?}");
        }
    }

    /// Node 1 has half the capacity that an even share needs, and the others have room for its excess.
    #[test]
    fn slow_node_keeps_a_short_queue() {
        const READS_PER_STEP: usize = 144;
        let mut now = Instant::now();
        let mut router = Router::new([false; 12].into_iter(), now);
        let mut queues = [0_u32; 12];
        for step in 0..3000 {
            now += Duration::from_millis(1);
            let reports = queues.map(|pending_reads| Report {
                pending_reads,
                ..create_report(now, 0)
            });
            router.update(reports.into_iter().map(Some), now);
            let counts = count_reads(&mut router, NEWEST, READS_PER_STEP);
            for (index, count) in counts.into_iter().enumerate() {
                let capacity = if index == 1 { 6 } else { 15 };
                queues[index] = (queues[index] + count as u32).saturating_sub(capacity);
            }
            assert!(step < 1000 || queues.iter().all(|&length| length < 60));
        }
    }

    #[test]
    fn slightly_lagging_node_gets_only_tokens_that_it_covers() {
        let now = Instant::now();
        let reports = [0, 300].map(|lag_ms| Some(create_report(now, lag_ms)));
        let mut router = create_router(&reports, now);
        let old_token = Timestamp::from_unix_millis(NOW_MS - 400);
        assert_eq!(count_reads(&mut router, old_token, 100), [50, 50]);
        assert_eq!(count_reads(&mut router, NEWEST, 100), [100, 0]);
    }

    #[test]
    fn old_report_is_not_mistaken_for_lag() {
        let earlier = Instant::now();
        let now = earlier + Duration::from_millis(700);
        let reports = [create_report(now, 0), create_report(earlier, 700)].map(Some);
        let counts = count_reads(&mut create_router(&reports, now), NEWEST, 100);
        assert_eq!(counts, [50, 50]);
    }

    #[test]
    fn stalled_node_gets_only_tokens_that_it_covers() {
        let start = Instant::now();
        let create_reports = |now| [0, 2].map(|lag_ms| Some(create_report(now, lag_ms)));
        let mut router = create_router(&create_reports(start), start);
        let token = Timestamp::from_unix_millis(NOW_MS);
        assert_eq!(count_reads(&mut router, token, 100), [50, 50]);
        let now = start + STALL_LIMIT;
        router.update(create_reports(now).into_iter(), now);
        assert_eq!(count_reads(&mut router, token, 100), [100, 0]);
        assert_eq!(count_reads(&mut router, Timestamp::ZERO, 100), [0, 100]);
    }

    #[test]
    fn most_advanced_node_names_the_leader() {
        let now = Instant::now();
        let mut reports = [900, 0, 1].map(|lag_ms| create_report(now, lag_ms));
        reports[1].leader = Some(2);
        assert_eq!(create_router(&reports.map(Some), now).get_leader(), Some(2));
        reports[2].silence = WRITE_RESPONSE_TIMEOUT;
        let mut router = create_router(&reports.map(Some), now);
        let target = router.select_for_write(|_| true, &mut SmallRng::seed_from_u64(1));
        assert!(matches!(target, Some(0 | 1)));
    }

    /// Simulates one client per zone, with nodes that report smoothed rates. Nodes 0 to 2, all in
    /// zone 0, lag. Returns the reads in the last of 5 seconds by client and node.
    fn simulate_zones(reads_per_step: usize) -> Vec<Vec<usize>> {
        const STEP: Duration = Duration::from_millis(10);
        let mut now = Instant::now();
        let mut routers =
            [0, 1, 2].map(|zone| Router::new((0..12).map(|index| index / 4 == zone), now));
        let mut rates = [0.0; 12];
        let mut totals = vec![vec![0; 12]; 3];
        for step in 0..500 {
            now += STEP;
            let reports = (0..12).map(|index| Report {
                reads_per_second: rates[index] as u32,
                ..create_report(now, if index < 3 { 2000 } else { 0 })
            });
            let reports: Vec<_> = reports.map(Some).collect();
            rates = rates.map(|rate| rate * 0.98);
            for (router, total) in routers.iter_mut().zip(&mut totals) {
                router.update(reports.iter().copied(), now);
                let counts = count_reads(router, NEWEST, reads_per_step);
                for (index, count) in counts.into_iter().enumerate() {
                    rates[index] += count as f64 * 2.0;
                    total[index] += if step >= 400 { count } else { 0 };
                }
            }
        }
        totals
    }

    #[test]
    fn light_load_stays_in_its_zone() {
        for (zone, counts) in simulate_zones(2).iter().enumerate() {
            assert_eq!(counts[zone * 4..][..4].iter().sum::<usize>(), 200);
        }
    }

    #[test]
    fn heavy_load_spills_out_of_a_degraded_zone() {
        let totals = simulate_zones(300);
        for index in 3..12 {
            let count: usize = totals.iter().map(|counts| counts[index]).sum();
            assert!(count < 11_500, "node {index} served {count} of 90,000");
        }
    }
}
