# Bug 47: spares replaced no failed node while a layout waited for memory

Found by an independent tester of the shards (a model). A shard stayed at one copy beside an idle spare.

**Cause.** Any next layout froze the active one.

**Fix.** The copies of failed and leaving nodes are replaced during any change of layout, except in a replica that has
dropped the active layout. If the next layout cannot fit, the active one is not frozen at all. A repair may now build a
copy shortly before its layout is retired.

**Tests.** `the_active_layout_is_repaired_while_the_next_one_cannot_be_completed` and
`new_nodes_take_copies_while_the_next_layout_cannot_fit` failed before the fix. The script passes.
