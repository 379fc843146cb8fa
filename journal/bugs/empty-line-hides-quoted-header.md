# Bug: a fully quoted file was refused if an empty line preceded its header

Found by an independent tester of the shard and import fixes (a model). The error advised quoting all cells and names, which the file already did.

**Cause.** The reader skips empty lines, but the check for a quoted header looked only at line 1.

**Fix.** It looks at the first line that is not empty.

**Test.** `quoted_header_shows_that_a_file_uses_quoting`.
