# One write admission rule

## Problem

Each node and each client limited its outstanding writes from their latency, against the lowest latency ever seen.
The batch interval and the relay took most of the 15 ms allowance, so at 768 dimensions 18,000 of 30,000 writes/s
committed with half the cores idle. With the allowance at 150 ms, 28,400 did. A third mechanism paced the log for 1 s after an election.

## Options

- **A windowed minimum as the base latency.** Rejected on paper: under a steady overload the minimum includes the queue,
  and probing for the true one means draining the pipeline.
- **A credit that the leader advertises to clients.** Rejected on paper: plain HTTP and Python need the leader's rule anyway.
- **Bound the cost in flight, and measure time in the queue before it** (built). Latency behind the queue then refuses nothing
  until it limits throughput.

A command costs its bytes plus 512. At most 6 MiB of small commands are in flight, which is about 75 ms of either
30,000 writes/s at 768 dimensions or 100,000 at 64. Commands of 128 KiB or more have a queue and a bound of their own, so
a bulk load neither delays small writes in the queue nor makes the leader refuse them. The leader refuses a small write once its batches
have not emptied the queue for 500 ms and the oldest has waited for 10 ms. A stall takes no batch, so it does not count.

Apply no longer sleeps when checkpoints fall behind. The store returns the pause, and the log awaits it without blocking its thread.
A backlog of the indexes remains a refusal of its own, because it applies to one collection and the queue serves all.

## What failed: no limit in the client

We removed the client's limit too, expecting the leader's rule to suffice. On a leader that lacks CPU the queue forms before the log, in
its sockets: writes took a median of 856 ms while the log's queue held under 200 KB. Only the client sees that time. Its limit is back as a
backstop, and now starts at 100 ms of queueing instead of 30, which replication latency does not reach, and aims for 25 ms instead of 15.

`overload.py` with three replicas on 3 cores, at twice 5,000 searches/s and 60,000 writes/s. Entries are on-time shares of those base rates.

| Build | Searches | Writes |
|---|---|---|
| Before | 155%, 166%, 163% | 46%, 81%, 79% |
| The leader's rule alone (5c334ef) | 27%, 18%, 20% | 19%, 9%, 7% |
| With the client's backstop (kept) | 119%, 160%, 148% | 70%, 108%, 97% |

The first two rows alternated. The last two also contain other changes of the read path and the index. On twelve VMs, 200,000 writes/s of 64 dimensions
and 30,000 of 768 now commit without a refusal.
