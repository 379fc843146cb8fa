# Bug: a single node became divergent by replaying a delete that had not read its damaged row

Suspected by a reviewer, and confirmed by a developer (both models). A single node with a damaged string committed a delete by filter, and was killed. Its next start restarted itself and had a load mismatch.

**Cause.** An index had selected the rows of the delete. The replay precedes the indexes, so it tested every row, and waited for the damaged one.

**Fix.** The [result files](placeholder-replay-drops-confirmed-write.md) now decide for a damaged string as they do for a placeholder. The absence of a file means "no match" only if an earlier process has applied the write,
so each delete by filter stores its timestamp in `rows/results-end`.

**Limit.** That file is not flushed, which would slow every delete by filter. After a power loss, the replay can still need a placeholder, and then reports a load mismatch.

**Cost.** One unflushed write of a few bytes for each delete by filter on a single node. It was not measured.

**Test.** `a_replayed_filter_needs_a_damaged_string_only_if_it_had_no_first_result`, and `tests/known_bugs/fixed/replayed_filter_needs_damaged_row.py`.
