# Bug: a node that changed its role kept the other role's rows, and `purge` succeeded

Found by an independent tester of the operator's tools (a model). A removed replica restarted with `--index-node` and its old data directory.
After a delete and a purge, `rows/` still had the whole database. An index node that became a replica kept `shards/` likewise.

**Cause.** Each role purges only its own files, and neither refused the directory of the other.

**Fix.** `serve` refuses such a directory and changes nothing. It does not delete the files, because a mistyped flag would then cost a replica.

**Tests.** Two cases of `bad_settings_are_named`. They were not run without the fix; the tester's script started both nodes on 472b1dc7, and now gets the refusal.
