# Rejoining while voters are silent

The header of `crates/log/src/rejoin/partial.rs` has the rule and its argument.

## Problem

Without a leader or a flush record, a node needed a report from every voter. An independent check (a model) stopped twelve replicas in two ways: with a zone
down and two more rebooted, and with a power loss after which one machine stayed dead. Both stayed down with 11 of 12 running, until an operator ran `proceed-without`.
The argument that [three members must wait](../../bugs/reboot-with-member-down-stops-majority.md) does not cover either case.

## Options

| Option | Verdict |
|---|---|
| Trust a flushed disk, as Raft does | One restored image loses a write. |
| Count silent voters toward the minority, and accept any quorum | It loses a write with one old disk and enough silent voters. Silence may stop the cluster, but must not do that. |
| **Require a current disk in every quorum** | Chosen: reporters − min(unproven reporters, largest minority) ≥ voters − quorum + 1, after the reporters have fenced a silent leader. |

## What the proposed rule lacked

The count was right for a fixed membership. The rest needed five corrections. Each was suspected on paper, and then confirmed by a model.

| Hole | Correction | Weaker rule that shows it |
|---|---|---|
| A silent *candidate* holds a forgotten vote in a term that no reporter has seen. No raised term is known to be above it, so that term gets two leaders. | A candidate leads only after its quorum confirms that it still holds the votes. | `unconfirmed-votes` |
| Reports have different ages, so more than a minority can have come from old disks. | Only reporters that answer two rounds from one run count. | `ignore-runs` |
| A removal from twelve voters had one entry, which six could commit. The other six then admit one of those without it. | Such a removal has a joint entry. | `SkipJointRemoval` |
| An earlier membership recovers without its only intact [witness](membership-witnesses.md), or without the only voter whose seeds name the witnesses. | Changes are checked without each such voter and its seeds. | `IgnoreSilentVoter` |
| The silent node may be a later member that only a seed names. | Only voters may be silent, not other seeds. | `IgnoreSeedsWithSilentVoter` |

Two more came from reading, and no model has them:

- A flush record proves nothing until a quorum has confirmed it, because the replica [may have run elsewhere](flush-record.md#a-replica-that-ran-elsewhere). So the rule counts admitted reporters, not records.
  With four of twelve down, two rebooted and a third process restarted, the cluster still waits.
- The first version raised a reporter's term by a vote for itself. openraft then keeps a leader's state, and goes on counting in the old term. The vote now names another replica number.

Other ways to stop the silent candidate were rejected on paper. A large jump of the term fails when an interrupted recovery has left that jump on the silent node alone.
A pre-vote that stores the term can be forgotten like a vote. The confirmation must also follow *all* counted grants, or a late grant completes a quorum that never existed at one instant.

Four voters keep the majority, although half would be safe. Most clusters pass through that size, and every later change would need one more witness.

Everything is gated on cluster version 5: earlier candidates confirm no votes, and earlier leaders remove a voter with one entry.

## Model checks

`check_partial_rejoin` has a log of one entry, and calls the production `EvidenceRule`. Its four replicas use the rule of larger even numbers.

| Replicas | Terms | Campaigns | Restarts | Reports one by one | States |
|---|---|---|---|---|---|
| 4 | 3 | 2 | 2 | Yes | 1,120,166 |
| 5 | 3 | 2 | 2 | No | 1,641,949 |
| 6 | 3 | 2 | 1 | No | 228,040 |
| 6 | 2 | 1, already won | 3 | Yes | 387,658 |
| 7 | 3 | 2 | 1 | No | 570,378 |

Six replicas with two campaigns and two restarts did not finish in 60 s. `fewer-disks`, `smaller-minority`, `single-bound` and `same-term` each let a quorum elect a log without a committed entry.
`ignore-runs` only leaves an entry on less than a quorum within these bounds. It first passed, because the model had no way to catch up without a new leader, so no disk was repaired in time for the next loss.

The membership model starts from six founders. It checks one change with lagging voters, and two without. No model mixes this source of a fence with the other three; the simulation does.

## Result

Twelve processes of a debug build on four cores, under the light load of the reproductions. The node's 4 s of peer discovery are most of the time.

| Failure | Before | First write after the start |
|---|---|---|
| A zone is down, and two replicas reboot | None in 120 s | 4.5 s |
| All lose power, and one stays dead | None in 120 s | 4.6 s |
| Two zones lose power, and one replica stays dead | None in 30 s | 4.7 s |

## Cost

An election of four or more voters takes one more round trip. Simulated failovers of seven replicas, as the median and range of six seeds:

| Round trip | Version 4 | Version 5 |
|---|---|---|
| 0.3 s | 1.2 s (0.8 to 1.45) | 1.2 s (1.1 to 1.7) |
| 0.5 s | 1.3 s (1.3 to 2.4) | 1.8 s (1.8 to 2.15) |
| 1 s | 2.6 s (2.55 to 4.6) | 3.85 s (3.2 to 4.05) |

The first version failed the scenario `very-slow-links` on three replicas. A quorum with one other voter now skips the confirmation, and a voter refuses pre-votes for two round trips after
its grant. The two were not measured apart. Three replicas then passed 12 of 12 seeds. Five passed 11 of 12, against 12 at version 4.

A cluster that has had 6, 8, 10 or 12 voters needs one more witness for each change, and the seeds of two voters where those of one sufficed.
