# Bug: the changelog understated how far failovers move commit timestamps

Found by an independent tester of the clock fixes (a model). With one fast clock and one member of three down, each quick restart moved the timestamps
another 2 s ahead, up to 10 s. The changelog gave 2 s as the limit.

**Cause.** The figure was that of one failover. The steps must add up, because each leader has to [pass its predecessor's unreplicated entries](slow-clock-validates-lost-tokens.md),
which already have the earlier lead.

**Fix.** The changelog states the cost correctly. The code is unchanged, so there is no new test.
`a_term_starts_at_a_later_median_only_within_a_bounded_step` covers the step.

[The term in tokens](../decisions/log/token-terms.md) has since replaced this rule for clocks, and its unit test.
