# Bug: a checkpoint with wrong rows still affects its receiver

Found by an independent tester of the store fixes (a model). Both cases come from reading the code.

**Cause.** A start that finished an interrupted installation did not compare the rows with their saved checksum. And a
refused installation left the receiver's own rows `unverified`, so that they counted toward no majority.

**Fix.** Both ways of loading a staged checkpoint verify it. An installation that fails before its rows are accepted
removes the marker that it has set. The marker is still written first, because a start may finish the installation.

**Cost.** None. If a start refuses the checkpoint, the marker stays until a comparison verifies the rows.

**Tests.** `a_start_finishes_an_interrupted_installation_unless_its_files_are_missing_or_refused` and
`a_checkpoint_whose_rows_lack_its_checksum_is_not_installed`.
