# Bug: a write that waited for the verification of its key could restore a deleted row

Status: fixed

Found by an independent tester (a model), before any release had keys in the log. A follower that was cut off for 0.7 s held a write without a
`request_id` until it could verify the key. The row came back in 12 of 12 tries, and never with a configured key.

**Cause.** The [arrival](../decisions/log/delayed-writes.md) of a write was taken after the authentication, when the partition or the pause had ended.

**Fix.** A write counts as received when its authentication began, and a verification of 200 ms or more counts as a stall.

**Test.** `tests/known_bugs/fixed/key_verification_holds_write.py`.
