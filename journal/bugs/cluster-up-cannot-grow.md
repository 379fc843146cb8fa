# Bug: `cluster up --replicas 1` could not grow

Found by an independent tester of the rejoin fixes (a model). `member add` said to restart r0 with `--seeds`, which `cluster up` did not take.

**Cause.** The fix of bug 2 requires seeds beyond the founders once those become a minority, and `cluster up` gave only the founders.

**Fix.** `cluster up --seeds` adds seeds to every node, so the advice in the error works. The restart remains necessary: without such a
seed, a copy of the founder's disk would lead alone.

**Test.** `cluster_up_grows_with_the_future_members_as_seeds`.
