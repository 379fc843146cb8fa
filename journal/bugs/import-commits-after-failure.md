# Bug: rows committed after `import` had exited

Found by an independent tester of the operator's tools (a model).

After a truncated file, 10,000 rows appeared behind the user's cleanup. Another tester showed the same for Ctrl-C.

**Cause.** The command abandoned up to 32 batches at an error or a signal.

**Fix.** It waits for them in both cases, and says so if one stays unanswered. A further Ctrl-C or SIGKILL still abandons them.

**Test.** `failed_import_ends_only_after_its_pending_batches` and `interrupted_import_ends_only_after_its_pending_batches` failed before the fix.

**Later.** A tester of the fix (a model) found two faults in it. The command exited with 130 instead of dying of the signal, so a shell script continued, and the second SIGTERM
that `timeout` sends ended the wait. It now raises the signal again after the wait, and ignores a repeated SIGTERM. The second test checks both.
