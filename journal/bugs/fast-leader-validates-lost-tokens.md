# Bug: the log of a leader with a fast clock made the tokens of lost writes valid

Found by an independent tester of client histories (a model), in the fix for [a deposed leader's log](deposed-leader-log-validates-lost-tokens.md).
With the leader's clock 200 ms fast and a quick failover, up to 81 tokens of lost writes were accepted after `proceed-without`.

**Cause.** A new leader started above its peers' last clock readings. Those arrive every 100 ms, so the predecessor's last entries could be later.

**Fix.** It adds the time since each reading arrived. The predecessor's last confirmation precedes the election, so its entries are earlier than that.

**Cost.** After a failover, timestamps can start up to 100 ms further ahead. The limit of 500 ms is unchanged.

**Test.** `a_new_leader_starts_after_every_reading_that_is_near_its_clock`.

[The term in tokens](../decisions/log/token-terms.md) has since replaced this rule for clocks, and its unit test.
