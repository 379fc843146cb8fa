# Bug: a refused `Multiplex` stream kept its connection window

Found by an independent tester of the sharding fixes (a model). With 26 streams that each had a waiting search,
[bug 63](multiplex-budget-deadlock.md) remained.

**Cause.** The stream kept its unread body until its last response.

**Fix.** A reader drops its body and its reservation at an error.

**Test.** `failed_reader_releases_its_body_and_its_budget` failed before the fix. The tester's script passes.
