# Bug: a starting node removed the flush record of another

Suspected by a reviewer (a model), and confirmed by a test. While the volume of a stopped node was unmounted, the start of another node on the machine removed its record.
A single node that then got an older copy of its directory could not notice the rollback.

**Cause.** Each start removed the records whose log directory did not exist. That also holds for a log in another mount namespace, and for one that has moved.

**Fix.** No node removes a record.

**Cost.** Each replica number and URL that a machine has run keeps 4 KiB of `/dev/shm` until the next reboot. A node of release 0.3.0 still removes records.

**Test.** `opening_a_log_keeps_the_record_of_an_absent_log`.
