# Bug: a closed terminal abandoned the batches of an import

Found by an independent tester of the operator's tools (a model). In 3 of 5 imports, 10,000 rows committed after the exit.

**Cause.** The [wait for pending batches](import-commits-after-failure.md) followed only SIGINT and SIGTERM.

**Fix.** All four commands handle SIGHUP like SIGTERM, unless it is ignored, as under `nohup`.

**Test.** `sighup_is_handled_like_sigterm_unless_it_is_ignored` failed before the fix. The tester's script passes.
