# Bug: the Rust client left a write on three paused nodes

Found by comparing the two clients' rules. The write timed out although a fourth node answered.

**Cause.** With three attempts pending, only a new leader could get another, not a follower that would forward it.

**Fix.** As in Python, a node that answers gets a copy once none of the pending ones is reachable.

**Test.** `write_continues_after_three_attempts_on_paused_nodes`.
