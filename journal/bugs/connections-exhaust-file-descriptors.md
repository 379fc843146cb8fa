# Bug: with a limit of 256 open files, idle clients stop all voters

Found by an independent tester of the limits (a model).

**Cause.** Clients could take three quarters of the limit, whatever the node needed. A quarter of 256 does not even cover its runtimes and peers.

**Fix.** The limit on clients also leaves out the node's own descriptors, those of its record files and those of pending connections. A node does not start if fewer than 32 remain.

**Cost.** A node needs 297 to 365 open files, by its threads. With 1,024 it accepts 608 to 668 clients instead of 768. From 2,304 nothing changes.

**Test.** `a_node_refuses_to_start_with_too_few_open_files`, `a_low_file_limit_leaves_the_node_its_own_descriptors`.
