# Bug: At the end of an upgrade, a session's filter got the new meaning and then the old one

Status: fixed

**How it showed:** Sessions read by `{"c.id": 7}` on random nodes throughout a rolling upgrade. In 1 of 16 upgrades, a session got the nested rows and then
missed them. In 6 of 12, a read returned them at a watermark at which a delete still ignored them.

**Cause:** A read used the version that its node requires. The leader raises that before the log records it, and each other node when it hears of it.
Had the leader failed in between, a later delete with `$ne` would have removed rows that the read excluded.

**Fix:** A read on a log node has the version that the log had recorded at its watermark. Heartbeats tell index nodes the timestamp of that record,
and a coordinator that uses the version reads at or after it. An index node refuses such a filter while its log node lags too far to tell.

**Later:** That left [index nodes](index-node-ignores-nested-paths-after-upgrade.md) and [stale reads](stale-read-ignores-reported-version.md) with the old meaning for a while.

**Test:** `a_version_that_the_log_has_not_recorded_changes_no_read`.
