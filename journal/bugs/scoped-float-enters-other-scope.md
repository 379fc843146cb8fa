# Bug: a scoped key could write a row into the scopes of other large integer ids

Found by an independent tester of queries and clients (a model). Two keys had the tenant ids 89000000000000000001 and 89000000000000000002.
The first wrote a row with the tenant `8.9e19`, and the second read and deleted it.

**Cause.** A write was checked with the filter's equality, under which a stored float beyond 64 bits equals every integer that rounds to it.

**Fix.** The receiving node refuses such a float as the value of a scope's name. Logged commands keep their meaning.

**Limit.** A key without a scope can still store such a row, as it can one with a list of tenants.

**Tests.** `tests/known_bugs/fixed/scoped_float_enters_other_scope.py` fails on 472b1dc7. `a_float_that_equals_several_integers_is_refused` has the boundaries.
