# Bug: `import` could no longer end a checksum dispute

Status: fixed

Found before release by an independent tester (a model) of [the fix that refuses disputed rows](disputed-replica-serves-wrong-row.md). An import of the intact replica's export failed after 100 s with `NOT_READY`.

**Cause.** An import reads the version of each row that it overwrites, and a dispute refuses that. The versions could also differ between the sides.

**Fix.** `import --allow-disputed` sends plain upserts. It is no default, because it gives up [the protection against late batches](killed-import-overwrites-repeat.md).

**Test.** `tests/known_bugs/fixed/import_cannot_end_dispute.py`.
