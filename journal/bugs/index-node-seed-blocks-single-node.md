# Bug: a single node whose seeds name an index node does not restart

Found by an independent tester of the membership fixes (a model). The only log node lists a running index node in `--seeds`, and stays down
after a plain restart. Release 0.2.0 starts. Nothing is lost, and the status names the seed.

**Cause.** A sole voter awaits its seeds at every start, because it may have grown on another machine. An index node sends no report, so it counts as silent.

**Fix.** An index node answers a peer connection with an empty greeting, inside the cluster's TLS. That counts like the answer of an
empty node, at a start and in `proceed-without`. An earlier release takes it for a failed handshake, as it did the closed connection.

**Test.** `a_single_node_restarts_with_an_index_node_among_its_seeds`.
