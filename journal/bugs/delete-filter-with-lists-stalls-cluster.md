# Bug: one delete with many $in lists stalls the cluster for seconds

Found by an independent tester of the limits (a model), with 500 lists on an array of 500 integers.

**Cause.** A row's cost was the sum of its bytes and the conditions. On an array, each list costs a binary search for each key or each element, so a step of 4 ms took seconds.

**Fix.** The evaluation counts its lookups, and a step spends them. The count is deterministic, so replicas still finish together. The estimate that decides
whether a `delete_if` is staged assumes one lookup for each operand.

**Cost.** A scan over tested arrays takes more steps. A step still tests at least one row, which for the largest filter takes tens of milliseconds.

**Test.** `the_cost_of_a_filter_includes_its_lookups_in_arrays`.
