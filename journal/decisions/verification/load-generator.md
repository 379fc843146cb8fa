# The load generator

## Checking every hit

The reference load returns 1.5 million hits a second. Storing them for a check after the run would take
gigabytes, and checking them at once against acknowledged writes is wrong in both directions: a hit
can show a write that is not yet acknowledged, and a delete can be acknowledged after the stale hit
that it should have prevented.

So a hit is accepted at once only in the case that needs no history: it is the row's latest
acknowledged version and no write to the row is pending. Every other hit is stored and judged against
the full history afterwards. Vectors and attributes are functions of (row, revision) and are never
stored. The tests feed it correct answers from a model and one corruption for each check.

On several machines each row has one writer. Exchanging histories during the run would check all hits
everywhere, at the price of a protocol between the generators. Instead each part checks every hit on
its own rows, which include the ones that its sessions deleted, and the merge checks the sampled
responses in full.

## New vectors for a given file

A published run writes 4.5 million new vectors, and the file has none to spare. Noise added to a row
creates near-duplicates, and reusing the vectors of deleted rows never makes the index split a
partition; neither was built. A new vector is 0.8a + 0.51b − 0.31c for three rows that are close in a
2-means tree. The weights and their squares both sum to 1, which keeps the local mean and covariance. A
test checks that the cosine of the tenth neighbor moves by less than 0.02.

## Throughput

Measured against a throwaway server that answers from an array, on a machine whose other cores were
saturated. That server itself needed 15 to 20 µs a request.

| Version | Offered 180,000 requests/s, on 4 cores |
|---|---|
| One task per request on a work-stealing runtime, one shared client | 45,000/s answered |
| A single-threaded runtime and a client per worker | 152,000/s with 3 workers; 54,000/s in one run with 4 |

Once a backlog forms, throughput falls, because each request's memory has left the cache when its
response arrives. In the later runs the throwaway server was saturated too. Below saturation, 72,000
requests/s cost 1.6 to 1.7 cores, or 22 µs each, and the profile is flat: allocation 7%, row checks 5%,
random numbers 6%, kernel 20%. A worker therefore gets 25,000 requests/s. Parsing the attributes without
serde removed about 5% of the samples.

More workers mean more connections and smaller frames, which the servers pay for. Scaling the linger by
the worker count took the throwaway server from 1.49 cores to 1.37 with 2 workers and to 1.11 with 3,
and raised p50 from 2.1 to 3.8 ms.

## What it found

With 40,000 searches/s on 1,000 rows, a node answered 192 a second while 3 of its 5 cores were idle. One
stream is served by one thread, and searches were too small a share of that thread's time to move to the
pool. The queue stayed in the HTTP/2 buffers, where load shedding could not see it. The node now hands
reads to the pool when the stream has a backlog.
