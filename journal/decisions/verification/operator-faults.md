# Faults that need an operator

**Problem.** Neither the simulation nor the fault runner ran `proceed-without` or produced a checksum dispute. Only hand-written tests covered that code.

**Decision.** Both now inject those faults, and play the operator with the steps of the manual. They are separate flags and kinds of fault, so the
existing runs keep their schedules.

- `proceed-without` runs only among current disks. Every promise then still applies, so the ordinary checks need no exception for lost writes.
  A recovery that does lose writes remains with the hand-written tests.
- The damage is an XOR with the CRC's polynomial, in a row that no session reads. A node may serve wrong rows until the comparison, so damage to a row of the
  workload would only show that limit. The checks are that no intact replica is outvoted, that an intact copy remains, and that the cluster can be repaired.

## What the first runs found

| Run | Find | Result |
|---|---|---|
| 7 of 144 seeds with `--damaged-rows` | An overwrite ends no dispute whose other side is behind the log | The log is now kept for an absent side too. The manual names the case, and the operator empties the wrong side. |
| 1 of 193 seeds | A lost write | The simulated operator had emptied the intact side, because it had been damaged and rebuilt earlier in the run |
| The fifth `proceed-without` of a run | The checker's sessions exceeded the four epochs of a merge | They now drop what a response has validated, as the clients do |
| 100 seeds with `--forced-recoveries` | Nothing | |

The simulation's tests keep their files in `/dev/shm`, because a simulated flush needs no disk.
