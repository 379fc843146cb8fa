# Bug: a copy from between a shrink and a regrowth leads alone while its peers are down

Found by an independent tester of the membership fixes (a model). Three nodes shrink to one and grow again at the same
URLs. After a reboot, a copy of the sole voter's disk acknowledges a write that is then lost.

**Cause.** A node [does not wait for seeds that it knows as removed](reboot-after-remove-waits-for-seed.md).

**Fix.** Under the [witness invariant](../decisions/log/membership-witnesses.md), a URL that an earlier membership knew as removed is no witness of it.
The third voter is refused unless one of the two has a new URL. A sole voter no longer forgets removed URLs, because an earlier
copy of its disk still knows them.

**Tests.** `a_shrunken_cluster_regrows_only_with_a_new_url`, and the membership model.

**Cost.** A shrunken cluster can at most double at its removed URLs.
