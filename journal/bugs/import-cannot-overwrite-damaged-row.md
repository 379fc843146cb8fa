# Bug: `import` could not overwrite a row whose record is damaged

Found by an independent tester of [the fix that caused it](killed-import-overwrites-repeat.md) (a model). A single node logged that a damaged row must be deleted or overwritten.
The repeated import retried `NOT_READY` for 100 s and then failed, in 3 of 3 runs.

**Cause.** `import` needs only the commit timestamps of a batch's rows, but a `get` always read their vectors.

**Fix.** The gRPC `Get` takes `include_vectors`, as `Scan` does, and `import` sets it to false. No other request returns the timestamps of given ids. A node that ignores the field only sends more.

**What remains.** Below cluster version 4 the read still returns whole rows.

**Test.** `tests/known_bugs/fixed/import_cannot_overwrite_damaged_row.py`, the tester's script, failed without the fix.
