# Bug: `$match` missed array elements in a filter with many conditions

Status: fixed

Found by a developer (a model) who read the code. After 16 conditions on one array of over 16 elements, `$match` tested only the least and the greatest element.
A read could then miss a row, and a delete with `$not` could remove one.

**Cause.** The [compiled filter](../../crates/filter/src/compiled.rs) sorts such an array, and treated every condition but `$in` as a comparison.

**Fix.** Only `$in` and comparisons use the order. `$match` needs cluster version 4, so no released replica evaluates it differently.

**Cost.** Each such condition reads all elements, as in a short filter.

**Test.** `a_match_finds_any_element_of_a_long_array_after_many_other_conditions_on_it`, in `crates/filter/tests/filter.rs`.
