# What each batching delay of a write buys

This changes the interval of [entry-pacing.md](entry-pacing.md) at high rates, and the linger of [frame-batching.md](../clients/frame-batching.md) for writes.

## Problem

On twelve machines, the median write of the reference workload took 18 ms against a limit of 5. The target is 12 ms on at most 27 server cores, of which 25.8 were used.

## Where the time went

Three replicas with TLS ran on 8 cores, behind a TUN device that made every round trip 2 ms, with 100,000 × 64 rows and 30,000 writes/s on four connections. The median was 15 to 16 ms, so this reproduces most of it.

| Stage | ms | Evidence |
|---|--:|---|
| The round trip from the client, and the load generator's timer | 3.3 | A search that does not linger |
| The client's linger of 4 ms | 1.9 | The median without it |
| The leader's interval of 8 ms | 4.5 | 110 entries/s. Tokio's timers last about 1.1 ms longer than requested. |
| A follower's acknowledgement | 4.4 | Traced. The round trip is 2, the flush 0.9, and the rest is TLS, copies and about six wake-ups. |
| Applying the entry | 0.6 | Traced |

## Options

One build had both delays as settings, which were not committed. Each cell is one run of 6 or 8 s, and has the median in ms.
The cores are those of a follower's `log`, `log-writer`, `log-apply` and `indexer` threads.

| Leader's interval | Linger of 4 ms | 1 ms | None | Cores of a follower |
|---|--:|--:|--:|--:|
| 8 ms | 15.1 | 13.9 | 13.2 | 0.32 to 0.34 |
| 3 ms | 12.5 | **10.8** | 10.0 | 0.44 to 0.48 |
| 2 ms | 11.8 | 10.3 | 9.7 | 0.49 to 0.56 |
| 1 ms | 10.6 | 9.1 | 8.8 | 0.52 to 0.60 |
| Cores of the leader's `io` threads | 0.20 to 0.24 | 0.26 to 0.32 | 0.31 to 0.38 | |

- **The linger saves the least CPU.** A millisecond of it saves 0.05 cores on the leader alone. After a frame with a write, it is now a quarter. Without any, twenty connections would send 30,000 frames a second through the VMs' tunnel.
- **An entry costs a follower about 0.9 ms:** 0.3 in the flush, 0.2 in the indexer, and the rest in wake-ups, Raft and the runtime, with no function above 3%. On twelve replicas, the step from 8 to 3 ms
  gains 3 ms for an estimated 1.5 cores. The next millisecond would cost 1 core. So a leader with 8,000 commands a second now uses 3 ms.
- **Large entries keep 4 ms.** They travel in fragments, several windows count entries, and [smaller ones lost](striped-replication.md#both-batch-changes-were-wrong) on twelve machines.
- **Lower rates keep the extension to 8 ms.** Shortening it would make callers with a cycle of 2 to 3 ms look independent, which is common on a local network.

| Not kept | Reason |
|---|---|
| Announcing commits to followers only every 6 or 7 ms, so that they apply and index as rarely as before | Built as a setting. Three alternating runs at 64 dimensions and two at 768 showed no gain. |
| Applying entries of up to 512 KiB on the log's thread | Built as a setting, with no gain in two runs. Slow batches after each checkpoint suspended it most of the time. |
| Timing the clients' frames to arrive just before the leader's batch closes | It gains at most the linger's 1 ms, and the VMs' jitter is larger. |
| Sending every entry at once only to a quorum, and pairs to the others | A commit would wait for the slowest of six followers instead of the sixth of eleven. |
| `O_DIRECT` for the log | In a C loop, a flush of 32 KiB took 150 µs of CPU instead of 218, and one of 320 KiB 181 instead of 330. That is 0.2 to 0.35 cores on twelve replicas, but a follower that lags would be served from the disk. |

## Result

Three alternating runs of 10 s with another seed, on 6 cores of a busy machine. **The gain of 4.3 ms would leave about 13.5 ms on twelve machines, on about 27.5 cores, so the target is probably missed.**

| | Before | After |
|---|---|---|
| Write p50, ms | 17.0; 16.9; 17.5 | 12.8; 12.9; 12.7 |
| Write p99, ms | 25; 51; 26 | 39; 23; 20 |
| Search p50, ms | 4.0; 3.9; 4.2 | 4.5; 4.4; 4.4 |
| Cores of the leader; of a follower | 0.76 to 0.78; 0.68 to 0.75 | 0.98 to 1.00; 0.83 to 0.84 |

## The client's write limit

On twelve machines with a zone down, clients refused 20% of their writes for 30 s, although the log had capacity. A slow window set the limit from its own rate, which the limit then lowered further.
It grew by only 10% every 100 ms. A simulation of four clients with random stalls showed the same. Its cells are the refused share at 2.3 times the needed capacity, and the on-time share of the capacity at twice the load.

| Rule | Refused | On time under overload |
|---|--:|--:|
| Before | 42% | 100% |
| The growth doubles with each consecutive fast window, up to 80%. It was committed first, and the overload test of the time had no batches. | 18% | **76%** |
| Cuts in proportion to the least latency, or of at most 10% at first | 7% to 19% | 0% to 62% |
| The growth doubles only from the fourth fast window | 18% | 100% |
| **The same, and the rate is the highest of ten windows** | 8% | 100% |

A client that has become limited still refuses writes during each later stall, until a second passes without one. None of these rules ran on twelve machines.
