# Text rows on twelve machines

## Question

One machine holds one replica of the text workload, whose searches are bound by the memory bandwidth that its other work shares. Only separate machines show a quorum of seven at 70 MB/s of log,
the leader's fan-out, TLS on 1.6 GB/s of responses, and retries that reach another replica. At which rate does every window pass, what makes writes late, and how much is answered on time at twice that rate?
The smallest cluster for that is the target's own: twelve 8-core servers and eight load machines, with two spares.

## The first run

Commit 509cbbb6 without the changes to tenants, on Zen 4 VMs with TLS and a round trip of 2 ms or more; 3M rows of seed 4242. The machines differed by 1.9 times in a CPU test, and a user-space tunnel carries their packets.
The load took 108 s. Each column is one run with 30,000 writes/s, and none broke a promise.

| Offered searches/s | 45,000 | 90,000, right after the load | 30,000, with faults |
|---|--:|--:|--:|
| Seconds | 40 | 50 | 150 |
| Answered; on time, thousands/s | 45.0; 44.9 | 60.1; 54.0 | 29.9; 29.7 |
| Windows that passed | 4 of 4 | 0 of 5 | 2 of 15 |
| Search p50; p99, ms | 7.7; 38 | 24; 122 | 7.6; 45 |
| Write p50; p99, ms | 23; 42 | 44; 106 | 29; 259 |
| Server cores | 53.7 | 64.9 | 46.5 |
| Of those, searches | 26.5 | 35.7 | 18.4 |
| Network and other kernel work; idle | 10.0; 29.5 | 12.6; 16.8 | 9.0; 36.2 |

- **A search cost 590 µs,** and the writes 2.2 cores a replica: 0.78 in the indexer, 0.37 in checkpoints, 0.6 in the log and in apply. Each disk wrote 160 MB/s.
- **The leader got no searches, and was 60% idle.** The client weighed writes against searches of 64 dimensions. It now weighs a search by its size.
- **With a zone down, seven of eight disks must flush,** and the write p99 was 200 to 600 ms. The clients' write limit then refused a fifth of the writes.
- Replicas that had been down for 20 s were ready after 15, 48, 50 and 125 s.

On one saturated replica, time slices of 0.3 ms for the log's and the I/O threads lowered their waits for a core by a fifth, and the write median by about 1 ms, in three alternations. That was not built.

## The second run

Commit c43fad91 adds the learned subspace, the shorter batching delays, the paced checkpoints and the leader's share of the searches. It ran on other VMs, which were about 15% slower in the CPU test.
Their hosts took 4 to 8 of the servers' 96 cores, up to 2.5 of one machine, although the two worst machines were spares. The load took 135 s. Each column is one run with 30,000 writes/s, and none broke a promise.

| | Text, after the load | Text, after `rebuild` | Text, a zone down for 30 s | Reference | Reference, 0.4.0 |
|---|--:|--:|--:|--:|--:|
| Offered searches/s; seconds | 70,000; 40 | 70,000; 40 | 30,000; 70 | 150,000; 100 | 150,000; 60 |
| Answered; on time, thousands/s | 55.3; 48.0 | 66.6; 58.7 | 30.0; 29.3 | 150; 149.8 | 150; 149.6 |
| Failed requests | 14.7% | 4.2% | 2.2%, nearly all writes | 0.02% | 0 |
| Windows that passed | 0 of 4 | 0 of 4 | 0 of 7 | 9 of 10 | 1 of 6 |
| Search p50; p99, ms (limit: 2) | 24; 128 | 23; 127 | 8.7; 78 | 6.9; 35 | 7.1; 35 |
| Write p50; p99, ms (limit: 5) | 54; 135 | 54; 158 | 42; 293 | 13.6; 230 | 34; 94 |
| Recall@10 | 0.990 | 0.981 | 0.981 | 0.971 | 0.970 |
| *Of the 96 cores:* in the servers | 65.0 | 56.8 | 40.1 | 42.1 | 40.3 |
| Of those, `read` and `io` | 40.9 | 34.4 | | 32.7 | 32.5 |
| The indexer and its pools | 9.0 | 7.9 | | 3.9 | 3.3 |
| The log, apply and checkpoints | 10.9 | 11.0 | | 4.4 | 3.3 |
| Network and other kernel work | 12.1 | 11.8 | 8.9 | 10.7 | 10.0 |
| Stolen | 4.6 | 7.6 | 4.2 | 5.7 | 7.6 |
| Idle | 13.5 | 19.1 | 41.6 | 34.9 | 35.7 |
| Limit of the servers' cores at the full load | 14 | 14 | | 8.4 | 8.4 |

- **The machines computed.** A search cost 660 µs after the load and 450 after a rebuild, against a limit of 60. The recall of 0.990 suggests that calibration had [doubled the strictness](../indexes/projected-codes.md#on-an-idle-machine),
  so not all of that difference is the tree's. Writes take about 22 cores, which leaves 130 µs a search for a target of 42.
- **The slowest requests** were shed and retried, or waited for a core: beside saturated workers, the log's threads waited twice as long as they ran, and a write took 54 ms.
- **A zone down still makes writes late.** The run was already late before the fault, when load machines sent up to 249 ms late, so it does not show what the paced checkpoints gain.
- **The reference workload costs 4% more than 0.4.0 on the same machines,** which took 25.8 cores on others. The shorter batching interval explains 1.1 of the 1.8 cores. In the late window, a leader that had lost 1.8 cores handed over.
