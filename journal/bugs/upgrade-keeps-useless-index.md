# Bug 80: an index of tiny vectors from 0.1.0 kept a recall of 0.003

Found by an independent tester of the operator's tools (a model).

**Cause.** Such a file has no scale, and one was chosen only when training started.

**Fix.** Loading chooses the scale. The script gives 0.997. The exact scan of [bug 79](tiny-vectors-graph-recall.md) guards it too.

**Cost.** Such an index is built again during its first start.

**Test.** `tiny_vectors_from_a_file_without_a_scale_get_one`, which failed before.
