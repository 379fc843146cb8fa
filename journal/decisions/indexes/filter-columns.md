# Broad filters and conjunctions

This follows [filter-codes.md](filter-codes.md), which left new filters from 5% to 30%, their distant
queries and conjunctions at 4 to 15 times the unfiltered cost. Figures are from `engine_bench` on 3M × 64 rows. Unless
marked, they are single runs of 600 or 1,000 searches on a busy machine, where an unfiltered search took 45 to 80 µs and
scanned 115 lists. Counts of lists and tests repeat well, and times do not. *Far* queries lie outside the matching region.

## Problem

Nothing could tell cheaply whether one row passes. A conjunction set one bit for each posting of its second
condition. A broad filter scored a row (90 ns) and parsed its attributes before it could reject it.

## Columns

A column has one byte for each slot: which of 254 quantiles of the attribute holds the row's value. A condition
becomes a table of 256 flags. A frequent value gets a bucket of its own, so that `$ne` excludes it. New timestamps all
fall into the last bucket, so a column is rebuilt from the postings after each sixteenth of the rows is written.

We expected the 3 MB to stay in L3, at 2 to 3 ns a test. A test took 12 ns, and 20 with the read of the entry's slot,
because the scans evict it. Prefetching its bytes changed nothing. So the number of tests decides.

| When candidates are tested | Tests at 10% | Cost ratio | Tests for one team and 3% of the time | Cost ratio |
|---|---|---|---|---|
| No column | | 5.3 | | 4.6 |
| After each list or chunk, all below the running limit | 6,300–8,200 | 3.9–5.3 | 17,000 | 3.7 |
| Best first, at each check of the yield | 3,800 | 3.7 | | |
| Best first, between batches of exact scores (chosen) | 950 | 2.6–3.0 | 1,800 | 1.4 |

The last design scans lists without the filter, so it must know beforehand how many candidates to keep. It tests a
sample of the nearest lists until 16 entries pass. That share also sets the number of lists, and tells
the planner before any list is scanned that the codes are cheaper. The earlier design learned this from a wasted search.

Storing the byte in each list entry would save the tests' 8% of a search. It was not built: every insert, split and
move would pay for it, for each attribute. Minima and maxima for each list were rejected by arithmetic. A list of 150
rows spans about ±2 standard deviations of an attribute that is a coordinate of the vector, so few could be skipped.

| Further step | Gain by itself |
|---|---|
| Score a batch, then parse attributes nearest first, with prefetching | Exact scores and parsing fell from 28% to 22% of the profile at 3% |
| Bucket sort for any number of candidates, instead of up to 512 | 7% of the profile at 10%, 16% at k = 100 and 20% at k = 1,000 |
| Search the terms of all runs in step | Lookups fell from 8% to 4.5% of the profile; no gain for 20 values, which are compute-bound |
| Use a partial index only once it is calibrated | Its first searches had cost 2.5 to 5.1 times at 3% to 5%, and 11 times in one cell at 768 dimensions |

Before the last step we tried to compare the partial index's cost with that of the codes in each search. A refused index
counted as missing, so a second one was built, which three tests caught.

On a quiet machine, three alternating runs of 300 searches with three seeds gave these cost ratios:

| Filter | Before | After |
|---|---|---|
| 5% | 4.1–4.3 | 3.1–4.4 |
| 10% | 5.5–7.9 | 1.9–2.8 |
| 20% | 3.0–3.9 | 1.6–2.0 |
| 30% | 2.1–3.0 | 1.9–2.1 |
| 10%, far | 7.1–8.0 | 4.7–5.6 |
| 20%, far | 7.7–12.3 | 4.4–5.6 |
| 30%, far | 10.1–15.3 | 4.1–4.7 |
| 60%, far | 7.2–9.1 | 2.3–2.6 |
| 90%, far | 2.7–4.2 | 1.6–2.1 |
| 20 agents and 3% of the time | 1.8–3.8 | 0.6–1.0 |
| One team and 3% of the time | 3.4–6.5 | 1.8–2.0 |
| 5 teams and 30% of the time | 4.0–6.7 | 4.4–4.7 |
| 5 teams and 3% of the time | 6.2–9.2 | 3.4–3.9 |

Recall in the far cells was then as low as 0.954, so the lists now also grow with the 0.15th power of the matches'
scarcity near the query. In a sweep that added 0.003 to 0.005 of recall for 8% to 13% more lists.

## What is still missed

The target is missed when the shortest condition matches about 3% to 7% of 3M rows, and for far queries from 5% to 30%.
A filter that repeats, or whose bound only moves, gets a partial index.

| Share of the profile | 5%, codes | 5 teams and 30% of the time, codes | 30% far, index |
|---|---|---|---|
| Scanning codes or lists | 57% | 49% | 43% |
| Exact scores | 13% | 11% | 6% |
| Choosing lists and candidates | 7% | 7% | about 20% |
| Column tests | | 3% | 9% |
| Term lookups | 4% | 7% | under 2% |

**Roofline.** With 46 µs for an unfiltered search, the budget is 138. The scan reads 18 bytes a row in 0.75 ns, or
24 GB/s, which is all that one core gets. Lookups and about 150 exact scores take another 45 µs, so the budget buys
125,000 codes, or 4%. The index needs 2.3 times the lists at 10% and 3.0 times at 5% for the same recall, before any
test. The two bounds cross near 5%, at about 3.3. Far queries need 2.6 times the lists at 30%, and 3.5 to 4 times at 20%,
for a recall of 0.955. At 10% they need over 6 times, and the codes cost 5.

| Attempt | Result | Kept |
|---|---|---|
| One bit a dimension in the codes: 10 bytes instead of 18 | The exact scores grow more than the scan shrinks. One team: 3.5 instead of 1.2. 5 teams and 30%: 7.4 instead of 3.9. | No |
| Order the postings by cluster and scan the near ones, simulated on 300,000 rows | For a recall of 0.97, 64 clusters need nearly half of the codes, 256 a fifth and 1,024 a tenth; MiniLM is similar. A block of 16,000 postings then has 16 to 64 codes a cluster, against a scan alignment of 32. | No |
| Fewer lists: the 0.28th or 0.2th power of the rank instead of the 0.35th | 5%: 3.3 instead of 3.6, at recall 0.960. 10% far falls to 0.947–0.950. | No |
| 1.6 or 2.5 times the candidates, so that 7% or 1% of far queries retry instead of 21% | 30% far: 2.7–3.1 at recall 0.955–0.960. But 10% and 20% far fall to 0.937–0.949: a retry selects the hard queries well. | No |
| Retry at 4 or 8 times the rank instead of 16 | 20% far: 15% to 25% fewer lists, and 0.005 to 0.01 less recall | No |
| Rank lists for a query that is moved to the edge of the matching region, given by an oracle | About a fifth fewer lists at equal recall, so still above 3 | No |
| Twice the groups, or another routing scale | Recall within 0.005 | No |

Two planes of bits, the second read only for the survivors of the first, should bring 5% to about 3.0 with AVX-512. It
needs a new kernel and layout, and would leave the far queries above 3.

## Counts

A count parsed the attributes of each candidate. A row that the columns of the *negated* filter reject certainly
matches, so only the rows in boundary buckets and in the tail are parsed now. The others cost one read of their timestamps. On 8 quiet
cores, in three alternating runs:

| Matching | Before, ms | After, ms |
|---|---|---|
| 1% | 2.9–4.3 | 0.34–0.37 |
| 10% | 15–18 | 2.5–2.8 |
| 99% | 83–104 | 12–13 |

An exact search scores a row in 32 to 53 ns on each of 8 cores, which together read 45 to 70 GB/s. Prefetching 32 rows ahead
gained nothing (23 and 26 ms against 27 and 25, for 1M rows on 2 cores).
