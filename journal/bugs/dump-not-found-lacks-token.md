# Bug: `NOT_FOUND` from `Dump` had no token

Found by a developer (a model), from reading. The error had a watermark but no token, so the session's next read could return the deleted collection.

**Cause.** `Dump` builds its error outside the path of the other reads.

**Fix.** The error has a token that covers its watermark and the token sent.

**Test.** `the_dump_of_an_absent_collection_returns_a_token_that_covers_its_watermark`.
