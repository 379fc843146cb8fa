# Bug: A delete by `{"customer.id": 7}` left the nested rows

Status: fixed

**How it showed:** The delete succeeded and left `{"customer": {"id": 7}}`. With `$ne` it deleted every row.

**Cause:** A dot in a name was an ordinary character, so every row lacked the attribute.

**Fix:** [Nested paths](../decisions/indexes/nested-paths.md), from cluster version 4.

**Tests:** `nested_paths` in the tests of `filter`, in `failure_cases` and in `upgrade`.
