# Bug: queries of pure noise are slow in large tenants

Status: open

At 1,000 Gaussian queries a second, a node on three cores with 1M rows in tenants [failed 20% to 64% of them](../decisions/indexes/tenant-vectors.md#in-the-server).
`tenant_bench --noise --tenants 20` compared 228,000 MPNet rows with and without `--plain`, which filters a collection without tenants. Each ran once on an overloaded machine, so trust the counts. Cells have the searches before and after a restart.

| Tenant's rows | Tenants: ms | Entries of trees | Rows scored | Plain: ms | Entries of trees | Rows scored |
|---|--:|--:|--:|--:|--:|--:|
| All | 5.5; 6.0 | | 1,223; 1,132 | 1.5; 2.2 | | 1,650; 1,634 |
| 4,000 to 10,000, with flat codes | 0.9; 0.5 | 0 | 821; 818 | 0.9; 0.9 | 0 | 794; 791 |
| 10,000 to 16,384 | 4.4; 3.3 | 34,000 | 2,257; 2,281 | 1.9; 1.4 | 0 | 1,204; 1,197 |
| 16,384 to 33,000 | 8.0; 7.6 | 83,000 | 813; 809 | 2.6; 2.2 | 8,000; 9,000 | 1,736; 1,705 |
| 52,000 | 15.7; 10.2 | 157,000 | 1,241; 1,224 | 11.4; 4.3 | 149,000; 0 | 870; 2,915 |

Recall was 0.979 or more. An ordinary query takes about 0.2 ms, so noise costs several times more in both collections, and tenants make it a further three times as costly.

Such a query is about equally near all lists, so a search of a tree scans about three entries for each row. That is the same in the plain collection whenever it uses a tree.
But its filter also has flat codes, one for each row, and most searches scan those. A tenant with a tree has none. We had suspected the shared calibration's reference searches; the equal counts at 52,000 rows show that it adds nothing there.

An exact scan is no cheaper. Flat codes beside each tree would add about 130 bytes to its 300 a row. The better fix is in the tree: a single pass over each row's primary entry, once a search needs most lists.

`a_search_for_noise_scans_no_more_entries_than_flat_codes_have` in `crates/index/tests/engine/tenant_vectors.rs` is the expected failure.
