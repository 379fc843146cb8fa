# Bug: `cluster init` founded a second database while seeds were silent

Found by the developer (a model) of [the same fix for `cluster up`](emptied-cluster-up-founds-second-database.md). Emptied members founded a new cluster while the members that had the data were down.

**Cause.** A seed that did not answer counted as one without a cluster. Only the seeds of the node that got the request were asked.

**Fix.** The founding asks the seeds of every founder. It fails with `UNAVAILABLE`, and changes nothing, if one does not answer within 5 s.

**Cost.** Future members among the seeds must run during the founding, or be added to the seeds later.

**Test.** `no_cluster_is_founded_while_a_seed_of_any_founder_is_silent` in `crates/log/tests/cluster/lost_logs.rs`. `found_with_two_of_five` and `members_are_founded_added_replaced_and_removed` now have their seeds running during the founding.
