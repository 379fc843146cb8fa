# Bug: Python paired a set of ids with other rows

Found by an independent tester of the clients (a model).

19 of 20 ids got another id's vector and text in `upsert`, `bulk_load` and `add_texts`.

**Cause.** One check served the methods where order matters and those where it does not.

**Fix.** A set is refused wherever its elements are paired with those of another argument: ids, attributes, and the texts of `add_texts` and `search_batch`.
The keys of a dictionary are ordered, and stay valid. A program that built its vectors by iterating the same set must pass `list(ids)`.

**Test.** All cases of `test_set_is_refused_where_order_pairs_the_arguments` failed before the fix.
