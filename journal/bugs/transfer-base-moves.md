# Bug: a state transfer ended in a storage failure when its base had moved

`incomplete_rows_keep_their_download_and_are_completed_without_a_peer` failed once in CI, and not in 120 repeats. The receiver logged "the difference has base …, but the applied timestamp is …", 2 ms later.
It stopped voting, with its rows unchanged. No release has the bug.

**Cause, found by reading.** The receiver takes its applied timestamp as the base. Entries that it already holds can be committed and applied after that.
The store rightly refuses the difference, but Raft treats any failed installation as a storage failure.

**Fix.** The receiver compares the base again when the download is complete, and starts another attempt if it has moved. An entry that is applied between that test and the installation still has the old effect.

**Test.** None forces the interleaving.
