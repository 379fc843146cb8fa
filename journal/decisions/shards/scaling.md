# Scaling out to 1,000 machines

Status: superseded in part by [one-hop.md](one-hop.md)

This entry describes the design before [one hop](one-hop.md). Its segment counts include the tunnel's own, so they show no packet limit.

The target was 1.5M searches/s with 300,000 writes/s on 1,000 machines. **It was missed by a factor of
more than ten.** No run at 200 or at 980 machines passed, and the fault case at 980 was not measured. Only
two 10 s measurements were made at 980. Every figure here is one run of 10 s on 3M × 64
rows, without TLS, unless it says otherwise. None broke a promise.

Log nodes had 8 cores, index nodes one, and load machines 6 or 8. Traffic passes through an overlay network with a process
on each machine, with a round trip of about 3 ms. The servers ran at nice 15 so that the overlay is not starved.
`benchmarks/scaling` is the driver.

The best passing run had 36 index nodes, 14,000 searches/s and 30,000 writes/s, at a search p99 of 46 ms.

## Bottleneck 1: packets on an index node

The first run, 36 index nodes in 3 shards at 1,100 searches/s each, answered 55% of them. A node spent 0.28
core in its I/O thread, 0.29 outside the server and lost 0.20 to the hypervisor, for about 2,400 packets a second
each way: on the order of 100 µs a packet, against 60 µs for a search of 3M rows with warm caches. A node with S
shards has 2S + 1 busy streams (a client, S − 1 each way, own rows, changes), so at a few hundred
searches a second nearly every request travels alone.

At that cost a core affords about 2,000 packets each way beside its searches. With 7 streams that is a frame
every 3.5 ms, and with 8 shards one every 8 ms, on a path that waits for three of them within 50 ms.

| Attempt | Result |
|---|---|
| The pacer's windows hold at least 128 requests, with hysteresis | Its 50 ms trial had mistaken Poisson noise for a closed loop. Not measured alone. |
| With it, a fixed 6 ms between frames, held responses, and 10 ms between pulls (experiment, not kept) | 180 nodes at 555 searches/s and 30,000 writes/s: 107 to 177 packets/s a stream, CPU 0.64 (busiest 0.87), p50 21 ms, p99 115 ms |
| A tick that follows the CPU load (kept) | Same load: CPU 0.84, p50 41 ms, p99 487 ms. This build also calibrated to a higher recall, so the two are not comparable. |
| One shard, so no fan-out | 833 searches/s a node: CPU 0.91, of which 0.29 indexing; p99 758 ms. Building took 123 s instead of 21. |
| 9 index nodes a client instead of 12, so that each has one client | Not measured alone |
| The final build on 36 nodes | 833 searches/s a node with no failure at CPU 0.65 and p50 15 ms, p99 116 ms |

A profile at 555 searches/s, with the fixed interval: I/O thread 26%, indexer 11%, applying changes 5%, overlay and
its kernel threads 18%, idle 37%. The largest function is the scan kernel, at 3%. The I/O thread needs
360 µs a search, for 1.7 shard searches with cold caches.

Only 1 and 3 shards were compared, so the automatic shard count has not been fitted. On this network it is
probably too high: it would choose 26 shards for 80 nodes a replica.

## Bottleneck 2: packets on a log node

| 952 index nodes | Search p99 | Write p99 | Log node: machine, server cores | Segments/s | Index node CPU |
|---|---|---|---|---|---|
| 150,000 searches/s, 10,000 writes/s | 46 ms | 129 ms | 3.5, 1.0 | 114,000 | 0.37 |
| 300,000 and 30,000 | 1,057 ms; 44% failed | 96% failed | 4.0, 1.2 | 116,000 | 0.61 |

Twice the searches and three times the writes sent no more segments, while half of a log node's cores were idle.
The overlay seems to stop there; its own limit was not measured separately. Replication shares that path, so
writes fail first. A log node serves 80 index nodes. Nearly every search has it score the session's own rows, and
at 160 searches/s a node those requests share no frames; the tick is off, because the *index* node is idle. It
also sends each change to 26 copies, about 260 MB/s at 30,000 writes/s. So 300,000 writes/s was not attempted.

Not tried, in order of expected gain: scoring own rows on the shard that holds them, which takes log nodes off
the search path; a tick that follows the log node's load; more shards at this size; relaying changes between copies.
The first run also began 40 s after a third of the nodes had been paused, with 45 not yet ready.

## A collapse after every new layout

With 180 new copies, 30,000 searches/s collapsed to 9,700 answered, although warm copies had answered 100,000.
Recall was 0.992 and the I/O thread spent milliseconds on a search. Lowering the first load did not help.

| Guess | Change | Result |
|---|---|---|
| Uncalibrated searches starve the calibrator | A new copy is not ready before its first round (kept) | Still collapsed at 40,000 and 80,000 |
| A shard's extra 0.01 of recall, on top of the margin of a 128-row sample, asks for nearly 1 | The extra counts in proportion to the sample (kept) | 36 nodes passed from a new layout at the same load a node; 952 answered 150,000 with no failure |

Recall is still 0.98 after minutes, so searches cost more than they must. On a one-core node a later round takes
0.3 to 0.4 core for seconds, and those seconds set the p99 at 50 machines: most others are below 60 ms at
30,000 searches/s.

## A stall every 2 s

At 200 machines the p99 alternated by second (90, 156, 77, 151, …) even at 220 searches/s a node. The sampling
script was suspected first, but its period could change without effect. A profile showed gaps of 12 to 34 ms with no sample at
all, 100 ms apart and recurring every 2 s: the host was pausing the VM. The pattern vanished once the network had
over 256 machines, from where the overlay keeps fewer links alive. The 200-machine figures predate that and the
fix above, and the repeat failed for a scripting error, so they are no baseline for efficiency at 1,000.

## Clients

A client searches through an arc of a ring of the index nodes. With 90 clients on 960 nodes, random arcs of 9
would leave about 43% of the nodes without a client, so `bench` gives each thread its position in the fleet. The
index nodes have a router of their own, because their watermarks always trail the log nodes'.

`bench` takes 31 µs a request with a flat profile (allocation 13%, row checks 8%). No load machine's own work
was a limit, so it was left as it is. Two load machines were left out because their hosts took up to 4 of their cores.

## Found and left

- `shards set` is refused with `OVERLOADED` while most copies are rebuilding, like any write. Fixed in ea698a3.
- Three fault runs on the VMs ended early, with no violation in 480,000 operations, because a restarted node's port was
  taken: their ephemeral ports overlap the runner's range of 20,000 to 32,000. Fixed in 1274690.
- The first 204-process fault run timed out waiting for statuses on a machine with a load average above 100.
  The second, on a later build and a quieter machine, passed. The cause was not established.
