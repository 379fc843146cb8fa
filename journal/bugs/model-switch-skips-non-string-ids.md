# Bug: the documented model switch skipped notes with integer or UUID ids

Found by an independent tester of the clients (a model). With the guide's code, a save or delete with such an id never reached the new collection. After the switch, edits were lost and deleted notes were back.

**Cause.** `copy_notes` in `docs/guides/model-switch.md` keyed its dictionaries by the returned ids, which are strings, and looked them up with the caller's ids.

**Fix.** It converts the ids to strings first, as the client does.

**Test.** `test_saves_with_integer_and_uuid_ids_reach_the_new_collection` runs the guide's code, and failed without the fix.
