# Bug: an import from a named pipe hung

Found by an independent tester of the import and Python fixes (a model). Its writer died of SIGPIPE.

**Cause.** The check of range indexes opened and closed every input.

**Fix.** It opens only regular Parquet files.

**Test.** `listing_does_not_open_a_named_pipe` failed before the fix. The tester's script passes.
