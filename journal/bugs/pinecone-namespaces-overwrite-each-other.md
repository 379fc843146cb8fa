# Bug: an import of two Pinecone namespaces kept one row of each id

Found by a model that tried the manual as a user. `acme/` and `globex/` had the same 100 ids. The command printed "imported 200 rows", and stored 100.

**Cause.** Pinecone's namespace is only the name of a directory. The manual's recipe did not mention it, and the last row of an id wins.

**Options.** `import base/ updates/` has the same shape, and the manual promises that the later row wins there. Refusing every id that two files or directories share would break that use.

**Fix.** Pinecone's files are recognized by their vector column `values`. If they lie in several directories, their id columns are compared before the first write, and a common id is refused.
Every other import of several files reports how many rows replace one of an earlier file. The recipe now uses a collection for each namespace.

**Memory.** Both keep the hashes in a range that halves whenever 16 MiB (the report) or 128 MiB (the refusal) are full. The report scales its count. The refusal reads the id columns again for each further range,
which is 32 to 64 times at 200 million rows. A sort on disk would read them once, but needs 3 GB of temporary space.

**What remains.** Two commands into one collection are ordinary upserts.

**Test.** `pinecone_namespaces_with_a_common_id_are_refused_before_the_first_row` and `import_reports_the_rows_that_replace_those_of_an_earlier_file`.
