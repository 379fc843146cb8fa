# Bug: `..` in a path dropped partition columns

Found by an independent tester of file import (a model). `import ../month=2` left out `tenant`.

**Cause.** The walk up the path ended at `..`, which has no file name.

**Fix.** The path is resolved up to its last `..` first.

**Test.** `parent_component_in_a_path_keeps_the_partition_columns` failed before the fix. The tester's script
passes.
