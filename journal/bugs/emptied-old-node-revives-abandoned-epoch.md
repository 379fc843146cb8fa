# Bug: an emptied node of 0.2.0 revives an abandoned epoch

Status: fixed

Found by a developer (a model), while fixing [mixed recoveries](mixed-recoveries-stop-majority.md). It needs two forced recoveries
that know nothing of each other, the second on 0.2.0. A node of 0.2.0 is then emptied, and the abandoned node starts while there is no
leader. The cluster keeps its rows, but continues under the abandoned epoch's number, and so accepts the tokens of its lost writes.

**Cause.** The emptied node takes the highest term of all reports, and passes it to the other node of 0.2.0.

**Why 0.3.0 cannot prevent it.** The abandoned node must report to an emptied node, which has no branch. While the third node is down,
it cannot tell this case from an ordinary restart. Only the receiver sees both reports, and upgraded receivers
[refuse to combine them](../decisions/log/epoch-branches.md).

**Resolution.** Nodes of 0.2.0 are [no longer accepted as peers](../decisions/system/upgrade-paths.md), and the code for them is gone.

**Test.** `a_peer_of_an_earlier_release_is_refused_with_the_instruction` in `crates/cli/tests/upgrade`.
