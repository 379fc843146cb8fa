# Bug: a layout that was deleted as unused could become active

Found by reading (a model), and not seen on a cluster.

**Cause.** A leader confirms its map and then deletes a layout that no map has named for 30 s. The delayed map of a former leader can name it in between.
The leader then had the layout in its cache and built it, but no index node or restarted log node could have fetched it.

**Fix.** Each round of the planner discards a next layout that the store lacks, whether or not it is cached.

**Cost.** One lookup in each round during a build.

**Test.** `a_layout_that_is_deleted_after_a_map_has_named_it_is_not_built`.
