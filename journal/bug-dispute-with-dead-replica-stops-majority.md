# Bug: a dispute with a dead replica stops the intact majority

**Found by:** An independent tester of the fixes to checksums and space alarms (a model).

**How it showed:** A damaged replica disputed with an intact one and died. The third needed a checkpoint, which the
intact one refused, so nothing committed. Before the fix of bug 11, silence ended the dispute.

**Cause:** A disputed replica sends no checkpoint, and only an answer or a committed removal ends a dispute.

**Fix:** From cluster version 3, a disputed replica sends its checkpoint after 10 comparisons in which no opponent
answered, or only ones with a load mismatch. Bug 11 does not return: the copy is unverified, so it outvotes nobody, and it
inherits the dispute. A replica refuses a checkpoint whose dispute names it, unless its own rows are proven damaged. So
both versions of the rows last until an operator or a load mismatch decides.

**Cost:** Writes stop for about 10 s. If the survivor is the wrong one and nothing shows it, the lagging replica's old
rows are replaced, and two `disputed` replicas serve the wrong rows instead of one. An opponent that returns after the log
was truncated cannot catch up until the dispute is decided.

**Tests:** `a_majority_commits_without_an_opponent_and_does_not_replace_its_rows` and
`an_opponent_with_a_load_mismatch_blocks_no_state_transfer`.
The script of bug 11 now fails its setup: its damaged replica has a load mismatch, so the dispute ends before the
script's trigger.
