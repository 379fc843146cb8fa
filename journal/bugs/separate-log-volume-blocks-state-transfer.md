# Bug: with `log/` or `rows/` on another file system, a state transfer repeated forever

Found by an independent tester (a model). Each installation failed with "Invalid cross-device link".

**Cause.** The download is in `log/`, and its files were linked or renamed into `rows/`. A difference has no such files, except for the empty checkpoint with which a replacement of all rows begins.

**Fix.** The store copies a checkpoint from another file system into `rows/staging` before it loads it. The installation and the next start remove that directory.

**Cost.** One more copy of the checkpoint, in that layout only.

**Test.** `a_checkpoint_and_a_full_difference_are_installed_across_file_systems` in `crates/store/tests/store/file_systems.rs`.
