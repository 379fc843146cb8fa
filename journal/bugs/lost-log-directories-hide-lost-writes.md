# Bug: a majority that had lost `log/` recovered without its writes

Found by an independent tester of the log (a model). Two of three nodes lost `log/` but kept `rows/`, and the third had missed their last write. The cluster continued without that write, and its token stayed valid.

**Cause.** No file named the end of the lost log, so each node reported the entry after its checkpoint as [its lost position](shortened-majority-hides-lost-writes.md). Any node past that checkpoint covered it.

**Fix.** A node with a checkpoint but neither segments nor an end file stores a position beyond every log. It counts like an emptied node until it has rejoined. A minority still recovers without an operator.

**Cost.** A majority that has lost `log/` needs `proceed-without` even if another node has every entry, as an emptied majority does.

**Tests.** `a_majority_that_has_lost_its_log_directories_waits_for_a_forced_recovery` and `a_minority_that_has_lost_its_log_directory_recovers_without_a_leader` in `crates/log/tests/cluster/lost_logs.rs`.
