# Continuing with a minority

The header of `crates/log/src/minority/mod.rs` has the rules, and `command.rs` beside it the steps.

## Problem

An independent check (a model) powered off two zones of twelve replicas for good. The four survivors had every row, but refused `backup`, `export` and `proceed-without`, whose error advised
restoring a backup. Only eight empty nodes at the lost URLs got the cluster running. Standbys in another region would have been in the same position.

The earlier forced recovery kept the membership and took a quorum. The members that it left behind were therefore a minority, and could never serve. Here they are a majority, and can.

## Options

All were judged by reasoning; only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| How to continue | Found a new cluster from one survivor's rows, as after a restore | A new cluster id separates the two groups for free. But every token becomes invalid, clients and index nodes are bound to the old id, and the other survivors must be emptied. |
| | An offline command that edits one data directory | The operator must find the newest survivor and stop it, and can run it on two. |
| | Simulate the lost members as empty voters | A quorum would need them for ever. |
| | **Append a membership entry in a new epoch to the newest log** | Chosen. Raft elects its holder, and epochs already invalidate tokens, rebuild shard copies and refuse increments. It is the same command. |
| How to treat returning members | Ignore them | One reply with the new term is enough for the old majority to elect a leader in the same epoch, with another log. |
| | Refuse them | They would serve a second database for ever. |
| | **Refuse them with the recovery, on which they stop** | Chosen. The refusal needs no knowledge of the sender but the epoch that each frame already has. |
| When they stop | Only once the new epoch has committed | A returning majority could then undo an interrupted command without loss. But survivors that have stored the first step could rejoin neither side. |
| | **From the first step** | Chosen. A repeated command always finishes, and stopped nodes keep their files. |
| Two recovered groups | Both stop | Safe, but the operator has no command that revives one. |
| | **The higher epoch wins** | Chosen. It is normally the operator's later decision. The epoch's remainder names the group, so two commands in one second differ. |
| A stale backup | A large `max_staleness_ms` | A rebooted node has no confirmation of any age. |
| | **`allow_stale` on dumps only** | Chosen. The command picks the newest node and prints the time of its watermark. |

Two groups that have recovered apart do not list each other, so refusals alone never reach them. That is why nodes also announce the recovery, for ever: a node cannot know that a lost machine will not return.

Keys of the log cannot authorize the command or the backup. A revoked key must fail within 5 s, which takes a quorum.

## Partitions

A survivor cannot tell a partition from a loss. The command therefore also asks the named members from the operator's machine, and refuses if one answers. The coordinator asks the survivors for a leader again
just before the first step, because its plan has waited up to 3 s for the silent members.

If neither reaches a running majority, two databases exist until the first contact. Each refuses the other's tokens, so no session reads from both. A token of an unknown epoch could stop the old group sooner,
but tokens are not signed, so any client could then stop a cluster.

## What the simulation found

The scenario `lost-majority` crashes survivors between the steps, runs two commands at once, lets the majority return during the command, and recovers two groups.
The first version failed 4 of about 130 seeds, all in the report. A repeated command raced with the attempt before it, read the applied timestamp of the new epoch, and so claimed that
lost writes were kept. The report now ends at the start of any epoch that its plan has not seen, and the command prints it before the first step.

After that, 200 seeds with six replicas passed. Twelve local processes under 20 writes and searches a second lost two zones: the command took 0.5 to 1.8 s on busy cores in three runs, and no acknowledged write was lost.
Hosts that drop packets instead of refusing them were only simulated. Each of the two plans then waits for the connection timeout.

## Limits

- The survivors' membership knows the lost URLs as removed, so [the witness rule](membership-witnesses.md) allows only half of the later voters to reuse them. Four survivors grew to eight at the old URLs, and to twelve at new ones.
- A kept write's token is refused if the lost majority committed the write in a later term than the recovered log ends in. That is safe.
- A recovery of the old quorum in the second that a minority's epoch names gets the same number. Neither group stops then.
