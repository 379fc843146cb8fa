# Bug: an aligned CSV file keeps its padding

Found by an independent tester of the import and Python fixes (a model). A team is stored with trailing spaces, as
in release 0.2.0.

**Cause.** RFC 4180 makes spaces part of a cell, and padding cannot be told from values that end with spaces. This
holds with or without quotes. The file is refused only if an id is padded.

**Tried.** Trimming aligned rows [changed valid files](csv-trimming-depends-on-id-length.md), and was removed.

**Fix.** The ambiguous file is refused: a column's name is padded, every cell is as wide, and some text ends with a space.
`--text-field` keeps the spaces.

**Test.** `text_column_that_is_aligned_with_its_padded_name_is_refused` failed before the fix. The tester's script sees the refusal.
One case of `cells_are_trimmed_only_if_a_space_follows_each_delimiter_of_the_header` is such a file, and now passes the flag.
