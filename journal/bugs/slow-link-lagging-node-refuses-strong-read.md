# Bug: on slow links, a node whose indexes lag gets no strong answer from a peer

Found by the developer (a model) who fixed [slow strong reads](slow-link-strong-read-wastes-timeout.md). At round
trips of 200 ms, strong searches with `timeout_ms` 8000 through a lagging follower ended with `NOT_READY`. Both peers
answered the same search when asked directly.

**Cause.** A peer gave up the confirmation of a forwarded read after `CONFIRMATION_WAIT`, a fixed 100 ms. That limit
leaves time to forward a read, but a read is never forwarded twice.

**Fix.** A forwarded strong read waits for its confirmation until its deadline.

**Cost.** A peer without a leader holds such a read until it has one or knows that it is cut off. The forwarding node
then reaches another peer by a hedge, not by a retry.

**Test.** `forwarded_strong_read_waits_for_a_slow_confirmation` failed before the fix. The script passed 3 of 3 runs.
