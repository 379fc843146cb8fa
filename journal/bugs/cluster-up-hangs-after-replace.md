# Bug 39: `cluster up` hung after two founders were replaced

Our own documents admitted it, and an independent tester (a model) reproduced it. All members were ready, but no
`cluster.json` was written.

**Cause.** It waited for a majority of the founders.

**Fix.** It waits for the members that the most advanced node lists, and prints the missing ones every 10 s. The wait
for the shards uses the ready members instead of `r0`.

**Test.** `cluster_restarts_after_most_founders_were_replaced` failed before the fix. The script passes.
