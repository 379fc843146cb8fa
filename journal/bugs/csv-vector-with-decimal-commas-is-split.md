# Bug: a CSV vector with decimal commas got twice its dimension

Found by an independent tester of the operator's tools (a model). `[0,5, -0,025]` created a collection of dimension 4. Attribute columns like `−0,5`, or `0,5` among `-` and `#NV`, became text.

**Cause.** Every comma separated components. The [check of columns](csv-decimal-commas-become-text.md) did not know U+2212, and counted placeholders as text.

**Fix.** A vector without a decimal point is invalid if it has both `, ` and a comma between digits, or a component like `025`. The column check accepts U+2212, and leaves out `-` and cells that start with `#`.

**What remains.** `[0,5,1,25]` is also a list of four integers, and is read as one.

**Test.** `vector_with_decimal_commas_is_invalid` and `decimal_commas_beside_placeholders_or_after_a_unicode_minus_are_refused` failed before the fix. The tester's script passes.
