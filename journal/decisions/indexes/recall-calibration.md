# Recall calibration

Status: superseded by [continual-calibration.md](continual-calibration.md)

The rounds described here have since become [continual steps](continual-calibration.md).

## Problem

Recall@10 must be at least 0.95 on unseen data with nothing to tune, in every sample of 1,000 queries.
No fixed effort does that: the work for one recall differs several times between data sets. Any margin
is expensive, though. On 3M × 64 rows, the first partitioned index measured 0.972 at effort 2.0 and
about 0.955 at effort 1, and search is the largest cost of the reference workload.

## Design

A background round samples queries, finds their true neighbors in one pass over the rows, and searches
the index at efforts that are 9% apart. It picks the lowest effort at which

    mean − 3 · sd · sqrt(1 / samples + 1 / 1000) ≥ 0.95

Samples accumulate over rounds, so the margin narrows. The pass is a matrix product over blocks of 256
rows, followed by exact scoring of the rows that may beat a query's bound. Scoring through the same code
as a search keeps ties and rounding identical.

Rejected without building:

- **A high-effort search as the only truth.** It cannot see rows that the index has lost. We estimated it
  to be only 2 times cheaper for each sample at 64 dimensions, once an exact sample corrects its bias.
- **A standing set of queries, updated with every insert.** Its cost follows the write rate, about 1.4%
  of a core for 1,000 queries by arithmetic, and it would never follow a change in the queries.

## What went wrong

1. **The tail made small collections look easy.** A test on unclustered rows got 0.945 while the engine
   reported 0.9875. The round had run during the load, when much of the collection was in the exactly
   scanned tail. Misses are now weighted by the share of rows in the main structure, and the effort
   grows with the square of the growth since the round.
2. **Partial indexes were calibrated on the wrong queries.** With samples from their own rows and from
   real queries near those rows, queries from elsewhere got 0.881 and 0.907. Their stored-row sample now
   comes from the whole collection, and they get a margin of 1.5.
3. **The first search over efforts could panic.** When a round detected harder data, it discarded all
   samples, including the ones that it later read. A simulation of 9,000 rounds found it; the unit
   test had not.
4. **The first search over efforts converged slowly.** It measured only the level below the current
   one, so each lower level began with no samples. A round now measures every level whose mean could
   pass later.

## Choosing the margin

Simulated: each query has a heavy-tailed difficulty (sd of recall 0.10 at a mean of 0.96), 300 runs of 30
rounds, 5 checks of 1,000 queries after each round. Effort is relative; 1.25 gives 0.961.

With 128 stored rows and 128 real queries a round, where each sample also counts for the other kind:

| Standard errors | Effort, round 1 | Round 4 | Round 30 | Failed checks |
|---|---|---|---|---|
| 2.0 | 1.43 | 1.32 | 1.28 | 1.04% |
| 3.0 | 1.64 | 1.44 | 1.37 | 0.02% |
| 3.5 | 1.75 | 1.51 | 1.42 | 0.002% |

Sharing the samples was a wrong guess. It fails when real queries are harder than stored rows by too
little to detect. With 3 standard errors:

| Samples a round | Effort, round 1 | Round 4 | Round 30 | Failed checks | The same, if real queries need 1.7× the effort |
|---|---|---|---|---|---|
| 128 + 128, shared | 1.64 | 1.44 | 1.37 | 0.02% | 2.16% |
| 128 + 128, each with its own margin | 2.15 | 1.62 | 1.40 | 0% | 0.10% |
| 48 stored without a margin + 224 real | 1.70 | 1.45 | 1.35 | 0.08% | 0.08% |
| The same, with a prior on the variance (chosen) | 1.74 | 1.45 | 1.35 | 0.06% | 0.07% |

The first four rounds save 17% of all later search work, so a large collection runs three of them back
to back. After that, rounds take 1% of a core, or 2% until the samples have converged.

## Cost

A round on 1M × 64 rows takes 0.5 to 0.6 s on a busy machine. In three 25 s runs of a replica's load on 3M
rows, the thread used 0.004, 0.017 and 0.086 core; the spread is whether one of the first rounds fell into
the run. The schedule was wrong twice before that:

- **Rounds ran continuously during a load,** on 0.75 of 4 cores. The rule "calibrate when the rows have
  doubled" compared the store's row count with that of a lagging view, so it was always true. A client also
  saw 330 to 1,000 searches/s for some seconds after a load. We did not isolate that cause. A round on a
  stale view meets many invisible rows and overestimates the effort, so its result is now capped. Searches
  right after a load of 1M rows took 270 to 790 µs, and under 170 µs once the next round had ended.
- **A cluster run showed 0.11 to 0.28 core,** and a load of 2M × 768 rows spent 35% of its CPU here, reading
  vectors from disk. Rounds are now spaced by their own wall time: 5% during a load, 2% or 1% otherwise.
  Above 1 GiB of vectors, a search at 12 or more times the effort replaced the pass, with an assumed recall
  of 0.996. The next section removes that assumption.

## More samples, against audited searches

On 3M × 64 rows, three loads of the same data ended at efforts of 1.09, 1.19 and 1.41, where 1.06 gives a
recall of 0.96. Nodes at a recall of 0.965 to 0.970 saturated under a load that they carried at 0.958. The
cause was the sample: three rounds had 672 queries, because an exact answer costs about 5 ms.

We had rejected a high-effort search as the truth, since correcting its bias seemed to need many exact
answers. But the correction needs only a count of missed rows. All queries against a random sixteenth of
the rows give that without bias, and read a sixteenth of the vectors. Each query's recall is lowered by 16
times what the audit found for it, and the variance of that term widens the margin. If the misses and their margin
take over 0.02 from the recall, the reference is repeated with four times the effort, and at last replaced by
the exact pass.

The first version tested only the mean of the misses. In a round of 100 real queries, one audited miss then
lowered the bound by 0.06 at every effort, so none passed. That is the likely reason why one of twelve replicas
answered with exact scans for over a minute after a load of 1M × 768 rows; we did not reproduce it. Small rounds
now also audit up to a quarter of the rows, and need 64 real queries instead of 32.

A round now takes 1,024 real queries and 256 stored rows in 1.3 to 2.2 s, about what 272 took. The first
load ended at an effort of 1.23 after two rounds, with an estimated recall of 0.961 and a measured one of
0.965. So the gain is in removing the worst cases, not in the typical one. Two smaller changes: the effort is
interpolated between levels, which saves half a level, or 4%, by arithmetic; and a restart no longer runs three
rounds back to back, which had taken 0.25 core from nodes that were catching up.

The margin itself stays at three standard errors. With unlimited samples it would still be 0.0085.

## Before the first round

A collection of up to 32 MiB of vectors is scanned exactly, and gets no round until it has had 224
searches. That keeps 1,000 small collections from costing 1,000 rounds. A larger one is calibrated when it
has doubled during a load and the budget allows, and again when the load pauses.
It searches at effort 4 without any round, and with a margin of 1.5 until real queries have been sampled.
The result is saved with the index, so a restart does not begin again.

## Repeated queries, and rounds that delay reclamation

Repeats were removed from the sample only after it had been judged large enough. By the margin's
formula, fewer than about 30 distinct queries fail at every effort even with a recall of 1, so a
client that repeats one query would have forced exact scans. Repeats now never enter the sample.

A round holds a view, and no row that expires meanwhile is reclaimed until it ends. We found this
because the test of slot reuse failed in 12 of 120 runs on two oversubscribed cores, and in none
of 120 without calibration. The test now runs without it, with the same writes and bound. In a server
the delay retains the writes of one round. It may contribute to the indexer's waves at saturation, where rounds
are slow; that was not measured.
