# Bug: after Ctrl-C on `backup`, `export` or `restore`, a shell script continued

Found by an independent tester of the operator's tools (a model). The script's next step can be to delete what the backup should have saved.

**Cause.** These commands turned the signal into exit status 1, and a shell stops only if its command dies of the signal. A second SIGTERM, as `timeout` sends it, also ended their cleanup.
[The same fault in `import`](import-commits-after-failure.md) had been fixed separately.

**Fix.** All four commands share one handler (`crates/transfer/src/signals.rs`). They clean up and then die of the signal. Only a further SIGINT ends the cleanup.

**Costs.** An interrupted command has the status 128 plus the signal's number instead of 1.

**Test.** `restore_from_a_stalled_stream_sends_keepalives_and_handles_a_signal` required status 1, and now requires the signal. The tester's script failed before the fix, and passes.
