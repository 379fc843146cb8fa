# Bug: the staging collections of a restore counted toward the limit of collections

A developer (a model) reproduced it from a reviewer's lead. A creation could be refused with fewer than 10,000 visible collections.

**Cause.** The check counted every table.

**Fix.** It leaves out staging collections. A restore can exceed the limit, as before.

**Test.** `staging_collections_do_not_count_toward_the_limit_of_collections` failed before the fix.
