# Bug 96: an export in a directory like `date=…` imported with another attribute

Found by an independent tester of file import (a model). Rows gained `date`, or were refused if they had one.

**Cause.** Partition directories applied to every Parquet file.

**Fix.** An export is recognized by its writer and exact schema. For it, only directories below a named
directory count, so a data set assembled from exports keeps its columns. The suggested mark in the metadata
was rejected: earlier exports lack it, and other programs copy it.

**Test.** `export_has_partition_columns_only_as_part_of_a_named_directory` failed before the fix. The tester's
script passes.
