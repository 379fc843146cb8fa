# Bug: concurrent creations could exceed 10,000 collections

Status: fixed

Found by the developer (a model) who listed the manual's limits.

**Cause.** The count preceded the creation's wait for the log, so it missed the creations in flight. So did the counts of a restore without an admin key.

**Fix.** [The leader counts](../decisions/log/leader-preconditions.md) as it appends the command, and includes those that it has yet to apply.

**Cost.** At the limit, a creation waits until the earlier ones are applied. A leader of an earlier build does not count.

**Test.** `concurrent_creations_stop_at_the_limit_of_collections` failed before the fix.
