# Bug: `purge` failed while an index node loaded a copy or had no active layout

A developer (a model) reproduced it from a reviewer's lead.

**Cause.** The node refused both states, although it needs only the map to know which copies to keep.

**Fix.** A purge needs the map instead of a layout, and waits for a copy's files to load. It still fails, and must be repeated, while a
discarded copy awaits its rebuild.

**Test.** `a_purge_waits_for_a_copy_that_is_loading` failed before the fix.
