# Bug: the recall of a filter that depends on the vectors was sometimes 0.94

Status: fixed

`new_filters_keep_their_recall_once_an_attribute_has_codes` failed in 2 of 35 runs, with a mean recall of 0.935 and 0.940 over 60 queries.
The filter was an `$or` of a tag and a limit on the first component of the vector, under `dot`, after the test had overwritten rows.

**Cause.** The rows lie far from the origin, so all queries share their best hits, and the 256 samples of the first model observe the same few rows.
Those samples had hardly any misses, so the model ended every search after its first round. A filter or an overwrite brings other rows to the top.
If the first round misses one of them, many queries miss it together. Unfiltered searches of the same rows had 0.945 in 1 of 40 runs.

**Fix.** [Searches are stricter under a filter and under a model of few samples](../decisions/indexes/margin-for-few-samples.md).
