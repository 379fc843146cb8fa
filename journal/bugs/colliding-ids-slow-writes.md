# Bug 61: ids with colliding hashes slowed all writes

**Found by:** An independent tester who reproduced what the documents admitted (a model).

**How it showed:** 150,000 chosen ids loaded 20 times slower, and delayed another collection's writes by up to 846 ms.

**Cause:** The id index probed linearly, on a hash without a secret. That hash orders scans and appears in tokens, so it
cannot be keyed locally.

**Fix:** An id that would pass 96 buckets, or 8 entries with its tag, goes to an ordered tree instead. The check for
repeated ids in a write and the table of request ids now use keyed hashes.

**Costs and limits:** An insertion reads its bucket once more; the cost in a release build was not measured. A scan page
that reaches colliding ids still reads all of them.

**Tests:** `colliding_ids_are_found_with_bounded_probes` fails with the fix taken out. The script passes: 1.37 s against
1.60 s for ordinary ids, in a development build on a loaded machine.
