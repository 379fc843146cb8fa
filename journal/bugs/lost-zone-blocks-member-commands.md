# Bug: after the loss of the oldest zone, every member command is refused

Found by an independent tester of the membership fixes (a model). Six or eight voters lose the zone that has all remaining voters of an earlier membership.

**Cause.** The [witness check](../decisions/log/membership-witnesses.md) took a stopped voter to have no seeds, so that membership had no witness.

**Fix.** A starting node stores its peers' seeds in the member history, and the check uses the last known seeds of a stopped voter.

The model now also checks that a stopped minority can be removed without a restart. That needed two more exact counts: removing a voter at a reused
URL costs no witness, and a stopped voter is a witness of the memberships before the last that it reported as committed.

**Tests.** `stopped_founders_can_be_removed_from_an_even_number_of_voters` and `a_stopped_minority_can_be_removed_without_a_restart`.

**Limits.** The seeds of a node that has never run 0.3 are unknown. Seeds that were rolled back after their last report are outside the invariant.
