# Bug: a successful purge left deleted rows in a record file

Found by a history check that searches the files after each purge. No release has the bug.

**Cause.** A checkpoint takes a dead record's lifetime from its slot. If the slot had held a later version by then, whose expiry followed
the purge's timestamp, the purge did not wait for the record's release. Slots are reused last in, first out, so a few writes suffice while a subscriber lags.

**Fix.** Since ed88d822, a purge waits for every record that its checkpoint has retired.

**A wrong guess.** A later report, of 9 rows on two nodes that had just copied their rows from a peer, looked like a second leak. Its binary was
linked after the fix, but from a store library compiled before it. Runs of 150 s on 3 replicas, with purges and emptied disks:

| Build | Node directories searched | Violations |
|---|---|---|
| The reported release build, without the fix | 43 | 112 |
| Another release build without it | 93 | 160 |
| Debug, without it | 58 | 39 |
| Debug, with it | 42 | 0 |
| The same, with rebuilds, 768 dimensions and page eviction | 58 | 0 |

**Tests.** `a_purge_erases_a_record_whose_slot_has_held_a_later_version`, and the seeded histories in `crates/store/tests/store/record_erasure.rs`.
Those passed with 600 further seeds, and fail with each of these changes:

- The fix is reverted.
- A start takes free space as erased.
- A start ignores the pages beyond the manifest's page count.
- The records of a dropped collection are not retired.
- A failed commit discards the retirements.
