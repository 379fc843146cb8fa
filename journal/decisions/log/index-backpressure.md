# Which lagging indexes delay writes

## Problem

Writes waited only while a majority of all voters reported a lagging index, and a dead voter reports nothing. With one of three replicas down, an import
therefore ran at the pace of the faster survivor. In a stress test the other stopped serving for 4 to 15 s, in three of four runs.

## Options

The rules were compared on paper. A cell says whether writes wait.

| Rule | 3 replicas: 1 down, 1 lags | 3: 1 down, 1 rebuilds its index after a start | 12: 5 lag | 12: a zone down, 3 lag |
|---|---|---|---|---|
| A majority of all voters (before) | **No** | No | No | No |
| The same, and unreachable voters count as behind | Yes | **Yes** | No | **Yes**, although five are current |
| A majority of the live voters | **No** | No | No | No |
| Half of the live voters | Yes | **Yes** | No | No |
| **Half of the ready voters, or a majority of all** (built) | Yes | No | No | No |

Waiting protects the capacity for reads, so the rule counts the replicas that take reads. The majority of all remains, for a cluster in which most have stopped serving.

**Cost.** A tie now delays writes: one of two replicas, or six of twelve. With one of three down, a stuck index on a survivor delays writes until that replica fails `/readyz`, after about 5 s.
A node whose own indexes are current cannot name the lagging collection, and delays the writes of all.

## Results

Two imports of 2M × 64 rows, with one of three replicas killed and 3 cores for each survivor. `/readyz` was sampled four times a second. The rules alternated, beside other work on the machine.

| Rule | Samples with a survivor not ready | Import time |
|---|---|---|
| Before | 25%, 21%, 46% | 30, 52, 28 s |
| Built | None in three runs | 39, 48, 50 s |

The import now ends with both indexes current. Twelve replicas were not measured.
