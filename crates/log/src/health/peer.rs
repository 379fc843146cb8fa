//! What the pings of one peer have shown, and the timeouts that follow from that.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::{NodeHealth, REACHABILITY_TIMEOUT};

const MEAN_WINDOW: Duration = Duration::from_millis(1500);
const MAX_WINDOW: Duration = Duration::from_secs(3);
/// The longest ping timeout on a fast link. It lets an election end within 800 ms of silence.
const MAX_STALL_TIMEOUT: Duration = Duration::from_millis(500);
/// A failover delays writes by about this many ping timeouts. A longer round trip is a pause: replacing
/// the leader costs less than waiting for the end of the next one.
const FAILOVER_TIMEOUT_COUNT: u32 = 3;
/// A delay belongs to the link, and not to a stall, if this many consecutive pings have it.
const BASE_SAMPLE_COUNT: usize = 3;

#[derive(Default)]
pub(super) struct PeerHealth {
    /// The time of each recent answer and its round trip, oldest first.
    samples: VecDeque<(Instant, Duration)>,
    /// The shortest of the last [`BASE_SAMPLE_COUNT`] round trips, or zero before that many.
    base_round_trip: Duration,
    pub(super) last_answer: NodeHealth,
}

impl PeerHealth {
    pub(super) fn record_answer(&mut self, round_trip: Duration, answer: NodeHealth) {
        self.samples.push_back((Instant::now(), round_trip));
        while self.samples.len() > BASE_SAMPLE_COUNT && self.samples[0].0.elapsed() > MAX_WINDOW {
            self.samples.pop_front();
        }
        if let Some(start) = self.samples.len().checked_sub(BASE_SAMPLE_COUNT) {
            let round_trips = self.samples.range(start..).map(|sample| sample.1);
            self.base_round_trip = round_trips.min().unwrap_or_default();
        }
        self.last_answer = answer;
    }

    /// A ping waits for the previous answer, so the link's delay lengthens `window`.
    fn iter_round_trips(&self, window: Duration) -> impl Iterator<Item = Duration> + Clone {
        let (now, window) = (Instant::now(), self.extend_timeout(window));
        let samples = self.samples.iter();
        samples.filter_map(move |&(time, round_trip)| (now - time < window).then_some(round_trip))
    }

    /// Returns what `timeout`, which suits a fast link, has to be on the link to this peer.
    pub(super) fn extend_timeout(&self, timeout: Duration) -> Duration {
        timeout + self.base_round_trip
    }

    pub(super) fn is_reachable(&self) -> bool {
        self.iter_round_trips(REACHABILITY_TIMEOUT).next().is_some()
    }

    /// Returns the delay of the link itself, while the peer answers.
    pub(super) fn find_base_round_trip(&self) -> Option<Duration> {
        self.is_reachable().then_some(self.base_round_trip)
    }

    pub(super) fn find_min_round_trip(&self) -> Option<Duration> {
        self.iter_round_trips(MEAN_WINDOW).min()
    }

    pub(super) fn find_newest_round_trip(&self) -> Option<Duration> {
        self.iter_round_trips(MEAN_WINDOW).last()
    }

    /// The longest round trip counts as zero, so that one stall does not make a node slow.
    pub(super) fn compute_mean_round_trip(&self) -> Option<Duration> {
        let round_trips = self.iter_round_trips(MEAN_WINDOW);
        let sum = round_trips.clone().sum::<Duration>() - round_trips.clone().max()?;
        Some(sum / round_trips.count() as u32)
    }

    /// Returns twice the longest recent round trip, and at least `min_timeout`. It exceeds
    /// [`MAX_STALL_TIMEOUT`] only as far as the shortest round trip requires. Pauses do not count if
    /// the log `is_busy`. Otherwise a failover would gain little.
    pub(super) fn compute_ping_timeout(
        &self,
        min_timeout: Duration,
        is_busy: bool,
    ) -> Option<Duration> {
        let mut round_trips = Vec::from_iter(self.iter_round_trips(MAX_WINDOW));
        round_trips.sort();
        let max_timeout = MAX_STALL_TIMEOUT.max(2 * *round_trips.first()?);
        let median = round_trips[(round_trips.len() - 1) / 2];
        let failover_time = FAILOVER_TIMEOUT_COUNT * min_timeout.max(2 * median);
        let longest = round_trips
            .into_iter()
            .rfind(|&time| !is_busy || time <= failover_time)?;
        Some(max_timeout.min(2 * longest).max(min_timeout))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_peer(round_trips_ms: &[u64]) -> PeerHealth {
        let mut peer = PeerHealth::default();
        for &round_trip_ms in round_trips_ms {
            peer.record_answer(Duration::from_millis(round_trip_ms), NodeHealth::default());
        }
        peer
    }

    fn compute_timeout_ms(round_trips_ms: &[u64], is_busy: bool) -> u128 {
        let min_timeout = Duration::from_millis(35);
        let timeout = create_peer(round_trips_ms).compute_ping_timeout(min_timeout, is_busy);
        timeout.unwrap().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_slow_link_extends_the_ping_timeout_beyond_the_limit() {
        assert_eq!(compute_timeout_ms(&[1, 40], true), 80);
        assert_eq!(compute_timeout_ms(&[1, 1500], false), 500);
        assert_eq!(compute_timeout_ms(&[500, 500], true), 1000);
    }

    #[tokio::test(start_paused = true)]
    async fn jitter_extends_the_ping_timeout_and_a_pause_under_load_does_not() {
        assert_eq!(compute_timeout_ms(&[1, 300, 1, 1, 280, 1], true), 35);
        assert_eq!(compute_timeout_ms(&[1, 300, 1, 1, 90, 1], true), 180);
        assert_eq!(compute_timeout_ms(&[5, 200, 40, 60, 10, 90], true), 400);
        assert_eq!(compute_timeout_ms(&[1, 300, 1, 1, 280, 1], false), 500);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_lasting_delay_keeps_a_peer_reachable_for_longer() {
        let peers = [&[1000, 1000, 1000][..], &[1, 1000, 1000], &[1000]].map(create_peer);
        tokio::time::advance(Duration::from_millis(1500)).await;
        assert_eq!(peers.map(|peer| peer.is_reachable()), [true, false, false]);
    }
}
