# Bug: a node deleted other files in a linked index directory

Suspected by a reviewer (a model), and confirmed by a test. If `indexes` was a link to a directory with other files, the rebuild of a divergent node deleted them all.
Every start also deleted names such as `notes.tmp` and `2024.csv` there.

**Cause.** The rebuild emptied the directory, and the removal of orphaned files took any number for a collection's id.

**Fix.** Both remove only names that the indexes use: a number with one of their extensions. It costs nothing.

**Test.** `other_files_in_a_linked_index_directory_stay`.
