# Bug: an aligned CSV file keeps its padding

Status: open

Found by an independent tester of the import and Python fixes (a model). A team is stored with trailing spaces, as
in release 0.2.0.

**Cause.** RFC 4180 makes spaces part of a cell, and padding cannot be told from values that end with spaces. This
holds with or without quotes. The file is refused only if an id is padded.

**Tried.** Trimming aligned rows [changed valid files](bug-csv-trimming-depends-on-id-length.md), and was removed.

**Expected failure.** `tests/known_bugs/deterministic/csv_aligned_quoted_vectors.py`.
