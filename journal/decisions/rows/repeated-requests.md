# The leader recognizes every repeat, and a quorum confirms its result

## Problem

Repeats were recognized only at apply, by each replica alone. So a repeat's rows
[reached a purged log](../../bugs/duplicate-after-purge-logs-deleted-row.md), and its answer was
[whatever the leader's rows had once given](../../bugs/disputed-replica-repeats-wrong-result.md).

## Recognizing a repeat

| Option | Result |
|---|---|
| Look up only ids that precede a purge, under the writer's lock (0.3.0) | Five open cases, because a node must know of the purge |
| Look up every id under that lock | Not built: each batch would wait for the entry that is being applied, up to 4 ms |
| Give the deduplication window its own lock, held for one lookup or insertion | Chosen. A write takes it twice on each replica, and once more on the leader. |

A repeat becomes an outcome query, which has no rows and never applies. Only a staged commit stays, because it removes parts.
The repeat of a refused staged write keeps its code but gets a general message, since no single command has all its rows.

A duplicate that is appended before the leader has applied the first copy still has rows. A requested purge therefore commits one
refused command first, which follows all such duplicates. `a_purge_covers_a_duplicate_that_is_still_being_replicated` fails without it.
That replaces the second pass. Beside a paused replica, the purge now always
waits the 2 s for which the log is kept for that replica; before, it did so only if a tick or a write had intervened.

## Confirming its result

| Option | Result |
|---|---|
| A digest of the stored results in the checksum | Not built. A restarted leader would answer for seconds before the first comparison. Intact replicas store different results after a repair. An overwrite would no longer end a dispute, and one wrong count would rebuild a replica whose rows are right. |
| Ask the voters for the results of the repeated ids | Chosen. It costs a first copy nothing, and a repeat one more round trip. |

A plain majority was the first design, and is wrong. Once an overwrite has ended a dispute, the damaged replica can send its checkpoint
to the third one, and the two outvote the intact replica. So a marker records through which timestamp results are copies.

Requiring a majority of computed results is too strict: with one replica down and another just transferred, no repeat would get a
result, without any damage. So a quorum without a conflict also suffices, once every voter has answered or timed out. If the only
reachable results are a damaged one and its copies, that one is returned. The same holds for rows in that situation.

Two replicas that disagree give `OUTCOME_UNKNOWN` until a third answers, also if the intact one leads. Nothing shows which it is.

The writes that share a frame or a forwarded batch with a repeat wait for its confirmation. The leader's other writes do not.

## What was measured

This change fixes wrong results. Its CPU cost was measured only [together with other changes](../system/seam-cost.md), where it was below the noise.
