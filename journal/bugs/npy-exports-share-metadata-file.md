# Bug: two `--format npy` exports shared one metadata file

Found by an independent tester of file import (a model). `notes.mon` imported with the ids of `notes.tue`.

**Cause.** The name of the metadata file omits any extension.

**Fix.** An export's name must end in `.npy`. Changing the metadata file's name instead would have separated
earlier exports from theirs.

**Test.** `export_that_would_share_its_metadata_file_is_refused` failed before the fix. The tester's script
passes. It sees the refusal.
