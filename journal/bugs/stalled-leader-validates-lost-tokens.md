# Bug: the log of a leader whose replication stalled could make the tokens of lost writes valid

Status: fixed

Found by a developer (a model), as the remainder of [a slow clock and a restart](slow-clock-validates-lost-tokens.md). A leader's last entry is
over 2 s later than the last one that it replicates. Its followers restart without it, one with a clock that is slow by more than the outage, and commit
writes. `proceed-without` then recovers the first leader's log. Tokens of the earliest lost writes get status 200 without their rows.

**Cause.** A token is valid up to the last recovered timestamp, and the successor cannot know the timestamps of entries that it never received.

**Attempts.** Starting a term up to 2 s ahead fixed the shorter cases. Following the later clock without a limit would let one fast clock move timestamps ahead
for good. Accepting only tokens up to the last entry known to be committed refuses tokens of recovered writes. A fix that is independent of clocks needs
the term in the token, or a committed upper bound on each leader's timestamps.

**Fix.** From cluster version 4, [tokens carry the term](../decisions/log/token-terms.md).

**Tests.** `the_later_entries_of_a_stalled_leader_validate_no_lost_token`, on a sharded cluster, and `no_checkpoint_replaces_lost_writes_that_precede_the_recovered_timestamp`.
