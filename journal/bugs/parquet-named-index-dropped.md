# Bug 95: a named pandas index was dropped without a message

Found by an independent tester of file import (a model). No row of a partitioned frame had its index `ticket`.

**Cause.** pandas stores a range index as metadata, which describes the whole frame. A mismatch was reported
only if the index was the id.

**Fix.** The file is refused under any index name, because it lacks the values. It must be written with
`index=True`.

**Test.** `partial_range_index_is_refused_under_any_name` failed before the fix. The tester's script passes.
It sees the refusal.
