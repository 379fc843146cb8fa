# Bug: a replica with a load mismatch keeps serving its wrong row

Found by the developer (a model) who fixed [the spread of such rows](load-mismatch-source-spreads-rows.md). It needs
damage that keeps a file's CRC. After a restart the node reported `disputed`, and returned the changed vector to strong
reads. This shows on a single node, and on one of three replicas while another is down.

**Cause.** A load mismatch made the state `disputed`, in which a node serves. Only a majority against it made it
`divergent`.

**Fix.** A load mismatch makes the state `divergent`. Only a majority with other rows starts a rebuild, as before, and the
node still reports its checksums. A first attempt withheld them, so two such replicas of three could never be repaired
by writes.

**Cost.** After damage in memory the saved checksum can be the wrong one. A replica with intact rows then serves only once
a majority shares them, and a single node once its operator accepts them. `restore --replace` no longer works on such a
single node, which needs an empty directory.

**Tests.** `a_single_node_with_a_load_mismatch_serves_no_read_until_its_rows_are_accepted`,
`replicas_with_a_load_mismatch_serve_no_read_until_their_rows_are_overwritten`,
`a_removal_that_leaves_only_a_voter_with_a_load_mismatch_is_refused`.
