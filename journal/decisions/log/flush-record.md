# Restarting while a member is down

## Problem

A restarted voter needed a leader, or a report from every member. With one of three replicas down,
restarting a second left neither, and writes did not resume. With a zone of a 12-replica cluster down,
two restarts did the same, although 8 replicas ran with intact disks.

## Options

| Option | 3 replicas: one down, one restarts | 12 replicas: a zone down, restarts tolerated | Verdict |
|---|---|---|---|
| The rule as it was | Stops | 1 | |
| A fence from N - quorum + 1 nodes that never restarted | Stops: it needs 2 such nodes | 2 | Not built. The counts are calculated. It would cover two reboots of 12, which the record does not. |
| A marker written at a clean shutdown | Stops after SIGKILL | 1 after SIGKILL | Not built. A copy of the directory has the marker too. |
| Inode numbers and change times of the log files | Recovers | 8 | Not built. A block-level snapshot restores both. |
| **A record of the last flush in shared memory** | Recovers | 8 | Chosen. |

## What the record must hold

The model checker rejects three simpler records, each with two leaders in one term on 3 replicas:

| Record | Restarts to fail | How |
|---|---|---|
| In the data directory | 1 | It is rolled back with the log |
| The log position without the term | 1 | The old disk lacks only a vote |
| Term and position, without the fence | 2 | The first start on an old disk writes a record that matches it, and the second start believes it |

So the record carries the fence, and a mismatch erases it. A restart then only continues the previous
run, and needs no safety argument beyond Raft's.

The first plan trusted any disk that was at least as new as the record. That is wrong both ways. A
flush that replaces a conflicting suffix can lower the last position, so a kill before its record would
disqualify a good disk. And a disk far ahead of the record was written by a process that kept no
record, and may itself be old. The record must equal the state after one of the last two flushes.

## The record comes last

A node waits 1 s after a quorum has reported before it uses the record. Whenever a leader or all members
are there, they decide, as before.

## A replica that ran elsewhere

The first version could lose a write: a replica moves away under the same URL, acknowledges a write, returns to the
directory that it left on a machine that has not rebooted, and finds no leader and a member missing. Its record matches.

| Option | Verdict |
|---|---|
| Trust the record only if no peer has a newer log | Rejected on paper: a follower is nearly always behind |
| Peers report each member's last rejoin entry | Rejected on paper: an admission by reports writes no entry |
| Any rejoin entry invalidates the record | Rejected on paper: a restarted node asks a leader that has just lost its quorum, and so invalidates its own record |
| Peers confirm the record's id | Fails the model with 5 replicas: two that return together confirm each other's past |
| The same, counting only confirmed or admitted peers | Fails the model with 3: a returned node is admitted by its peers, and keeps old confirmations |
| The same, keeping at admission only the confirmations of the confirming *members* | We believed this safe. The model failed it in 7 steps: the member was there under another record. |
| **The same, keeping only those of the confirming *records*** | Kept. Safe in 5.2M states (3 replicas, 6 restarts) and 4.5M (5 replicas, of which 2 restart 4 times). |

The model is `crates/simulation/src/record_model.rs`. The price is two peer messages, so a cluster at version 1 waits for all members, as release 0.1 did.

## Result

On a debug build on one machine, writes resumed 1.1 to 1.4 s after the restarted processes were started,
in 12 trials with SIGKILL: 1 or 2 restarts of 3 replicas with one down, and 2 or 8 of 12 with four down.

## Files

Named by cluster id, files would pile up with every test cluster, and an empty directory could not find
its file to erase the fence. They are named by replica and URL. Each start
used to remove those whose log was gone, which [could hide a rollback](../../bugs/neighbor-removes-flush-record.md). The cost of a flush is one more `pwrite`, to memory.
