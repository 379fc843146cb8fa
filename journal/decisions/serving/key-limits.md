# Limits of a key, and shares for the tenants of one key

## Problem

In a trial, one tenant kept 256 hybrid searches in flight, and another lost up to all of its own. No metric named the key. [Flows](why-requests-wait.md) then gave each key a share, but an application with one key for all tenants had only one.

## Design

| Question | Choice | Alternative |
|---|---|---|
| What `writes_per_second` counts | Rows | Requests: one has up to 10,000 rows, so that limit would bound nothing. |
| A request larger than the limit | Admitted below the limit, and then counted in full | Refusing it would make it fail forever. |
| Frames of a key with limits | Its requests run one by one. Other keys pay one branch. | Counting in the batch needs the rows of undecoded writes. |
| CPU time by key | The executor's existing measurements, with the key in 40 bits of the flow. Only bulk reads read the clock twice more. | A second measurement around each read costs two system calls. |
| The flow of a search with `tenant` | Its own, but with the cost estimate of its key and collection | An estimate for each of 100,000 tenants would never settle. |

A replica of release 0.4.0 exits on an unknown field of a key, so the command requires cluster version 5 if it has `limits`.

## Measurement

`benchmarks/text/tenants.py 200000 --isolation` ran one node on three cores, under 10,000 overwrites/s. The busy tenant kept 256 hybrid searches in flight over HTTP and repeated refused ones at once, which made 10,000 to 24,000 requests a second.
Twenty others sent 200 a second together. The cases alternated three times, for 800 searches each.

| Case | The others' failures | Their p50, ms | Their p99, ms |
|---|---|---|---|
| No busy tenant | 0; 0; 0 | 2.5; 2.6; 2.6 | 7; 8; 15 |
| Scoped keys | 0; 0; 0 | 9; 12; 12 | 36; 50; 43 |
| The same, and the busy key has `concurrent_reads` 2 | 0; 0; **5** | 5; 8; 12 | 28; 43; 44 |
| One key, and tenants in filters, so one flow | **752; 738; 756** | | |
| One key, and the field `tenant` | 0; 0; 0 | 9; 10; 15 | 39; 38; 52 |

So the flow for each tenant is needed. **The others do not keep their p99.** Even a limit of 2 reads leaves it, so the likely cause is not the searches but the refused requests, which fill the I/O threads and their queue in arrival order. That was not profiled.
The next step is to refuse a key at its limit before its body is parsed, or to delay the refusals on its connections.

A key gets a share for each tenant that it names, as for each collection, so one that searches many tenants at once can crowd out other keys. `concurrent_reads` bounds that; a queue with two levels would end it.
Tenants that are selected only by a filter, and cheap searches on the I/O threads, have no share of their own.
