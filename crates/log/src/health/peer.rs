//! What the pings of one peer have shown, and the timeouts that follow from that.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::{NodeHealth, REACHABILITY_TIMEOUT};

const MEAN_WINDOW: Duration = Duration::from_millis(1500);
const MAX_WINDOW: Duration = Duration::from_secs(3);
/// The longest ping timeout on a fast link. It lets an election end within 800 ms of silence.
const MAX_STALL_TIMEOUT: Duration = Duration::from_millis(500);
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

    /// Returns twice the longest recent round trip. It exceeds [`MAX_STALL_TIMEOUT`] only as far as
    /// the shortest one requires.
    pub(super) fn compute_ping_timeout(&self) -> Option<Duration> {
        let round_trips = self.iter_round_trips(MAX_WINDOW);
        let max_timeout = MAX_STALL_TIMEOUT.max(2 * round_trips.clone().min()?);
        Some(max_timeout.min(2 * round_trips.max()?))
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

    #[tokio::test(start_paused = true)]
    async fn only_a_slow_link_extends_the_ping_timeout_beyond_the_limit() {
        for (round_trips_ms, expected_ms) in [([1, 40], 80), ([1, 1500], 500), ([500, 500], 1000)] {
            let timeout = create_peer(&round_trips_ms).compute_ping_timeout();
            assert_eq!(timeout, Some(Duration::from_millis(expected_ms)));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_lasting_delay_keeps_a_peer_reachable_for_longer() {
        let peers = [&[1000, 1000, 1000][..], &[1, 1000, 1000], &[1000]].map(create_peer);
        tokio::time::advance(Duration::from_millis(1500)).await;
        assert_eq!(peers.map(|peer| peer.is_reachable()), [true, false, false]);
    }
}
