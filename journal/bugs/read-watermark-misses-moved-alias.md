# Bug: `read_watermark` misses a delete whose alias has moved

Status: fixed

An independent tester (a model) found three faults without any failure of a node. Release 0.4.0 has all three.

| Fault | Cause | Fix |
|---|---|---|
| An upsert restored a row that a staged delete had removed, in 29 and 37 of 500 rounds. The delete went through an alias that moved between its part and its commit. | The history kept the part under the collection that the alias named when the part applied. | A commit gives its parts its own collection. |
| A stale upsert replaced a row that one log entry had removed by filter and inserted again, in 20 of 20 rounds. | A row with a live version after the entry did not count as removed. | A version counts as removed unless another one commits at its expiry. |
| A write to a dropped collection got `FAILED_PRECONDITION`, and its repeat `NOT_FOUND`. | The leader rewrote the first response, but not the stored result. | Both get `NOT_FOUND`. |

**Tests.** `a_staged_delete_has_the_collection_of_its_commit` in `crates/log/src/preconditions/deletions.rs`, and two in `crates/log/tests/cluster/preconditions.rs`. Each failed without its fix.
