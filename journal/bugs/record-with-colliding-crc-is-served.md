# Bug: a record whose change keeps its CRC-32 is served

Status: open

An independent tester (a model) [constructed such a change](load-mismatch-missed-for-rows-with-records.md). Reads return it until the background verification reaches the row.

**Cause.** A read verifies only the CRC-32. That is stored in the row's entry, not beside the record, so a stale or misdirected block does not pass: `a_misdirected_or_stale_block_fails_its_first_read`.
Random damage passes once in 2^32 times.

**Considered.** The content checksum would add 32 bits. It covers the id, the vector and the attributes together, so scoring a row would also have to read and hash its long strings. It was not built.
Another hash of 32 bits for each record would only pass other changes.

**Test.** `tests/known_bugs/timing_dependent/record_with_colliding_crc_is_served.py`.
