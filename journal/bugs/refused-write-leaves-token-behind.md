# Bug: a refused write left the session before the state that refused it

Found by an independent tester of the clients (a model). Another session had deleted the collection. LangChain's
`delete` took `NOT_Found by an independent tester of the clients (a model).` for success, and a lagging replica then returned the document to the same session.

**Cause.** Only a successful write returned a token. After `FAILED_PRECONDITION`, reading the row again could
likewise return the version that had just been refused.

**Fix.** The log gives each permanent refusal the timestamp of its applied entry, in the error's existing `watermark`
field, and the node adds a token that covers it. Both clients already merged an error's token. A repeat gets the
timestamp of its own entry, which covers the first one. A strong read in the LangChain store would have fixed only
that caller.

**Cost.** The next read waits for that timestamp, as after a successful write. It needs cluster version 3.

**Test.** `the_token_of_a_refused_write_covers_the_cause`.
