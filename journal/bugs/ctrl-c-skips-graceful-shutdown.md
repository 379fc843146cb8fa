# Bug: Ctrl-C on `cluster up` made the nodes skip their shutdown

Found by an independent tester of the operator's tools (a model).

**Cause.** A node got the terminal's SIGINT and the supervisor's SIGTERM, and took any second signal as a request to stop at once.

**Fix.** Only a second SIGINT does that. A separate process group would not have covered systemd, which sends SIGTERM to every process of a unit.

**Test.** `signals_of_a_terminal_and_of_a_supervisor_give_one_graceful_shutdown` failed before the fix.
