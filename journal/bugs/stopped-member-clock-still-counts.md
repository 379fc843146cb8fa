# Bug 138: stopped members' wrong clocks still counted

**Found by:** An independent tester of the core (a model).

**How it showed:** Two of five replicas stopped with clocks an hour ahead. One more wrong clock then moved the cluster's
clock.

**Cause:** Each peer's last offset was kept for good.

**Fix:** A peer that has been silent for 3 s is forgotten if its clock differs from the cluster's. Forgetting all silent
peers was rejected: with one of three down, the earlier of the two other clocks would win even if it were wrong.

**Tests:** `a_stopped_peer_counts_only_if_its_clock_was_correct` fails with the fix taken out. The script passes.
