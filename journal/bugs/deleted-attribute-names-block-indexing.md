# Bug: names of deleted attributes keep new ones unindexed

Status: fixed

Found in release 0.3.0 by an independent tester (a model).
After a row with 4,096 attribute names was written and deleted, a filter on a new name took 34 to 51 ms on 300,000 rows, also after `rebuild`.
After a restart it took 0.3 ms.

**Cause.** `crates/index/src/attribute/dictionary.rs` never removes a field.

**Fix.** Once 64 names of a full dictionary have no row, a new attribute index is built beside the serving one.
Reusing field ids would not do: the rows whose names were refused have no terms for them.

**Test.** `crates/index/tests/engine/images.rs` waits until a name that was refused is indexed.
