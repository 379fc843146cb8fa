# The baseline

The first complete version is commit `66762a63bec6`, tagged `baseline`. It has the graph index only.
Later work is measured against it, with the same `bench` flags.

## Passing rate

Twelve replicas from `cluster up` and the load generator on one 32-core AMD EPYC VM, 3M × 64 rows,
seed 41, one 20 s run at each rate. Loading took 246 s. No run broke a promise.

| Searches + writes/s | Passed | Search p99 | Write p99 | Recall@10 | Server cores | Bytes a row |
|---|---|---|---|---|---|---|
| 10,000 + 2,000 | yes | 3.0 ms | 8.3 ms | 0.973 | 12.5 | 763 |
| 25,000 + 5,000 | yes | 11.6 ms | 18.6 ms | 0.974 | 23.5 | 775 |
| 40,000 + 8,000 | no | 2,818 ms | 5,014 ms | 0.973 | 27.0 | 823 |

The highest passing rate is between 25,000 and 40,000. That commit's load generator saturated near
50,000 requests/s, so it may share the blame for the last row. Use a later binary as the generator.

## CPU for each operation

Three replicas, 3M × 64 rows, one kind of request at a time. The figures are the whole process's CPU,
so at these low rates they include many wake-ups and the calibration that follows a load.

| | Baseline, three 8 s runs, shared machine | Baseline, three 10 s runs, contended host | `90db68b` on that host |
|---|---|---|---|
| A search, at 9,000/s | 484, 410, 338 µs | 578, 221, 460 µs | 569, 204, 292 µs |
| A write on each replica, at 5,000/s | 281, 252, 249 µs | 309, 215, 363 µs | 72, 105, 105 µs |
| Cores a replica, both together | | 2.40, 3.61, 3.60 | 0.78, 1.39, 1.29 |
| Bytes a row | 748 to 755 | 783 to 809 | 602 to 613 |
| Load, rows/s | 31,500 | 31,500 | 105,500 |

The commits ran one after the other, not alternately, and identical runs differ by up to 2.8 times.
They show cheaper writes, and no difference in searches beyond the noise.

## Known defects of that commit

It can report ready before its indexes have loaded (searches are still refused), a calibration round
can panic, and it collapses under overload; see [overload.md](../serving/overload.md).
