# Bug: `backup` and `export` wait 20 s if the first URL is a removed node that still runs

Found by an independent tester of the operator's tools (a model). The backup succeeds after the delay. Release 0.2.0 has
the bug too. Leaving the removed node out of `--url` avoids it.

**Cause.** `Dump::open` in `crates/transfer/src/dump.rs` tries the URLs in order, each with a strong read of 20 s, although
the status of the removed node shows that it has no leader.

**Fix.** The next URL is also asked after 1 s without an answer, and the first stream is used. That covers a node that is cut off or
paused too. Every node answers only at a confirmed watermark, so any stream holds all acknowledged writes.

**Test.** `a_node_that_does_not_answer_does_not_block_later_urls`.
