# Bug: a purge takes minutes on a saturated disk

Found by fault runs, in which a purge had no answer for 90 s while an `fsync` took 0.24 to 0.55 s.

**Cause.** A log node purged its log, its rows and its saved indexes in sequence, with about 110 flushes. The indexes took 50 of them, and also waited for
whatever delayed the first two steps, such as a lagging replica or the 30 s lease of a killed receiver.

**Fix.** The saved indexes are purged beside the log and the rows. No flush was removed. With every flush delayed by 300 ms, the purge of a fault run took 24 s instead of 35 s, in one run each.
The rest is mostly row checkpoints, of 10 to 17 flushes each. The lease stays, because a receiver that restarts resumes with it.

**Test.** `saved_indexes_are_purged_while_the_log_waits_for_a_replica`.

**What remains.** A purge of ten small collections needs about 40 flushes in sequence. `tests/known_bugs/timing_dependent/purge_flushes_in_sequence.py` counts them, as an expected failure above 30.

**Cost.** A purge can have two writers on the disk. It now needs ready indexes at its start, not at its last step.
