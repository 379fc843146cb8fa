# Bug: under `dot`, a query that is nearly orthogonal to its hits could end early

Status: fixed

`off_topic_queries_keep_their_recall_on_a_calibrated_graph` failed in 4 of 37 runs, with a recall of 0.25 to 0.65. Its hits lie in a cluster that the query scores low.

**Cause.** A search runs as a reference search if a feature is outside the sampled range. Under `cosine` and `l2`, one feature is the relative distance of the last hit.
Under `dot` that feature was constant. So the model, which is fitted to random samples, sometimes ended the search after the first cluster.

**Fix.** Under `dot`, the feature is the inverse of the last hit's cosine. All 238 traced rounds of those queries are then outside the range, and 32 of 32 runs pass.

**Tried.** With 1 minus the cosine, only 36 of 186 rounds were outside the range, and 1 of 24 runs failed.
A reference search for every outlier query was not tried, because some ordinary queries are outliers too.
