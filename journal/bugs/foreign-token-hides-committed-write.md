# Bug: a committed write raised `INVALID_TOKEN`

Found by an independent tester of the clients (a model).

Another thread had merged a token of another cluster into the session during the write.

**Cause.** The Python and Rust clients passed on the error of merging the response's token.

**Fix.** They give `OUTCOME_UNKNOWN`, with a message that says that the write applied. Success would be wrong, because the session does not cover the write.
The TypeScript client merges nothing itself.

**Test.** `committed_write_whose_token_cannot_be_merged_is_not_reported_as_refused` failed in both languages before the fix.
