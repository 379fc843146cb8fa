# Standbys, and the replacement of a lost voter

The headers in `crates/log/src/standby` and `rejoin/memberships.rs` have the rules.

## Problem

An independent check (a model) killed one of twelve replicas beside a running spare. After 120 s the dead replica still voted, the spare was unused, and every purge failed.
The repair was `member replace`, and then new seeds on every node. Read capacity could grow only with the quorum.

## A standby is a learner

The membership entry and the peer messages use postcard, which has no optional fields, so a flag in `Member` would have changed the format of every log and checkpoint.
Instead every learner is a standby, and `--standby` only makes an unlisted node ask to be listed. Backpressure, space alarms, checksum votes and fences already counted only voters. Three places did not:
a learner could relay fragments to the voters of its zone, counted itself in its quorum's round trip, and raised the voters' terms in partial rounds.
We missed a fourth: its [confirmations of flush records](../../bugs/promoted-standby-admits-old-disk.md) outlasted its promotion.

## What happens to the replaced voter

| Option | Result |
|---|---|
| Remove it | Later memberships know its URL as removed, so it is no witness after it has returned. By the rule, three voters and three standbys are refused their third replacement. |
| Keep it as a standby for ever | Lost standbys accumulate among the seeds, until a recovery after a reboot waits for them. |
| **Keep it, and remove lost standbys only beyond the number that a recovery can do without** | Chosen. A metadata key lets such a node return, unlike one that an operator has removed. |

## Whether a recovery awaits standbys

An old disk does not know that a standby has been promoted. If a recovery awaited no standby, two replacements among three voters would let the last founder's old disk revive the founding membership with the two replaced nodes.
If it awaited all, a lost zone with one standby would stop the recoveries of [silent-voters.md](silent-voters.md).

After j replacements among n voters, a membership that does without k standbys and d voters keeps at least n − k − d witnesses, whatever j is. It needs half of n, rounded up.
With d = 1 for even n from 6, k is the largest minority. So replacements among the nodes that the seeds name are never refused.

**A first version skipped every learner.** Four existing tests failed: the node that `member replace` adds was no witness of that command any more, so commands that 0.4.0 accepts were refused.
Now only a learner that an earlier entry lists too is skipped, and a standby joins with two entries.

**What still needs seeds.** A standby that no voter's seeds name is unknown to a disk from the founding. Nothing stored on that disk can help, because it is rolled back too.
Such standbys replace founders only while a majority of those vote.

## Purges

Removing a lost replica would unblock purges too, but a voter without a standby cannot be removed safely by itself. So the purge reports it as deferred, and the log records the purge's timestamp.
That is written after the nodes have answered. Written first, it would start a second purge on a node whose first one was still running.

## The readiness of a replica with a space alarm

Kubernetes uses one probe for the disruption budget and for the Service. If every alarm failed it, a full cluster would have no pod for the deletes that end the alarm.
`/readyz/quorum` therefore fails only while the other voters are a quorum with space.

## Distance in the clients

A distant node that answers a stream of requests is never silent for 20 ms, so the routers saw it as healthy. They now keep the shortest time in which each node has answered.
Pings have no ids, and the answer to an earlier ping can follow a later one at once, so only a frame after a pause of one round trip is timed.

## Result

`benchmarks/faults/standby.py` puts the standby behind a round trip of 80 ms, and kills a voter of its zone after 15 of 30 s, with a member timeout of 5 s. At the end a write commits only with the standby's vote.
Single runs of a release build with 100,000 rows in memory-backed files; all processes share 8 cores of a busy machine. Percentiles are of the worst window.

| Voters | Writes/s | Killed | Failed requests | Write p99 | Standby's lag, median and highest | Failed reads on it | Replaced after |
|---|---|---|---|---|---|---|---|
| 12 | 8,000 | A follower | 0 | 26 ms | 139 and 190 ms | 0 of 131 | 8.0 s |
| 5 | 30,000 | The leader | 0 | 87 ms | 135 and 1,948 ms | 2 of 115 | 8.1 s |
| 12 | 30,000 | A follower | 7.3% | 1,016 ms | 141 and 683 ms | 0 of 101 | 7.7 s |

The last row has 0.6 cores for each replica. No run without the standby or with more cores has shown that this is the cause. The two failed reads were not traced; the lag suggests the change of the leader.

With three standbys among the seeds, twelve voters of a debug build wrote again 4.7 s after a power loss that left one voter and all standbys dead. With a zone down and two reboots, the longest gap was 7.8 s, of which the nodes were off for 3.

## Model checks

The membership model calls the production rules for witnesses and for silent standbys. Each of these is safe, with lagging voters:

| Voters | Standbys | Among the seeds | Changes | States |
|---|---|---|---|---|
| 3 | 3 | 3; 1; 0 | 3 replacements | 2,533; 877; 877 |
| 4 | 2 | 2 | 2 replacements | 1,089 |
| 6 | 1 | 1 | 1 replacement | 583 |
| From 1 to 4; to 5 | The next voter | Any | 5; 4 of any kind | 46,843; 12,176 |

A recovery that awaits no standby, a check that ignores the skipped ones, and no check each have a counterexample. All 12,424 sequences of up to four replacements among seven listed nodes are accepted.
No model has a standby's removal together with later replacements, or more than seven nodes.

## Found on oversubscribed cores

- A voter stopped during another's replacement, after the joint entry. The final entry lacked a witness, and the stopped voter could not be replaced during the change. The leader now undoes such a replacement if its voter has returned.
- A change of the leader between a standby's two entries left it awaited. The standby now repeats its request until a leader has completed it.
