# Bug: two revisions of one data frame are refused in one command

Status: open

It is accepted, and documented as [a limit](../../docs/reference/limits.md#indistinguishable-cases).

Found by an independent tester of the import and Python fixes (a model). Their ids are the same pandas range index.
Release 0.2.0 accepted them.

**Cause.** Equal chunks of concatenated frames carry the same metadata as revisions do, but their ids are wrong.
The suggested comparison of partitions alone would let `import notes/*.parquet` [lose such rows
silently](parquet-glob-repeats-range-index.md).

The two cases are the same input. With pandas 3.1.2 and PyArrow 27.0.0, `to_parquet` of two revisions with the ids 1001 to 1003 gave files that are
byte for byte those of `write_table` on the two halves of `concat_tables`, for frames with the ids 1001 to 1003 and 1004 to 1006. Accepting the first loses three rows of the second.

The command sees only those bytes and the file names, which the writer chooses freely. So it gives both inputs one result: the last row of each id, which silently loses half of the chunks;
consecutive ids, which invents three ids for the revisions; or a refusal. Other columns cannot decide it, because a revision may change all of them.

The refusal therefore stays. It changes nothing, and names both remedies: `index=True`, or separate commands.

**Expected failure.** `tests/known_bugs/deterministic/parquet_revisions_refused.py`.

**Checked.** An independent tester (a model) built both inputs anew, and their bytes were equal.
