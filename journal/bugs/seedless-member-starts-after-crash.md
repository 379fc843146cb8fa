# Bug: a member started without seeds if its checkpoint predated the growth

Found by an independent tester of the rejoin fixes (a model). Once emptied, that member founded a second database.

**Cause.** The check at the start read only the checkpoint's membership, and accepted seeds that named only the node itself.

**Fix.** It also reads the log after the checkpoint, and requires another node's URL. Only a node without such a seed and without
`log/sole-voter` pays for that read.

**Test.** `a_member_needs_a_peer_seed_before_its_first_checkpoint`.
