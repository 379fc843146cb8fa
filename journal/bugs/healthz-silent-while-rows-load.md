# Bug: a starting node answers nothing until its rows have loaded

Status: fixed

The acceptor started after `Node::start`, which reads every row file. With 37 MB read at 1 MB/s, `/healthz` was silent
for 37 s. A default Kubernetes liveness probe restarts a pod after 30 s, so a large node never started, and clients waited for
their timeouts.

The one acceptor now runs from the start, and its router gets the service when the node has loaded. Until then it answers
the probes and the status, and refuses the rest with `UNAVAILABLE`. Open connections continue with the loaded node.

- A second, temporary server would have repeated TLS, the connection limit and the origin policy, and reset its connections at the handover.
- Connections of the first 0.5 s still wait in the backlog. A script that starts a small node and sends a request at once keeps working.
- A peer's connection waits as before. Closing it would be reported as a failed handshake, which suggests a wrong cluster secret.
- `cluster init` took any status as proof of a started node. It now waits for the end of the phase `loading`.

Test: `crates/cli/tests/commands/startup.rs`.
