# Bug: a node sheds a read although it has no other

Status: fixed

Found by a developer (a model) who repeated `searches_are_snapshots_while_rows_and_the_layout_change` on oversubscribed cores. Its only client sends one search at a time,
with a `timeout_ms` of 30 s, and got `OVERLOADED` from the log node in 2 of 74 runs.

**Cause.** A queue counted as overloaded once consecutive jobs had each waited over 10 ms, for 100 ms. It ignored that it had been empty between them.
So two reads whose thread was preempted or parsed a write were enough, however far apart. If they were over 1 s apart, the second was shed even with idle cores.

**Fix.** A queue that stays empty for 100 ms starts its detection again. That applies to the queues of the I/O threads, the disk threads and the coordinator.
An I/O thread also executes a read that was alone in its queue for all of its wait. The rule that refuses arrivals behind a queued read is the same.

**Tests.** `bursts_with_an_empty_queue_between_them_are_not_shed` and `a_read_that_is_alone_in_the_queue_is_not_shed`. Both fail without the fix.

**Cost.** An overload that returns after a pause of 100 ms takes another 100 ms to detect. The rate of answers under overload was not measured again.
