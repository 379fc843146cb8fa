# Bug: `backup` and `export` never ended if their node fell silent

Found by an independent tester of the operator's tools (a model). The node was paused, or its packets were dropped, during the transfer. Release 0.2.0 has the bug too.

**Cause.** Nothing limited the wait for a message. The command drops its channel once the stream has started, so the connection counts as idle and sends no pings.

**Fix.** The command fails after 60 s without a message, which is also how long the node waits for its reader. Pings were not enabled: they would miss a
paused log node behind an index node, and on a slow link their answers queue behind the rows.

**Cost.** A link must carry a message of 1 MiB in 60 s, which is about 140 kbit/s. A backup at 2 Mbit/s completed.

**Test.** `silent_node_times_out_and_slow_node_does_not` failed without the timeout. The tester's script passes with a pause and with dropped packets.
