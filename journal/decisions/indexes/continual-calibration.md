# Calibrating in small steps

Status: superseded by [predicted-misses.md](predicted-misses.md)

This replaces the rounds of [recall-calibration.md](recall-calibration.md). The margin and the audit are the same idea.

## Problem

A round searched for 1.3 to 2.2 s without a pause. That set the p99 of one-core nodes, and its view kept
every expired row meanwhile. Between rounds nothing was measured, so recall stayed low for up to two minutes after
the queries became harder.

## Options

| Option | Outcome |
|---|---|
| Sleep between slices of a round | Not built. At 10% of a core the view would live 20 s and retain 450,000 rows. |
| Open a new view for each slice | Not built. References and measurements would then see different rows, a sixth of them after 20 s. |
| Rounds of 128 queries | Not built. The audit would read 8 times the vectors for each query. |
| One query a step, at every effort | Chosen |

A step finds one query's reference and its recall at all efforts, in one view. Recall is a staircase in the
effort, so bisection finds it with three searches for most queries. The search over efforts, which had had two
bugs, is gone: the effort is read from the summed curves.

The audit became a step too. It compares 128 KiB of rows with the last 512 references, and counts only rows that are
older than a reference. So it needs no common view either.

The CPU share falls with the square of the sample's weight, from 8% of each core to 2% of one. By the margin's
formula the first 1,000 samples save about 25% of all search work, and the next 1,000 about 5%.

## Following harder queries

`engine_bench calibration` sends 2,000 searches/s and adds noise to the queries twice, which makes them need
about 1.3 and then 2.5 times the effort. One run each, on a busy machine; the first three have 1M rows, and the last 400,000.

| Version | Noise 0.5: effort rose after | Recall after 30 s, sampled and true | Noise 1.5: effort rose after |
|---|---|---|---|
| A cumulative sum of the recall's deficit below 0.945 | Not in 30 s | 0.960, **0.942** | 2 s |
| Below 0.951, and faster sampling when the last hit's distance shifts | 5 to 10 s, by too little | 0.959, **0.946** | 2 s |
| Also the two fixes below | 5 to 10 s | 0.960, 0.955 | 3 to 5 s |
| The same at 2% of a core instead of 1.5%, checked on 12,000 queries instead of 3,000 | 3 to 5 s | 0.960, 0.959 | 3 to 5 s |

Recall alone is too noisy: at 10 samples a second, a fall from 0.96 to 0.94 takes most of a minute to prove. The
distance of the last hit shifts within about 30 samples. The second row had two faults:

- **Faster samples were averaged with 3,000 old ones.** A shift now lowers the old ones' weight to 192.
- **Recall does not always rise with the effort.** A low effort can cause a retry that a higher one does not. Assuming a recall of 1
  above the first perfect level was optimistic: the effort for unchanged queries was 1.08 to 1.10, with a true recall of 0.958, and
  1.22 after the fix, with 0.962. The two levels around the effort in use are now always measured.

With noise 1.5 the last run sampled 0.959 where the truth was 0.954. That is about two standard errors. A fifth of the audited
references were easier stored rows, which understates the misses; they are now left out, and the run was not repeated.

The 10 s window in which the queries change abruptly can still miss 0.95. A wide margin at all times would prevent that, at
the price of every other window.

## The margin

Recall settles at 0.959 to 0.960, which reads about 20% more entries than 0.950. That is the price of passing every check of 1,000
queries, whose own standard error is 0.003. With 2.8 standard errors instead of 3, searches would be about 2% cheaper and twice as many
checks would fail, by arithmetic. A longer memory than 3,072 samples would save as little, and follow churn more slowly.

The least effort was 0.5, where 1M × 768 rows need 0.33. It is now 0.25 for the kind of search that is sampled. Applying that to
stored-row samples and filters too failed a test with tight clusters, so those keep 0.5.

## Many collections, and shards

With 1,000 collections that became due together, taking turns step by step left all of them uncalibrated for about 30 s. An uncalibrated index
now runs to its first result. A shard of 75,000 rows reported ready and then scanned exactly until it had had 224 searches, so
collections from 8 MiB no longer wait for searches.
