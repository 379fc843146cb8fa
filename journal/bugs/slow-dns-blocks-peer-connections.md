# Bug: slow name lookups keep replicas from connecting

Status: fixed

Found in release 0.3.0 by an independent tester (a model).
Each lookup succeeded after 5 s, as with glibc while the first name server is silent. A restarted follower did not rejoin in 45 s, and writes stopped
once a second one restarted. The log said nothing, and the status advised starting the members that were running. Lookups of 1 s pass.

**Cause.** The `HANDSHAKE_TIMEOUT` of 2 s in `crates/log/src/transport` includes the lookup, and each retry discards the late answer.
The Rust client has the same pattern with 3 s; that was read, not tried.

**Fix.** In `crates/core/src/resolver.rs`, a lookup continues without its caller, and its answer serves for 30 s while the next one is slow.
A failed lookup discards the answer, because a deleted pod's address can go to another node. The Rust client uses the same resolver, and
`Client::connect` waits for the first answer before its timeout starts.

`tidegate status` and the other administrative commands kept failing, because their HTTP client had its own resolver inside a timeout of 3 s. They now use the shared one, and wait for
its answer first. So does the check that all of `--url` is one cluster, which a slow lookup had skipped.

**Test.** `tests/known_bugs/fixed/slow_dns_blocks_peer_connections.py`, the module's unit test, and `status_waits_for_a_name_lookup_that_exceeds_its_timeout`.
