# Bug: stray quotes merge a comma-separated row that has too few cells

Found by an independent tester of the import and Python fixes (a model). The second id is absent and the first has
its vector, with exit status 0, as in release 0.2.0.

**Cause.** Two programs write this file:

```text
id,note,vector
2,"Order
3,monitor arms",[1 3]
```

A joins cells with commas and quotes nothing. It has row 2 with the note `"Order` and no vector, and row 3 with the note `monitor arms"`.
B is pandas' `to_csv` or Python's `csv.writer`, with one row whose note has two lines and whose vector is a NumPy array. `import` gets only the
bytes, so it gives both the same result. [The check for such files](csv-stray-quote-merges-invalid-row.md) exempted commas, in favor of B.

**First fix.** Commas are no longer exempt, so the file is refused before its first row. The message tells B to quote all cells and names.

**Costs.** A valid file is refused if its header is unquoted, its vectors have neither commas nor line breaks, and every multiline note has a line that reads as a row.
`Total` followed by `3,000 USD` is such a note. An existing test expected that to be accepted, and now has `about 3,000 USD`; the new test has the original.

**Later.** One other multiline record counted as evidence that the writer quotes, and allowed every merge in its file. Now a file with an unquoted header is refused if the hidden id
has the notation of one of its ids: the same kinds of character. So `3` is refused among integers, and `doc-3` beside `doc-1`.
`other_multiline_cell_allows_only_a_line_whose_id_differs_in_notation` covers it. The cost is that one such line now refuses a valid file, whatever its other notes are.

**What remained.** The merge went unnoticed if the lost id is written unlike all other ids of the file. Those are the bytes that spreadsheets write for ordinary notes, such as `Hi Ann,` followed by `thanks, Bob`.
An independent tester of the import fixes (a model) found two more such files. If the vector is quoted, the file is what pandas writes by default for a note that ends with the line `3,000 USD`.
If the note precedes the id, the invalid row has no id, and is an ordinary first line of a note.

**Fix.** No rule on the content separates the two programs, so the user decides. Under an unquoted header, a cell that spans lines is refused before the first row, unless `--allow-multiline-cells` is given.
A valid vector is exempt, because NumPy wraps long ones and it cannot hold a row. All rules on hidden rows, prose and the notation of ids are deleted, with those of [the earlier fix](csv-stray-quote-merges-invalid-row.md).

**Cost.** Valid files of pandas and spreadsheets with multiline notes need the flag. With the flag or a quoted header, quotes mean what RFC 4180 says, even around complete rows.

**Test.** `rows_that_stray_quotes_would_merge_are_refused` has the files of the earlier tests, and the three that still merged.
