# Bug: a kill during a delete by filter can still leave a single node with a load mismatch

Status: open

Found by an independent tester of the fixes (a model). A single node had a damaged long string, and was killed during deletes by filter.
After 2 of about 550 kills, its replay needed that string, and it served nothing until its rows were accepted. On 472b1dc7 that happened after 3 of 3.

**Cause, inferred.** A write that was logged but not yet applied has no [stored result](replayed-filter-needs-damaged-row.md).

**Tried.** Nothing yet.

**Test.** None. The tester's script rarely shows it.
