# Bug: a slow link to one node failed large requests

Found by an independent tester of the client fixes (a model). With 1 Mbit/s to the leader, every 0.9 MB upsert timed out.
With 20 Mbit/s to one node, so did some 3 MB reads. No release had this bug.

**Cause.** The [fix for slow links](slow-link-hedges-fail-reads.md) suppressed hedges and failover copies while a
transfer progressed at any rate.

**Fix for reads.** A download suppresses hedges only if its mean rate lets it end before the deadline. Of the downloads
that are 50 ms old, the call keeps the one that will end first. A cancelled node gets no new hedge for a quarter of the
timeout, at most 1 s, because on a shared link the remaining download needs time to show its full rate.
Duplicates share such a link for longer: at 10 Mbit/s, a 3 MB read in Rust takes about 3.7 s, not 3.3 s.

**Writes: undone.** The clients no longer ask for upload reports, which carry no byte count and so give no rate.
One slow node is the more ordinary fault. The cost is that [an older bug](slow-uplink-fails-large-writes.md) is open again.

**Tests.** `download_that_would_miss_the_deadline_is_hedged` in both clients, and
`test_write_with_a_slow_upload_to_one_node_fails_over`.
