# Bug: if no seed names a replacement, one old disk revives the old membership

Found by an independent tester of the membership fixes (a model). r2 is down while r3 replaces r1. After a reboot of
all, r0 starts from an older copy, the retired r1 starts empty, and r3 stays down. They acknowledge a write, and a
strong count is 2 instead of 101.

**Cause.** No running node knows r3's URL, and the emptied r1 reports as a member. A replacement checks no seeds.

**Fix.** The three cannot be told from a cluster that never changed, so the command prevents the state: every change must keep the
[witness invariant](../decisions/log/membership-witnesses.md). This replacement is refused until r2 runs or r0's seeds name r3. So are an addition
followed by a removal, and a second replacement with stale seeds, which reach the same state.

**Tests.** `only_the_stopped_one_of_three_voters_can_be_replaced_by_an_unnamed_node`,
`an_addition_and_a_removal_do_not_bypass_the_refusal_of_a_replacement`, `a_second_replacement_needs_updated_seeds_on_the_last_founder`,
`a_replacement_keeps_the_old_voter_until_a_witness_has_stored_it`, and the membership model.

**Cost.** Each change ends with a rolling restart, or the next may be refused.
