# Bug: a first layout on index nodes above their memory alarm stopped all upserts

Found by an independent tester of the operator's tools (a model), with arrays of distinct values. Release 0.2.0 has it too.

**Cause.** The first layout is [assigned without attribute indexes](array-estimate-blocks-first-layout.md), and the
switch ignored the memory that the nodes reported for the built copies.

**Fix.** The first switch waits while most ready copies of a shard have the alarm. The log nodes keep answering searches,
and `shards status` names the shard. Later layouts are assigned with the attribute indexes, and their reports include the
layout that the switch frees, so they do not wait.

**Cost.** `shards set --wait` continues until the nodes get more memory or the settings change.

**Test.** `the_first_layout_waits_while_it_would_raise_the_memory_alarm` failed before the fix.
