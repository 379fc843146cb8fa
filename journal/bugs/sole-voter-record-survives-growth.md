# Bug: a founder that returns to its machine from before a growth leads alone

Found by a reviewer of the rejoin rule (a model), and reproduced in a test of the log. A single node stops on machine A, moves to machine B
under the same URL, and grows to three voters. A has not rebooted. If the node starts there again while the others are down, it acknowledges
writes without the later rows, although its seeds name the others.

**Cause.** A sole voter confirmed its own flush record, and asked each seed only once.

**Fix.** A sole voter awaits its seeds at every start, as it already did after a reboot. No other fix exists: on A, the disk, the record and the
silent seeds are exactly those of a single node that was restarted with its future members as seeds.

**Test.** `a_founder_that_returns_to_its_machine_from_before_the_growth_waits_for_its_seeds`.

**Cost.** The future members must run when a single node restarts with them as seeds. After an abandoned growth, or an upgrade with a stale seed, it waits until
those seeds are dropped, and its status says so. A node without seeds is unaffected.
