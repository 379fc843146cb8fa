# Bug 88: an `.npz` took other rows' attributes from an earlier export

Found by an independent tester of file import (a model). 88 of 100 rows had another row's owner.

**Cause.** `notes.npz` used `notes.metadata.jsonl` by position, and replaced only its ids.

**Fix.** An archive with ids uses a metadata file only with `--metadata`, and a row whose two ids differ is
invalid. An archive without ids needs `--metadata` if `notes.npy` exists too, since the file may describe
that.

**Test.** `archive_does_not_take_the_metadata_of_other_rows` failed before the fix. The tester's script
passes.

**Later.** An archive with ids [uses its metadata file again](npz-with-ids-ignores-metadata.md) without
`--metadata`. The ids are still compared.
