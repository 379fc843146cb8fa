# Bug: after a return to 0.3.0, no purge removed the saved indexes of 0.4.0

Found by an independent tester of the operator's tools (a model).

All 100 deleted addresses stayed in `indexes/`, although `purge` succeeded.

**Cause.** A node saved its images in the new format at cluster version 3, and 0.3.0 does not know those files.

**Fix.** It saves none at version 3. A node that restarts during an unfinished upgrade therefore indexes more rows again.
`check_skipped_rebuild` needs a saved image, and now runs at version 4.

**Test.** `no_image_is_saved_at_cluster_version_3` failed before the fix.
