# Bug: the help-desk example kept a lost token after `load`

Found by an independent tester of the clients (a model).

**Cause.** It merged the saved token into that of the new session, and a merge keeps the position that `proceed-without` lost.

**Fix.** A command replaces the token that it found at its start, and merges only one that an overlapping command has saved since.

**Test.** `test_new_session_replaces_a_token_of_an_earlier_epoch` failed before the fix.
