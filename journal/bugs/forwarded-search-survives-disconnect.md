# Bug: a forwarded search keeps running after its caller has left

Found by an independent tester of the identity fixes (a model). The replicas behind a lagging node used about 8 CPU
seconds in the next 5 s.

**Cause.** That of [the same bug on shards](abandoned-search-runs-on-shards.md).

**Fix and test.** Those of that bug. The script passes: the nodes used 0.5 CPU seconds after the disconnect, and 0.4 while idle.
