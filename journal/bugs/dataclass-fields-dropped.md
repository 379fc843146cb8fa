# Bug: Python dropped dataclass fields outside `__dict__`

Found by an independent tester of the clients (a model).

A field with `init=False`, an inherited slot or a descriptor was not stored, and a delete by `$ne` then removed the row.

**Cause.** An earlier fix copied orjson's rule, which lists either the instance dictionary or the fields.

**Fix.** The client stores the union of both.

**Test.** `test_dataclass_keeps_fields_outside_its_dictionary` failed before the fix.
