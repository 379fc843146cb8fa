# Bug: a batch that could never fit its coordinator's memory got `OVERLOADED`

Noted with [an earlier fix](small-sharded-response-refused.md) (by a model), and confirmed with fake shards. Clients repeat such a batch in vain.

**Cause.** The coordinator turned every memory error of a batch into `OVERLOADED`, so as to continue with fewer concurrent searches, even when it ran only one.

**Fix.** With one search at a time, the error is passed on: `INVALID_ARGUMENT` if the batch alone exceeds the limit.

**Cost.** None. A batch whose `timeout_ms` ends before it has slowed down to one search still gets `OVERLOADED`.

**Test.** A further case of `hits_are_charged_while_other_shards_and_searches_are_pending`.
