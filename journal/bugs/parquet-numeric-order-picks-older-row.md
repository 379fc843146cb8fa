# Bug: the numeric order of a directory let an older row win

Found by an independent tester of the import and Python fixes (a model). It showed with UUIDv7 names and fractional
Unix times.

**Cause.** The lengths of the names chose between byte order and numeric order for a whole directory.

**Fix.** Each word of a name is classified. Hexadecimal and long identifiers, and the fractions of Unix times and
times of day, keep their byte order. Other digits are integers. Names cannot always decide: `1.5` and `1.25` are
read as versions.

**Test.** `files_of_a_directory_are_read_in_numeric_order` failed before the fix. The tester's script passes.

**Later.** The detection of identifiers [was removed](parquet-sortable-names-misordered.md).
