# Keeping the tail cheap, and the indexer ahead of the writes

## Problem

One 8-core replica with 3M text rows, offered 12,500 searches/s and 30,000 writes/s, refused a third of the writes. For the first 16 s it accepted all. Then its indexer fell behind and did not recover,
the tail stayed full, and a search cost up to 1.3 ms. A profile by thread and by half second showed three causes that sustain each other.

| Cause | Evidence |
|---|---|
| Every search scores the whole tail | 250 ns a row, so 35 to 140 µs normally and 400 to 500 µs when the tail is full |
| A long backlog went to the pool that searches outrank | That pool ran 0.27 cores while 3.4 of its threads waited. It was left only after it had lost 0.3 to 1.3 s, and tried again a second later. |
| Every inserted row paid for due training, and paid more with a pool: 16 entries instead of 6 | Once the pool ran, it used 1.5 cores for 10 s and indexed under 5,000 rows/s. The training was left over from the load, and became due when lists had taken 32 new entries. |

## Design

- **Sketches of the tail.** The first search that meets a row of over 256 dimensions stores the signs of its rotated values. A search now scans the tail last, and scores a row only if the signs cannot exclude it, at four
  standard errors. Among 230,000 MPNet embeddings, a simulation of that test passed 1.3% of the rows.
- **One rule for the pools.** A node that serves requests indexes on half of its cores at the indexer's priority, and any other node on all cores. That deletes the accounting of a starved pool and its seven constants.
- **Only growth pays for training.** A row that replaces a removed one pays nothing. Training for drift runs in the steps of maintenance, which the scheduler paces.

| Option | Verdict |
|---|---|
| Answer a search without a new token at the older watermark of the main structure | Rejected on paper. It costs nothing, but a caller without a token would no longer see its write a moment later, and a lagging index would make that window long. |
| An int8 copy of the tail, with an exact error bound | Rejected on paper: 12 cache lines a row instead of 2 |
| Sketch a row when it is applied | Rejected on paper. One thread applies all rows, and a load has no searches to gain from it. |
| Threads of both priorities in one pool | Rejected on paper. A starved thread would hold its chunk. |

## Gain

The changes were added in this order, on 8 reserved cores of a machine whose other cores compiled. Each row is one run of 14 to 24 s on the same directory, after a restart. None carries the load: a search is bound by memory there.

| Build | Writes accepted a second | Searches answered a second | Of those, on time | `NOT_READY` |
|---|--:|--:|--:|--:|
| Before | 19,800 | 6,960 | 5,150 | 5,900 |
| Sketches | 19,500 | 8,740 | 6,400 | 13,200 |
| The rule for the pools | 21,400; 16,800 | 8,020; 6,980 | 5,590; 5,010 | 7,500; 16,300 |
| Only growth pays | **29,600** | 7,440 | 5,410 | **0** |

We had blamed the starved pool, and its removal gained nothing by itself. The payment for training was the cause of the stall.

On an idle machine, the three commits together (fa4be75a against 8548e44c) alternated three times, with 1.5M rows in memory, for 35 s from 15 s after the load. No run passed.

| | Before | After |
|---|---|---|
| On-time searches/s | 10,940; 9,590; 9,570 | 11,660; 10,830; 10,660 |
| Failed requests | 15,400; 64,600; 128,000 | 3,100; 5,700; 26,700 |
| Writes accepted a second | 29,880; 29,240; 27,990 | 30,000; 29,960; 30,020 |
| Cores | 7.0; 7.5; 7.0 | 7.1; 7.4; 6.9 |

## Many collections, and a hot row

With 5,000 collections of 200 rows, each step of the indexer visited all of them, in about 25 ms. A step now visits those with a due batch, and all only every 50 µs for each collection.
At 10,000 writes/s over all of them, the indexer took 0.24 and 0.25 cores instead of 0.49 and 0.56, and during their load 0.32 instead of 0.85.

A row that was overwritten 15,000 times a second got no search near it refused in one run of 7 s, where 0.4.0 had refused 9% and 26%. Those searches cost about 0.2 ms more each.
