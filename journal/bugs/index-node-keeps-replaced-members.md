# Bug 37: after all log nodes were replaced, an index node dialed the old ones

Independent testers of the clients and of sharding (models) found it. Writes and row reads failed for good, while both probes passed.

**Cause.** The forwarder read the node's members once, to create its client. That client learned of others only from those, and only while in use.

**Fix.** The forwarder compares the members at each request, and replaces its clients when they differ. Log nodes share the code.

**Cost.** The first forwarded request after a membership change opens new connections.

**Test.** `writes_follow_the_replacement_of_every_log_node` (`contract`) failed without the fix. Both scripts pass.

The second script reuses replica numbers, which the fix of bug 6 refuses. With new numbers it passes.
