# Bug: the private fields of a dataclass were stored

Found by an independent tester of the import and Python fixes (a model). Attributes from `__post_init__` were
dropped.

**Cause.** The fix of bug 107 used `dataclasses.fields`.

**Fix.** The client follows orjson: it stores the attributes of the instance whose names have no leading
underscore.

**Test.** Its case of `test_container_keeps_its_values` failed before the fix. The tester's script passes.
