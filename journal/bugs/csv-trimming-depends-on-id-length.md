# Bug: whether a CSV cell was trimmed depended on the length of its row's id

Found by an independent tester of the import and Python fixes (a model). Of 200 equal cells, 90 lost their trailing
space.

**Cause.** A row was trimmed if its delimiters happened to be aligned with a padded header.

**Fix.** The test of alignment is removed. As in release 0.2.0, cells are trimmed only if a space follows every
delimiter of the header. Under another padded header, a padded id is refused, now also in aligned rows, and their
test expects that.

**Test.** `cells_are_trimmed_only_if_a_space_follows_each_delimiter_of_the_header` failed before the fix. The
tester's script passes.
