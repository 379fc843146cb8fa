# Bug: `purge` failed while an index node loaded a copy or had no active layout

A developer (a model) reproduced it from a reviewer's lead.

**Cause.** The node refused both states, although it needs only the map to know which copies to keep.

**Fix.** A purge needs the map instead of a layout, and waits for a copy's files to load. A discarded copy
had [its own bug](purge-fails-for-discarded-copy.md).

**Tests.** `a_purge_waits_for_a_copy_that_is_loading` and `a_purge_succeeds_on_an_index_node_before_the_first_layout` fail without the fix.
