# Checking the rejoin rule

## Problem

The design let a restarted replica vote again after a committed rejoin entry, or after one report
from every other member. That rule was reasoned, not proved. Its failures need two lost disks and a
particular order of five or six messages, which tests on real processes would almost never produce.

## Two holes in the rule as designed

Both were suspected while reading the rule to write the model, and the model confirmed them.

**One round of reports is not enough.** Reports are not taken at one instant. With 5 replicas:

1. A votes for X and loses its disk.
2. A asks B, which has not voted yet.
3. B votes for X. X still counts A's old vote, so it leads term 1.
4. X loses its disk. A asks X, and the others.
5. No report shows term 1, so A votes in it again, and term 1 gets a second leader.

The same order with acknowledgements in place of votes would lose a committed entry. The fix is a
second round, requested after the first is complete. If X answers the first round before it loses its
disk, that report covers A's promise. If not, X had stopped counting before the first round ended, so
the second round finds whatever its quorum stored.

**The fence's term must be stored and reported.** Otherwise a replica that has recovered reports the
low term of its old disk. With 3 replicas, three rollbacks one after another, each fully recovered
before the next, erase every trace of a term, and it gets a second leader.

One relaxation held: a committed rejoin entry admits a replica at once, before the replica holds it.

## Wrong guesses

- The first counterexample on paper had 3 replicas and a leader that loses an unflushed entry. The
  model found one round safe there (1,254,211 states): the restarted leader needs a fence of its own,
  and that fence sees the entry. The hole needs 5 replicas.
- The first "violation" of the fixed rule was the model's. A candidate accepted entries from the
  leader of its own term without becoming a follower.

## Making five replicas fit

| Model | 3 replicas, 2 terms, 2 restarts | 5 replicas, 2 terms, 1 restart |
|---|---|---|
| Each report is an action; `Rejoin` cloned and hashed in each state | over 25 s, stopped | over 25 s, stopped |
| A round is one action that delivers each member's lowest state during it; `Rejoin` interned; replicas sorted; depth first | 433,005 states, 0.8 s | 2,036,991 states, 6.9 s |
| The first round ends only right after a report falls | 343,882 states | 1,467,237 states |

The changes of the second row were made together and not measured apart. Delivering the lowest term
and the lowest log separately can describe a report that no member sent, which errs toward finding
violations. The bounds that have been checked are [below](#checked-bounds).
Five replicas with 2 terms and 2 restarts take over 100 million states, so the tests use 1 term.

## Simulating the real log

The model has no timeouts, membership changes, state transfer or openraft. A simulation covers those.

| Option | Outcome |
|---|---|
| A simulated Raft around the real decision modules | Not built: it would repeat the model and miss the code that uses them |
| A cargo feature that swaps the runtime | Not built: features unify, so workspace tests would run the swapped log |
| madsim | Not built: it needs a `--cfg` flag and a second build of everything |
| turmoil, with a thread-local hook in the log for sockets, blocking work, flushes and the boot clock | Chosen |

`mad-turmoil` replaces libc's clock and entropy, which makes openraft's election timeouts, tokio's
`select!` and hash map order repeatable with no change to them. The price is one process for each seed.

The simulation has found no broken promise in 1,140 runs of 30 simulated seconds at commit 604cf77:
500 with 3 replicas, 300 with 5, 40 with 12, and with membership changes 200 with 5 and 100 with 7.
Another 100 with membership changes passed at 617de6e. It found one wrong status: a replica that was removed
while cut off went on reporting itself as a voter. To see whether it can fail, each safeguard was
removed in turn (3 replicas, 30 simulated seconds):

| Removed | Seeds that fail | Failure |
|---|---|---|
| The rejoin rule, for a replica that has a log | 21 of 48 | 14 lose an acknowledged write; 7 stop at an assertion in the log |
| Waiting for the flush before an acknowledgement | 2 of 24 | An acknowledged write is lost |
| The gate's test of the token | 24 of 24 | The watermark is below the token |
| The gate's test of freshness | 24 of 24 | The watermark is older than the staleness bound |

## Checked bounds

The model of silent voters has [bounds of its own](silent-voters.md#model-checks). The production rule is safe within each of these:

| Replicas | Terms | Entries | Restarts of one | Restarts of all | Rounds | States |
|---|---|---|---|---|---|---|
| 3 | 2 | 1 | 1 | 1 | 2 | 650,487 |
| 3 | 2 | 1 | 2 | 0 | 3 | 726,518 |
| 3 | 2 | 1 | 3 | 0 | 2 | 4,711,896 |
| 3 | 1 | 1 | 4 | 0 | 2 | 460,358 |
| 3 | 2 | 2 | 2 | 0 | 2 | 6,321,383 |
| 3 | 3 | 1 | 2 | 0 | 2 | 6,526,161 |
| 4 | 2 | 1 | 2 | 0 | 2 | 4,093,596 |
| 5 | 1 | 1 | 2 | 1 | 2 | 48,717,473 |
| 5 | 2 | 1 | 1 | 0 | 2 | 1,779,783 |
| 7 | 1 | 1 | 2 | 0 | 2 | 12,642,029 |

The counts can vary slightly, because the reduction by symmetry
depends on the order of the search. Twelve replicas are beyond the checker; the simulation runs them.

Each weaker rule has a counterexample:

| `--rule` | Change | Replicas | Restarts |
|---|---|---|---|
| `trust-disk` | No rule, as in plain Raft | 3 | 2 |
| `intersecting-peers` | Ask only N − quorum + 1 peers | 5 | 2 |
| `single-round` | One round of reports | 5 | 2 |
| `volatile-term` | Do not store the fence's term | 3 | 3 |
| `record-on-disk` | Keep the flush record in the data directory | 3 | 1 |
| `record-without-term` | Record only the end of the log | 3 | 1 |
| `record-without-fence` | Trust any disk that matches the record | 3 | 2 |

### Membership changes

A cluster starts with one node, and then adds, removes, replaces and re-adds voters: up to five changes among four nodes, and
four among five, or a fifth after four additions. Any quorum stores each entry, and seeds may be stale. Growth to six voters, and one more change, is checked without lagging nodes. In each state all nodes reboot, with any minority of the voters and
all retired nodes on old or empty disks. The production code decides which changes are accepted, which seeds are
awaited and when a node has a fence. No voter may recover without a committed entry, and the voters must recover without the retired nodes. The same holds with half of four or six voters on old disks, once the others have caught up. With current seeds, a stopped minority must also be removable without a restart.

The checker finds a loss if a recovery ignores all seeds or those of its peers, if changes are unchecked or checked only against
the last membership, or if a change finishes before its [witnesses](membership-witnesses.md) have stored it. Elections, uncommitted entries and
aliases of URLs are not in this model.
