# Bug: A write without a `request_id` restored a deleted row

Status: fixed

**How it showed:** A caller sent an upsert to a paused follower, gave up, repeated it on the leader and later deleted the
row. The follower resumed and committed the first copy. The row returned in 5 of 5 runs.

**Cause:** Nothing related the first copy to its time. The node read it from the socket after the pause, and started its timeout then.
A paused leader, a paused index node and a partition that held a forwarded batch had the same effect.

**Fix:** The leader [refuses a delayed write that another has overtaken](../decisions/log/delayed-writes.md).

**Limit:** A delay before the request reaches a node's machine, as in a proxy, cannot be seen. Only a `request_id` covers it.

**Tests:** `delayed_writes` in `failure_cases`.
