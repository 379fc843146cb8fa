# Bug 99: an import over 5 Mbit/s or less failed

Found by an independent tester of file import (a model). It ended after 100 s with `OUTCOME_UNKNOWN`, having
sent most rows twice.

**Cause.** 32 batches of 512 KiB started at once, and their timeouts ran while they waited for the link.

**Fix.** The unacknowledged bytes start at 32 KiB, at most double in each round trip, and are limited to what
the measured rate completes in 2 s. Batches shrink with the window. `restore` shares the uploader. Each
collection takes about nine round trips to reach the full window.

If a fast link drops to a few Mbit/s while 16 MiB are pending, the command can still time out. A repetition
then starts with the small window.

**Test.** `import_saves_rows_before_a_slow_link_has_carried_a_full_batch` failed before the fix. The tester's
script passes. Its 25.6 MB of vectors take 105 s at 2 Mbit/s.
`simulated_link_of_any_rate_is_saturated_without_long_queues` covers the window.
