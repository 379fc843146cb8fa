# Bug: `shards --wait` hung if its node died

Found by an independent tester (a model). The change had settled 30 s earlier.

**Cause.** The command polled one node, and ignored failed connections without limit.

**Fix.** It goes on to the next URL if a node fails or has no leader, and exits with an error after 2 minutes without a
usable node. A lagging node could report an earlier map as settled, so it first commits an empty change through each
node. That costs one log entry.

**Test.** `waiting_for_a_change_continues_on_another_node` failed before the fix. The script passes.
