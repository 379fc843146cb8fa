# Bug: rows committed after `import` had exited

Found by an independent tester of the operator's tools (a model).

After a truncated file, 10,000 rows appeared behind the user's cleanup. Another tester showed the same for Ctrl-C.

**Cause.** The command abandoned up to 32 batches at an error or a signal.

**Fix.** It waits for them in both cases, and says so if one stays unanswered. A repeated signal or SIGKILL still abandons them.

**Test.** `failed_import_ends_only_after_its_pending_batches` and `interrupted_import_ends_only_after_its_pending_batches` failed before the fix.
