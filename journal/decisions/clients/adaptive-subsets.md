# Clients that do not know their fleet

## Searches

A client without `fleet_position` took 9 random index nodes. In a model, 100 such clients left 36% of 1,000 nodes idle, and a single client could never use more than 9.

The list of nodes now has each one's searches per second. A client infers its share of the total, and takes so many copies that a node has 2.75 such clients.
It then exchanges a copy for the better of two random others, with a probability of 0.7 times their relative difference.

In the model of the unit test, with 96 to 480 nodes and 18 to 100 clients, most moves end after 6 rounds of 2 s. The nodes then have 0.71 to 1.14 times the mean
load, and up to 1.25 if the clients' rates differ tenfold. With one random candidate instead of two, one of 480 nodes still had 1.48 after 20 rounds.

| Rejected by reasoning | Why |
|---|---|
| Positions that the log nodes hand out | Clients differ in load and leave without notice, and twelve log nodes would need one counter. |
| Moving to the least loaded node | All clients see the same reports, and would choose the same node. |
| Weights that even out the rates | The router already moves load from a node above 60% CPU. Even rates would undo that on slow machines. |

## Writes

6,000 writes/s from 30 clients cost the leader 70 µs of I/O each, against 22 µs from one client. A client with under 1/32 of a busy cluster's writes now uses a follower.
The signal is the cluster's write rate. The leader's own frame rate was rejected, because it falls as soon as the clients leave, and they would return.

## What was measured

The balance of searches was measured only in the model. The one [run on separate machines](../shards/linear-scaling.md) was inconclusive. The gain of writing through a follower was not measured by itself.
