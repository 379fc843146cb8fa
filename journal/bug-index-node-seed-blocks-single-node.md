# Bug: a single node whose seeds name an index node does not restart

Status: open

Found by an independent tester of the membership fixes (a model). The only log node lists a running index node in `--seeds`, and stays down
after a plain restart. Release 0.2.0 starts. Nothing is lost, and the status names the seed. Remove it from `--seeds` and restart the node.

**Cause.** A sole voter awaits its seeds at every start, because it may have grown on another machine. An index node sends no report, so it counts as silent.

**No fix has been tried.** An index node's answer could count like that of an empty node.

**Test.** `tests/known_bugs/deterministic/index_node_seed_blocks_single_node.py`.
