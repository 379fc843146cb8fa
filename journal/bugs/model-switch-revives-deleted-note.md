# Bug: the guide to switching models could revive a deleted note

Found by an independent tester of the API (a model).

A save waited in the embedding model between its two writes. Another user deleted the note, the old collection was deleted, and the save wrote its text again.

**Cause.** The fallback to the new collection had no condition, although the save had already applied to the old one.

**Fix.** Each save first records its start in a third collection, and the fallback has a condition on that record. This costs one small write for each save during a switch.
The new collection alone cannot tell a deleted note from one that was never copied, and freezing the old one would stop saves for a whole backfill.

**Test.** `test_a_save_that_spans_the_last_step_does_not_undo_a_later_delete` failed before the fix.

**Later.** A tester of the fix (a model) showed that a save which began first could commit second, after which the other applied twice. The write to the old collection
now has the condition too. `test_a_save_does_not_commit_after_one_that_began_later` failed before that.
