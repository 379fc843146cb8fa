# Bug: a state transfer takes minutes on busy cores

Found by CI, where a node of `keeps_promises_at_768_dimensions_through_the_first_third_of_the_faults` stayed 90 s in a transfer whose rows it had applied.
A developer (a model) reproduced it with four or five such runs on three cores: four installations took over 30 s, and two runs failed.
A slow disk caused about half of the delay in those two.

**Cause.** A priority inversion, not a deadlock. An installation writes about five checkpoints, and Raft answers nothing until the last one ends.
Their thread had nice 8, and got 2% of a core beside the other threads: in one installation it ran for 0.2 s and waited 11.8 s for a core.
All four stack dumps showed it building the manifest. That holds the parts of the staged writes, which were encoded byte by byte, six times for each checkpoint.

**Fix.** The thread keeps the priority of the store's writer, and is still paced as `ingest`. A purge, a stop and a throttled writer wait for the same thread.
The manifest encodes each part as one slice, in the same format.

**Test.** `checkpoints_are_paced_but_have_the_priority_of_the_writer`. With the fix, 14 fault runs on 0.6 cores each passed, and no installation was seen to last over 6 s.

**Cost.** Within its share, a checkpoint now outranks searches for a core. The effect on their latency was not measured.
