# Bug: the documented nginx configuration repeated changes of keys and aliases

Found by an independent tester of the API (a model).

After one lost response, a revoked key returned and an alias moved again.

**Cause.** The location without retries listed only the routes of 0.3.0.

**Fix.** It also covers `/v1/keys/` and `/v1/aliases/`.

**Test.** The four new cases of `test_write_is_not_repeated` failed before the fix.
