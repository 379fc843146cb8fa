# Bug 12: a divergent replica served again after each restart

**Found by:** An independent tester who reproduced what the documents admitted (a model).

**How it showed:** For about 1 s after each restart, it passed `/readyz` and answered strong reads with its damaged
vector.

**Cause:** The verdict was only in memory.

**Fix:** It is stored beside the rows with the timestamp of the differing sample. After a restart the node serves only
once a majority shares a later sample. A verdict that only a rebuild could end would leave two divergent replicas of
three stuck, even after the rows had been overwritten.

**Costs and limits:** The node stops serving before the file is durable, and retries a failed write each second. A crash
in between loses the verdict until the next comparison.

**Tests:** `a_divergent_replica_serves_after_a_restart_only_if_a_majority_has_its_rows` failed before the fix. The
script passes.
