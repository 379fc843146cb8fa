# Bug 97: the byte-order mark of an appended gzip member entered an id

Found by an independent tester of file import (a model). pandas wrote a `.csv.gz` in three chunks, and two ids
began with U+FEFF.

**Cause.** Only the mark at the start of the file was removed.

**Fix.** A mark at the start of any record is removed before parsing, in JSON Lines too. Removing it from the
parsed cell would be too late if a quote follows it.

**Test.** `byte_order_mark_of_an_appended_part_is_removed` failed before the fix. The tester's script passes.
