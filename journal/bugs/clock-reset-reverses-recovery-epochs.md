# Bug: an abandoned epoch from a fast clock stopped the healthy majority

Found by an independent tester of the rejoin fixes (a model). A first `proceed-without` ran under a fast clock, and a second without its
disks. When the first one's node returned, the other two were marked as diverged.

**Cause.** Epochs are numbered by the clock, so the abandoned log outranked the serving one.

**Fix.** The first fix compared the numbers at a start, and needed the node to know that its epoch was committed.
[Branches](../decisions/log/epoch-branches.md) replace it.

**Tokens.** A token of the abandoned epoch got `NOT_READY` for ever, and the abandoned node answered valid tokens with `INVALID_TOKEN`.
A node now notes when a token first names an epoch that it lacks. If a quorum confirms the node's own epoch after that, the other is not on the
serving branch, and the token gets `INVALID_TOKEN`. A first request that does not wait gets `NOT_READY`.

**Test.** `an_abandoned_epoch_with_a_higher_number_does_not_stop_the_majority`. The script passes.
`a_token_of_an_abandoned_epoch_with_a_higher_number_is_invalid` failed before the change to tokens.
