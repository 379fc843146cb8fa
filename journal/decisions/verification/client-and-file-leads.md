# Leads on clients and files

Testers (models) noted these at release 0.2.0 without a script. A developer (a model) checked each on 0.3.0 before its release. *Run* means
separate processes of a debug build, and *test* means that only the project's own test was run.

| Lead | Checked | Outcome |
|---|---|---|
| `restore` reads its file twice without comparing the headers | Test | [Fixed earlier](../../bugs/restore-reads-replaced-backup.md) |
| `restore` waits only 90 s for indexing | Only read | Fixed earlier: `wait_for_index` repeats while the answer is `NOT_READY` |
| `restore` fails on slow links | Run | [Fixed earlier](../../bugs/import-slow-uplink-fails.md): 12 MB took 52 s at 2 Mbit/s |
| Cleanup rolls back a completed export whose array was moved | Test | Fixed earlier: `complete_pair_is_not_rolled_back_after_its_array_was_moved` |
| Parquet page checksums are ignored | Run | Fixed earlier: a changed page stops the import |
| Intervals lose their months | Run | Fixed earlier: `14 mons 3 days` |
| Dictionary-encoded binary ids become hexadecimal | Run | Fixed earlier: `ab` stays `ab` |
| The float32 id 123456792 changes | Run | Fixed earlier: it keeps its digits |
| CSV garbles `\"` and stores `\N` | Run | [Fixed earlier](../../bugs/csv-unclosed-quote-drops-rows.md): both are refused with their position |
| The suggested `--first-id` is wrong after deletes | Run | Fixed earlier: it follows the largest id |
| `Dump`'s `NOT_FOUND` has no token | Run | [Real; fixed](../../bugs/dump-not-found-lacks-token.md) |
| Merging tokens across epochs drops own rows | Only read | [Fixed earlier](../../bugs/merge-across-epochs-loses-token.md) in both clients |
| Filter parsing outlives an aborted write | Run | True by reading, but bounded, so unchanged. For four filters of 3 to 4 MB, the low-priority thread lived at most 0.25 s. After 20 writes of each with a timeout of 30 ms, none was left |
| All three attempts stay on paused nodes | Run (Python) | [Fixed earlier](../../bugs/read-retry-stalls-on-paused-node.md): with 3 of 7 nodes paused, 200 writes and 100 reads succeeded |
| 200 writes made 468 copies | Run (Python) | Not a bug: 200 copies without a fault, and 400 with those nodes paused. Every row had the timestamp that its caller got |
| 50 unclosed clients leave 150 threads | Run | [Fixed earlier](../../bugs/python-client-leads.md): only the main thread remains |
| A large `get_by_ids` times out | Run | [Fixed earlier](../../bugs/python-client-leads.md): 20,000 rows of 768 dimensions took 2 s |
| Stray quotes merge `100` and `099` | Test | [Real; fixed](../../bugs/stray-quotes-merge-rows-with-mixed-ids.md) |
| A valid multiline TSV with text ids is refused | Test | Real if each multiline row has a tab in such a cell. [Fixed](../../bugs/valid-multiline-csv-is-refused.md) where the rest of the file shows quoting; otherwise it is ambiguous |
| Parquet JSON columns are misread | Run | No wrong value in 24 files with nesting, nulls, ids and invalid text. [An error named no column](../../bugs/parquet-map-keys-refused.md) |
| Map keys and 128-bit integers give errors of Arrow | Run | [Real; fixed](../../bugs/parquet-map-keys-refused.md) |

The help-desk example and the Rust code of docs/reference/clients.md ran as documented. All ten Cargo examples ran in a debug build with at most 100,000 rows.
[One panicked](../../bugs/replay-example-panics.md).
