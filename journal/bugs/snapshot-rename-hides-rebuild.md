# Bug: a copy skipped a rebuild if one snapshot also renamed the collection

A developer (a model) reproduced it from a reviewer's lead. A copy that missed a restore's commit and a rebuild kept its old index.

**Cause.** The snapshot became one definition, which counts only as a rename if its name differs.

**Fix.** The copy applies that definition twice.

**Test.** `a_copy_carries_out_a_rename_and_a_rebuild_that_its_snapshot_skips` failed before the fix.
