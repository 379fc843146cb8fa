# Bug: a diverged node's report stopped a healthy majority

Found by an independent tester of forced recovery (a model). After two forced recoveries, the first under a fast clock,
one reboot stopped the cluster. Once the diverged node was emptied, the token of an abandoned delete was accepted and
returned the deleted row.

**Cause.** A diverged node still reported its term and log, so the next election was in its abandoned epoch.

**Fix.** It describes an empty log, as it would once the operator has followed its status. Ignoring its answer instead
would make each reboot wait for it. Before it has diverged, its report is of [another branch](../decisions/log/epoch-branches.md), and is not used.

**Test.** `the_report_of_a_diverged_node_fences_no_member` failed before the fix. The script passes.
