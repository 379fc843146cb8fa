# Bug 66: a clock jump removed the session's fresh note from its token

**Found by** the developers ([clock jumps](../decisions/log/clock-jumps.md)), and reproduced by an independent tester of the documents
(a model): after a jump of 90 s and one more write, 2% to 4% of the searches omitted the note.

**Cause.** A token dropped rows by the difference of their commit timestamps, which includes the jump.

**Fix.** A token names the 16 newest upserted rows, whatever their age, in Rust and in Python. Removing only the 60 s
window, as suggested, would have left the bug in the 2 s window, for a session with more than nine recent rows.
This also closes the lead that a quick writer missed a row behind 9 to 15 newer ones.

**Cost.** A search of a long session scores 16 own rows instead of about 9, and its token has 375 characters instead of 226.

**Test.** `the_newest_rows_are_kept_whatever_the_time_between_writes` in `crates/core/src/token.rs`, and its counterpart in
`clients/python/tests/test_token.py`. They replace the tests of the windows. The script reports 0 misses in 1,000.
