//! Relates a node's boot clock to those of the leaders, and records the node's stalls and outages. Times are arguments.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;

use super::{Arrival, LogTime, MAX_DELAY_MS, to_millis};

/// A node has stalled if its sockets were not polled for this long.
pub const MIN_STALL_DURATION: Duration = Duration::from_millis(200);
const MAX_GAP_COUNT: usize = 64;
const MAX_ANCHOR_COUNT: usize = 16;
/// The age of an anchor, divided by this, counts as part of its round trip.
const ANCHOR_AGE_DIVISOR: u32 = 10;

/// Determines the [`Arrival`] of a node's writes.
#[derive(Default)]
pub struct ArrivalClock(Mutex<ClockState>);

/// A position that a leader's clock had reached by `received_at`, and at most `round_trip` earlier.
struct Anchor {
    position: LogTime,
    received_at: Duration,
    round_trip: Duration,
}

#[derive(Default)]
struct ClockState {
    /// One for each clock, with that of the latest answer last.
    anchors: VecDeque<Anchor>,
    first_poll_time: Option<Duration>,
    has_arrivals: bool,
    /// Its events are the calls of [`ArrivalClock::record_poll`].
    stalls: GapHistory,
    /// Its events are the node's contacts with a leader or, on a leader, with a quorum.
    outages: GapHistory,
    /// Its events are the start, the progress and the end of each probe of the forwarding connection.
    /// It also has the outages that a leader has reported.
    forwarding_outages: GapHistory,
}

/// The periods in which a recurring event was overdue.
#[derive(Default)]
struct GapHistory {
    /// From the last event until the next is overdue. `None` if nothing records events.
    expected: Option<Range<Duration>>,
    /// Oldest first.
    gaps: VecDeque<Range<Duration>>,
}

impl GapHistory {
    /// Records an event at `time`. The next is overdue after `timeout`.
    fn record_event(&mut self, time: Duration, timeout: Duration) {
        if let Some(start) = self.find_ongoing_start(time) {
            self.record_gap(start..time);
        }
        if self.expected.as_ref().is_none_or(|old| old.start <= time) {
            self.expected = Some(time..time + timeout);
        }
    }

    /// Records `gap`, merged with the latest ones that it overlaps.
    fn record_gap(&mut self, mut gap: Range<Duration>) {
        while let Some(last) = self.gaps.pop_back_if(|last| last.end > gap.start) {
            gap = gap.start.min(last.start)..gap.end.max(last.end);
        }
        // A write may still wait since the oldest gap, so the next one takes its start.
        if self.gaps.len() == MAX_GAP_COUNT {
            self.gaps[1].start = self.gaps[0].start;
            self.gaps.pop_front();
        }
        self.gaps.push_back(gap);
    }

    /// Returns the time from the last event until the next is overdue.
    fn get_timeout(&self) -> Option<Duration> {
        let expected = self.expected.as_ref()?;
        Some(expected.end - expected.start)
    }

    fn find_ongoing_start(&self, now: Duration) -> Option<Duration> {
        let expected = self.expected.as_ref()?;
        (now >= expected.end).then_some(expected.start)
    }

    /// Returns the start of the first gap that had not ended at `since`.
    fn find_start(&self, since: Duration, now: Duration) -> Option<Duration> {
        let index = self.gaps.partition_point(|gap| gap.end <= since);
        let ended = self.gaps.get(index).map(|gap| gap.start);
        ended.or_else(|| self.find_ongoing_start(now))
    }
}

impl ClockState {
    /// Returns the earliest position that the local `time_ms` can have.
    fn locate_time(&self, time_ms: i64, now: Duration) -> LogTime {
        let (origin, origin_time) = match self.anchors.back() {
            Some(anchor) => (anchor.position, anchor.received_at),
            None => (LogTime::UNANCHORED, now),
        };
        let elapsed_ms = time_ms.saturating_sub(to_millis(origin_time));
        LogTime::new(origin.clock_id, origin.time_ms.saturating_add(elapsed_ms))
    }

    /// Returns the earliest and the latest local time of `position`.
    fn find_local_times_ms(&self, position: LogTime) -> Option<[i64; 2]> {
        let mut anchors = self.anchors.iter();
        let anchor = anchors.rfind(|anchor| anchor.position.clock_id == position.clock_id)?;
        let elapsed_ms = position.time_ms.saturating_sub(anchor.position.time_ms);
        let times = [anchor.received_at - anchor.round_trip, anchor.received_at];
        Some(times.map(|time| elapsed_ms.saturating_add(to_millis(time))))
    }

    fn find_local_time_ms(&self, position: LogTime) -> Option<i64> {
        Some(self.find_local_times_ms(position)?[0])
    }
}

impl ArrivalClock {
    /// How often a server calls [`Self::record_poll`].
    pub const POLL_INTERVAL: Duration = Duration::from_millis(50);

    /// Records the leader's `position`, which a request returned between `sent_at` and `now`.
    pub fn record_position(&self, position: LogTime, sent_at: Duration, now: Duration) {
        if !position.is_anchored() {
            return;
        }
        let (anchors, round_trip) = (&mut self.0.lock().anchors, now.saturating_sub(sent_at));
        let is_same_clock = |anchor: &Anchor| anchor.position.clock_id == position.clock_id;
        let index = anchors.iter().rposition(is_same_clock);
        // A late answer would make every write look delayed.
        let is_old_better = |old: &Anchor| {
            round_trip > old.round_trip + now.saturating_sub(old.received_at) / ANCHOR_AGE_DIVISOR
        };
        let old = index.and_then(|index| anchors.remove(index));
        if anchors.len() == MAX_ANCHOR_COUNT {
            anchors.pop_front();
        }
        anchors.push_back(old.filter(is_old_better).unwrap_or(Anchor {
            position,
            received_at: now,
            round_trip,
        }));
    }

    /// Returns the round trip of the latest anchor. On an idle link, a position that the node sends
    /// is that much behind when it reaches the leader.
    pub fn get_round_trip(&self) -> Duration {
        let anchors = &self.0.lock().anchors;
        anchors
            .back()
            .map_or(Duration::ZERO, |anchor| anchor.round_trip)
    }

    /// Returns the earliest local time of `position`, unless the node has no anchor on its clock.
    pub(super) fn find_local_time_ms(&self, position: LogTime) -> Option<i64> {
        self.0.lock().find_local_time_ms(position)
    }

    /// Records that the node has started to read every request that arrived before `now`.
    pub fn record_poll(&self, now: Duration) {
        let mut state = self.0.lock();
        state.first_poll_time.get_or_insert(now);
        state.stalls.record_event(now, MIN_STALL_DURATION);
    }

    /// Returns whether this node has accepted or sent any write that has an [`Arrival`].
    pub(super) fn has_arrivals(&self) -> bool {
        self.0.lock().has_arrivals
    }

    /// Returns when the node began to listen.
    pub(super) fn get_first_poll_time(&self) -> Option<Duration> {
        self.0.lock().first_poll_time
    }

    /// Records a contact at `time` with a leader or a quorum. The next is expected within `interval`.
    pub(super) fn record_contact(&self, time: Duration, interval: Duration) {
        let outages = &mut self.0.lock().outages;
        outages.record_event(time, interval + MIN_STALL_DURATION);
    }

    /// Returns whether a contact with a leader or a quorum is overdue.
    pub(super) fn is_in_outage(&self, now: Duration) -> bool {
        self.0.lock().outages.find_ongoing_start(now).is_some()
    }

    /// Records that the leader was in an outage when it answered a request between `sent_at` and `now`.
    pub(super) fn record_leader_outage(&self, sent_at: Duration, now: Duration) {
        let mut state = self.0.lock();
        // The leader noticed it after the same timeout as this node would, and between two probes.
        let detection_time = state.outages.get_timeout().unwrap_or_default() + Self::POLL_INTERVAL;
        let start = sent_at.saturating_sub(detection_time);
        state.forwarding_outages.record_gap(start..now);
    }

    /// Records that a probe of the forwarding connection starts `now`, and should take `duration`.
    pub(super) fn record_probe_start(&self, now: Duration, duration: Duration) {
        let outages = &mut self.0.lock().forwarding_outages;
        outages.record_event(now, duration + MIN_STALL_DURATION);
    }

    /// Restarts the timeout of the running probe.
    pub(super) fn record_probe_progress(&self, now: Duration) {
        let outages = &mut self.0.lock().forwarding_outages;
        if let Some(timeout) = outages.get_timeout() {
            outages.record_event(now, timeout);
        }
    }

    pub(super) fn record_probe_end(&self, now: Duration) {
        let outages = &mut self.0.lock().forwarding_outages;
        outages.record_event(now, Duration::ZERO);
        outages.expected = None;
    }

    /// Returns the start of the first stall that had not ended at `since`.
    pub fn find_stall_start(&self, since: Duration, now: Duration) -> Option<Duration> {
        self.0.lock().stalls.find_start(since, now)
    }

    /// Returns the position of `time`. It is relative to `now` if no leader has answered yet.
    pub fn locate_time(&self, time: Duration, now: Duration) -> LogTime {
        self.0.lock().locate_time(to_millis(time), now)
    }

    /// Returns the position of [`Self::find_stall_start`].
    pub fn locate_stall(&self, since: Duration, now: Duration) -> Option<LogTime> {
        Some(LogTime {
            is_fault_start: true,
            ..self.locate_time(self.find_stall_start(since, now)?, now)
        })
    }

    /// Returns the arrival of a write that the node reads `now`. After a stall, it may have been in a
    /// socket buffer or in the accept queue since the start of that stall.
    pub fn create_arrival(&self, now: Duration) -> Arrival {
        self.0.lock().has_arrivals = true;
        let position = self
            .locate_stall(now, now)
            .unwrap_or_else(|| self.locate_time(now, now));
        Arrival::from_position(position, now)
    }

    /// Returns the position, `now`, of a write that another node has sent at `position`. Its transit is
    /// no delay if it was sent in or just before the transfer that began at `transfer_start`.
    pub fn receive_position(
        &self,
        mut position: LogTime,
        transfer_start: Duration,
        now: Duration,
    ) -> LogTime {
        if position.is_fault_start || !position.is_anchored() {
            return position;
        }
        let local_times_ms = self.0.lock().find_local_times_ms(position);
        let start_ms = to_millis(transfer_start);
        match local_times_ms {
            Some([_, sent_at_ms]) if sent_at_ms >= start_ms - MAX_DELAY_MS => {
                let waiting_since = Duration::from_millis(sent_at_ms.max(start_ms) as u64).min(now);
                let arrival = Arrival::from_position(position, waiting_since);
                position = self.compute_position(arrival, now, Duration::ZERO);
            }
            _ => position.is_fault_start = true,
        }
        position
    }

    /// Returns the position from which `arrival` counts as delayed. Unless a fault has delayed it,
    /// that excludes its wait until `now`, and the expected `transit_time` to the next node.
    pub(crate) fn compute_position(
        &self,
        arrival: Arrival,
        now: Duration,
        transit_time: Duration,
    ) -> LogTime {
        let Arrival {
            mut position,
            waiting_since,
        } = arrival;
        let mut state = self.0.lock();
        state.has_arrivals = true;
        // The next node is likeliest to know the latest leader's clock.
        let latest_clock_id = state.anchors.back().map(|anchor| anchor.position.clock_id);
        let local_time_ms = match position.is_anchored() {
            true if Some(position.clock_id) == latest_clock_id => None,
            true => state.find_local_time_ms(position),
            false => Some(position.time_ms.saturating_add(to_millis(waiting_since))),
        };
        if let Some(time_ms) = local_time_ms {
            position = LogTime {
                is_fault_start: position.is_fault_start,
                ..state.locate_time(time_ms, now)
            };
        }
        if !position.is_fault_start {
            let fault_start = [&state.stalls, &state.outages, &state.forwarding_outages]
                .into_iter()
                .filter_map(|history| history.find_start(waiting_since, now))
                .min();
            let wait = fault_start
                .unwrap_or(now + transit_time)
                .saturating_sub(waiting_since);
            position.time_ms = position.time_ms.saturating_add(to_millis(wait));
            position.is_fault_start = fault_start.is_some();
        }
        position
    }

    /// Makes all time after `now` count as a delay of `arrival`.
    pub(crate) fn mark_delayed(&self, arrival: &mut Arrival, now: Duration) {
        let position = self.compute_position(*arrival, now, Duration::ZERO);
        *arrival = Arrival::from_position(position, now);
        arrival.position.is_fault_start = true;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRANSIT_TIME: Duration = Duration::from_millis(7);

    /// Returns a clock whose positions equal the boot time, and that was polled in each of `periods_ms`.
    fn create_clock(periods_ms: &[(u64, u64)]) -> ArrivalClock {
        let clock = ArrivalClock::default();
        let position = LogTime::new(1, 0);
        clock.record_position(position, Duration::ZERO, Duration::ZERO);
        for time_ms in periods_ms
            .iter()
            .flat_map(|&(start, end)| (start..=end).step_by(50))
        {
            clock.record_poll(Duration::from_millis(time_ms));
        }
        clock
    }

    fn compute_position_ms(clock: &ArrivalClock, read_at_ms: u64, sent_at_ms: u64) -> i64 {
        let [read_at, sent_at] = [read_at_ms, sent_at_ms].map(Duration::from_millis);
        let arrival = Arrival::from_position(clock.locate_time(read_at, read_at), read_at);
        clock
            .compute_position(arrival, sent_at, TRANSIT_TIME)
            .time_ms
    }

    #[test]
    fn a_wait_counts_as_a_delay_only_from_the_first_stall_within_it() {
        let clock = create_clock(&[(0, 2_000), (3_000, 4_000), (5_000, 9_000)]);
        assert_eq!(compute_position_ms(&clock, 100, 9_000), 2_000);
        assert_eq!(compute_position_ms(&clock, 3_100, 9_000), 4_000);
        assert_eq!(compute_position_ms(&clock, 5_100, 9_000), 9_007);
    }

    #[test]
    fn a_delay_outlasts_any_number_of_later_stalls() {
        let periods_ms = Vec::from_iter((0..100).map(|index| (index * 1_000, index * 1_000 + 500)));
        let clock = create_clock(&periods_ms);
        assert_eq!(compute_position_ms(&clock, 100, 99_500), 500);
    }

    #[test]
    fn a_write_that_is_read_before_the_next_poll_arrived_at_the_start_of_the_stall() {
        let (clock, now) = (create_clock(&[(0, 1_000)]), Duration::from_secs(5));
        let held = clock.create_arrival(now);
        clock.record_poll(now);
        let times_ms = [held, clock.create_arrival(now)]
            .map(|arrival| clock.compute_position(arrival, now, TRANSIT_TIME).time_ms);
        assert_eq!(times_ms, [1_000, 5_007]);
    }

    #[test]
    fn a_wait_on_the_next_node_does_not_shorten_a_delay() {
        let (stalled, next) = (create_clock(&[(0, 1_000)]), create_clock(&[(0, 9_000)]));
        let [sent_at, now] = [2, 9].map(Duration::from_secs);
        let position = stalled.locate_stall(sent_at, sent_at).unwrap();
        let arrival = Arrival::from_position(position, sent_at);
        assert_eq!(
            next.compute_position(arrival, now, TRANSIT_TIME).time_ms,
            1_000
        );
    }

    #[test]
    fn an_outage_counts_as_a_delay_from_its_start_or_from_a_later_arrival() {
        let clock = create_clock(&[(0, 9_000)]);
        for time_ms in (0..=2_000).chain(3_000..=9_000).step_by(50) {
            clock.record_contact(Duration::from_millis(time_ms), Duration::from_millis(100));
        }
        assert_eq!(compute_position_ms(&clock, 100, 9_000), 2_000);
        assert_eq!(compute_position_ms(&clock, 2_500, 9_000), 2_500);
        assert_eq!(compute_position_ms(&clock, 3_100, 9_000), 9_007);
    }

    #[test]
    fn only_an_overdue_probe_of_the_forwarding_connection_counts_as_a_delay() {
        let clock = create_clock(&[(0, 9_000)]);
        for (start_ms, end_ms) in [(1_000, 1_299), (3_000, 3_300), (5_000, 5_001)] {
            clock.record_probe_start(Duration::from_millis(start_ms), Duration::from_millis(100));
            clock.record_probe_end(Duration::from_millis(end_ms));
        }
        assert_eq!(compute_position_ms(&clock, 100, 9_000), 3_000);
        assert_eq!(compute_position_ms(&clock, 3_100, 9_000), 3_100);
        assert_eq!(compute_position_ms(&clock, 3_400, 9_000), 9_007);
    }

    #[test]
    fn a_probe_is_overdue_only_after_its_last_progress() {
        let clock = create_clock(&[(0, 9_000)]);
        clock.record_probe_progress(Duration::ZERO);
        clock.record_probe_start(Duration::from_secs(1), Duration::ZERO);
        for time_ms in (1_000..=3_000).step_by(100) {
            clock.record_probe_progress(Duration::from_millis(time_ms));
        }
        clock.record_probe_end(Duration::from_millis(3_200));
        assert_eq!(compute_position_ms(&clock, 100, 9_000), 3_000);
    }

    #[test]
    fn an_outage_of_the_leader_counts_as_a_delay_from_its_last_contact_with_a_quorum() {
        let clock = create_clock(&[(0, 9_000)]);
        for time in (0..=9_000).step_by(50).map(Duration::from_millis) {
            clock.record_contact(time, Duration::from_millis(100));
            // More reports than `MAX_GAP_COUNT`.
            if (2_350..7_000).contains(&time.as_millis()) {
                clock.record_leader_outage(time, time);
            }
        }
        assert_eq!(compute_position_ms(&clock, 100, 9_000), 2_000);
        assert_eq!(compute_position_ms(&clock, 7_000, 9_000), 9_007);
    }

    #[test]
    fn a_transit_is_no_delay_only_within_a_transfer() {
        let (clock, now) = (create_clock(&[(0, 9_000)]), Duration::from_secs(9));
        for (clock_id, start_ms, expected) in [
            (1, 1_000, (9_000, false)),
            (1, 5_200, (8_800, false)),
            (1, 5_201, (5_000, true)),
            (2, 1_000, (5_000, true)),
        ] {
            let (sent, start) = (
                LogTime::new(clock_id, 5_000),
                Duration::from_millis(start_ms),
            );
            let position = clock.receive_position(sent, start, now);
            assert_eq!((position.time_ms, position.is_fault_start), expected);
        }
    }

    #[test]
    fn an_arrival_before_the_first_answer_has_an_age_and_later_a_position() {
        let clock = ArrivalClock::default();
        let [bound_at, read_at, now] = [1, 3, 4].map(Duration::from_secs);
        clock.record_poll(bound_at);
        let arrival = clock.create_arrival(read_at);
        let position = clock.compute_position(arrival, now, TRANSIT_TIME);
        assert_eq!((position.is_anchored(), position.time_ms), (false, -3_000));
        clock.record_position(LogTime::new(1, 500), now, now);
        let position = clock.compute_position(arrival, now, TRANSIT_TIME);
        assert_eq!((position.clock_id, position.time_ms), (1, -2_500));
    }

    #[test]
    fn a_late_answer_does_not_move_the_positions() {
        let clock = create_clock(&[]);
        let [sent_at, now] = [1, 2].map(Duration::from_secs);
        let position = LogTime::new(1, 0);
        clock.record_position(position, sent_at, now);
        assert_eq!(clock.locate_time(now, now), LogTime::new(1, 2_000));
        clock.record_position(position, now, now);
        assert_eq!(clock.locate_time(now, now), position);
    }

    #[test]
    fn an_arrival_is_sent_on_the_clock_of_the_latest_leader() {
        let clock = create_clock(&[(0, 1_000)]);
        let now = Duration::from_secs(5);
        let arrival = clock.create_arrival(now);
        clock.record_position(LogTime::new(2, 70_000), now, now);
        let position = clock.compute_position(arrival, now, TRANSIT_TIME);
        assert_eq!((position.clock_id, position.time_ms), (2, 66_000));
    }
}
