# Bug: one flipped bit let a purge succeed with part of a row left

Found by an independent tester of storage (a model).

A shorter length in a deleted row's header left the end of its attributes in the file. Other damage ended the purge before the later files.

**Cause.** The erasure decoded a block without verifying its CRC-32, and stopped at the first error.

**Fix.** It verifies each block that it changes. It skips a damaged file, requests the checkpoint that writes it again from memory, erases the others and then fails.
The next purge succeeds. The original script looks for long strings in row files, where this release no longer has them, so its setup fails.

**Test.** `a_purge_neither_trusts_nor_keeps_a_block_with_a_flipped_bit` failed before the fix.
