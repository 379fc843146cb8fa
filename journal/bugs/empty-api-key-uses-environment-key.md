# Bug: Python replaced an empty `api_key` by the environment's key

Found by an independent tester of the API (a model).

A process with the admin key in its environment then read every tenant's rows instead of failing.

**Cause.** The default applied to any false value.

**Fix.** It applies only to `None`, as in TypeScript.

**Test.** `test_empty_api_key_is_not_replaced_by_that_of_the_environment` failed before the fix.
