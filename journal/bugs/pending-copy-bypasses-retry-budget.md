# Bug: clients retried `OVERLOADED` freely beside a pending copy

Found by an independent tester of the clients (a model).

With a paused leader, 100 writes caused 6,000 to 9,500 refused copies.

**Cause.** While an attempt was pending, the Python and Rust clients took each retry for a failover copy, which has no delay and costs no credit.
The TypeScript client waited, but went on without credit.

**Fix.** In all three, the copy that follows `OVERLOADED` waits for the hint and needs credit.

**Test.** `test_overload_is_retried_after_its_hint_and_within_the_budget_beside_a_pending_copy`, `copy_after_an_overload_waits_for_the_hint_and_needs_credit`
and the second test of `routing.test.ts` failed before the fix.
