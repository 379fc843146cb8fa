# Fewer lines a search: stopping, vacancies and page walks

Status: superseded in part by [stopping-rule.md](stopping-rule.md)

[One stopping rule](stopping-rule.md) supersedes the yield and the contrast for lists of rows.

This continues [search-in-process.md](search-in-process.md).

## Problem

A replica share still cost over 2 cores, most of it in searches, and the index cost more than half of Faiss at 768 dimensions.

All times use the AVX2 kernels on a busy Zen 5 VM, with variants alternating every 260 queries in one process, which
resolves about 1%. Each variant is tuned to the recall that calibration would choose for it, 0.958 to 0.960, on 6,000 queries.
Changes to the build are compared by counts, because separate processes differed by 1.5 times.

## Profile and roofline

Before these changes, at a recall of 0.95:

| | 3M × 64 | MiniLM | 1M × 768 |
|---|---|---|---|
| Lines of rows' lists, and of centroids | 3,300 and 1,700 | 4,600 and 1,600 | 5,400 and 2,000 |
| Rows scored exactly, repeats included | 84 | 49 | 42 |
| Those lines at 5.5 ns each, centroids included | 30 µs | 39 µs | 50 µs |
| Measured | 50 µs | 49 µs | 72 µs, at 0.946 |
| Scan kernels | 49% | 54% | 34% |
| The scan loop and its page walks | 17% | 8% | 13% |
| Preparing the query for each list | 4% | 4% | 9% |
| Refining split codes | | | 13% |
| Exact scoring | 10% | 17% | 16% |
| Routing, selection and sorting | 15% | 8% | 6% |

Half of Faiss at 768 dimensions is 1.1 cores, or about 55 µs a search if an insert took 18. That is the floor of this
structure with no time for arithmetic, so tuning cannot reach it.

## A learned stopping rule

We recorded what each of 400 lists contributed to 3,000 queries, and fitted the number of true neighbors in the next lists.
The figures are lists scanned for a recall of 0.958, with wide routing.

| Inputs besides the count of lists | 3M × 64 | MiniLM | 1M × 768 |
|---|---|---|---|
| None | 81 | 50 | 51 |
| The yield | 69 | 42 | 43 |
| The yield and the *contrast*: the next list's distance over the first's | 63 | 39 | 39 |
| The yield, and the list's distance over the last hit's | 62 | 38 | 38 |
| All 12 features, log-linear | 60 | 37 | 37 |
| All 12, boosted trees for each data set, cross-validated | 60 | 37 | 37 |

We had planned to learn a rule online. It would gain 4% of the lists over one fixed formula, so it was not built. The
contrast won over the last hit's distance because its threshold varies less between data sets: 1.7 times against 2.7.
It also lowers the deviation of a query's recall from 0.090 to 0.085, and so the margin. Skipping single lists by their radius
and length gained at most 2% more.

The contrast describes the nearest rows only. Applied to groups and to any `k`, it took recall at `k` = 1,000 from 0.961 to 0.937. So it
applies to rows' lists only, and may shorten a scan less the later the last hit is expected.

## Attempts on searches

| Attempt | 3M × 64 | MiniLM | 1M × 768 | Kept |
|---|---|---|---|---|
| The contrast, with a retry only from a yield of 0.5 or 0.6 instead of 0.4 | −7% | −6% | −8% | Yes |
| The contrast for groups too | −1% to −3% | −1% | 0 to −2% | No; see above |
| Touch the pages of 32 vectors, then prefetch 8 KiB ahead of the scoring | 0 | −5% | −8% | Yes |
| The same without touching the pages first | | 7% dearer than with | 9% dearer than with | No |
| One pass for a cosine's dot product and norm | 0 | −3% | −1% | Yes |
| Look up the sign masks of a refinement | | | −2% | Yes |
| A narrower margin in the first pass over split codes | | | −2% | Yes |
| Drop repeated candidates, and score in smaller batches | 0 to +8% | 0 | 0 to +2% | No |
| Store a list's scores first, and compress only the blocks with a candidate | +3% | 0 | +2% | No |
| Prefetch norms, centroids or more refinements while refining | | | 0 to +2% | No |
| About 15 other settings of beams, margins and candidate counts | −1% to +5% | −1% to +2% | −2% to +20% | No |

At 768 dimensions 8% of the queries had been searched twice. Exact scoring fell from 42 rows to 28 without repeats, and saved no time:
a repeat reads cached lines.

Searching the queries of a frame together was not built. Twenty queries share about 900 lines of centroids and 250 of the tail, which is
5% of a search at most, and 3.5 times larger frames gained nothing in the server.

## Attempts on the structure

| Attempt | Result | Kept |
|---|---|---|
| Empty a list's last block when the others have room | 5% fewer lines of rows at 64 and 384 dimensions, for 0.12 moves an insert | Yes |
| The same, leaving 4 vacancies instead of 1 | 3% to 5%, for 0.07 moves | No |
| Lists of 256 entries | MiniLM: 13% fewer lists, 12% more lines of rows. 768, with rarer new centroids too: 17% and 12%. | No |
| Lists of 144 at 64 dimensions | 250 fewer lines of rows, 400 more of centroids | No |
| Groups of 64 centroids instead of 128 | 22% fewer centroid lines on MiniLM, 24% more at 768 | No |
| One entry a row | 768: about as many lines, and 185 bytes a row instead of 343. MiniLM: 2.3 times the lines. | No |
| New centroids after 1.5 turnovers instead of 0.8 | Half the rebuilds, and 11% more lines of rows | No |
| Inserts choose their groups by contrast, about 7 instead of 10 | 64: 24% fewer lines an insert, 4% more a search. 768: 32% and 3%. | No |

Faiss needs only 11 of 1,024 lists at 768 dimensions, so we expected long lists to win there. They trade page walks for lines about evenly. The last three rows
would make inserts cheaper on the synthetic data at 768. They cost more than that on real embeddings, or in the server, where a search is twice as dear.
Choosing the number of entries from the data would need a measure of what the second one finds; that was not tried.

## The indexer's waves

Lists of one age went stale together. In the index alone at 3M × 64, an insert swung between 6.3 and 11 µs with a period of 0.8
turnovers, the lifetime of a centroid. Now new entries pay for new centroids, and a stale list waits until they have.

The machine's speed drifted during both runs, so we divide by the time of a removal in the same interval. Before, that ratio swung between 29 and 40
in every period. Now it falls from 43 to 30 during the first turnover after a load, and then stays between 30 and 37 with no period. So stale lists explain only
a part of the doubling on the cluster. The other suspect, calibration rounds that delayed removals, is [gone too](continual-calibration.md).
Random thresholds were not tried; they would flatten the waves only over several periods.
