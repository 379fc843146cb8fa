# Bug: a record whose change keeps its CRC-32 is served

Status: open

An independent tester (a model) [constructed such a change](load-mismatch-missed-for-rows-with-records.md). Reads return it until the background verification reaches the row.

**Cause.** A read verifies only the CRC-32. That is stored in the row's entry, not beside the record, so a stale or misdirected block does not pass: `a_misdirected_or_stale_block_fails_its_first_read`.
Random damage passes once in 2^32 times.

**Tried.** The content checksum would add 32 bits. It covers the id, the vector and the attributes together, so scoring a row must also read and hash its long strings.
A prototype did that in a benchmark of the store, with 30,000 cached rows of 768 dimensions. These are the medians of three runs of a release build, in CPU time on an overloaded machine:

| Text | Scoring a row | With the content checksum |
|---|--:|--:|
| None | 2.2 µs | 2.5 µs |
| 900 bytes, in the vector's record | 2.2 µs | 3.3 µs |
| 4,000 bytes, in its own record | 1.9 µs | 3.4 µs |

It was not integrated. In the last case an uncached row needs two disk reads instead of one, and a damaged string would make its intact vector unreadable. A constructed change would still pass, after about 2^32 attempts.
Another hash of 32 bits for each record would only pass other changes.

**Test.** `tests/known_bugs/timing_dependent/record_with_colliding_crc_is_served.py`.
