# A search of a cold table scores fewer candidates

Status: superseded in part by [projected-codes.md](projected-codes.md)

## Problem

A top-10 search at 768 dimensions scored about 43 rows in 0.3.0, and 35 with [predicted misses](predicted-misses.md). On a replica that caches few
vectors, each is a disk read, and the disk limits the search rate. The target was 25.

## Options

`recall_matrix`, cosine, 4,000 queries, one index for all options of a column pair, and 120 lists for every search. One run each.

| | Text-like, 300,000 rows: recall | Rows; batches | MPNet, 122,000 rows: recall | Rows; batches |
|---|--:|--:|--:|--:|
| Batches of 20 entries, margin of 1.6 standard errors | 0.9767 | 35.4; 3.2 | 0.9900 | 30.6; 3.0 |
| Only a margin of 0.7 | 0.9661 | 24.3; 2.4 | 0.9800 | 21.5; 2.3 |
| Margin 1.6, the mean of a row's two estimates, batches of 12 and 6 rows | 0.9743 | 29.4; 3.9 | 0.9879 | 24.2; 3.4 |
| And rows whose estimate misses the bound wait for the last round | 0.9735 | 25.7; 3.7 | 0.9874 | 22.4; 3.4 |
| And margin 1.25, with a correlation of 0.6 instead of 0.3 | 0.9705 | 22.5; 3.3 | 0.9841 | 19.9; 3.0 |
| And batches of 14 and 8 | 0.9710 | 23.0; 2.7 | 0.9846 | 20.3; 2.4 |

The last option was chosen with a margin of 1.4. Longer batches cost half a row and save a wait.

None reaches 25 rows at exactly the old recall. Calibration samples the same path, so it makes up the loss with more lists.
Cached rows are too cheap for that trade: these searches took no less CPU time. So the path is used only while the table is
[cold](../rows/cold-reads.md), and only for split codes, from 512 dimensions.

A trace scores the postponed rows after every round, because they would otherwise count as misses. Its features therefore differ
slightly from a served search's. Under one model, both paths scanned the same number of entries, within 1%.

Keeping a row's second estimate even where it misses the bound saved another 0.2 to 0.8 rows, and was not kept.
About 12 rows would need finer codes in memory.
