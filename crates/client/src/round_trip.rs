//! Measures the distance to a node: the shortest time in which it has answered a frame.

use std::time::{Duration, Instant};

/// Bounds the pause that a measurement needs, if a stall has made the first one long.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(500);

/// Pings have no ids, so it times only a frame that no answer to an earlier one can overtake.
#[derive(Default)]
pub(crate) struct RoundTripMeter {
    shortest: Option<Duration>,
    last_sent_at: Option<Instant>,
    timed_frame_sent_at: Option<Instant>,
}

impl RoundTripMeter {
    /// Records a frame that is sent at `now`. `is_idle` means that no request or ping is unanswered.
    pub fn record_frame(&mut self, is_idle: bool, now: Instant) {
        let pause = self.shortest.unwrap_or(MAX_ROUND_TRIP);
        let previous = self.last_sent_at.replace(now);
        if is_idle && previous.is_none_or(|time| now - time >= pause) {
            self.timed_frame_sent_at = Some(now);
        }
    }

    /// Records a frame that arrives at `now`, and returns the round trip, or zero while it is unknown.
    pub fn record_answer(&mut self, now: Instant) -> Duration {
        if let Some(sent_at) = self.timed_frame_sent_at.take() {
            self.shortest = Some((now - sent_at).min(self.shortest.unwrap_or(MAX_ROUND_TRIP)));
        }
        self.shortest.unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_answer_to_an_earlier_ping_does_not_shorten_the_round_trip() {
        let (mut meter, start) = (RoundTripMeter::default(), Instant::now());
        let get_time = |ms| start + Duration::from_millis(ms);
        meter.record_frame(true, get_time(0));
        meter.record_frame(false, get_time(20));
        assert_eq!(meter.record_answer(get_time(80)).as_millis(), 80);
        meter.record_frame(true, get_time(95));
        assert_eq!(meter.record_answer(get_time(100)).as_millis(), 80);
        meter.record_answer(get_time(175));
        meter.record_frame(true, get_time(300));
        assert_eq!(meter.record_answer(get_time(302)).as_millis(), 2);
    }
}
