"""Estimates when a slow upload ends, like crates/client/src/upload.rs."""

import math

MAX_REPORT_GAP_SECONDS = 5.0
"""A node that reports nothing for this long is not receiving."""
_RATE_WINDOW_SECONDS = 1.0
_PREFIX_BYTES = 5
"""The gRPC header of each frame."""


class Upload:
    """The request body of one stream, which starts with an empty frame."""

    def __init__(self) -> None:
        self._sent_bytes = _PREFIX_BYTES
        self._reports: list[tuple[float, int]] = []
        """The time of each recent report and its bytes. Other threads read the list."""

    def record_frame(self, byte_count: int) -> None:
        """Record that a frame of `byte_count` bytes is sent."""
        self._sent_bytes += _PREFIX_BYTES + byte_count

    def record_report(self, received_bytes: int, now: float) -> None:
        """Record that `received_bytes` have arrived at the node."""
        earlier = self._reports if self.has_report_within(MAX_REPORT_GAP_SECONDS, now) else []
        reports = [*earlier, (now, received_bytes)]
        while len(reports) > 1 and now - reports[1][0] >= _RATE_WINDOW_SECONDS:
            del reports[0]
        self._reports = reports

    def has_report_within(self, seconds: float, now: float) -> bool:
        """Return whether the last report is younger than `seconds`."""
        return any(now - time < seconds for time, _ in self._reports[-1:])

    def estimate_remaining_seconds(self, unsent_bytes: int) -> float:
        """Return the time until the sent frames, and `unsent_bytes` after them, have arrived."""
        reports = self._reports or [(0.0, 0)]
        (start, start_bytes), (end, end_bytes) = reports[0], reports[-1]
        if end_bytes <= start_bytes:
            return math.inf
        remaining_bytes = self._sent_bytes - end_bytes + unsent_bytes
        return (end - start) * remaining_bytes / (end_bytes - start_bytes)
