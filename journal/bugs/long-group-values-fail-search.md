# Bug: a grouped search was refused if its groups had long values

Status: fixed

Found by an independent tester of release candidate 0.4.0 (a model). A search with `k` 100 and `group_by` on values of 60 KB got `INVALID_ARGUMENT` for the size of a filter that it did not have.

**Cause.** A later round names up to `k` groups in a filter, which had their full values and the 4 MiB limit of a request's filter.

**Fix.** That [filter](../../crates/filter/src/group.rs) has its own format, in which a string of over 256 bytes is a 128-bit digest. The digest includes the hash by which the attribute index lists the string.
Lifting the limit was rejected, because a coordinator would copy up to 64 MB for each shard.

**Cost.** Such a round hashes the long value of each row that it tests.

**Test.** `a_grouped_search_fills_groups_whose_values_exceed_the_limit_of_a_filter`, in `crates/index/tests/engine/search.rs`.
