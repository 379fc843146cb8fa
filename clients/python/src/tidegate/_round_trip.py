"""Measures the distance to a node, like crates/client/src/round_trip.rs."""

import math

_MAX_ROUND_TRIP_SECONDS = 0.5
"""Bounds the pause that a measurement needs, if a stall has made the first one long."""


class RoundTripMeter:
    """Pings have no ids, so it times only a frame that no answer to an earlier one can overtake.

    Attributes:
        seconds: The shortest time in which the node has answered, or 0 while that is unknown.
    """

    def __init__(self) -> None:
        self.seconds = 0.0
        self._last_sent_at = -math.inf
        self._timed_frame_sent_at: float | None = None

    def record_frame(self, now: float, *, is_idle: bool) -> None:
        """Record a sent frame. `is_idle` means that no request or ping is unanswered."""
        if is_idle and now - self._last_sent_at >= (self.seconds or _MAX_ROUND_TRIP_SECONDS):
            self._timed_frame_sent_at = now
        self._last_sent_at = now

    def record_answer(self, now: float) -> None:
        """Record a frame that has arrived."""
        if (sent_at := self._timed_frame_sent_at) is not None:
            self.seconds = min(now - sent_at, self.seconds or _MAX_ROUND_TRIP_SECONDS)
            self._timed_frame_sent_at = None
