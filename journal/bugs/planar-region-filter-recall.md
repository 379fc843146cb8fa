# Bug 77: filtered recall on 2-dimension points was 0.94

Found by an independent tester of queries (a model).

**Cause.** In a plane, a code depends only on the row's angle around the centroid, so a whole region shares one error.

**Fix.** Every match is scored below 8 dimensions, or if the sampled rows lie in about a plane. The script gives 1.000.
[Sampling](padded-vectors-filtered-recall.md) covers other such data once it fails in the mean over a collection's scans of codes.

**What failed.** The rule on the dimension alone passed the script, and left 0.89 for the same points padded to 16 dimensions.

**Cost.** Such collections gain nothing from codes.

**Test.** `code_scans_keep_the_recall_on_a_region_of_a_plane`: 0.90 before.
