# Bug: a state transfer ended in a storage failure when its base had moved

`incomplete_rows_keep_their_download_and_are_completed_without_a_peer` failed once in CI, and not in 120 repeats. The receiver logged "the difference has base …, but the applied timestamp is …", 2 ms later.
It stopped voting, with its rows unchanged. No release has the bug.

**Cause.** The receiver takes its applied timestamp as the base. Entries that it already holds can be committed and applied after that.
The store rightly refuses the difference, but Raft treats any failed installation as a storage failure. A first fix compared the base after the download, which missed the entries that were committed but not yet applied, or committed later.

**Fix.** The receiver first stops passing appends to Raft. It then installs the difference only if every committed entry is applied and the base is unchanged, and otherwise starts another attempt.

**Cost.** Each append takes an uncontended lock, and the receiver acknowledges none until the installation ends.

**Test.** `a_commit_at_any_step_of_an_installation_does_not_stop_raft` in `crates/log/src/transfer/base.rs` commits an entry at each point where the installation waits.
