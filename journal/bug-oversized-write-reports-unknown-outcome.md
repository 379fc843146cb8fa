# Bug: a write that is too large for the index nodes can end as `OUTCOME_UNKNOWN` in Python

Status: open

Found by an independent tester of the operator's tools (a model). An upsert of 30 MB to index nodes of 150 MiB mostly ended as
`OUTCOME_UNKNOWN`, so the caller did not see the accepted size. No data is lost. No release has the write limit.

**Cause.** The log node waited for memory until just before the deadline. It now [refuses at once](bug-waiting-upserts-block-other-requests.md).
But the client repeats a write after `OVERLOADED`, and its timeout error omits the earlier refusals if an attempt is still in flight. On an
overloaded machine, an attempt took 0.3 s or more, and 2 to 4 of 4 calls ended that way.

**Why it is open.** The client's part was found too late, and no fix was tried. Its timeout error could quote the last refusal.

**Test.** `tests/known_bugs/timing_dependent/oversized_write_reports_unknown_outcome.py`, as an expected failure.
