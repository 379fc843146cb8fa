# Boundary rows in several shards, and the number of shards

Status: superseded in part by [many-copies.md](many-copies.md)

## Problem

After [one hop](one-hop.md), the searches that ask a second shard cost the most: two more frames, and a response that leaves alone.

## Overlap

A row is a guest in up to two shards that have at least 1/8 or 1/64 of the weight near it. Training tries both shares and no overlap.
From `examples/compare_placements.rs`, one run each, with calibration samples included:

| Data | Shards | Asked, disjoint | Asked, with overlap | Shards a row | Routing recall | Searches under 0.5 |
|---|--:|--:|--:|--:|---|---|
| Synthetic, 3M × 64 | 2 | 1.12 | 1.04 | 1.17 | 0.993, 0.994 | 0.10%, 0.22% |
| | 3 | 1.17 | 1.09 | 1.33 | 0.990, 0.994 | 0.17%, 0.16% |
| | 4 | 1.37 | 1.17 | 1.35 | 0.991, 0.995 | 0.08%, 0.07% |
| | 8 | 1.56 | 1.30 | 1.38 | 0.988, 0.993 | 0.11%, 0.11% |
| | 16 | 2.09 | 1.62 | 1.19 | 0.990, 0.994 | 0.03%, 0.10% |
| MiniLM, 907,000 × 384 | 4 | 2.55 | Not chosen | | 0.992 | 0 |
| | 16 | 8.39 | Not chosen | | 0.993 | 0 |

The limit is 1.35 shards a row. These runs checked it on the training rows, which lie nearer to their cells; it now uses held-out rows.

Overlap removes the small misses and leaves the searches that went to the wrong shard altogether. At a routing recall of 0.99, up to
0.56% of the searches fell under 0.5, which alone would break the promise. With overlap the target is therefore 0.993, which gave at most 0.30%.

The first version had a recall of 0.978 in a test. Calibration chose a new query bandwidth after the guests were assigned, and that
bandwidth also decides the guests.

Exact searches ask every shard and drop duplicates in the merge, and log nodes answer counts, so a copy need not know its guests.
Only the checksums must:

| Option | Verdict |
|---|---|
| A flag in each stored row | Changes the store's format |
| The copy assigns its rows again | 4 µs for each upsert and delete |
| Each log node scans its rows once for the guests' sum | About an hour at 200M × 768, after every restart |
| The stream carries the guests' checksum terms, and the copy subtracts them | Chosen. A damaged guest is detected. A log node that omits both a guest and its term is not; golden tests pin that function. |

## The number of shards

[A fixed rule](many-copies.md) has replaced this. Training packed the same cells for each candidate count, and estimated a node's capacity as

(cores − 0.5 × share of the rows) / (share of the rows^0.23 × (1 + 6 × further shards asked)).

The constants are rough. With 58% of the rows, 30,000 writes/s took about 0.3 of a one-core virtual machine, hence 0.5. The exponent is
from a simulated scan. The 6 is a frame exchange on both sides, against a local search. The first guess was 3, which rejected overlap
at two shards. The planner offers more than its least count only for nodes with under 4 cores, because clients that do not route pay a hop for it.

For one-core nodes it chose 2 shards with 1.2 copies of a row on the synthetic rows, and one shard on MiniLM. The measured write rate
was rejected as an input: it is zero when the first layout is planned, and a second layout would start just as the load arrives.
Copies are still planned for each replica, and not for each zone.
