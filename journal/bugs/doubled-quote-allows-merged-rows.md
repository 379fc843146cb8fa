# Bug: a doubled quote in one row let stray quotes merge two others

Found by an independent tester of the import fixes (a model). A TSV without quoting had the cell `"""Doc."""`, and two stray quotes in
other rows. `import` merged those rows and exited with 0.

**Cause.** Commit fcf2c8b took a doubled quote as evidence that the file's writer quotes, but plain text has them too.

**Fix.** Only a quoted header is such evidence, and the error advises one.

**Test.** `doubled_quote_in_another_row_does_not_allow_a_merge`.
