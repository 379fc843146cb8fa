# Bug: after an upgrade from 0.2.0, off-topic recall in a graph was 0.75

Found by an independent tester of the recall fixes (a model). It lasted for thousands of searches.

**Cause.** The old file has an effort but no [strata](rare-unfiltered-query-recall.md), so no search was repeated with more effort.

**Fix.** The effort in such a graph's file is ignored.

**Cost.** The graph is scanned exactly until it is calibrated, once.

**Test.** `a_graph_file_without_stratum_efforts_is_uncalibrated`, which failed before.
