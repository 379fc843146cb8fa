# Own rows without a log node

## Problem

P8 requires that a search returns a row of its token if that beats the k-th hit, in whichever shard and version it is live.
[A log node scored those rows](shard-search.md#own-rows) for 85% to 90% of the searches of the reference workload. So nearly
every search waited for a second machine, although the requests already shared the change stream's connection.

## Options

| Option | Verdict |
|---|---|
| Send the requests only with the pulls | Not built. Pulls are 20 ms apart, and each search would still wait as a future. |
| Sketches in the token | Not built. Another session may have overwritten the row, so the stream must list the upserts anyway. It also changes the token's format, and 512 bytes hold no useful sketch of 768 dimensions. |
| Sketches of all upserts in the change stream | Chosen |

A sketch has 4 bits a component, after the rows' mean is subtracted, and the exact length of the rounding error. The triangle inequality
then bounds the score. Two bits were estimated to leave 0.7% of unrelated rows unexcluded, which is 6% of the tokens with nine rows.

Each index node keeps the newest sketches in a ring with hash chains, which needs no rehashing or deletion. The ring has no gaps,
so the newest record of a key at or before W describes the version at W. A response without sketches empties it. Two live ids with one
key get a record without a bound. In every doubtful case a log node is asked, as before.

## Results

| | Before | After |
|---|---|---|
| Searches that ask a log node, [on one machine](one-hop.md#each-step-on-one-machine) | 88% | 0.5% |
| The same on 24 virtual machines | | 0.9% |
| The same on MiniLM, with 3,000 writes/s | | 0.2% |
| I/O cores of the log node | 0.35 to 0.39 | 0.21 to 0.25 |
| Cores of its publisher, whose cells were also quadrupled | 0.07 to 0.08 | 0.15 to 0.16 |

A record has about 74 bytes at 64 dimensions, so every index node receives 1.7 MB/s more at 30,000 writes/s. That does not fall with the
number of shards, and equals a shard's own stream at about five. A token whose rows have left the ring asks a log node in every search.
