# Bug: times in a Polars struct lose their nanoseconds

Found by the developer (a model) who fixed [the same loss in a Series](polars-nanoseconds-truncated.md). Values of the type `Time` lose them too.

**Cause.** Polars converts them to Python values, which have microseconds.

**Fix.** A struct is converted field by field, and a `Time` from its integer. A float32 field now also becomes its shortest decimal.

**Test.** `test_polars_struct_keeps_its_nanoseconds` failed before the fix.
