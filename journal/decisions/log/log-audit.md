# What the log assumes of openraft and the file system

The log's code was read against the documentation of openraft 0.10.2's storage, network and
configuration interfaces, and parts of its source. openraft's own storage test suite was not run: it
expects a snapshot of everything applied, and ours is the last row checkpoint.

## Mismatches, all fixed

| Assumption | Fact | Fix |
|---|---|---|
| After a failed `fdatasync`, reopening the log shows what the disk has | Linux marks the unwritten pages clean and keeps them. Recovery would verify them, and the node could acknowledge entries that are not on disk. | A failed sync evicts the file's pages. No test covers it, since that needs a failing block device. |
| A stalled apply delays only acknowledgements of entries | Raft's core blocks once 1,024 commands wait for the state machine, and then neither votes nor answers heartbeats | The channel is larger than the 32 MiB of unapplied log can fill |
| A replication stream may go on after an error | It must end, and a stopping leader polls it until it does | It ends at the first error |
| After a failed relay fetch, the leader's next stream starts at once | Requests of a dropped stream are still served, and each waited for its own timeout | They fail at once |
| A removed member receives the membership that removes it | Its log can end before that entry | It asks its peers |

## Checked and found to hold

| Assumption | Why it holds |
|---|---|
| Votes and entries become durable in order; entries are readable before their flush | One writer thread, and unflushed entries are always cached |
| A purge after a state transfer waits for the installation | openraft gives the purge command that condition |
| `ForwardToLeader` means that nothing was appended | An appended entry that is lost gives `LogEntryDiscarded`, which becomes `OUTCOME_UNKNOWN` |
| Requests without entries may be merged | The stream's contract allows it |
| A dropped stream leaves its connection usable | The connection's task writes whole frames, and replies are matched by id |
| An apply may outlive its Raft instance | Shutdown joins only the core, so applied entries are skipped |
| `allow_log_reversion` is safe | Not by itself; the [rejoin rule](../../../docs/internals/rejoin.md) makes it so |
| A new or renamed segment survives a crash | The directory is synced before the first frame |
| Removing a segment needs no directory sync | One that reappears holds only entries up to the checkpoint |
| The largest message fits a frame | 96 MiB of command and 4 MiB of earlier entries, against 104 MiB |

## Our log files against the `raft-log` crate

One append, purge and flush at a time, with 16 MiB segments and 16 MiB retained, in the steady state.
`raft-log` 0.4.6 ran with its 1 ms batching delay set to 0. Three alternating runs on two reserved cores
of a busy machine, in µs:

| Entry | p50, ours | p50, `raft-log` | CPU, ours | CPU, `raft-log` |
|---|---|---|---|---|
| 350 bytes | 316–467 | 389–481 | 133–198 | 153–200 |
| 50 KB, about the reference load's | 371–408 | 697–767 | 168–193 | 306–330 |
| 1 MiB | 872–1,246 | 1,972–2,083 | 555–662 | 1,226–1,477 |

After one bit in the middle of its file was flipped, `raft-log` refused to open. Ours cuts the log there,
and the replica fetches the rest from its peers. Ours stays: it takes about half the time and CPU under
load, probably because it overwrites reused segments, and it recovers from damage without an operator.
