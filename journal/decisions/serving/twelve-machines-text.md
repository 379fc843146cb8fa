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
