# The rejoin rule

Status: superseded in part by [flush-record.md](flush-record.md) and [silent-voters.md](silent-voters.md)

The header of `crates/log/src/rejoin/mod.rs` has the rule and its argument. This is how it got there. [The flush record](flush-record.md)
supersedes it for a process that restarts without a reboot.

## Problem

A replica may come back with an empty or older directory, and cannot tell. With three replicas, a write
on A and B, an old disk on B and A still down, plain Raft lets B and C elect a leader without the write.
`an_old_disk_forms_no_quorum_that_lacks_an_acknowledged_write` sets up exactly that.

## Keeping a recovering node out of openraft's quorums

| Option | Verdict |
|---|---|
| A new node id, joining as a learner (openraft's advice) | Needs a leader, so a full restart never recovers; and an old disk does not know that it is old |
| Replicate normally, and drop the acknowledgements at the leader | From the source: the search for the matching position needs acknowledgements, so replication stalls |
| Acknowledge only entries that are already committed | From the source: any acknowledgement also counts toward read confirmation, so a deposed leader could confirm a stale read |
| Refuse everything, and pull the log until the node holds its rejoin entry | Works, but is a second replication path for every restart |
| **Refuse everything until the node has a fence, then let the leader replicate** | Chosen |

The last is a relaxation of the design, which required the node to *hold* its rejoin entry. Knowing the
entry's position is enough: the node then votes as if it held it. Both sources of a fence became one
mechanism, and the model check found the relaxation safe within its bounds.

openraft counts a candidate's own vote without asking. So the same check runs on outgoing vote requests,
and a refusal is returned as a rejection that carries the fence's term. That also advances the
candidate past the fence, with no extra code.

## Two bugs in the first version

Both were found by reasoning and then reproduced by the model checker, before the code first ran.

- **One round of reports is unsafe**, although the design specified it. Reports are not simultaneous. A
  leader can complete a quorum from A's old acknowledgement and that of a node which has already
  reported, and then lose its own disk before it reports. The model needs five replicas for this. The
  fix is a second round.
- **The fence's term was only in memory.** Three rollbacks in a row, each after the previous node had
  recovered, gave two leaders in one term with three replicas. The term is now stored and reported.

## Epochs

The first idea was a `NewEpoch` log entry. It can be lost between the election and its commit, and the
new leader can reuse a term that the missing member has seen, which gives two different entries one id.
Putting the epoch in the upper half of the term solves both: the first entry of any kind starts it.

A member that returns with lost writes could wipe itself. It stops and keeps its files instead, because
they may be the only copy.

## Found by tests

| Symptom | Cause | Fix |
|---|---|---|
| State transfer came from the leader in 6 of 24 runs | The source was chosen before the node's view named the leader | Take the leader from the request |
| An emptied node waited forever after its seeds had been replaced (fault runner) | It asked only its seeds | It also asks peers that connect to it |
| Two emptied nodes waited forever when each was the only live seed of the other (fault runner) | Any answer from a seed ruled out those peers, even one without a cluster | Then it believes a peer whose cluster has a leader. A leftover member has none, so it cannot capture nodes that wait for `cluster init`. |
| A clean restart reinserted every row (failure-case test) | No row checkpoint existed below 64 MiB of writes | Checkpoint at shutdown |

A replica that was removed while it was cut off kept reporting `is_voter`, although it served nothing.
Since 3a9e0b6 it asks the other members, and reports that it is not one.

## A side effect

Because any restart is safe, a storage failure only restarts consensus inside the process. A full disk,
a checksum failure and a damaged download all share that one recovery path.
