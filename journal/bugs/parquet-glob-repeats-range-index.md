# Bug: `import notes/*` gave all partitions the same ids

Found by an independent tester of the import and Python fixes (a model). Two of six rows were stored. Conversely,
shards with their own ids were refused for repeating another index.

**Cause.** Range indexes were compared within each argument, and under any name.

**Fix.** All files of a command are compared, if the index is the id. Revisions of one range cannot be told from
such partitions, so they need separate commands. An index that is an attribute is imported as each file states it,
as in release 0.2.0.

**Test.** `range_index_that_several_files_of_a_directory_repeat_is_refused` and
`range_index_may_repeat_if_it_is_not_the_id` failed before the fix. The tester's script passes.

**Later.** Partitions [are compared under any index name](parquet-repeated-range-attribute-wrong.md).
