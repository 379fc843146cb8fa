# Bug: a transfer moved to the leader because the receiver's own base had changed

Status: fixed

`state_transfer_comes_from_a_follower_resumes_and_keeps_deletes` failed on a saturated machine, and a developer (a model) reproduced that with random delays of `fsync`, in 3 of 100 runs.

**Cause.** The receiver's last entries committed while it wrote its checkpoint, which [fails the attempt](transfer-base-moves.md). That counted against the follower, so the next attempt used the leader.

**Fix.** An attempt during which the applied timestamp has advanced is not counted.

**Test.** The same test, which shows the bug only under such delays. It did not in 240 such runs after the fix.
