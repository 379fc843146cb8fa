# Running the stages of CI side by side

`.ci/run` took 1,435 s on 32 cores. Its stages and 24 integration binaries ran one after another, and it compiled two old releases.
Most tests wait: the Rust tests took 5,300 s in sum, but 2,400 s of CPU.

It now has two phases. The first compiles, installs and lints. The second tests.
With the dependencies compiled, they took 219 s and 366 s at 7e82d66.

| Option | Result |
|---|---|
| `cargo nextest` | All Rust tests take 280 s on 20 cores of a busy machine. The simulation starts first; it had run alone for the last minute. |
| Tests beside the compilers | Not tried. Tests with timeouts fail at a load average over 100. |
| The scripts of known bugs on three eighths of the cores | Chosen, because several saturate their cores on purpose. They are the longest stage. |
| The previous release in the tests' target directory | Chosen, since it shares every dependency. Cargo's hashes ignore a workspace's location, so the two versions must differ. Adding a suffix to the old one changed the release that its nodes report, and failed an upgrade test. |
| A network, process ids and `/dev/shm` for each test (`.ci/isolate`) | Chosen. With only a private network, every test picks the same ports, and so shares the flush records, which are named by URL. |

With a `pid_max` of 32,768, ids wrap within seconds. One command test saw a stopped node as alive, probably for that reason.
`is_alive` now also compares the command line.

An uncaught Python exception exits with 1, which is how a script reports its bug. `sitecustomize.py` makes that a 2,
which fails the test, as a timeout does. It replaces a test that ran only each script's imports.

## Failures of the parallel run

Two full runs of one commit failed in four different tests.

| Test | Cause | Change |
|---|---|---|
| `a_node_whose_log_is_log_forked_answers_no_pull` | With the third node as leader, the fixture chose an index node as the follower. | The follower is a log node. |
| `every_view_of_a_copy_equals_its_part_of_the_log` | A product bug: a start no longer read the records, so the indexer of a shard copy met a flipped bit, had no peer, and panicked. | A copy verifies its records when it opens, and is replaced if a later read finds damage. A repair from a log node cannot be the only way, because that node may have reclaimed the version. |
| `keeps_promises_through_heavy_writes_over_shards` | It needs 61 CPU seconds, and passes in 30 s beside compilers. In the full run it took 141 s. Its searches with a k of 1,000 run at nice 8, and competed with the nice 0 threads of 19 other tests. | `.ci/isolate` starts a session, so that the kernel divides the cores between tests first. No limit of the test changed. |
| `large_batches_stall_during_rebuild` | Its setup waited 60 s for a placement that one core trains in 30 to 60 s. | The setup waits 180 s. The checked timeouts are the same. |

`a_node_that_is_filled_under_an_rlimit_restarts_and_recovers_by_a_delete` took 308 s, because its 8 KB strings now move to disk, and it wrote
gigabytes until the slots filled the memory. With the same bytes in short strings it takes 15 s.
