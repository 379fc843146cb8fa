# Bug: an increment by a key with fewer collections dropped the others from its chain

Suspected by an independent tester (a model), and confirmed by a test. The increment succeeded on a full base, and the chain then had only that key's collections.

**Cause.** A restore takes a collection that the last backup lacks for deleted. A backup recorded its key's [scope](increment-on-limited-base-is-unrestorable.md), but not its `collections`.

**Fix.** The header has them. `--base`, `--resume` and a continued backup refuse a key that does not allow all of them.

**Test.** `increment_is_refused_for_a_key_with_fewer_collections_than_its_base` failed before the fix.
