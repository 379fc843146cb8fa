# Bug: an export or backup failed on a link of under 1 MiB in 60 s

Status: open

It is fixed down to about 25 KB/s; see "What remains" below.

Found by the developer (a model) who listed the manual's limits.

**Cause.** The command and the node each allowed 60 s for a whole message of 1 MiB, although its bytes kept arriving.

**Fix.** The command counts the 60 s from the last bytes. The node's timer is gone, because its transport already closes the connection of a client that does not read.
At 12 KB/s the node's ping then ended the connection, because it queued behind the rows for over 20 s. Its timeout is now 120 s.

**What remains.** The limits of every response apply: 256 KiB in 120 s, and the answer to a ping. An export of 5 MB succeeded at 12 KB/s, and a backup at 6 KB/s kept losing its connection.
An independent tester of the import fixes (a model) measured a pipe that failed at 15 KB/s and succeeded at 25 KB/s. A chunk's 120 s include its wait behind earlier chunks, and the client returns its window of 8 MiB in large steps. That is not fixed, and the manual states the rate.
By arithmetic, 5 KB/s needs a window of about 512 KiB and reads smaller than a message. That window would limit every backup to 10 MB/s at a round trip of 50 ms, so it was not tried.

**Cost.** A stalled reader keeps its snapshot for 120 s instead of 60. A silent HTTP/2 client keeps its connection for up to 180 s instead of 80.

**Test.** `slow_message_times_out_only_between_two_chunks`. `tests/known_bugs/timing_dependent/slow_link_fails_export.py` shows what remains at 5 KB/s, as an expected failure. Its rows also failed at 8 KB/s, and lasted 165 s at 15 KB/s.
