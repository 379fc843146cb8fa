# Bug: a second merge across epochs dropped the session's newest row

Found by an independent tester of the token fix (a model). After a lossless `proceed-without`, a token was merged twice with one that named 16 earlier
rows of the same millisecond. It lost the latest write's row, and some searches missed it. No release has this bug.

**Cause.** Commit 89853bd stored the second epoch in the low bits of the rows' commit timestamps, so that released programs would accept the token.
That lowered those timestamps below the exact ones in the other token.

**Fix.** The other epochs have [their own fields](merged-token-hides-lost-write.md), and the rows are unchanged.

**Tests.** `test_repeated_merge_across_epochs_keeps_the_newest_row` failed before the fix. `crates/core/src/token.rs` has the same case.
