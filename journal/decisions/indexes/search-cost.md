# The cost of a search under the rule of predicted misses

## Problem

With the first version of the [rule](predicted-misses.md), a replica share took 3.06 to 3.50 cores from second 20 to 50, which its entries did not explain.
In a profile, the calibrator was still sampling. At 3M × 64, its 1,800 samples took about 20 CPU seconds on a busy machine, and searches had lower limits meanwhile.

## Method

One process held 3M × 64 synthetic rows or 102,000 MPNet embeddings, and changed its settings every 50 on-topic searches. Time grew with the
missed share to the power −0.55, so each *cost* below is the time scaled to equal recall. Equal settings differed by 0.6%.
The machine was an overloaded Ice Lake VM, on which a search took 160 µs. The row scan took 35% of that, scans of centroids 14%, selection 4%,
and waiting for the pages of candidates and lists about 15%.

## Kept

| Change | Effect by itself |
|---|---|
| A limit of 0.043 instead of 0.035 | 11% less time. The recall fell from 0.973 to 0.966, and to 0.955 in the fifth of the queries with the most distant hits. Off-topic queries had only 0.954 to 0.956, so we use 0.04. |
| Four more features: the distance itself, the rank of the last list with a hit, and two products | 4% to 7% fewer entries |
| 0.3 groups for each list instead of 0.45 | 3% less cost. We use 0.35. |
| An error margin that grows with the work | About 1% more. Without it, one of two fits on MPNet ended with a third more entries and scored rows, apparently because long searches had doubled the strictness of all. |
| Reading eight addresses in turn instead of four | 1% less. One address costs 9% more. |
| A model is precise at 900 samples instead of 1,800, and references and traces are shorter | 10 to 13 CPU seconds until then |
| Early samples are paid for by rows and searches | Not measured by itself. 100,000 rows get 256 samples for their first 4,000 searches, instead of 1,800. |

## Not kept

| Attempt | Cost, synthetic | MPNet |
|---|---|---|
| Prefetching into L2; without caching | +4%; +34% | +2%; +53% |
| Prefetching about 50 or 200 lines ahead | Within 2% | Within 2% |
| A first round of 12 to 30 lists | +4% to −1% | +1% |
| 20 to 30 candidates besides those for each hit, instead of 60. With a narrower margin, a recall test then had 0.937. | None | −4% |
| Slower growth of rounds | +4% | −1% |
| Features of all 60 candidates near the bound, instead of the 10 hits | The same entries | |
| A routing scale of 1.1 or 1.8 instead of 1.4 | Within 3% | 0% to +4% |
| Ranking a list by its group's score, its distance from the group, its length or its radius too | Within 3% | None better |
| Favoring groups whose centroids spread along the query | −8% | +4% to +6% |

We expected the candidates to show the density of hits with less noise than the hits do, and the order of lists to have headroom. Neither did.

## Result

`replica_share.sh --seed 314 --warmup 20 --duration 20` ran alternately on an idle EPYC with AVX2, with a limit of 0.043 and before the continuous training.
Two of the three replicas were recorded. They took 2.45 to 2.79 cores at a recall of 0.970 to 0.974, and those of 0.2.0 took 1.67 to 2.25 at 0.963 to 0.969.
The calibrator took 0.02 core.

## What remains

Release 0.2.0 scanned 9,300 entries for a mean of 0.958, because it let hard queries miss more. At a fixed 120 lists, the five fifths of the queries have
1.000, 0.998, 0.996, 0.981 and 0.901. Keeping 0.95 for each kind of query is therefore most of the difference, and no setting of the rule removes it.
Further gains need better lists, or fewer pages for each list and candidate.
