# Bug: one delete with over 1,024 array equalities stopped all replicas

Found by an independent tester of the client fixes (a model). They exited again at each restart. No release had it.

**Cause.** Commit 9bd542c counted [two array equalities as one condition](array-operands-exceed-condition-limit.md) from cluster
version 3. A node validates a delete at the current version, but the store parses it at version 2. The fix had been tried only with reads.

**Fix.** That commit is reverted, since it only lifted a harmless refusal.

**Test.** `condition_limit_is_the_same_at_every_version` failed before the fix. The tester's script sees the refusal.

**Later.** The count was changed again, with the store and mixed clusters covered. That test became
`only_version_3_counts_two_array_equalities_as_one_condition`.
