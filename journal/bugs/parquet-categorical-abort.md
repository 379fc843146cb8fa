# Bug 98: a categorical Parquet column aborted the import

Found by an independent tester of file import (a model). Boolean categories caused a panic, and chunks with
different categories a `dictionary key overflow`.

**Cause.** The reader followed the dictionary types of the embedded Arrow schema, which it supports only in
part.

**Fix.** Each dictionary, at any depth, is read as its value type. Dictionary-encoded binary ids are therefore
no longer hexadecimal. Repeated values take more memory in a batch of 2,048 rows.

**Test.** `categorical_columns_give_their_values` failed before the fix. The tester's script passes.
