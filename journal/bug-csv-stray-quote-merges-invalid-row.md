# Bug: stray quotes merged an invalid row with a valid one

Found by an independent tester of the import and Python fixes (a model). Id 2 got the vector of id 3, with exit
status 0.

**Cause.** The check of bug 83 needed two complete rows.

**Fix.** A line also counts as a row if it has extra cells and a vector of the same dimension, or if it has a
missing or malformed vector and an id of the same numbered form.

The suggested count of cells was rejected, because it refuses ordinary text like `Hi Ann,` followed by `thanks,
Bob`. A row with too few cells, or with neither a vector nor a digit in its id, cannot be told from such text, and
is still read as the valid CSV that it is.

**Test.** `stray_quote_is_refused_with_its_line` failed before the fix. The tester's script passes.
