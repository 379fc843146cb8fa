# Bug: with `log/` or `rows/` on its own volume, a node had no space alarm

Found by an independent tester of the operator's tools (a model). Plain writes filled log volumes of 200 MiB on all replicas. Reads and deletes then failed, also after a restart.
With `rows/` on such a volume, a node accepted 2.7 GB that it could not save. No confirmed write was lost.

**Cause.** The alarm, the reserve, the quota's probe and the bound on the retained log all used the file system of the data directory.

**Fix.** `Volumes` lists the distinct file systems of the three directories. Each has a reserve and can raise the alarm. That of `rows/` limits checkpoints, and that of `log/` the retention.

**The same mistake elsewhere.** A developer (a model) found that an empty `log/`, such as a new mount point, counted as a log. `--replica 2` without seeds then founded a separate database instead of being refused.

**Tests.** `tests/known_bugs/fixed/separate_volume_raises_no_alarm.py` fails on 472b1dc7, and so does the new case of `bad_settings_are_named`, which was run there by hand.
The tester's script passes for `rows`. For `log` it still exits with 1, because it demands an alarm: the bounded log no longer fills its volume, and all 20,010 rows were accepted.
