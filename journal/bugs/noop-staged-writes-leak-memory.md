# Bug: staged writes that changed no row stayed in memory

**Found by:** An independent tester (a model).

**How it showed:** Refused bulk writes and empty deletes grew every replica to 500 MiB, and the alarm never ended.

**Cause:** Each staged command added a catalog with its parts. Catalogs are kept until the indexer moves on, and only
changed rows wake that.

**Fix:** A staged command replaces the newest catalog. Nothing reads parts at a past timestamp.

**Tests:** `an_idle_subscriber_keeps_no_parts_of_finished_writes` failed before the fix. The script passes, at 67 MiB.
