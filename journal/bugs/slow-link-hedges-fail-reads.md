# Bug: on a slow link, hedges made every large read time out

Found by an independent tester of the clients (a model). At 10 Mbit/s, a 3 MB `get` took 2.6 s with `node_id`
and exceeded 5 s without it.

**Cause.** Both clients noticed only complete frames. They hedged a read whose response was arriving, and three
responses then shared the link.

**Fix.** A connection reads the id of the large response within which an incomplete frame ends. That read gets no
hedge until its download stalls for a quarter of its timeout, at most 1 s. This alone is not enough, because the first
hedge leaves after 15 ms, which is less than many round trips. So a call keeps only its earliest download, and a
connection closes its stream once an abandoned response has been arriving for 100 ms, unless a write is pending on it.

Suppressing hedges while any bytes arrive was rejected: a small read behind another's download needs its hedge.
The failover copies of writes have [another cause](slow-uplink-fails-large-writes.md).
The rule [later came to depend on each download's rate](one-slow-node-fails-requests.md).

**Cost.** A node that pauses within a response of 64 KiB or more delays that read's hedge, by 250 ms at the default
timeout. Other reads on a closed stream are retried.

**Tests.** `only_one_response_to_a_hedged_read_is_downloaded` in both clients.
