# Bug: shard copies pulled from a fork, and skipped the cluster's deletes

**Found by:** An independent tester of release 0.3.0 (a model).

**How it showed:** A founder returned to a disk from before its cluster grew, and led alone until a peer reached it. Healthy nodes
then returned deleted rows to searches with the delete's token, even after the founder had been emptied.

**Cause:** A pull named its history by the cluster id, the epoch and a timestamp. A fork shares the first two, and its timestamps
advance with the same clocks.

**Fix:** From cluster version 4, a position also has a *log interval*: the Raft term and the index of the applied membership
(`crates/log/src/intervals.rs`). Checkpoints keep the last timestamps of 256 intervals.

- Pulls, subqueries and heartbeats use the newest membership that the caller knows. A fork lacks it, so it is refused before
  anyone has detected it, and so is a copy that follows it.
- A log node makes a copy discard its rows if their position is not in its log. That also covers a single log node that was rolled
  back. A relay serves only the intervals that it has received itself.

Terms alone would not do: two restored founders elect a leader in the term that the real cluster used next. Nor can they say which
side is the fork.

**Costs and limits:** New fields in pulls, heartbeats, subqueries and version 4 checkpoints. After a membership change, a subquery
waits for its copy's next pull. After a change of the leader, a copy that is ahead of its relay pulls from a log node for 3 s.
A fork that itself changes its members can outrank its cluster.

**Tests:** `a_fork_supplies_nothing_to_index_nodes_before_or_after_it_is_detected`,
`copies_of_a_fork_answer_no_member_and_are_replaced_once_it_is_gone`, `relays_nothing_between_a_fork_and_its_cluster` and the tests
in `intervals.rs`. The first two pause the peers until the founder leads.
