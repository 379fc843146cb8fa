# Cluster versions

Status: superseded in part by [upgrade-paths.md](upgrade-paths.md)

## The problem

Three experiments on 1b37842 and the commits before it gave wrong answers without any crash or partition.

| Experiment | Result | Cause |
|---|---|---|
| Two of three nodes get one more filter operator, and a write uses it | The third skips the write and answers strong reads wrongly, also after its upgrade | A parse error at apply was an ordinary refusal |
| Shard before e0d1e47, upgrade, delete all rows | An exact search returns 23 or 24 deleted rows | That commit changed the function from rows to shards, so deletes went to other shards |
| One log node runs a build without shard maps for 3 s | It stays a voter without the map | No node knew another's version |

The fix has to work against 0.1.0, which reads no version, and during a rolling upgrade from it.

## Where the version is recorded

| Option | Result |
|---|---|
| A new command or entry type | 0.1.0 would skip it, and checkpoints would need a new field |
| A field of the Raft membership | Changes the encoding of every membership entry |
| A metadata key | Chosen. The command, the checkpoint format and state transfer exist already. |

## Keeping an old build away

The leader can check every member and then append the version, but a member can be downgraded between the two.
That member would then receive entries that it skips.

| Option | Result |
|---|---|
| Mark a directory when the version entry is applied | Too late: a follower flushes later entries before it applies this one |
| Two phases: every member stores a promise, then the leader appends | Needs a new request and its retries. A member whose disk is emptied loses its promise, and could pass entries to an old build. |
| Every message carries the sender's required version, and the receiver stores a higher one before it processes the message | Chosen. Whoever holds an entry has stored its version, however it came. It costs one byte a message. |

0.1.0 ignores bytes after a greeting or an envelope, so both carry the new fields as a trailer and no old
protocol code remains. A node that is downgraded at the last moment is locked out with a directory that holds only
version 1 entries. If that happened to a majority at once, the cluster would have no quorum until they were upgraded
again. Index nodes name their version in every heartbeat and every pull, and a pull is checked again after its long poll.

The first plan let a node encode commands for the version that its store had applied. A lagging follower of a new
cluster would then have used the old meaning of a filter. Instead it uses its required version, and the leader
records that before it appends anything else.

For the directory, 0.1.0 needed a reason to stop:

| Option | Result |
|---|---|
| A higher format version in log frames | A good message, but the rows and indexes are opened, and may be changed, first. Index nodes have no log. |
| A higher format version of the checkpoint | Needs a whole checkpoint before the next message is processed |
| `LOCK` becomes a dangling symbolic link | Atomic, but tools that copy a directory fail on it |
| `LOCK` becomes a directory, with the version in a file name | Chosen. It is the first thing that either role opens, and a name cannot be torn. The message of 0.1.0 is only "cannot write to the data directory". |

## Stopping instead of skipping

A released log holds no command that 0.1.0 could not parse: every command came from `Command::encode`, and the
accepting node parsed a delete filter with the same parser that applies it. It does hold commands that were refused for
other reasons, such as a failed condition, and those replay as refusals. At version 1 an undecodable command is
still refused, because a 0.1.0 node beside this one would refuse it. From version 2 it ends the process.

Stopping on every filter that fails to parse was rejected. The old conditional write is parsed by the rules of
version 1, but a new node validates it by those of version 2, so any difference between the two would let one request stop
every replica at every restart. Only the commands of version 2 stop a node for their filter.

At first the log decoded a proposal only below the current version, to save a decode on each write. An existing
test that proposes arbitrary bytes then stopped its cluster, so the log now decodes every proposal.

## Rows to shards

A layout now ends with the version of its assignment function. Random rows are a weak test of that function,
because few lie near a boundary between shards. The golden test therefore bisects toward a boundary for 24 steps, on 400
pairs of rows for each of four combinations of metric and dimension. AVX-512, AVX2 and scalar code give the
same shards, so the function needed no change. NEON was not run.

Layouts from builds before e0d1e47 cannot be told from those of 0.1.0. Replacing every unversioned layout would
reindex every released cluster at its upgrade, so they count as version 1.

## Results

`tidegate check faults --upgrade-from` with a build of 1b37842, every kind of fault, and `--rate 300 --rows 5000`:

| Cluster | Seed | Faults | Operations | Violations |
|---|---|---|---|---|
| 5 replicas | 31 | 38 | 32,608 | 0 |
| 3 replicas of 2 shards | 32 | 38 | 53,260 | 0 |

`.ci/test-upgrade` took 3 min 54 s on a busy 32-core machine: 98 s to build 1b37842 with the dependencies already
compiled, 74 s to build this commit, and 60 s for the tests.

## What is not covered

Once the version has risen, the only way back is a backup. A single node has nobody to wait for, so for it
that is the first start. An explicit command to finish an upgrade would keep the way back open, but a cluster
whose operator forgets it would keep the old meaning of deletes.

What this entry says about mixed clusters with 0.1.0 and 0.2.0 is superseded by [upgrade paths](upgrade-paths.md).
