# Bug: an interrupted quarantine could discard the only copy after a rollback

Suspected by a reviewer (a model), and confirmed by reading and a unit test. A node crashes while it moves its files aside, and returns to release 0.3.0, which ignores `pending-quarantine`.
The next upgrade finishes the move, with the files that the node has written since.

**Cause.** The file does not say which log it was written for.

**Fix.** A replica with peers only refills once more, which is safe. If the node has become the only voter, it refuses to start, changes nothing and names the file to remove.

**Test.** `a_pending_move_does_not_take_the_files_of_a_sole_voter`.
