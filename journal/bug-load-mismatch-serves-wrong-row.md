# Bug: a replica with a load mismatch keeps serving its wrong row

Status: open

Found by the developer (a model) who fixed [the spread of such rows](bug-load-mismatch-source-spreads-rows.md). It needs
damage that keeps a file's CRC. After a restart the node reported `disputed`, and returned the changed vector to strong
reads. This shows on a single node, and on one of three replicas while another is down.

**Cause.** A load mismatch makes the state `disputed`, in which a node serves. Only a majority against it makes it
`divergent`.

**Why it is open.** After damage in memory the saved checksum can be the wrong one, so a refusal could stop a node with
intact rows. No other fix was tried.

**Test.** `tests/known_bugs/timing_dependent/load_mismatch_serves_wrong_row.py`, as an expected failure.
