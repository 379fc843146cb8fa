# Bounding the cost of a filter

Times are from a machine with a load of three to six times its cores. In-process figures are the best of
three alternating runs; the worst runs took up to twice as long. The others are single runs.

## Many conditions

Each condition searched the row for its attribute and decoded it. From four conditions, a filter now decodes
each attribute once, and sorts an array that it tests more than 16 times.

| Filter, on a row of 176 bytes | Before, ns | After, ns |
|---|---|---|
| One equality | 83 | 97 |
| A range | 117 | 131 |
| A bound that is an instant | 103 | 146 |
| Four conditions | 295 | 169 |
| 500 alternatives of two conditions | 43,000 | 7,100 |
| 1,000 bounds, on a row with 9,000 numbers | 175,000,000 | 1,500,000 |

Small filters lost 14 ns a row, and we did not find the cause. Bypassing the cache of the typed value recovered
about 5 ns, and is included above. Forced inlining changed nothing, and `memchr2` slowed a 29-byte row from 36 to 50 ns.
Skipping names by their first byte and scanning eight bytes at a time gained no more than the noise.

## Memory

- The difference of two filters copied the whole filter for each bound: 6.6 GB for 614 KiB. It is now one
  conjunction with one disjunction, and the index narrows a nested condition by the ranges that enclose it.
  2,499 searches of 224 KiB raised the peak by 17 MiB.
- The parser copied an attribute's name for each of its operators before it counted them. They now share it.
- A selection held one list for each condition and each set of attribute names. It now has a budget of 2^20
  lists, beyond which a condition selects all rows.

Of eight extreme filters of up to 4 MiB on 200,000 rows, sent in turn, an array of 2 million operands
raised the peak most, by 126 MiB.

## One array among numbers

Different elements can satisfy the two bounds of a range, so the index stopped intersecting a field's ranges once
any row held an array. That cost 17 times as much until a restart. Counting the arrays would have helped only
after their deletion. Elements now have a field id of their own, and arrays one bucket of the column. A range
search of 500,000 rows costs 75 µs before and after such a row.

## `$ne` on arrays

A row with the excluded element is still listed under its other elements. With 100 matches among 500,000 rows
there were 100,000 candidates. Their codes looked cheap enough for an I/O thread, but nearly all were scored.
When most rows have an excluded element, the selection now subtracts their postings.

| With 32 such searches at once | CPU for one, ms | Another collection's searches |
|---|---|---|
| Before | 7.4 | 61% refused, p99 110 ms |
| Subtraction | 2.2 | 68% refused, p99 89 ms |
| Also no code scan if 95% are excluded, so it runs as an expensive read | 2.4 | None refused, p99 12 ms |
