# Bug 60: one stalled reader makes half of another key's large reads fail

Found by an independent tester of the documented limits (a model). The first client needs a read key.

**Cause.** All callers shared one budget of unsent responses.

**Fix.** Each response is also charged to its API key, which a task-local `ResponseAccount` carries. A quarter of the
budget is added to it and divided evenly among the keys. A read is refused only if it exceeds both the budget and its
key's share, so a sole caller keeps the whole budget.

**Costs and limits.** With many keys, the limit approaches 5/32 of the memory instead of 4/32. Each request's key is
looked up once more. Clients that use one key, or none, still compete with each other.

**Test.** `unsent_responses_of_one_key_leave_another_key_its_share` failed while connections set no account.
