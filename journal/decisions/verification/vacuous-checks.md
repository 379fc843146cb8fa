# Checks that could not fail, and missing assertions

A review of release 0.3.0 (by a model) listed both. A developer (a model) checked each item on 0.4.0.
The stricter harnesses at once found [a shutdown that aborts](../../bugs/shutdown-aborts-with-open-connections.md).

## A node's panic fails its test

A node now aborts on a panic in debug builds too. Each row was checked with a build whose nodes panic in a background thread.

| Harness | Check |
|---|---|
| `LocalCluster`: failure cases, upgrades, fault runs | Its drop reads every log in the directory, including those of removed nodes. |
| Tests of commands | A process must not end with SIGABRT, and the logs of `cluster up` are read. |
| Nodes in the test's process: log, server, change streams | A [guard](../../../crates/core/tests/support/panic_guard.rs) records any panic outside test code. |
| The simulation | It aborts. |
| Python, TypeScript, external tools | The teardown reads the logs. Restarted nodes and pods must not end with SIGABRT. |
| Known bugs | An aborted node is a setup error. |

The few unit tests that start one log or node have no guard.
A setup error already failed an expected failure, unless `taskset` or `unshare` exited with 1. That now fails it too.

## Assertions

| Invariant | Outcome |
|---|---|
| A received watermark covers the sent token | `UNAVAILABLE` in all three clients, and so on forwarding nodes and index nodes. |
| Hits are at most W, and one id has one version | The attempt of the search fails with `UNAVAILABLE`. Only hits that reach the merge's collector are compared. It costs one hash lookup for each merged hit. |
| One result for each command | `OUTCOME_UNKNOWN` for the batch, and a panic in debug builds. No test provokes it. |
| The installed log id is the one that Raft expects | A storage error. openraft itself ignores a snapshot behind its committed id. No test provokes it. |
| `advance` keeps the cluster id | Debug builds only. Every caller validates the token first. |
| Sketches have no gap | Not added, because a response does not state its start. Every response extends or clears the table, and a snapshot never has sketches. |
| An index lists every match of a delete's filter | Debug builds test up to 2,048 slots, a range that varies with the rows. |
| A request id is new to the window | Debug builds only |
| Attribute indexes match the rows | See [the wrong count](../../bugs/count-off-by-one.md). |

## Checks that could not fail

| Test | Outcome |
|---|---|
| A purge through a lagging replica | One purge must succeed, and it must include the new member. |
| The purge's markers miss the hash of an id | `a_purge_removes_deleted_rows_from_every_image` already searches for it. |
| A write with a token from the future | The test asserts that it commits at the present timestamp. The manual said `NOT_READY`, which holds for reads, and was corrected. |
| Queued updates enter the log once | The log must also grow by half of the requests' size. |
| A leader that shuts down keeps its writes | A refused write must be absent. A new test with a sole voter requires the commit. |
| A timeout counts as a refusal | Fourteen checks now require `UNAVAILABLE`. A refilling founder first has to lose its leader, because until then it rightly forwards a write and reports `OUTCOME_UNKNOWN`. The others mean only "not acknowledged". The expected failure first requires its cause. |
| The stream's model skips a search without a view | Some search must be checked, as some view already had to be. |
| Scripts in `timing_dependent` accept every outcome | They accept a pass and their bug, by design, but no panic and no setup error. |
| The restart with 500,000 rows never runs | Left. The same check runs with 50,000. |

## Dependence on scheduling

None of these was changed here. [The failures that occurred](intermittent-tests.md) have their own entry.

| Pattern | State |
|---|---|
| The leader stays | The tests that required one term are in the simulation. Others still assume that it stays during their setup. |
| SIGSTOP is synchronous | Fixed: a pause waits for every thread. |
| Ports are probed, then released | Rust, TypeScript and known-bug tests have their own networks in CI. The Python and external tests use disjoint ranges. |
| Unbounded loops and waits | Left. nextest fails a test after 20 minutes. |
| State without a wait, metrics at different times, single attempts, retries without `request_id`, sleeps | Left, and not examined one by one. They can fail a correct product, but cannot hide a wrong one. |

## Tests that were weaker or narrower

These are from [the review of changed tests](changed-tests.md).

| Test | Outcome |
|---|---|
| Round trips of 1 s | The simulation requires a write through each replica within the script's 10 s. |
| A stalled disk | A script blocks the real `fsync` and limits the memory. 0.3.0 fails it. |
| A bad block after the last frame | The script is back. 0.3.0 fails it. |
| Two alternating clocks | A test on a store covers cluster versions 3 and 4. |
| An import on a slowing link | A test with a paused clock covers the new `request_id`. The run of 2 minutes stays out. |
| The returning follower | It is first a slow relay, and the simulated cluster has a secret. |
| The repeated addition of a learner | It is not repeated once it was acknowledged, so a lost committed promotion fails the run. |
| A campaign without pre-votes | The scenario now heals the partition, and requires the same term afterwards. |
| A purge's "Directory not empty" | [It has a test.](../../bugs/purge-races-with-shard-removal.md) |
| A slow uplink, the three scheduler scripts, the hybrid search's 30 s | **Still weaker.** Each limits elapsed time on real threads, which load alone exceeds. |
| A node that is filled with long strings | **Still missing.** Such strings now leave the memory, so the old workload cannot fill a node. |
| A second lost disk just after the founding | **Still narrower.** That cluster waits for an operator by design. |
| A learner that no remaining voter knows | [Fixed, with two tests.](../../bugs/recovery-ignores-unknown-learner.md) |

## The previous reviewer's changes

All five are as strict as what they replaced, by reading. The limit on CPU time counts only live `log-apply` threads, which exit after 10 idle seconds.
So it can miss the load of the rows, but it covers the update, which directly precedes it.
