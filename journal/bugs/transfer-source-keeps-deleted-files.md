# Bug 123: the source of a state transfer kept the files of deleted rows

**Found by:** An independent tester of the limits (a model).

**How it showed:** A minute after a collection was deleted, the source still had its 197 MiB.

**Cause:** Only a checkpoint or a purge removes obsolete files, and the delete's checkpoint ran during the lease.

**Fix:** The end of a lease requests a checkpoint.

**Tests:** `the_end_of_a_lease_removes_the_files_of_a_superseded_checkpoint` fails with the fix taken out. The script
passes.
