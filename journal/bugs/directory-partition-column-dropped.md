# Bug: import dropped the column of a directory partitioning

Found by an independent tester of file import (a model).

pyarrow's default layout, `acme/part-0.parquet`, gave rows without `tenant`.

**Cause.** Only directories with `=` were read, and the pandas metadata was not compared with the columns.

**Fix.** A file below such a directory is refused if its pandas metadata has a column that is neither in the file nor a partition.
Arrow keeps the metadata of a dropped column, so that alone is no evidence. Without pandas metadata, nothing in the files distinguishes this layout from ordinary directories.

**Test.** `partition_directory_without_a_column_name_is_refused` failed before the fix.
