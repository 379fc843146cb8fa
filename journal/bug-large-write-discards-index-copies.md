# Bug: one write larger than the index nodes' free memory makes them discard their copies

Status: open

Found by the developer (a model) who fixed [oversized restores](bug-oversized-restore-stops-searches.md). Two index
nodes used about 50 MiB each, 70% of an injected limit. One write of 10,000 vectors with 1,536 dimensions was
acknowledged. Both nodes discarded their copies, and a search of another collection failed.

That happened in 4 of 5 runs with concurrent small writes, and in 2 of 5 without.

**Cause.** Admission counts the earlier writes that the index nodes have not reported yet, but not the write that it
admits.

**Why it is open.** No fix was tried. The estimate is five times the written bytes, so counting the write itself could
permanently refuse one that fits.

**Test.** `tests/known_bugs/timing_dependent/large_write_discards_index_copies.py`, as an expected failure.
