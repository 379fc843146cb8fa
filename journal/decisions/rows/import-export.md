# Import, export, backup and restore

## Problem

A backup must hold all collections at one watermark while writes continue, and a restored cluster must
refuse the old tokens, because it may lack writes that they cover.

| Option | Assessment |
|---|---|
| Paged `scan` | Each page has its own watermark. |
| Copy a checkpoint's files, and start nodes from them | The fastest restore, and it keeps commit timestamps. But it needs access to the nodes' disks, holds up to 1.7 times the rows, and ties backups to the store's format. |
| Stream one snapshot (`Dump`), and restore by ordinary writes | Chosen. It needs only a URL, can restore one collection, and a new cluster has a new identity anyway. The restore has since become [atomic](atomic-restore.md). |

The dump passes the gate and then pins the row store, not an index view, which would keep every
version that expires later too. A client that stops reading loses its snapshot after 60 s.

Eight batches are in flight, so a repeated id could overtake itself. The uploader remembers the keys of
unacknowledged batches and waits only for the batch that has the same key.

## Measurements

1M × 64, one node and the command sharing 4 cores, three runs, in seconds:

| Format | Import | Reading alone (one run) | Export |
|---|---|---|---|
| JSON Lines, 846 MB | 8.8 to 9.6 | 2.6 | 2.7 to 3.7 |
| Parquet, 267 MB | 6.4 to 8.4 | 1.5 | 2.1 to 3.2 |
| .npy with metadata, 335 MB | 6.3 to 8.3 | 1.2 | 2.0 to 2.3 |
| Backup, 330 MB | 7.5 to 8.1 | | 1.1 to 1.8 |

Reading takes a fifth to a third of an import, and the rest is the node indexing on the same cores, so
the readers were not tuned further. No command used more than 192 MB.

## What other programs' files showed

All formats go through one set of rules: Parquet columns other than the vector are encoded as JSON and
parsed like a line. Files written by pandas, Polars, PyArrow and NumPy, and 24 variations of a JSON
Lines file, found:

- A binary id column was silently imported as hexadecimal digits, `a` as `61`, as a side effect of
  that encoding. Binary ids are now text or UUIDs.
- An empty file imported nothing and succeeded. It is now an error.
- A JSON array and a NumPy object array were refused without saying what to do.

Comments, trailing commas, NaN, numbers as text and bare CR line ends are refused with the line
number. A `.npy` metadata file is counted before any row is sent, because one missing line would give
every later vector the wrong id.

A seeded test mutates small files of each format, and requires valid rows or an error. 40,000
mutations of each format caused no panic. It is not coverage-guided.

## Output that survives a kill

A `.npy` export renamed its metadata file and then its array. A kill in between left new ids beside old
vectors, which imported without an error. Any kill also leaked the temporary directory.

| Option | Assessment |
|---|---|
| A checksum of the array in the metadata file | Only `import` would notice, NumPy would not, and the old ids are lost. |
| Files without a name (`O_TMPFILE`) | Nothing leaks, but NFS and macOS lack them, and the pair is still two steps. |
| Move the old array aside first and the new one in last, with a journal | Chosen. An array that exists always matches its metadata. |

The directory holds a locked file, so the next command can tell an abandoned one, undo its renames and
remove it. A test stops after each of the four renames, with and without old files.

## Ids that are row numbers

A second `.npy` started at 0 again and overwrote the first. Continuing after the collection's row count
would make a repeated import add duplicates. Instead each chunk is compared with the stored rows, unless
the collection is new: equal rows pass, and a different one stops the import. The write has since
become [conditional](../../bugs/concurrent-npy-imports-overwrite.md).

## Types of text values

CSV cells and partition directories have no types. Inferring one for each cell would make `10115` a
number and `01067` a string in one column, and filters would miss half of the rows. So a column has one
type, which costs CSV a second pass. pandas records the types of partition columns, except categorical
ones. It also copies the range index of the whole frame into each partition, where it is wrong; such a
file is refused if the index is the id.

Of 69 variations of a CSV file, 8 gave other rows without a message. In four, a spelling like `1234,5`
had turned a column of numbers into text; that is now refused, with `--text-field` to confirm it. In one,
a space after each delimiter ended up in the values. The other three had changed the content.
