# Bug: times in a Polars struct lose their nanoseconds

Status: open

Found by the developer (a model) who fixed [the same loss in a Series](bug-polars-nanoseconds-truncated.md). Values of the type `Time` lose them too.

**Cause.** Polars converts them to Python values, which have microseconds. No fix was tried.

**Test.** `test_polars_struct_keeps_its_nanoseconds`, as an expected failure.
