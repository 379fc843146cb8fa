# Bug: a copy that missed `restore --replace` and a rebuild was discarded

Found by an independent tester of the operator's tools (a model). The copy was refilled from a log node, so no answer was wrong. No release has the bug.

**Cause.** The [extra rename](snapshot-rename-hides-rebuild.md) of the staging collection came before the drop of the collection whose name it takes.

**Fix.** All drops come first.

**Test.** `a_replaced_collection_is_dropped_before_a_rebuilt_one_takes_its_name` failed before the fix.
