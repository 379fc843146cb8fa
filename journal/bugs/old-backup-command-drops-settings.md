# Bug: the backup command of 0.3.0 silently omits aliases, text attributes and the vector type

Found by an independent tester of the upgrade (a model), with a scheduled backup that still ran the old binary.

**Cause.** 0.3.0 decodes the header of a dump, and encodes it again without the fields that it does not know.

**Fix.** A dump request names the highest version that its caller keeps. Without version 4, a dump of all collections is refused if one has such a field. Exports are unaffected.

**Cost.** The binary that takes backups must be upgraded before these features are used.

**Test.** `a_caller_of_version_3_gets_no_backup_that_lacks_a_definition`.
