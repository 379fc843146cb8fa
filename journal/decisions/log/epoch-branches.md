# Epochs form a tree, and their numbers decide nothing

Status: superseded in part by [upgrade-paths.md](../system/upgrade-paths.md)

The header of `crates/log/src/branch.rs` has the rule.

## Problem

An epoch is the upper half of the Raft term, so Raft lets the higher number win. That is right only if the higher epoch
descends from the lower. [Bug 16](../../bugs/second-recovery-reuses-epoch.md) numbered epochs by the clock, which makes two
recoveries that know nothing of each other distinct, but cannot order them. Three rounds of guards compared the numbers
at a start, and testers stopped a healthy majority after each: with a paused node, with the report of a stopped one, and
with a recovery by 0.2.0.

## Decision

After epoch 0, each message ends with the sender's branch: the epoch of its term, its last committed epoch, and the epochs
in its log. A receiver refuses it unless the side with the higher term has the other's committed epoch. Admission applies
the same comparison to reports. Only descriptions and read confirmations cross branches, and a node stops as diverged when a
quorum confirms a leader of another branch. The earlier guards are gone. Until the first forced recovery, no message changes.

## Options

All were judged by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| A better numbering | None exists: the two recoveries share no disk, and the guarantees do not depend on clocks |
| A stored chain of epochs, compared by prefix | An interrupted command that reached one node would make a branch of its own, and 0.2.0 sends no chain to store |
| The branch with a majority of the disks serves | Unsafe: [one old disk](../../bugs/old-disk-diverges-newest-epoch.md) gives the abandoned branch a majority |
| Peers that name a leader are the evidence | A resumed process names its old leader until its view is refreshed. A read confirmation needs no clock. |
| **A branch derived from the log, in which only committed epochs conflict** | Chosen. Raft replaces an uncommitted lower epoch, as it does an uncommitted term. |

Three cases needed care:

- **A term without its log.** An emptied participant has the new term before any entry. A running survivor learns that term only
  from it, so a node with a pending waiver counts as having the log. Among reports, one common descendant resolves such a pair.
- **0.2.0 adopts any higher term.** A node therefore asks it for a description before it sends a vote request, entries
  or, without a leader, its report.
- **0.2.0 does not say what its epoch descends from.** Its higher epoch is refused until it returns this node's last committed
  entry, or a quorum confirms its leader. The
  comparison of entries then decides whether the node follows or stops.

## Costs and limits

- If both branches answer and neither has a leader, the cluster waits for an operator. Before, the higher number won, which was
  right under correct clocks. The disks A, A, B arise both when B was abandoned and when A was abandoned and one disk is old, so
  no rule without a clock can choose.
- A node that has only the term of an interrupted second recovery, and none of the first one's entries, stops as diverged if the
  others serve without that term. It holds no lost write.
- Nodes of earlier releases still adopt each other's terms, so [an emptied one can join two branches](../../bugs/emptied-old-node-revives-abandoned-epoch.md).
- Two recoveries get the same number if both run on earlier releases, or if their clocks show the same second modulo 2^20.
- A node of an earlier release that has purged its log [can count as another branch](../../bugs/mixed-cluster-reports-false-branch.md) until it is upgraded.

The rules for nodes of earlier releases are superseded by [upgrade paths](../system/upgrade-paths.md).
