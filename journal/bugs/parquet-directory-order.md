# Bug 90: `part-10` was read before `part-2`

Found by an independent tester of file import (a model). Revision 9 of 12 won for every id.

**Cause.** Names were sorted by bytes.

**Fix.** Runs of digits compare as numbers. A directory whose names all have one length keeps the byte order,
because numeric order would scramble time-ordered hexadecimal names (`01919`, `0191a`).

**Test.** `files_of_a_directory_are_read_in_numeric_order` failed before the fix. The tester's script passes.

**Later.** The test of name lengths [was replaced](parquet-numeric-order-picks-older-row.md).
