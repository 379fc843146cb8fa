# Bug 133: readers above the documented minimum rate were closed

**Found by** an independent tester of the limits (a model): 6 of 14 clients that read at 2.5 times that rate got truncated responses.

**Cause.** The node times its own writes. Linux took 3.9 MB into a socket's buffer, and resumes writes only once a third of that has been read.

**Fix.** Client sockets set `TCP_NOTSENT_LOWAT` to 128 KiB, half of a timed chunk. Data in flight is not limited by it.

**Test.** `a_socket_takes_less_than_a_chunk_ahead_of_its_reader` in `crates/server/src/transport/connection.rs`. The script passes.
