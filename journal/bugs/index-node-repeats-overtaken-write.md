# Bug: an index node repeated an overtaken write until its timeout

Found as a lead in testing (by a model), and confirmed with a mock node. The caller got the refusal of a [delayed write](../decisions/log/delayed-writes.md) only after nearly all of `timeout_ms`.

**Cause.** The refusal is `UNAVAILABLE`, which the node's client retries. Each copy has the same arrival, and so is refused again.

**Fix.** The client recognizes that refusal, and ends the call unless another copy is pending. After a copy of unknown outcome it still returns `OUTCOME_UNKNOWN`.

**Cost.** The refusal has no code of its own, so nodes of different releases must keep its message.

**Test.** `a_proxy_does_not_repeat_an_overtaken_write`.
