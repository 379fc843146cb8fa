# Bug: a lagging member fetched the state of a fork

**Found by:** A review of the code (a model). The fixer (a model) reproduced it in a test of the log.

**How it showed:** A member behind the retained log chose an undetected fork as its source, because that was in its zone. The
fork's state contradicted its committed entries, so the healthy member stopped as forked. An emptied one has nothing to contradict it.

**Cause:** A member took entries and checkpoints from any node at a member's URL, under that node's own vote.

**Fix:** A [detected fork](forked-node-supplies-rows.md) sends neither. Before it fetches from a node other than its leader, a member
also checks that this node has the membership that it knows itself.

**Costs:** One round trip for each attempt to catch up.

**Test:** `a_lagging_member_takes_no_state_from_an_undetected_fork`.
