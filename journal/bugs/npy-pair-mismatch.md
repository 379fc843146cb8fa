# Bug 86: an import beside `export --overwrite` stored vectors under other ids

Found by an independent tester of file import (a model). Most ids had another id's vector after 30 to 43
concurrent imports.

**Cause.** The import opened the array, and then the metadata file twice by its path. An export could replace
both in between.

**Fix.** Each file is opened once, and then both paths must still name the opened files. Otherwise the import
stops and can be repeated. The reader takes no lock, so it cannot delay an export.

**Test.** `array_that_was_replaced_after_opening_is_refused` failed before the fix. The tester's script
passes.
