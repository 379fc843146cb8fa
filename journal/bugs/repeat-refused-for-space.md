# Bug: a repeat of an applied write got `OVERLOADED` while space was low

A reviewer (a model) gave the lead for the write limit of shards. Our test showed it under the space alarm of an unsharded node too.
A client that had lost the first answer was refused until its `request_id` expired, and never learned that the write had applied.

**Cause.** Admission runs before the log, and only applying a command finds its first result.

**Fix.** Before it returns `OVERLOADED`, a node looks the id up in its own store. If it is there, the node logs a query without rows,
which returns the first result. Logging that query for every refusal would store `FAILED_PRECONDITION` for ids that have no result yet.

**Cost.** The lookup does not wait for the store's writer. A node that lags, or is applying an entry at that moment, still refuses that attempt.

**Tests.** `a_repeat_gets_its_first_result_under_the_space_alarm` and `a_repeat_gets_its_first_result_beyond_the_write_limit` failed before the fix.
