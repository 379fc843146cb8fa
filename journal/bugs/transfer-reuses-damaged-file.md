# Bug 53: a state transfer looped on the receiver's own damaged file

**Found by:** An independent tester of the log (a model).

**How it showed:** 28 installations failed in 30 s.

**Cause:** The receiver linked its own file of the same name and size without reading it.

**Fix:** It verifies the file's checksums first, and otherwise downloads it.

**Costs and limits:** Shared files are read once more.

**Tests:** `an_own_file_replaces_a_download_only_if_it_is_intact` failed before the fix. The script passes, with one
download.

The script grows a node without seeds, which the fix of bug 5 refuses. It passes if that node first restarts with seeds.
