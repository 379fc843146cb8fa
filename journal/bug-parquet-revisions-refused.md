# Bug: two revisions of one data frame are refused in one command

Status: open

Found by an independent tester of the import and Python fixes (a model). Their ids are the same pandas range index.
Release 0.2.0 accepted them.

**Cause.** Equal chunks of concatenated frames carry the same metadata as revisions do, but their ids are wrong.
The suggested comparison of partitions alone would let `import notes/*.parquet` [lose such rows
silently](bug-parquet-glob-repeats-range-index.md).

The refusal therefore stays. It changes nothing, and names both remedies: `index=True`, or separate commands.

**Expected failure.** `tests/known_bugs/deterministic/parquet_revisions_refused.py`.
