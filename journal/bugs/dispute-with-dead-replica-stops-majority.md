# Bug: a dispute with a dead replica stops the intact majority

**Found by:** An independent tester of the fixes to checksums and space alarms (a model).

Status: fixed

**How it showed:** A damaged replica disputed with an intact one and died. The third needed a checkpoint, which the
intact one refused, so nothing committed. Before the fix of bug 11, silence ended the dispute.

**Cause:** A disputed replica sends no checkpoint, and only an answer or a committed removal ends a dispute.

**Why the checkpoint stays refused:** Sending a checkpoint while the opponent is silent breaks the documented rule, and would let a
damaged survivor spread its rows, which is bug 11. Starting an empty node at the URL of the dead one
ends the outage; `checksum.problem` and docs/internals/checksums.md now say so.

**An attempt that was undone (0a6394e):** A disputed replica sent its checkpoint after 10 comparisons in which no opponent
answered, or only ones with a load mismatch. The copy was unverified and inherited the dispute, and the opponent refused
such a checkpoint, so both versions of the rows lasted. Writes resumed after about 10 s. But a damaged survivor spread its
rows, and [the intact replica could not win](intact-replica-cannot-win-dispute.md). Without a load mismatch, a survivor
sees the same whether it or its opponent is wrong, so no rule on silence is safe. Wrong rows are worse than an outage with
a remedy.

**A second attempt that was undone (a2176bb):** No dispute started with a replica that reported a load mismatch. That
[let a damaged survivor spread its rows](load-mismatch-hides-dispute.md). A narrower rule would skip the dispute only
if the opponent's saved minus loaded checksum equals the difference between the two replicas. It needs a new field in
the report, and would not cover damage to a logged entry.

**Fix:** A replica in a dispute keeps its log for any other voter that could still replay it. The purge waits, and the retention grows as for a state
transfer, within half of the free disk space. A space alarm ends both. The third replica then computes its own rows, and settles the dispute.

**Safety:** The rules for transfers and votes are unchanged, so no disputed row spreads. Deleted data stays in the log for longer, as it does on the stopped replica.

**Rejected:** A copy that votes but does not serve would also cover a replica that was behind the log before the dispute began. It would overwrite
that replica's rows, which can be the last intact copy. So that case still needs the operator, and is in `docs/reference/limits.md`.

**Tests:** `a_stopped_replica_settles_a_dispute_after_a_purge_and_the_death_of_one_side` replaces the script.
`a_dispute_outlasts_silence_and_a_restart_and_ends_when_a_disk_is_emptied` shows the limit and its remedy. Its setup now purges before the damage.
