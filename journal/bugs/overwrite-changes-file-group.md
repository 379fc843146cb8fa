# Bug: `--overwrite` kept a file's mode, but not its owner or group

Found by an independent tester of the operator's tools (a model). A backup with mode 0640 became readable by
the caller's group.

**Cause.** Only the mode was copied.

**Fix.** The owner and group are copied where the caller may set them. If it cannot set the group, the new
group gets no access.

**Test.** `replaced_file_keeps_its_owner_and_group` failed before the fix. The tester's script passes. Both
ran as root, so neither covers a group that cannot be set.
