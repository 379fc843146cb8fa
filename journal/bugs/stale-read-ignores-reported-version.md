# Bug: a read ignores nested paths although every node reports cluster version 4

Status: fixed

**How it showed:** `an_upgrade_keeps_every_promise` once had six violations within 1 s, such as a count of 268 instead of 1,144. A partition had
cut off all three nodes just as the version rose. The run had index images, which played no part.

**Cause:** A node reports the version that it requires, which the log records a little later. A read has the meaning at its watermark,
and its staleness bound lets that precede the record. The checker was right: the status is all that tells a user when to start using nested paths.

**Fix:** On a node that requires version 4, the gate admits a read with a filter only at a watermark that covers the record. An index node
waits while its log node requires the version and has not applied it. Reporting the recorded version instead would not have covered a lagging index.

**Tests:** `a_stale_read_has_the_meaning_of_the_version_that_all_nodes_report`, and `a_filter_needs_a_watermark_that_covers_the_cluster_version` for a record that is not applied.
