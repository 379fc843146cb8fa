# Bug: a restarted divergent replica was never rebuilt

**Found by:** An independent tester of the fixes to checksums and space alarms (a model).

**How it showed:** Another replica had taken a checkpoint meanwhile. After the documented restart, the divergent one
stayed unready. The fixes of bugs 11 and 12 caused this.

**Cause:** A start required a new proof by verified replicas, and the copy could not be verified without the divergent
replica.

**Fix:** Any majority with another checksum confirms a stored divergence, as it does without a restart. There is no
cost.

**Tests:** `a_copy_and_its_source_confirm_a_divergence_from_before_a_restart` failed before the fix. The script passes.
