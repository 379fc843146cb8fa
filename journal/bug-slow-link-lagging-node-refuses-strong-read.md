# Bug: on slow links, a node whose indexes lag gets no strong answer from a peer

Status: open

Found by the developer (a model) who fixed [slow strong reads](bug-slow-link-strong-read-wastes-timeout.md). At round
trips of 200 ms, strong searches with `timeout_ms` 8000 through a lagging follower ended with `NOT_READY`. Both peers
answered the same search when asked directly.

**Cause.** A peer gives up the confirmation of a forwarded read after `CONFIRMATION_WAIT`, a fixed 100 ms.

**Why it is open.** The earlier fix covers only a node whose own indexes can answer. No fix for this case was tried.

**Test.** `tests/known_bugs/timing_dependent/slow_link_lagging_node_refuses_strong_read.py`, as an expected failure.
