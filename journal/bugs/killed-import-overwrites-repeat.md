# Bug: a batch of a killed import overwrites the rows of the repeated import

Found by an independent tester of the operator's tools (a model). A file had each id twice. Its import got SIGKILL while a proxy delayed a batch, and the same command then succeeded.
When the delay ended, about 1,300 rows returned to their first revision.

**Cause.** A batch's `request_id` excludes only copies of that batch, and exempts it from the [check of delayed writes](../decisions/log/delayed-writes.md). So it may commit for 125 s, whatever has changed since.
After an error or another signal, the command [waits for its batches](import-commits-after-failure.md), which a killed process cannot.

**Fix.** `import` reads the commit timestamps of a batch's rows, and sends them as its conditions (`crates/transfer/src/overwrite.rs`). A late batch fails as a whole if any of its rows has changed.
A running import then reads again and sends the two halves, so the last row still wins beside other writers. No command or message changes, so it works on release 0.3.0 too.

| Rejected | Obstacle |
|---|---|
| Check the first copy of a write with a `request_id` for delays too | A node cannot see a delay in a proxy. |
| Let the import date its batches for that check | It ignores 200 ms, and a staged batch conflicts with every other batch of the import. |
| Refuse an import's batches once a later import of the collection has begun | It needs replicated state, and concurrent imports are valid. |
| Drop a row that has changed since the read | The change may be the killed import's older revision. |

A late batch could still insert rows that had been deleted since, which was [fixed separately](killed-import-restores-deleted-row.md).

**Later.** The developer (a model) who listed the manual's limits noted that a row was sent without its condition after 8 conflicts, so that copy could still overwrite a newer row.
The condition now always stays. The import tries for 90 s, and then fails and names the row. That happens if another client rewrites the row in every round trip of the import.
`row_keeps_its_condition_after_many_conflicts` failed before.

**Costs.** One strong read for each batch, which below cluster version 4 returns the whole rows. The log carries each id twice.

**Test.** `delayed_batch_overwrites_a_newer_row_only_if_its_import_sends_it_again` and `tests/known_bugs/fixed/killed_import_overwrites_repeat.py` failed before the fix.
